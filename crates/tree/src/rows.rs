//! The packed form of records. Leaves and scan replies share it, so serving a scan is a copy of bytes.

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Records, Revision, VISITS, prefetch_bytes};

const HEADER_BYTES: usize = 6;
const DELETED: u32 = u32::MAX;
/// This bit of the key's length says that the record has a revision.
const HAS_REVISION: u16 = 1 << 15;

/// One packed record: the key's length (u16), the value's length (u32), both little-endian, then the key
/// and the value, and last the revision (u64, little-endian) if it has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub key: &'a [u8],
    /// `None` marks a deletion, which hides the key in whatever older records lie beneath.
    pub value: Option<&'a [u8]>,
    pub revision: Revision,
}

impl<'a> Record<'a> {
    /// The longest key that can be packed.
    pub const MAX_KEY_BYTES: usize = HAS_REVISION as usize - 1;

    /// Returns a record that has no revision.
    pub fn new(key: &'a [u8], value: Option<&'a [u8]>) -> Record<'a> {
        Record { key, value, revision: Revision::NONE }
    }

    /// Returns its revision as clients know it.
    pub fn public_revision(&self) -> Revision {
        self.revision.max(Revision::OF_FORMAT_7)
    }

    #[inline]
    pub fn packed_len(&self) -> usize {
        let revision_bytes = if self.revision == Revision::NONE { 0 } else { size_of::<Revision>() };
        self.row_len() + revision_bytes
    }

    /// Returns its packed size without its revision.
    #[inline]
    pub(crate) fn row_len(&self) -> usize {
        HEADER_BYTES + self.key.len() + self.value.map_or(0, <[u8]>::len)
    }

    #[inline]
    pub fn pack_into(&self, out: &mut Vec<u8>) {
        assert!(self.key.len() <= Record::MAX_KEY_BYTES, "keys are checked on arrival");
        let has_revision = self.revision != Revision::NONE;
        let key_len = self.key.len() as u16 | if has_revision { HAS_REVISION } else { 0 };
        let value_len = self.value.map_or(DELETED, |value| value.len() as u32);
        out.extend_from_slice(
            &(u64::from(key_len) | u64::from(value_len) << 16).to_le_bytes()[..HEADER_BYTES],
        );
        out.extend_from_slice(self.key);
        out.extend_from_slice(self.value.unwrap_or_default());
        if has_revision {
            out.extend_from_slice(&self.revision.0.to_le_bytes());
        }
    }

    /// The record at the front of `bytes`, unless it is cut short.
    #[inline]
    pub fn unpack(bytes: &'a [u8]) -> Option<Record<'a>> {
        let (&[k0, k1, v0, v1, v2, v3], body) = bytes.split_first_chunk()?;
        let key_len = u16::from_le_bytes([k0, k1]);
        let (key, mut rest) = body.split_at_checked((key_len & !HAS_REVISION).into())?;
        let value = match u32::from_le_bytes([v0, v1, v2, v3]) {
            DELETED => None,
            len => Some(rest.split_off(..len as usize)?),
        };
        let revision = match key_len & HAS_REVISION {
            0 => Revision::NONE,
            // No zero is packed. One that is found must not change the record's length.
            _ => Revision(u64::from_le_bytes(*rest.first_chunk()?).max(1)),
        };
        Some(Record { key, value, revision })
    }
}

/// Records that all have values and no revisions, as a scan returns them.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct Rows {
    stored: Stored,
    /// The position of the first row in a leaf that is lent.
    first: u32,
    len: u32,
}

#[derive(Clone)]
enum Stored {
    Packed(Bytes),
    /// The rows are still in their leaf, so whoever encodes a reply makes their only copy. Few ever need to be packed.
    Lent {
        leaf: Arc<Records>,
        packed: OnceLock<Box<Bytes>>,
    },
}

impl Rows {
    fn of_packed(packed: Bytes, len: usize) -> Rows {
        Rows { stored: Stored::Packed(packed), first: 0, len: len as u32 }
    }

    /// Refers to the leaf's records at `positions`. Until the rows are dropped, a change to the leaf has to copy it.
    pub fn lent(leaf: &Arc<Records>, positions: Range<usize>) -> Rows {
        let stored = Stored::Lent { leaf: leaf.clone(), packed: OnceLock::new() };
        Rows { stored, first: positions.start as u32, len: positions.len() as u32 }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = &self.packed()[..];
        (0..self.len).map(move |_| {
            let record = Record::unpack(rest).expect("rows are checked");
            rest = &rest[record.packed_len()..];
            (record.key, record.value.expect("a row is no deletion"))
        })
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn packed_len(&self) -> usize {
        match &self.stored {
            Stored::Packed(packed) => packed.len(),
            Stored::Lent { leaf, .. } => leaf.slice(self.positions()).map(|record| record.row_len()).sum(),
        }
    }

    /// Returns [`Rows::packed_len`], or for lent rows an upper bound that takes no visit to them.
    #[inline]
    pub fn most_bytes(&self) -> usize {
        match &self.stored {
            Stored::Packed(packed) => packed.len(),
            Stored::Lent { leaf, .. } => leaf.most_row_bytes(self.len()),
        }
    }

    /// Begins to fetch the first rows.
    pub fn prefetch(&self) {
        match &self.stored {
            Stored::Packed(packed) => prefetch_bytes(packed),
            Stored::Lent { leaf, .. } => {
                let first = self.first as usize;
                leaf.prefetch(first..first + self.len().min(VISITS))
            }
        }
    }

    /// Appends the packed rows to `out`.
    #[inline]
    pub fn pack_into(&self, out: &mut Vec<u8>) {
        match &self.stored {
            Stored::Packed(packed) => out.extend_from_slice(packed),
            Stored::Lent { leaf, .. } => {
                self.positions().for_each(|position| _ = copy_row(leaf, position, out))
            }
        }
    }

    #[inline]
    pub fn packed(&self) -> &Bytes {
        match &self.stored {
            Stored::Packed(packed) => packed,
            Stored::Lent { packed, .. } => packed.get_or_init(|| {
                let mut packed = Vec::with_capacity(self.packed_len());
                self.pack_into(&mut packed);
                Box::new(packed.into())
            }),
        }
    }

    fn positions(&self) -> Range<usize> {
        self.first as usize..(self.first + self.len) as usize
    }
}

/// Appends the leaf's record at `position` as a row, and returns its key.
#[inline]
fn copy_row<'a>(leaf: &'a Records, position: usize, out: &mut Vec<u8>) -> &'a [u8] {
    let ((record, packed), start) = (leaf.packed_at(position), out.len());
    // A row is its record without the revision, and without the bit that announces one.
    out.extend_from_slice(&packed[..record.row_len()]);
    out[start..start + 2].copy_from_slice(&(record.key.len() as u16).to_le_bytes());
    record.key
}

impl Default for Rows {
    fn default() -> Rows {
        Rows::of_packed(Bytes::new(), 0)
    }
}

impl PartialEq for Rows {
    fn eq(&self, other: &Rows) -> bool {
        self.packed() == other.packed()
    }
}

impl Eq for Rows {}

impl fmt::Debug for Rows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Rows").field("packed", self.packed()).field("len", &self.len).finish()
    }
}

impl TryFrom<Bytes> for Rows {
    type Error = &'static str;

    fn try_from(packed: Bytes) -> Result<Rows, Self::Error> {
        let (mut rest, mut len) = (&packed[..], 0);
        while !rest.is_empty() {
            let record =
                Record::unpack(rest).filter(|row| row.value.is_some() && row.revision == Revision::NONE);
            rest = &rest[record.ok_or("a row is malformed")?.packed_len()..];
            len += 1;
        }
        Ok(Rows::of_packed(packed, len))
    }
}

impl From<Rows> for Bytes {
    fn from(rows: Rows) -> Bytes {
        if let Stored::Packed(packed) = rows.stored { packed } else { rows.packed().clone() }
    }
}

/// Collects [`Rows`].
#[derive(Default)]
pub struct RowsBuilder {
    packed: Vec<u8>,
    len: usize,
}

impl RowsBuilder {
    /// Adds the leaf's records at `positions`, until there are `max_rows` rows or `max_bytes` bytes. Returns the last key that
    /// it took, if it has reached one of those.
    #[inline]
    pub fn fill<'a>(
        &mut self,
        leaf: &'a Records,
        positions: impl Iterator<Item = usize>,
        max_rows: usize,
        max_bytes: usize,
    ) -> Option<&'a [u8]> {
        for position in positions {
            if self.len == 0 {
                self.packed.reserve_exact((leaf.at(position).row_len() * max_rows.min(64)).min(max_bytes));
            }
            let key = copy_row(leaf, position, &mut self.packed);
            self.len += 1;
            if self.len >= max_rows || self.packed.len() >= max_bytes {
                return Some(key);
            }
        }
        None
    }

    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        Record::new(key, Some(value)).pack_into(&mut self.packed);
        self.len += 1;
    }

    pub fn rows(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.packed.len()
    }

    pub fn finish(self) -> Rows {
        Rows::of_packed(self.packed.into(), self.len)
    }
}

#[test]
fn lent_rows_are_those_of_their_leaf_at_the_time() {
    let (mut leaf, mut copied) = (Records::default(), RowsBuilder::default());
    for key in [3, 1, 4, 0, 2] {
        let value = vec![key; 10 * usize::from(key)];
        leaf.insert(Record { key: &[key], value: Some(&value), revision: Revision(u64::from(key % 2)) });
    }
    (1..4).for_each(|key| copied.push(&[key], &vec![key; 10 * usize::from(key)]));
    let (mut leaf, copied) = (Arc::new(leaf), copied.finish());
    let lent = Rows::lent(&leaf, 1..4);
    Arc::make_mut(&mut leaf).remove(&[2]);
    assert_eq!(lent.packed_len(), copied.packed_len());
    assert!(lent.most_bytes() >= copied.packed_len());
    assert_eq!(Bytes::from(lent), Bytes::from(copied));
}
