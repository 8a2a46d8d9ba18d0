//! Putting together what a leaf held at a revision.

use std::sync::Arc;

use rightlink_tree::{Fences, Key, Point, Record, Records, Revision};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::{Layer, Past, Stored};
use crate::base::codec;
use crate::base::planted::planted;
use crate::persist::{Cache, Pages, Unread};
use crate::state::Leaf;
use crate::storage::PageId;
use crate::storage::segment::{PagePart, ReadAhead, Share};

/// The most that a scan has read of a layer before it comes to it.
const AHEAD_BYTES: usize = 256 << 10;
/// One try at a read waits for so many layers at most. A leaf has a layer for each snapshot, and what is read of them is in no
/// cache until the next try.
const LAYERS_AT_ONCE: usize = 4;

impl Past {
    /// Returns what the keys around `point` held at `revision`, which the leaf must vouch for. `present` is a part of the leaf
    /// that covers the point, and the result lies within it. The disk reads ahead for a scan of so many `rows`.
    pub fn part_at(
        &self,
        revision: Revision,
        present: &PagePart,
        point: Point<'_>,
        rows: usize,
        pages: &mut Pages,
        cache: &mut Cache,
    ) -> Result<PagePart, Unread> {
        let (mut fences, mut sources, mut unread) =
            (present.fences.clone(), vec![present.records.clone()], Vec::new());
        let mut narrow = |to: &Fences| fences = fences.intersect(to).expect("both cover the point");
        let layers =
            self.layers().iter().filter(|layer| layer.until >= revision || planted!(StaleLayerShows));
        let mut layers = Vec::from_iter(layers);
        layers.sort_by_key(|layer| layer.until);
        let only_key = Some(&present.fences.low).filter(|low| present.fences.high.is(&Key::after(low)));
        for layer in layers {
            if let Some(side) = Fences::all().without(&layer.keys).find(|side| side.covers(point)) {
                narrow(&side);
                continue;
            }
            narrow(&layer.keys);
            let Stored::Pages(leaf) = &layer.records else {
                sources.extend(layer.records.unsaved().cloned());
                continue;
            };
            match layer.read_part(leaf, revision, point, rows, pages, cache) {
                Ok(part) => {
                    narrow(&part.fences);
                    // A key has one record at a time, so a layer that lasts longer has none of this key's that is older.
                    let record = only_key.and_then(|key| part.records.get(key));
                    let is_last =
                        record.is_some_and(|record| record.value.is_some() && record.revision <= layer.until);
                    sources.push(part.records);
                    if is_last {
                        break;
                    }
                }
                Err(miss) if unread.len() + 1 == LAYERS_AT_ONCE => return Err(miss),
                Err(miss) => unread.push(miss),
            }
        }
        unread.pop().map_or(Ok(()), Err)?;
        let all = sources.iter().flat_map(|records| records.within(&fences));
        let records = Arc::new(union(all.filter(|record| record.revision <= revision)));
        Ok(PagePart { fences, records })
    }
}

impl Layer {
    /// Reads the part around `point` of this layer's `leaf`, without the values that are newer than `revision`.
    ///
    /// The cache keeps it in that form too. A read needs a part of every layer at once, and for an old snapshot those would
    /// otherwise be many times the size of its answer.
    fn read_part(
        &self,
        leaf: &Leaf,
        revision: Revision,
        point: Point<'_>,
        rows: usize,
        pages: &mut Pages,
        cache: &mut Cache,
    ) -> Result<PagePart, Unread> {
        let stack = leaf.stack().filter(|stack| stack.patch.is_none());
        let name = stack.map(|stack| name_in_cache(&(stack.pages, &self.keys, revision)));
        if let Some(part) = name.and_then(|name| cache.part(name, point)) {
            return Ok(part);
        }
        let (records, bytes) = (leaf.size().records, leaf.size().bytes);
        let share = Share { records: rows.min(records * AHEAD_BYTES / bytes.max(1)), of: records };
        let mut part = leaf.read_part(&self.keys, point, ReadAhead { share, until: None }, pages, cache)?;
        if let Some(name) = name.filter(|_| part.records.newest_revision() > revision) {
            let mut lean = Records::default();
            for record in part.records.within(&part.fences) {
                let value =
                    record.value.map(|value| if record.revision > revision { &[][..] } else { value });
                lean.push(Record { value, ..record });
            }
            part.records = Arc::new(lean);
            cache.admit_part(name, part.clone());
        }
        Ok(part)
    }
}

/// Returns a name for what is derived from pages. No page has it, since those are counted from one.
fn name_in_cache(origin: &impl Serialize) -> PageId {
    PageId(1 << 62 | xxh3_64(&codec::encode(origin)) >> 2)
}

/// Sorts records of which any two with one key are the same, and leaves out deletions.
pub(super) fn union<'a>(records: impl Iterator<Item = Record<'a>>) -> Records {
    let mut records = Vec::from_iter(records.filter(|record| record.value.is_some()));
    records.sort_by_key(|record| record.key);
    records.dedup_by_key(|record| record.key);
    let mut union = Records::with_capacity(records.len(), records.iter().map(Record::packed_len).sum());
    records.into_iter().for_each(|record| _ = union.push(record));
    union
}

/// Bug 793.
#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::leaves::past::History;
    use crate::storage::segment::PartsRead;
    use crate::storage::{DiskRequest, StoreWrite};
    use crate::{Index, Time};

    const LAYERS: usize = 144;
    const CACHE_BYTES: usize = 1 << 20;

    /// Reads `keys` at `revision`, from the past of a large record that was overwritten at each revision from 11 on. Returns the
    /// revisions of what it finds, and how many reads the disk has made.
    fn read(keys: Fences, revision: u64) -> (Vec<u64>, usize) {
        let (mut pages, mut cache) = (Pages::default(), Cache::new(CACHE_BYTES));
        let layer_until = |until| {
            let (mut leaf, until) = (Leaf::empty(), Revision(10 + until as u64));
            leaf.write(Record { revision: until, ..Record::new(b"key", Some(&[7; 60_000])) });
            leaf.save(Index::FOUNDING, &mut pages);
            let records = Stored::Pages(leaf.uncached());
            Layer { keys: Fences::all(), until, is_whole: false, is_loose: false, records }
        };
        let history = History { layers: (0..LAYERS).rev().map(layer_until).collect(), ..History::default() };
        let DiskRequest::Store(stored) = pages.submit(StoreWrite::default()) else { panic!("it is a write") };
        pages.handle_stored();
        let (past, present, mut reads) =
            (Past(Some(history.into())), PagePart { fences: keys, records: Arc::default() }, 0);
        loop {
            let point = Point::At(&present.fences.low);
            if let Ok(part) = past.part_at(Revision(revision), &present, point, 0, &mut pages, &mut cache) {
                return (part.records.iter().map(|record| record.revision.0).collect(), reads);
            }
            cache.trim(|_, _| None);
            assert!(
                cache.bytes() <= CACHE_BYTES && reads < 10 * LAYERS,
                "the read does not fit into the cache"
            );
            let mut asked = Vec::new();
            pages.poll(usize::MAX, |request| asked.push(request));
            for request in asked {
                let DiskRequest::ReadParts(id, _) = request else { panic!("{request:?}") };
                let (_, records) = stored.pages.iter().find(|(page, _)| *page == id).unwrap();
                pages.handle_parts(Time::ZERO, id, PartsRead::of(vec![PagePart::whole(records.clone())]));
                reads += 1;
            }
        }
    }

    #[test]
    fn a_lookup_reads_only_the_layers_up_to_the_first_that_has_its_key() {
        let key = Fences::new(b"key", Some(&Key::after(b"key")));
        assert_eq!(read(key.clone(), 10), (vec![10], LAYERS_AT_ONCE));
        assert_eq!(read(key, 9), (vec![], LAYERS_AT_ONCE));
    }

    #[test]
    fn a_scan_reads_each_layer_once_though_the_cache_holds_few_of_them() {
        assert_eq!(read(Fences::all(), 10), (vec![10], LAYERS));
    }
}
