//! Noticing that an open file no longer has its name.
//!
//! A file that was removed, or hidden by a mount, can still be written and read through its descriptor, but no restart
//! would find it. So the log's name is checked before each sync is reported, and every name before each checkpoint is.
//! If one is gone, the disk fails. The descriptors may lead to the last copy of the data, as when a cleaning job runs on
//! every machine. So files that were only removed are first written back, as a crash would have left them.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard};

use crate::error::{DiskError, Doing, Result};
use crate::fs::{File, FileId, FileSystem, replace_durably_with, retry_read};

const COPY_BYTES: u64 = 1 << 20;

/// The data directory and the files in it, as this process opened them.
pub(crate) struct Opened {
    fs: Arc<dyn FileSystem>,
    dir: PathBuf,
    dir_id: FileId,
    files: Mutex<BTreeMap<PathBuf, OpenedFile>>,
    /// Says whether the files have been given up. Each write holds this, so that none changes them while they are copied.
    is_closed: RwLock<bool>,
}

#[derive(Clone)]
struct OpenedFile {
    id: FileId,
    file: Arc<dyn File>,
}

impl Opened {
    pub fn new(fs: Arc<dyn FileSystem>, dir: &Path) -> Result<Opened> {
        let found = fs.look_up(dir).and_then(|found| found.ok_or(io::ErrorKind::NotFound.into()));
        let (dir_id, _) = found.doing("look for", dir)?;
        Ok(Opened { fs, dir: dir.to_owned(), dir_id, files: Mutex::default(), is_closed: RwLock::default() })
    }

    pub fn add(&self, path: &Path, file: Arc<dyn File>) -> Result<()> {
        let id = file.id().doing("measure", path)?;
        self.files.lock().unwrap().insert(path.to_owned(), OpenedFile { id, file });
        Ok(())
    }

    /// Lets go of a file that this process is about to move or remove itself.
    pub fn forget(&self, path: &Path) {
        self.files.lock().unwrap().remove(path);
    }

    /// Must be held during each change to a file.
    pub fn begin_write(&self) -> io::Result<RwLockReadGuard<'_, bool>> {
        let is_closed = self.is_closed.read().unwrap();
        if *is_closed { Err(io::Error::other("a file was removed or replaced")) } else { Ok(is_closed) }
    }

    /// Says whether the directory's name is known to lead to the one that was opened.
    pub fn is_in_place(&self) -> bool {
        self.fs.look_up(&self.dir).is_ok_and(|found| found.is_some_and(|(id, _)| id == self.dir_id))
    }

    /// Fails unless `path` still names the file that was opened, with a length of at least `least_len`. A look that
    /// fails shows nothing, and the next may succeed.
    pub fn check(&self, path: &Path, least_len: u64) -> Result<()> {
        let opened = self.files.lock().unwrap()[path].id;
        let is_sound = |found: Option<_>| found.is_some_and(|(id, len)| id == opened && len >= least_len);
        if self.fs.look_up(path).map_or(true, is_sound) {
            return Ok(());
        }
        let mut is_closed = self.is_closed.write().unwrap();
        if !std::mem::replace(&mut *is_closed, true)
            && let Err(error) = self.write_back()
        {
            tracing::error!(event = "files_not_restored", %error, "the removed files could not be written back");
        }
        Err(DiskError::Gone { path: path.to_owned() })
    }

    pub fn check_all(&self) -> Result<()> {
        let paths: Vec<PathBuf> = self.files.lock().unwrap().keys().cloned().collect();
        paths.iter().try_for_each(|path| self.check(path, 0))
    }

    /// Copies the files that were removed to their names. If anything else has taken a name, the directory is left alone.
    fn write_back(&self) -> io::Result<()> {
        let mut removed = Vec::new();
        let files = self.files.lock().unwrap().clone();
        for (path, OpenedFile { id, file }) in files {
            match self.fs.look_up(&path)? {
                Some((found, _)) if found == id => {}
                None if self.is_in_place() => removed.push((path, file)),
                _ => return Ok(()),
            }
        }
        removed
            .iter()
            .try_for_each(|(path, file)| replace_durably_with(&*self.fs, path, |to| copy(&**file, to)))
    }
}

fn copy(from: &dyn File, to: &dyn File) -> io::Result<()> {
    let len = from.size()?;
    (0..len).step_by(COPY_BYTES as usize).try_for_each(|offset| {
        let mut bytes = vec![0; COPY_BYTES.min(len - offset) as usize];
        retry_read(|| from.read(offset, &mut bytes))?;
        to.write(offset, &bytes)
    })
}
