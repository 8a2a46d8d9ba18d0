//! Keeps a run that is ended at any moment from leaving part of a line in front of the next run's lines.

use std::fs::File;
use std::io;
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
const BEGINNINGS: [&[u8]; 4] = [b"put\t", b"replace\t", br#"{"depot":"#, br#"{"replace":"#];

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
                Some(Unfinished::Ours(start)) => ftruncate(io::stdout(), start)
                    .and_then(|()| seek(io::stdout(), SeekFrom::End(0)))
                    .map(drop)
                    .map_err(|error| failed(error.into()))?,
                Some(Unfinished::Foreign) => _ = output::write(b"\n")?,
                None => {}
            }
            output::write(lines)
        })
        .map_err(failed)?
    }

    fn unfinished(&self) -> io::Result<Option<Unfinished>> {
        let Some(file) = &self.readable else { return Ok(None) };
        // It is short or empty if the file has been rotated meanwhile.
        let tail = |length: u64, most: usize| {
            let mut tail = vec![0; length.min(most as u64) as usize];
            let start = length - tail.len() as u64;
            let read = file.read_at(&mut tail, start)?;
            tail.truncate(read);
            io::Result::Ok(tail)
        };
        let length = loop {
            let length = file.metadata()?.len();
            if matches!(tail(length, 1)?[..], [] | [b'\n']) {
                return Ok(None);
            }
            // Other programs take no lock, and a file grows a page at a time. Linux ends this search only after their write.
            let search = seek(file, SeekFrom::Hole(length - 1));
            if file.metadata()?.len() == length {
                search?;
                break length;
            }
        };
        let tail = tail(length, LONGEST_LINE)?;
        let last = tail.rsplit(|&byte| byte == b'\n').next().unwrap_or_default();
        let is_ours = BEGINNINGS.iter().any(|ours| last.starts_with(ours) || ours.starts_with(last));
        Ok(Some(if is_ours { Unfinished::Ours(length - last.len() as u64) } else { Unfinished::Foreign }))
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
