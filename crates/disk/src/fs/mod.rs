//! The narrow interface through which the disk uses a file system.
//!
//! [`OsFs`] is the operating system's. [`MemoryFs`] is for tests: it fails on demand, and loses whatever the
//! interface does not promise to keep. A file's bytes and length are durable only after [`File::sync`], and its
//! name only after [`FileSystem::sync_dir`].

mod memory;
mod os;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub use self::memory::{Call, MemoryFs};
pub use self::os::OsFs;

/// The unit in which a device writes. A power cut may garble every sector that is being written, including the
/// bytes of it that the write did not change. So no write may touch a sector that holds the only copy of anything.
pub const SECTOR_BYTES: usize = 4096;

/// How often a read is attempted before its error is passed on.
const READ_ATTEMPTS: usize = 3;

/// The size of a file system, and how much of it this process may still use.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// Tells a file or directory from every other that exists, whatever their names: its device and its inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileId(u64, u64);

/// Keeps other processes from taking the same lock, until it is dropped.
pub type Lock = Box<dyn Send + Sync>;

/// The operations on names. Whatever they create is private to its owner.
pub trait FileSystem: Send + Sync {
    /// Opens a file for reading and writing, and creates it if there is none.
    fn open(&self, path: &Path) -> io::Result<Box<dyn File>>;

    /// Says whether there is a file or directory of this name. An error means that this is not known.
    fn exists(&self, path: &Path) -> io::Result<bool>;

    /// Returns the id and the length of what has this name, if anything does.
    fn look_up(&self, path: &Path) -> io::Result<Option<(FileId, u64)>>;

    /// Creates one directory, whose parent must exist.
    fn create_dir(&self, path: &Path) -> io::Result<()>;

    /// Gives a file another name in one step, replacing any file of that name.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Removes a file, or a directory with all that it holds. It is no error if there is none.
    fn remove(&self, path: &Path) -> io::Result<()>;

    /// Makes the names in a directory durable.
    fn sync_dir(&self, path: &Path) -> io::Result<()>;

    /// Locks a file, which it creates if need be. Fails with [`ErrorKind::WouldBlock`] if it is locked already.
    fn lock(&self, path: &Path) -> io::Result<Lock>;

    /// Measures the file system that holds `path`.
    fn capacity(&self, path: &Path) -> io::Result<Capacity>;

    /// Returns the number that this computer has for the file system that holds `path`, if it can tell.
    fn device(&self, _path: &Path) -> Option<u64> {
        None
    }
}

/// An open file. A read that reaches beyond its end fails with [`ErrorKind::UnexpectedEof`], and so may one that merely
/// comes short.
pub trait File: Send + Sync {
    /// Fills `out`, from the system's cache if the bytes are there.
    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()>;

    /// Fills `out` if the system's cache holds all the bytes, and says whether it did. Never waits for the device.
    fn read_cached(&self, offset: u64, out: &mut [u8]) -> bool;

    /// Has the system begin to bring these bytes into its cache, if it can.
    fn prefetch(&self, offset: u64, len: u64);

    /// Fills `out` from the device. The cache can hide damage, and after a failed sync it holds bytes that the
    /// device never took.
    fn read_device(&self, offset: u64, out: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes`. After an error, any part of them may have been written.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Writes whole sectors past the cache, where the system allows it. `bytes` must be aligned in memory to
    /// [`SECTOR_BYTES`] too. They still need a sync.
    fn write_device(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes the bytes and the length durable. After an error the system forgets which writes it lost, so a
    /// second sync would report success without having written them.
    fn sync(&self) -> io::Result<()>;

    fn id(&self) -> io::Result<FileId>;

    /// Says whether the file has no name anywhere, so that it is gone once it is closed.
    fn is_nameless(&self) -> io::Result<bool>;

    /// Returns the file's length.
    fn size(&self) -> io::Result<u64>;

    /// Returns how much of the file system's space the file takes.
    fn allocated_bytes(&self) -> io::Result<u64>;

    /// Cuts the file, or extends it with zeros that take no space.
    fn set_size(&self, len: u64) -> io::Result<()>;

    /// Allocates space for a range without changing the file's length, so that a write there cannot run out of room.
    fn reserve(&self, offset: u64, len: u64) -> io::Result<()>;

    /// Gives the space of whole sectors back. They then read as zeros.
    fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()>;
}

/// Repeats a read that fails, a few times. One that comes short has failed too: only the length says where a file ends.
pub(crate) fn retry_read(mut read: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    let mut attempts = 1;
    loop {
        match read() {
            Ok(()) => return Ok(()),
            Err(error) if attempts == READ_ATTEMPTS => return Err(error),
            Err(_) => attempts += 1,
        }
    }
}

/// Reads a small file from the device, or returns `None` if there is no such file.
pub fn read_whole(fs: &dyn FileSystem, path: &Path) -> io::Result<Option<Vec<u8>>> {
    if !fs.exists(path)? {
        return Ok(None);
    }
    let file = fs.open(path)?;
    let mut bytes = vec![0; file.size()? as usize];
    retry_read(|| file.read_device(0, &mut bytes))?;
    Ok(Some(bytes))
}

/// Makes `bytes` the contents of a file, by way of a draft whose name ends in `.new`. After a crash at any point,
/// the file is either as it was or whole.
pub fn replace_durably(fs: &dyn FileSystem, path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_durably_with(fs, path, |draft| draft.write(0, bytes))
}

/// Does as [`replace_durably`], with the contents that `fill` writes.
pub(crate) fn replace_durably_with(
    fs: &dyn FileSystem,
    path: &Path,
    fill: impl FnOnce(&dyn File) -> io::Result<()>,
) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let mut draft = path.clone().into_os_string();
    draft.push(".new");
    let draft = PathBuf::from(draft);
    fs.remove(&draft)?;
    let file = fs.open(&draft)?;
    fill(&*file)?;
    file.sync()?;
    fs.rename(&draft, &path)?;
    fs.sync_dir(path.parent().expect("a file is in a directory"))
}

/// Creates a directory and any of its ancestors that are missing, so that a power cut cannot take them away.
pub fn create_dir_durably(fs: &dyn FileSystem, path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent() else { return Ok(()) };
    if fs.exists(&path)? {
        // A process may have created it and died before the sync. That cannot be so in a parent that is closed
        // to this user, or in a file system that has no sync because it is never written.
        return fs.sync_dir(parent).or_else(|error| match error.kind() {
            ErrorKind::PermissionDenied | ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem => Ok(()),
            _ => Err(error),
        });
    }
    create_dir_durably(fs, parent)?;
    match fs.create_dir(&path) {
        // Nodes that start together race to create a parent that they share.
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => fs.sync_dir(parent),
    }
}

/// Returns `len` bytes of `buffer` that begin on a sector boundary in memory, and enlarges it if need be.
pub(crate) fn aligned(buffer: &mut Vec<u8>, len: usize) -> &mut [u8] {
    if buffer.len() < len + SECTOR_BYTES {
        *buffer = vec![0; len + SECTOR_BYTES];
    }
    let start = buffer.as_ptr().align_offset(SECTOR_BYTES);
    &mut buffer[start..start + len]
}
