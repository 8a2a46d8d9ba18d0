//! Keeps a run that is ended at any moment from leaving part of a line in front of the next run's lines.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use rustix::fs::{
    FileType, FlockOperation, OFlags, SeekFrom, fcntl_getfl, fcntl_lock, fstat, ftruncate, seek, tell,
};
use rustix::pipe::{fcntl_getpipe_size, fcntl_setpipe_size};

use super::saver::await_pipe;
use crate::failure::{Exit, Result};
use crate::output::{self, Reader};

/// No line is longer, and Linux lets any user make a pipe this large.
const LONGEST_LINE: usize = 1 << 20;
const PIECE_BYTES: usize = 16 << 10;
const BEGINNINGS: [&[u8]; 10] = [
    b"put\t",
    b"replace\t",
    br#"{"depot":"#,
    br#"{"key"#,
    br#"{"series":"#,
    br#"{"replace":"#,
    b"delete\t",
    br#"{"delete":"#,
    b"complete\t",
    br#"{"complete_to":"#,
];

/// The output, if it is a file to which this run appends. Other runs may append to it too.
pub struct SharedFile {
    /// A service manager may have opened a file that this user cannot read.
    readable: Option<File>,
}

/// A file's last line, if it has no end.
enum Unfinished {
    /// A feed was cut short in the line that begins at this offset, and will print it again.
    Ours(u64),
    Foreign,
}

impl SharedFile {
    pub fn open(has_run_before: bool) -> io::Result<Option<SharedFile>> {
        let output = io::stdout();
        let status = fstat(&output)?;
        let appends = FileType::from_raw_mode(status.st_mode) == FileType::RegularFile
            && (fcntl_getfl(&output)?.contains(OFlags::APPEND) || tell(&output)? >= status.st_size as u64);
        if !appends {
            return Ok(None);
        }
        let file = SharedFile { readable: File::open("/proc/self/fd/1").ok() };
        // A first run cannot know that a feed wrote that line, and not the user.
        if !has_run_before && matches!(locked(|| file.unfinished())??, Some(Unfinished::Ours(_))) {
            return Err(io::Error::other("it has no end. End it or remove it, and run the command again"));
        }
        Ok(Some(file))
    }

    fn append(&self, lines: &[u8]) -> Result<Reader> {
        let failed = |error| Exit::Unknown.because(format!("cannot check the output's last line: {error}"));
        locked(|| {
            match self.unfinished().map_err(failed)? {
                Some(Unfinished::Ours(start)) => self.remove_line(io::stdout(), start).map_err(failed)?,
                Some(Unfinished::Foreign) => _ = output::write(b"\n")?,
                None => {}
            }
            output::write(lines)
        })
        .map_err(failed)?
    }

    /// Removes the last line, which begins at `start`.
    fn remove_line(&self, output: impl AsFd, start: u64) -> io::Result<()> {
        ftruncate(&output, start)?;
        // No call only shortens a file. If a rotation had just emptied it, NULs now stand where the line before ended.
        if let Some(file) = &self.readable
            && tail(file, start, 1)? == [0]
        {
            ftruncate(&output, 0)?;
        }
        seek(&output, SeekFrom::End(0))?;
        Ok(())
    }

    fn unfinished(&self) -> io::Result<Option<Unfinished>> {
        let Some(file) = &self.readable else { return Ok(None) };
        let length = loop {
            let length = file.metadata()?.len();
            if matches!(tail(file, length, 1)?[..], [] | [b'\n']) {
                return Ok(None);
            }
            // Other programs take no lock, and a file grows a page at a time. Linux ends this search only after their write.
            let search = seek(file, SeekFrom::Hole(length - 1));
            if file.metadata()?.len() == length {
                search?;
                break length;
            }
        };
        unfinished_before(file, length)
    }
}

/// Judges the line that had no end when the file had this length.
fn unfinished_before(file: &File, length: u64) -> io::Result<Option<Unfinished>> {
    let tail = tail(file, length, LONGEST_LINE)?;
    let last = tail.rsplit(|&byte| byte == b'\n').next().filter(|last| !last.is_empty());
    Ok(last.map(|last| {
        let is_ours = BEGINNINGS.iter().any(|ours| last.starts_with(ours) || ours.starts_with(last));
        if is_ours { Unfinished::Ours(length - last.len() as u64) } else { Unfinished::Foreign }
    }))
}

/// Returns at most so many bytes before `end`, or none if a rotation has made the file shorter than that.
fn tail(file: &File, end: u64, most: usize) -> io::Result<Vec<u8>> {
    let mut tail = vec![0; end.min(most as u64) as usize];
    let start = end - tail.len() as u64;
    match file.read_exact_at(&mut tail, start) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(Vec::new()),
        read => read.map(|()| tail),
    }
}

/// Keeps other runs from the output meanwhile, since a write that is under way looks unfinished.
/// It is not the kind of lock that `flock` takes, which a user's script may hold on the same file.
fn locked<T>(act: impl FnOnce() -> T) -> io::Result<T> {
    fcntl_lock(io::stdout(), FlockOperation::LockExclusive)?;
    let done = act();
    fcntl_lock(io::stdout(), FlockOperation::Unlock)?;
    Ok(done)
}

/// Prints the lines, and tells `printed` the size of each write. A pipe is given only whole lines that fit in it at once,
/// since a signal would end a write that waits.
pub fn print(mut lines: &[u8], file: Option<&SharedFile>, printed: impl Fn(usize)) -> Result<Reader> {
    let pipe = io::stdout();
    let capacity = fcntl_setpipe_size(&pipe, LONGEST_LINE).or_else(|_| fcntl_getpipe_size(&pipe)).ok();
    while !lines.is_empty() {
        let beyond = lines.iter().skip(PIECE_BYTES).position(|&byte| byte == b'\n');
        let (piece, rest) = lines.split_at(beyond.map_or(lines.len(), |beyond| PIECE_BYTES + beyond + 1));
        // What waits in a pipe may fill only half of each of its pages.
        let needed = |queued: u64| 2 * (queued as usize + rustix::param::page_size()) + piece.len();
        let has_reader = capacity
            .map_or(Ok(true), |capacity| await_pipe(|queued| queued == 0 || needed(queued) <= capacity))
            .map_err(|error| Exit::Unknown.because(format!("cannot watch the output's pipe: {error}")))?;
        if !has_reader
            || file.map_or_else(|| output::write(piece), |file| file.append(piece))? == Reader::Gone
        {
            return Ok(Reader::Gone);
        }
        printed(piece.len());
        lines = rest;
    }
    Ok(Reader::Present)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_was_rotated_after_it_was_measured_has_no_unfinished_line() {
        for since_rotation in ["", "put\ta\twhole\n", "put\ta"] {
            let file = tempfile::tempfile().unwrap();
            file.write_all_at(since_rotation.as_bytes(), 0).unwrap();
            assert!(unfinished_before(&file, 5_000).unwrap().is_none(), "{since_rotation:?}");
        }
    }

    #[test]
    fn removing_a_line_from_a_file_that_was_just_rotated_leaves_it_empty() {
        let file = tempfile::tempfile().unwrap();
        SharedFile { readable: file.try_clone().ok() }.remove_line(&file, 5_000).unwrap();
        assert_eq!(file.metadata().unwrap().len(), 0);
    }
}
