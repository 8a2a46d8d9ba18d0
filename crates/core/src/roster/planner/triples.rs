//! The layout from which the planner starts in a new cluster.
//!
//! Two failures lose a range only if both machines are in one group, so groups are drawn from as few distinct triples as
//! will cover the machines. With zones of equal size, the planner finds nothing to correct.

use std::collections::BTreeMap;

use rightlink_wire::host_of;

use crate::roster::{GROUPS_LED_BY_EACH, MAX_SHARDS, MachineEntry, REPLICAS, ROSTER_REPLICAS};
use crate::{Format, MachineId};

/// The members of the roster group, and then of each other group, for a new cluster.
pub fn first_groups(machines: &BTreeMap<MachineId, MachineEntry>, format: Format) -> Vec<Vec<MachineId>> {
    let order = |shard| interleave_zones(machines, shard, format);
    let mut groups = vec![roster_members(&order(0), machines)];
    groups.extend((0..MAX_SHARDS).flat_map(|shard| tree_groups(&order(shard))));
    groups
}

/// The groups of some machines that are all in different nodes. If those are too few, the planner adds the other members.
fn tree_groups(order: &[MachineId]) -> Vec<Vec<MachineId>> {
    let mut circles: Vec<Vec<MachineId>> = order.chunks(REPLICAS).map(<[_]>::to_vec).collect();
    if circles.len() > 1
        && let Some(left_over) = circles.pop_if(|last| last.len() < REPLICAS)
    {
        circles.last_mut().expect("there was more than one").extend(left_over);
    }
    let mut groups = Vec::new();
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

/// Spread over the triples and the zones, so that losing one of either does not take the roster with it.
fn roster_members(order: &[MachineId], machines: &BTreeMap<MachineId, MachineEntry>) -> Vec<MachineId> {
    let (size, mut members) = (roster_replicas(order.len()), Vec::<MachineId>::new());
    for seat in 0..size {
        let onwards = order.iter().cycle().skip(seat * order.len() / size).take(order.len());
        let in_zone_of =
            |machine| members.iter().filter(|member| machines[member].zone == machines[machine].zone).count();
        let chosen =
            onwards.filter(|machine| !members.contains(*machine)).min_by_key(|machine| in_zone_of(machine));
        members.extend(chosen);
    }
    members
}

/// The shards that have this number in their nodes, dealt out one from each zone in turn, and from format 10
/// on from each of its hosts in turn.
fn interleave_zones(
    machines: &BTreeMap<MachineId, MachineEntry>,
    shard: usize,
    format: Format,
) -> Vec<MachineId> {
    let mut shards = Vec::from_iter(machines.iter().filter(|(_, entry)| entry.shard() == shard));
    if format >= Format::V10 {
        let mut seen = BTreeMap::new();
        shards.sort_by_cached_key(|(_, entry)| {
            *seen.entry((&entry.zone, host_of(entry.node()))).and_modify(|rank| *rank += 1).or_insert(0)
        });
    }
    let mut seen: BTreeMap<&str, usize> = BTreeMap::new();
    let mut dealt: Vec<_> = shards
        .into_iter()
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
