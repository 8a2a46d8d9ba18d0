//! Keys, which are plain bytes in their natural order.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use ref_cast::RefCast;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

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
    /// The box keeps the length out of the pointer.
    Shared(Arc<Box<[u8]>>),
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
            Key(Stored::Shared(Arc::new([key, &[0]].concat().into())))
        }
    }

    /// The shortest key in `(left, right]`.
    pub fn between(left: &[u8], right: &[u8]) -> Key {
        assert!(left < right);
        Key::from(&right[..=shared_len(left, right)])
    }

    /// Roughly what it takes of the heap. Its clones share that.
    pub fn heap_bytes(&self) -> usize {
        match &self.0 {
            Stored::Inline { .. } => 0,
            Stored::Shared(bytes) => 4 * size_of::<usize>() + bytes.len().next_multiple_of(16),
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
            Key(Stored::Shared(Arc::new(bytes.into())))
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
            Stored::Shared(bytes) => bytes,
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
        Bytewise::of(self).cmp(Bytewise::of(other))
    }
}

impl PartialOrd for Key {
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
        <&[u8]>::deserialize(deserializer).map(Key::from)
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
        left.iter().zip(right).find(|(l, r)| l != r).map_or(left.len().cmp(&right.len()), |(l, r)| l.cmp(r))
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
