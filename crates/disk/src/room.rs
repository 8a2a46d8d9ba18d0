//! Noticing early that the disk is filling up.
//!
//! A full machine must still write, to vote and to delete. It has two reserves for that: it calls itself
//! full while there is still room, and it holds a ballast file in case another program takes that room. The log has a
//! third, of its own.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::fs::{Capacity, FileSystem};

/// How often a full disk is looked at again.
pub(crate) const POLL: Duration = Duration::from_millis(100);

/// The folder in which a start keeps the files that it could not use.
pub(crate) const SET_ASIDE: &str = "damaged";
const BALLAST: &str = "ballast";

const MIB: u64 = 1 << 20;

pub(crate) struct Room {
    fs: Arc<dyn FileSystem>,
    dir: PathBuf,
    /// Changes are announced under this lock, so that they arrive in order.
    full: Mutex<bool>,
    waiting_writes: AtomicUsize,
    /// As of the last check, or `u64::MAX` before the first.
    free_bytes: AtomicU64,
    is_set_aside_released: AtomicBool,
}

/// A write that found no room. The disk counts as full until this is dropped, whatever the file system
/// says, since a quota may be the cause.
pub(crate) struct Waiting<'a>(&'a Room);

impl Room {
    pub fn new(fs: Arc<dyn FileSystem>, dir: &Path) -> Room {
        Room {
            fs,
            dir: dir.to_owned(),
            full: Mutex::new(false),
            waiting_writes: AtomicUsize::new(0),
            free_bytes: AtomicU64::new(u64::MAX),
            is_set_aside_released: AtomicBool::new(false),
        }
    }

    pub fn is_full(&self) -> bool {
        *self.full.lock().unwrap()
    }

    pub fn free_bytes(&self) -> Option<u64> {
        Some(self.free_bytes.load(Ordering::Relaxed)).filter(|&bytes| bytes != u64::MAX)
    }

    pub fn check(&self, announce: impl FnOnce(bool)) {
        let mut full = self.full.lock().unwrap();
        let low = self.fs.capacity(&self.dir).is_ok_and(|Capacity { total_bytes, free_bytes }| {
            self.free_bytes.store(free_bytes, Ordering::Relaxed);
            is_low(free_bytes, total_bytes, *full)
        });
        if *full != (low || self.waiting_writes.load(Ordering::Relaxed) > 0) {
            *full = !*full;
            announce(*full);
        }
    }

    pub fn run_out(&self, announce: impl FnOnce(bool)) -> Waiting<'_> {
        self.waiting_writes.fetch_add(1, Ordering::Relaxed);
        self.drop_ballast();
        self.check(announce);
        Waiting(self)
    }

    /// Allows the files that were set aside to be removed. Until now they may have been the last copy.
    pub fn release_set_aside(&self) {
        self.is_set_aside_released.store(true, Ordering::Relaxed);
    }

    /// Removes the files that were set aside, if they are released. The copy that replaces them needs their room more
    /// than a person needs to look at them.
    pub fn drop_set_aside(&self) {
        if self.is_set_aside_released.load(Ordering::Relaxed) {
            let _ = self.fs.remove(&self.dir.join(SET_ASIDE));
        }
    }

    /// Gives up the ballast, and anything that was set aside and released.
    pub fn drop_ballast(&self) {
        self.drop_set_aside();
        let _ = self.fs.remove(&self.dir.join(BALLAST));
    }

    /// Keeps the ballast in proportion to the data.
    pub fn take_ballast(&self, data_bytes: u64) {
        let wanted = (1 + data_bytes / (64 * MIB)).min(64) * MIB;
        if let Ok(file) = self.fs.open(&self.dir.join(BALLAST))
            && file.size().is_ok_and(|held| held < wanted)
        {
            let _ = file.reserve(0, wanted).and_then(|()| file.set_size(wanted));
        }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting_writes.fetch_sub(1, Ordering::Relaxed);
    }
}

/// A full disk needs half as much again to count as having room, so that it does not flap.
fn is_low(free_bytes: u64, total_bytes: u64, was_full: bool) -> bool {
    let reserve = (total_bytes / 8).min(512 * MIB);
    free_bytes < if was_full { reserve + reserve / 2 } else { reserve }
}
