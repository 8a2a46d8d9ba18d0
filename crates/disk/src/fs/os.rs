//! The operating system's file system.

use std::fs::{self, DirBuilder, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use super::{Capacity, File, FileId, FileSystem, Lock, SECTOR_BYTES, aligned};

const FILE_MODE: u32 = 0o600;
const DIR_MODE: u32 = 0o700;

fn id_and_len(about: fs::Metadata) -> (FileId, u64) {
    (FileId(about.dev(), about.ino()), about.len())
}

/// Passes each call to the operating system.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsFs;

impl FileSystem for OsFs {
    fn open(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let cached = open_or_create(path)?;
        system::expect_random_reads(&cached);
        Ok(Box::new(OsFile { cached, direct: system::open_direct(path)? }))
    }

    fn exists(&self, path: &Path) -> io::Result<bool> {
        match fs::exists(path) {
            Err(error) if error.kind() == ErrorKind::NotADirectory => Ok(false),
            result => result,
        }
    }

    fn look_up(&self, path: &Path) -> io::Result<Option<(FileId, u64)>> {
        match system::identify(path) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
            result => result.map(Some),
        }
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        DirBuilder::new().mode(DIR_MODE).create(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let remove = |about: fs::Metadata| {
            if about.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
        };
        match fs::symlink_metadata(path).and_then(remove) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        fs::File::open(path)?.sync_all()
    }

    fn lock(&self, path: &Path) -> io::Result<Lock> {
        let file = open_or_create(path)?;
        match file.try_lock() {
            Ok(()) => Ok(Box::new(LockedFile(file))),
            Err(TryLockError::WouldBlock) => Err(ErrorKind::WouldBlock.into()),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    fn capacity(&self, path: &Path) -> io::Result<Capacity> {
        let about = rustix::fs::statvfs(path)?;
        Ok(Capacity {
            total_bytes: about.f_blocks * about.f_frsize,
            free_bytes: about.f_bavail * about.f_frsize,
        })
    }

    fn device(&self, path: &Path) -> Option<u64> {
        // The directory may be about to be made.
        path.ancestors().find_map(|path| fs::metadata(path).ok()).map(|about| about.dev())
    }
}

fn open_or_create(path: &Path) -> io::Result<fs::File> {
    fs::File::options().read(true).write(true).create(true).truncate(false).mode(FILE_MODE).open(path)
}

struct LockedFile(fs::File);

impl Drop for LockedFile {
    /// Closing is not enough: a child that another thread is just starting shares the file for a moment.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

struct OsFile {
    cached: fs::File,
    /// The same file opened for direct I/O, which bypasses the cache, if the file system offers that.
    direct: Option<fs::File>,
}

impl File for OsFile {
    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.cached.read_exact_at(out, offset)
    }

    fn read_cached(&self, offset: u64, out: &mut [u8]) -> bool {
        system::read_cached(&self.cached, offset, out)
    }

    fn prefetch(&self, offset: u64, len: u64) {
        system::prefetch(&self.cached, offset, len)
    }

    fn read_device(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        // Direct I/O moves whole sectors, and only whole sectors can be dropped from the cache.
        let skipped = offset as usize % SECTOR_BYTES;
        let (start, wanted) = (offset - skipped as u64, skipped + out.len());
        let len = wanted.next_multiple_of(SECTOR_BYTES);
        let Some(direct) = &self.direct else {
            system::drop_cache(&self.cached, start, len as u64);
            return self.read(offset, out);
        };
        let (mut buffer, mut filled) = (Vec::new(), 0);
        let sectors = aligned(&mut buffer, len);
        while filled < wanted {
            let read = direct.read_at(&mut sectors[filled..], start + filled as u64)?;
            filled += read;
            if filled < wanted && (read == 0 || read % SECTOR_BYTES != 0) {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        out.copy_from_slice(&sectors[skipped..wanted]);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.cached.write_all_at(bytes, offset)
    }

    fn write_device(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.direct.as_ref().unwrap_or(&self.cached).write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.cached.sync_data()
    }

    fn id(&self) -> io::Result<FileId> {
        system::identify_open(&self.cached).map(|(id, _)| id)
    }

    fn is_nameless(&self) -> io::Result<bool> {
        Ok(self.cached.metadata()?.nlink() == 0)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.cached.metadata()?.len())
    }

    fn allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.cached.metadata()?.blocks() * 512)
    }

    fn set_size(&self, len: u64) -> io::Result<()> {
        self.cached.set_len(len)
    }

    fn reserve(&self, offset: u64, len: u64) -> io::Result<()> {
        system::reserve(&self.cached, offset, len)
    }

    fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()> {
        system::punch_hole(&self.cached, offset, len)
    }
}

/// The calls that only Linux has.
#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;
    use std::io::{self, ErrorKind};
    use std::num::NonZeroU64;
    use std::os::fd::AsFd;
    use std::os::unix::fs::OpenOptionsExt;
    use std::path::Path;

    use rustix::fs::{Advice, AtFlags, FallocateFlags, OFlags, StatxFlags};
    use rustix::io::ReadWriteFlags;

    use super::id_and_len;
    use crate::fs::{FileId, SECTOR_BYTES};

    /// Returns the id and the length of a file. Each commit asks for those, and must not ask for its times too. Linux would then
    /// give the next write a time of its own, and a file system without a journal would write the inode at each sync.
    pub fn identify(path: &Path) -> io::Result<(FileId, u64)> {
        without_times(rustix::fs::CWD, path, AtFlags::empty()).or_else(|_| path.metadata().map(id_and_len))
    }

    pub fn identify_open(file: &File) -> io::Result<(FileId, u64)> {
        without_times(file, Path::new(""), AtFlags::EMPTY_PATH).or_else(|_| file.metadata().map(id_and_len))
    }

    fn without_times(dir: impl AsFd, path: &Path, flags: AtFlags) -> io::Result<(FileId, u64)> {
        let about = rustix::fs::statx(dir, path, flags, StatxFlags::INO | StatxFlags::SIZE)?;
        let device = rustix::fs::makedev(about.stx_dev_major, about.stx_dev_minor);
        Ok((FileId(device, about.stx_ino), about.stx_size))
    }

    /// Returns `None` unless the file system says that it can do direct I/O in units of a sector.
    pub fn open_direct(path: &Path) -> io::Result<Option<File>> {
        let file = match File::options()
            .read(true)
            .write(true)
            .custom_flags(OFlags::DIRECT.bits() as i32)
            .open(path)
        {
            Err(error) if error.kind() == ErrorKind::InvalidInput => return Ok(None),
            opened => opened?,
        };
        let about = rustix::fs::statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        let alignment = about.map_or(0, |about| about.stx_dio_offset_align.max(about.stx_dio_mem_align));
        Ok((1..=SECTOR_BYTES).contains(&(alignment as usize)).then_some(file))
    }

    pub fn drop_cache(file: &File, offset: u64, len: u64) {
        let _ = rustix::fs::fadvise(file, offset, NonZeroU64::new(len), Advice::DontNeed);
    }

    pub fn prefetch(file: &File, offset: u64, len: u64) {
        let _ = rustix::fs::fadvise(file, offset, NonZeroU64::new(len), Advice::WillNeed);
    }

    pub fn expect_random_reads(file: &File) {
        let _ = rustix::fs::fadvise(file, 0, None, Advice::Random);
    }

    pub fn reserve(file: &File, offset: u64, len: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(file, FallocateFlags::KEEP_SIZE, offset, len)?)
    }

    pub fn punch_hole(file: &File, offset: u64, len: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len)?)
    }

    pub fn read_cached(file: &File, offset: u64, out: &mut [u8]) -> bool {
        let len = out.len();
        rustix::io::preadv2(file, &mut [io::IoSliceMut::new(out)], offset, ReadWriteFlags::NOWAIT) == Ok(len)
    }
}

/// Elsewhere the disk works without them, but it reserves no space, and its scrub may be served from the cache.
#[cfg(not(target_os = "linux"))]
mod system {
    use std::fs::File;
    use std::io;
    use std::path::Path;

    use super::id_and_len;
    use crate::fs::FileId;

    pub fn identify(path: &Path) -> io::Result<(FileId, u64)> {
        path.metadata().map(id_and_len)
    }

    pub fn identify_open(file: &File) -> io::Result<(FileId, u64)> {
        file.metadata().map(id_and_len)
    }

    pub fn open_direct(_: &Path) -> io::Result<Option<File>> {
        Ok(None)
    }

    pub fn drop_cache(_: &File, _offset: u64, _len: u64) {}

    pub fn prefetch(_: &File, _offset: u64, _len: u64) {}

    pub fn expect_random_reads(_: &File) {}

    pub fn reserve(_: &File, _offset: u64, _len: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn punch_hole(_: &File, _offset: u64, _len: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn read_cached(_: &File, _offset: u64, _out: &mut [u8]) -> bool {
        false
    }
}
