//! `redb`'s way to its file, so that its writes wait for room and its errors are ours.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::{fmt, io};

use redb::{BackendError, StorageBackend};

use crate::error::{DiskError, Result};
use crate::file::DataFile;

/// A commit scatters thousands of small writes, and the log would wait behind them all if they went at once.
const WRITES_A_SYNC: usize = 32;

#[derive(Clone)]
pub(super) struct IndexFile(Arc<Shared>);

struct Shared {
    file: DataFile,
    /// The first failure to write or sync. Any other error from `redb` means that the contents are bad.
    failure: Mutex<Option<DiskError>>,
    frozen: AtomicBool,
    unsynced: AtomicUsize,
}

impl IndexFile {
    pub fn new(file: DataFile) -> IndexFile {
        let (failure, frozen, unsynced) = Default::default();
        IndexFile(Arc::new(Shared { file, failure, frozen, unsynced }))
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
        self.0.unsynced.store(0, Ordering::Relaxed);
        self.change(DataFile::sync)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        self.change(|file| file.write(offset, bytes))?;
        if self.0.unsynced.fetch_add(1, Ordering::Relaxed) >= WRITES_A_SYNC {
            self.sync_data()
        } else {
            Ok(())
        }
    }
}

impl fmt::Debug for IndexFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.file.path.fmt(f)
    }
}
