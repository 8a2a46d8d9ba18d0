//! Entries of the parcel index, side by side in one buffer, as they are sent and logged.

use bytes::Bytes;
use rightlink_tree::{Key, first_bytes};
use rightlink_wire::INDEX_START;
use serde::{Deserialize, Serialize};

/// Each follows a byte with its length. An empty one keeps the place of an entry that was left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Bytes", into = "Bytes")]
pub struct Entries(Vec<u8>);

impl Entries {
    /// Returns none, with room for about so many.
    pub fn with_capacity(entries: usize) -> Entries {
        Entries(Vec::with_capacity(48 * entries))
    }

    pub fn push(&mut self, entry: &[u8]) {
        self.0.push(entry.len().try_into().expect("an entry has only a part of a long parcel id"));
        self.0.extend_from_slice(entry);
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (&len, tail) = rest.split_first()?;
            let entry;
            (entry, rest) = tail.split_at_checked(len.into())?;
            Some(entry)
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns them in order, each once.
    pub fn sorted(&self) -> Vec<&[u8]> {
        let mut sorted = Vec::from_iter(self.iter().map(|entry| (head_of(entry), entry)));
        sorted.sort_unstable();
        sorted.dedup();
        sorted.into_iter().map(|(_, entry)| entry).collect()
    }

    /// Returns them as format 9 has them.
    pub fn to_keys(&self) -> Vec<Option<Key>> {
        self.iter().map(|entry| (!entry.is_empty()).then(|| entry.into())).collect()
    }
}

/// Returns the first bytes in which entries differ, as a number that settles most comparisons.
pub fn head_of(entry: &[u8]) -> u128 {
    u128::from_be_bytes(first_bytes(entry.get(INDEX_START.len()..).unwrap_or_default()))
}

impl<'a> FromIterator<&'a [u8]> for Entries {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(all: I) -> Entries {
        let all = all.into_iter();
        let mut entries = Entries::with_capacity(all.size_hint().0);
        all.for_each(|entry| entries.push(entry));
        entries
    }
}

impl From<Bytes> for Entries {
    fn from(bytes: Bytes) -> Entries {
        Entries(bytes.into())
    }
}

impl From<Entries> for Bytes {
    fn from(entries: Entries) -> Bytes {
        entries.0.into()
    }
}
