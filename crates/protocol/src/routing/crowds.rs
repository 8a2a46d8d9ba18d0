//! Clients' searches, by the group that each is trying to reach.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::GroupId;

use crate::message::query::SearchId;

/// `None` stands for the searches that have had no lead yet.
#[derive(Default)]
pub struct Crowds {
    by_group: BTreeMap<Option<GroupId>, Crowd>,
    /// The group of each search, and the size of its value.
    groups: BTreeMap<SearchId, (Option<GroupId>, usize)>,
    value_bytes: usize,
}

#[derive(Default)]
struct Crowd {
    searches: BTreeSet<SearchId>,
    value_bytes: usize,
}

impl Crowds {
    pub fn place(&mut self, search: SearchId, group: Option<GroupId>, value_bytes: usize) {
        if self.groups.get(&search) != Some(&(group, value_bytes)) {
            self.remove(search);
            self.groups.insert(search, (group, value_bytes));
            let crowd = self.by_group.entry(group).or_default();
            crowd.searches.insert(search);
            crowd.value_bytes += value_bytes;
            self.value_bytes += value_bytes;
        }
    }

    pub fn remove(&mut self, search: SearchId) {
        let Some((group, value_bytes)) = self.groups.remove(&search) else { return };
        let crowd = self.by_group.get_mut(&group).expect("each search is in its group's crowd");
        crowd.searches.remove(&search);
        crowd.value_bytes -= value_bytes;
        self.value_bytes -= value_bytes;
        if crowd.searches.is_empty() {
            self.by_group.remove(&group);
        }
    }

    /// The size of the values that all the searches carry.
    pub fn value_bytes(&self) -> usize {
        self.value_bytes
    }

    pub fn value_bytes_of(&self, group: Option<GroupId>) -> usize {
        self.by_group.get(&group).map_or(0, |crowd| crowd.value_bytes)
    }

    pub fn len(&self) -> usize {
        self.groups.len()
    }

    pub fn size_of(&self, group: Option<GroupId>) -> usize {
        self.by_group.get(&group).map_or(0, |crowd| crowd.searches.len())
    }

    /// Returns the searches of the group that has the most, oldest first.
    pub fn largest(&self) -> Option<&BTreeSet<SearchId>> {
        self.by_group.values().map(|crowd| &crowd.searches).max_by_key(|searches| searches.len())
    }
}
