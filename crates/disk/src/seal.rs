//! The envelope of every small structure on disk: a checksum, the format, a length, and the value.

use rightlink_protocol::codec;
use rightlink_wire::{FILE_FORMATS, FORMAT};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The format covers all the files' layouts. The envelope itself must never change.
const HEADER_BYTES: usize = 16;

#[derive(Debug, PartialEq)]
pub(crate) enum Unreadable {
    Damaged,
    /// Intact, but written by another release. It must not be mistaken for damage and thrown away.
    Format(u32),
}

/// The checksum of `bytes` as the content of `owner`, which no other owner's content passes.
pub(crate) fn checksum(owner: u64, bytes: &[u8]) -> u64 {
    xxh3_64_with_seed(bytes, owner)
}

/// Seals a value with the oldest format. Only [notes](crate::note) state the directory's own.
pub(crate) fn seal<T: Serialize>(value: &T) -> Vec<u8> {
    seal_as(FORMAT.reads.oldest, value)
}

pub(crate) fn seal_as<T: Serialize>(format: u32, value: &T) -> Vec<u8> {
    let mut out = Vec::with_capacity(128);
    out.resize(HEADER_BYTES, 0);
    codec::encode_into(value, &mut out);
    reseal(format, out)
}

/// Writes the header of an envelope afresh.
pub(crate) fn reseal(format: u32, mut out: Vec<u8>) -> Vec<u8> {
    let len = (out.len() - HEADER_BYTES) as u32;
    out[8..12].copy_from_slice(&format.to_le_bytes());
    out[12..16].copy_from_slice(&len.to_le_bytes());
    let sum = checksum(0, &out[8..]);
    out[..8].copy_from_slice(&sum.to_le_bytes());
    out
}

/// Ignores whatever follows the envelope.
pub(crate) fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    match open_envelope(bytes).ok_or(Unreadable::Damaged)? {
        (format, value) if FILE_FORMATS.contains(format) => {
            codec::decode(value).map_err(|_| Unreadable::Damaged)
        }
        (other, _) => Err(Unreadable::Format(other)),
    }
}

/// Returns the value at the front of `bytes` and its envelope, if there is one. Other bytes are rejected without a checksum.
pub(crate) fn try_unseal<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let format = u32::from_le_bytes(*bytes.get(8..)?.first_chunk()?);
    let value = FILE_FORMATS.contains(format).then(|| unseal(bytes))?.ok()?;
    Some((value, envelope(bytes)))
}

/// Returns the envelope at the front of `bytes`, which must be intact, without what follows it.
pub(crate) fn envelope(bytes: &[u8]) -> &[u8] {
    let (_, value) = open_envelope(bytes).expect("the envelope is intact");
    &bytes[..HEADER_BYTES + value.len()]
}

/// Returns the format of the envelope at the front of `bytes`, if it is intact.
pub(crate) fn format_of(bytes: &[u8]) -> Option<u32> {
    open_envelope(bytes).map(|(format, _)| format)
}

fn open_envelope(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (sum, summed) = bytes.split_first_chunk()?;
    let (format, rest) = summed.split_first_chunk()?;
    let (len, rest) = rest.split_first_chunk()?;
    let value = rest.get(..u32::from_le_bytes(*len) as usize)?;
    (checksum(0, &summed[..8 + value.len()]) == u64::from_le_bytes(*sum))
        .then_some((u32::from_le_bytes(*format), value))
}
