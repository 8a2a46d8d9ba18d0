//! The bytes of a page. Neighbouring keys differ only at their ends, so only the ends are kept.
//!
//! A page begins with a byte of flags. The rest is the number of its records
//! and their unpacked size, then for each record: how much of its key it shares with the one before, the
//! length of the rest, its value's length plus one (0 for a deletion), the rest of the key, and the value.
//! In a page with revisions, each value is followed by its revision less the one before, in zigzag form.
//! All numbers are LEB128. The checksum is kept in the index, where it also shows up a write that the disk
//! lost or put in the wrong place.

use std::borrow::Cow;
use std::ops::Range;

use rightlink_tree::{Record, Records, Revision};

/// The flags are followed by the plain length and an LZ4 block.
const COMPRESSED: u8 = 1;
/// Format 7 has no such pages.
const HAS_REVISIONS: u8 = 2;
/// LZ4 never does better than this.
const BEST_RATIO: usize = 255;

/// Appends to `out`.
pub fn encode(records: &Records, out: &mut Vec<u8>) {
    encode_leaf(records, 0..records.len(), out);
}

/// Does the same for the records at some positions.
pub fn encode_leaf(records: &Records, positions: Range<usize>, out: &mut Vec<u8>) {
    let has_revisions = records.slice(positions.clone()).any(|record| record.revision != Revision::NONE);
    out.push(if has_revisions { HAS_REVISIONS } else { 0 });
    let start = out.len();
    encode_plain(records, positions, has_revisions, out);
    let (plain_len, block) = (out.len() - start, lz4_flex::compress(&out[start..]));
    // Every cold read pays to undo it, so a small gain is not taken.
    if block.len() < plain_len - plain_len / 8 {
        out.truncate(start);
        out[start - 1] |= COMPRESSED;
        put_number(plain_len, out);
        out.extend_from_slice(&block);
    }
}

pub fn decode(bytes: &[u8]) -> Option<Records> {
    decode_joined(&[bytes])
}

/// Decodes pages whose keys ascend from each to the next, as one.
pub fn decode_joined(pages: &[&[u8]]) -> Option<Records> {
    let pages: Vec<_> = pages.iter().map(|page| Plain::of(page)).collect::<Option<_>>()?;
    // The room to spare is for late records, so that the leaf need not be copied to take its patch.
    let expected: usize = pages.iter().map(|page| page.count.min(page.bytes.len())).sum();
    let room: usize = pages.iter().map(|page| page.size.min(8 * page.bytes.len())).sum();
    let mut packed = Vec::with_capacity(room + room / 32);
    pages.iter().try_for_each(|page| page.unpack_into(&mut packed))?;
    Records::from_packed(packed, expected + expected / 32).ok()
}

fn encode_plain(records: &Records, positions: Range<usize>, has_revisions: bool, out: &mut Vec<u8>) {
    put_number(positions.len(), out);
    put_number(records.slice(positions.clone()).map(|record| record.packed_len()).sum(), out);
    let (mut previous, mut previous_revision): (&[u8], _) = (&[], Revision::NONE);
    for Record { key, value, revision } in records.slice(positions) {
        let shared = previous.iter().zip(key).take_while(|(a, b)| a == b).count();
        put_number(shared, out);
        put_number(key.len() - shared, out);
        put_number(value.map_or(0, |value| value.len() + 1), out);
        out.extend_from_slice(&key[shared..]);
        out.extend_from_slice(value.unwrap_or_default());
        if has_revisions {
            let step = revision.0.wrapping_sub(previous_revision.0) as i64;
            put_wide_number((step << 1 ^ step >> 63) as u64, out);
        }
        (previous, previous_revision) = (key, revision);
    }
}

/// A page that is no longer compressed.
struct Plain<'a> {
    bytes: Cow<'a, [u8]>,
    /// Where the records begin, after their number and their unpacked size.
    start: usize,
    count: usize,
    size: usize,
    has_revisions: bool,
}

impl Plain<'_> {
    fn of(mut page: &[u8]) -> Option<Plain<'_>> {
        let flags = *page.split_off_first()?;
        let bytes = match flags & !HAS_REVISIONS {
            0 => Cow::Borrowed(page),
            COMPRESSED => {
                let plain_len = take_number(&mut page).filter(|&len| len <= page.len() * BEST_RATIO)?;
                Cow::Owned(lz4_flex::decompress(page, plain_len).ok()?)
            }
            _ => return None,
        };
        let mut rest = &bytes[..];
        let (count, size) = (take_number(&mut rest)?, take_number(&mut rest)?);
        Some(Plain {
            start: bytes.len() - rest.len(),
            bytes,
            count,
            size,
            has_revisions: flags & HAS_REVISIONS != 0,
        })
    }

    fn unpack_into(&self, packed: &mut Vec<u8>) -> Option<()> {
        let (mut bytes, end) = (&self.bytes[self.start..], packed.len() + self.size);
        let (mut key, mut revision) = (Vec::with_capacity(64), Revision::NONE);
        for _ in 0..self.count {
            let shared = take_number(&mut bytes).filter(|&shared| shared <= key.len())?;
            let (rest_len, value_len) = (take_number(&mut bytes)?, take_number(&mut bytes)?);
            key.truncate(shared);
            key.extend_from_slice(bytes.split_off(..rest_len)?);
            let value = match value_len.checked_sub(1) {
                Some(len) => Some(bytes.split_off(..len)?),
                None => None,
            };
            if self.has_revisions {
                let zigzag = take_wide_number(&mut bytes)?;
                revision.0 = revision.0.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
            }
            let record = Record { key: &key, value, revision };
            if key.len() > Record::MAX_KEY_BYTES || packed.len() + record.packed_len() > end {
                return None;
            }
            record.pack_into(packed);
        }
        (bytes.is_empty() && packed.len() == end).then_some(())
    }
}

fn put_number(number: usize, out: &mut Vec<u8>) {
    put_wide_number(number as u64, out);
}

fn put_wide_number(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline]
fn take_number(bytes: &mut &[u8]) -> Option<usize> {
    u32::try_from(take_wide_number(bytes)?).ok().map(|number| number as usize)
}

#[inline]
fn take_wide_number(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0u64;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}
