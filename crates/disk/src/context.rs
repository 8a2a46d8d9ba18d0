//! What the disk's threads share: the directory, the way out for events, and the room that is left.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::thread::{self, JoinHandle};

use rightlink_protocol::Format;
use rightlink_protocol::storage::{DiskEvent, FileTrouble, LogSeq};

use crate::error::{DiskError, Doing, Result, contain, is_out_of_room};
use crate::free_space::Room;
use crate::fs::{FileSystem, SECTOR_BYTES};
use crate::opened::Opened;
use crate::pace::Pace;
use crate::{SyncHook, free_space};

type OnEvent = Box<dyn Fn(Result<DiskEvent>) + Send + Sync>;

pub(crate) struct Context {
    pub fs: Arc<dyn FileSystem>,
    pub dir: PathBuf,
    pub room: Room,
    pub opened: Opened,
    pub pace: Pace,
    /// The directory is only being [looked at](crate::peek), so no file is created or repaired.
    pub only_reads: bool,
    /// As of the start, or of the last commit.
    pub trouble: Mutex<FileTrouble>,
    before_sync: Option<SyncHook>,
    /// Taken by the first failure. Events are reported under the lock, so that none can follow it.
    on_event: RwLock<Option<OnEvent>>,
    on_full: Box<dyn Fn() + Send + Sync>,
    running: AtomicBool,
    covered: AtomicU64,
    format: AtomicU32,
}

impl Context {
    pub fn new(
        fs: Arc<dyn FileSystem>,
        dir: PathBuf,
        constant_files: Vec<(PathBuf, Vec<u8>)>,
        before_sync: Option<SyncHook>,
        on_event: OnEvent,
        on_full: Box<dyn Fn() + Send + Sync>,
    ) -> Result<Context> {
        Ok(Context {
            opened: Opened::new(fs.clone(), &dir, constant_files)?,
            room: Room::new(fs.clone(), &dir),
            pace: Pace::default(),
            only_reads: false,
            fs,
            dir,
            trouble: Mutex::default(),
            before_sync,
            on_event: RwLock::new(Some(on_event)),
            on_full,
            running: AtomicBool::new(false),
            covered: AtomicU64::new(0),
            format: AtomicU32::new(Format::OLDEST.number()),
        })
    }

    /// Returns the directory's format, which is the newest that any of its notes has stated.
    pub fn format(&self) -> Format {
        Format::numbered(self.format.load(Ordering::Acquire)).expect("a note of a newer format is refused")
    }

    /// Has every later write of a note state at least the format with this number.
    pub fn raise_format(&self, number: u32) {
        self.format.fetch_max(number, Ordering::AcqRel);
    }

    pub fn set_running(&self, running: bool) {
        self.running.store(running, Ordering::Relaxed);
    }

    /// What the newest durable checkpoint covers.
    pub fn covered(&self) -> LogSeq {
        LogSeq(self.covered.load(Ordering::Acquire))
    }

    pub fn set_covered(&self, covered: LogSeq) {
        self.covered.store(covered.0, Ordering::Release);
    }

    pub fn report(&self, event: DiskEvent) {
        if let Some(on_event) = &*self.on_event.read().unwrap_or_else(PoisonError::into_inner) {
            on_event(Ok(event));
        }
    }

    pub fn fail(&self, error: DiskError) {
        let on_event = self.on_event.write().unwrap_or_else(PoisonError::into_inner).take();
        // Giving up the wait for room, because the disk is being closed, is no failure.
        if let Some(on_event) = on_event.filter(|_| !error.is_out_of_room() || self.is_running()) {
            on_event(Err(error));
        }
    }

    pub fn spawn(
        self: &Arc<Self>,
        part: &'static str,
        work: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<JoinHandle<()>> {
        let context = self.clone();
        let run = move || contain(part, work).unwrap_or_else(|error| context.fail(error));
        thread::Builder::new().name(format!("disk-{part}")).spawn(run).doing("start a thread for", &self.dir)
    }

    pub fn before_sync(&self, path: &Path) -> io::Result<()> {
        self.before_sync.as_ref().map_or(Ok(()), |hook| hook(path))
    }

    /// Says whether the data directory holds something of this name.
    pub fn exists(&self, name: impl AsRef<Path>) -> Result<bool> {
        let path = self.dir.join(name);
        self.fs.exists(&path).doing("look for", &path)
    }

    /// Makes the names in the data directory durable.
    pub fn sync_dir(&self) -> Result<()> {
        self.fs.sync_dir(&self.dir).doing("sync", &self.dir)
    }

    /// Reports it if the disk has become full, or has room again.
    pub fn check_room(&self) {
        self.room.check(|full| self.announce(full));
    }

    /// Takes back or enlarges the ballast, unless its name may be another disk's.
    pub fn keep_ballast(&self) {
        if self.opened.is_in_place() {
            self.room.keep_ballast();
        }
    }

    /// Gives up so much of the ballast, and returns whether there was any.
    pub fn spend_ballast(&self, bytes: u64) -> bool {
        self.opened.is_in_place() && self.room.ballast.spend(bytes)
    }

    /// Does as [`Context::with_room_for`], for a change that needs a block or two.
    pub fn with_room<T>(&self, write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        self.with_room_for(SECTOR_BYTES, write)
    }

    /// Repeats `write` for as long as it fails for want of room, each time with `bytes` more of the ballast. While the
    /// disk is opening or closing, it gives up once that is spent.
    pub fn with_room_for<T>(&self, bytes: usize, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut wait = None;
        loop {
            let error = match write() {
                Err(error) if is_out_of_room(&error) => error,
                result => return result,
            };
            let is_first = wait.is_none();
            wait.get_or_insert_with(|| self.room.run_out(|full| self.announce(full)));
            if !self.spend_ballast(bytes as u64) && !is_first {
                if !self.is_running() {
                    return Err(error);
                }
                thread::sleep(free_space::POLL);
            }
        }
    }

    fn announce(&self, full: bool) {
        self.report(DiskEvent::Full(full));
        if full {
            (self.on_full)();
        }
    }

    fn is_running(&self) -> bool {
        self.running.load(Ordering::Relaxed)
    }
}
