//! Four bytes of each key, so that a search of a leaf need not visit its records.
//!
//! A binary search of the records themselves would wait for memory at every step. The hints lie together, and
//! they nearly always single out one record.

use std::cmp::Ordering;

use crate::key::{Bytewise, Head, first_word, head_of};
use crate::{Key, shared_len};

/// Never less for a greater key, but different keys may share one.
pub type Hint = u32;

/// What most of a leaf's keys begin with. A hint is the four bytes that follow it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Prefix(Key);

impl Prefix {
    /// `key_at` gives the key at each position below `len`.
    pub fn choose<'a>(len: usize, key_at: impl Fn(usize) -> &'a [u8]) -> Prefix {
        if len == 0 {
            return Prefix::default();
        }
        // Leave out the ends, which may be another depot's. Then take a byte less, for the keys to come.
        let (low, high) = (key_at(len / 8), key_at(len - 1 - len / 8));
        Prefix(low[..shared_len(low, high).saturating_sub(1)].into())
    }

    #[inline]
    pub fn hint(&self, key: &[u8]) -> Hint {
        if let Some(prefix) = self.0.head()
            && let Some(spare_bytes) = (size_of::<Head>() - size_of::<Hint>()).checked_sub(self.0.len())
        {
            return (head_of(key).saturating_sub(prefix) >> (8 * spare_bytes)).min(Hint::MAX.into()) as Hint;
        }
        let (head, tail) = key.split_at(key.len().min(self.0.len()));
        match Bytewise::of(head).cmp(Bytewise::of(&self.0)) {
            Ordering::Less => Hint::MIN,
            Ordering::Greater => Hint::MAX,
            Ordering::Equal => (first_word(tail) >> u32::BITS) as Hint,
        }
    }
}
