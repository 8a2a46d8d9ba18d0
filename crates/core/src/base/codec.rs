//! The encoding that machines use among themselves and on their disks.
//!
//! It carries no version of its own: greetings and files state theirs. `docs/design/formats.md` says how it may change.

pub use postcard::Error;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut out = Vec::new();
    encode_into(value, &mut out);
    out
}

/// Appends to `out`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    super::compat::note_encoded(value);
    postcard::to_io(value, out).expect("every type here can be encoded");
}

/// Returns how many bytes [`encode`] would produce, without producing them.
pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every type here can be encoded")
}

/// Returns how many of the first `items` it takes for their encoded size to reach `bytes`, or else how many there are.
pub fn count_to_fill<T: Serialize>(items: &[T], bytes: usize) -> usize {
    let mut total = 0;
    let last = items.iter().position(|item| {
        total += encoded_len(item);
        total >= bytes
    });
    last.map_or(items.len(), |last| last + 1)
}

/// Keeps the first of `items`, up to and including the one with which their encoded size reaches `bytes`.
pub fn truncate_to<T: Serialize>(items: &mut Vec<T>, bytes: usize) {
    items.truncate(count_to_fill(items, bytes));
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(bytes)
}

/// Decodes the value at the front of `bytes`, and moves `bytes` past it.
#[inline]
pub fn decode_next<'a, T: serde::Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Error> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}
