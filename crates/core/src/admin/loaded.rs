//! What a bulk load tells the cluster when it ends, so that the depots' right edges are placed before their scanners arrive.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rightlink_tree::Key;
use serde::{Deserialize, Serialize};

use crate::base::depots::depot_around_scan;

/// Only the largest depots of a load are named. The others have too little of the work to matter.
pub const MOST_LOADED_DEPOTS: usize = 512;
/// A smaller load says nothing about a future that needs more than one leader.
const FEWEST_RECORDS: u64 = 100_000;

/// So much of a key is enough to find its leaf.
const KEY_BYTES: usize = 64;
/// No request that names a load's depots is longer. Each has a table's prefix, a length and a count beside its key.
pub const MOST_LOADED_BYTES: usize = MOST_LOADED_DEPOTS * (KEY_BYTES + 32);

/// One depot's part of a bulk load.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadedDepot {
    pub last_key: Key,
    pub records: u64,
}

/// Counts the records that a bulk load gives each depot, or each series of a timed table.
#[derive(Clone, Default)]
pub struct LoadedDepots(BTreeMap<Key, LoadedDepot>);

impl LoadedDepots {
    /// Counts the records with these ascending keys.
    pub fn note_all<'a>(&mut self, keys: impl Iterator<Item = &'a [u8]>) {
        let mut keys = keys.peekable();
        while let Some(mut last) = keys.next() {
            let Some(depot) = depot_around_scan(last) else { continue };
            let mut records = 1;
            while let Some(key) = keys.next_if(|key| depot.contains(key)) {
                (last, records) = (key, records + 1);
            }
            self.note(last, records);
        }
    }

    /// Counts so many records of one depot, of which this is the last key.
    pub fn note(&mut self, last_key: &[u8], records: u64) {
        let Some(depot) = depot_around_scan(last_key) else { return };
        let known = self.0.entry(depot.low).or_insert(LoadedDepot { last_key: Key::default(), records: 0 });
        known.records += records;
        if last_key > &known.last_key[..] {
            known.last_key = last_key[..last_key.len().min(KEY_BYTES)].into();
        }
        if self.0.len() > 8 * MOST_LOADED_DEPOTS {
            self.keep_largest(4 * MOST_LOADED_DEPOTS);
        }
    }

    /// Returns the depots that are worth placing, which may be none.
    pub fn into_largest(mut self) -> Vec<LoadedDepot> {
        self.keep_largest(MOST_LOADED_DEPOTS);
        let records: u64 = self.0.values().map(|depot| depot.records).sum();
        let is_worth_it = self.0.len() > 1 && records >= FEWEST_RECORDS;
        self.0.into_values().filter(|_| is_worth_it).collect()
    }

    fn keep_largest(&mut self, count: usize) {
        let mut depots = Vec::from_iter(std::mem::take(&mut self.0));
        depots.sort_by_key(|(_, depot)| Reverse(depot.records));
        self.0 = depots.into_iter().take(count).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(depot: u32, micros: u64) -> Vec<u8> {
        [&depot.to_be_bytes()[..], &micros.to_be_bytes(), b"parcel"].concat()
    }

    #[test]
    fn stretches_add_up_in_any_order_and_other_keys_are_left_out() {
        let scans = |depot, times: std::ops::Range<u64>| times.map(move |micros| key(depot, micros));
        let later = Vec::from_iter(
            scans(1, 60_000..90_000).chain(scans(2, 0..10_000)).chain([b"some text key".to_vec()]),
        );
        let mut depots = LoadedDepots::default();
        depots.note_all(later.iter().map(Vec::as_slice));
        assert_eq!(depots.clone().into_largest(), []);
        let earlier = Vec::from_iter(scans(1, 0..60_000));
        depots.note_all(earlier.iter().map(Vec::as_slice));
        let loaded = |depot, last, records| LoadedDepot { last_key: key(depot, last)[..].into(), records };
        assert_eq!(depots.into_largest(), [loaded(1, 89_999, 90_000), loaded(2, 9_999, 10_000)]);
    }

    #[test]
    fn a_large_depot_is_remembered_among_any_number_of_small_ones() {
        let mut depots = LoadedDepots::default();
        (0..50_000).for_each(|depot| depots.note(&key(depot, 1), if depot == 7 { 200_000 } else { 1 }));
        assert!(depots.0.len() <= 8 * MOST_LOADED_DEPOTS);
        let largest = depots.into_largest();
        assert!(largest.len() == MOST_LOADED_DEPOTS && largest.iter().any(|depot| depot.records == 200_000));
    }
}
