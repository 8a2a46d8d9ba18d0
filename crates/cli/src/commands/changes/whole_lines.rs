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

/// Removes the unfinished line, if any, that an earlier run left in the file to which this one appends.
pub fn remove_unfinished() -> io::Result<()> {
    let (output, stat) = (io::stdout(), fstat(io::stdout())?);
    let is_file = FileType::from_raw_mode(stat.st_mode) == FileType::RegularFile;
    if !is_file || !fcntl_getfl(&output)?.contains(OFlags::APPEND) {
        return Ok(());
    }
    // A service manager may have opened a file that this user cannot read.
    let Ok(mut file) = File::open("/proc/self/fd/1") else { return Ok(()) };
    let (start, mut tail) = ((stat.st_size as u64).saturating_sub(LONGEST_LINE as u64), Vec::new());
    file.seek(SeekFrom::Start(start))?;
    file.read_to_end(&mut tail)?;
    let last = tail.rsplit(|&byte| byte == b'\n').next().unwrap_or_default();
    let is_ours = BEGINNINGS.iter().any(|ours| last.starts_with(ours) || ours.starts_with(last));
    if is_ours && !last.is_empty() {
        ftruncate(&output, start + (tail.len() - last.len()) as u64)?;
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
