//! A checksum of fixed size which shows whether some ranges cover every key exactly once.
//!
//! A range adds the hash of its high key, and subtracts that of its low key. Where two ranges meet, these cancel.
//! So ranges that tile the key space sum to the checksum of the one range that holds all keys, however they are cut and
//! whoever holds them. A gap or an overlap leaves the hashes of its two ends behind.
//!
//! Each hash goes to one of many buckets. A range that is between two groups while they are asked then disturbs only two
//! buckets, and the rest can still be judged.

use rightlink_tree::Fences;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const BUCKETS: usize = 128;
/// Stands for the hash of the high key of the last range, which has none.
const END_OF_KEYS: u64 = u64::MAX;

/// The checksum of a collection of ranges. The default is that of no ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// Empty until the first range is added.
    sums: Vec<u32>,
}

impl Coverage {
    /// Adds a range to the collection.
    pub fn insert(&mut self, range: &Fences) {
        let (low, high) = hash_ends(range);
        self.add_difference(high, low);
    }

    /// Takes away a range that was added.
    pub fn remove(&mut self, range: &Fences) {
        let (low, high) = hash_ends(range);
        self.add_difference(low, high);
    }

    /// Adds all the ranges of another collection.
    pub fn merge(&mut self, other: &Coverage) {
        self.sums.resize(BUCKETS, 0);
        self.sums.iter_mut().zip(&other.sums).for_each(|(sum, other)| *sum = sum.wrapping_add(*other));
    }

    /// Returns the sum of all buckets. Those of several collections add up, and still show whether they are a tiling.
    pub fn total(&self) -> u32 {
        self.sums.iter().fold(0, |total, &sum| total.wrapping_add(sum))
    }

    /// How far each bucket is from that of a tiling. Anything but zero shows a key that is covered twice, or not at all.
    pub fn imbalance(mut self) -> Vec<u32> {
        self.remove(&Fences::all());
        self.sums
    }

    /// The low half of a hash chooses the bucket, and the high half is what is summed there.
    fn add_difference(&mut self, plus: u64, minus: u64) {
        self.sums.resize(BUCKETS, 0);
        for (hash, term) in [(plus, (plus >> 32) as u32), (minus, ((minus >> 32) as u32).wrapping_neg())] {
            let sum = &mut self.sums[hash as usize % BUCKETS];
            *sum = sum.wrapping_add(term);
        }
    }
}

fn hash_ends(range: &Fences) -> (u64, u64) {
    (xxh3_64(&range.low), range.high.key().map_or(END_OF_KEYS, |high| xxh3_64(high)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the ranges tile the keys, by the checksum. Each is two letters, and `.` is either end of the key space.
    fn is_tiling(ranges: &str) -> bool {
        let mut coverage = Coverage::default();
        for range in ranges.split(' ').map(str::as_bytes) {
            let [low, high] = [&range[..1], &range[1..]].map(|end| (end != b".").then_some(end));
            coverage.insert(&Fences::new(low.unwrap_or_default(), high));
        }
        coverage.imbalance().iter().all(|&sum| sum == 0)
    }

    #[test]
    fn only_a_tiling_balances() {
        for tiling in ["..", ".a a.", "c. .a bc ab"] {
            assert!(is_tiling(tiling), "{tiling}");
        }
        let (gaps, overlaps) = ([".a", "a.", ".a b."], [".. ..", ".b a.", ".a ab ab b.", ".b ab c."]);
        for ranges in gaps.into_iter().chain(overlaps) {
            assert!(!is_tiling(ranges), "{ranges}");
        }
    }
}
