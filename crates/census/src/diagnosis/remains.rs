//! Records that are on some disk and not in the cluster, because no recovery read them or a start could not use their files.

use std::collections::BTreeMap;

use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{MachineStatus, ProofStatus};
use rightlink_protocol::roster::{is_roster_group, is_stash};
use rightlink_tree::GroupId;

use super::{addresses, stopped_groups};
use crate::words::{count, list};
use crate::{Census, Group, Presence};

/// The machines that keep unsalvaged replicas, in the cluster or outside it, each with the groups of those replicas.
pub fn unsalvaged(census: &Census) -> impl Iterator<Item = (MachineId, &[GroupId])> {
    holders(census).map(|status| (status.machine, &status.unsalvaged[..]))
}

/// The groups of which a drained machine may have the last copy, although no recovery has said so.
pub fn last_copies_on(status: &MachineStatus, census: &Census) -> Vec<GroupId> {
    let is_needed = census.roster.has_removed_machine(status.machine) && census.may_need_drained_disks();
    let held = status.replicas.iter().filter(|replica| is_needed && replica.may_hold_nodes());
    held.map(|replica| replica.group).filter(|&group| !is_roster_group(group)).collect()
}

/// Whether the machine has a replica that an open recovery has yet to read, or that an operator has yet to save.
pub(super) fn are_on(machine: MachineId, census: &Census) -> bool {
    let is_lost = |group| census.roster.recovery().is_some_and(|recovery| recovery.lost.contains(&group));
    census.status(machine).is_some_and(|status| {
        !status.unsalvaged.is_empty()
            || status.replicas.iter().any(|replica| is_lost(replica.group) && replica.may_hold_nodes())
    })
}

/// Returns every machine that answers, in the cluster or outside it.
pub(super) fn answering(census: &Census) -> impl Iterator<Item = &MachineStatus> {
    census.up().chain(census.keepers.values().filter_map(Presence::status))
}

fn holders(census: &Census) -> impl Iterator<Item = &MachineStatus> {
    answering(census).filter(|status| !status.unsalvaged.is_empty())
}

/// The command that saves a machine's replicas of these groups, and then drops them.
pub(super) fn command(census: &Census, machine: MachineId, groups: &[GroupId]) -> String {
    format!(
        "`rightlink remains {} --groups {} --save DIR --cluster-id {}`",
        census.address(machine),
        groups.iter().map(GroupId::to_string).collect::<Vec<_>>().join(","),
        census.roster.cluster
    )
}

/// One problem for each machine that keeps unsalvaged replicas of groups that are gone.
pub(super) fn problems(census: &Census) -> impl Iterator<Item = String> {
    holders(census).filter_map(|status| {
        let mut groups = status.unsalvaged.clone();
        groups.retain(|group| !census.roster.groups.contains_key(group));
        let replicas = status.replicas.iter().filter(|replica| groups.contains(&replica.group));
        (!groups.is_empty()).then(|| {
            format!(
                "{} keeps what is left of {} ({}), with about {}. No live group is known to have all of that, so it may \
                 be of another history, or hold acknowledged writes that the cluster lacks. Do not empty its directory. \
                 Save it for `restore`, or give it up with --discard in place of --save DIR: {}",
                census.address(status.machine),
                count(groups.len(), if groups.iter().copied().all(is_stash) { "stashed replica" } else { "removed group" }),
                list(&groups),
                count(replicas.map(|replica| replica.records).sum::<u64>(), "record"),
                command(census, status.machine, &groups)
            )
        })
    })
}

/// Returns the machines whose histories of the group await an operator's choice. None does while a replica is kept, since that
/// one is to be saved first.
pub(super) fn awaiting_choice(group: &Group, census: &Census) -> Vec<MachineId> {
    if group.replicas.iter().any(|(_, replica)| replica.proof == ProofStatus::Forked && !replica.is_forgetful)
    {
        return Vec::new();
    }
    census.up().filter(|status| status.unsalvaged.contains(&group.id)).map(|status| status.machine).collect()
}

/// One problem for each machine whose history of some groups [awaits a choice](awaiting_choice).
pub(super) fn choices(census: &Census) -> impl Iterator<Item = String> {
    let mut groups_of = BTreeMap::<_, Vec<_>>::new();
    for group in stopped_groups(census) {
        for machine in awaiting_choice(&group, census) {
            groups_of.entry(machine).or_default().push(group.id);
        }
    }
    groups_of.into_iter().map(|(machine, groups)| {
        format!(
            "{} has one of two histories of {} ({}). Both were vouched for, and only one can go on. Start any member that \
             is down, and empty no directory. If this lasts, keep the history that served last. If this machine has the \
             other, save its records for `restore`, which also drops them here: {}",
            census.address(machine),
            count(groups.len(), "group"),
            list(&groups),
            command(census, machine, &groups)
        )
    })
}

/// One problem for each drained node that [may have a last copy](last_copies_on).
pub(super) fn last_copies(census: &Census) -> impl Iterator<Item = String> {
    let mut nodes = BTreeMap::new();
    for status in census.keepers.values().filter_map(Presence::status) {
        for group in last_copies_on(status, census) {
            nodes.entry(census.address(status.machine)).or_insert((status.machine, Vec::new())).1.push(group);
        }
    }
    nodes.into_iter().map(|(address, (machine, groups))| {
        format!(
            "{address} was drained, and still has old replicas. If the members' disks are gone, those are the last copy. \
             Save them for `restore`: {}",
            command(census, machine, &groups)
        )
    })
}

pub(super) fn shut_out_problem(census: &Census) -> Option<String> {
    (!census.shut_out.is_empty()).then(|| {
        format!(
            "Drained, but running an earlier release, which this cluster no longer hears: {}. It may hold acknowledged \
             writes that the cluster lacks, so do not empty its directory. Restart it with this release, and ask again.",
            list(&census.shut_out)
        )
    })
}

/// Names the machines outside the cluster that keep data, and about which no problem says more.
pub(super) fn note(census: &Census) -> Option<String> {
    let is_quiet = |presence: &Presence| match presence {
        Presence::Up(status) => status.unsalvaged.is_empty(),
        presence => !matches!(presence, Presence::StandsAside),
    };
    let quiet = census.keepers.iter().filter(|(_, presence)| is_quiet(presence)).map(|(&id, _)| id);
    let names = Some(addresses(census, quiet)).filter(|names| !names.is_empty())?;
    Some(format!(
        "No longer in the cluster, but not known to have erased its data, which may be the last copy of some records: \
         {names}. If it is gone for good, `rightlink drain` forgets it."
    ))
}

/// Names the machines that keep a store which a start could not use.
fn with_set_aside(census: &Census) -> Option<String> {
    let machines =
        answering(census).filter(|status| status.file_trouble.has_set_aside).map(|status| status.machine);
    Some(addresses(census, machines)).filter(|names| !names.is_empty())
}

/// Whether an operator may be about to give up records.
fn may_lose_records(census: &Census) -> bool {
    !stopped_groups(census).is_empty()
        || census.roster.recovery().is_some()
        || super::LostLeaves::all(census).next().is_some()
}

pub(super) fn set_aside_problem(census: &Census) -> Option<String> {
    let names = with_set_aside(census).filter(|_| may_lose_records(census))?;
    Some(format!(
        "A start found the store unusable, and set its files aside in data-*/damaged/ of the node's directory: {names}. \
         They may be the last copy of some writes, and no recovery reads them. Copy them to another disk before you \
         accept any loss."
    ))
}

pub(super) fn set_aside_note(census: &Census) -> Option<String> {
    let names = with_set_aside(census).filter(|_| !may_lose_records(census))?;
    Some(format!(
        "A start found the store unusable, and set its files aside in data-*/damaged/ of the node's directory: {names}. \
         Check that disk. Unless a loss has been accepted since, the cluster has their records, and you may remove them."
    ))
}
