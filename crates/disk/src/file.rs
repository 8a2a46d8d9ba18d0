//! A file of the data directory, whose writes wait for room and whose errors name it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::context::Context;
use crate::error::{Doing, Result};

/// A sync of the log waits for whatever the device has been given before it. So it is given little at a time.
pub(crate) const SYNC_BYTES: u64 = 256 << 10;

pub(crate) struct DataFile {
    pub file: File,
    pub path: PathBuf,
    context: Arc<Context>,
}

impl DataFile {
    /// Opens or creates the file, and syncs it. What a killed process wrote is still in the system's cache,
    /// where it would pass for durable.
    pub fn open(context: &Arc<Context>, name: &str) -> Result<DataFile> {
        let path = context.dir.join(name);
        let open = || File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = context.with_room(open).doing("open", &path)?;
        let file = DataFile { file, path, context: context.clone() };
        file.sync()?;
        Ok(file)
    }

    /// Also makes reads come from the disk itself. After a failed sync the cache holds bytes that the disk
    /// never took, and a second sync does not write them.
    pub fn open_uncached(context: &Arc<Context>, name: &str) -> Result<DataFile> {
        let file = DataFile::open(context, name)?;
        os::drop_cache(&file.file);
        Ok(file)
    }

    pub fn len(&self) -> Result<u64> {
        Ok(self.file.metadata().doing("measure", &self.path)?.len())
    }

    pub fn set_len(&self, len: u64) -> Result<()> {
        self.context.with_room(|| self.file.set_len(len)).doing("resize", &self.path)
    }

    /// Fails only if the bytes are lost, so the caller treats that as it treats a wrong checksum.
    pub fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(out, offset)
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.context.with_room(|| self.file.write_all_at(bytes, offset)).doing("write", &self.path)
    }

    /// Never tried twice: the system forgets the writes that a failed sync lost.
    pub fn sync(&self) -> Result<()> {
        self.context.before_sync(&self.path).and_then(|()| self.file.sync_data()).doing("sync", &self.path)
    }
}

pub(crate) fn sync_dir(dir: &Path) -> Result<()> {
    File::open(dir).and_then(|dir| dir.sync_all()).doing("sync", dir)
}

/// Requests that save time or space. Everything works, less well, where they are not granted.
#[cfg(target_os = "linux")]
pub(crate) mod os {
    use std::fs::File;
    use std::io;

    use rustix::fs::{Advice, AtFlags, FallocateFlags, OFlags, StatxFlags};
    use rustix::io::ReadWriteFlags;

    pub fn drop_cache(file: &File) {
        let _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
    }

    pub fn expect_random_reads(file: &File) {
        let _ = rustix::fs::fadvise(file, 0, None, Advice::Random);
    }

    pub fn reserve(file: &File, len: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), 0, len)?)
    }

    pub fn reserve_beyond_end(file: &File, offset: u64, len: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(file, FallocateFlags::KEEP_SIZE, offset, len)?)
    }

    pub fn punch_hole(file: &File, offset: u64, len: u64) {
        let _ =
            rustix::fs::fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len);
    }

    /// Whether the system's cache held all the bytes. Never waits for the disk.
    pub fn read_cached(file: &File, offset: u64, out: &mut [u8]) -> bool {
        let len = out.len();
        rustix::io::preadv2(file, &mut [io::IoSliceMut::new(out)], offset, ReadWriteFlags::NOWAIT) == Ok(len)
    }

    /// Sends writes straight to the device, and returns the multiple to which they must be aligned.
    pub fn bypass_cache(file: &File) -> Option<usize> {
        let about = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
        let sector = about.stx_dio_offset_align.max(about.stx_dio_mem_align) as usize;
        (matches!(sector, 512 | 4096) && rustix::fs::fcntl_setfl(file, OFlags::DIRECT).is_ok())
            .then_some(sector)
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) mod os {
    use std::fs::File;
    use std::io;

    pub fn drop_cache(_: &File) {}

    pub fn expect_random_reads(_: &File) {}

    pub fn reserve(_: &File, _len: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn reserve_beyond_end(_: &File, _offset: u64, _len: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn punch_hole(_: &File, _offset: u64, _len: u64) {}

    pub fn read_cached(_: &File, _offset: u64, _out: &mut [u8]) -> bool {
        false
    }

    pub fn bypass_cache(_: &File) -> Option<usize> {
        None
    }
}
