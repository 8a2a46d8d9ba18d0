//! `redb`'s way to its file, so that its writes wait for room and its errors are ours.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::{fmt, io};

use redb::{BackendError, StorageBackend};

use crate::error::{DiskError, Result};
use crate::file::DataFile;

#[derive(Clone)]
pub(super) struct IndexFile(Arc<Shared>);

struct Shared {
    file: DataFile,
    /// The first failure to write or sync. Any other error from `redb` means that the contents are bad.
    failure: Mutex<Option<DiskError>>,
    frozen: AtomicBool,
}

impl IndexFile {
    pub fn new(file: DataFile) -> IndexFile {
        IndexFile(Arc::new(Shared { file, failure: Mutex::new(None), frozen: AtomicBool::new(false) }))
    }

    pub fn take_failure(&self) -> Option<DiskError> {
        self.0.failure.lock().unwrap().take()
    }

    /// Refuses all further changes.
    pub fn freeze(&self) {
        self.0.frozen.store(true, Ordering::Relaxed);
    }

    fn change(&self, change: impl FnOnce(&DataFile) -> Result<()>) -> Result<(), BackendError> {
        if !self.0.frozen.load(Ordering::Relaxed) {
            let Err(error) = change(&self.0.file) else { return Ok(()) };
            *self.0.failure.lock().unwrap() = Some(error);
            self.freeze();
        }
        Err(io::Error::other("the index takes no more writes").into())
    }
}

impl StorageBackend for IndexFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.file.len().map_err(io::Error::other)?)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.file.read(offset, out)?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.change(|file| file.set_len(len))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.change(DataFile::sync)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        self.change(|file| file.write(offset, bytes))
    }
}

impl fmt::Debug for IndexFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.file.path.fmt(f)
    }
}
