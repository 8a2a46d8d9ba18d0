//! Four bytes of each key, so that a search of a leaf need not visit its records.
//!
//! A binary search of the records themselves waits for memory eight times, one after the other. The hints
//! lie together, so the processor fetches them all at once, and they nearly always single out one record.

use std::cmp::Ordering;
use std::ops::Range;

use crate::Key;
use crate::key::Bytewise;

/// Up to this many hints are quicker to count than to bisect.
const COUNTED: usize = 256;

/// One hint for each record, in key order. Hints never descend, but different keys may share one.
#[derive(Clone, Debug, Default)]
pub struct Hints {
    /// What most keys begin with. A hint is the four bytes that follow it.
    prefix: Key,
    hints: Vec<u32>,
}

impl Hints {
    /// `key_at` gives the key at each position below `len`.
    pub fn new<'a>(len: usize, capacity: usize, key_at: impl Fn(usize) -> &'a [u8]) -> Hints {
        let mut hints = Hints { prefix: Key::first(), hints: Vec::with_capacity(capacity) };
        if len > 0 {
            // Leave out the ends, which may be another depot's. Then take a byte less, for the keys to come.
            let (low, high) = (key_at(len / 8), key_at(len - 1 - len / 8));
            let shared = low.iter().zip(high).take_while(|(l, h)| l == h).count();
            hints.prefix = low[..shared.saturating_sub(1)].into();
        }
        for position in 0..len {
            hints.insert(position, key_at(position));
        }
        hints
    }

    pub fn memory(&self) -> usize {
        self.hints.capacity() * size_of::<u32>()
    }

    pub fn insert(&mut self, position: usize, key: &[u8]) {
        self.hints.insert(position, self.hint(key));
    }

    pub fn remove(&mut self, position: usize) {
        self.hints.remove(position);
    }

    /// The positions whose keys the hints cannot tell from `key`. All before are less, all after greater.
    #[inline]
    pub fn candidates(&self, key: &[u8]) -> Range<usize> {
        let hint = self.hint(key);
        let start = if self.hints.len() <= COUNTED {
            self.hints.iter().map(|&other| u32::from(other < hint)).sum::<u32>() as usize
        } else {
            self.hints.partition_point(|&other| other < hint)
        };
        start..start + self.hints[start..].iter().take_while(|&&other| other == hint).count()
    }

    #[inline]
    fn hint(&self, key: &[u8]) -> u32 {
        let (head, tail) = key.split_at(key.len().min(self.prefix.len()));
        match Bytewise::of(head).cmp(Bytewise::of(&self.prefix)) {
            Ordering::Less => 0,
            Ordering::Greater => u32::MAX,
            Ordering::Equal => {
                u32::from_be_bytes(std::array::from_fn(|at| tail.get(at).copied().unwrap_or(0)))
            }
        }
    }
}
