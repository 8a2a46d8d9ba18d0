//! The input of an import, read twice where that is possible: once to validate, once to store.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read, Seek};
use std::os::fd::AsFd;
use std::path::Path;

use crate::failure::{Exit, Failure, Result};
use crate::output;

/// A pipe that ends within this many bytes is validated first, like a file.
const MAX_BUFFERED: u64 = 256 << 20;

pub enum Source {
    File { file: File, start: u64 },
    Pipe { head: Vec<u8>, rest: Option<File> },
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
                return Ok(Source::File { start: file.stream_position()?, file });
            }
            let mut head = Vec::new();
            let length = (&file).take(MAX_BUFFERED).read_to_end(&mut head)?;
            Ok(Source::Pipe { head, rest: (length as u64 == MAX_BUFFERED).then_some(file) })
        };
        open().map_err(|error| unreadable(path.unwrap_or(Path::new("stdin")), error))
    }

    /// Shows `look` the whole input, if that leaves it to be read again.
    pub fn preview<T>(&mut self, look: impl FnOnce(&mut dyn BufRead) -> Result<T>) -> Result<Option<T>> {
        match self {
            Source::File { file, start } => {
                let seen = look(&mut BufReader::new(&*file))?;
                file.seek(io::SeekFrom::Start(*start)).map_err(|e| unreadable(Path::new("the input"), e))?;
                Ok(Some(seen))
            }
            Source::Pipe { head, rest: None } => look(&mut &head[..]).map(Some),
            Source::Pipe { .. } => Ok(None),
        }
    }

    pub fn read(self) -> Box<dyn BufRead> {
        match self {
            Source::File { file, .. } => Box::new(BufReader::new(file)),
            Source::Pipe { head, rest: None } => Box::new(Cursor::new(head)),
            Source::Pipe { head, rest: Some(rest) } => {
                Box::new(Cursor::new(head).chain(BufReader::new(rest)))
            }
        }
    }
}

fn unreadable(path: &Path, error: io::Error) -> Failure {
    Exit::BadInput.because(format!("cannot read {}: {error}. Nothing was imported.", path.display()))
}
