//! One bit for each slot, shared by all threads: the only memory that the checker has.
//!
//! The bits form a ring, so that a run under retention can forget the slots that have long expired. Each cell
//! holds 32 marks and the lap of the ring that they belong to, and both change in one step.

use std::sync::atomic::{AtomicU64, Ordering};

use super::depot::Slot;

const MARKS_A_CELL: u64 = 32;

pub struct Marks {
    first_word: u64,
    cells: Box<[AtomicU64]>,
}

impl Marks {
    /// Slots before `first` stay unmarked, and a mark may be lost once one is set `span` slots after it.
    pub fn new(first: Slot, span: u64) -> Marks {
        let cells = (0..span / MARKS_A_CELL + 4).map(|_| AtomicU64::new(0)).collect();
        Marks { first_word: first.word(), cells }
    }

    pub fn set(&self, slot: Slot) {
        if let Some((cell, lap)) = self.cell(slot.0 / MARKS_A_CELL) {
            let (fresh, bit) = (lap << MARKS_A_CELL, 1 << (slot.0 % MARKS_A_CELL));
            let mark = |held: u64| (held >> MARKS_A_CELL <= lap).then_some(held.max(fresh) | bit);
            let _ = cell.fetch_update(Ordering::Release, Ordering::Relaxed, mark);
        }
    }

    /// The marks of 64 slots.
    pub fn word(&self, index: u64) -> u64 {
        let half = |number| {
            self.cell(number).map_or(0, |(cell, lap)| {
                let held = cell.load(Ordering::Acquire);
                if held >> MARKS_A_CELL == lap { held & u64::from(u32::MAX) } else { 0 }
            })
        };
        half(2 * index) | half(2 * index + 1) << MARKS_A_CELL
    }

    fn cell(&self, number: u64) -> Option<(&AtomicU64, u64)> {
        let (offset, len) = (number.checked_sub(2 * self.first_word)?, self.cells.len() as u64);
        // Only a run under retention goes round, so the others are spared a division.
        let lap = if offset < len { 0 } else { offset / len };
        Some((&self.cells[(offset - lap * len) as usize], lap))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ring_keeps_its_span_and_never_shows_a_mark_of_another_lap() {
        let marks = Marks::new(Slot(100), 1000);
        let is_set = |slot| marks.word(Slot(slot).word()) & Slot(slot).bit() != 0;
        for slot in (100..5000).step_by(7) {
            marks.set(Slot(slot));
            assert!(
                (slot.saturating_sub(1000).max(100)..slot + 2000)
                    .all(|at| is_set(at) == (at <= slot && at % 7 == 2))
            );
        }
        marks.set(Slot(101));
        assert!(!is_set(101) && (4000..5000).all(|at| is_set(at) == (at % 7 == 2)));
    }
}
