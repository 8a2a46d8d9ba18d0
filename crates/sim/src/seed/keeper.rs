//! A copy that keeps what has expired, and drops only what users delete, as a backup does.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_protocol::{Retention, TimeOfDay};
use rightlink_tree::{Fences, Key};
use rightlink_wire::ChangePage;

#[derive(Default)]
pub struct Keeper {
    pub records: BTreeMap<Key, Vec<u8>>,
    /// Whether a group has said that it has forgotten changes which this copy lacks.
    pub is_inexact: bool,
    /// Those of its keys that were reported as expired.
    expired: BTreeSet<Key>,
}

impl Keeper {
    pub fn has_expired(&self, key: &Key) -> bool {
        self.expired.contains(key)
    }

    pub fn apply(&mut self, page: &ChangePage) {
        let removals = page.removals.as_ref().expect("every group that serves says why records have gone");
        self.is_inexact |= removals.forgotten.is_some_and(|forgotten| forgotten.changes);
        let is_dated = |key: &Key| Retention::is_dated_before(key, TimeOfDay(removals.expired_before));
        let expired = self.keys_in(&removals.expired);
        self.expired.extend(expired.into_iter().filter(is_dated));
        let mut gone = self.keys_in(&page.replaced);
        gone.retain(|key| removals.replaces_only_deleted || !self.expired.contains(key));
        for key in gone.into_iter().chain(self.keys_in(&removals.deleted)) {
            self.records.remove(&key);
            self.expired.remove(&key);
        }
        for (key, value, _) in page.entries() {
            self.expired.remove(&Key::from(key));
            self.records.insert(key.into(), value.into());
        }
    }

    fn keys_in(&self, ranges: &[Fences]) -> Vec<Key> {
        let keys = ranges.iter().flat_map(|range| {
            self.records
                .range::<Key, _>(&range.low..)
                .map(|(key, _)| key)
                .take_while(|key| range.contains(key))
        });
        keys.cloned().collect()
    }
}
