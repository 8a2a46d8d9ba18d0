//! A file that holds blocks for the store, so that no other program can take them.
//!
//! Deleting records frees nothing until a checkpoint has been written, and that needs room first. So the ballast is
//! given up a little at a time, each part just before the write that needs it, and it has the first claim on whatever a
//! checkpoint frees.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use crate::error::is_out_of_room;
use crate::fs::{FileSystem, SECTOR_BYTES};

const FILE: &str = "ballast";
const SECTOR: u64 = SECTOR_BYTES as u64;

pub(crate) struct Ballast {
    fs: Arc<dyn FileSystem>,
    path: PathBuf,
    /// Held while the file's length is changed. Nobody waits for it, or a hung store would stop the log. Callers try again.
    resizing: Mutex<()>,
    held_bytes: AtomicU64,
    /// Some of it has been given up or could not be had, and that has not been made good.
    is_short: AtomicBool,
}

impl Ballast {
    pub fn new(fs: Arc<dyn FileSystem>, dir: &Path) -> Ballast {
        let (resizing, held_bytes, is_short) = Default::default();
        Ballast { fs, path: dir.join(FILE), resizing, held_bytes, is_short }
    }

    pub fn held_bytes(&self) -> u64 {
        self.held_bytes.load(Ordering::Relaxed)
    }

    pub fn is_short(&self) -> bool {
        self.is_short.load(Ordering::Relaxed)
    }

    /// Gives up so many bytes, or all that are left. Returns whether any could be had now.
    pub fn spend(&self, bytes: u64) -> bool {
        let Ok(_resizing) = self.resizing.try_lock() else { return false };
        let shorten = || -> io::Result<bool> {
            let file = self.fs.open(&self.path)?;
            let held = file.size()?;
            let left = held.saturating_sub(bytes.max(1).next_multiple_of(SECTOR));
            file.set_size(left)?;
            self.held_bytes.store(left, Ordering::Relaxed);
            Ok(held > 0)
        };
        self.is_short.store(true, Ordering::Relaxed);
        shorten().unwrap_or(false)
    }

    /// Holds as much of `wanted_bytes` as can be had. A file system that cannot set blocks aside gives none, and is
    /// taken at its word that it has room. If it `may_shrink`, it gives back a large excess.
    pub fn keep(&self, wanted_bytes: u64, may_shrink: bool) {
        let Ok(_resizing) = self.resizing.try_lock() else { return };
        let is_short = self
            .resize(wanted_bytes / SECTOR * SECTOR, may_shrink)
            .is_err_and(|error| is_out_of_room(&error));
        self.is_short.store(is_short, Ordering::Relaxed);
    }

    fn resize(&self, wanted: u64, may_shrink: bool) -> io::Result<()> {
        let file = self.fs.open(&self.path)?;
        let mut held = file.size()?;
        // A copy of the directory may have made the file sparse.
        if file.allocated_bytes()? < held {
            held = 0;
        }
        if may_shrink && held > 2 * wanted {
            file.set_size(wanted)?;
            held = wanted;
        }
        self.held_bytes.store(held, Ordering::Relaxed);
        let mut step = wanted;
        while held < wanted {
            step = step.min(wanted - held);
            match file.reserve(held, step) {
                Ok(()) => {
                    held += step;
                    file.set_size(held)?;
                    self.held_bytes.store(held, Ordering::Relaxed);
                }
                Err(error) if is_out_of_room(&error) && step > SECTOR => {
                    step = (step / 2).next_multiple_of(SECTOR);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
