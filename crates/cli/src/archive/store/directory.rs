//! A backup's files in a directory, where only their owner can read them.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use super::{Clash, Store};
use crate::archive::names::PARTIAL;

pub struct Directory {
    path: PathBuf,
    lock: OnceLock<File>,
}

impl Directory {
    pub fn new(path: &Path) -> Directory {
        Directory { path: path.to_owned(), lock: OnceLock::new() }
    }
}

impl Store for Directory {
    fn show(&self, name: &str) -> String {
        if name.is_empty() { self.path.clone() } else { self.path.join(name) }.display().to_string()
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        fs::read(self.path.join(name))
    }

    fn write(&self, name: &str, bytes: Vec<u8>, clash: Clash) -> io::Result<()> {
        let mut file =
            tempfile::Builder::new().prefix(&format!("{name}.")).suffix(PARTIAL).tempfile_in(&self.path)?;
        file.write_all(&bytes)?;
        file.as_file().sync_all()?;
        match clash {
            Clash::Replace => file.persist(self.path.join(name))?,
            Clash::Fail => file.persist_noclobber(self.path.join(name))?,
        };
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn inner(&self, name: &str) -> Arc<dyn Store> {
        Arc::new(Directory::new(&self.path.join(name)))
    }

    /// Makes the missing parents too. Each new name is synced in its parent.
    fn make(&self) -> io::Result<()> {
        let dir = std::path::absolute(&self.path)?;
        let missing = dir.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
        dir.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
    }

    fn lock(&self) -> io::Result<bool> {
        let handle = File::open(&self.path)?;
        match handle.try_lock() {
            Ok(()) => Ok(self.lock.set(handle).is_ok()),
            Err(held @ TryLockError::WouldBlock) => Err(held.into()),
            // Some network file systems have no locks. A backup to one is still worth having.
            Err(TryLockError::Error(_)) => Ok(false),
        }
    }
}
