//! Reports the groups that have been shown to lack what they once confirmed.

use std::collections::BTreeSet;

use rightlink_protocol::MachineId;
use rightlink_protocol::admin::ReplicaStatus;

use super::addresses;
use crate::words::{count, list};
use crate::{Census, Group};

/// Whether the replica needs an entry for which an outside witness has a receipt, and no replica that is present has it.
pub fn lacks_for_good(
    replica: &ReplicaStatus,
    group: &Group,
    is_present: impl Fn(MachineId) -> bool,
) -> bool {
    let present = group.replicas.iter().filter(|&&(machine, _)| is_present(machine));
    replica.lacks_for_good(present.map(|&(_, other)| other))
}

/// Says why the group has stopped, if that is for want of such an entry. The voters that are `down` may still have it.
pub fn witnessed_loss(census: &Census, group: &Group, down: &[MachineId]) -> Option<String> {
    group.replicas.iter().any(|(_, replica)| lacks_for_good(replica, group, |_| true)).then(|| {
        let remedy = match down {
            [] => "The group has lost data, unless a newer disk of one of them can be brought back".into(),
            _ => format!("Bring back {}, which may have them", addresses(census, down.iter().copied())),
        };
        format!(
            "Other machines have receipts for changes that none of these replicas has, so some disk has gone back to an \
             older image, and no `vouch` can help. {remedy}."
        )
    })
}

/// Says why the group has stopped, if all its voters are up and some wait for machines outside it.
pub fn awaited_witnesses(census: &Census, group: &Group, down: &[MachineId]) -> Option<String> {
    let waiting = || group.replicas.iter().filter(|(_, replica)| !replica.ext.awaited_witnesses.is_empty());
    let silent: BTreeSet<_> =
        waiting().flat_map(|(_, replica)| replica.ext.awaited_witnesses.iter().copied()).collect();
    (down.is_empty() && !silent.is_empty()).then(|| {
        format!(
            "They have rebooted, and wait up to a minute for {}, which would know if they were restored from images. If you \
             know that they were not, run `rightlink vouch {}`.",
            addresses(census, silent),
            census.addresses(waiting().map(|&(machine, _)| machine)).join(" ")
        )
    })
}

/// The problem, if a client or a witness has lately presented a receipt that its group lacks.
pub fn rolled_back(census: &Census) -> Option<String> {
    let groups: BTreeSet<_> = census.up().flat_map(|status| &status.ext.alarms.rolled_back).collect();
    (!groups.is_empty()).then(|| {
        format!(
            "Rolled back: {} ({}). There are receipts for changes that are no longer there, so confirmed writes may \
             be lost, as when two members are restored from images. Clients that have such a receipt are refused, and others are served \
             the older data. Keep any newer disks of those members. Once the lost writes have been made again or \
             given up, restart the clients and proxies that are refused.",
            count(groups.len(), "group"),
            list(groups)
        )
    })
}

/// The note, if a group lacks a receipt that may have been invented, and none that is known to have been given.
pub fn unproven_rollbacks(census: &Census) -> Option<String> {
    let is_proven = |group| census.up().any(|status| status.ext.alarms.rolled_back.contains(group));
    let groups = census.up().flat_map(|status| &status.ext.unproven_rollbacks);
    let groups: BTreeSet<_> = groups.filter(|&group| !is_proven(group)).collect();
    (!groups.is_empty()).then(|| {
        format!(
            "In the last hour, callers were refused for receipts that {} ({}) cannot find, and that may have been damaged or \
             invented. If machines of theirs were restored from images, confirmed writes may be lost. If not, find the program \
             that is being refused.",
            count(groups.len(), "group"),
            list(groups)
        )
    })
}

/// The problem, if a client has been told of a recovery that these machines have not heard of.
pub fn missed_recovery(census: &Census) -> Option<String> {
    let behind = census.up().filter(|status| status.ext.alarms.missed_recovery.is_some());
    let behind: Vec<_> = behind.map(|status| status.machine).collect();
    (!behind.is_empty()).then(|| {
        format!(
            "Unaware of a recovery that clients have been told of: {}. If the loss of these machines was accepted, \
             stop them or let them reach the others, since they serve old data to clients that have not been told. \
             Keep their disks, from which `rightlink remains` saves what they have acknowledged since.",
            addresses(census, behind)
        )
    })
}
