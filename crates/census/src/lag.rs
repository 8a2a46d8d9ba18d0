//! Replicas that vote and answer, yet are far behind their mates.
//!
//! One census cannot show that: machines answer at different moments, and a busy group moves on meanwhile. So a
//! replica lags only if a later census finds it still short of where its group was in the earlier one.

use std::collections::BTreeMap;

use rightlink_protocol::admin::{ReplicaStatus, is_far_behind};
use rightlink_protocol::{Index, MachineId};
use rightlink_tree::GroupId;

use crate::Census;

/// How far one replica is behind the freshest of its group.
pub struct Lag {
    pub machine: MachineId,
    pub group: GroupId,
    pub entries: u64,
    /// An estimate, which leaves out whatever only replaces other data.
    pub bytes: u64,
    /// The replica has found itself far behind, perhaps by overwrites.
    is_admitted: bool,
    applied: Index,
    goal: Index,
}

impl Lag {
    fn of(machine: MachineId, replica: &ReplicaStatus, freshest: &ReplicaStatus) -> Lag {
        let held = replica.bytes.max(replica.repair.fetched_bytes);
        Lag {
            machine,
            group: replica.group,
            entries: freshest.applied.0 - replica.applied.0,
            bytes: freshest.bytes.saturating_sub(held),
            is_admitted: replica.is_far_behind,
            applied: replica.applied,
            goal: freshest.applied,
        }
    }

    fn is_far(&self) -> bool {
        is_far_behind(self.entries, self.bytes) || (self.is_admitted && self.entries > 0)
    }
}

/// The sound replicas that this census alone makes look far behind.
pub(crate) fn apparent(census: &Census) -> Vec<Lag> {
    let mut lags = Vec::new();
    for group in census.groups() {
        let Some(freshest) = group.freshest() else { continue };
        lags.extend(group.sound().map(|(machine, replica)| Lag::of(machine, replica, freshest)));
    }
    lags.retain(Lag::is_far);
    lags
}

pub(crate) fn confirmed(earlier: &Census, later: &Census) -> Vec<Lag> {
    let goals: BTreeMap<_, _> =
        apparent(earlier).iter().map(|lag| ((lag.machine, lag.group), lag.goal)).collect();
    let mut lags = apparent(later);
    lags.retain(|lag| goals.get(&(lag.machine, lag.group)).is_some_and(|&goal| lag.applied < goal));
    lags
}
