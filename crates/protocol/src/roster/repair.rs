//! When a missing machine is replaced.
//!
//! A machine is reported missing well before it is due to be replaced. So by the time that the first group asks
//! for a new member, the roster knows whether one machine has died or a whole zone has been cut off.

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_tree::GroupId;

use super::seating::Seating;
use super::{GROUPS_LED_BY_EACH, Roster, Settings};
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

/// Why a member is not replaced now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delay {
    NotDue,
    Outage,
    NoSpareMachine,
}

impl Settings {
    /// How long a member is silent before its leader reports it missing.
    pub(crate) fn report_after(&self) -> Duration {
        (self.repair_after / 2).min(LONGEST_UNREPORTED)
    }
}

impl Roster {
    /// Machines whose data has been copied again no longer count.
    pub fn outage(&self) -> Option<Outage> {
        let holders = self.tree_groups().flat_map(|(_, entry)| entry.holders());
        let missing: BTreeSet<_> = holders.filter(|&machine| self.is_missing(machine)).collect();
        let zones: BTreeSet<_> = missing.iter().map(|machine| &self.machines[machine].zone).collect();
        let zone = zones.into_iter().filter(|zone| !zone.is_empty()).find(|&zone| {
            let within = || self.machines.iter().filter(|(_, entry)| entry.zone == *zone);
            within().all(|(machine, _)| missing.contains(machine)) && within().count() > 1
        });
        let tolerated = self.machines.len().div_ceil(10).min(MOST_TOLERATED);
        (missing.len() > tolerated || zone.is_some()).then(|| Outage {
            machines: missing.len(),
            zone: zone.cloned(),
            repair_after: self.settings.repair_after.saturating_mul(OUTAGE_PATIENCE),
            groups_at_once: tolerated * GROUPS_LED_BY_EACH,
        })
    }

    /// Who would replace a member that has been silent for so long. Leaders work this out for themselves before
    /// they ask, so that those who must wait cost the roster's group nothing.
    pub fn replacement(
        &self,
        group: GroupId,
        member: MachineId,
        silent_for: Duration,
    ) -> Result<MachineId, Delay> {
        if silent_for < self.settings.repair_after || !self.members_of(group).contains(&member) {
            return Err(Delay::NotDue);
        }
        if let Some(outage) = self.outage()
            && (silent_for < outage.repair_after || self.repairs_in_flight() >= outage.groups_at_once)
        {
            return Err(Delay::Outage);
        }
        Seating::of(self).successor(group, Some(member)).ok_or(Delay::NoSpareMachine)
    }

    /// A group that has since lost another member may be stuck, and must not hold up the rest.
    pub(super) fn repairs_in_flight(&self) -> usize {
        let any_missing = |machines: &[MachineId]| machines.iter().any(|&machine| self.is_missing(machine));
        self.groups
            .values()
            .filter(|entry| any_missing(entry.leaving()) && !any_missing(&entry.members))
            .count()
    }
}

pub fn note_missing(roster: &mut Roster, machine: MachineId) {
    roster.machines.entry(machine).and_modify(|entry| entry.missing = true);
}

pub fn replace(roster: &mut Roster, group: GroupId, member: MachineId, silent_for: Duration) {
    if roster.is_missing(member)
        && let Ok(successor) = roster.replacement(group, member, silent_for)
    {
        roster.reseat(group, Some(member), Some(successor));
        // The group has a leader, so it has been founded, and the member must not do that again if it returns.
        roster.groups.entry(group).and_modify(|entry| entry.founders.clear());
    }
}

/// A machine that is back before its successor has settled keeps its seat. It has less to catch up on.
pub fn note_present(roster: &mut Roster, machine: MachineId) {
    let Some(entry) = roster.machines.get_mut(&machine) else { return };
    if !std::mem::take(&mut entry.missing) || entry.draining {
        return;
    }
    // Any later one to leave was itself only a successor.
    let left = roster.groups.iter().filter(|(_, entry)| entry.leaving().first() == Some(&machine));
    let successors: Vec<_> =
        left.filter_map(|(&group, entry)| Some((group, *entry.arriving().first()?))).collect();
    for (group, successor) in successors {
        roster.reseat(group, Some(successor), Some(machine));
    }
}

/// A successor that turns out to be dead has no copy worth waiting for.
pub fn replace_missing_arrivals(roster: &mut Roster) {
    let arrivals = roster
        .groups
        .iter()
        .flat_map(|(&group, entry)| entry.arriving().iter().map(move |&new| (group, new)));
    for (group, dead) in arrivals.filter(|&(_, new)| roster.is_missing(new)).collect::<Vec<_>>() {
        if let Some(successor) = Seating::of(roster).successor(group, Some(dead)) {
            roster.reseat(group, Some(dead), Some(successor));
        }
    }
}
