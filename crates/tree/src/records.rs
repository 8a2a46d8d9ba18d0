//! The sorted contents of a leaf.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::hints::{Hint, Prefix};
use crate::key::Bytewise;
use crate::prefetch::prefetch_record;
use crate::{Fences, Record, Revision};

/// A copy has room for one more record in so many, or the first late upload would have it moved.
const LATECOMERS: usize = 32;
/// A leaf that grows at its end beyond this size takes a load faster than its splits are committed. It doubles its room, since it
/// is soon cut up, and steps of an eighth would move each byte eight times.
const FLOODED_BYTES: usize = 48 << 10;

/// Records in key order, at most one for each key.
///
/// They are packed into one buffer in the order of their arrival, and an index of offsets keeps them
/// sorted. So an insert is an append and a short shift, and allocates nothing of its own.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct Records {
    packed: Vec<u8>,
    sorted: Vec<Slot>,
    prefix: Prefix,
    /// Bytes of `packed` that belong to records since replaced or removed.
    garbage: usize,
    /// Whether a deletion was ever among them.
    had_deletion: bool,
    /// No record makes a longer row.
    longest_row: u32,
}

/// Side by side, so that the fetch which ends a search also says where the record is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Slot {
    pub hint: Hint,
    pub offset: u32,
}

impl Records {
    pub fn with_capacity(records: usize, bytes: usize) -> Records {
        Records {
            packed: Vec::with_capacity(bytes),
            sorted: Vec::with_capacity(records),
            ..Records::default()
        }
    }

    /// Takes records that are already packed in ascending order. `expected` is a guess at their number.
    pub fn from_packed(packed: Vec<u8>, expected: usize) -> Result<Records, &'static str> {
        let (mut sorted, mut had_deletion) = (Vec::with_capacity(expected), false);
        let (mut offset, mut previous, mut longest_row) = (0, None, 0);
        while offset < packed.len() {
            let record = Record::unpack(&packed[offset..]).ok_or("a record is cut short")?;
            let key = Some(Bytewise::of(record.key));
            if std::mem::replace(&mut previous, key) >= key {
                return Err("records are out of order");
            }
            had_deletion |= record.value.is_none();
            longest_row = longest_row.max(record.row_len() as u32);
            sorted.push(Slot { hint: 0, offset: offset as u32 });
            offset += record.packed_len();
        }
        let mut records = Records { packed, sorted, had_deletion, longest_row, ..Records::default() };
        records.set_prefix(records.best_prefix());
        Ok(records)
    }

    pub fn has_deletions(&self) -> bool {
        self.had_deletion && self.iter().any(|record| record.value.is_none())
    }

    pub fn len(&self) -> usize {
        self.sorted.len()
    }

    pub fn is_empty(&self) -> bool {
        self.sorted.is_empty()
    }

    /// The packed size of the records.
    pub fn bytes(&self) -> usize {
        self.packed.len() - self.garbage
    }

    /// Returns an upper bound on the size of any so many records as rows.
    #[inline]
    pub fn most_row_bytes(&self, rows: usize) -> usize {
        (rows * self.longest_row as usize).min(self.bytes())
    }

    /// The memory that they occupy.
    pub fn memory(&self) -> usize {
        size_of::<Records>() + self.packed.capacity() + self.sorted.capacity() * size_of::<Slot>()
    }

    /// Whether a copy would take much less memory.
    pub fn is_loose(&self) -> bool {
        self.packed.capacity() > self.bytes() + self.bytes() / 4 + 1024
    }

    /// The record at `position` in key order.
    #[inline]
    pub fn at(&self, position: usize) -> Record<'_> {
        self.unpack(self.sorted[position].offset)
    }

    pub fn get(&self, key: &[u8]) -> Option<Record<'_>> {
        self.search(key).ok().map(|position| self.at(position))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Record<'_>> + ExactSizeIterator {
        self.slice(0..self.len())
    }

    /// The records in `[from, to)`.
    pub fn range<'a>(
        &'a self,
        from: &[u8],
        to: Option<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = Record<'a>> + ExactSizeIterator + use<'a> {
        self.slice(self.positions(from, to))
    }

    /// Where the records in `[from, to)` are in key order.
    pub fn positions(&self, from: &[u8], to: Option<&[u8]>) -> Range<usize> {
        let start = self.position(from);
        start..to.map_or(self.len(), |to| self.position(to).max(start))
    }

    /// Has the processor fetch these records all at once. A scan that copied them one by one would wait for
    /// memory once for each.
    pub fn prefetch(&self, positions: Range<usize>) {
        self.sorted[positions].iter().for_each(|slot| prefetch_record(&self.packed, slot.offset as usize));
    }

    pub fn within<'a>(
        &'a self,
        fences: &Fences,
    ) -> impl DoubleEndedIterator<Item = Record<'a>> + ExactSizeIterator + use<'a> {
        self.range(&fences.low, fences.high.key().map(|high| &high[..]))
    }

    /// Adds `record` in place of any with the same key, and says whether there was one.
    pub fn insert(&mut self, record: Record<'_>) -> bool {
        let hint = self.hint(record.key);
        let is_last = self.is_after_all(hint, record.key);
        let found = if is_last { Err(self.len()) } else { self.search_by(hint, record.key) };
        let offset = self.packed.len() as u32;
        if self.packed.capacity() - self.packed.len() < record.packed_len() {
            // Doubling would leave most leaves half empty for the sake of one late record.
            let is_flooded = is_last && self.packed.len() > FLOODED_BYTES;
            let growth = if is_flooded { self.packed.len() } else { self.packed.len() / 8 };
            self.packed.reserve_exact(4 * record.packed_len().min(1024) + record.packed_len() + growth);
        }
        self.append(record);
        match found {
            Ok(position) => {
                let replaced = std::mem::replace(&mut self.sorted[position].offset, offset);
                self.discard(replaced);
            }
            Err(position) => self.index(position, Slot { hint, offset }),
        }
        found.is_ok()
    }

    pub fn remove(&mut self, key: &[u8]) {
        if let Ok(position) = self.search(key) {
            let removed = self.sorted.remove(position);
            self.discard(removed.offset);
        }
    }

    /// Carries out `change` on records that have nothing beneath them, so that a deletion leaves no mark.
    pub fn apply(&mut self, change: Record<'_>) {
        if change.value.is_some() {
            self.insert(change);
        } else {
            self.remove(change.key);
        }
    }

    /// Adds a record whose key is above all the others, and says whether it was.
    pub fn push(&mut self, record: Record<'_>) -> bool {
        let ascending = self.sorted.last().is_none_or(|last| self.unpack(last.offset).key < record.key);
        if ascending {
            let offset = self.packed.len() as u32;
            self.append(record);
            self.index(self.len(), Slot { hint: self.hint(record.key), offset });
        }
        ascending
    }

    /// A packed copy of the records inside `fences`.
    pub fn clip(&self, fences: &Fences) -> Records {
        self.clip_with_room(fences, 0)
    }

    /// Like [`Records::clip`], but the copy can grow to `bytes` without moving.
    pub fn clip_with_room(&self, fences: &Fences, bytes: usize) -> Records {
        let inside = self.positions(&fences.low, fences.high.key().map(|high| &high[..]));
        self.prefetch(inside.clone());
        let typical = self.bytes().div_ceil(self.len().max(1)).max(1);
        let bytes = bytes.max((inside.len() + inside.len() / LATECOMERS) * typical);
        let mut clipped = Records::with_capacity(bytes / typical, bytes);
        for slot in &self.sorted[inside] {
            clipped.sorted.push(Slot { hint: slot.hint, offset: clipped.packed.len() as u32 });
            clipped.packed.extend_from_slice(self.bytes_at(slot.offset));
            clipped.longest_row = clipped.longest_row.max(self.unpack(slot.offset).row_len() as u32);
        }
        (clipped.had_deletion, clipped.prefix) = (self.had_deletion, self.prefix.clone());
        clipped.choose_hints();
        clipped
    }

    /// The positions in key order of the last `count` records to have been added.
    pub fn latest_positions(&self, count: usize) -> Vec<usize> {
        let mut positions: Vec<usize> = (0..self.len()).collect();
        let older = self.len().saturating_sub(count.max(1));
        if !positions.is_empty() {
            positions.select_nth_unstable_by_key(older, |&position| self.sorted[position].offset);
        }
        positions.split_off(older)
    }

    /// How many records sort before `key`.
    pub fn position(&self, key: &[u8]) -> usize {
        self.search(key).unwrap_or_else(|position| position)
    }

    pub fn slice(
        &self,
        positions: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = Record<'_>> + ExactSizeIterator {
        self.sorted[positions].iter().map(|slot| self.unpack(slot.offset))
    }

    /// Returns the greatest of their revisions.
    pub fn newest_revision(&self) -> Revision {
        self.iter().map(|record| record.revision).max().unwrap_or_default()
    }

    /// Returns a copy in which every record has this revision.
    pub fn with_revision(&self, revision: Revision) -> Records {
        let mut copy = Records::with_capacity(self.len(), self.bytes());
        self.iter().for_each(|record| _ = copy.push(Record { revision, ..record }));
        copy
    }

    /// Returns the record at `position`, and the packed bytes that begin with it.
    #[inline]
    pub(crate) fn packed_at(&self, position: usize) -> (Record<'_>, &[u8]) {
        let offset = self.sorted[position].offset;
        (self.unpack(offset), &self.packed[offset as usize..])
    }

    pub(crate) fn slots(&self) -> &[Slot] {
        &self.sorted
    }

    pub(crate) fn packed(&self) -> &[u8] {
        &self.packed
    }

    #[inline]
    pub(crate) fn hint(&self, key: &[u8]) -> Hint {
        self.prefix.hint(key)
    }

    /// Whether the key would be the last. That of a load nearly always is, and a search among its tied hints is slow.
    #[inline]
    fn is_after_all(&self, hint: Hint, key: &[u8]) -> bool {
        let is_before = |last: &Slot| Bytewise::of(self.unpack(last.offset).key) < Bytewise::of(key);
        self.sorted.last().is_some_and(|last| last.hint < hint || (last.hint == hint && is_before(last)))
    }

    fn search(&self, key: &[u8]) -> Result<usize, usize> {
        self.search_by(self.hint(key), key)
    }

    #[inline]
    fn search_by(&self, hint: Hint, key: &[u8]) -> Result<usize, usize> {
        let start = self.sorted.partition_point(|slot| slot.hint < hint);
        let rest = &self.sorted[start..];
        // Mostly there is one tie or none, but all the keys of a scanner whose clock is stuck may have one hint.
        let ties = match rest.iter().take(4).position(|slot| slot.hint != hint) {
            Some(ties) => ties,
            None => rest.partition_point(|slot| slot.hint == hint),
        };
        let compare = |slot: &Slot| Bytewise::of(self.unpack(slot.offset).key).cmp(Bytewise::of(key));
        rest[..ties].binary_search_by(compare).map(|at| start + at).map_err(|at| start + at)
    }

    #[inline]
    fn append(&mut self, record: Record<'_>) {
        record.pack_into(&mut self.packed);
        self.had_deletion |= record.value.is_none();
        self.longest_row = self.longest_row.max(record.row_len() as u32);
    }

    fn index(&mut self, position: usize, slot: Slot) {
        if self.sorted.len() == self.sorted.capacity() {
            self.sorted.reserve_exact(4 + self.len() / 4);
        }
        self.sorted.insert(position, slot);
        // What the keys have in common changes as they come. Looking again at 4, 16, 64… costs little in all.
        if self.len().is_power_of_two() && self.len().ilog2().is_multiple_of(2) {
            self.choose_hints();
        }
    }

    /// New hints take a visit to every record, so they are made only for a new prefix.
    fn choose_hints(&mut self) {
        let prefix = self.best_prefix();
        if prefix != self.prefix {
            self.set_prefix(prefix);
        }
    }

    fn best_prefix(&self) -> Prefix {
        Prefix::choose(self.len(), |position| self.at(position).key)
    }

    fn set_prefix(&mut self, prefix: Prefix) {
        self.prefix = prefix;
        for position in 0..self.len() {
            self.sorted[position].hint = self.hint(self.at(position).key);
        }
    }

    #[inline]
    fn unpack(&self, offset: u32) -> Record<'_> {
        Record::unpack(&self.packed[offset as usize..]).expect("packed by this module")
    }

    #[inline]
    fn bytes_at(&self, offset: u32) -> &[u8] {
        &self.packed[offset as usize..][..self.unpack(offset).packed_len()]
    }

    fn discard(&mut self, offset: u32) {
        self.garbage += self.unpack(offset).packed_len();
        if self.garbage > self.packed.len() / 2 {
            *self = self.clip(&Fences::all());
        }
    }
}

impl PartialEq for Records {
    fn eq(&self, other: &Records) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Records {}

impl From<Records> for Bytes {
    fn from(records: Records) -> Bytes {
        let mut packed = Vec::with_capacity(records.bytes());
        records.sorted.iter().for_each(|slot| packed.extend_from_slice(records.bytes_at(slot.offset)));
        packed.into()
    }
}

impl TryFrom<Bytes> for Records {
    type Error = &'static str;

    fn try_from(packed: Bytes) -> Result<Records, Self::Error> {
        Records::from_packed(packed.to_vec(), 0)
    }
}
