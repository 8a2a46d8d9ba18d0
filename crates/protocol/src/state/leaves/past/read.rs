//! Putting together what a leaf held at a revision.

use std::sync::Arc;

use rightlink_tree::{Fences, Point, Record, Records, Revision};

use super::{Past, Stored};
use crate::base::planted::planted;
use crate::persist::{Cache, Pages, Unread};
use crate::storage::segment::{PagePart, ReadAhead, Share};

/// The most that a scan has read of a layer before it comes to it.
const AHEAD_BYTES: usize = 256 << 10;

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
            (present.fences.clone(), vec![present.records.clone()], None);
        let mut narrow = |to: &Fences| fences = fences.intersect(to).expect("both cover the point");
        for layer in self.layers().iter().filter(|layer| layer.until >= revision || planted!(StaleLayerShows))
        {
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
            // All the reads are begun before any is waited for.
            match leaf.read_part(&layer.keys, point, ReadAhead { share, until: None }, pages, cache) {
                Ok(part) => {
                    narrow(&part.fences);
                    sources.push(part.records);
                }
                Err(miss) => unread = Some(miss),
            }
        }
        unread.map_or(Ok(()), Err)?;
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
