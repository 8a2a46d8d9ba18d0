//! A backup's files in a directory, where only their owner can read them.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::fs::{AtFlags, Mode, OFlags, openat, unlinkat};

use super::{Clash, Store};
use crate::archive::names::PARTIAL;

pub struct Directory {
    path: PathBuf,
    /// The directory that the path named when it was first used.
    handle: Mutex<Option<Arc<File>>>,
}

impl Directory {
    pub fn new(path: &Path) -> Directory {
        Directory { path: path.to_owned(), handle: Mutex::default() }
    }

    /// Returns the directory, unless it has been unmounted, moved or replaced since it was first used.
    fn handle(&self) -> io::Result<Arc<File>> {
        let handle = match &mut *self.slot() {
            Some(handle) => handle.clone(),
            slot => slot.insert(File::open(&self.path)?.into()).clone(),
        };
        let identity = |of: fs::Metadata| (of.dev(), of.ino());
        match fs::metadata(&self.path).map(identity) {
            Ok(found) if found == identity(handle.metadata()?) => Ok(handle),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Err(io::Error::other("its directory has been unmounted, moved or replaced")),
        }
    }

    fn slot(&self) -> MutexGuard<'_, Option<Arc<File>>> {
        self.handle.lock().expect("nothing panics while it holds the lock")
    }
}

impl Store for Directory {
    fn show(&self, name: &str) -> String {
        if name.is_empty() { self.path.clone() } else { self.path.join(name) }.display().to_string()
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let file = openat(self.handle()?, name, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
        let mut bytes = Vec::new();
        File::from(file).read_to_end(&mut bytes).map(|_| bytes)
    }

    fn write(&self, name: &str, bytes: Vec<u8>, clash: Clash) -> io::Result<()> {
        self.handle()?;
        let mut file =
            tempfile::Builder::new().prefix(&format!("{name}.")).suffix(PARTIAL).tempfile_in(&self.path)?;
        file.write_all(&bytes)?;
        file.as_file().sync_all()?;
        // If the path comes to name another directory after this, the file is not found there.
        self.handle()?;
        match clash {
            Clash::Replace => file.persist(self.path.join(name))?,
            Clash::Fail => file.persist_noclobber(self.path.join(name))?,
        };
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.handle()?.sync_all()
    }

    fn keep_room(&self) -> io::Result<Option<File>> {
        let mut file = tempfile::tempfile_in(&self.path)?;
        file.write_all(&[1; 4096])?;
        file.sync_all().map(|()| Some(file))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(self.handle()?, name, AtFlags::empty())?)
    }

    fn names(&self) -> io::Result<Vec<String>> {
        self.handle()?;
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

    fn look_again(&self) {
        if self.handle().is_err() {
            *self.slot() = None;
        }
    }

    fn lock(&self) -> io::Result<()> {
        match self.handle()?.try_lock() {
            Err(held @ TryLockError::WouldBlock) => Err(held.into()),
            // Some network file systems have no locks.
            Ok(()) | Err(TryLockError::Error(_)) => Ok(()),
        }
    }
}
