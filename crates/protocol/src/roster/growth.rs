//! Putting a machine to use. It gets empty groups to lead at once, which draw new keys, and seats in old groups a
//! few at a time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::GroupId;

use super::seating::Seating;
use super::{
    Applicant, GROUPS_LED_BY_EACH, GroupEntry, MachineEntry, REPLICAS, Reseating, Roster, Stage,
    is_roster_group, placement,
};
use crate::{MachineId, Start};

/// Seats are evened out only while fewer moves are in flight than this, and than half the machines.
const MOST_MOVES: usize = 16;
const ARRIVALS_A_MACHINE: usize = 2;
/// Bounds the time that one entry of the roster's log takes to apply.
const ZONES_TRIED: usize = 8;
/// A small zone's machines take no more than this to give groups one more zone.
const MOST_SEATS: usize = GROUPS_LED_BY_EACH * REPLICAS * 3 / 2;

pub fn admit(roster: &mut Roster, applicant: &Applicant) {
    let is_new =
        roster.machine_at(&applicant.address).is_none() && !roster.departed.contains(&applicant.start);
    if is_new && roster.has_machine_numbers_left() {
        let machine = roster.next_machine;
        roster.next_machine.0 += 1;
        roster.machines.insert(machine, MachineEntry::of(applicant));
        roster.untold.retain(|_, address| *address != applicant.address);
        found_groups(roster, machine, applicant.start);
    }
}

impl Roster {
    pub(super) fn lasting_groups(&self) -> usize {
        self.tree_groups().filter(|(_, entry)| entry.stage != Stage::Retiring).count()
    }

    /// Whether the cluster has too few groups, and this machine should found one.
    pub(crate) fn owes_a_group(&self, machine: MachineId) -> bool {
        let led = self
            .tree_groups()
            .filter(|(_, entry)| entry.stage != Stage::Retiring && entry.members[0] == machine);
        let usable = self.machines.values().filter(|entry| entry.is_usable());
        self.machines.get(&machine).is_some_and(MachineEntry::is_usable)
            && self.recovery().is_none()
            && self.has_group_numbers_left()
            && self.lasting_groups() < GROUPS_LED_BY_EACH * self.staying()
            && led.count() < GROUPS_LED_BY_EACH
            && usable.count() >= REPLICAS.min(self.staying())
    }
}

/// Only the start that asked can know that it has never been in these groups, so it founds them alone.
pub fn found_groups(roster: &mut Roster, machine: MachineId, start: Start) {
    while roster.owes_a_group(machine) {
        found_group(roster, (machine, start));
    }
}

/// Lists an unborn group that has only its founder. [`resize_groups`] gives it the rest of its members.
pub fn found_group(roster: &mut Roster, founder: (MachineId, Start)) -> GroupId {
    let reseating = Some(Reseating { edition: roster.edition + 1, ..Reseating::default() });
    let entry =
        GroupEntry { members: vec![founder.0], founders: vec![founder], stage: Stage::Unborn, reseating };
    let group = roster.next_group;
    roster.groups.insert(group, entry);
    roster.next_group.0 += 1;
    group
}

/// Fills the groups that are short of members, and cuts the roster's own from five to three in a small cluster.
pub fn resize_groups(roster: &mut Roster) {
    let roster_size = placement::roster_replicas(roster.staying());
    let wanted = |group| if is_roster_group(group) { roster_size } else { REPLICAS };
    let short = roster.groups.iter().filter(|(group, entry)| entry.members.len() < wanted(**group));
    for group in short.map(|(&group, _)| group).collect::<Vec<_>>() {
        while roster.members_of(group).len() < wanted(group)
            && let Some(member) = Seating::of(roster).successor(group, None)
        {
            roster.reseat(group, None, Some(member));
        }
    }
    while roster.members_of(roster.home()).len() > roster_size {
        let members = roster.members_of(roster.home()).iter().copied();
        let spare = members.max_by_key(|&member| (roster.is_draining(member), roster.is_missing(member)));
        roster.reseat(roster.home(), spare, None);
    }
}

/// Every move either spreads a group over more zones or narrows a gap in seats, so the moves come to an end.
pub fn even_seats(roster: &mut Roster) {
    // While machines are joining or leaving, a move made now might only have to be made again.
    let in_flux = roster.groups.values().any(|entry| entry.stage != Stage::Open)
        || roster.staying() < roster.machines.len();
    if in_flux || roster.repairs_in_flight() > 0 || roster.outage().is_some() {
        return;
    }
    while roster.moves_in_flight() < MOST_MOVES.min(roster.machines.len() / 2)
        && let Some((group, old, new)) = best_move(roster)
    {
        roster.reseat(group, Some(old), Some(new));
    }
}

/// Tries the machine with the fewest seats in each zone.
fn best_move(roster: &Roster) -> Option<(GroupId, MachineId, MachineId)> {
    let seating = Seating::of(roster);
    let arriving: Vec<_> = roster.groups.values().flat_map(GroupEntry::arriving).collect();
    let has_time =
        |machine: &MachineId| arriving.iter().filter(|&&new| new == machine).count() < ARRIVALS_A_MACHINE;
    let mut takers: Vec<_> = seating.usable().filter(has_time).collect();
    takers.sort_by_cached_key(|&machine| seating.seats(machine));
    let mut zones = BTreeSet::new();
    takers.retain(|machine| zones.insert(&roster.machines[machine].zone));
    let offered = ill_seated(seating.seats(*takers.first()?), roster, &seating);
    takers.into_iter().take(ZONES_TRIED).find_map(|new| {
        let (group, old) = best_seat_for(new, &offered, &seating)?;
        Some((group, old, new))
    })
}

/// The seats that are free to move, and whose holders have too many or share a zone with another member.
fn ill_seated(fewest: usize, roster: &Roster, seating: &Seating<'_>) -> Vec<(GroupId, MachineId)> {
    let mut seats = Vec::new();
    for (group, GroupEntry { members, reseating, .. }) in roster.tree_groups() {
        if reseating.is_none() && !members.iter().any(|&member| roster.is_missing(member)) {
            let is_ill =
                |old: &MachineId| seating.seats(*old) > fewest + 1 || seating.clashes(*old, members) > 1;
            seats.extend(members.iter().copied().filter(is_ill).map(|old| (group, old)));
        }
    }
    seats
}

fn best_seat_for(
    new: MachineId,
    offered: &[(GroupId, MachineId)],
    seating: &Seating<'_>,
) -> Option<(GroupId, MachineId)> {
    let rank = |(group, old)| {
        let mates = Some(seating.mates(group, Some(old))).filter(|mates| !mates.contains(&new))?;
        let zones_gained = seating.clashes(old, &mates).checked_sub(seating.clashes(new, &mates))?;
        let is_gain = seating.seats(old) > seating.seats(new) + 1
            || (zones_gained > 0 && seating.seats(new) < MOST_SEATS);
        is_gain.then(|| {
            let pairs_added = seating.strangers(new, &mates, group) as isize
                - seating.strangers(old, &mates, group) as isize;
            (Reverse(zones_gained), pairs_added, Reverse(seating.seats(old)), group, old)
        })
    };
    offered.iter().copied().filter_map(rank).min().map(|(.., group, old)| (group, old))
}

/// Puts first, in each group, a member that comes first in few others. Nothing has to be copied for that.
pub fn even_leads(roster: &mut Roster) {
    let mut leads: BTreeMap<MachineId, usize> = roster.machines.keys().map(|&machine| (machine, 0)).collect();
    for (_, entry) in roster.tree_groups().filter(|(_, entry)| entry.stage != Stage::Retiring) {
        *leads.entry(entry.members[0]).or_default() += 1;
    }
    let settled = roster.groups.iter_mut().filter(|(group, entry)| {
        !is_roster_group(**group) && entry.stage == Stage::Open && entry.reseating.is_none()
    });
    for (_, GroupEntry { members, .. }) in settled {
        let usable = (1..members.len()).filter(|&seat| roster.machines[&members[seat]].is_usable());
        if let Some(seat) = usable.min_by_key(|&seat| leads[&members[seat]])
            && leads[&members[0]] > leads[&members[seat]] + 1
        {
            leads.entry(members[0]).and_modify(|count| *count -= 1);
            leads.entry(members[seat]).and_modify(|count| *count += 1);
            members.swap(0, seat);
        }
    }
}
