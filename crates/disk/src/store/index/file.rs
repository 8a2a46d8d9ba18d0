//! The index's file: a header that names the disk, and then blocks and manifests wherever there was room.

use crate::error::{DiskError, Result};
use crate::file::{DataFile, SYNC_BYTES};
use crate::seal::{checksum, seal, unseal};
use crate::space::{Extent, Place, Space};
use crate::stamp::DiskId;

/// Everything is padded to this, so that no write touches a sector that a commit needs.
const ALIGNMENT: u64 = 4096;
/// The file is cut only when it is this much more than twice as long as it need be.
const SPARE_BYTES: u64 = 1 << 20;

pub struct IndexFile {
    file: DataFile,
    space: Space,
    unsynced_bytes: u64,
}

impl IndexFile {
    pub fn create(file: DataFile, disk: DiskId) -> Result<IndexFile> {
        let mut file = IndexFile { file, space: Space::default(), unsynced_bytes: 0 };
        file.write(seal(&disk))?;
        file.sync()?;
        Ok(file)
    }

    /// `None` unless it is this disk's. [`IndexFile::keep_only`] must come before any write.
    pub fn open(file: DataFile, disk: DiskId) -> Option<IndexFile> {
        let mut header = [0; ALIGNMENT as usize];
        file.read_device(0, &mut header).ok()?;
        (unseal(&header) == Ok(disk)).then(|| IndexFile { file, space: Space::default(), unsynced_bytes: 0 })
    }

    /// Takes all the rest of the file for free.
    pub fn keep_only(&mut self, used: impl Iterator<Item = Place>) {
        self.space = Space::around(ALIGNMENT, used.map(padded));
    }

    pub fn hole_bytes(&self) -> u64 {
        self.space.hole_bytes()
    }

    /// `None` if the bytes are not those that were written.
    pub fn read(&self, place: Place) -> Option<Vec<u8>> {
        let mut bytes = vec![0; place.extent.len as usize];
        self.file.read_device(place.extent.offset, &mut bytes).ok()?;
        (checksum(place.extent.offset, &bytes) == place.sum).then_some(bytes)
    }

    pub fn damage(&self) -> DiskError {
        DiskError::Broken { part: "index", why: format!("{} is damaged", self.file.path.display()) }
    }

    pub fn write(&mut self, mut bytes: Vec<u8>) -> Result<Place> {
        let len = bytes.len() as u64;
        let room = self.space.allocate(len.next_multiple_of(ALIGNMENT), 0);
        let place = Place { extent: Extent { len, ..room }, sum: checksum(room.offset, &bytes) };
        bytes.resize(room.len as usize, 0);
        self.file.write(room.offset, &bytes)?;
        self.unsynced_bytes += room.len;
        if self.unsynced_bytes >= SYNC_BYTES {
            self.sync()?;
        }
        Ok(place)
    }

    pub fn sync(&mut self) -> Result<()> {
        if std::mem::take(&mut self.unsynced_bytes) > 0 { self.file.sync() } else { Ok(()) }
    }

    pub fn free(&mut self, places: Vec<Place>) -> Result<()> {
        places.into_iter().for_each(|place| _ = self.space.free(padded(place)));
        let end = self.space.end();
        if self.file.len()? > 2 * end + SPARE_BYTES { self.file.set_len(end) } else { Ok(()) }
    }
}

pub fn padded(place: Place) -> Extent {
    Extent { len: place.extent.len.next_multiple_of(ALIGNMENT), ..place.extent }
}
