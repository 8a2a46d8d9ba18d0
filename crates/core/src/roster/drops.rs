//! Dropping a table so that its name can be used again.
//!
//! A machine that has missed a drop takes the name for the old table, and so may its group's leader. So each group logs
//! [which tables have been dropped](DroppedTables), and reports that. Until all have, the name stays taken. It needs format 11.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rightlink_tree::GroupId;
use rightlink_wire::TableId;
use serde::{Deserialize, Serialize};

use super::Roster;
use crate::Format;

/// The numbers of all the tables that one edition of the roster has dropped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DroppedTables {
    pub edition: u64,
    pub numbers: Vec<Range<u32>>,
}

/// A drop that some groups have yet to report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingDrop {
    pub name: String,
    pub awaited: BTreeSet<GroupId>,
}

pub(super) type PendingDrops = BTreeMap<TableId, PendingDrop>;

impl DroppedTables {
    #[inline]
    pub fn contains(&self, id: TableId) -> bool {
        self.numbers.iter().any(|numbers| numbers.contains(&id.number()))
    }
}

impl Roster {
    pub fn dropped_tables(&self) -> DroppedTables {
        DroppedTables { edition: self.edition, numbers: self.tables().dropped_numbers() }
    }

    pub fn pending_drops(&self) -> impl Iterator<Item = (TableId, &PendingDrop)> {
        self.ext.pending_drops.iter().map(|(&id, pending)| (id, pending))
    }

    /// Returns the drop that keeps this name from being used, if there is one.
    pub fn pending_drop_of(&self, name: &str) -> Option<&PendingDrop> {
        self.ext.pending_drops.values().find(|pending| pending.name == name)
    }

    /// A group that is founded later has a leader that knows of the drop before it takes any keys.
    pub(super) fn await_drop(&mut self, id: TableId, name: String) {
        if self.format() >= Format::V11 && !crate::planted!(NameIsFreeAtOnce) {
            let awaited = self.tree_groups().map(|(group, _)| group).collect();
            self.ext.pending_drops.insert(id, PendingDrop { name, awaited });
        }
    }

    pub(super) fn note_drop_logged(&mut self, group: GroupId, id: TableId) {
        self.ext.pending_drops.entry(id).and_modify(|pending| _ = pending.awaited.remove(&group));
    }

    /// Frees the names for which no listed group is awaited.
    pub(super) fn finish_drops(&mut self) {
        self.ext.pending_drops.retain(|_, pending| {
            pending.awaited.retain(|group| self.groups.contains_key(group));
            !pending.awaited.is_empty()
        });
    }
}
