//! The state of a cluster, put together from what each machine says of itself.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_client::{Error, FailureKind};
use rightlink_protocol::admin::{
    AdminReply, AdminRequest, Counters, MachineStatus, ProofStatus, ReplicaStatus,
};
use rightlink_protocol::roster::{GroupEntry, ROSTER_GROUP, Roster, Stage};
use rightlink_protocol::{MachineId, TimeOfDay};
use rightlink_tree::GroupId;
use rightlink_wire::Address;

use crate::fleet::{Fleet, NoRoster};

const ELECTION: Duration = Duration::from_millis(200);

pub struct Census {
    pub roster: Roster,
    pub machines: BTreeMap<MachineId, Presence>,
}

pub enum Presence {
    Up(Box<MachineStatus>),
    /// A process listens at the address, but is waiting to be admitted.
    Waiting,
    Down,
}

/// One group, and those of its replicas whose machines answered.
pub struct Group<'a> {
    pub id: GroupId,
    pub entry: &'a GroupEntry,
    pub members: &'a [MachineId],
    pub replicas: Vec<(MachineId, &'a ReplicaStatus)>,
}

impl Census {
    /// Asks every machine at once, so a frozen one costs one short wait.
    pub async fn take(fleet: &Fleet) -> Result<Census, NoRoster> {
        let census = Census::by(fleet, fleet.any_roster().await?).await;
        let newest = census.up().max_by_key(|status| status.roster_edition);
        if let Some(status) = newest.filter(|status| status.roster_edition > census.roster.edition)
            && let Ok(AdminReply::Roster(roster)) =
                fleet.probe(&census.address(status.machine), AdminRequest::Roster).await
        {
            return Ok(Census::by(fleet, *roster).await);
        }
        Ok(census)
    }

    /// An ordinary election is over before anyone could read of it.
    pub async fn take_past_elections(fleet: &Fleet) -> Result<Census, NoRoster> {
        let census = Census::take(fleet).await?;
        if !census.groups().iter().any(Group::is_electing) {
            return Ok(census);
        }
        tokio::time::sleep(ELECTION).await;
        Census::take(fleet).await
    }

    async fn by(fleet: &Fleet, roster: Roster) -> Census {
        let addresses = roster.machines.values().map(|entry| &entry.address);
        let replies = fleet.probe_all(addresses, &AdminRequest::Status).await;
        let presence = |(&id, reply)| match reply {
            Ok(AdminReply::Status(status)) if status.machine == id => (id, Presence::Up(status)),
            Err(Error::Refused { kind: Some(FailureKind::Busy), .. }) => (id, Presence::Waiting),
            _ => (id, Presence::Down),
        };
        let machines = roster.machines.keys().zip(replies).map(presence).collect();
        Census { roster, machines }
    }

    pub fn up(&self) -> impl Iterator<Item = &MachineStatus> {
        self.machines.values().filter_map(Presence::status)
    }

    pub fn is_up(&self, machine: MachineId) -> bool {
        self.status(machine).is_some()
    }

    pub fn status(&self, machine: MachineId) -> Option<&MachineStatus> {
        self.machines.get(&machine)?.status()
    }

    /// By the median of the machines' clocks.
    pub fn time_of_day(&self) -> Option<TimeOfDay> {
        let mut readings: Vec<_> = self.up().map(|status| status.time_of_day).collect();
        readings.sort_unstable();
        readings.get(readings.len() / 2).copied()
    }

    /// A machine that is newer than this roster goes by its number.
    pub fn address(&self, machine: MachineId) -> Address {
        self.roster.address_of(machine).cloned().unwrap_or_else(|| machine.to_string().into())
    }

    /// Every group, the roster's included.
    pub fn groups(&self) -> Vec<Group<'_>> {
        let groups = self.roster.groups.iter();
        let mut groups: BTreeMap<_, _> = groups
            .map(|(&id, entry)| (id, Group { id, entry, members: &entry.members, replicas: Vec::new() }))
            .collect();
        for status in self.up() {
            for replica in &status.replicas {
                if let Some(group) = groups.get_mut(&replica.group) {
                    group.replicas.push((status.machine, replica));
                }
            }
        }
        groups.into_values().collect()
    }

    /// The groups that are home to the tree.
    pub fn tree_groups(&self) -> Vec<Group<'_>> {
        self.groups().into_iter().filter(|group| group.id != ROSTER_GROUP).collect()
    }

    pub fn is_serving(&self) -> bool {
        self.groups().iter().all(|group| group.leader().is_some())
    }

    pub fn roster_is_serving(&self) -> bool {
        self.up()
            .flat_map(|status| &status.replicas)
            .any(|replica| replica.group == ROSTER_GROUP && replica.serving)
    }

    /// Replicas that their groups have no more use for, and that their machines have yet to drop.
    pub fn stray_replicas(&self) -> usize {
        let is_stray = |machine, group| {
            let entry = self.roster.groups.get(&group);
            self.roster.has_removed_group(group)
                || entry.is_some_and(|entry| entry.holders().all(|holder| holder != machine))
        };
        self.up()
            .map(|status| {
                status.replicas.iter().filter(|replica| is_stray(status.machine, replica.group)).count()
            })
            .sum()
    }

    /// Each record once, however many replicas hold it.
    pub fn records(&self) -> u64 {
        self.tree_groups().iter().filter_map(Group::freshest).map(|replica| replica.records).sum()
    }

    /// Each counter by name, summed over the machines that are up.
    pub fn counters(&self) -> BTreeMap<String, u64> {
        let mut sums = BTreeMap::new();
        for (name, count) in self.up().flat_map(|status| counters_by_name(&status.counters)) {
            *sums.entry(name).or_default() += count;
        }
        sums
    }

    /// How many nodes the tree has on each level, from the leaves up.
    pub fn nodes_by_level(&self) -> Vec<u64> {
        let mut levels = Vec::new();
        for replica in self.tree_groups().iter().filter_map(Group::freshest) {
            levels.resize(levels.len().max(replica.nodes.len()), 0);
            levels.iter_mut().zip(&replica.nodes).for_each(|(sum, nodes)| *sum += nodes);
        }
        levels
    }
}

pub fn counters_by_name(counters: &Counters) -> impl Iterator<Item = (String, u64)> + use<> {
    let serde_json::Value::Object(fields) = serde_json::json!(counters) else {
        unreachable!("it is a struct")
    };
    fields.into_iter().filter_map(|(name, value)| Some((name, value.as_u64()?)))
}

/// Sums over a machine's replicas of the tree.
pub fn total(status: &MachineStatus, of: impl Fn(&ReplicaStatus) -> u64) -> u64 {
    status.replicas.iter().filter(|replica| replica.group != ROSTER_GROUP).map(of).sum()
}

/// Whether a machine's replica takes itself to count toward a majority.
pub fn is_sound(machine: MachineId, replica: &ReplicaStatus) -> bool {
    replica.voters.contains(&machine) && replica.proof == ProofStatus::Proven
}

impl Presence {
    pub fn status(&self) -> Option<&MachineStatus> {
        match self {
            Presence::Up(status) => Some(status),
            Presence::Waiting | Presence::Down => None,
        }
    }
}

impl<'a> Group<'a> {
    /// Machines answer at different moments, so two may claim to serve. The later term is the true one.
    pub fn leader(&self) -> Option<MachineId> {
        let serving = self.replicas.iter().filter(|(_, replica)| replica.serving);
        serving.max_by_key(|(_, replica)| replica.term).map(|&(machine, _)| machine)
    }

    pub fn freshest(&self) -> Option<&'a ReplicaStatus> {
        self.replicas.iter().map(|&(_, replica)| replica).max_by_key(|replica| replica.applied)
    }

    pub fn bytes(&self) -> u64 {
        self.freshest().map_or(0, |replica| replica.bytes)
    }

    /// An unborn group holds no keys, so nothing is refused for its sake.
    pub fn is_unavailable(&self) -> bool {
        self.leader().is_none() && self.entry.stage != Stage::Unborn
    }

    /// By the group's own log, which follows the roster at its own pace.
    pub fn voters(&self) -> &'a [MachineId] {
        let logged = self.freshest().map(|replica| &replica.voters[..]);
        logged.filter(|voters| !voters.is_empty()).unwrap_or(self.members)
    }

    /// The voters that count toward a majority now.
    pub fn sound_members(&self) -> usize {
        let voters = self.replicas.iter().filter(|(machine, _)| self.voters().contains(machine));
        voters.filter(|&&(machine, replica)| is_sound(machine, replica)).count()
    }

    pub fn is_electing(&self) -> bool {
        self.leader().is_none() && self.sound_members() >= self.majority()
    }

    /// Until a dead voter has been removed, the group cannot spare one of the others, however many they are.
    pub fn is_under_replicated(&self) -> bool {
        self.sound_members() < self.members.len().max(self.voters().len())
    }

    pub fn majority(&self) -> usize {
        self.voters().len() / 2 + 1
    }

    /// For how long its leader has not heard a member.
    pub fn silence_of(&self, member: MachineId) -> Option<Duration> {
        let (_, leader) = self.replicas.iter().find(|(_, replica)| replica.serving)?;
        leader.repair.silences.iter().find(|(silent, _)| *silent == member).map(|&(_, span)| span)
    }

    /// How many bytes its new members have, of how many that they need.
    pub fn copied(&self) -> (u64, u64) {
        let arrivals = self.replicas.iter().filter(|(machine, _)| self.entry.arriving().contains(machine));
        let held =
            arrivals.map(|(_, replica)| (replica.bytes + replica.repair.fetched_bytes).min(self.bytes()));
        (held.sum(), self.bytes() * self.entry.arriving().len() as u64)
    }
}
