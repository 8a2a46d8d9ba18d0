//! Voters that answer the operator, but cannot give each other their reports.

use std::collections::BTreeSet;

use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{Position, ProofStatus, ReplicaStatus};

use super::addresses;
use crate::{Census, Group};

/// Whether both machines have a replica that has had time to hear the other, and either has not.
fn are_apart(group: &Group, one: MachineId, other: MachineId) -> bool {
    let silent_at = |machine| group.replicas.iter().find(|&&(id, _)| id == machine)?.1.silent_voters.as_ref();
    silent_at(one)
        .zip(silent_at(other))
        .is_some_and(|(at_one, at_other)| at_one.contains(&other) || at_other.contains(&one))
}

/// The voters that this one is apart from.
fn beyond_reach(group: &Group, machine: MachineId) -> Vec<MachineId> {
    group.voters().iter().copied().filter(|&voter| are_apart(group, machine, voter)).collect()
}

/// For each set of voters that all hear each other, the voters that are left out. With no partition, none are.
pub fn exclusions(group: &Group) -> Vec<Vec<MachineId>> {
    let are_the_rest_in_touch = |excluded: &Vec<MachineId>| {
        let rest = || group.voters().iter().copied().filter(|voter| !excluded.contains(voter));
        rest().all(|one| rest().all(|other| !are_apart(group, one, other)))
    };
    group.voters().iter().map(|&voter| beyond_reach(group, voter)).filter(are_the_rest_in_touch).collect()
}

/// Names the voter that is apart from the most others, if any is.
pub fn describe(census: &Census, group: &Group) -> Option<String> {
    if group.voters().iter().any(|&voter| super::upgrade::is_left_behind(census, voter)) {
        return Some("Some of them run an earlier release.".into());
    }
    let cuts = group.voters().iter().map(|&voter| (voter, beyond_reach(group, voter)));
    let (voter, others) =
        cuts.filter(|(_, others)| !others.is_empty()).max_by_key(|(_, others)| others.len())?;
    Some(format!(
        "{} answers here, but is out of touch with {}. Check the network between them.",
        census.address(voter),
        addresses(census, others)
    ))
}

/// The unproven machines whose disks may be old copies, by the answer of a voter that cannot tell them so itself.
///
/// A majority has synced each entry that this witness has applied, and has voted for each leader that it knows. If too many
/// voters now lack one of these, then one of them has forgotten it, and nothing says which.
pub fn suspects(census: &Census) -> BTreeSet<MachineId> {
    let mut suspects = BTreeSet::new();
    for group in census.groups() {
        let voters = || group.replicas.iter().filter(|(machine, _)| group.voters().contains(machine));
        let is_unheard = |machine| census.has_hung_disk(machine) || !beyond_reach(&group, machine).is_empty();
        for (_, witness) in voters().filter(|&&(machine, _)| is_unheard(machine)) {
            for lacks in [lacks_applied_entry, lacks_election] {
                // A replica that is known to have lost data may have had it.
                let lacking =
                    || voters().filter(|(_, replica)| !replica.is_forgetful && lacks(replica, witness));
                if 2 * lacking().count() > group.voters().len() {
                    let unproven = lacking().filter(|(_, replica)| replica.proof != ProofStatus::Proven);
                    suspects.extend(unproven.map(|&(machine, _)| machine));
                }
            }
        }
    }
    suspects
}

fn lacks_applied_entry(replica: &ReplicaStatus, witness: &ReplicaStatus) -> bool {
    replica.last_logged.index < witness.applied
        || replica.last_logged < Position { term: witness.applied_term, index: witness.applied }
}

fn lacks_election(replica: &ReplicaStatus, witness: &ReplicaStatus) -> bool {
    replica.term < if witness.leader.is_some() { witness.term } else { witness.last_logged.term }
}

/// Says why no word is asked for the [`suspects`].
pub fn old_disks(census: &Census) -> Option<String> {
    let suspects = suspects(census);
    (!suspects.is_empty()).then(|| {
        format!(
            "Do not vouch for {}. A machine that is cut off, or whose disk has hung, knows of writes or elections that the \
             rest of its group has forgotten, so a disk has gone back in time. Bring that machine back into service, and \
             the others can catch up from it.",
            addresses(census, suspects)
        )
    })
}
