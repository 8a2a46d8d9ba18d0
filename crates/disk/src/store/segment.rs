//! The bytes of a segment: a page whose leaves can be read one at a time.
//!
//! It begins with the byte [`SEGMENT`] and the length of its directory (u32, little-endian). The directory follows, and then the
//! leaves, each encoded as a [page](super::page) is. The directory has a record for each leaf: its low key, and as the value
//! its length and its checksum (u32 each, little-endian). The checksum in the index covers all that comes before the leaves.

use std::ops::Range;

use rightlink_protocol::storage::PageId;
use rightlink_protocol::storage::segment::{self, Directory};
use rightlink_tree::{LeafLimits, Record, Records};
use zstd::bulk::Compressor;

use super::page;
use crate::seal::checksum;

/// No other page begins with this. Format 7 has no segments.
const SEGMENT: u8 = 0x80;
const HEADER_BYTES: usize = 1 + size_of::<u32>();
/// A leaf is cut to take about this much of the disk, which is what a lookup reads. It never passes the cluster's limits.
const STORED_LEAF_BYTES: usize = 8 << 10;
const MAX_LEAF_BYTES: usize = 32 << 10;
/// Higher levels save up to a tenth more, at a quarter of the speed (journal/compression.md).
const ZSTD_LEVEL: i32 = 1;
/// Records that zstd leaves larger than this share of their size in memory are not worth its time.
const WORTHWHILE_RATIO: f64 = 0.7;

/// What the start of a segment says.
pub struct Head {
    id: PageId,
    pub directory: Directory,
    /// Where each leaf is within the segment, and its checksum.
    leaves: Vec<(Range<usize>, u32)>,
}

/// Appends to `out`.
pub fn encode(id: PageId, records: &Records, limits: LeafLimits, out: &mut Vec<u8>) {
    let (limits, mut compressor) = choose_layout(records, limits);
    let leaves = segment::leaves(records, limits);
    let (mut entries, mut body) = (Records::default(), Vec::with_capacity(records.bytes()));
    for (low, leaf) in Directory::new(records, &leaves).0.iter().zip(leaves) {
        let start = body.len();
        match &mut compressor {
            Some(compressor) => page::encode_columns(records, leaf, compressor, &mut body),
            None => page::encode_leaf(records, leaf, &mut body),
        }
        let entry = [(body.len() - start) as u32, leaf_checksum(id, &body[start..])].map(u32::to_le_bytes);
        assert!(entries.push(Record::new(low, Some(entry.as_flattened()))), "low keys ascend");
    }
    let mut directory = Vec::new();
    page::encode(&entries, &mut directory);
    out.push(SEGMENT);
    out.extend_from_slice(&(directory.len() as u32).to_le_bytes());
    out.extend_from_slice(&directory);
    out.extend_from_slice(&body);
}

/// Compresses a sample of the records. Returns the limits of their leaves, and the compressor if it is worth using.
pub fn choose_layout(records: &Records, limits: LeafLimits) -> (LeafLimits, Option<Compressor<'static>>) {
    let limits = LeafLimits { bytes: limits.bytes.min(MAX_LEAF_BYTES), ..limits };
    let leaves = segment::leaves(records, limits);
    let (sample, mut stored) = (leaves[(leaves.len() - 1) / 2].clone(), Vec::new());
    let mut compressor = Compressor::new(ZSTD_LEVEL).expect("the level is valid");
    page::encode_columns(records, sample.clone(), &mut compressor, &mut stored);
    let ratio =
        stored.len() as f64 / records.slice(sample).map(|record| record.packed_len()).sum::<usize>() as f64;
    let bytes = limits.bytes.min((STORED_LEAF_BYTES as f64 / ratio.min(1.0)) as usize);
    (LeafLimits { bytes, ..limits }, (ratio <= WORTHWHILE_RATIO).then_some(compressor))
}

/// Returns the length of all that comes before the leaves, if `page` begins as a segment does.
pub fn head_len(page: &[u8]) -> Option<usize> {
    let [SEGMENT, length @ ..] = *page.first_chunk::<HEADER_BYTES>()? else { return None };
    Some(HEADER_BYTES + u32::from_le_bytes(length) as usize)
}

/// Returns the checksum that the index keeps for a page or a segment.
pub fn checksum_of_any(id: PageId, page: &[u8]) -> u64 {
    checksum(id.0, head_len(page).and_then(|len| page.get(..len)).unwrap_or(page))
}

/// Checks and decodes all of a page or a segment.
pub fn decode_any(id: PageId, sum: u64, page: &[u8]) -> Option<Records> {
    let Some(head_len) = head_len(page) else {
        return (checksum_of_any(id, page) == sum).then(|| page::decode(page))?;
    };
    let (head, leaves) = page.split_at_checked(head_len)?;
    let head = Head::decode(id, sum, head)?;
    page::decode_joined(&head.checked_leaves(0..head.leaves.len(), leaves)?)
}

impl Head {
    /// Takes the first [`head_len`] bytes of a segment, and the checksum that the index has for it.
    pub fn decode(id: PageId, sum: u64, bytes: &[u8]) -> Option<Head> {
        if checksum_of_any(id, bytes) != sum {
            return None;
        }
        let (mut lows, mut leaves, mut offset) = (Vec::new(), Vec::new(), bytes.len());
        for entry in page::decode(bytes.get(HEADER_BYTES..)?)?.iter() {
            let (&[length, sum], []) = entry.value?.as_chunks() else { return None };
            let end = offset + u32::from_le_bytes(length) as usize;
            lows.push(entry.key.into());
            leaves.push((offset..end, u32::from_le_bytes(sum)));
            offset = end;
        }
        (!lows.is_empty()).then_some(Head { id, directory: Directory(lows), leaves })
    }

    /// Returns where a run of leaves is within the segment.
    pub fn extent(&self, run: &Range<usize>) -> Range<usize> {
        self.leaves[run.start].0.start..self.leaves[run.end - 1].0.end
    }

    /// Checks and decodes one leaf.
    pub fn decode_leaf(&self, leaf: usize, bytes: &[u8]) -> Option<Records> {
        page::decode_joined(&self.checked_leaves(leaf..leaf + 1, bytes)?)
    }

    fn checked_leaves<'a>(&self, run: Range<usize>, mut bytes: &'a [u8]) -> Option<Vec<&'a [u8]>> {
        let leaves = self.leaves[run].iter().map(|(extent, sum)| {
            bytes.split_off(..extent.len()).filter(|leaf| leaf_checksum(self.id, leaf) == *sum)
        });
        leaves.collect()
    }
}

fn leaf_checksum(id: PageId, bytes: &[u8]) -> u32 {
    checksum(id.0, bytes) as u32
}
