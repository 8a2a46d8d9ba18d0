//! The change feed, judged by the copy that its reader keeps.
//!
//! Once a page has been applied, the copy of the keys that it covers must be what a scan would have found while the page was
//! under way. So it goes into the history as that scan, and a change that the feed has missed shows as a stale read or a lost write.

use std::collections::BTreeMap;

use rightlink_tree::{Fences, High, Key, Revision, RowsBuilder};
use rightlink_wire::{AtSnapshot, ChangePage, Op, Outcome, Page, Scan, Snapshot};

use crate::{Ending, History, Timing};

/// The records that a reader has been given.
#[derive(Default)]
pub struct FeedCopy {
    records: BTreeMap<Key, Vec<u8>>,
    /// The last of each key, even if it has been deleted since.
    revisions: BTreeMap<Key, Revision>,
}

impl FeedCopy {
    pub fn records(&self) -> &BTreeMap<Key, Vec<u8>> {
        &self.records
    }

    /// Applies a page. Fails if a key's revision goes backward, or comes again outside a range that is replaced.
    pub fn apply(&mut self, page: &ChangePage) -> Result<(), String> {
        for keys in &page.replaced {
            for key in self.within(keys).map(|(key, _)| key.clone()).collect::<Vec<_>>() {
                self.records.remove(&key);
            }
        }
        for (key, value, revision) in page.entries() {
            let was_kept = self.records.insert(key.into(), value.into()).is_some();
            let before = self.revisions.insert(key.into(), revision);
            if before > Some(revision) || (was_kept && before == Some(revision)) {
                return Err(format!("a feed gave {:?} at {revision} after {before:?}", Key::from(key)));
            }
        }
        Ok(())
    }

    fn within<'a>(&'a self, keys: &'a Fences) -> impl Iterator<Item = (&'a Key, &'a Vec<u8>)> {
        self.records.range::<Key, _>(&keys.low..).take_while(|(key, _)| keys.high.is_above(key))
    }
}

impl History {
    /// Adds what `copy` holds of `keys`, just after a page that covered them and had this `timing`. A feed does not report
    /// expiry, so the copy says nothing of a record in it that may have expired.
    pub fn record_copy(&mut self, timing: Timing, copy: &FeedCopy, keys: &Fences) {
        for (scan, page) in self.scans_like(copy, keys) {
            self.record_each_key(timing, &scan, Ending::Ok(&page));
        }
    }

    /// Adds a copy that a feed has brought up to this snapshot, which must have no gaps.
    pub fn record_copy_at(&mut self, timing: Timing, copy: &FeedCopy, snapshot: &Snapshot) {
        for (op, page) in self.scans_like(copy, &snapshot.keys) {
            let read = AtSnapshot { snapshot: snapshot.id, op, wants_differences: false };
            self.record(timing, &Op::AtSnapshot(Box::new(read)), Ending::Ok(&page));
        }
    }

    /// Returns scans, with their answers, that say what the copy does of `keys`.
    fn scans_like(&self, copy: &FeedCopy, keys: &Fences) -> Vec<(Op, Outcome)> {
        let (mut low, mut rows, mut pages) = (keys.low.clone(), RowsBuilder::default(), Vec::new());
        for (key, value) in copy.within(keys) {
            let may_expire = self.may_expire(key);
            if may_expire || rows.rows() == Scan::MAX_ROWS as usize {
                pages.push((Fences { low, high: High::Key(key.clone()) }, std::mem::take(&mut rows)));
                low = if may_expire { Key::after(key) } else { key.clone() };
            }
            if !may_expire {
                rows.push(key, value);
            }
        }
        pages.push((Fences { low, high: keys.high.clone() }, rows));
        let scan = |(keys, rows): (Fences, RowsBuilder)| {
            (Op::Scan(Scan::of(&keys)), Outcome::Page(Page { rows: rows.finish(), cursor: None }))
        };
        pages.into_iter().filter(|(keys, _)| !keys.is_empty()).map(scan).collect()
    }
}
