//! What the roster remembers so that no record which a recovery did not read is destroyed.
//!
//! A member of a lost group may return at any time, with writes that no survivor had. So the roster keeps for good how
//! far the log of each lost group was salvaged. A replica that goes further is *unsalvaged*: it stays on its disk, halted,
//! until an operator saves or discards it.
//!
//! A replica that goes no further may still have the last copy of some leaves, if the group that had them next was lost
//! too. So the roster also keeps the keys for which a recovery found no leaf at all.

use std::collections::BTreeMap;

use rightlink_tree::{Fences, GroupId, RangeSet, Version};
use rightlink_wire::Address;
use serde::{Deserialize, Serialize};

use crate::MachineId;
use crate::base::raft::Position;
use crate::roster::{Ranges, Roster};

/// Every amendment carries them all. A machine that finds no place keeps its data all the same.
const MAX_KEEPERS: usize = 256;
/// For the same reason, the oldest lists of keys that were not found are joined beyond so many.
const MAX_UNFOUND_LISTS: usize = 3;

/// What may be left of lost groups, and where.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Remains {
    /// Every group that was ever lost, with how far its log was read once some run has said so.
    salvaged: BTreeMap<GroupId, Option<Position>>,
    keepers: BTreeMap<MachineId, Address>,
    /// The keys for which a run found no leaf, by the version of the empty leaves that it made for them.
    unfound: BTreeMap<Version, Ranges>,
}

impl Remains {
    pub fn note_lost(&mut self, groups: &[GroupId]) {
        groups.iter().for_each(|&group| _ = self.salvaged.entry(group).or_default());
    }

    /// A run fills only the gaps that earlier runs left. So a log has been read whole only as far as the oldest from
    /// which any run took leaves.
    pub fn note_salvage(&mut self, read: BTreeMap<GroupId, Position>) {
        for (group, position) in read {
            if let Some(salvaged) = self.salvaged.get_mut(&group) {
                *salvaged = Some(salvaged.map_or(position, |earlier| earlier.min(position)));
            }
        }
    }

    /// Whether some run has said how far it reads the group's log.
    pub fn was_read(&self, group: GroupId) -> bool {
        self.salvaged.get(&group).is_some_and(Option::is_some)
    }

    pub fn note_unfound(&mut self, replaced_at: Version, ranges: Ranges) {
        self.unfound.insert(replaced_at, ranges);
        if self.unfound.len() > MAX_UNFOUND_LISTS {
            let (_, oldest) = self.unfound.pop_first().expect("there are several");
            let next = self.unfound.values_mut().next().expect("there are several");
            let mut both = RangeSet::default();
            oldest.list.iter().chain(&next.list).for_each(|keys| both.insert(keys));
            *next = Ranges::covering(both.iter().collect());
        }
    }

    pub fn forget_keepers(&mut self, is_gone: impl Fn(MachineId, &Address) -> bool) {
        self.keepers.retain(|&machine, address| !is_gone(machine, address));
    }
}

impl Roster {
    /// How far the log of a lost group was salvaged. `None` for a group that is live, or that handed over all its nodes.
    pub fn salvaged_up_to(&self, group: GroupId) -> Option<Position> {
        let salvaged = self.recoveries.remains.salvaged.get(&group).map(|read| read.unwrap_or_default());
        salvaged.or_else(|| self.has_overlooked_group(group).then(Position::default))
    }

    /// The keys for which some recovery found no leaf. A leaf there with a lower version is one that it did not find.
    pub fn unfound(&self) -> impl Iterator<Item = (&Fences, Version)> {
        let lists = self.recoveries.remains.unfound.iter();
        lists.flat_map(|(&version, ranges)| ranges.list.iter().map(move |keys| (keys, version)))
    }

    /// Whether this edition reflects a run's note that it reads these logs so far.
    pub fn has_noted_salvage(&self, read: &BTreeMap<GroupId, Position>) -> bool {
        let salvaged = |group| self.recoveries.remains.salvaged.get(group).copied().flatten();
        read.iter().all(|(group, position)| salvaged(group).is_some_and(|noted| noted <= *position))
    }

    /// Whether a quorum is known to have synced the removal of every lost group. A run notes its salvage only after that.
    pub fn has_recorded_losses(&self) -> bool {
        self.recovery().is_none_or(|recovery| {
            !self.is_claim()
                && !self.is_unfinished_fork()
                && !recovery.lost.is_empty()
                && recovery.lost.iter().all(|&group| self.recoveries.remains.was_read(group))
        })
    }

    /// The machines that are not in the cluster and have not erased their disks, because they may have the last copy
    /// of some records. They were drained, or a recovery overlooked them.
    pub fn keepers(&self) -> &BTreeMap<MachineId, Address> {
        &self.recoveries.remains.keepers
    }

    /// Whether the machine could be listed among the [keepers](Roster::keepers), and is not.
    pub fn lacks_keeper(&self, machine: MachineId, address: &Address) -> bool {
        self.has_removed_machine(machine)
            && !self.keepers().contains_key(&machine)
            && self.keepers().len() < MAX_KEEPERS
            && self.machine_at(address).is_none()
    }

    pub(crate) fn note_keeper(&mut self, machine: MachineId, address: Address) {
        if self.lacks_keeper(machine, &address) {
            self.add_keeper(machine, address);
        }
    }

    /// Lists a removed machine among the keepers. An operator's tool does so in its own copy when it meets one.
    pub fn add_keeper(&mut self, machine: MachineId, address: Address) {
        self.recoveries.remains.keepers.insert(machine, address);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_keys_that_were_not_found_are_forgotten_after_many_recoveries() {
        let (mut remains, keys) = (Remains::default(), |run: u8| Fences::new(&[run], Some(&[run, 1])));
        for run in 1..10 {
            remains.note_unfound(Version(run.into()), Ranges::covering(vec![keys(run)]));
        }
        assert_eq!(remains.unfound.len(), MAX_UNFOUND_LISTS);
        for run in 1..10 {
            assert!(
                remains.unfound.range(Version(run.into())..).any(|(_, ranges)| ranges.encloses(&keys(run)))
            );
        }
    }
}
