//! The bytes of a page. Neighbouring keys differ only at their ends, so only the ends are kept.
//!
//! A page begins with a byte of flags. The rest is the number of its records
//! and their unpacked size, then for each record: how much of its key it shares with the one before, the
//! length of the rest, its value's length plus one (0 for a deletion), the rest of the key, and the value.
//! In a page with revisions, each value is followed by its revision less the one before, in zigzag form.
//! In a leaf of a segment the values may be kept apart from the rest, so that zstd can model each by itself.
//! All numbers are LEB128. The checksum is kept in the index, where it also shows up a write that the disk
//! lost or put in the wrong place.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::Range;

use rightlink_tree::{Record, Records, Revision};
use zstd::bulk::{Compressor, Decompressor};

use super::digits;

/// The flags are followed by the plain length and an LZ4 block.
const COMPRESSED: u8 = 1;
/// Format 7 has no such pages.
const HAS_REVISIONS: u8 = 2;
/// LZ4 never does better than this.
const BEST_RATIO: usize = 255;
/// The flags are followed by two columns: all but the values, and the values. Each is its plain length, the length of a zstd
/// frame, and that frame.
const COLUMNS: u8 = 4;
/// With [`COLUMNS`]: the values' [digits] are in a third column.
const DIGITS: u8 = 8;
/// No column is longer, since a leaf of a segment has one record or at most 32 KiB.
const MAX_COLUMN_BYTES: usize = 1 << 20;
/// Whether LZ4 is worth trying on a large page is judged by a sample of this size, or of so many records if that is more.
const SAMPLE: (usize, usize) = (2 << 10, 3);

thread_local! {
    /// Making one takes as long as using it.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// How the leaves of one segment are compressed.
pub struct Columns {
    pub compressor: Compressor<'static>,
    pub has_digits_apart: bool,
}

/// Appends to `out`.
pub fn encode(records: &Records, out: &mut Vec<u8>) {
    encode_some(records, 0..records.len(), out);
}

/// Appends the records at some positions, and returns whether they were worth compressing.
pub fn encode_some(records: &Records, positions: Range<usize>, out: &mut Vec<u8>) -> bool {
    let (start, count) = (out.len() + 1, positions.len());
    encode_uncompressed(records, positions, out);
    let plain = &out[start..];
    let (plain_len, sample_len) = (plain.len(), SAMPLE.0.max(SAMPLE.1 * plain.len() / count.max(1)));
    let shrunk = |bytes: &[u8], least_gain: usize| {
        Some(lz4_flex::compress(bytes)).filter(|block| block.len() < bytes.len() - least_gain)
    };
    if plain_len > 4 * sample_len && shrunk(&plain[plain_len / 2..][..sample_len], sample_len / 16).is_none()
    {
        return false;
    }
    // Every cold read pays to undo it, so a small gain is not taken.
    let Some(block) = shrunk(plain, plain_len / 8) else { return false };
    out.truncate(start);
    out[start - 1] |= COMPRESSED;
    put_number(plain_len, out);
    out.extend_from_slice(&block);
    true
}

/// Appends the records at some positions, as they are.
pub fn encode_uncompressed(records: &Records, positions: Range<usize>, out: &mut Vec<u8>) {
    let flags = flags_of(records, positions.clone());
    out.push(flags);
    encode_plain(records, positions, flags, out, |value, out| out.extend_from_slice(value));
}

/// Does the same in less room and more time. The records must be a leaf of a segment.
pub fn encode_columns(records: &Records, positions: Range<usize>, how: &mut Columns, out: &mut Vec<u8>) {
    let (flags, mut keys, mut values) = (flags_of(records, positions.clone()), Vec::new(), Vec::new());
    encode_plain(records, positions, flags, &mut keys, |value, _| values.extend_from_slice(value));
    out.push(flags | COLUMNS | if how.has_digits_apart { DIGITS } else { 0 });
    let values = if how.has_digits_apart { digits::split(&values).into() } else { vec![values] };
    for column in [keys].into_iter().chain(values) {
        assert!(column.len() <= MAX_COLUMN_BYTES, "a leaf of a segment is small");
        let frame = how.compressor.compress(&column).expect("there is room for any outcome");
        [column.len(), frame.len()].into_iter().for_each(|len| put_number(len, out));
        out.extend_from_slice(&frame);
    }
}

fn flags_of(records: &Records, positions: Range<usize>) -> u8 {
    if records.slice(positions).any(|record| record.revision != Revision::NONE) { HAS_REVISIONS } else { 0 }
}

pub fn decode(bytes: &[u8]) -> Option<Records> {
    decode_joined(&[bytes], drop)
}

/// Decodes pages whose keys ascend from each to the next, as one. `note` is given the positions of each one's records.
pub fn decode_joined(pages: &[&[u8]], mut note: impl FnMut(Range<usize>)) -> Option<Records> {
    let pages: Vec<_> = pages.iter().map(|page| Plain::of(page)).collect::<Option<_>>()?;
    // The room to spare is for late records, so that the leaf need not be copied to take its patch.
    let expected: usize = pages.iter().map(|page| page.count.min(page.bytes.len())).sum();
    let room: usize = pages
        .iter()
        .map(|page| page.size.min(8 * page.bytes.len() + page.values.as_ref().map_or(0, Vec::len)))
        .sum();
    let (mut packed, mut position) = (Vec::with_capacity(room + room / 32), 0);
    for page in &pages {
        page.unpack_into(&mut packed)?;
        note(position..position + page.count);
        position += page.count;
    }
    Records::from_packed(packed, expected + expected / 32).ok()
}

fn encode_plain(
    records: &Records,
    positions: Range<usize>,
    flags: u8,
    out: &mut Vec<u8>,
    mut put_value: impl FnMut(&[u8], &mut Vec<u8>),
) {
    put_number(positions.len(), out);
    put_number(records.slice(positions.clone()).map(|record| record.packed_len()).sum(), out);
    let (mut previous, mut previous_revision): (&[u8], _) = (&[], Revision::NONE);
    for Record { key, value, revision } in records.slice(positions) {
        let shared = previous.iter().zip(key).take_while(|(a, b)| a == b).count();
        put_number(shared, out);
        put_number(key.len() - shared, out);
        put_number(value.map_or(0, |value| value.len() + 1), out);
        out.extend_from_slice(&key[shared..]);
        put_value(value.unwrap_or_default(), out);
        if flags & HAS_REVISIONS != 0 {
            let step = revision.0.wrapping_sub(previous_revision.0) as i64;
            put_wide_number((step << 1 ^ step >> 63) as u64, out);
        }
        (previous, previous_revision) = (key, revision);
    }
}

/// A page that is no longer compressed.
pub(super) struct Plain<'a> {
    bytes: Cow<'a, [u8]>,
    /// Set if they are not among the `bytes`.
    values: Option<Vec<u8>>,
    /// Where the records begin, after their number and their unpacked size.
    start: usize,
    count: usize,
    size: usize,
    has_revisions: bool,
}

/// Decodes the records of a page one at a time.
pub(super) struct Cursor<'a> {
    bytes: &'a [u8],
    values: Option<&'a [u8]>,
    left: usize,
    has_revisions: bool,
    /// Those of the last record.
    key: Vec<u8>,
    revision: Revision,
}

impl<'a> Cursor<'a> {
    pub fn is_at_end(&self) -> bool {
        self.left == 0
    }

    /// Returns the next record, unless it is malformed.
    #[inline(always)]
    pub fn next(&mut self) -> Option<Record<'_>> {
        let value = self.advance()?;
        Some(Record { key: &self.key, value, revision: self.revision })
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    /// Goes to the next record and returns its value, unless it is malformed.
    #[inline(always)]
    pub fn advance(&mut self) -> Option<Option<&'a [u8]>> {
        let Cursor { bytes, values, key, revision, .. } = self;
        self.left = self.left.checked_sub(1)?;
        let shared = take_number(bytes).filter(|&shared| shared <= key.len())?;
        let (rest_len, value_len) = (take_number(bytes)?, take_number(bytes)?);
        key.truncate(shared);
        key.extend_from_slice(bytes.split_off(..rest_len)?);
        let value = match value_len.checked_sub(1) {
            Some(len) => Some(values.as_mut().unwrap_or(bytes).split_off(..len)?),
            None => None,
        };
        if self.has_revisions {
            let zigzag = take_wide_number(bytes)?;
            revision.0 = revision.0.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
        }
        (key.len() <= Record::MAX_KEY_BYTES).then_some(value)
    }
}

impl Plain<'_> {
    pub fn cursor(&self) -> Cursor<'_> {
        Cursor {
            bytes: &self.bytes[self.start..],
            values: self.values.as_deref(),
            left: self.count,
            has_revisions: self.has_revisions,
            key: Vec::with_capacity(64),
            revision: Revision::NONE,
        }
    }

    pub fn of(mut page: &[u8]) -> Option<Plain<'_>> {
        let (flags, mut values) = (*page.split_off_first()?, None);
        let bytes = match flags & !HAS_REVISIONS {
            0 => Cow::Borrowed(page),
            COMPRESSED => {
                let plain_len = take_number(&mut page).filter(|&len| len <= page.len() * BEST_RATIO)?;
                Cow::Owned(lz4_flex::decompress(page, plain_len).ok()?)
            }
            layout if layout & !DIGITS == COLUMNS => {
                let mut column = || {
                    let plain_len = take_number(&mut page).filter(|&len| len <= MAX_COLUMN_BYTES)?;
                    let frame_len = take_number(&mut page)?;
                    let frame = page.split_off(..frame_len)?;
                    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(frame, plain_len)).ok()
                };
                let (keys, rest) = (column()?, column()?);
                values = Some(if layout & DIGITS == 0 { rest } else { digits::join(&rest, &column()?)? });
                Cow::Owned(keys)
            }
            _ => return None,
        };
        let mut rest = &bytes[..];
        let (count, size) = (take_number(&mut rest)?, take_number(&mut rest)?);
        Some(Plain {
            start: bytes.len() - rest.len(),
            bytes,
            values,
            count,
            size,
            has_revisions: flags & HAS_REVISIONS != 0,
        })
    }

    fn unpack_into(&self, packed: &mut Vec<u8>) -> Option<()> {
        let (mut cursor, end) = (self.cursor(), packed.len() + self.size);
        while !cursor.is_at_end() {
            cursor.next().filter(|record| packed.len() + record.packed_len() <= end)?.pack_into(packed);
        }
        (cursor.bytes.is_empty() && cursor.values.is_none_or(<[u8]>::is_empty) && packed.len() == end)
            .then_some(())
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
