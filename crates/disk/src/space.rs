//! Which parts of a file are free. This is never saved: a restart works it out from what is in use.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::fs::SECTOR_BYTES;

const SECTOR: u64 = SECTOR_BYTES as u64;
/// One step of a wipe writes at most this much, and the next follows after this pause unless there is other work.
pub(crate) const WIPE_BYTES: u64 = 256 << 10;
pub(crate) const WIPE_PAUSE: std::time::Duration = std::time::Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub len: u64,
}

impl Extent {
    pub fn end(self) -> u64 {
        self.offset + self.len
    }

    /// Returns the sectors that lie wholly within the extent. There may be none.
    pub fn whole_sectors(self) -> Extent {
        let offset = self.offset.next_multiple_of(SECTOR);
        Extent { offset, len: (self.end() / SECTOR * SECTOR).saturating_sub(offset) }
    }

    /// Returns the sectors that have any of the extent.
    pub fn touched_sectors(self) -> Extent {
        let offset = self.offset / SECTOR * SECTOR;
        Extent { offset, len: self.end().next_multiple_of(SECTOR) - offset }
    }

    pub fn intersect(self, other: Extent) -> Option<Extent> {
        let (offset, end) = (self.offset.max(other.offset), self.end().min(other.end()));
        (offset < end).then(|| Extent { offset, len: end - offset })
    }
}

/// Where some bytes are, and their checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub extent: Extent,
    pub sum: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Space {
    /// Lengths by offset. No hole touches another, or the end.
    holes: BTreeMap<u64, u64>,
    /// The same holes, as the length of their whole sectors and their offset.
    by_len: BTreeSet<(u64, u64)>,
    hole_bytes: u64,
    /// Everything from here on is free.
    end: u64,
    /// Where the last allocation ended.
    cursor: u64,
    /// An allocation moves on to no hole that is smaller than this.
    pub least_hole_bytes: u64,
}

impl Space {
    /// The space from `start` on, less the extents that are in use.
    pub fn around(start: u64, used: impl Iterator<Item = Extent>) -> Space {
        let mut used: Vec<Extent> = used.collect();
        used.sort_unstable();
        let mut space = Space { end: start, ..Space::default() };
        for extent in used {
            if extent.offset > space.end {
                space.add_hole(space.end, extent.offset - space.end);
            }
            space.end = space.end.max(extent.end());
        }
        space
    }

    /// Returns a space of which nothing is free.
    pub fn full() -> Space {
        Space { end: u64::MAX, ..Space::default() }
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn hole_bytes(&self) -> u64 {
        self.hole_bytes
    }

    pub fn holes(&self) -> impl Iterator<Item = Extent> {
        self.holes.iter().map(|(&offset, &len)| Extent { offset, len })
    }

    /// Takes `len` bytes in sectors that hold nothing else, so that a torn write of them can damage nothing else.
    ///
    /// Goes on in the current hole if it can, which keeps writes sequential. Otherwise it moves to the
    /// smallest hole that fits, and only failing that to the end.
    pub fn allocate(&mut self, len: u64) -> Extent {
        let fits = |hole: &Extent| hole.whole_sectors().len >= len;
        let current = self.hole_at_cursor().filter(fits).map(|hole| hole.offset);
        let best =
            || self.by_len.range((len.max(self.least_hole_bytes), 0)..).next().map(|&(_, offset)| offset);
        let from = current.or_else(best).unwrap_or(self.end);
        self.take(from, Extent { offset: from.next_multiple_of(SECTOR), len })
    }

    /// Does as [`Space::allocate`], but may share a sector with the last allocation. That must belong to the same
    /// write, so that nothing depends on it yet.
    pub fn allocate_next(&mut self, len: u64) -> Extent {
        let extent = Extent { offset: self.cursor, len };
        let fits = match self.hole_at_cursor() {
            Some(hole) => extent.end().next_multiple_of(SECTOR) <= hole.end(),
            None => self.cursor == self.end,
        };
        if fits { self.take(self.cursor, extent) } else { self.allocate(len) }
    }

    fn hole_at_cursor(&self) -> Option<Extent> {
        self.holes.get(&self.cursor).map(|&len| Extent { offset: self.cursor, len })
    }

    /// Takes `extent` out of the free space that begins at `from`, which is a hole or the end.
    fn take(&mut self, from: u64, extent: Extent) -> Extent {
        match self.take_hole(from).map(|len| from + len) {
            Some(end) if end > extent.end() => self.add_hole(extent.end(), end - extent.end()),
            Some(_) => {}
            None => self.end = extent.end(),
        }
        if from < extent.offset {
            self.add_hole(from, extent.offset - from);
        }
        self.cursor = extent.end();
        extent
    }

    pub fn free(&mut self, extent: Extent) {
        let before = self.holes.range(..extent.offset).next_back();
        let offset =
            before.filter(|&(at, len)| at + len == extent.offset).map_or(extent.offset, |(&at, _)| at);
        self.take_hole(offset);
        let end = extent.end() + self.take_hole(extent.end()).unwrap_or(0);
        if end == self.end {
            self.end = offset;
        } else {
            self.add_hole(offset, end - offset);
        }
    }

    /// Returns the whole stretch of free space that has the byte at `offset`, which must be free.
    pub fn free_around(&self, offset: u64) -> Extent {
        if offset >= self.end {
            return Extent { offset: self.end, len: u64::MAX - self.end };
        }
        let hole = self.holes.range(..=offset).next_back().map(|(&offset, &len)| Extent { offset, len });
        hole.filter(|hole| offset < hole.end()).expect("the byte is free")
    }

    /// Returns the free space from `offset` on, in order. The last of it has no end.
    pub fn free_from(&self, offset: u64) -> impl Iterator<Item = Extent> {
        let first = self.holes.range(..=offset).next_back().map_or(0, |(&first, _)| first);
        let holes = self.holes.range(first..).map(|(&offset, &len)| Extent { offset, len });
        let rest = Extent { offset, len: u64::MAX - offset };
        holes.chain([self.free_around(self.end)]).filter_map(move |free| free.intersect(rest))
    }

    /// Returns what the next step of a wipe clears, which has got to `offset` in a file of this length.
    pub fn next_to_wipe(&self, offset: u64, len: u64) -> Option<Extent> {
        let free = self.free_from(offset).next()?.intersect(Extent { offset: 0, len })?;
        Some(Extent { len: free.len.min(WIPE_BYTES), ..free })
    }

    /// Takes whatever the holes have of `extent`.
    pub fn occupy(&mut self, extent: Extent) {
        while let Some((&offset, &len)) = self.holes.range(..extent.end()).next_back()
            && let Some(common) = extent.intersect(Extent { offset, len })
        {
            self.take(offset, common);
        }
    }

    pub fn largest_hole(&self) -> Option<Extent> {
        self.by_len.last().map(|&(_, offset)| Extent { offset, len: self.holes[&offset] })
    }

    fn add_hole(&mut self, offset: u64, len: u64) {
        self.holes.insert(offset, len);
        self.by_len.insert((Extent { offset, len }.whole_sectors().len, offset));
        self.hole_bytes += len;
    }

    fn take_hole(&mut self, offset: u64) -> Option<u64> {
        let len = self.holes.remove(&offset)?;
        self.by_len.remove(&(Extent { offset, len }.whole_sectors().len, offset));
        self.hole_bytes -= len;
        Some(len)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Half are whole sectors, as in the log and the index, so that holes are often filled exactly.
    fn lengths() -> impl Strategy<Value = u64> {
        prop_oneof![1..20_000u64, (1..5u64).prop_map(|sectors| sectors * SECTOR)]
    }

    proptest! {
        #[test]
        fn no_byte_is_lost_or_given_out_twice(steps in prop::collection::vec((lengths(), any::<Option<usize>>(), 0..3u64), 1..300)) {
            let (mut space, mut used) = (Space::default(), Vec::<Extent>::new());
            for (len, victim, more) in steps {
                if let Some(victim) = victim.filter(|_| !used.is_empty()) {
                    space.free(used.swap_remove(victim % used.len()));
                } else {
                    let mut write = vec![space.allocate(len)];
                    write.extend((1..=more).map(|nth| space.allocate_next(1 + len / (3 * nth))));
                    let sectors = |extent: &Extent| extent.offset / SECTOR..extent.end().div_ceil(SECTOR);
                    for new in write.iter().map(sectors) {
                        prop_assert!(used.iter().map(sectors).all(|old| old.end <= new.start || new.end <= old.start));
                    }
                    for new in write {
                        prop_assert!(used.iter().all(|old| old.end() <= new.offset || new.end() <= old.offset));
                        used.push(new);
                    }
                }
                let rebuilt = Space::around(0, used.iter().copied());
                prop_assert_eq!((&space.holes, &space.by_len), (&rebuilt.holes, &rebuilt.by_len));
                prop_assert_eq!((space.end, space.hole_bytes), (rebuilt.end, rebuilt.hole_bytes));
            }
        }
    }
}
