//! Which of a group's keys a recovery has rebuilt, and how much of their lost history they have. A [merge](crate::recovery::merge)
//! goes by that, and handoffs carry it.

use std::cmp::Reverse;

use rightlink_tree::Fences;
use serde::{Deserialize, Serialize};

use crate::admin::merge::Rebuilt;
use crate::base::codec;

/// Every checkpoint saves them all. This holds some 2,500 ranges with usual keys.
const MAX_BYTES: usize = 256 << 10;

/// Ranges that do not overlap, in key order. It is empty before format 10.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RebuiltRanges(Vec<(Fences, Rebuilt)>);

impl RebuiltRanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the first of `keys` of which the same is known, and what that is.
    pub fn first_among(&self, keys: &Fences) -> (Fences, Option<Rebuilt>) {
        let mut first = keys.clone();
        match self.clipped_to(keys).next() {
            Some((range, rebuilt)) if range.low == keys.low => return (range, Some(rebuilt)),
            Some((range, _)) => first = Fences::new(&keys.low, Some(&range.low)),
            None => {}
        }
        (first, None)
    }

    /// Returns what the next home of these keys must know.
    pub fn passed_on(&self, keys: &Fences) -> RebuiltRanges {
        RebuiltRanges(self.clipped_to(keys).collect())
    }

    pub fn take_over(&mut self, passed: RebuiltRanges) {
        passed.0.into_iter().for_each(|(keys, rebuilt)| self.set(keys, rebuilt));
    }

    pub fn set(&mut self, mut keys: Fences, rebuilt: Rebuilt) {
        self.forget(&keys);
        let mut place = self.0.partition_point(|(range, _)| range.low < keys.low);
        if self.0.get(place).is_some_and(|(next, its)| keys.high.is(&next.low) && *its == rebuilt) {
            keys.high = self.0.remove(place).0.high;
        }
        if self.0[..place].last().is_some_and(|(last, its)| last.high.is(&keys.low) && *its == rebuilt) {
            place -= 1;
            keys.low = self.0.remove(place).0.low;
        }
        self.0.insert(place, (keys, rebuilt));
        // A merge has every difference in doubt where nothing is known. So those go first that are least likely to need another.
        while codec::encoded_len(&self.0) > MAX_BYTES {
            let need =
                |&place: &usize| (self.0[place].1.resumed_at, Reverse(self.0[place].1.cutoff.complete_to));
            let least = (0..self.0.len()).min_by_key(need).expect("they take room");
            self.0.remove(least);
        }
    }

    pub fn forget(&mut self, keys: &Fences) {
        let places = self.overlapping(keys);
        let rest = self.0[places.clone()].iter();
        let rest = Vec::from_iter(rest.flat_map(|(range, its)| range.without(keys).map(|part| (part, *its))));
        self.0.splice(places, rest);
    }

    fn clipped_to(&self, keys: &Fences) -> impl Iterator<Item = (Fences, Rebuilt)> {
        self.0[self.overlapping(keys)].iter().filter_map(|(range, its)| Some((range.intersect(keys)?, *its)))
    }

    fn overlapping(&self, keys: &Fences) -> std::ops::Range<usize> {
        let first = self.0.partition_point(|(range, _)| !range.high.is_above(&keys.low));
        first..first + self.0[first..].partition_point(|(range, _)| keys.high.is_above(&range.low))
    }
}

#[cfg(test)]
mod tests {
    use rightlink_tree::Revision;

    use super::*;
    use crate::admin::merge::Cutoff;

    fn rebuilt(complete_to: u64) -> Rebuilt {
        let cutoff =
            Cutoff { complete_to: Revision(complete_to), newest: Revision(complete_to), lineage: None };
        Rebuilt {
            cutoff,
            resumed_at: Revision(1 << 60),
            earlier_loss_below: Revision::NONE,
            began: Default::default(),
        }
    }

    #[test]
    fn each_key_has_what_was_last_set_for_it_in_as_few_ranges_as_can_be() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut ranges, mut expected) = (RebuiltRanges::default(), [None; 24]);
        for _ in 0..3000 {
            let (low, known) = (rng.u8(..23), rng.bool().then(|| rebuilt(rng.u64(..3))));
            let high = rng.u8(low + 1..24);
            let keys = Fences::new(&[low], Some(&[high]));
            match known {
                Some(known) => ranges.set(keys, known),
                None => ranges.forget(&keys),
            }
            expected[low.into()..high.into()].fill(known);
            let mut low = 0;
            for run in expected.chunk_by(PartialEq::eq) {
                let high = low + run.len() as u8;
                let found = ranges.first_among(&Fences::new(&[low], Some(&[24])));
                assert_eq!(found, (Fences::new(&[low], Some(&[high])), run[0]));
                low = high;
            }
        }
    }

    #[test]
    fn ranges_that_have_been_merged_make_room_for_those_that_have_not() {
        let (mut ranges, key) =
            (RebuiltRanges::default(), |n: u64| [&n.to_be_bytes()[..], &[0; 500]].concat());
        ranges.set(Fences::all(), rebuilt(1));
        (0..1000).for_each(|n| ranges.set(Fences::new(&key(n), Some(&key(n + 1))), rebuilt(2 + n)));
        assert!(codec::encoded_len(&ranges) <= MAX_BYTES);
        assert_eq!(ranges.first_among(&Fences::new(&key(1000), None)).1, Some(rebuilt(1)));
    }
}
