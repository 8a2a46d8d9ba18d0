//! Keys, which are plain bytes in their natural order.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::ops::Deref;

use bytes::Bytes;
use ref_cast::RefCast;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use triomphe::ThinArc;

/// Enough for a scan's depot and time, and two bytes of its parcel.
const INLINE_BYTES: usize = 14;

/// A key that serves as a fence. Splits choose short ones, so most are stored inline.
///
/// A machine holds six keys for each leaf on its disk. So a key takes only 16 bytes, and so does a [`High`](crate::High).
#[derive(Clone)]
pub struct Key(Stored);

#[derive(Clone)]
enum Stored {
    Inline {
        len: u8,
        bytes: [u8; INLINE_BYTES],
    },
    /// The length lies with the bytes, so a comparison follows one pointer. All keys of tables are this long.
    Shared(ThinArc<(), u8>),
}

impl Key {
    /// The empty key, which sorts before all others.
    pub fn first() -> Key {
        Key::default()
    }

    /// The least key that sorts after `key`.
    pub fn after(key: &[u8]) -> Key {
        if key.len() < INLINE_BYTES {
            Key(Stored::Inline { len: key.len() as u8 + 1, bytes: first_bytes(key) })
        } else {
            let bytes = (0..key.len() + 1).map(|at| key.get(at).copied().unwrap_or(0));
            Key(Stored::Shared(ThinArc::from_header_and_iter((), bytes)))
        }
    }

    /// The shortest key in `(left, right]`.
    pub fn between(left: &[u8], right: &[u8]) -> Key {
        assert!(left < right);
        Key::from(&right[..=shared_len(left, right)])
    }

    /// Compares it with any bytes. An inline key is shorter than a [`Head`], so their heads and lengths decide.
    #[inline]
    pub fn compare(&self, other: &[u8]) -> Ordering {
        match self.head() {
            Some(head) => (head, self.len()).cmp(&(head_of(other), other.len())),
            None => Bytewise::of(self).cmp(Bytewise::of(other)),
        }
    }

    /// Returns its head, if it is inline.
    #[inline]
    pub(crate) fn head(&self) -> Option<Head> {
        let Stored::Inline { bytes, .. } = &self.0 else { return None };
        Some(head_of(bytes))
    }

    /// Roughly what it takes of the heap. Its clones share that.
    pub fn heap_bytes(&self) -> usize {
        match &self.0 {
            Stored::Inline { .. } => 0,
            Stored::Shared(bytes) => 2 * size_of::<usize>() + bytes.slice.len().next_multiple_of(16),
        }
    }
}

impl Default for Key {
    fn default() -> Key {
        Key::from(&[][..])
    }
}

impl From<&[u8]> for Key {
    #[inline]
    fn from(bytes: &[u8]) -> Key {
        if bytes.len() <= INLINE_BYTES {
            Key(Stored::Inline { len: bytes.len() as u8, bytes: first_bytes(bytes) })
        } else {
            Key(Stored::Shared(ThinArc::from_header_and_slice((), bytes)))
        }
    }
}

impl From<Key> for Bytes {
    fn from(key: Key) -> Bytes {
        Bytes::copy_from_slice(&key)
    }
}

impl Deref for Key {
    type Target = [u8];
    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Stored::Inline { len, bytes } => &bytes[..usize::from(*len)],
            Stored::Shared(bytes) => &bytes.slice,
        }
    }
}

impl PartialEq for Key {
    #[inline]
    fn eq(&self, other: &Key) -> bool {
        self[..] == other[..]
    }
}

impl Eq for Key {}

impl Borrow<[u8]> for Key {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Key) -> Ordering {
        self.compare(other)
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Key) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl std::hash::Hash for Key {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self[..].hash(state);
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("x")?;
        self.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Key, D::Error> {
        deserializer.deserialize_bytes(KeyVisitor)
    }
}

/// Unlike that of `&[u8]`, it also takes bytes that are not borrowed, as at the start of a struct with tagged fields.
struct KeyVisitor;

impl serde::de::Visitor<'_> for KeyVisitor {
    type Value = Key;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a key")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Key, E> {
        Ok(Key::from(bytes))
    }
}

/// How many bytes two keys begin with alike.
pub fn shared_len(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(a, b)| a == b).count()
}

/// A key's first bytes, filled up with zeros. A greater key never has lesser ones.
#[inline]
pub fn first_bytes<const N: usize>(key: &[u8]) -> [u8; N] {
    key.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; N];
        padded[..key.len()].copy_from_slice(key);
        padded
    })
}

/// A key's first 16 bytes. A greater key never has a lesser head, and few fences are longer than that.
pub type Head = u128;

#[inline]
pub fn head_of(key: &[u8]) -> Head {
    match key.first_chunk() {
        Some(&head) => Head::from_be_bytes(head),
        None => Head::from(first_word(key)) << 64 | Head::from(first_word(key.get(8..).unwrap_or_default())),
    }
}

/// Returns [`first_bytes`] as a number, with no loop and no call to `memcpy`.
#[inline]
pub fn first_word(key: &[u8]) -> u64 {
    let len = key.len();
    if let Some(&word) = key.first_chunk() {
        u64::from_be_bytes(word)
    } else if let Some((&first, &last)) = key.first_chunk().zip(key.last_chunk()) {
        u64::from(u32::from_be_bytes(first)) << 32 | u64::from(u32::from_be_bytes(last)) << (64 - 8 * len)
    } else if len > 0 {
        [0, len / 2, len - 1].into_iter().fold(0, |word, at| word | u64::from(key[at]) << (56 - 8 * at))
    } else {
        0
    }
}

/// Bytes in the same order as a slice's. A request is compared with dozens of fences, and they are so short
/// that the call to `memcmp` would cost more than the comparison.
#[derive(PartialEq, Eq, RefCast)]
#[repr(transparent)]
pub(crate) struct Bytewise([u8]);

impl Bytewise {
    #[inline]
    pub fn of(bytes: &[u8]) -> &Bytewise {
        Bytewise::ref_cast(bytes)
    }
}

impl Ord for Bytewise {
    #[inline]
    fn cmp(&self, other: &Bytewise) -> Ordering {
        let (mut left, mut right) = (&self.0, &other.0);
        while let Some(((l, l_rest), (r, r_rest))) = left.split_first_chunk().zip(right.split_first_chunk()) {
            if l != r {
                return u64::from_be_bytes(*l).cmp(&u64::from_be_bytes(*r));
            }
            (left, right) = (l_rest, r_rest);
        }
        // One of them has under eight bytes left. If those and its zeros tie with the other's bytes, it is the other's prefix.
        (first_word(left), left.len()).cmp(&(first_word(right), right.len()))
    }
}

impl PartialOrd for Bytewise {
    #[inline]
    fn partial_cmp(&self, other: &Bytewise) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_of_all_short_lengths_are_in_the_order_of_their_bytes() {
        let with_one_byte =
            |len: usize, at: usize, byte| (0..len).map(|n| if n == at { byte } else { 0 }).collect();
        let keys = (0..20)
            .flat_map(|len| (0..=len).flat_map(move |at| [1, 255].map(|byte| with_one_byte(len, at, byte))));
        let keys: Vec<Vec<u8>> = keys.collect();
        for one in &keys {
            assert_eq!(first_word(one), u64::from_be_bytes(first_bytes(one)));
            for other in &keys {
                assert_eq!(Bytewise::of(one).cmp(Bytewise::of(other)), one.cmp(other));
                assert_eq!(Key::from(&one[..]).compare(other), one.cmp(other));
            }
        }
    }

    #[test]
    fn a_key_is_its_bytes_whether_it_is_inline_or_not() {
        for len in 0..3 * INLINE_BYTES {
            let bytes: Vec<u8> = (1..=len as u8).collect();
            let (key, next) = (Key::from(&bytes[..]), [&bytes[..], &[0]].concat());
            assert_eq!((&key[..], &Key::after(&key)[..]), (&bytes[..], &next[..]));
            assert_eq!(Key::after(&key), Key::from(&next[..]));
            assert!(key < Key::after(&key) && key != Key::after(&key));
            assert_eq!(Bytes::from(key), bytes);
        }
    }
}
