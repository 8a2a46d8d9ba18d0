//! Whether a drain can finish, judged before anything is changed.

use std::collections::BTreeSet;

use indicatif::HumanBytes;
use rightlink_census::{Census, total};
use rightlink_protocol::MachineId;
use rightlink_protocol::roster::REPLICAS;

use crate::output::{count, list};

/// Data takes more room on disk than its own size, and is never spread quite evenly.
const ROOM_FACTOR: u64 = 2;

/// The first reason why these machines cannot be drained.
pub fn objection(census: &Census, leaving: &BTreeSet<MachineId>, allow_fewer_zones: bool) -> Option<String> {
    let stays = |(id, entry): (&MachineId, &rightlink_protocol::roster::MachineEntry)| {
        (!leaving.contains(id) && entry.is_usable() && census.is_up(*id)).then_some(*id)
    };
    let staying: Vec<_> = census.roster.machines.iter().filter_map(stays).collect();
    if staying.len() < REPLICAS {
        let left = count(staying.len(), "working machine");
        return Some(format!("{left} would be left, and every key needs {REPLICAS}. Add a machine first"));
    }
    outage(census, leaving)
        .or_else(|| zones(census, &staying).filter(|_| !allow_fewer_zones))
        .or_else(|| room(census, leaving, &staying))
}

fn outage(census: &Census, leaving: &BTreeSet<MachineId>) -> Option<String> {
    if !census.roster_is_serving() {
        return Some("the roster's group is not serving. See `rightlink status`".into());
    }
    let groups = census.groups();
    let stopped = groups.iter().filter(|group| {
        group.is_unavailable() && !group.is_electing() && group.entry.holders().any(|m| leaving.contains(&m))
    });
    let stopped: Vec<_> = stopped.map(|group| group.id).collect();
    (!stopped.is_empty()).then(|| {
        format!("there is no majority to copy from in group {}. See `rightlink status`", list(stopped))
    })
}

fn zones(census: &Census, staying: &[MachineId]) -> Option<String> {
    // A machine without a zone is a zone of its own.
    let spread = |machines: &mut dyn Iterator<Item = &MachineId>| {
        let zones = machines.map(|&machine| (machine, &census.roster.machines[&machine].zone));
        let zones: BTreeSet<_> =
            zones.map(|(machine, zone)| (zone, zone.is_empty().then_some(machine))).collect();
        zones.len().min(REPLICAS)
    };
    let (now, then) = (spread(&mut census.roster.machines.keys()), spread(&mut staying.iter()));
    (then < now).then(|| {
        format!(
            "only {} would be left, so the loss of one could stop ranges. Add a machine in another zone first, or \
             give --fewer-zones",
            count(then, "zone")
        )
    })
}

fn room(census: &Census, leaving: &BTreeSet<MachineId>, staying: &[MachineId]) -> Option<String> {
    let copies =
        |members: &[MachineId]| members.iter().filter(|member| leaving.contains(member)).count() as u64;
    let moving: u64 = census.tree_groups().iter().map(|group| group.bytes() * copies(group.members)).sum();
    // A few machines take all of it at first, but none takes more than is moving, or than doubles its data.
    let share = |held: u64| (moving / staying.len() as u64).max(moving.min(held) / REPLICAS as u64);
    census.up().filter(|status| staying.contains(&status.machine)).find_map(|status| {
        let needed = ROOM_FACTOR * share(total(status, |replica| replica.bytes));
        let free = if status.disk_full { 0 } else { status.free_bytes? };
        (status.disk_full || free < needed).then(|| {
            let (address, free, needed) = (census.address(status.machine), HumanBytes(free), HumanBytes(needed));
            format!("{address} has {free} to spare, and may need {needed}. Free some space there, or add a machine")
        })
    })
}
