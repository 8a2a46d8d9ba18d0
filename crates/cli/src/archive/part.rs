//! The records between two fences, which are written and read as one piece.

use bytes::Bytes;
use rightlink_tree::{Fences, Revision, Rows};
use serde::{Deserialize, Serialize};

use super::{Entry, Origin};

/// A part ends with the page that reaches this size. It bounds each worker's memory, and what an interruption
/// wastes.
pub const PART_BYTES: usize = 16 << 20;

pub struct Part {
    pub origin: Origin,
    pub fences: Fences,
    /// As the scan returned them.
    pub pages: Vec<Rows>,
}

/// How a part of the full copy stands to the change feed. It is the appendix of the part's file, so it outlasts an interrupted run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Reading {
    /// Whether the feed reports every removal of its records.
    pub is_reported: bool,
    /// Pages that were read after a delete among their keys, each with the revision that follows the last of those.
    pub after_deletes: Vec<(Fences, Revision)>,
}

/// A part as it is in its file.
#[derive(Serialize, Deserialize)]
pub struct Packed {
    origin: Origin,
    fences: Fences,
    /// Each is one LZ4 block, after its plain length.
    pages: Vec<Bytes>,
}

impl Part {
    pub fn records(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.pages.iter().flat_map(Rows::iter).filter(|(key, _)| self.fences.contains(key))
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

    pub(super) fn unpack(Packed { origin, fences, pages }: Packed) -> Option<Part> {
        let unpack =
            |page: Bytes| Bytes::from(lz4_flex::decompress_size_prepended(&page).ok()?).try_into().ok();
        Some(Part { origin, fences, pages: pages.into_iter().map(unpack).collect::<Option<_>>()? })
    }
}
