//! The input of an import, which is read twice: once to validate, once to store.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::path::Path;

use crate::failure::{Exit, Failure, Result};
use crate::output;

/// A longer pipe is kept in a temporary file, which has no name.
const MAX_BUFFERED: usize = 256 << 20;

trait Input: Read + Seek + Send {}

impl<T: Read + Seek + Send> Input for T {}

pub struct Source {
    input: Box<dyn Input>,
    start: u64,
}

impl Source {
    pub fn open(path: Option<&Path>) -> Result<Source> {
        let path = path.filter(|&path| path != Path::new("-"));
        let open = || {
            let mut file = match path {
                Some(path) => File::open(path)?,
                None => output::stdin()?.as_fd().try_clone_to_owned()?.into(),
            };
            if file.metadata()?.is_file() {
                return Ok(Source { start: file.stream_position()?, input: Box::new(file) });
            }
            let mut copy = tempfile::spooled_tempfile(MAX_BUFFERED);
            if io::copy(&mut (&file).take(MAX_BUFFERED as u64), &mut copy)? == MAX_BUFFERED as u64 {
                io::copy(&mut file, &mut copy).map_err(|error| {
                    io::Error::other(format!("{error}. A pipe of over 256 MiB needs room in TMPDIR"))
                })?;
            }
            Ok(Source { input: Box::new(copy), start: 0 })
        };
        open().map_err(|error| unreadable(path.unwrap_or(Path::new("stdin")), error))
    }

    /// Reads the input from its start.
    pub fn read(&mut self) -> Result<impl BufRead> {
        let rewound = self.input.seek(SeekFrom::Start(self.start));
        rewound.map_err(|error| unreadable(Path::new("the input"), error))?;
        Ok(BufReader::new(&mut self.input))
    }
}

fn unreadable(path: &Path, error: io::Error) -> Failure {
    Exit::BadInput.because(format!("cannot read {}: {error}. Nothing was imported.", path.display()))
}
