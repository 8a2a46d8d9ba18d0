//! One file of a [`MemoryFs`](super::MemoryFs): what the device holds, and what the system's cache holds above it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;

use fastrand::Rng;

use crate::fs::SECTOR_BYTES;

const SECTOR: u64 = SECTOR_BYTES as u64;

type Sector = Vec<u8>;

/// Sectors are keyed by their number. One that is in neither the cache nor the device reads as zeros.
#[derive(Default)]
pub struct Inode {
    pub len: u64,
    synced_len: u64,
    device: BTreeMap<u64, Sector>,
    cache: BTreeMap<u64, Sector>,
    /// The sectors of the cache that the next sync will write to the device.
    dirty: BTreeSet<u64>,
    /// The sectors that take space.
    allocated: BTreeSet<u64>,
    /// The sectors of the device that cannot be read until they are written again.
    unreadable: BTreeSet<u64>,
}

/// Returns the numbers of the sectors that a range of bytes touches.
fn sectors(offset: u64, len: u64) -> Range<u64> {
    if len == 0 { 0..0 } else { offset / SECTOR..(offset + len).div_ceil(SECTOR) }
}

/// Returns the part that a sector and a range of bytes share, as positions in the sector and in the range.
fn overlap(sector: u64, offset: u64, len: usize) -> (Range<usize>, Range<usize>) {
    let base = sector * SECTOR;
    let (start, end) = (offset.max(base), (offset + len as u64).min(base + SECTOR));
    ((start - base) as usize..(end - base) as usize, (start - offset) as usize..(end - offset) as usize)
}

impl Inode {
    pub fn allocated_bytes(&self) -> u64 {
        self.allocated.len() as u64 * SECTOR
    }

    pub fn is_cached(&self, offset: u64, len: usize) -> bool {
        sectors(offset, len as u64).all(|sector| self.cache.contains_key(&sector))
    }

    /// Even a read that bypasses the cache sees the writes that are waiting in it.
    pub fn read(&self, offset: u64, out: &mut [u8], use_cache: bool) -> io::Result<()> {
        if offset + out.len() as u64 > self.len {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        for sector in sectors(offset, out.len() as u64) {
            let cached = self.cache.get(&sector).filter(|_| use_cache || self.dirty.contains(&sector));
            if cached.is_none() && self.unreadable.contains(&sector) {
                return Err(io::Error::other("unreadable sector"));
            }
            let (within, part) = overlap(sector, offset, out.len());
            match cached.or_else(|| self.device.get(&sector)) {
                Some(bytes) => out[part].copy_from_slice(&bytes[within]),
                None => out[part].fill(0),
            }
        }
        Ok(())
    }

    /// Writes sector by sector, until it would take more than `free_bytes`.
    pub fn write(&mut self, offset: u64, bytes: &[u8], mut free_bytes: u64) -> io::Result<()> {
        for sector in sectors(offset, bytes.len() as u64) {
            self.allocate(sector, &mut free_bytes)?;
            let (within, part) = overlap(sector, offset, bytes.len());
            self.len = self.len.max(offset + part.end as u64);
            self.modify(sector)[within].copy_from_slice(&bytes[part]);
        }
        Ok(())
    }

    pub fn reserve(&mut self, offset: u64, len: u64, mut free_bytes: u64) -> io::Result<()> {
        sectors(offset, len).try_for_each(|sector| self.allocate(sector, &mut free_bytes))
    }

    pub fn punch_hole(&mut self, offset: u64, len: u64) {
        for sector in sectors(offset, len) {
            if self.allocated.remove(&sector) {
                self.modify(sector).fill(0);
            }
        }
    }

    pub fn set_len(&mut self, len: u64) {
        if len < self.len {
            let kept = len.div_ceil(SECTOR);
            self.punch_hole(kept * SECTOR, self.len.saturating_sub(kept * SECTOR));
            self.allocated.split_off(&kept);
            if !len.is_multiple_of(SECTOR) {
                self.modify(len / SECTOR)[(len % SECTOR) as usize..].fill(0);
            }
        }
        self.len = len;
    }

    pub fn sync(&mut self) {
        for sector in std::mem::take(&mut self.dirty) {
            self.write_back(sector, self.cache[&sector].clone());
        }
        self.synced_len = self.len;
    }

    /// Leaves each dirty sector of the device old, new, partly new or garbled, and the cache none the wiser. That
    /// is what Linux does when a sync fails. Returns how many sectors were torn.
    pub fn interrupt_writes(&mut self, rng: &mut Rng) -> usize {
        let (landing, tearing) = ([0.0, 0.5, 0.9, 1.0][rng.usize(..4)], [0.0, 0.3, 1.0][rng.usize(..3)]);
        let mut torn = 0;
        for sector in std::mem::take(&mut self.dirty) {
            let mut bytes = self.cache[&sector].clone();
            if rng.f64() >= landing {
                if rng.f64() >= tearing {
                    continue;
                }
                torn += 1;
                let from = if rng.bool() { 0 } else { 512 * rng.usize(1..8) };
                match self.device.get(&sector).filter(|_| from > 0) {
                    Some(old) => bytes[from..].copy_from_slice(&old[from..]),
                    None => rng.fill(&mut bytes[from..]),
                }
            }
            self.write_back(sector, bytes);
        }
        torn
    }

    /// Loses the cache, and perhaps the newest length. Returns how many sectors were torn.
    pub fn cut_power(&mut self, rng: &mut Rng) -> usize {
        let torn = self.interrupt_writes(rng);
        if rng.bool() {
            self.len = self.synced_len;
        }
        self.synced_len = self.len;
        self.cache.clear();
        self.device.split_off(&self.len.div_ceil(SECTOR));
        self.allocated
            .extend(self.device.iter().filter(|(_, bytes)| !is_zero(bytes)).map(|(&sector, _)| sector));
        torn
    }

    /// Returns the offset of each sector of the device that is not all zeros.
    pub fn written_sectors(&self) -> Vec<u64> {
        let written = self.device.iter().filter(|(_, bytes)| !is_zero(bytes));
        written.map(|(sector, _)| sector * SECTOR).filter(|&offset| offset < self.len).collect()
    }

    pub fn flip_bit(&mut self, offset: u64, bit: u8) {
        let sector = self.device.entry(offset / SECTOR).or_insert_with(|| vec![0; SECTOR_BYTES]);
        sector[(offset % SECTOR) as usize] ^= 1 << bit;
    }

    pub fn make_unreadable(&mut self, offset: u64) {
        self.unreadable.insert(offset / SECTOR);
    }

    fn allocate(&mut self, sector: u64, free_bytes: &mut u64) -> io::Result<()> {
        if !self.allocated.contains(&sector) {
            *free_bytes = free_bytes.checked_sub(SECTOR).ok_or(ErrorKind::StorageFull)?;
            self.allocated.insert(sector);
        }
        Ok(())
    }

    fn modify(&mut self, sector: u64) -> &mut Sector {
        self.dirty.insert(sector);
        let on_device = || self.device.get(&sector).cloned().unwrap_or_else(|| vec![0; SECTOR_BYTES]);
        self.cache.entry(sector).or_insert_with(on_device)
    }

    fn write_back(&mut self, sector: u64, bytes: Sector) {
        self.unreadable.remove(&sector);
        self.device.insert(sector, bytes);
    }
}

fn is_zero(sector: &[u8]) -> bool {
    sector == [0; SECTOR_BYTES]
}
