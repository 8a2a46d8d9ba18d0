//! A data directory, and blocking calls to a disk that is open on it.

use std::cell::Cell;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use bytes::Bytes;
use rightlink_disk::fs::MemoryFs;
use rightlink_disk::{Disk, DiskError, Options, SyncHook};
use rightlink_protocol::Start;
use rightlink_protocol::storage::*;
use rightlink_tree::{Record, Records};
use tempfile::TempDir;

/// The two copies of the index. It is lost only if both are damaged in the same block.
pub const INDEX: [&str; 2] = ["index", "index.mirror"];

/// The two files that hold the stamp.
pub const STAMP: [&str; 2] = ["stamp", "stamp.mirror"];

/// The two files that hold the log's head.
pub const HEAD: [&str; 2] = ["log.head", "log.head.mirror"];

pub struct Rig {
    _root: Option<TempDir>,
    pub dir: PathBuf,
    pub mark: PathBuf,
    pub before_sync: Option<SyncHook>,
    memory: Option<MemoryFs>,
}

impl Rig {
    pub fn new() -> Rig {
        Rig::within(tempfile::tempdir().unwrap())
    }

    /// For tests that start the disk thousands of times, and do not depend on what a sync does.
    pub fn in_memory() -> Rig {
        tempfile::tempdir_in("/dev/shm").map_or_else(|_| Rig::new(), Rig::within)
    }

    /// Another process's directory.
    pub fn borrowed(dir: PathBuf) -> Rig {
        Rig { _root: None, mark: dir.with_file_name("mark"), dir, before_sync: None, memory: None }
    }

    /// A directory in `fs`, with no mark. The methods that change its files directly do not work on it.
    pub fn on(fs: &MemoryFs) -> Rig {
        Rig { memory: Some(fs.clone()), ..Rig::borrowed("/node/data".into()) }
    }

    fn within(root: TempDir) -> Rig {
        let dir = root.path().join("data");
        Rig { _root: Some(root), ..Rig::borrowed(dir) }
    }

    pub fn try_open(&self) -> Result<(Open, Recovered), DiskError> {
        let (sender, events) = mpsc::channel();
        let mut options = Options { before_sync: self.before_sync.clone(), ..Options::default() };
        match &self.memory {
            Some(fs) => options.fs = Arc::new(fs.clone()),
            None => options.mark_path = Some(self.mark.clone()),
        }
        let (disk, recovered) = Disk::open(&self.dir, options, move |event| drop(sender.send(event)))?;
        Ok((Open { disk, events, full: Cell::new(false), log_room: Cell::new(None) }, recovered))
    }

    pub fn open(&self) -> (Open, Recovered) {
        self.try_open().unwrap()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.join(name)
    }

    pub fn flip(&self, name: &str, offset: usize, bit: usize) {
        let file = File::options().read(true).write(true).open(self.path(name)).unwrap();
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset as u64).unwrap();
        file.write_all_at(&[byte[0] ^ (1 << (bit % 8))], offset as u64).unwrap();
    }

    /// Flips two bits in different words, which is more than an error-correcting code can undo. Doing it again does.
    pub fn garble(&self, name: &str, offset: usize, bit: usize) {
        self.flip(name, offset, bit);
        self.flip(name, offset ^ 4, bit + 1);
    }

    pub fn truncate(&self, name: &str, len: usize) {
        File::options().write(true).open(self.path(name)).unwrap().set_len(len as u64).unwrap();
    }

    /// Where `bytes` are in the file.
    pub fn find(&self, name: &str, bytes: &[u8]) -> usize {
        fs::read(self.path(name)).unwrap().windows(bytes.len()).position(|window| window == bytes).unwrap()
    }

    pub fn backup(&self) -> Backup {
        Backup::of(&self.dir)
    }

    pub fn restore(&self, backup: &Backup) {
        let _ = fs::remove_dir_all(&self.dir);
        fs::create_dir(&self.dir).unwrap();
        backup.0.iter().for_each(|(name, bytes)| fs::write(self.path(name), bytes).unwrap());
    }

    pub fn ballast_bytes(&self) -> u64 {
        fs::metadata(self.dir.join("ballast")).unwrap().len()
    }

    pub fn bytes_besides_ballast(&self) -> u64 {
        let files = fs::read_dir(&self.dir).unwrap().map(Result::unwrap);
        let others = files.filter(|file| file.file_name() != "ballast");
        others.map(|file| file.metadata().unwrap().blocks() * 512).sum()
    }
}

#[derive(Clone)]
pub struct Backup(pub std::collections::BTreeMap<String, Vec<u8>>);

impl Backup {
    pub fn of(dir: &Path) -> Backup {
        let names = fs::read_dir(dir).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
        let kept = names.filter(|name| name != "ballast");
        Backup(kept.filter_map(|name| Some((name.clone(), fs::read(dir.join(name)).ok()?))).collect())
    }
}

pub struct Open {
    pub disk: Disk,
    pub events: Receiver<Result<DiskEvent, DiskError>>,
    pub full: Cell<bool>,
    pub log_room: Cell<Option<(LogSeq, u64, u64)>>,
}

impl Open {
    pub fn any_event(&self) -> Result<DiskEvent, DiskError> {
        let event = self.events.recv_timeout(Duration::from_secs(120)).expect("the disk is stuck");
        if let Ok(DiskEvent::Full(full)) = event {
            assert_ne!(self.full.replace(full), full, "only changes are reported");
        }
        let room = match event {
            Ok(DiskEvent::LogRoom { after, bytes, store_bytes }) => Some((after, bytes, store_bytes)),
            Ok(DiskEvent::LogUnlimited) => None,
            _ => return event,
        };
        assert_ne!(self.log_room.replace(room), room, "only changes are reported");
        event
    }

    /// Whether the log was down to its reserve at the last report.
    pub fn is_log_full(&self) -> bool {
        self.log_room.get().is_some_and(|(_, bytes, _)| bytes < LOG_RESERVE_BYTES)
    }

    pub fn event(&self) -> DiskEvent {
        std::iter::repeat_with(|| self.any_event().unwrap())
            .find(|e| !matches!(e, DiskEvent::Full(_) | DiskEvent::LogRoom { .. } | DiskEvent::LogUnlimited))
            .unwrap()
    }

    pub fn submit_batch(&self, seq: u64, bytes: Bytes) {
        self.disk.submit(DiskRequest::Append(LogBatch { seq: LogSeq(seq), bytes, mark: mark(seq) }));
    }

    pub fn append(&self, seq: u64, bytes: Bytes) {
        self.submit_batch(seq, bytes);
        assert!(matches!(self.event(), DiskEvent::Logged(logged) if logged.0 == seq));
    }

    /// Appends the usual batches with these numbers, each with a sync of its own.
    pub fn append_all(&self, seqs: impl Iterator<Item = u64>) {
        seqs.for_each(|seq| self.append(seq, batch(seq)));
    }

    pub fn store(&self, write: StoreWrite) {
        self.disk.submit(DiskRequest::Store(write));
        assert!(matches!(self.event(), DiskEvent::Stored));
    }

    pub fn read(&self, id: u64) -> Option<Records> {
        self.disk.submit(DiskRequest::Read(PageId(id)));
        self.await_page(id)
    }

    /// Reads a page from the device.
    pub fn verify(&self, id: u64) -> Option<Records> {
        self.disk.submit(DiskRequest::Verify(PageId(id)));
        self.await_page(id)
    }

    fn await_page(&self, id: u64) -> Option<Records> {
        match self.event() {
            DiskEvent::Read(read, records) if read.0 == id => records,
            other => panic!("expected page {id}, got {other:?}"),
        }
    }
}

pub fn noise(seed: u64, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes.into()
}

pub fn batch(seq: u64) -> Bytes {
    noise(seq, 100 + (seq * 331 % 1500) as usize)
}

pub fn batches(seqs: impl Iterator<Item = u64>) -> Vec<Bytes> {
    seqs.map(batch).collect()
}

pub fn mark(seq: u64) -> Mark {
    Mark {
        start: Start(7),
        synced: LogSeq(seq),
        proven: Vec::new(),
        provisional: Vec::new(),
        watermarked: Vec::new(),
        untouched: Vec::new(),
        pledge: Default::default(),
    }
}

/// From 1 to 150 records, some of them deletions.
pub fn page(id: u64) -> Records {
    let mut records = Records::default();
    for i in 0..=id * 37 % 150 {
        let (key, value) = (format!("depot/{id}/{i:04}"), noise(id << 16 | i, 100));
        records.insert(Record::new(key.as_bytes(), (i % 9 != 8).then_some(&value)));
    }
    records
}

pub fn row(id: u64) -> (Vec<u8>, Vec<u8>) {
    (id.to_be_bytes().to_vec(), noise(!id, 100).to_vec())
}

/// Stores these pages, with a row for each.
pub fn adding(ids: impl Iterator<Item = u64> + Clone) -> StoreWrite {
    StoreWrite {
        pages: ids.clone().map(|id| (PageId(id), Arc::new(page(id)))).collect(),
        rows: ids.map(row).map(|(key, value)| (key, Some(value))).collect(),
        ..StoreWrite::default()
    }
}

pub fn removing(ids: impl Iterator<Item = u64> + Clone) -> StoreWrite {
    StoreWrite {
        free: ids.clone().map(PageId).collect(),
        rows: ids.map(|id| (row(id).0, None)).collect(),
        ..StoreWrite::default()
    }
}

pub fn covering(seq: u64, write: StoreWrite) -> StoreWrite {
    StoreWrite { covers: Some(LogSeq(seq)), ..write }
}

/// Checks that the store holds these pages and their rows, and nothing else.
#[track_caller]
pub fn assert_holds(open: &Open, recovered: &Recovered, ids: impl Iterator<Item = u64> + Clone) {
    assert_eq!(recovered.pages, ids.clone().map(PageId).collect::<Vec<_>>());
    assert!(recovered.rows == ids.clone().map(row).collect::<Vec<_>>(), "the rows differ");
    ids.for_each(|id| assert!(open.read(id) == Some(page(id)), "page {id} differs"));
}
