//! Noticing early that the disk is filling up.
//!
//! A full machine must still write, to vote and to delete. It has two reserves for that: it calls itself
//! full while there is still room, and it holds a [`Ballast`] in case another program takes that room. The log has a
//! third, of its own.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rightlink_protocol::storage::{DiskId, DiskSpace, STORE_RESERVE_BYTES};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ballast::Ballast;
use crate::fs::{Capacity, FileSystem};
use crate::identity::mark::uptime;

/// How often a full disk is looked at again.
pub(crate) const POLL: Duration = Duration::from_millis(100);

/// The folder in which a start keeps the files that it could not use.
pub(crate) const SET_ASIDE: &str = "damaged";

const MIB: u64 = 1 << 20;
const LARGEST_RESERVE_BYTES: u64 = 512 * MIB;

pub(crate) struct Room {
    pub ballast: Ballast,
    fs: Arc<dyn FileSystem>,
    dir: PathBuf,
    id: Option<DiskId>,
    /// Changes are announced under this lock, so that they arrive in order.
    full: Mutex<bool>,
    waiting_writes: AtomicUsize,
    /// As of the last check, or `u64::MAX` before the first.
    free_bytes: AtomicU64,
    total_bytes: AtomicU64,
    /// The free space below which the disk is full, as of the last check.
    reserve_bytes: AtomicU64,
    /// The size of the pages, and the length of the log's file.
    page_bytes: AtomicU64,
    log_bytes: AtomicU64,
    /// What the index holds, in both its files.
    entry_bytes: AtomicU64,
    /// Free space in the file of pages that the file system would not take back.
    kept_bytes: AtomicU64,
    is_set_aside_released: AtomicBool,
}

/// A write that found no room. The disk counts as full until this is dropped, whatever the file system
/// says, since a quota may be the cause.
pub(crate) struct Waiting<'a>(&'a Room);

impl Room {
    pub fn new(fs: Arc<dyn FileSystem>, dir: &Path) -> Room {
        Room {
            ballast: Ballast::new(fs.clone(), dir),
            id: fs
                .device(dir)
                .zip(uptime())
                .map(|(device, uptime)| DiskId(xxh3_64_with_seed(&device.to_le_bytes(), uptime.boot))),
            fs,
            dir: dir.to_owned(),
            full: Mutex::new(false),
            waiting_writes: AtomicUsize::new(0),
            free_bytes: AtomicU64::new(u64::MAX),
            total_bytes: AtomicU64::new(0),
            reserve_bytes: AtomicU64::new(LARGEST_RESERVE_BYTES),
            page_bytes: AtomicU64::new(0),
            log_bytes: AtomicU64::new(0),
            entry_bytes: AtomicU64::new(0),
            kept_bytes: AtomicU64::new(0),
            is_set_aside_released: AtomicBool::new(false),
        }
    }

    pub fn is_full(&self) -> bool {
        *self.full.lock().unwrap()
    }

    pub fn free_bytes(&self) -> Option<u64> {
        Some(self.free_bytes.load(Ordering::Relaxed)).filter(|&bytes| bytes != u64::MAX)
    }

    pub fn space(&self) -> Option<DiskSpace> {
        self.free_bytes()?;
        let [pages, log, reserve, total] =
            [&self.page_bytes, &self.log_bytes, &self.reserve_bytes, &self.total_bytes]
                .map(|bytes| bytes.load(Ordering::Relaxed));
        let (room, owed) =
            (self.unreserved_bytes(), self.wanted_ballast_bytes().saturating_sub(self.ballast.held_bytes()));
        let shortfall = (owed + reserve + reserve / 2).saturating_sub(room);
        let (index, ballast) = (self.entry_bytes.load(Ordering::Relaxed), self.ballast.held_bytes());
        Some(DiskSpace {
            used: pages + log,
            log,
            index,
            ballast,
            headroom: room.saturating_sub(reserve),
            shortfall,
            total,
            id: self.id,
        })
    }

    /// Whether a checkpoint of so many bytes would have to draw on the ballast, or one already has.
    pub fn is_exhausted(&self, unsaved_bytes: u64) -> bool {
        self.ballast.is_short() || (self.unreserved_bytes() < unsaved_bytes && self.is_full())
    }

    /// Returns the room that the machine may plan to use. That leaves out what the index needs to record that pages are free.
    pub fn store_bytes(&self) -> u64 {
        let most = self.wanted_ballast_bytes().saturating_sub(2 * STORE_RESERVE_BYTES) / 2;
        let withheld = self.freeing_bytes().min(most).max(self.tombstone_bytes()) / MIB * MIB;
        self.index_bytes().saturating_sub(withheld).saturating_add(self.kept_bytes.load(Ordering::Relaxed))
    }

    /// Returns the room that the index can get.
    pub fn index_bytes(&self) -> u64 {
        // Under a quota, the file system reports room that the ballast could not get.
        let free = if self.ballast.is_short() { 0 } else { self.free_bytes.load(Ordering::Relaxed) };
        free.saturating_add(self.ballast.held_bytes())
    }

    fn unreserved_bytes(&self) -> u64 {
        self.free_bytes.load(Ordering::Relaxed).saturating_add(self.kept_bytes.load(Ordering::Relaxed))
    }

    /// Notes the size of the pages, and how much of their file is free but cannot be given back.
    pub fn note_pages(&self, page_bytes: u64, kept_bytes: u64) {
        self.page_bytes.store(page_bytes, Ordering::Relaxed);
        self.kept_bytes.store(kept_bytes, Ordering::Relaxed);
    }

    pub fn note_index(&self, entry_bytes: u64) {
        self.entry_bytes.store(entry_bytes, Ordering::Relaxed);
    }

    /// Notes the length of the log's file, and returns whether that calls for more ballast.
    pub fn note_log(&self, log_bytes: u64) -> bool {
        self.log_bytes.swap(log_bytes, Ordering::Relaxed) / MIB < log_bytes / MIB
    }

    pub fn check(&self, announce: impl FnOnce(bool)) {
        let mut full = self.full.lock().unwrap();
        let low = self.fs.capacity(&self.dir).is_ok_and(|Capacity { total_bytes, free_bytes }| {
            self.free_bytes.store(free_bytes, Ordering::Relaxed);
            self.total_bytes.store(total_bytes, Ordering::Relaxed);
            let reserve = (total_bytes / 8).min(LARGEST_RESERVE_BYTES);
            self.reserve_bytes.store(reserve, Ordering::Relaxed);
            // Only pages can use the space that their file keeps. The log and the index need some of their own.
            is_low(self.unreserved_bytes(), reserve, *full) || is_low(free_bytes, reserve / 8, *full)
        });
        if *full != (low || self.ballast.is_short() || self.waiting_writes.load(Ordering::Relaxed) > 0) {
            *full = !*full;
            announce(*full);
        }
    }

    pub fn run_out(&self, announce: impl FnOnce(bool)) -> Waiting<'_> {
        self.waiting_writes.fetch_add(1, Ordering::Relaxed);
        self.drop_set_aside();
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

    /// Keeps the ballast large enough for a checkpoint. That has pages for what the log holds, and if it frees every
    /// page, an entry in the index for each.
    pub fn keep_ballast(&self) {
        // A start opens the store before it knows the log's length, and another program would take what it gave back.
        let knows_log = self.log_bytes.load(Ordering::Relaxed) > 0;
        self.ballast.keep(self.wanted_ballast_bytes(), knows_log);
    }

    fn wanted_ballast_bytes(&self) -> u64 {
        let [log, reserve] =
            [&self.log_bytes, &self.reserve_bytes].map(|bytes| bytes.load(Ordering::Relaxed));
        let usual = (2 * STORE_RESERVE_BYTES + (self.freeing_bytes() + log) / MIB * MIB).min(reserve / 2);
        usual + self.tombstone_bytes() / MIB * MIB
    }

    /// Returns what the removal of every row may take beyond that. Long keys in small leaves make an index as large as the pages,
    /// and a row has its key about twice.
    fn tombstone_bytes(&self) -> u64 {
        (self.entry_bytes.load(Ordering::Relaxed) / 2).saturating_sub(self.freeing_bytes())
    }

    /// Returns the room in the index that it may take to free every page.
    fn freeing_bytes(&self) -> u64 {
        self.page_bytes.load(Ordering::Relaxed) / 32
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting_writes.fetch_sub(1, Ordering::Relaxed);
    }
}

/// A full disk needs half as much again to count as having room, so that it does not flap.
fn is_low(free_bytes: u64, reserve: u64, was_full: bool) -> bool {
    free_bytes < if was_full { reserve + reserve / 2 } else { reserve }
}
