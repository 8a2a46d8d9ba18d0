//! The bytes of a segment: a page whose leaves can be read one at a time.
//!
//! It begins with the byte [`SEGMENT`], the length of its directory and the number of its leaves. The directory follows, and then
//! the leaves, each encoded as a [page](super::page) is. Numbers are little-endian u32s.
//!
//! The directory has two levels, so that a lookup decodes little of it. Both are pages too. A *block* has a record for each of up to
//! [`BLOCK_LEAVES`] leaves: its low key, and as the value its length and its checksum. The top has a record for each block: the
//! same first key, and as the value the offset of its first leaf among the leaves, and the block.
//!
//! The first page of an ordinary leaf has this form too, with smaller parts, so that a lookup reads one or two sectors of it.
//!
//! The checksum in the index covers all that comes before the leaves. Nothing in a segment depends on its id, so another machine
//! can store it as it is.

use std::ops::Range;

use rightlink_protocol::storage::PageId;
use rightlink_protocol::storage::segment::{self, Directory, PartRequest};
use rightlink_tree::{Fences, LeafLimits, Point, Record, Records};
use zstd::bulk::Compressor;

use super::page::{self, Columns, Plain};
use crate::seal::checksum;

/// No other page begins with this. Format 7 has no segments.
const SEGMENT: u8 = 0x81;
pub(super) const HEADER_BYTES: usize = 1 + 2 * size_of::<u32>();
const BLOCK_LEAVES: usize = 16;
/// A leaf is cut to take about this much of the disk, which is what a lookup reads. It never passes the cluster's limits.
const STORED_LEAF_BYTES: usize = 8 << 10;
const MAX_LEAF_BYTES: usize = 32 << 10;
/// An ordinary leaf is cut into parts of about this size in memory. If they are compressed, they are of twice this size.
const PART_BYTES: usize = 4 << 10;
/// Higher levels save up to a tenth more, at a quarter of the speed (journal/compression.md).
const ZSTD_LEVEL: i32 = 1;
/// Records that zstd leaves larger than this share of their size in memory are not worth its time.
const WORTHWHILE_RATIO: f64 = 0.7;

/// What the start of a segment says.
pub struct Head {
    top: Records,
    leaves: usize,
    /// Where the leaves begin.
    len: usize,
}

/// What the directory says of one leaf.
pub struct Entry {
    pub fences: Fences,
    /// Where it is within the segment.
    pub extent: Range<usize>,
    sum: u32,
}

/// Appends to `out`.
pub fn encode(records: &Records, limits: LeafLimits, out: &mut Vec<u8>) {
    let (limits, mut columns) = choose_layout(records, limits);
    encode_with(records, &segment::leaves(records, limits), out, |leaf, body| match &mut columns {
        Some(columns) => page::encode_columns(records, leaf, columns, body),
        None => page::encode_uncompressed(records, leaf, body),
    });
}

/// Appends the first page of an ordinary leaf to `out`.
pub fn encode_leaf(records: &Records, out: &mut Vec<u8>) {
    if records.len() == 1 || records.bytes() <= 2 * PART_BYTES {
        return page::encode(records, out);
    }
    let (start, sample_len) = (out.len(), (PART_BYTES * records.len() / records.bytes()).max(1));
    let middle = (records.len() - sample_len) / 2;
    let is_compressed = page::encode_some(records, middle..middle + sample_len, out);
    out.truncate(start);
    let limits = LeafLimits { records: usize::MAX, bytes: PART_BYTES << u32::from(is_compressed) };
    encode_with(records, &segment::leaves(records, limits), out, |part, body| match is_compressed {
        true => _ = page::encode_some(records, part, body),
        false => page::encode_uncompressed(records, part, body),
    });
}

fn encode_with(
    records: &Records,
    leaves: &[Range<usize>],
    out: &mut Vec<u8>,
    mut encode_leaf: impl FnMut(Range<usize>, &mut Vec<u8>),
) {
    let Directory(lows) = Directory::new(records, leaves);
    let (mut top, mut body) = (Records::default(), Vec::with_capacity(records.bytes()));
    for (lows, leaves) in lows.chunks(BLOCK_LEAVES).zip(leaves.chunks(BLOCK_LEAVES)) {
        let (mut entries, mut block) = (Records::default(), (body.len() as u32).to_le_bytes().to_vec());
        for (low, leaf) in lows.iter().zip(leaves) {
            let start = body.len();
            encode_leaf(leaf.clone(), &mut body);
            let entry = [(body.len() - start) as u32, leaf_checksum(&body[start..])].map(u32::to_le_bytes);
            assert!(entries.push(Record::new(low, Some(entry.as_flattened()))), "low keys ascend");
        }
        page::encode_uncompressed(&entries, 0..entries.len(), &mut block);
        assert!(top.push(Record::new(&lows[0], Some(&block))), "low keys ascend");
    }
    let mut directory = Vec::new();
    page::encode_uncompressed(&top, 0..top.len(), &mut directory);
    out.reserve(HEADER_BYTES + directory.len() + body.len());
    out.push(SEGMENT);
    out.extend([directory.len(), leaves.len()].into_iter().flat_map(|number| (number as u32).to_le_bytes()));
    out.extend_from_slice(&directory);
    out.extend_from_slice(&body);
}

/// Compresses a sample of the records in both ways. Returns the limits of their leaves, and the better way if it is worth using.
pub fn choose_layout(records: &Records, limits: LeafLimits) -> (LeafLimits, Option<Columns>) {
    let limits = LeafLimits { bytes: limits.bytes.min(MAX_LEAF_BYTES), ..limits };
    let leaves = segment::leaves(records, limits);
    let sample = &leaves[(leaves.len() - 1) / 2];
    let try_out = |has_digits_apart| {
        let compressor = Compressor::new(ZSTD_LEVEL).expect("the level is valid");
        let (mut columns, mut stored) = (Columns { compressor, has_digits_apart }, Vec::new());
        page::encode_columns(records, sample.clone(), &mut columns, &mut stored);
        (stored.len(), columns)
    };
    let (stored, columns) = std::cmp::min_by_key(try_out(false), try_out(true), |(stored, _)| *stored);
    let ratio =
        stored as f64 / records.slice(sample.clone()).map(|record| record.packed_len()).sum::<usize>() as f64;
    let bytes = limits.bytes.min((STORED_LEAF_BYTES as f64 / ratio.min(1.0)) as usize);
    (LeafLimits { bytes, ..limits }, (ratio <= WORTHWHILE_RATIO).then_some(columns))
}

/// Returns the length of all that comes before the leaves, if `page` begins as a segment does.
pub fn head_len(page: &[u8]) -> Option<usize> {
    header(page).map(|(head_len, _)| head_len)
}

pub fn leaf_count(head: &[u8]) -> Option<usize> {
    header(head).map(|(_, leaves)| leaves)
}

/// Shows `visit` the low key, the extent and the checksum of each leaf, until it returns false. It begins with the leaf that covers
/// `key`, or a few before. Returns `None` if the directory is malformed.
pub fn walk_directory(
    head: &[u8],
    key: &[u8],
    mut visit: impl FnMut(&[u8], Range<usize>, u32) -> bool,
) -> Option<()> {
    let mut walk_block = |block: &[u8]| {
        let (offset, block) = block.split_first_chunk()?;
        let (block, mut offset) = (Plain::of(block)?, head.len() + u32::from_le_bytes(*offset) as usize);
        let mut leaves = block.cursor();
        while !leaves.is_at_end() {
            let [len, sum] = two_numbers(leaves.advance()??)?;
            if !visit(leaves.key(), offset..offset + len as usize, sum) {
                return Some(false);
            }
            offset += len as usize;
        }
        Some(true)
    };
    let top = Plain::of(head.get(HEADER_BYTES..)?)?;
    let mut blocks = top.cursor();
    let mut block = blocks.advance()??;
    while !blocks.is_at_end() {
        let next = blocks.advance()??;
        if blocks.key() > key && !walk_block(block)? {
            return Some(());
        }
        block = next;
    }
    walk_block(block).map(drop)
}

/// Returns the length of the head and the number of leaves.
fn header(page: &[u8]) -> Option<(usize, usize)> {
    let [SEGMENT, numbers @ ..] = page.first_chunk::<HEADER_BYTES>()? else { return None };
    let [directory_len, leaves] = two_numbers(numbers)?;
    Some((HEADER_BYTES + directory_len as usize, leaves as usize))
}

fn two_numbers(bytes: &[u8]) -> Option<[u32; 2]> {
    let (&[first, second], []) = bytes.as_chunks() else { return None };
    Some([first, second].map(u32::from_le_bytes))
}

/// Returns the checksum that the index keeps for a page or a segment.
pub fn checksum_of_any(id: PageId, page: &[u8]) -> u64 {
    checksum(id.0, head_len(page).and_then(|len| page.get(..len)).unwrap_or(page))
}

/// Says whether all of a page or a segment passes its checksums.
pub fn is_sound(id: PageId, sum: u64, page: &[u8]) -> bool {
    match head_len(page) {
        None => checksum_of_any(id, page) == sum,
        Some(_) => checked_leaves(id, sum, page).is_some(),
    }
}

/// Checks and decodes all of a page or a segment. A key that lies outside its leaf's fences counts as damage.
pub fn decode_any(id: PageId, sum: u64, page: &[u8]) -> Option<Records> {
    match head_len(page) {
        None => (checksum_of_any(id, page) == sum).then(|| page::decode(page))?,
        Some(_) => {
            let (fences, leaves): (Vec<_>, Vec<_>) = checked_leaves(id, sum, page)?.into_iter().unzip();
            let mut positions = Vec::with_capacity(leaves.len());
            let records = page::decode_joined(&leaves, |leaf| positions.push(leaf))?;
            let is_fenced = |(fences, leaf): (Fences, Range<usize>)| {
                records.positions(&fences.low, fences.high.key().map(|high| &high[..])) == leaf
            };
            fences.into_iter().zip(positions).all(is_fenced).then_some(records)
        }
    }
}

/// Returns the fences and the bytes of every leaf of a segment, if they all pass their checksums.
fn checked_leaves(id: PageId, sum: u64, page: &[u8]) -> Option<Vec<(Fences, &[u8])>> {
    let head = Head::decode(id, sum, page)?;
    let checked = |entry: Entry| {
        let bytes = entry.checked(page.get(entry.extent.start..)?)?;
        Some((entry.fences, bytes))
    };
    head.entries(0..head.leaves)?.into_iter().map(checked).collect()
}

impl Head {
    /// Takes at least the first [`head_len`] bytes of a segment, and the checksum that the index has for it.
    pub fn decode(id: PageId, sum: u64, bytes: &[u8]) -> Option<Head> {
        let (len, leaves) = header(bytes).filter(|_| checksum_of_any(id, bytes) == sum)?;
        let top = page::decode(bytes.get(HEADER_BYTES..len)?)?;
        (leaves > 0 && top.len() == leaves.div_ceil(BLOCK_LEAVES)).then_some(Head { top, leaves, len })
    }

    /// Returns the runs of leaves that the requests ask for, in order and without repeats.
    pub fn select(&self, requests: &[PartRequest]) -> Option<Vec<Vec<Entry>>> {
        let locate = |point: Point<'_>| {
            let block = floor(&self.top, point);
            Some(block * BLOCK_LEAVES + floor(&self.block(block)?.1, point))
        };
        segment::select(requests, self.leaves, locate)?.into_iter().map(|run| self.entries(run)).collect()
    }

    fn entries(&self, run: Range<usize>) -> Option<Vec<Entry>> {
        let mut entries = Vec::with_capacity(run.len());
        for place in run.start / BLOCK_LEAVES..run.end.div_ceil(BLOCK_LEAVES) {
            let (mut offset, block) = self.block(place)?;
            let next_block = self.top.slice(place + 1..self.top.len());
            let mut highs = block.iter().skip(1).chain(next_block).map(|next| next.key);
            for (leaf, record) in (place * BLOCK_LEAVES..run.end).zip(block.iter()) {
                let ([len, sum], high) = (two_numbers(record.value?)?, highs.next());
                let extent = offset..offset + len as usize;
                offset = extent.end;
                if leaf >= run.start {
                    entries.push(Entry { fences: Fences::new(record.key, high), extent, sum });
                }
            }
        }
        (entries.len() == run.len()).then_some(entries)
    }

    /// Returns where a block's first leaf is within the segment, and the block's records.
    fn block(&self, place: usize) -> Option<(usize, Records)> {
        let (offset, block) = self.top.at(place).value?.split_first_chunk()?;
        Some((self.len + u32::from_le_bytes(*offset) as usize, page::decode(block)?))
    }
}

/// Returns the position of the last low key that `point` has reached.
fn floor(lows: &Records, point: Point<'_>) -> usize {
    let reached = match point {
        Point::At(key) => lows.position(key) + usize::from(lows.get(key).is_some()),
        Point::Below(key) => lows.position(key),
        Point::End => lows.len(),
    };
    reached.saturating_sub(1)
}

impl Entry {
    /// Checks and decodes the leaf with which `bytes` begin.
    pub fn decode(&self, bytes: &[u8]) -> Option<Records> {
        page::decode(self.checked(bytes)?)
    }

    fn checked<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        bytes.get(..self.extent.len()).filter(|leaf| leaf_checksum(leaf) == self.sum)
    }
}

/// This needs no owner, since the checksum of the directory that holds it has one.
pub(super) fn leaf_checksum(bytes: &[u8]) -> u32 {
    checksum(0, bytes) as u32
}
