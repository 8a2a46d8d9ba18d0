//! Telling an increment that is still finding its way past an outage from one that will get no further.

use std::collections::HashSet;

use rightlink_tree::{Fences, RangeSet};

/// What the passes of one command have been given and refused.
#[derive(Default)]
pub struct Headway {
    read: RangeSet,
    refused: HashSet<Fences>,
}

impl Headway {
    pub fn note_read(&mut self, keys: &Fences) {
        if !keys.is_empty() {
            self.read.insert(keys);
        }
    }

    /// Notes the ranges that a pass found held back, and says whether readable keys may follow one that no pass had got to.
    ///
    /// That ends, since only ranges count that have been down all along, and the bounds of those stand still.
    pub fn has_got_further(&mut self, held_back: &[Fences]) -> bool {
        let known = self.refused.len();
        let never_read = held_back.iter().filter(|keys| self.read.overlapping(keys).next().is_none());
        self.refused.extend(never_read.cloned());
        self.refused.len() > known
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(low: u8, high: u8) -> Fences {
        Fences::new(&[low], Some(&[high]))
    }

    #[test]
    fn each_dead_range_counts_once_even_after_a_refusal_of_all_keys() {
        let mut headway = Headway::default();
        for range in [Fences::all(), keys(0, 1), keys(1, 2)] {
            let held_back = [range];
            assert!(headway.has_got_further(&held_back) && !headway.has_got_further(&held_back));
        }
    }

    /// Bug 571.
    #[test]
    fn a_range_that_comes_and_goes_does_not_count_however_its_edge_moves() {
        let mut headway = Headway::default();
        assert!(headway.has_got_further(&[keys(0, 5)]));
        for edge in 10..200 {
            headway.note_read(&keys(5, 255));
            assert!(!headway.has_got_further(&[keys(0, 5), keys(edge, edge + 1)]));
        }
    }
}
