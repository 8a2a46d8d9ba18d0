//! Reads at a snapshot.
//!
//! A snapshot has every write that ended before it was asked for, and none that began after it was given. So a read at it goes into the
//! history as if it had been made while the snapshot was being opened. It must also agree with every other read at that snapshot,
//! and each partition of the bank must add up, however many reads it took.

use std::collections::BTreeMap;

use rightlink_tree::{Fences, Key, RangeSet, RowsBuilder};
use rightlink_wire::{
    AtSnapshot, Difference, Op, Outcome, Page, Scan, Snapshot, SnapshotId, SnapshotWish, Snapshots, Wanted,
    partition_keys,
};

use crate::bank::unbalanced;
use crate::{Ending, History, Timing};

/// What has been read at each snapshot that was opened.
pub(crate) type Views = BTreeMap<SnapshotId, View>;

pub(crate) struct View {
    snapshot: Snapshot,
    opening: Timing,
    /// Some read has spoken for these keys, and `records` has all that it found there.
    known: RangeSet,
    records: BTreeMap<Key, Vec<u8>>,
    /// The partitions of the [bank](crate::bank) that the last read has completed, and that do not add up.
    unbalanced: Vec<Fences>,
}

impl History {
    pub(crate) fn record_opening(&mut self, opening: Timing, request: &Snapshots, outcome: &Outcome) {
        if let (SnapshotWish::Open(_), Outcome::Snapshots(opened)) = (request.wish, outcome) {
            for snapshot in opened.iter().map(|open| open.snapshot.clone()) {
                let (known, records, unbalanced) = Default::default();
                self.snapshots.insert(snapshot.id, View { snapshot, opening, known, records, unbalanced });
            }
        }
    }

    /// Says what is wrong with the answer, if that is plain already. A count, and what a page of differences leaves out, are judged
    /// only where scans have shown all that the snapshot has.
    pub(crate) fn record_at_snapshot(
        &mut self,
        timing: Timing,
        read: &AtSnapshot,
        outcome: &Outcome,
    ) -> Result<(), &'static str> {
        let view = self.snapshots.get_mut(&read.snapshot).ok_or("no such snapshot was given")?;
        let opening = Timing { client: timing.client, ..view.opening };
        match (&read.op, outcome) {
            (Op::Get { key } | Op::Lookup { key }, Outcome::Value(None)) => view.learn(&only(key), [])?,
            (
                Op::Get { key } | Op::Lookup { key },
                Outcome::Value(Some(value)) | Outcome::Found { value, .. },
            ) => view.learn(&only(key), [(&key[..], &value[..])])?,
            (Op::Scan(scan), Outcome::Page(page)) if read.wants_differences => {
                let present = view.apply_differences(scan, page)?;
                present.iter().for_each(|(op, outcome)| self.record(timing, op, Ending::Ok(outcome)));
                return Ok(());
            }
            (Op::Scan(scan), Outcome::Page(page)) => view.learn(&covered(scan, page), page.rows.iter())?,
            (Op::Summary(summary), Outcome::Summary(page)) if matches!(summary.wanted, Wanted::Counts(_)) => {
                let keys = Fences::new(&summary.from, page.end.as_deref().or(summary.to.as_deref()));
                let count: u64 = page.counts.iter().map(|(_, records)| records).sum();
                if view.known.encloses(&keys) && view.within(&keys).count() as u64 != count {
                    return Err("the count differs from what scans at the same snapshot have found");
                }
            }
            _ => {}
        }
        let unbalanced = std::mem::take(&mut view.unbalanced);
        self.atomics.unbalanced.extend(unbalanced.into_iter().map(|partition| (partition, timing)));
        self.record(opening, &read.op, Ending::Ok(outcome));
        Ok(())
    }
}

impl View {
    fn within<'a>(&'a self, keys: &'a Fences) -> impl Iterator<Item = (&'a Key, &'a Vec<u8>)> {
        self.records.range::<Key, _>(&keys.low..).take_while(|(key, _)| keys.high.is_above(key))
    }

    /// Takes all the records that a read has found among `keys`.
    fn learn<'a>(
        &mut self,
        keys: &Fences,
        rows: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Result<(), &'static str> {
        if keys.is_empty() {
            return Ok(());
        }
        if self.snapshot.gaps.iter().any(|gap| gap.overlaps(keys)) {
            return Err("keys were read that the snapshot has named as a gap");
        }
        let found =
            BTreeMap::from_iter(rows.into_iter().map(|(key, value)| (Key::from(key), value.to_vec())));
        let was_known = |(key, _): &(&Key, _)| self.known.encloses(&only(key));
        if found.iter().filter(was_known).ne(self.within(keys)) {
            return Err("the answer differs from an earlier one at the same snapshot");
        }
        self.known.insert(keys);
        self.records.extend(found);
        let low = partition_keys(&keys.low).map_or(keys.low.clone(), |first| first.low);
        let high =
            keys.high.key().and_then(|key| partition_keys(key)).map_or(keys.high.clone(), |last| last.high);
        let touched = Fences { low, high };
        let uneven = unbalanced(&touched, self.within(&touched).map(|(key, value)| (&key[..], &value[..])));
        self.unbalanced.extend(uneven.into_iter().filter(|partition| self.known.encloses(partition)));
        Ok(())
    }

    /// Returns the plain reads that a page of differences stands for.
    fn apply_differences(&mut self, scan: &Scan, page: &Page) -> Result<Vec<(Op, Outcome)>, &'static str> {
        let keys = covered(scan, page);
        let mut present =
            BTreeMap::from_iter(self.within(&keys).map(|(key, value)| (key.clone(), value.clone())));
        let mut reads = Vec::new();
        for (key, packed) in page.rows.iter() {
            let Difference { then, now } = Difference::unpack(packed).ok_or("a difference is malformed")?;
            self.learn(&only(key), then.map(|value| (key, value)))?;
            let now = now.map(|(value, _)| value.to_vec());
            reads.push((Op::Get { key: key.to_vec().into() }, Outcome::Value(now.clone().map(Into::into))));
            present.remove(&Key::from(key));
            present.extend(now.map(|value| (key.into(), value)));
        }
        if !keys.is_empty() && self.known.encloses(&keys) && present.len() <= Scan::MAX_ROWS as usize {
            let mut rows = RowsBuilder::default();
            present.iter().for_each(|(key, value)| rows.push(key, value));
            reads =
                vec![(Op::Scan(Scan::of(&keys)), Outcome::Page(Page { rows: rows.finish(), cursor: None }))];
        }
        Ok(reads)
    }
}

fn only(key: &[u8]) -> Fences {
    Fences::new(key, Some(&Key::after(key)))
}

/// Returns the keys for which a page speaks.
fn covered(scan: &Scan, page: &Page) -> Fences {
    match page.cursor.as_deref() {
        cursor if scan.reverse => Fences::new(cursor.unwrap_or(&scan.from), scan.to.as_deref()),
        cursor => Fences::new(&scan.from, cursor.or(scan.to.as_deref())),
    }
}
