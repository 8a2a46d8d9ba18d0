//! Which machines form each group.
//!
//! Two failures lose a range only if both machines are in one group, so groups are drawn from as few
//! distinct triples as will cover the machines, and a triple spans as many zones as it can.

use std::collections::BTreeMap;

use rightlink_tree::GroupId;

use super::{GroupEntry, MachineEntry, ROSTER_GROUP, Roster};
use crate::{MachineId, Start};

const REPLICAS: usize = 3;
const ROSTER_REPLICAS: usize = 5;
/// With two, the work of a failed leader falls on two machines rather than on one.
const GROUPS_LED_BY_EACH: usize = 2;

/// The members of the roster group, and then of each other group, for a new cluster.
pub fn first_groups(machines: &BTreeMap<MachineId, MachineEntry>) -> Vec<Vec<MachineId>> {
    let order = interleave_zones(machines);
    let mut circles: Vec<Vec<MachineId>> = order.chunks(REPLICAS).map(<[_]>::to_vec).collect();
    if circles.len() > 1
        && let Some(left_over) = circles.pop_if(|last| last.len() < REPLICAS)
    {
        circles.last_mut().expect("there was more than one").extend(left_over);
    }
    let roster_size = roster_replicas(order.len());
    // Spread over the triples, so that losing one of those does not take the roster with it.
    let mut groups = vec![(0..roster_size).map(|seat| order[seat * order.len() / roster_size]).collect()];
    for circle in circles {
        for (first, turn) in
            (0..circle.len()).flat_map(|first| (0..GROUPS_LED_BY_EACH).map(move |turn| (first, turn)))
        {
            let mut members: Vec<_> =
                circle.iter().copied().cycle().skip(first).take(REPLICAS.min(circle.len())).collect();
            let followers = &mut members[1..];
            followers.rotate_left(turn % followers.len().max(1));
            groups.push(members);
        }
    }
    groups
}

/// The machines, dealt out one from each zone in turn.
fn interleave_zones(machines: &BTreeMap<MachineId, MachineEntry>) -> Vec<MachineId> {
    let mut seen: BTreeMap<&str, usize> = BTreeMap::new();
    let mut dealt: Vec<_> = machines
        .iter()
        .map(|(&machine, entry)| {
            let rank = seen.entry(&entry.zone).or_default();
            *rank += 1;
            (*rank, &entry.zone, machine)
        })
        .collect();
    dealt.sort();
    dealt.into_iter().map(|(.., machine)| machine).collect()
}

fn roster_replicas(machines: usize) -> usize {
    if machines >= ROSTER_REPLICAS { ROSTER_REPLICAS } else { machines.min(REPLICAS) }
}

/// Gives a new machine groups of its own to lead, and fills any group that is short of members.
pub fn welcome(roster: &mut Roster, machine: MachineId, start: Start) {
    for _ in 0..GROUPS_LED_BY_EACH {
        let group = GroupId(roster.groups.keys().next_back().map_or(1, |last| last.0 + 1));
        roster.groups.insert(group, GroupEntry { members: vec![machine], founders: vec![(machine, start)] });
    }
    for group in roster.groups.keys().copied().collect::<Vec<_>>() {
        let wanted = if group == ROSTER_GROUP { roster_replicas(roster.machines.len()) } else { REPLICAS };
        while roster.members_of(group).len() < wanted
            && let Some(member) = best_addition(roster, group)
        {
            roster.groups.get_mut(&group).expect("just listed").members.push(member);
        }
    }
}

/// The machine to add to a group: from a zone that it lacks, and in the fewest groups so far.
fn best_addition(roster: &Roster, group: GroupId) -> Option<MachineId> {
    let members = roster.members_of(group);
    let mut seats: BTreeMap<MachineId, usize> = BTreeMap::new();
    for member in roster.groups.values().flat_map(|entry| &entry.members) {
        *seats.entry(*member).or_default() += 1;
    }
    let shares_zone =
        |zone: &str| !zone.is_empty() && members.iter().any(|member| roster.machines[member].zone == zone);
    let others = roster.machines.iter().filter(|(machine, _)| !members.contains(machine));
    others
        .min_by_key(|(machine, entry)| (shares_zone(&entry.zone), seats.get(machine)))
        .map(|(&machine, _)| machine)
}
