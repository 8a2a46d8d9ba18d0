//! The records between two fences, which are written and read as one piece.

use bytes::Bytes;
use rightlink_tree::{Fences, Revision, Rows};
use serde::{Deserialize, Serialize};

use super::{Entry, Origin};
use crate::bulk::Record;

/// A part ends with the page that reaches this size. It bounds each worker's memory, and what an interruption
/// wastes.
pub const PART_BYTES: usize = 16 << 20;

pub struct Part {
    pub origin: Origin,
    pub fences: Fences,
    /// As the scan returned them.
    pub pages: Vec<Rows>,
    /// The revision of each row of the pages. A part of an earlier release has none.
    pub revisions: Vec<Revision>,
}

/// A record as a backup has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stored<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    /// The one that it had in the cluster, or [`Revision::NONE`] if the backup does not say.
    pub revision: Revision,
}

impl<'a> From<Record<'a>> for Stored<'a> {
    fn from((key, value): Record<'a>) -> Stored<'a> {
        Stored { key, value, revision: Revision::NONE }
    }
}

/// How a part of the full copy stands to the change feed. It is in the appendix of the part's file, so it outlasts an interrupted run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Reading {
    /// Whether the feed reports every removal of its records.
    pub is_reported: bool,
    /// Pages that were read after a delete among their keys, each with the revision that follows the last of those. Also
    /// those for which the backup had no place in the feed, each with its own.
    pub after_deletes: Vec<(Fences, Revision)>,
    /// Pages that have another lineage than the backup's place in the feed. They come last in the appendix.
    #[serde(skip)]
    pub strays: Vec<Fences>,
}

/// A part as it is in its file.
#[derive(Serialize, Deserialize)]
pub struct Packed {
    origin: Origin,
    fences: Fences,
    /// Each is one LZ4 block, after its plain length.
    pages: Vec<Bytes>,
}

/// A part's revisions as they are in its file's appendix. Each is the difference from the one before, which is shorter.
#[derive(Default, Serialize, Deserialize)]
pub struct PackedRevisions(Vec<i64>);

impl Part {
    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.stored().map(|record| (record.key, record.value))
    }

    /// Returns its records with their revisions.
    pub fn stored(&self) -> impl Iterator<Item = Stored<'_>> {
        let revisions = self.revisions.iter().copied().chain(std::iter::repeat(Revision::NONE));
        let rows = self.pages.iter().flat_map(Rows::iter).zip(revisions);
        rows.map(|((key, value), revision)| Stored { key, value, revision })
            .filter(|record| self.fences.contains(record.key))
    }

    /// Narrows the part to these keys, which must overlap it.
    pub fn within(self, keys: &Fences) -> Part {
        Part { fences: self.fences.intersect(keys).expect("the part overlaps the keys"), ..self }
    }

    pub fn entry(&self, checksum: u128) -> Entry {
        let sizes = self.records().map(|(key, value)| (key.len() + value.len()) as u64);
        let (records, bytes) = sizes.fold((0, 0), |(records, bytes), size| (records + 1, bytes + size));
        Entry { fences: self.fences.clone(), records, bytes, checksum }
    }

    pub(super) fn pack(&self) -> Packed {
        let pages = self.pages.iter().map(|rows| lz4_flex::compress_prepend_size(rows.packed()).into());
        Packed { origin: self.origin, fences: self.fences.clone(), pages: pages.collect() }
    }

    pub(super) fn pack_revisions(&self) -> PackedRevisions {
        let before = [Revision::NONE].into_iter().chain(self.revisions.iter().copied());
        let steps =
            self.revisions.iter().zip(before).map(|(own, before)| own.0.wrapping_sub(before.0) as i64);
        PackedRevisions(steps.collect())
    }

    pub(super) fn unpack(Packed { origin, fences, pages }: Packed, steps: PackedRevisions) -> Option<Part> {
        let revisions = steps.0.into_iter().scan(0u64, |sum, step| {
            *sum = sum.wrapping_add_signed(step);
            Some(Revision(*sum))
        });
        let unpack =
            |page: Bytes| Bytes::from(lz4_flex::decompress_size_prepended(&page).ok()?).try_into().ok();
        let pages = pages.into_iter().map(unpack).collect::<Option<_>>()?;
        Some(Part { origin, fences, pages, revisions: revisions.collect() })
    }
}
