//! Putting together what several replicas can still read of one leaf.
//!
//! Each page holds the changes of some span of the group's log, and the replicas end their pages at different entries.
//! A write is known to be the latest to its key if sound pages, of any replicas, cover the whole log since it. Beneath
//! the last gap, a damaged page may have replaced or deleted any record.

use rightlink_tree::{Fences, Records};

use crate::Index;
use crate::admin::recovery::{Delta, SoundPart};

pub struct SoundParts {
    changed_at: Index,
    /// Together they cover the log up to `changed_at` with no gap.
    certain: Vec<Delta>,
    doubtful: Vec<Delta>,
}

impl SoundParts {
    /// Takes what current replicas have applied, each with the entry that last changed its leaf.
    pub fn of_holders(parts: Vec<(Index, SoundPart)>) -> Option<SoundParts> {
        let changed_at = parts.iter().map(|(changed_at, _)| *changed_at).max()?;
        let merged_at = parts.iter().map(|(_, part)| part.merged_at).max()?;
        let (mut deltas, mut doubtful) = (Vec::new(), Vec::new());
        for (changed_at, part) in parts {
            // A replica that has yet to apply a merge may still have records of the neighbour that was emptied.
            if changed_at < merged_at { &mut doubtful } else { &mut deltas }.extend(part.deltas);
        }
        deltas.sort_by_key(|delta| delta.up_to);
        let (mut certain, mut covered_after) = (Vec::new(), Some(changed_at));
        while let Some(delta) = deltas.pop_if(|delta| Some(delta.up_to) >= covered_after) {
            covered_after = covered_after.min(delta.after);
            certain.push(delta);
        }
        doubtful.extend(deltas);
        Some(SoundParts { changed_at, certain, doubtful })
    }

    /// A laggard's copy proves nothing, since the end of its log may never have been committed.
    pub fn add_older_copy(&mut self, part: SoundPart) {
        self.doubtful.extend(part.deltas);
    }

    pub fn changed_at(&self) -> Index {
        self.changed_at
    }

    /// Whether no write to the leaf is missing.
    pub fn are_complete(&self) -> bool {
        self.certain.iter().any(|delta| delta.after.is_none())
    }

    /// Returns the records that are known to be the latest, and the newest that can be read of the other keys.
    pub fn records_within(&self, keys: &Fences) -> (Records, Records) {
        let mut doubtful =
            if self.are_complete() { Records::default() } else { replay(&self.doubtful, keys) };
        let superseded = self.certain.iter().flat_map(|delta| delta.changes.within(keys));
        superseded.for_each(|change| doubtful.remove(change.key));
        (replay(&self.certain, keys), doubtful)
    }
}

/// Applies the deltas in the order of the log.
fn replay(deltas: &[Delta], keys: &Fences) -> Records {
    let mut deltas: Vec<_> = deltas.iter().collect();
    deltas.sort_by_key(|delta| delta.up_to);
    let mut records = Records::default();
    for delta in deltas {
        if delta.after.is_none() {
            records = Records::default();
        }
        delta.changes.within(keys).for_each(|change| records.apply(change));
    }
    records
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use fastrand::Rng;
    use rightlink_tree::Record;

    use super::*;
    use crate::Time;
    use crate::persist::Pages;
    use crate::state::Leaf;
    use crate::storage::{DiskRequest, PageId, StoreWrite};

    const KEYS: u8 = 8;

    /// A replica of one leaf, which it never reads back. So each save adds a page.
    struct Replica {
        leaf: Leaf,
        pages: Pages,
        changed_at: Index,
        /// The last entry in each of its pages and their contents, oldest first.
        stack: Vec<(Index, PageId, Records)>,
    }

    impl Replica {
        /// Applies some of the `log`, whose puts have their own index for a value, and saves the leaf now and then.
        fn after(log: &[(u8, bool)], rng: &mut Rng) -> Replica {
            let (mut leaf, mut pages, mut stack) = (Leaf::empty(), Pages::default(), Vec::new());
            for (at, &(key, is_put)) in (1..).zip(log) {
                leaf.write(Record::new(&[key], is_put.then_some(&[at])));
                if rng.u8(..3) == 0 {
                    leaf.save(Index(at.into()), &mut pages);
                    leaf = leaf.uncached();
                    let DiskRequest::Store(write) = pages.submit(StoreWrite::default()) else {
                        unreachable!()
                    };
                    pages.handle_stored();
                    stack.extend(
                        write.pages.iter().map(|(id, page)| (Index(at.into()), *id, (**page).clone())),
                    );
                }
            }
            Replica { leaf, pages, changed_at: Index(log.len() as u64), stack }
        }
    }

    /// The first replica can read every change to its own leaf since entry 1, but the delete was not one of them.
    #[test]
    fn a_record_of_a_neighbour_that_has_since_been_emptied_and_absorbed_is_not_certain() {
        let (mut pages, mut merged, mut neighbour) = (Pages::default(), Leaf::empty(), Leaf::empty());
        merged.write(Record::new(b"a", Some(b"")));
        merged.save(Index(1), &mut pages);
        neighbour.write(Record::new(b"b", Some(b"deleted by entry 3")));
        merged.note_merge(Index(4));
        merged.pages().for_each(|page| _ = pages.handle_read(Time::ZERO, page, None));
        let keys = Fences::new(b"b", None);
        let parts = [(Index(4), merged.uncached()), (Index(2), neighbour)]
            .map(|(changed_at, leaf)| (changed_at, leaf.sound_part(&keys, changed_at, &mut pages).unwrap()));
        let (certain, _) = SoundParts::of_holders(parts.into()).unwrap().records_within(&keys);
        assert!(certain.is_empty());
    }

    #[test]
    fn only_latest_writes_are_certain_and_no_later_write_can_be_read_than_a_doubtful_one() {
        let mut doubtful_records = 0;
        for seed in 0..5000 {
            let mut rng = Rng::with_seed(seed);
            let log: Vec<_> = (0..rng.usize(4..30)).map(|_| (rng.u8(..KEYS), rng.u8(..4) > 0)).collect();
            // The entries that lie in a sound page of some replica, or in none of its pages.
            let (mut parts, mut is_covered) = (Vec::new(), vec![false; log.len()]);
            // The latest entry of each key that lies in such a page, and that no later write in that page has replaced.
            let mut readable = BTreeMap::new();
            for behind in [0, rng.usize(..2), rng.usize(..4)] {
                let Replica { leaf, mut pages, changed_at, stack } =
                    Replica::after(&log[..log.len() - behind], &mut rng);
                let mut sound = vec![true; changed_at.0 as usize];
                let mut from = 0;
                for (up_to, id, records) in stack {
                    let records = rng.bool().then_some(records);
                    sound[from..up_to.0 as usize].fill(records.is_some());
                    from = up_to.0 as usize;
                    pages.handle_read(Time::ZERO, id, records);
                }
                for entry in (0..sound.len()).filter(|&entry| sound[entry]) {
                    is_covered[entry] = true;
                    readable.entry(log[entry].0).and_modify(|last| *last = entry.max(*last)).or_insert(entry);
                }
                parts.push((changed_at, leaf.sound_part(&Fences::all(), changed_at, &mut pages).unwrap()));
            }
            let (certain, doubtful) = SoundParts::of_holders(parts).unwrap().records_within(&Fences::all());
            doubtful_records += doubtful.len();
            let entry_in = |records: &Records, key| Some(usize::from(records.get(&[key])?.value?[0]) - 1);
            for key in 0..KEYS {
                let (certain, doubtful) = (entry_in(&certain, key), entry_in(&doubtful, key));
                let latest = log.iter().rposition(|&(other, _)| other == key).filter(|&entry| log[entry].1);
                assert!(certain.is_none() || (certain == latest && doubtful.is_none()), "seed {seed}");
                let newest = readable.get(&key).copied().filter(|&entry| log[entry].1);
                assert_eq!(certain.or(doubtful), newest, "seed {seed}");
                if latest.is_some_and(|entry| is_covered[entry..].iter().all(|&covered| covered)) {
                    assert_eq!(certain, latest, "seed {seed}");
                }
            }
        }
        assert!(doubtful_records > 1000);
    }
}
