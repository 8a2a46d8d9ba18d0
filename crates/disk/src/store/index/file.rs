//! The index's file: a header that names the disk, and then blocks and manifests wherever there was room.
//!
//! No other machine can repair the index, and without it no page can be found. So it is mirrored: two files get the
//! same writes. Every read checks both on the device, and repairs either from the other.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::de::DeserializeOwned;

use crate::context::Context;
use crate::error::{DiskError, Result};
use crate::file::DataFile;
use crate::fs::SECTOR_BYTES;
use crate::identity::superblock::DiskId;
use crate::seal::{checksum, seal_as, try_unseal};
use crate::space::{Extent, Place, Space};
use crate::store::INDEX_FILES;

/// Everything is padded to this, so that no write touches a sector that a commit needs.
const ALIGNMENT: u64 = SECTOR_BYTES as u64;
/// The file is cut only when it is this much more than twice as long as it need be.
const SPARE_BYTES: u64 = 1 << 20;

pub struct IndexFile {
    copies: [DataFile; 2],
    /// Where the header is, and the checksum that it has if it is this disk's.
    header: Place,
    space: Space,
    unsynced_bytes: u64,
    /// By offset, the places in use whose last read failed, and which neither copy supplied.
    unreadable: RefCell<BTreeMap<u64, Place>>,
}

impl IndexFile {
    pub fn create(context: &Arc<Context>, disk: DiskId) -> Result<IndexFile> {
        let mut file = IndexFile::new(context, disk)?;
        assert_eq!(file.write(header_of(disk))?, file.header);
        file.sync()?;
        Ok(file)
    }

    /// Fails with [`DiskError::Corrupt`] unless it is this disk's. [`IndexFile::keep_only`] must come before any write.
    pub fn open(context: &Arc<Context>, disk: DiskId) -> Result<IndexFile> {
        let file = IndexFile::new(context, disk)?;
        file.read(file.header)?;
        Ok(file)
    }

    fn new(context: &Arc<Context>, disk: DiskId) -> Result<IndexFile> {
        let [first, second] = INDEX_FILES;
        let copies = [DataFile::open(context, first)?, DataFile::open(context, second)?];
        Ok(IndexFile {
            copies,
            header: place_at(0, &header_of(disk)),
            space: Space::default(),
            unsynced_bytes: 0,
            unreadable: RefCell::default(),
        })
    }

    /// Returns every sealed value of this type that begins a sector of either copy, whether it is in use or not.
    pub fn find_sealed<T: DeserializeOwned>(context: &Arc<Context>) -> Result<Vec<(Place, T)>> {
        let mut found = Vec::new();
        for name in INDEX_FILES {
            let copy = DataFile::open(context, name)?;
            let mut bytes = vec![0; copy.len()? as usize];
            copy.read_device(0, &mut bytes)?;
            for offset in (SECTOR_BYTES..bytes.len()).step_by(SECTOR_BYTES) {
                let sealed = try_unseal(&bytes[offset..]);
                found.extend(sealed.map(|(value, envelope)| (place_at(offset as u64, envelope), value)));
            }
        }
        Ok(found)
    }

    /// Returns one of the places that could not be read, if there are any.
    pub fn unreadable(&self) -> Option<Place> {
        self.unreadable.borrow().values().next().copied()
    }

    pub fn header(&self) -> Place {
        self.header
    }

    /// Takes all the rest of the file for free.
    pub fn keep_only(&mut self, used: impl Iterator<Item = Place>) {
        self.space = Space::around(ALIGNMENT, used.map(padded));
    }

    pub fn hole_bytes(&self) -> u64 {
        self.space.hole_bytes()
    }

    pub fn used_bytes(&self) -> u64 {
        self.space.end() - self.hole_bytes()
    }

    /// Returns the bytes that were written to `place`, and restores them in a copy that has lost them. Fails with
    /// [`DiskError::Corrupt`] only if both copies could be read and both are wrong.
    pub fn read(&self, place: Place) -> Result<Vec<u8>> {
        let (mut sound, mut unsound, mut error) = (None, Vec::new(), self.corruption());
        for copy in &self.copies {
            let mut bytes = vec![0; place.extent.len as usize];
            match copy.read_device(place.extent.offset, &mut bytes) {
                Ok(true) if place_at(place.extent.offset, &bytes) == place => sound = Some(bytes),
                Ok(_) => unsound.push(copy),
                Err(failed_read) => {
                    unsound.push(copy);
                    error = failed_read;
                }
            }
        }
        if sound.is_none() && error.is_failed_read() {
            self.unreadable.borrow_mut().insert(place.extent.offset, place);
        } else {
            self.unreadable.borrow_mut().remove(&place.extent.offset);
        }
        let bytes = sound.ok_or(error)?;
        for copy in unsound {
            // A repair must not wait for room, since the commit that would make room comes after it. If it cannot
            // be written now, the scrub comes back to it.
            if copy.file.write(place.extent.offset, &pad(bytes.clone())).is_ok() {
                copy.sync()?;
            }
        }
        Ok(bytes)
    }

    /// Returns the error which says that the index is lost.
    pub fn corruption(&self) -> DiskError {
        DiskError::Corrupt { path: self.copies[0].path.clone() }
    }

    pub fn write(&mut self, bytes: Vec<u8>) -> Result<Place> {
        let room = self.space.allocate((bytes.len() as u64).next_multiple_of(ALIGNMENT));
        let (place, bytes) = (place_at(room.offset, &bytes), pad(bytes));
        self.copies.iter().try_for_each(|copy| copy.write(room.offset, &bytes))?;
        self.unsynced_bytes += room.len;
        if self.copies[0].is_sync_due(self.unsynced_bytes) {
            self.sync()?;
        }
        Ok(place)
    }

    pub fn sync(&mut self) -> Result<()> {
        if std::mem::take(&mut self.unsynced_bytes) > 0 {
            self.copies.iter().try_for_each(DataFile::sync)?;
        }
        Ok(())
    }

    /// Clears the first free space from `offset` on, and returns where to go on.
    pub fn wipe_some(&mut self, offset: u64) -> Result<Option<u64>> {
        let len = self.copies[0].len()?.max(self.copies[1].len()?).next_multiple_of(ALIGNMENT);
        let Some(free) = self.space.next_to_wipe(offset, len) else { return Ok(None) };
        let zeros = vec![0; free.len as usize];
        self.copies.iter().try_for_each(|copy| copy.write(free.offset, &zeros).and_then(|()| copy.sync()))?;
        Ok(Some(free.end()))
    }

    pub fn free(&mut self, places: Vec<Place>) -> Result<()> {
        for place in places {
            self.unreadable.get_mut().remove(&place.extent.offset);
            self.space.free(padded(place));
        }
        let end = self.space.end();
        for copy in &self.copies {
            if copy.len()? > 2 * end + SPARE_BYTES {
                copy.set_len(end)?;
            }
        }
        Ok(())
    }
}

/// Returns the whole sectors that a place takes.
pub fn padded(place: Place) -> Extent {
    Extent { len: place.extent.len.next_multiple_of(ALIGNMENT), ..place.extent }
}

fn pad(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.resize(bytes.len().next_multiple_of(SECTOR_BYTES), 0);
    bytes
}

/// A start compares the header byte for byte, so it keeps this format whatever a release writes elsewhere.
fn header_of(disk: DiskId) -> Vec<u8> {
    seal_as(6, &disk)
}

fn place_at(offset: u64, bytes: &[u8]) -> Place {
    Place { extent: Extent { offset, len: bytes.len() as u64 }, sum: checksum(offset, bytes) }
}
