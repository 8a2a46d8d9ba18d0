//! Whether a drain can finish, judged before anything is changed.

use std::collections::BTreeSet;

use indicatif::HumanBytes;
use rightlink_census::{Census, Forecast};
use rightlink_protocol::MachineId;
use rightlink_protocol::roster::{Domain, Domains, MachineEntry, REPLICAS};

use crate::output::{count, list};

/// Data takes more room on disk than its own size, and is never spread quite evenly.
const ROOM_FACTOR: u64 = 2;
/// A machine that uses this much of its limit on leaves may have too little for another replica.
const SHORT_OF_MEMORY_PERCENT: u32 = 75;

/// Returns the working machines that would be left.
pub fn staying(census: &Census, leaving: &BTreeSet<MachineId>) -> Vec<MachineId> {
    let stays = |(id, entry): (&MachineId, &MachineEntry)| {
        (!leaving.contains(id) && entry.is_first_shard() && entry.is_usable() && census.is_up(*id))
            .then_some(*id)
    };
    census.roster.machines.iter().filter_map(stays).collect()
}

/// The first reason why these machines cannot be drained.
pub fn objection(census: &Census, leaving: &BTreeSet<MachineId>, allow_fewer_zones: bool) -> Option<String> {
    let staying = staying(census, leaving);
    if staying.len() < REPLICAS {
        let left = count(staying.len(), "working machine");
        return Some(format!("{left} would be left, and every key needs {REPLICAS}. Add a machine first"));
    }
    outage(census, leaving)
        .or_else(|| last_copy(census, leaving))
        .or_else(|| trail(census, &staying))
        .or_else(|| zones(census, &staying).filter(|_| !allow_fewer_zones))
        .or_else(|| room(census, leaving))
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

/// A recovery reads only the machines of the cluster, and nobody can tell what the disk of a silent one holds.
fn last_copy(census: &Census, leaving: &BTreeSet<MachineId>) -> Option<String> {
    let silent =
        leaving.iter().find(|&&machine| !census.is_up(machine)).filter(|_| census.may_need_old_disks())?;
    Some(format!(
        "{} does not answer, and its disk may have the last copy of records that are not being served. Drain it once \
         every group serves again. See `rightlink status`",
        census.address(*silent)
    ))
}

fn trail(census: &Census, staying: &[MachineId]) -> Option<String> {
    let lacks_it =
        |&machine: &MachineId| census.status(machine).is_some_and(|status| status.ext.awaits_trail);
    staying
        .iter()
        .all(lacks_it)
        .then(|| "no machine that would be left has fetched the audit trail yet".into())
}

fn zones(census: &Census, staying: &[MachineId]) -> Option<String> {
    let (machines, domains) = (&census.roster.machines, census.roster.domains());
    let objection = |level: fn(Domains, &MachineEntry) -> Domain| {
        let now = BTreeSet::from_iter(machines.values().map(|machine| level(domains, machine)));
        let then = BTreeSet::from_iter(staying.iter().map(|machine| level(domains, &machines[machine])));
        let lost = now.difference(&then).next().filter(|_| then.len() < REPLICAS)?;
        let (kind, place) = if matches!(lost, Domain::Host(_)) { ("host", "on") } else { ("zone", "in") };
        Some(format!(
            "only {} would be left, so the loss of one could stop ranges. Add a machine {place} another {kind} first, or \
             give --fewer-zones",
            count(then.len(), kind)
        ))
    };
    objection(Domains::zone).or_else(|| objection(Domains::host))
}

/// Runs the planner to the end of the drain, and looks at what each machine would then hold.
fn room(census: &Census, leaving: &BTreeSet<MachineId>) -> Option<String> {
    let after = census.roster.after_draining(leaving.iter().copied());
    // A recovery only puts a drain off.
    let stuck = leaving.iter().find(|&&id| !after.has_removed_machine(id) && after.recovery().is_none());
    if let Some(&stuck) = stuck {
        let address = census.address(stuck);
        let with_silent = || {
            census.roster.machines.keys().copied().filter(|&id| leaving.contains(&id) || !census.is_up(id))
        };
        if census.roster.after_draining(with_silent()).has_removed_machine(stuck) {
            return Some(format!(
                "its place could only go to a machine that does not answer. Bring that back, or drain them together: \
                 `rightlink drain {}`",
                census.addresses(with_silent()).join(" ")
            ));
        }
        let lacks_memory =
            census.up().any(|status| status.metadata.percent_used() >= SHORT_OF_MEMORY_PERCENT);
        let remedy =
            if lacks_memory { "Restart the others with a larger --cache-mb" } else { "Free some space" };
        return Some(format!(
            "no machine has room for the replicas on {address}. {remedy}, or add a machine"
        ));
    }
    let forecast = Forecast::new(census, &after);
    // A dead machine's replicas are made again whether or not it is drained.
    if leaving.iter().any(|&machine| census.is_up(machine))
        && let Some(short) = forecast.short_of_memory()
    {
        return Some(format!(
            "{} may need more memory for its leaves than it has, and its groups would then refuse puts. Restart it with \
             a larger --cache-mb, or add a machine",
            census.address(short)
        ));
    }
    census.up().filter(|status| after.machines.contains_key(&status.machine)).find_map(|status| {
        let gained = forecast.disk_bytes_gained(status.machine);
        let (needed, free) = (ROOM_FACTOR * gained, if status.disk_full { 0 } else { status.free_bytes? });
        (status.disk_full || free < needed).then(|| {
            let (address, free, needed) = (census.address(status.machine), HumanBytes(free), HumanBytes(needed));
            format!("{address} has {free} to spare, and may need {needed}. Free some space there, or add a machine")
        })
    })
}
