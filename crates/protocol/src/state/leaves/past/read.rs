//! Putting together what a leaf held at a revision.

use std::sync::Arc;

use rightlink_tree::{Fences, Key, Point, Record, Records, Revision};

use super::{Past, Stored};
use crate::base::planted::planted;
use crate::persist::{Cache, Pages, Unread};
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
            let (records, bytes) = (leaf.size().records, leaf.size().bytes);
            let share = Share { records: rows.min(records * AHEAD_BYTES / bytes.max(1)), of: records };
            match leaf.read_part(&layer.keys, point, ReadAhead { share, until: None }, pages, cache) {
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
#[test]
fn a_lookup_reads_only_the_layers_up_to_the_first_that_has_its_key() {
    use super::{History, Layer};
    use crate::state::Leaf;
    use crate::storage::segment::PartsRead;
    use crate::storage::{DiskRequest, StoreWrite};
    use crate::{Index, Time};

    let (mut pages, mut cache) = (Pages::default(), Cache::new(1 << 20));
    let layer_until = |until| {
        let mut leaf = Leaf::empty();
        leaf.write(Record { revision: Revision(until), ..Record::new(b"key", Some(b"value")) });
        leaf.save(Index::FOUNDING, &mut pages);
        let records = Stored::Pages(leaf.uncached());
        Layer { keys: Fences::all(), until: Revision(until), is_whole: false, is_loose: false, records }
    };
    let past = Past(Some(Arc::new(History {
        layers: (10..154).rev().map(layer_until).collect(),
        ..History::default()
    })));
    let DiskRequest::Store(stored) = pages.submit(StoreWrite::default()) else { panic!("it is a write") };
    pages.handle_stored();
    let present =
        PagePart { fences: Fences::new(b"key", Some(&Key::after(b"key"))), records: Arc::default() };
    // The key has a record at the one revision, and has yet to be written at the other.
    for (revision, expected) in [(10, Some(Revision(10))), (9, None)] {
        let mut reads = Vec::new();
        let part = loop {
            if let Ok(part) =
                past.part_at(Revision(revision), &present, Point::At(b"key"), 0, &mut pages, &mut cache)
            {
                break part;
            }
            let before = reads.len();
            pages.poll(usize::MAX, |request| {
                if let DiskRequest::ReadParts(page, _) = request {
                    reads.push(page)
                }
            });
            for (page, records) in stored.pages.iter().filter(|(page, _)| reads[before..].contains(page)) {
                pages.handle_parts(Time::ZERO, *page, PartsRead::of(vec![PagePart::whole(records.clone())]));
            }
        };
        assert_eq!(part.records.get(b"key").map(|record| record.revision), expected);
        assert!(reads.len() <= LAYERS_AT_ONCE, "{} layers were read", reads.len());
    }
}
