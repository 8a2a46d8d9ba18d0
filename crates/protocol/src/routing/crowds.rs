//! Clients' searches, by the group that each is trying to reach.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::GroupId;

use crate::query::SearchId;

/// `None` stands for the searches that have had no lead yet.
#[derive(Default)]
pub struct Crowds {
    by_group: BTreeMap<Option<GroupId>, BTreeSet<SearchId>>,
    groups: BTreeMap<SearchId, Option<GroupId>>,
}

impl Crowds {
    pub fn place(&mut self, search: SearchId, group: Option<GroupId>) {
        if self.groups.get(&search) != Some(&group) {
            self.remove(search);
            self.groups.insert(search, group);
            self.by_group.entry(group).or_default().insert(search);
        }
    }

    pub fn remove(&mut self, search: SearchId) {
        let Some(group) = self.groups.remove(&search) else { return };
        let crowd = self.by_group.get_mut(&group).expect("each search is in its group's crowd");
        crowd.remove(&search);
        if crowd.is_empty() {
            self.by_group.remove(&group);
        }
    }

    pub fn len(&self) -> usize {
        self.groups.len()
    }

    pub fn size_of(&self, group: Option<GroupId>) -> usize {
        self.by_group.get(&group).map_or(0, BTreeSet::len)
    }

    /// Returns the searches of the group that has the most, oldest first.
    pub fn largest(&self) -> Option<&BTreeSet<SearchId>> {
        self.by_group.values().max_by_key(|crowd| crowd.len())
    }
}
