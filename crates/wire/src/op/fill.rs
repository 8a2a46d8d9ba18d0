//! Many records for keys that have none, as one write.

use bytes::Bytes;
use rightlink_tree::{Fences, Key, MAX_KEY_BYTES, MAX_VALUE_BYTES, Rows};
use serde::{Deserialize, Serialize};

use super::{Access, Cost, Declaration, Keys, Server};

/// Rows in ascending order, which are stored all together or not at all.
///
/// They are stored only if no key from their first to their last has a record. A group may also decline them for reasons of
/// its own, such as that they would lie in two leaves. The answer is then [`Kept`](crate::Outcome::Kept), and the sender
/// puts them one by one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fill {
    first_key: Bytes,
    rows: Rows,
}

impl Fill {
    /// The rows take no more than a value may, so every bound on the values that wait holds for them too.
    pub const MAX_BYTES: usize = MAX_VALUE_BYTES;

    pub fn new(rows: Rows) -> Fill {
        let first_key = rows.iter().next().map_or_else(Bytes::new, |(key, _)| Bytes::copy_from_slice(key));
        Fill { first_key, rows }
    }

    #[inline(always)]
    pub(super) fn declaration(&self) -> Declaration<'_> {
        Declaration {
            name: "storing rows in one write",
            keys: Keys::Rows(self),
            access: Access::Add,
            cost: Cost::Slight,
            is_load: true,
            server: Server::Leader,
            format: 8,
        }
    }

    pub fn first_key(&self) -> &Bytes {
        &self.first_key
    }

    pub fn rows(&self) -> &Rows {
        &self.rows
    }

    /// Returns the keys from the first row's to the last row's.
    pub fn range(&self) -> Fences {
        let last = self.rows.iter().last().map_or(&self.first_key[..], |(key, _)| key);
        Fences::new(&self.first_key, Some(&Key::after(last)))
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        let keys = || self.rows.iter().map(|(key, _)| key);
        let is_sound = (1..=Fill::MAX_BYTES).contains(&self.rows.packed_len())
            && keys().all(|key| key.len() <= MAX_KEY_BYTES)
            && keys().is_sorted_by(|one, next| one < next);
        is_sound.then_some(()).ok_or_else(|| {
            format!(
                "the rows must ascend, and take from 1 to {} bytes, with at most {MAX_KEY_BYTES} in a key",
                Fill::MAX_BYTES
            )
        })
    }
}

#[test]
fn rows_that_are_missing_out_of_order_repeated_or_too_large_are_refused() {
    let is_valid = |rows: &[(&[u8], usize)]| {
        let mut builder = rightlink_tree::RowsBuilder::default();
        rows.iter().for_each(|&(key, len)| builder.push(key, &vec![7; len]));
        Fill::new(builder.finish()).validate().is_ok()
    };
    assert!(is_valid(&[(b"", 0), (b"a", 30_000), (b"b", 30_000)]));
    assert!(!is_valid(&[]) && !is_valid(&[(b"b", 1), (b"a", 1)]) && !is_valid(&[(b"a", 1), (b"a", 1)]));
    assert!(!is_valid(&[(b"a", 40_000), (b"b", 30_000)]) && !is_valid(&[(&[1; MAX_KEY_BYTES + 1], 1)]));
}
