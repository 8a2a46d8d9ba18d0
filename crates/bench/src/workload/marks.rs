//! One bit for each slot, shared by all threads: the only memory that the checker has.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use super::depot::Slot;

pub struct Marks {
    first_word: u64,
    words: Box<[AtomicU64]>,
}

impl Marks {
    /// Slots outside the range may stay unmarked whatever is done to them.
    pub fn new(slots: Range<Slot>) -> Marks {
        let words = slots.start.word()..slots.end.word() + 1;
        Marks { first_word: words.start, words: words.map(|_| AtomicU64::new(0)).collect() }
    }

    pub fn set(&self, slot: Slot) {
        if let Some(word) = self.cell(slot.word()) {
            word.fetch_or(slot.bit(), Ordering::Release);
        }
    }

    pub fn word(&self, index: u64) -> u64 {
        self.cell(index).map_or(0, |word| word.load(Ordering::Acquire))
    }

    fn cell(&self, index: u64) -> Option<&AtomicU64> {
        self.words.get(index.wrapping_sub(self.first_word) as usize)
    }
}
