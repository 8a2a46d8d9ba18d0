//! The roster: which machines there are, which of them form each group, and the cluster's settings.
//!
//! It is changed through a replica group of its own, and every machine keeps a copy. No request, split or
//! failover waits for it.

mod change;
mod placement;

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{GroupId, LeafLimits};
use rightlink_wire::Address;
use serde::{Deserialize, Serialize};

pub(crate) use self::change::Change;
use crate::{ClusterId, MachineId, Start};

/// The group whose log holds the roster. It holds no part of the tree.
pub const ROSTER_GROUP: GroupId = GroupId(0);
/// The home of the tree's first leaf.
pub const FIRST_GROUP: GroupId = GroupId(1);
pub(crate) const FIRST_EDITION: u64 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub cluster: ClusterId,
    /// Rises with every change.
    pub edition: u64,
    pub settings: Settings,
    pub machines: BTreeMap<MachineId, MachineEntry>,
    pub groups: BTreeMap<GroupId, GroupEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// A leaf splits when it holds more records than this, or more bytes than `leaf_bytes`.
    pub leaf_records: u32,
    pub leaf_bytes: u32,
    /// An interior node splits when it has more children than this.
    pub fanout: u32,
    /// How long a machine may be down before its replicas are made again elsewhere.
    pub repair_after: Duration,
    /// How old the time in a key may get before its record is removed. `None` keeps all for ever.
    pub retention: Option<Duration>,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            leaf_records: u32::MAX,
            leaf_bytes: 32 * 1024,
            fanout: 512,
            repair_after: Duration::from_secs(300),
            retention: None,
        }
    }
}

impl Settings {
    pub fn leaf_limits(&self) -> LeafLimits {
        LeafLimits { records: self.leaf_records as usize, bytes: self.leaf_bytes as usize }
    }
}

/// How a machine introduces itself when it founds or joins a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applicant {
    pub address: Address,
    /// Empty if the machine shares its fate with no other.
    pub zone: String,
    pub start: Start,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineEntry {
    pub address: Address,
    pub zone: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupEntry {
    /// Who should hold a replica. The first should lead.
    pub members: Vec<MachineId>,
    /// The first members. Only in the start named here may one of them take an empty replica for a new one.
    pub founders: Vec<(MachineId, Start)>,
}

impl MachineEntry {
    fn of(applicant: &Applicant) -> MachineEntry {
        MachineEntry { address: applicant.address.clone(), zone: applicant.zone.clone() }
    }
}

impl Roster {
    /// The roster of a new cluster. Machines are numbered from 1, in the order given.
    pub fn found(cluster: ClusterId, settings: Settings, applicants: &[Applicant]) -> Roster {
        let machines: BTreeMap<_, _> =
            (1..).map(MachineId).zip(applicants.iter().map(MachineEntry::of)).collect();
        let entry = |members: Vec<MachineId>| {
            let founders =
                members.iter().map(|&member| (member, applicants[member.0 as usize - 1].start)).collect();
            GroupEntry { members, founders }
        };
        let groups =
            (0..).map(GroupId).zip(placement::first_groups(&machines).into_iter().map(entry)).collect();
        Roster { cluster, edition: FIRST_EDITION, settings, machines, groups }
    }

    pub fn machine_at(&self, address: &str) -> Option<MachineId> {
        self.machines.iter().find(|(_, entry)| &*entry.address == address).map(|(&id, _)| id)
    }

    pub fn address_of(&self, machine: MachineId) -> Option<&Address> {
        self.machines.get(&machine).map(|entry| &entry.address)
    }

    pub fn members_of(&self, group: GroupId) -> &[MachineId] {
        self.groups.get(&group).map_or(&[], |entry| &entry.members)
    }
}
