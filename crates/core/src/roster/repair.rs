//! When a missing machine is replaced.
//!
//! A machine is reported missing well before it is due to be replaced. So by the time that the first group asks
//! for a new member, the roster knows whether one machine has died or a whole zone has been cut off.

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_tree::GroupId;

use super::planner::Move;
use super::{GROUPS_LED_BY_EACH, GroupEntry, Roster, Settings, planner};
use crate::MachineId;

const LONGEST_UNREPORTED: Duration = Duration::from_secs(5);
/// More than a tenth of the machines, or more than this many, do not die at once by chance.
const MOST_TOLERATED: usize = 16;
/// In an outage, a machine must be down this many times longer before it is replaced.
const OUTAGE_PATIENCE: u32 = 4;

/// So many machines are missing that they share a cause, and are likely to come back together. Copying all that
/// they hold would load the survivors just when these have the most to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outage {
    pub machines: usize,
    /// A zone that is missing altogether.
    pub zone: Option<String>,
    /// What stands in for `repair_after` while it lasts.
    pub repair_after: Duration,
    /// How many groups are then repaired at a time.
    pub groups_at_once: usize,
}

impl Settings {
    /// How long a member is silent before its leader reports it missing.
    pub fn report_after(&self) -> Duration {
        (self.repair_after / 2).min(LONGEST_UNREPORTED)
    }
}

impl Roster {
    /// Machines whose data has been copied again no longer count.
    pub fn outage(&self) -> Option<Outage> {
        let holders = self.tree_groups().flat_map(|(_, entry)| entry.holders());
        let missing = holders.filter_map(|machine| self.machines.get(&machine).filter(|entry| entry.missing));
        let (missing, zones): (BTreeSet<_>, BTreeSet<_>) =
            missing.map(|entry| (entry.node(), &entry.zone)).unzip();
        let zone = zones.into_iter().filter(|zone| !zone.is_empty()).find(|&zone| {
            let within = || self.nodes().filter(|(_, entry)| entry.zone == *zone);
            within().all(|(_, entry)| missing.contains(entry.node())) && within().count() > 1
        });
        let tolerated = self.node_count().div_ceil(10).min(MOST_TOLERATED);
        (missing.len() > tolerated || zone.is_some()).then(|| Outage {
            machines: missing.len(),
            zone: zone.cloned(),
            repair_after: self.settings.repair_after.saturating_mul(OUTAGE_PATIENCE),
            groups_at_once: tolerated * GROUPS_LED_BY_EACH,
        })
    }

    /// How long a member must be silent before its leader gives up on it.
    pub fn repair_delay(&self) -> Duration {
        self.settings.repair_after.saturating_mul(if self.in_outage { OUTAGE_PATIENCE } else { 1 })
    }

    /// How many more members than a majority the group has that are not missing.
    pub(super) fn margin_of(&self, entry: &GroupEntry) -> isize {
        let present = entry.members.iter().filter(|&&member| !self.is_missing(member)).count();
        present as isize - (entry.members.len() / 2 + 1) as isize
    }

    /// Whether some node that has no member of `group` has room for a copy of it.
    pub fn has_room_outside(&self, group: GroupId) -> bool {
        planner::has_room_outside(self, group)
    }

    /// Whether some machine could take the seat of `member`.
    pub fn has_successor(&self, group: GroupId, member: MachineId) -> bool {
        planner::has_successor(self, group, member)
    }
}

/// A group that may thereby have lost its majority leaves the queue for repair. The roster cannot tell whether it has,
/// since a missing member may only have a faulty disk. If the group still serves, its leader asks again.
pub fn note_missing(roster: &mut Roster, machine: MachineId) {
    let Some(entry) = roster.machines.get_mut(&machine).filter(|entry| !entry.missing) else { return };
    entry.missing = true;
    let in_doubt = roster
        .groups
        .iter()
        .filter(|(_, entry)| entry.members.contains(&machine) && roster.margin_of(entry) < 0);
    for group in in_doubt.map(|(&group, _)| group).collect::<Vec<_>>() {
        roster.groups.entry(group).and_modify(|entry| entry.overdue.clear());
    }
}

/// Queues the member's seat for the planner.
pub fn note_overdue(roster: &mut Roster, group: GroupId, member: MachineId, silent_for: Duration) {
    if roster.is_missing(member)
        && silent_for >= roster.repair_delay()
        && let Some(entry) = roster.groups.get_mut(&group)
        && entry.members.contains(&member)
        && !entry.overdue.contains(&member)
    {
        entry.overdue.push(member);
    }
}

/// A machine that is back before its successor has settled keeps its seat. It has less to catch up on.
pub fn note_present(roster: &mut Roster, machine: MachineId) {
    let Some(entry) = roster.machines.get_mut(&machine) else { return };
    if !std::mem::take(&mut entry.missing) {
        return;
    }
    roster.groups.values_mut().for_each(|entry| entry.overdue.retain(|&member| member != machine));
    if roster.is_draining(machine) {
        return;
    }
    // Any later one to leave was itself only a successor.
    let left = roster.groups.iter().filter(|(_, entry)| entry.leaving().first() == Some(&machine));
    let successors: Vec<_> =
        left.filter_map(|(&group, entry)| Some((group, *entry.arriving().first()?))).collect();
    for (group, successor) in successors {
        roster.reseat(Move { group, old: Some(successor), new: Some(machine) });
    }
}
