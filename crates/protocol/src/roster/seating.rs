//! Which machine takes a seat in a group.
//!
//! Three things are wanted, in this order: members in different zones; the same number of seats on every
//! machine; and few pairs of machines that share a group, since two failures stop a range only in such a pair.

use std::collections::BTreeMap;

use rightlink_tree::GroupId;

use super::Roster;
use crate::MachineId;

/// Who sits where, and with whom. The roster's own group holds no data and is not counted.
pub struct Seating<'a> {
    roster: &'a Roster,
    groups_of: BTreeMap<MachineId, Vec<(GroupId, &'a [MachineId])>>,
}

impl<'a> Seating<'a> {
    pub fn of(roster: &'a Roster) -> Seating<'a> {
        let mut groups_of: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (group, entry) in roster.tree_groups() {
            for &member in &entry.members {
                groups_of.entry(member).or_default().push((group, &entry.members[..]));
            }
        }
        Seating { roster, groups_of }
    }

    fn groups_of(&self, machine: MachineId) -> &[(GroupId, &'a [MachineId])] {
        self.groups_of.get(&machine).map_or(&[], Vec::as_slice)
    }

    pub fn seats(&self, machine: MachineId) -> usize {
        self.groups_of(machine).len()
    }

    /// The machines that may be given a seat.
    pub fn usable(&self) -> impl Iterator<Item = MachineId> {
        let usable = self.roster.machines.iter().filter(|(_, entry)| entry.is_usable());
        let is_full = |machine: &_| self.roster.recovery().is_some_and(|open| open.full.contains(machine));
        usable.map(|(&machine, _)| machine).filter(move |machine| !is_full(machine))
    }

    /// How many of `mates` are in the machine's zone.
    pub fn clashes(&self, machine: MachineId, mates: &[MachineId]) -> usize {
        let zone = |machine| &self.roster.machines[&machine].zone;
        let own = zone(machine);
        mates.iter().filter(|&&mate| !own.is_empty() && zone(mate) == own).count()
    }

    /// How many of `mates` share no group with the machine, other than `group`.
    pub fn strangers(&self, machine: MachineId, mates: &[MachineId], group: GroupId) -> usize {
        let others = || self.groups_of(machine).iter().filter(|(other, _)| *other != group);
        mates.iter().filter(|mate| !others().any(|(_, members)| members.contains(mate))).count()
    }

    /// The members that would stay if `old` left.
    pub fn mates(&self, group: GroupId, old: Option<MachineId>) -> Vec<MachineId> {
        self.roster.members_of(group).iter().copied().filter(|&member| Some(member) != old).collect()
    }

    /// The machine to take the seat of `old`, or a new seat.
    pub fn successor(&self, group: GroupId, old: Option<MachineId>) -> Option<MachineId> {
        let (mates, leaving) = (self.mates(group, old), self.roster.groups[&group].leaving());
        self.usable().filter(|machine| !mates.contains(machine) && Some(*machine) != old).min_by_key(
            |&machine| {
                let (seats, has_copy) = (self.seats(machine), leaving.contains(&machine));
                (self.clashes(machine, &mates), !has_copy, seats, self.strangers(machine, &mates, group))
            },
        )
    }
}
