//! Files that only this process needs. They share one temporary file that has no name, so no way of ending leaves them behind.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard};

use super::{Clash, Store};

pub struct Scratch {
    file: File,
    /// The offset and the length of each file. Writers take turns by this lock.
    places: Mutex<BTreeMap<String, (u64, usize)>>,
}

impl Scratch {
    pub fn new() -> io::Result<Scratch> {
        Ok(Scratch { file: tempfile::tempfile()?, places: Mutex::default() })
    }

    fn places(&self) -> MutexGuard<'_, BTreeMap<String, (u64, usize)>> {
        self.places.lock().expect("nothing panics while it holds the lock")
    }
}

impl Store for Scratch {
    fn show(&self, _: &str) -> String {
        format!("a temporary file in {}", std::env::temp_dir().display())
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let (offset, length) = *self.places().get(name).ok_or(io::ErrorKind::NotFound)?;
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    fn write(&self, name: &str, bytes: Vec<u8>, clash: Clash) -> io::Result<()> {
        assert!(clash == Clash::Replace, "it holds only parts");
        let (mut places, mut file) = (self.places(), &self.file);
        let offset = file.stream_position()?;
        file.write_all(&bytes)?;
        places.insert(name.into(), (offset, bytes.len()));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.places().remove(name);
        Ok(())
    }

    fn names(&self) -> io::Result<Vec<String>> {
        Ok(self.places().keys().cloned().collect())
    }

    fn inner(&self, _: &str) -> Arc<dyn Store> {
        unreachable!("it holds only parts")
    }
}
