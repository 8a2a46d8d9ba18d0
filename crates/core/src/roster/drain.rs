//! Taking a machine out of the cluster, alive or dead. The shards of a node go together.
//!
//! A smaller cluster needs fewer groups, so some of the machine's groups retire (see `ops::tree::retire` in the protocol). The
//! others get a new member in its place. It is removed once no group can be counting on it, and it has left the electorate.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use rightlink_tree::GroupId;
use rightlink_wire::{Address, node_address, split_shard};

use super::{FIRST_GROUP, GROUPS_LED_BY_EACH, REPLICAS, Roster, Stage};
use crate::{Format, MachineId};

const DEPARTED_KEPT: usize = 8;
/// A machine that never runs again never says farewell. No drain begins while the roster has so many nodes of that kind, since
/// `cert revoke` must be able to name them all. Format 9 forgets the oldest instead.
const UNTOLD_KEPT: usize = 256;
const UNTOLD_NAMED: usize = 16;

pub fn begin(roster: &mut Roster, machine: MachineId) -> Result<(), String> {
    let kept_at = roster.keepers().get(&machine).cloned();
    let kept_at = kept_at.as_deref().map(node_address);
    roster.recoveries.remains.forget_keepers(|keeper, address| {
        let (node, shard) = split_shard(address);
        keeper == machine || (shard > 0 && Some(node) == kept_at)
    });
    let Some(entry) = roster.machines.get(&machine).filter(|entry| !entry.draining) else {
        return Ok(());
    };
    let left = roster.nodes().filter(|(_, other)| other.node() != entry.node() && other.is_usable()).count();
    if left < REPLICAS {
        return Err(format!(
            "without {}, only {left} machines could hold the {REPLICAS} copies",
            entry.node()
        ));
    }
    let untold = || roster.untold.values().filter(|address| split_shard(address).1 == 0);
    if roster.format() >= Format::V10 && untold().count() >= UNTOLD_KEPT {
        let oldest = Vec::from_iter(untold().take(UNTOLD_NAMED).map(|address| &**address)).join(" ");
        return Err(format!(
            "too many drained machines have never heard that they were removed. If the oldest are gone for good, \
             first run `rightlink drain {oldest} --gone`"
        ));
    }
    mark_node(roster, machine, true);
    Ok(())
}

/// Moves that have begun run their course. The machine then gets seats back as a new one would.
pub fn cancel(roster: &mut Roster, machine: MachineId) {
    mark_node(roster, machine, false);
}

fn mark_node(roster: &mut Roster, machine: MachineId, draining: bool) {
    for shard in Vec::from_iter(roster.shards_of(machine)) {
        roster.machines.entry(shard).and_modify(|entry| entry.draining = draining);
    }
}

/// Cancels the drains of the machines that answer, if too few others are left to hold the copies. [`begin`] would
/// have refused them, and a machine that is being drained takes no seat in the successor of a lost group. It is
/// called at every change while a recovery is open, since machines go missing and return meanwhile.
pub fn cancel_if_too_few_remain(roster: &mut Roster) {
    if roster.nodes().filter(|&(machine, _)| roster.may_seat(machine)).count() < REPLICAS {
        let answering = roster.nodes().filter(|(_, entry)| entry.draining && !entry.missing);
        for machine in Vec::from_iter(answering.map(|(machine, _)| machine)) {
            cancel(roster, machine);
        }
    }
}

/// Retires the groups that would otherwise need the most copying. The first group stays, since a machine that
/// has yet to hear of any fact begins its searches there.
pub fn retire_surplus(roster: &mut Roster) {
    let surplus = roster.lasting_groups().saturating_sub(GROUPS_LED_BY_EACH * roster.staying());
    let open = roster
        .tree_groups()
        .filter(|&(group, entry)| group != FIRST_GROUP && entry.stage == Stage::Open && !entry.ext.stays);
    let mut ranked: Vec<_> = open
        .take_while(|_| surplus > 0)
        .map(|(group, entry)| {
            let draining = entry.members.iter().filter(|&&member| roster.is_draining(member)).count();
            Reverse((draining, roster.is_draining(entry.members[0]), group))
        })
        .collect();
    ranked.sort_unstable();
    for Reverse((.., group)) in ranked.into_iter().take(surplus) {
        roster.groups.entry(group).and_modify(|entry| entry.stage = Stage::Retiring);
    }
}

/// Opens a retiring group again. Its replicas then move as those of any other do.
pub fn keep_group(roster: &mut Roster, group: GroupId) {
    if let Some(entry) = roster.groups.get_mut(&group).filter(|entry| entry.stage == Stage::Retiring) {
        (entry.stage, entry.ext.stays) = (Stage::Open, true);
    }
}

impl Roster {
    /// Returns the machines that are being drained, and on whose nodes no group depends any more.
    pub fn vacated_machines(&self) -> BTreeSet<MachineId> {
        let mut vacated: BTreeSet<_> =
            self.machines.keys().copied().filter(|&id| self.is_draining(id)).collect();
        if !vacated.is_empty() {
            self.groups
                .values()
                .flat_map(|entry| entry.holders())
                .for_each(|holder| _ = vacated.remove(&holder));
            vacated = self.whole_nodes_among(&vacated);
        }
        vacated
    }

    fn whole_nodes_among(&self, machines: &BTreeSet<MachineId>) -> BTreeSet<MachineId> {
        let is_whole = |&machine: &MachineId| self.shards_of(machine).all(|shard| machines.contains(&shard));
        machines.iter().copied().filter(is_whole).collect()
    }
}

pub fn remove_vacant(roster: &mut Roster) {
    let mut vacant = roster.vacated_machines();
    vacant.retain(|&machine| !roster.is_elector(machine));
    let vacant = roster.whole_nodes_among(&vacant);
    roster.machines.retain(|machine, entry| {
        let is_vacant = vacant.contains(machine);
        roster.departed.extend((is_vacant && entry.is_first_shard()).then_some(entry.joined_as));
        roster.untold.extend(is_vacant.then(|| (*machine, entry.address.clone())));
        !is_vacant
    });
    roster.departed.drain(..roster.departed.len().saturating_sub(DEPARTED_KEPT));
    let (mut excess, keeps_nodes) =
        (roster.untold.len().saturating_sub(UNTOLD_KEPT), roster.format() >= Format::V10);
    roster.untold.retain(|_, address| {
        let is_dropped = excess > 0 && !(keeps_nodes && split_shard(address).1 == 0);
        excess -= usize::from(is_dropped);
        !is_dropped
    });
}

impl Roster {
    /// Returns the shards that were removed from the cluster and may still run, since they have not said farewell.
    pub fn removed_without_farewell(&self) -> impl Iterator<Item = (MachineId, &Address)> {
        self.untold.iter().chain(self.keepers()).map(|(&machine, address)| (machine, address))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::Applicant;
    use crate::{ClusterId, Start};

    #[test]
    fn no_node_is_forgotten_that_has_not_said_farewell() {
        let applicant =
            |n| Applicant { address: format!("m{n}:1").into(), zone: String::new(), start: Start(n) };
        let mut roster =
            Roster::found(ClusterId(1), Default::default(), &Vec::from_iter((1..=6).map(applicant)));
        roster
            .untold
            .extend((101..100 + UNTOLD_KEPT as u32).map(|n| (MachineId(n), format!("m{n}:1").into())));
        let mut roster = roster.after_draining([5, 6].map(MachineId));
        assert_eq!((roster.machines.len(), roster.untold.len()), (4, UNTOLD_KEPT + 1));
        assert!(begin(&mut roster, MachineId(4)).unwrap_err().contains("drain m5:1 m6:1 m101:1"));
        roster.untold.retain(|machine, _| machine.0 > 100);
        begin(&mut roster, MachineId(4)).unwrap();
    }
}
