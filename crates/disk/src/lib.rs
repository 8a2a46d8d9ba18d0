//! [`rightlink_protocol::storage`] on a real disk.
//!
//! | File | Holds |
//! |---|---|
//! | `log` | Frames of batches, written over space that older frames have used |
//! | `log.head` | The log's length, and which of its frames count |
//! | `log.head.mirror` | The same, for when that is lost |
//! | `pages` | Pages of records and segments, wherever there was room |
//! | `pages.rewrite` | Only during a wipe: sectors of `pages` that are being written again |
//! | `index` | The rows, and the place and checksum of each page, in sorted runs |
//! | `index.mirror` | A second copy of the index |
//! | `stamp` | Which commit of the index counts, and its checksum |
//! | `stamp.mirror` | The same, for when that is lost |
//! | `watermark.link` | Which watermark belongs to this disk, if it has ever had one |
//! | `ballast` | Nothing. It is given up when the disk is full |
//! | `damaged/` | The files that were found to be unusable. They are given up when the disk is full, once the machine has released them |
//!
//! One thread writes the log, one the watermark beside it, one writes the store, one lays out segments, and a few read pages.
//! Only the log's wakes without work to do. There is no clean shutdown: every start recovers as if from a crash.

mod ballast;
mod context;
mod ecc;
mod error;
mod file;
mod free_space;
pub mod fs;
mod identity;
pub mod log;
mod note;
mod opened;
mod pace;
mod recovery;
mod scrub;
mod seal;
mod space;
pub mod store;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;

use rightlink_protocol::Format;
use rightlink_protocol::storage::{DiskEvent, DiskRequest, Excerpt, FileTrouble, PageId, Recovered};

use crate::context::Context;
pub use crate::error::DiskError;
use crate::fs::{FileSystem, OsFs};
pub use crate::identity::mark::{mark_dir, mark_dirs, mark_path, mark_path_in, uptime};
pub use crate::identity::shows_unfit_place;
use crate::identity::watermark::Watermark;
pub use crate::identity::watermark::{linked_watermark, watermark_path};
use crate::note::Note;
pub use crate::recovery::{check_format, peek};
use crate::scrub::SmallFiles;
use crate::store::{Job, Layouts, Readers, Source, Wanted};

/// Called with a file's path before each sync of it. An error stands for the failure of that sync.
pub type SyncHook = Arc<dyn Fn(&Path) -> io::Result<()> + Send + Sync>;

#[derive(Clone)]
pub struct Options {
    /// The file system that holds the data directory and the marks. By default it is the operating system's.
    pub fs: Arc<dyn FileSystem>,
    /// Where the mark is kept: see [`mark_path`]. With `None` there is no mark.
    pub mark_path: Option<PathBuf>,
    /// Where the watermark is kept, as an absolute path: see [`watermark_path`]. With `None` there is none.
    pub watermark_path: Option<PathBuf>,
    /// Other small files that a restart depends on, and that do not change while the disk is open.
    /// Each comes with what it should hold, which the scrub restores if it is damaged.
    pub constant_files: Vec<(PathBuf, Vec<u8>)>,
    /// The shards of a node share these.
    pub commit_turns: Arc<log::CommitTurns>,
    /// Lets a test make the disk fail or hang.
    pub before_sync: Option<SyncHook>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            fs: Arc::new(OsFs),
            mark_path: None,
            watermark_path: None,
            constant_files: Vec::new(),
            commit_turns: Arc::default(),
            before_sync: None,
        }
    }
}

/// An open data directory. Dropping it finishes the queued writes, unless they are waiting for room.
pub struct Disk {
    context: Arc<Context>,
    log: Sender<log::Job>,
    store: Sender<Job>,
    readers: Readers,
    /// Started for the first segment. `None` if that failed.
    layouts: OnceLock<Option<Layouts>>,
    /// The stamp and the log's head.
    sealed_notes: Vec<Arc<Note>>,
    writers: Vec<JoinHandle<()>>,
    _lock: fs::Lock,
}

impl Disk {
    /// Opens or creates `dir`. Damage is not an error: see [`Recovered::damaged`], which stays set at every
    /// start until the next checkpoint, in case the process dies before it has acted on it.
    ///
    /// `on_event` is called on the disk's threads. After an `Err` it is never called again, and the process
    /// must stop.
    pub fn open(
        dir: impl AsRef<Path>,
        options: Options,
        on_event: impl Fn(Result<DiskEvent, DiskError>) + Send + Sync + 'static,
    ) -> Result<(Disk, Recovered), DiskError> {
        let lock = recovery::lock(&*options.fs, dir.as_ref())?;
        let (store_queue, jobs) = mpsc::channel();
        let (log_queue, batches) = mpsc::channel();
        let wipe_log = log_queue.clone();
        let wipe_log = move |number| drop(wipe_log.send(log::Job::Wipe(number)));
        let wake_store = store_queue.clone();
        let context = Arc::new(Context::new(
            options.fs,
            dir.as_ref().to_owned(),
            options.constant_files.clone(),
            options.before_sync,
            Box::new(on_event),
            Box::new(move || drop(wake_store.send(Job::WatchRoom))),
        )?);
        let watermark =
            Watermark::open(&context, options.watermark_path.as_deref(), options.mark_path.as_deref())?;
        let (log, store, recovered) = recovery::recover(&context, options.mark_path, watermark.as_ref())?;
        let notes = watermark.iter().map(Watermark::link_note).chain([log.head_note()]).collect();
        let small_files = SmallFiles::new(&context, notes, options.constant_files);
        context.trouble.lock().unwrap().has_set_aside = recovered.has_set_aside;
        context.set_running(true);
        let mut disk = Disk {
            readers: store.readers(),
            layouts: OnceLock::new(),
            sealed_notes: store.stamp_notes().into_iter().chain([log.head_note()]).collect(),
            context: context.clone(),
            log: log_queue,
            store: store_queue,
            writers: Vec::new(),
            _lock: lock,
        };
        disk.writers.push(context.spawn("log", move || log.run(&batches, watermark, &options.commit_turns))?);
        disk.writers.push(context.spawn("store", move || store.run(&jobs, &small_files, wipe_log))?);
        Ok((disk, recovered))
    }

    /// Returns the format with which the directory is sealed. A new one has the oldest.
    pub fn format(&self) -> Format {
        self.context.format()
    }

    /// Seals the directory with at least `format`, so that releases which cannot read that refuse to open it. Blocks until
    /// that is durable. Call it before anything of that format is submitted. After an error the process must stop.
    pub fn raise_format(&self, format: Format) -> Result<(), DiskError> {
        if format <= self.format() {
            return Ok(());
        }
        self.context.raise_format(format.number());
        self.sealed_notes.iter().try_for_each(|note| note.reseal())
    }

    /// What the file system had left when the disk last looked. Never blocks.
    pub fn free_bytes(&self) -> Option<u64> {
        self.context.room.free_bytes()
    }

    /// Returns how much of the disk was then in use, and how much more could be. Never blocks.
    pub fn space(&self) -> Option<rightlink_protocol::storage::DiskSpace> {
        self.context.room.space()
    }

    /// Returns how much of the disk a page takes, once it is stored. Never waits for the device.
    pub fn page_bytes(&self, id: PageId) -> Option<u64> {
        self.readers.page_bytes(id)
    }

    /// What the disk had found by its last commit. Never waits for the device.
    pub fn trouble(&self) -> FileTrouble {
        *self.context.trouble.lock().unwrap()
    }

    /// Lets the disk keep so many bytes of pages' directories in memory. Each spares the reads of its page a trip, or most of their
    /// bytes. At first it keeps none.
    pub fn allow_directories(&self, bytes: usize) {
        self.readers.allow_heads(bytes);
    }

    pub fn batch(&self) -> Batch<'_> {
        Batch { disk: self, excerpts: Vec::new() }
    }

    /// Never blocks. So the queues are bounded by the caller, who knows how much is still unreported.
    pub fn submit(&self, request: DiskRequest) {
        // A queue closes only after its thread has reported a failure.
        match request {
            DiskRequest::Append(batch) => drop(self.log.send(log::Job::Append(batch))),
            DiskRequest::Store(write) => drop(self.store.send(Job::Write(write))),
            DiskRequest::Digest(id, nodes) => self.readers.digest(id, nodes),
            DiskRequest::LayOut(page, request) => {
                let start = || Layouts::start(&self.context).map_err(|error| self.context.fail(error)).ok();
                if let Some(layouts) = self.layouts.get_or_init(start) {
                    layouts.submit(page, request);
                }
            }
            // A copy reads everything once, which would only empty the system's cache.
            DiskRequest::ReadEncoded(page) => self.readers.submit(page, Source::Device, Wanted::Encoded),
            DiskRequest::Read(page) => self.readers.submit(page, Source::Cache, Wanted::All),
            DiskRequest::ReadInBackground(page) => {
                self.readers.submit(page, Source::Cache, Wanted::AllInBackground)
            }
            DiskRequest::ReadParts(page, parts) => {
                self.readers.submit(page, Source::Cache, Wanted::Parts(parts))
            }
            DiskRequest::ReadExcerpts(page, excerpts) => {
                self.readers.submit_excerpts([(page, excerpts)].into_iter())
            }
            DiskRequest::Scrub(page) => self.readers.submit(page, Source::Device, Wanted::Checksums),
            DiskRequest::Verify(page) => self.readers.submit(page, Source::Device, Wanted::AllInBackground),
            DiskRequest::Wipe(number) => drop(self.store.send(Job::Wipe(number))),
            DiskRequest::ReleaseSetAside => self.context.room.release_set_aside(),
        }
    }
}

/// Requests of one turn. Their excerpts go to the readers together when this is dropped.
pub struct Batch<'a> {
    disk: &'a Disk,
    excerpts: Vec<(PageId, Vec<Excerpt>)>,
}

impl Batch<'_> {
    pub fn submit(&mut self, request: DiskRequest) {
        match request {
            DiskRequest::ReadExcerpts(page, excerpts) => self.excerpts.push((page, excerpts)),
            request => self.disk.submit(request),
        }
    }
}

impl Drop for Batch<'_> {
    fn drop(&mut self) {
        if !self.excerpts.is_empty() {
            self.disk.readers.submit_excerpts(self.excerpts.drain(..));
        }
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.context.set_running(false);
        let _ = self.log.send(log::Job::Stop);
        let _ = self.store.send(Job::Stop);
        self.readers.stop();
        self.layouts.take().flatten().into_iter().for_each(Layouts::stop);
        for writer in self.writers.drain(..) {
            let _ = writer.join();
        }
    }
}
