//! The bytes of a page. Neighbouring keys differ only at their ends, so only the ends are kept.
//!
//! A page begins with a byte that says whether the rest is compressed. The rest is the number of its records
//! and their unpacked size, then for each record: how much of its key it shares with the one before, the
//! length of the rest, its value's length plus one (0 for a deletion), the rest of the key, and the value.
//! All numbers are LEB128. The checksum is kept in the index, where it also shows up a write that the disk
//! lost or put in the wrong place.

use rightlink_tree::{Record, Records};

const PLAIN: u8 = 0;
/// Followed by the plain length and an LZ4 block.
const COMPRESSED: u8 = 1;
/// LZ4 never does better than this.
const BEST_RATIO: usize = 255;

/// Appends to `out`.
pub fn encode(records: &Records, out: &mut Vec<u8>) {
    out.push(PLAIN);
    let start = out.len();
    encode_plain(records, out);
    let (plain_len, block) = (out.len() - start, lz4_flex::compress(&out[start..]));
    // Every cold read pays to undo it, so a small gain is not taken.
    if block.len() < plain_len - plain_len / 8 {
        out.truncate(start - 1);
        out.push(COMPRESSED);
        put_number(plain_len, out);
        out.extend_from_slice(&block);
    }
}

pub fn decode(mut bytes: &[u8]) -> Option<Records> {
    match *bytes.split_off_first()? {
        PLAIN => decode_plain(bytes),
        COMPRESSED => {
            let plain_len = take_number(&mut bytes).filter(|&len| len <= bytes.len() * BEST_RATIO)?;
            decode_plain(&lz4_flex::decompress(bytes, plain_len).ok()?)
        }
        _ => None,
    }
}

fn encode_plain(records: &Records, out: &mut Vec<u8>) {
    put_number(records.len(), out);
    put_number(records.bytes(), out);
    let mut previous: &[u8] = &[];
    for Record { key, value } in records.iter() {
        let shared = previous.iter().zip(key).take_while(|(a, b)| a == b).count();
        put_number(shared, out);
        put_number(key.len() - shared, out);
        put_number(value.map_or(0, |value| value.len() + 1), out);
        out.extend_from_slice(&key[shared..]);
        out.extend_from_slice(value.unwrap_or_default());
        previous = key;
    }
}

fn decode_plain(mut bytes: &[u8]) -> Option<Records> {
    let (count, size) = (take_number(&mut bytes)?, take_number(&mut bytes)?);
    // The room to spare is for late records, so that the leaf need not be copied to take its patch.
    let (expected, room) = (count.min(bytes.len()), size.min(8 * bytes.len()));
    let mut packed = Vec::with_capacity(room + room / 32);
    let mut key = Vec::with_capacity(64);
    for _ in 0..count {
        let shared = take_number(&mut bytes).filter(|&shared| shared <= key.len())?;
        let (rest_len, value_len) = (take_number(&mut bytes)?, take_number(&mut bytes)?);
        key.truncate(shared);
        key.extend_from_slice(bytes.split_off(..rest_len)?);
        let value = match value_len.checked_sub(1) {
            Some(len) => Some(bytes.split_off(..len)?),
            None => None,
        };
        let record = Record { key: &key, value };
        if key.len() > u16::MAX.into() || packed.len() + record.packed_len() > size {
            return None;
        }
        record.pack_into(&mut packed);
    }
    (bytes.is_empty() && packed.len() == size)
        .then(|| Records::from_packed(packed, expected + expected / 32).ok())?
}

fn put_number(mut number: usize, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline]
fn take_number(bytes: &mut &[u8]) -> Option<usize> {
    let mut number = 0u64;
    for shift in [0, 7, 14, 21, 28] {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return u32::try_from(number).ok().map(|number| number as usize);
        }
    }
    None
}
