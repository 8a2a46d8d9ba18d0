//! Large reads take turns, so that together they keep to the memory that a machine has to spare.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::read_window::READ_COUNTS_FOR;
use crate::Time;
use crate::storage::PageId;

/// Reads of less than this are bounded well enough by the [window](super::read_window).
pub const LARGE_BYTES: usize = 256 << 10;
/// A large read that nobody has asked for in this long loses its place in the queue.
const PLACE_LASTS: Duration = Duration::from_secs(5);

/// A large read that waits for memory.
struct Deferred {
    /// Its place in the queue.
    turn: u64,
    bytes: usize,
    asked_at: Time,
    /// It has been asked for since the last tick.
    is_awaited: bool,
}

#[derive(Default)]
pub struct LargeReads {
    /// The sizes of the large pages that this process has saved. Small leaves may share them.
    sizes: BTreeMap<PageId, usize>,
    /// How much is reserved, being read, or read since the last tick, for each large leaf. The key is its last page.
    reserved: BTreeMap<PageId, usize>,
    deferred: BTreeMap<PageId, Deferred>,
    /// The last turn that was given out, and the last for which memory was reserved.
    last_turn: u64,
    called_turn: u64,
}

impl LargeReads {
    pub fn note_page(&mut self, id: PageId, bytes: usize) {
        if bytes >= LARGE_BYTES {
            self.sizes.insert(id, bytes);
        }
    }

    pub fn forget_page(&mut self, id: PageId) {
        self.sizes.remove(&id);
    }

    /// Returns the size of a page that is known to be large.
    pub fn size_of(&self, id: PageId) -> Option<usize> {
        self.sizes.get(&id).copied()
    }

    /// Says whether a read of so many `bytes` may begin, if `allowance` may be read at a time. Otherwise it joins the queue.
    pub fn admit(&mut self, id: PageId, bytes: usize, allowance: usize, now: Time) -> bool {
        let turn = self.deferred.remove(&id).map_or(self.last_turn + 1, |read| read.turn);
        // Work that asks less often than each tick misses its reservation, so it may draw on a second allowance.
        let allowances = if turn <= self.called_turn { 2 } else { 1 };
        let is_admitted = self.reserved.contains_key(&id) || self.reserved_bytes() < allowances * allowance;
        if is_admitted {
            self.reserved.insert(id, bytes);
        } else {
            self.last_turn = self.last_turn.max(turn);
            self.deferred.insert(id, Deferred { turn, bytes, asked_at: now, is_awaited: true });
        }
        is_admitted
    }

    /// Whether the page is not read before the next tick, for want of memory.
    pub fn is_deferred(&self, id: PageId) -> bool {
        self.deferred.get(&id).is_some_and(|read| read.is_awaited)
    }

    /// Reserves this tick's `allowance` for the reads that have waited longest, whichever group asks first.
    pub fn tick(&mut self, now: Time, allowance: usize, reading_since: impl Fn(PageId) -> Option<Time>) {
        self.reserved.retain(|&id, _| reading_since(id).is_some_and(|since| now - since < READ_COUNTS_FOR));
        self.deferred.retain(|_, read| now - read.asked_at < PLACE_LASTS);
        let awaited = self.deferred.iter_mut().filter_map(|(&id, read)| {
            std::mem::take(&mut read.is_awaited).then_some((read.turn, id, read.bytes))
        });
        for (turn, id, bytes) in BTreeSet::from_iter(awaited) {
            if self.reserved_bytes() >= allowance {
                break;
            }
            self.reserved.insert(id, bytes);
            self.called_turn = self.called_turn.max(turn);
        }
    }

    fn reserved_bytes(&self) -> usize {
        self.reserved.values().sum()
    }
}
