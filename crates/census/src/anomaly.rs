//! What can keep keys from being served although every group has a leader.
//!
//! A healthy cluster shows most of these for a moment: a range is between two groups, or an entry is not committed yet.
//! Machines also answer at different moments, so one census may count a moving range twice. An anomaly is therefore
//! believed only if the very same one appears in each of a run of censuses. See [`Census::after`].

use rightlink_protocol::admin::{Coverage, MachineStatus, OpenHandoff, ReplicaStatus};
use rightlink_protocol::roster::{Stage, is_roster_group};
use rightlink_protocol::{Index, MachineId};
use rightlink_tree::{Fences, GroupId};

use crate::{Census, Group};

/// An anomaly is believed once so many censuses in a row have shown it, which takes about two seconds.
const LOOKS: u32 = 10;
/// A bucket whose imbalance changes may hold a gap and some moves besides, or only one leaf that moves all the time.
const LOOKS_IF_UNSTEADY: u32 = 30;

/// Something that is wrong if it lasts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Anomaly {
    /// This bucket of the leaders' summed [`Coverage`] shows that some key is served by no group, or by two.
    Coverage { bucket: usize },
    /// A group has let go of some nodes, and their receiver has not confirmed them.
    Handoff { giver: GroupId, handoff: OpenHandoff },
    /// A leader's log goes on beyond this entry, and it has applied nothing more.
    Stalled { group: GroupId, applied: Index },
    /// No replica that answered can read these keys from its disk.
    Unreadable { group: GroupId, keys: Fences },
    /// A machine cannot reach the leader of a group, so it refuses the requests that it should pass on.
    Unreachable { machine: MachineId, group: GroupId },
    /// A machine's disk does not keep up with its log, its checkpoints or its reads.
    SlowDisk { machine: MachineId },
}

impl Anomaly {
    /// Whether requests for some keys fail while it lasts. The other replicas make up for a slow disk.
    pub fn affects_keys(&self) -> bool {
        !matches!(self, Anomaly::SlowDisk { .. })
    }
}

/// The anomalies that every census of a run has shown so far.
pub(crate) struct Suspicion {
    anomalies: Vec<Anomaly>,
    /// How far each bucket of the coverage was from balance, in the latest census.
    imbalance: Vec<u32>,
    /// Whether each bucket under suspicion has been off by the same amount all along.
    is_steady: bool,
    /// A recovery is open. Keys without an owner are then expected, so it takes no further look to believe in them.
    expects_gaps: bool,
    looks: u32,
}

impl Suspicion {
    /// What this census alone shows. There is no telling while a group of the tree has no leader.
    pub fn of(census: &Census) -> Option<Suspicion> {
        if census.tree_groups().iter().any(Group::is_unavailable) {
            return None;
        }
        let (mut anomalies, mut served, mut held) = (Vec::new(), Coverage::default(), Coverage::default());
        for group in census.groups() {
            let Some(leader) = group.leading_replica() else { continue };
            served.merge(&leader.served);
            held.merge(&leader.leaving);
            anomalies.extend(of_group(&group, leader));
        }
        held.merge(&served);
        // A bucket that the open handoffs account for is in order. One that does not finish is an anomaly by itself.
        let (imbalance, unexplained) = (served.imbalance(), held.imbalance());
        let unbalanced =
            (0..imbalance.len()).filter(|&bucket| imbalance[bucket] != 0 && unexplained[bucket] != 0);
        anomalies.extend(unbalanced.map(|bucket| Anomaly::Coverage { bucket }));
        anomalies.extend(census.up().flat_map(|status| of_machine(status, census)));
        let expects_gaps = census.roster.recovery().is_some();
        Some(Suspicion { anomalies, imbalance, is_steady: true, expects_gaps, looks: 1 })
    }

    /// Keeps only the anomalies that the earlier censuses showed too.
    pub fn narrow(&mut self, earlier: &Suspicion) {
        self.anomalies.retain(|anomaly| earlier.anomalies.contains(anomaly));
        let has_changed = |anomaly: &Anomaly| matches!(*anomaly, Anomaly::Coverage { bucket } if self.imbalance[bucket] != earlier.imbalance[bucket]);
        self.is_steady = earlier.is_steady && !self.anomalies.iter().any(has_changed);
        self.looks = earlier.looks + 1;
    }

    /// Whether it takes another census to tell whether the anomalies last.
    pub fn is_undecided(&self) -> bool {
        let is_expected =
            |anomaly: &Anomaly| self.expects_gaps && matches!(anomaly, Anomaly::Coverage { .. });
        let looks = if self.is_steady || self.expects_gaps { LOOKS } else { LOOKS_IF_UNSTEADY };
        !self.anomalies.iter().all(is_expected) && self.looks < looks
    }

    /// The anomalies, once they are believed.
    pub fn confirmed(&self) -> &[Anomaly] {
        if self.is_undecided() { &[] } else { &self.anomalies }
    }
}

fn of_group(group: &Group, leader: &ReplicaStatus) -> impl Iterator<Item = Anomaly> {
    let handoff = leader.oldest_handoff.clone().map(|handoff| Anomaly::Handoff { giver: group.id, handoff });
    let stalled =
        leader.has_unapplied.then_some(Anomaly::Stalled { group: group.id, applied: leader.applied });
    let unreadable = unreadable_keys(group, leader).map(|keys| Anomaly::Unreadable { group: group.id, keys });
    [handoff, stalled, unreadable].into_iter().flatten()
}

fn of_machine(status: &MachineStatus, census: &Census) -> impl Iterator<Item = Anomaly> {
    let machine = status.machine;
    let has_keys = |group: &&GroupId| {
        census.roster.groups.get(group).is_some_and(|entry| entry.stage != Stage::Unborn)
            && !is_roster_group(**group)
    };
    let unreachable = status
        .unreachable_groups
        .iter()
        .filter(has_keys)
        .map(move |&group| Anomaly::Unreachable { machine, group });
    unreachable.chain(status.disk_slow.then_some(Anomaly::SlowDisk { machine }))
}

/// Each replica names only its first run of damaged leaves. Those that a peer can repair soon go, and leave one that none can.
/// A replica need not be proven to supply a leaf, since all that it has applied was committed.
fn unreadable_keys(group: &Group, leader: &ReplicaStatus) -> Option<Fences> {
    let holders = &leader.unreadable.as_ref()?.holders;
    let replicas = group.replicas.iter().filter(|(machine, _)| holders.contains(machine));
    let damaged = replicas.map(|(_, replica)| Some(replica.unreadable.as_ref()?.keys.clone()));
    damaged.reduce(|common, next| common?.intersect(&next?))?
}
