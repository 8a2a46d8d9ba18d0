//! The log of what befalls a machine's replicas. The protocol writes no log of its own, so its status is compared
//! with that of a moment ago. Nothing is logged for a request, and nothing that flaps can flood the log.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rightlink_protocol::admin::{MachineStatus, ProofStatus, ReceiptAlarms, ReplicaStatus};
use rightlink_protocol::{Machine, MachineId, RIVAL_HISTORIES};
use tracing::{error, info, warn};

const PERIOD: Duration = Duration::from_secs(1);

pub struct Chronicle {
    looked_at: Instant,
    before: MachineStatus,
    stood_aside: bool,
}

impl Chronicle {
    pub fn new(now: Instant, machine: &Machine) -> Chronicle {
        Chronicle { looked_at: now, before: machine.status(), stood_aside: machine.stands_aside() }
    }

    pub fn look(&mut self, now: Instant, machine: &Machine) {
        if now.saturating_duration_since(self.looked_at) < PERIOD {
            return;
        }
        if machine.stands_aside() && !self.stood_aside {
            let told_by = machine.told_to_stand_aside_by().map(tracing::field::display);
            error!(event = "stood_aside", told_by, "this machine has stood aside. {RIVAL_HISTORIES}");
        }
        let before = std::mem::replace(self, Chronicle::new(now, machine)).before;
        let after = &self.before;
        match (before.disk_full, after.disk_full) {
            (false, true) => warn!(event = "disk_full", "the disk is full. Free some space"),
            (true, false) => info!(event = "disk_freed", "the disk has room again"),
            _ => {}
        }
        match (before.metadata.is_at_limit(), after.metadata.is_at_limit()) {
            (false, true) => {
                warn!(event = "memory_full", "there is no memory for more leaves. Raise --cache-mb")
            }
            (true, false) => info!(event = "memory_freed", "there is memory for more leaves again"),
            _ => {}
        }
        match (before.probation, after.probation) {
            (None, Some((symptom, _))) => {
                warn!(event = "probation", ?symptom, "this machine is slow or faulty, and gives up its leads")
            }
            (Some(_), None) => info!(event = "probation_ended", "this machine may lead again"),
            _ => {}
        }
        match (before.expiry_stopped, after.expiry_stopped) {
            (false, true) => warn!(
                event = "expiry_stopped",
                "expiry has stopped, because the time of day has jumped or the whole cluster was down. See \
                 `rightlink status`"
            ),
            (true, false) => info!(event = "expiry_resumed", "expiry is no longer stopped on this machine"),
            _ => {}
        }
        if after.lacks_roster_proof && before.unheard != after.unheard {
            let wait = machine.describe_roster_wait();
            warn!(
                event = "awaiting_machines",
                "this machine takes part only in groups whose other members all do: {wait}"
            );
        } else if before.lacks_roster_proof && !after.lacks_roster_proof {
            info!(event = "machines_heard", "this machine has missed no recovery, and votes again");
        }
        note_alarms(&before.ext.alarms, &after.ext.alarms);
        for group in
            after.ext.unproven_rollbacks.iter().filter(|group| !before.ext.unproven_rollbacks.contains(group))
        {
            warn!(
                event = "receipt_unknown",
                group = group.0,
                "the group lacks a receipt that its caller may have invented. See `rightlink status`"
            );
        }
        let name =
            |id: MachineId| machine.roster().node_address_of(id).map_or(id.to_string(), |a| a.to_string());
        let mut gone: BTreeMap<_, _> =
            before.replicas.iter().map(|replica| (replica.group, replica)).collect();
        for replica in &after.replicas {
            match gone.remove(&replica.group) {
                Some(earlier) => note_changes(earlier, replica, name),
                None => info!(event = "replica_added", group = replica.group.0, "holding a new replica"),
            }
        }
        for group in gone.into_keys() {
            info!(
                event = "replica_dropped",
                group = group.0,
                "dropped a replica that its group no longer needs"
            );
        }
    }
}

fn note_alarms(before: &ReceiptAlarms, after: &ReceiptAlarms) {
    for group in after.rolled_back.iter().filter(|group| !before.rolled_back.contains(group)) {
        error!(
            event = "rolled_back",
            group = group.0,
            "the group lacks changes for which there is a receipt. See `rightlink status`"
        );
    }
    if let (None, Some((group, _))) = (before.missed_recovery, after.missed_recovery) {
        error!(
            event = "recovery_missed",
            group = group.0,
            "a client has been told of a recovery that may have given the group up. See `rightlink status`"
        );
    }
}

fn note_changes(before: &ReplicaStatus, after: &ReplicaStatus, name: impl Fn(MachineId) -> String) {
    let (group, term) = (after.group.0, after.term.0);
    match after.leader {
        Some(leader) if (before.leader, before.term) != (after.leader, after.term) => {
            info!(event = "leader", group, term, leader = name(leader), "the group has a new leader")
        }
        None if before.leader.is_some() => warn!(event = "no_leader", group, term, "the group has no leader"),
        _ => {}
    }
    let is_silent =
        |replica: &ReplicaStatus, member| replica.repair.silences.iter().any(|&(m, _)| m == member);
    for &(member, _) in after.repair.silences.iter().filter(|&&(member, _)| !is_silent(before, member)) {
        warn!(
            event = "member_silent",
            group,
            member = name(member),
            "a member is silent, or its disk is faulty"
        );
    }
    if before.voters != after.voters && !before.voters.is_empty() {
        let voters = after.voters.iter().map(|&voter| name(voter)).collect::<Vec<_>>().join(",");
        info!(event = "voters", group, voters, "the group has changed its members");
    }
    if before.proof != ProofStatus::Proven && after.proof == ProofStatus::Proven {
        info!(event = "replica_proven", group, "the replica counts toward a majority");
    }
    if after.damaged_pages > before.damaged_pages {
        let pages = after.damaged_pages;
        warn!(event = "pages_damaged", group, pages, "fetching damaged pages from a peer. Check the disk");
    }
}
