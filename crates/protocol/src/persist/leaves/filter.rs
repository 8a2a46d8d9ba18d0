//! A Bloom filter of a page's keys, so that a lookup in a segment seldom has to read its late records.

use rightlink_tree::Records;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// With these, about one absent key in 300 passes. They are part of format 8, as is the hash.
const BITS_A_KEY: usize = 12;
const PROBES: u32 = 8;
/// A larger page gets no filter. Its segment is crowded, and is about to be written again.
const MAX_KEYS: usize = 512;

/// The default one lets every key pass.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyFilter(Box<[u8]>);

impl KeyFilter {
    /// A deletion counts as a key, since it hides a record beneath.
    pub fn of(records: &Records) -> KeyFilter {
        let keys = if records.len() <= MAX_KEYS { records.len() } else { 0 };
        let mut bits = vec![0; (keys * BITS_A_KEY).div_ceil(64) * 8].into_boxed_slice();
        for record in records.iter().take(keys) {
            probes(record.key, bits.len()).for_each(|(byte, mask)| bits[byte] |= mask);
        }
        KeyFilter(bits)
    }

    pub fn passes(&self, key: &[u8]) -> bool {
        self.0.is_empty() || probes(key, self.0.len()).all(|(byte, mask)| self.0[byte] & mask != 0)
    }

    /// Roughly what it takes, with its entry in a map.
    pub fn memory(&self) -> usize {
        self.0.len() + 48
    }
}

/// Returns the key's bits in a filter of so many bytes, by double hashing.
fn probes(key: &[u8], bytes: usize) -> impl Iterator<Item = (usize, u8)> + use<> {
    let hash = xxh3_64(key);
    (0..PROBES).map(move |probe| {
        let spread = (hash as u32).wrapping_add(probe.wrapping_mul((hash >> 32) as u32));
        let bit = ((u64::from(spread) * 8 * bytes as u64) >> 32) as usize;
        (bit / 8, 1 << (bit % 8))
    })
}

#[cfg(test)]
mod tests {
    use rightlink_tree::Record;

    use super::*;

    #[test]
    fn every_key_of_the_page_passes_and_few_others() {
        for count in [1, 7, 110, MAX_KEYS, MAX_KEYS + 1] {
            let mut records = Records::default();
            (0..count).for_each(|nth| _ = records.insert(Record::new(&nth.to_be_bytes(), None)));
            let filter = KeyFilter::of(&records);
            assert!(records.iter().all(|record| filter.passes(record.key)));
            let passing = (count..count + 10_000).filter(|nth| filter.passes(&nth.to_be_bytes())).count();
            assert!(
                if count <= MAX_KEYS { passing < 200 } else { passing == 10_000 },
                "{passing} of {count}"
            );
        }
    }
}
