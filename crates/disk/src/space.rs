//! Which parts of a file are free. This is never saved: a restart works it out from what is in use.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub len: u64,
}

impl Extent {
    pub fn end(self) -> u64 {
        self.offset + self.len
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
    /// The same holes, as length and offset.
    by_len: BTreeSet<(u64, u64)>,
    hole_bytes: u64,
    /// Everything from here on is free.
    end: u64,
    /// Where the last allocation ended.
    cursor: u64,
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

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn hole_bytes(&self) -> u64 {
        self.hole_bytes
    }

    pub fn holes(&self) -> impl Iterator<Item = Extent> {
        self.holes.iter().map(|(&offset, &len)| Extent { offset, len })
    }

    /// Goes on in the current hole if it can, which keeps writes sequential. Otherwise it moves to the
    /// smallest hole that fits and has at least `min_hole` bytes, and only failing that to the end.
    pub fn allocate(&mut self, len: u64, min_hole: u64) -> Extent {
        let current = self.holes.get(&self.cursor).filter(|&&room| room >= len).map(|_| self.cursor);
        let best = || self.by_len.range((len.max(min_hole), 0)..).next().map(|&(_, offset)| offset);
        let extent = Extent { offset: current.or_else(best).unwrap_or(self.end), len };
        match self.take_hole(extent.offset) {
            Some(room) if room > len => self.add_hole(extent.end(), room - len),
            Some(_) => {}
            None => self.end = extent.end(),
        }
        self.cursor = extent.end();
        extent
    }

    /// Returns the whole stretch of free space that `extent` has become part of.
    pub fn free(&mut self, extent: Extent) -> Extent {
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
        Extent { offset, len: end - offset }
    }

    fn add_hole(&mut self, offset: u64, len: u64) {
        self.holes.insert(offset, len);
        self.by_len.insert((len, offset));
        self.hole_bytes += len;
    }

    fn take_hole(&mut self, offset: u64) -> Option<u64> {
        let len = self.holes.remove(&offset)?;
        self.by_len.remove(&(len, offset));
        self.hole_bytes -= len;
        Some(len)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_byte_is_lost_or_given_out_twice(steps in prop::collection::vec((1..50u64, any::<Option<usize>>()), 1..300)) {
            let (mut space, mut used) = (Space::default(), Vec::<Extent>::new());
            for (len, victim) in steps {
                if let Some(victim) = victim.filter(|_| !used.is_empty()) {
                    space.free(used.swap_remove(victim % used.len()));
                } else {
                    let new = space.allocate(len, 10);
                    prop_assert!(used.iter().all(|old| old.end() <= new.offset || new.end() <= old.offset));
                    used.push(new);
                }
                let rebuilt = Space::around(0, used.iter().copied());
                prop_assert_eq!((&space.holes, &space.by_len), (&rebuilt.holes, &rebuilt.by_len));
                prop_assert_eq!((space.end, space.hole_bytes), (rebuilt.end, rebuilt.hole_bytes));
            }
        }
    }
}
