//! Keeps a run that is ended at any moment from leaving part of a line in front of the next run's lines.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};

use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat, ftruncate};
use rustix::pipe::{fcntl_getpipe_size, fcntl_setpipe_size};

use super::saver::await_pipe;
use crate::failure::{Exit, Result};
use crate::output::{self, Reader};

/// No line is longer, and Linux lets any user make a pipe this large.
const LONGEST_LINE: usize = 1 << 20;
const PIECE_BYTES: usize = 16 << 10;
const BEGINNINGS: [&[u8]; 4] = [b"put\t", b"replace\t", br#"{"depot":"#, br#"{"replace":"#];

/// Prepares the file, if any, to which this run appends. Until the result is dropped, no other run shortens that file.
pub fn join_file(has_run_before: bool) -> io::Result<Option<File>> {
    let output = io::stdout();
    let is_file = FileType::from_raw_mode(fstat(&output)?.st_mode) == FileType::RegularFile;
    if !is_file || !fcntl_getfl(&output)?.contains(OFlags::APPEND) {
        return Ok(None);
    }
    // A service manager may have opened a file that this user cannot read.
    let Ok(file) = File::open("/proc/self/fd/1") else { return Ok(None) };
    // Another run's write that is under way would look unfinished.
    if has_run_before && file.try_lock().is_ok() {
        remove_unfinished(&file)?;
    }
    Ok(file.lock_shared().is_ok().then_some(file))
}

/// Removes the unfinished line, if any, that an earlier run left at the end of the output.
fn remove_unfinished(mut file: &File) -> io::Result<()> {
    let (start, mut tail) = (file.metadata()?.len().saturating_sub(LONGEST_LINE as u64), Vec::new());
    file.seek(SeekFrom::Start(start))?;
    file.read_to_end(&mut tail)?;
    let last = tail.rsplit(|&byte| byte == b'\n').next().unwrap_or_default();
    let is_ours = BEGINNINGS.iter().any(|ours| last.starts_with(ours) || ours.starts_with(last));
    if is_ours && !last.is_empty() {
        ftruncate(io::stdout(), start + (tail.len() - last.len()) as u64)?;
    }
    Ok(())
}

/// Prints the lines, and tells `printed` the size of each write. A pipe is given only whole lines that fit in it at once,
/// since a signal would end a write that waits.
pub fn print(mut lines: &[u8], printed: impl Fn(usize)) -> Result<Reader> {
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
        if !has_reader || output::write(piece)? == Reader::Gone {
            return Ok(Reader::Gone);
        }
        printed(piece.len());
        lines = rest;
    }
    Ok(Reader::Present)
}
