//! A file system in memory, for tests, that does the worst that a real one may.
//!
//! A hook sees each call first, and can fail or delay it. A test plays a crash by calling [`MemoryFs::halt`],
//! dropping whatever uses the file system, and calling [`MemoryFs::restart`] or [`MemoryFs::power_cut`].

mod inode;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use fastrand::Rng;

use self::inode::Inode;
use super::{Capacity, File, FileId, FileSystem, Lock};

/// The kinds of call that a hook can tell apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Call {
    /// Opening or locking a file, or creating a directory.
    Open,
    /// Asking whether a file exists, or for its size.
    Stat,
    Read,
    Write,
    Sync,
    SyncDir,
    /// Changing a file's length, reserving space or punching a hole.
    Allocate,
    Rename,
    Remove,
}

type Hook = Arc<dyn Fn(Call, &Path) -> io::Result<()> + Send + Sync>;

/// Clones share one file system. Paths are absolute, and at first only `/` exists.
#[derive(Clone)]
pub struct MemoryFs(Arc<Mutex<State>>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Entry {
    Directory,
    /// The file with this position in [`State::inodes`].
    File(usize),
}

struct State {
    names: BTreeMap<PathBuf, Entry>,
    /// The names as of the last sync of the directory that holds each.
    synced_names: BTreeMap<PathBuf, Entry>,
    /// The renames that no sync has followed. A power cut keeps or undoes each as a whole.
    renames: Vec<(PathBuf, PathBuf)>,
    inodes: Vec<Inode>,
    locked: BTreeSet<PathBuf>,
    total_bytes: u64,
    /// The space that other programs have taken.
    foreign_bytes: u64,
    hook: Option<Hook>,
    is_halted: bool,
    rng: Rng,
}

impl MemoryFs {
    /// Creates an empty file system of this size. The seed decides what failed syncs and power cuts leave.
    pub fn new(total_bytes: u64, seed: u64) -> MemoryFs {
        let names = BTreeMap::from([("/".into(), Entry::Directory)]);
        MemoryFs(Arc::new(Mutex::new(State {
            synced_names: names.clone(),
            names,
            renames: Vec::new(),
            inodes: Vec::new(),
            locked: BTreeSet::new(),
            total_bytes,
            foreign_bytes: 0,
            hook: None,
            is_halted: false,
            rng: Rng::with_seed(seed),
        })))
    }

    /// Has `hook` called before each call, with no lock held. If it returns an error, the call fails with that.
    /// A write that fails may have been carried out in part, and a sync that fails loses some of its writes.
    pub fn set_hook(&self, hook: impl Fn(Call, &Path) -> io::Result<()> + Send + Sync + 'static) {
        self.state().hook = Some(Arc::new(hook));
    }

    /// Makes every call fail and change nothing, as if the process had died at this instant.
    pub fn halt(&self) {
        self.state().is_halted = true;
    }

    /// Ends a halt and removes the hook. The cache survives, as it does when only a process dies.
    pub fn restart(&self) {
        let mut state = self.state();
        (state.is_halted, state.hook) = (false, None);
    }

    /// Restarts, and keeps, loses or tears each write and each change of a name that was not synced. Returns how
    /// many sectors were torn.
    pub fn power_cut(&self) -> usize {
        self.restart();
        let state = &mut *self.state();
        state.lose_unsynced_names();
        let mut rng = state.rng.fork();
        state.inodes.iter_mut().map(|inode| inode.cut_power(&mut rng.fork())).sum()
    }

    /// Has other programs take all the space but so many bytes. `u64::MAX` gives it all back.
    pub fn leave_free(&self, free_bytes: u64) {
        let mut state = self.state();
        state.foreign_bytes = 0;
        state.foreign_bytes = state.free_bytes().saturating_sub(free_bytes);
    }

    /// Returns the offset of each sector of a file that is not all zeros on the device.
    pub fn written_sectors(&self, path: &Path) -> Vec<u64> {
        self.state().inode_at(path).map_or(Vec::new(), |inode| inode.written_sectors())
    }

    /// Flips a bit on the device. The cache keeps what it has.
    pub fn flip_bit(&self, path: &Path, offset: u64, bit: u8) {
        self.state().inode_at(path).expect("the file exists").flip_bit(offset, bit);
    }

    /// Makes the device fail every read of the sector at `offset`, until the sector is written again.
    pub fn make_unreadable(&self, path: &Path, offset: u64) {
        self.state().inode_at(path).expect("the file exists").make_unreadable(offset);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }

    /// Consults the hook. Unless the file system is halted, returns its state with the hook's verdict.
    fn attempt(&self, call: Call, path: &Path) -> io::Result<(MutexGuard<'_, State>, io::Result<()>)> {
        let hook = self.state().hook.clone();
        let verdict = hook.map_or(Ok(()), |hook| hook(call, path));
        let state = self.state();
        if state.is_halted { Err(io::Error::other("halted")) } else { Ok((state, verdict)) }
    }

    /// Begins a call that changes nothing if it fails.
    fn begin(&self, call: Call, path: &Path) -> io::Result<MutexGuard<'_, State>> {
        let (state, verdict) = self.attempt(call, path)?;
        verdict.map(|()| state)
    }
}

impl State {
    fn inode_at(&mut self, path: &Path) -> Option<&mut Inode> {
        let Entry::File(inode) = *self.names.get(path)? else { return None };
        Some(&mut self.inodes[inode])
    }

    fn free_bytes(&self) -> u64 {
        let taken = self.names.values().map(|entry| match entry {
            Entry::Directory => 0,
            Entry::File(inode) => self.inodes[*inode].allocated_bytes(),
        });
        self.total_bytes.saturating_sub(self.foreign_bytes + taken.sum::<u64>())
    }

    fn link(&mut self, path: &Path, entry: Entry) -> io::Result<()> {
        if path.parent().and_then(|parent| self.names.get(parent)) != Some(&Entry::Directory) {
            return Err(ErrorKind::NotFound.into());
        }
        self.names.insert(path.to_owned(), entry);
        Ok(())
    }

    fn make_name_durable(&mut self, path: &Path) {
        match self.names.get(path) {
            Some(&entry) => self.synced_names.insert(path.to_owned(), entry),
            None => self.synced_names.remove(path),
        };
    }

    fn all_paths(&self) -> BTreeSet<PathBuf> {
        self.names.keys().chain(self.synced_names.keys()).cloned().collect()
    }

    fn lose_unsynced_names(&mut self) {
        let mut undecided = self.all_paths();
        for (from, to) in std::mem::take(&mut self.renames) {
            let is_kept = self.rng.bool();
            for path in [from, to].iter().filter(|path| undecided.remove(*path) && is_kept) {
                self.make_name_durable(path);
            }
        }
        for path in undecided {
            if self.rng.bool() {
                self.make_name_durable(&path);
            }
        }
        // A directory sorts before its contents, which are lost with it.
        self.names = BTreeMap::from([("/".into(), Entry::Directory)]);
        for (path, entry) in std::mem::take(&mut self.synced_names) {
            let _ = self.link(&path, entry);
        }
        self.synced_names = self.names.clone();
    }
}

impl FileSystem for MemoryFs {
    fn open(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let mut state = self.begin(Call::Open, path)?;
        let inode = match state.names.get(path) {
            Some(Entry::Directory) => return Err(ErrorKind::IsADirectory.into()),
            Some(&Entry::File(inode)) => inode,
            None => {
                let inode = state.inodes.len();
                state.link(path, Entry::File(inode))?;
                state.inodes.push(Inode::default());
                inode
            }
        };
        Ok(Box::new(MemoryFile { fs: self.clone(), path: path.to_owned(), inode }))
    }

    fn exists(&self, path: &Path) -> io::Result<bool> {
        Ok(self.begin(Call::Stat, path)?.names.contains_key(path))
    }

    fn look_up(&self, path: &Path) -> io::Result<Option<(FileId, u64)>> {
        let state = self.begin(Call::Stat, path)?;
        Ok(state.names.get(path).map(|entry| match *entry {
            Entry::Directory => (FileId(0, u64::MAX), 0),
            Entry::File(inode) => (FileId(0, inode as u64), state.inodes[inode].len),
        }))
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        let mut state = self.begin(Call::Open, path)?;
        if state.names.contains_key(path) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        state.link(path, Entry::Directory)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.begin(Call::Rename, from)?;
        let entry = *state.names.get(from).ok_or(ErrorKind::NotFound)?;
        assert!(entry != Entry::Directory, "only files are renamed");
        state.link(to, entry)?;
        state.names.remove(from);
        state.renames.push((from.to_owned(), to.to_owned()));
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.begin(Call::Remove, path)?.names.retain(|name, _| !name.starts_with(path));
        Ok(())
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        let state = &mut *self.begin(Call::SyncDir, dir)?;
        if !state.names.contains_key(dir) {
            return Err(ErrorKind::NotFound.into());
        }
        let is_inside = |path: &PathBuf| path.parent() == Some(dir);
        let mut paths: Vec<PathBuf> = state.all_paths().into_iter().filter(is_inside).collect();
        let renames = state.renames.extract_if(.., |(from, to)| is_inside(from) || is_inside(to));
        paths.extend(renames.flat_map(|(from, to)| [from, to]));
        for path in paths {
            state.make_name_durable(&path);
            if !state.names.contains_key(&path) {
                state.synced_names.retain(|name, _| !name.starts_with(&path));
            }
        }
        Ok(())
    }

    fn lock(&self, path: &Path) -> io::Result<Lock> {
        if !self.begin(Call::Open, path)?.locked.insert(path.to_owned()) {
            return Err(ErrorKind::WouldBlock.into());
        }
        Ok(Box::new(MemoryLock(self.clone(), path.to_owned())))
    }

    fn capacity(&self, _: &Path) -> io::Result<Capacity> {
        let state = self.state();
        Ok(Capacity { total_bytes: state.total_bytes, free_bytes: state.free_bytes() })
    }
}

struct MemoryLock(MemoryFs, PathBuf);

impl Drop for MemoryLock {
    fn drop(&mut self) {
        self.0.state().locked.remove(&self.1);
    }
}

struct MemoryFile {
    fs: MemoryFs,
    /// The name by which it was opened.
    path: PathBuf,
    inode: usize,
}

impl MemoryFile {
    /// Carries out a call that changes nothing if it fails. `work` is also given the free space.
    fn call<T>(&self, call: Call, work: impl FnOnce(&mut Inode, u64) -> io::Result<T>) -> io::Result<T> {
        let mut state = self.fs.begin(call, &self.path)?;
        let free_bytes = state.free_bytes();
        work(&mut state.inodes[self.inode], free_bytes)
    }
}

impl File for MemoryFile {
    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.call(Call::Read, |inode, _| inode.read(offset, out, true))
    }

    fn read_cached(&self, offset: u64, out: &mut [u8]) -> bool {
        let inode = &self.fs.state().inodes[self.inode];
        inode.is_cached(offset, out.len()) && inode.read(offset, out, true).is_ok()
    }

    fn prefetch(&self, _offset: u64, _len: u64) {}

    fn read_device(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.call(Call::Read, |inode, _| inode.read(offset, out, false))
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut state, verdict) = self.fs.attempt(Call::Write, &self.path)?;
        let len = if verdict.is_ok() { bytes.len() } else { state.rng.usize(..=bytes.len()) };
        let free_bytes = state.free_bytes();
        verdict.and(state.inodes[self.inode].write(offset, &bytes[..len], free_bytes))
    }

    fn write_device(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let numbers = [offset as usize, bytes.len(), bytes.as_ptr().addr()];
        assert!(numbers.iter().all(|number| number % super::SECTOR_BYTES == 0), "direct writes are aligned");
        self.write(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        let (mut state, verdict) = self.fs.attempt(Call::Sync, &self.path)?;
        let State { inodes, rng, .. } = &mut *state;
        match verdict {
            Ok(()) => inodes[self.inode].sync(),
            Err(_) => _ = inodes[self.inode].interrupt_writes(rng),
        }
        verdict
    }

    fn id(&self) -> io::Result<FileId> {
        Ok(FileId(0, self.inode as u64))
    }

    fn is_nameless(&self) -> io::Result<bool> {
        Ok(!self.fs.state().names.values().any(|entry| *entry == Entry::File(self.inode)))
    }

    fn size(&self) -> io::Result<u64> {
        self.call(Call::Stat, |inode, _| Ok(inode.len))
    }

    fn allocated_bytes(&self) -> io::Result<u64> {
        self.call(Call::Stat, |inode, _| Ok(inode.allocated_bytes()))
    }

    fn set_size(&self, len: u64) -> io::Result<()> {
        self.fs.begin(Call::Allocate, &self.path)?.inodes[self.inode].set_len(len);
        Ok(())
    }

    fn reserve(&self, offset: u64, len: u64) -> io::Result<()> {
        self.call(Call::Allocate, |inode, free_bytes| inode.reserve(offset, len, free_bytes))
    }

    fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()> {
        self.fs.begin(Call::Allocate, &self.path)?.inodes[self.inode].punch_hole(offset, len);
        Ok(())
    }
}
