//! The state of a cluster, put together from what each machine says of itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_client::{AdminConnection, Error, FailureKind};
use rightlink_protocol::admin::{AdminReply, AdminRequest, Counters, MachineStatus, ReplicaStatus};
use rightlink_protocol::roster::{Roster, is_roster_group};
use rightlink_protocol::{ClockReading, ClusterId, Condition, MachineId, TimeOfDay};
use rightlink_tree::GroupId;
use rightlink_wire::{Address, node_address};

use crate::anomaly::{Anomaly, Suspicion};
use crate::fleet::{Fleet, NoRoster, for_each};
use crate::group::Group;
use crate::indirect::IndirectView;
use crate::lag::{self, Lag};
use crate::words::distinct;

/// In a cluster that holds elections all the time, some census must be the last.
const MOST_LOOKS_FOR_ELECTIONS: u32 = 5;

/// So many machines are asked to try a group that seems to have stopped.
const MACHINES_TO_TRY_FROM: usize = 3;

/// Most drained machines that have not said farewell are gone for good, and must not slow every `status`.
const WAIT_FOR_DRAINED: Duration = Duration::from_millis(500);

/// A disk is taken to have hung once a sync of its log has taken this long.
const HUNG_AFTER: Duration = Duration::from_secs(2);

pub struct Census {
    pub roster: Roster,
    pub machines: BTreeMap<MachineId, Presence>,
    /// The [keepers](Roster::keepers), which are not in the cluster.
    pub keepers: BTreeMap<MachineId, Presence>,
    /// What each machine that is up has said in its greeting that it writes and reads.
    pub(crate) formats: BTreeMap<MachineId, rightlink_wire::Format>,
    /// The drained nodes that run a release which the cluster no longer hears. Only a [confirmed](Census::take_confirmed) census looks.
    pub shut_out: Vec<Address>,
    /// The machines that count as down because no IP address was found for their names.
    pub(crate) unresolved: BTreeSet<MachineId>,
    /// Empty unless this census has been [compared](Census::after) with an earlier one.
    pub lags: Vec<Lag>,
    /// `None` while a group of the tree has no leader, which is a problem already.
    suspicion: Option<Suspicion>,
    /// The groups that were electing a leader in the census before this one.
    were_electing: Vec<GroupId>,
    /// Likewise the machines that were [out of touch](Census::out_of_touch).
    were_out_of_touch: BTreeSet<MachineId>,
    looks: u32,
    /// The groups that were found to serve, although no machine that answered leads them.
    pub out_of_sight: BTreeSet<GroupId>,
    /// All that a [confirmed](Census::take_confirmed) census knows if no machine answered at its own address.
    pub indirect: Option<IndirectView>,
}

#[derive(Clone)]
pub enum Presence {
    Up(Box<MachineStatus>),
    /// A process listens at the address, but is waiting to be admitted.
    Waiting,
    /// Likewise, but it is a founder that `init` prepared and did not make a member. It has lost no disk.
    Drafted,
    /// It answers, but has yet to hear of the latest recovery, so it may still take a retired group for live.
    Returning,
    /// A machine of this other cluster listens at the address.
    Displaced(ClusterId),
    /// The machine has met a rival history of this cluster, and serves nothing.
    StandsAside,
    Down,
}

impl Census {
    /// A machine that is asked again may show that another lead has moved, so some update must be the last.
    pub const MOST_UPDATES: u32 = 3;

    /// The pause between the censuses of a run. An ordinary election is over in this time.
    pub const PAUSE: Duration = Duration::from_millis(200);

    /// A census of what these machines said, each asked once.
    pub fn new(roster: Roster, mut machines: BTreeMap<MachineId, Presence>) -> Census {
        for presence in machines.values_mut() {
            if presence.status().is_some_and(|status| status.recoveries < roster.recoveries()) {
                *presence = Presence::Returning;
            }
        }
        // A machine may not have noticed yet that another has returned.
        let up =
            BTreeSet::from_iter(machines.values().filter_map(|presence| Some(presence.status()?.machine)));
        for presence in machines.values_mut() {
            if let Presence::Up(status) = presence {
                status.ext.awaits_trail |=
                    status.ext.trail_passed_over.iter().any(|machine| up.contains(machine));
            }
        }
        // A node that is in no cluster runs only its first shard.
        let is_waiting = |(_, presence): &(&MachineId, &Presence)| {
            matches!(presence, Presence::Waiting | Presence::Drafted)
        };
        let waiting = machines.iter().filter(is_waiting);
        let unstarted = waiting
            .flat_map(|(&first, presence)| roster.shards_of(first).map(|shard| (shard, presence.clone())));
        machines.extend(Vec::from_iter(unstarted));
        let mut census = Census {
            roster,
            machines,
            keepers: BTreeMap::new(),
            formats: BTreeMap::new(),
            shut_out: Vec::new(),
            unresolved: BTreeSet::new(),
            lags: Vec::new(),
            suspicion: None,
            were_electing: Vec::new(),
            were_out_of_touch: BTreeSet::new(),
            looks: 1,
            out_of_sight: BTreeSet::new(),
            indirect: None,
        };
        census.suspicion = Suspicion::of(&census);
        census
    }

    /// Asks every machine at once, so a frozen one costs one short wait.
    pub async fn take(fleet: &Fleet) -> Result<Census, NoRoster> {
        Census::take_without(fleet, |_| false).await
    }

    /// Takes a run of censuses, until whatever looked wrong has passed or has proved to last, and returns the last.
    pub async fn take_confirmed(fleet: &Fleet) -> Result<Census, NoRoster> {
        let mut census = Census::take(fleet).await?;
        while census.needs_another_look() {
            tokio::time::sleep(Census::PAUSE).await;
            // A machine that has been silent twice would only make every further look wait for it.
            let presence = |id| census.machines.get(&id).or(census.keepers.get(&id));
            let is_taken = |id| {
                census.keepers.keys().any(|&other| other != id && census.address(other) == census.address(id))
            };
            let is_silent =
                |id| census.looks > 1 && matches!(presence(id), Some(Presence::Down)) && !is_taken(id);
            census = Census::take_without(fleet, is_silent).await?.after(&census);
        }
        if census
            .machines
            .values()
            .all(|presence| matches!(presence, Presence::Down | Presence::Displaced(_)))
        {
            census.indirect = IndirectView::take(fleet, &census.roster).await;
        }
        census.shut_out = shut_out(&census.roster, fleet).await;
        let serves = |(address, group): (Address, GroupId)| async move {
            fleet.probe(&address, AdminRequest::try_group(group)).await.is_ok().then_some(group)
        };
        let tries = census.tries().into_iter().map(|(machine, group)| (census.address(machine), group));
        census.out_of_sight = for_each(Vec::from_iter(tries), serves).await.into_iter().flatten().collect();
        Ok(census)
    }

    /// The groups that may be serving [out of sight](Census::out_of_sight), each with the machines that should try it.
    /// It may be this computer that is cut off from their members, and not the rest of the cluster.
    pub fn tries(&self) -> Vec<(MachineId, GroupId)> {
        let may_serve = |group: &Group| {
            let is_led = group.replicas.iter().any(|(_, replica)| replica.hears_leader);
            let has_silent_voter = group.voters().iter().any(|&voter| !self.is_up(voter));
            group.is_unavailable() && has_silent_voter && (is_led || !group.is_electing())
        };
        let step = self.up().count().div_ceil(MACHINES_TO_TRY_FROM).max(1);
        let tries = |group: Group| {
            let id = group.id;
            self.up().step_by(step).map(move |status| (status.machine, id))
        };
        self.groups().into_iter().filter(may_serve).flat_map(tries).collect()
    }

    /// Whether it shows trouble that may be only a moment's: an election, a silence, a machine or a replica that seems
    /// behind, or an anomaly.
    pub fn needs_another_look(&self) -> bool {
        let has_new_election = self.electing().any(|group| !self.were_electing.contains(&group));
        let has_new_silence =
            self.out_of_touch().keys().any(|machine| !self.were_out_of_touch.contains(machine));
        let is_starting =
            self.returning().next().is_some() || self.up().any(|status| status.ext.awaits_trail);
        let is_changing = has_new_election || has_new_silence || is_starting;
        (is_changing && self.looks < MOST_LOOKS_FOR_ELECTIONS)
            || (self.looks == 1 && !lag::apparent(self).is_empty())
            || self.suspicion.as_ref().is_some_and(Suspicion::is_undecided)
    }

    /// The machines that may have been given a lead since they answered. A census finds no leader for a group that has never
    /// stopped if the new leader answers before a transfer and the old one after it.
    pub fn outdated(&self) -> BTreeSet<MachineId> {
        let mut machines = BTreeSet::new();
        for group in self.groups().into_iter().filter(Group::is_electing) {
            let led = group.sound().filter(|(_, replica)| replica.hears_leader);
            let Some(term) = led.map(|(_, replica)| replica.term).max() else { continue };
            let unaware = group.sound().filter(|(_, replica)| replica.term < term || !replica.hears_leader);
            machines.extend(unaware.map(|(machine, _)| machine));
        }
        machines
    }

    /// Replaces the [outdated](Census::outdated) answers of those machines that have answered again.
    pub fn updated(mut self, answers: impl IntoIterator<Item = (MachineId, Presence)>) -> Census {
        let is_its_own = |(id, presence): &(MachineId, Presence)| {
            presence.status().is_some_and(|status| status.machine == *id)
        };
        self.machines.extend(answers.into_iter().filter(is_its_own));
        Census { keepers: self.keepers, formats: self.formats, ..Census::new(self.roster, self.machines) }
    }

    fn electing(&self) -> impl Iterator<Item = GroupId> {
        self.groups().into_iter().filter(Group::is_electing).map(|group| group.id)
    }

    /// The machines that answer here, each with the groups in which it is [out of touch](Group::out_of_touch).
    pub fn out_of_touch(&self) -> BTreeMap<MachineId, Vec<GroupId>> {
        let mut machines: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for group in self.groups() {
            group.out_of_touch().for_each(|machine| machines.entry(machine).or_default().push(group.id));
        }
        machines
    }

    /// Makes this census the next of a run. It keeps only the anomalies that the earlier ones had too.
    pub fn after(mut self, earlier: &Census) -> Census {
        if let (Some(now), Some(before)) = (&mut self.suspicion, &earlier.suspicion) {
            now.narrow(before);
        }
        let (lags, were_electing) = (lag::confirmed(earlier, &self), earlier.electing().collect());
        let were_out_of_touch = earlier.out_of_touch().into_keys().collect();
        Census { lags, were_electing, were_out_of_touch, looks: earlier.looks + 1, ..self }
    }

    /// The anomalies that have lasted through a whole run of censuses.
    pub fn anomalies(&self) -> &[Anomaly] {
        self.suspicion.as_ref().map_or(&[], Suspicion::confirmed)
    }

    /// Whether some keys cannot be served although their groups have leaders.
    pub fn has_blocked_keys(&self) -> bool {
        self.anomalies().iter().any(Anomaly::affects_keys)
    }

    /// How many censuses the run has had, with this one.
    pub fn looks(&self) -> u32 {
        self.looks
    }

    /// Takes the machines that are skipped for down, without asking them.
    async fn take_without(fleet: &Fleet, is_skipped: impl Fn(MachineId) -> bool) -> Result<Census, NoRoster> {
        let mut census = Census::by(fleet, fleet.any_roster().await?, &is_skipped).await;
        if !census.roster_is_serving() {
            // The roster may be so old that it lists none of the cluster's present machines.
            let unlisted =
                fleet.seeds().iter().filter(|seed| census.roster.machine_at(seed).is_none()).collect();
            if let Some(roster) = fleet.roster_newer_than(&census.roster, unlisted).await {
                census = Census::by(fleet, roster, &is_skipped).await;
            }
        }
        let newest = census.up().max_by_key(|status| status.roster_edition);
        if let Some(status) = newest.filter(|status| status.roster_edition > census.roster.edition)
            && let Ok(AdminReply::Roster(roster)) =
                fleet.probe(&census.shard_address(status.machine), AdminRequest::Roster).await
        {
            census = Census::by(fleet, *roster, &is_skipped).await;
        }
        for _ in 0..Census::MOST_UPDATES {
            let cluster = census.roster.cluster;
            let probe = |(id, address): (MachineId, Address)| async move {
                (id, Presence::at(&address, cluster, fleet).await)
            };
            let outdated = census.outdated().into_iter().map(|id| (id, census.shard_address(id)));
            let answers = for_each(Vec::from_iter(outdated), probe).await;
            if answers.is_empty() {
                break;
            }
            census = census.updated(answers);
        }
        if census.may_need_drained_disks() {
            let (cluster, untold) = (census.roster.cluster, Vec::from_iter(census.roster.untold.clone()));
            let probe = |(id, address): (MachineId, Address)| async move {
                (id, Presence::at(&address, cluster, fleet).await, address)
            };
            for (id, presence, address) in for_each(untold, probe).await {
                if presence.status().is_some_and(|status| status.machine == id) {
                    census.roster.add_keeper(id, address);
                    census.keepers.insert(id, presence);
                }
            }
        }
        Ok(census)
    }

    /// Whether no member that answers has anything of some group, while the roster's group is down too. Nothing can then list a
    /// drained machine among the keepers, and a fork would leave it behind.
    pub fn may_need_drained_disks(&self) -> bool {
        let replicas = || self.up().flat_map(|status| &status.replicas);
        if replicas().any(|replica| replica.group == self.roster.home() && replica.hears_leader) {
            return false;
        }
        let intact =
            replicas().filter(|replica| !replica.is_forgetful && replica.last_logged != Default::default());
        let held = BTreeSet::from_iter(intact.map(|replica| replica.group));
        self.roster.groups.keys().any(|group| !held.contains(group))
    }

    async fn by(fleet: &Fleet, mut roster: Roster, is_skipped: impl Fn(MachineId) -> bool) -> Census {
        let listed = roster.machines.iter().map(|(&id, entry)| (id, entry.address.clone()));
        let (skipped, probes): (Vec<_>, Vec<_>) =
            listed.chain(roster.keepers().clone()).partition(|&(id, _)| is_skipped(id));
        let cluster = roster.cluster;
        let probe = |(id, address): (MachineId, Address)| async move {
            let mut connection = fleet.connect_to_probe(&address);
            (id, Presence::on(&mut connection, cluster).await, connection.format(), address)
        };
        let mut formats = BTreeMap::new();
        let mut answers: BTreeMap<_, _> =
            skipped.iter().chain(&probes).map(|&(id, _)| (id, Presence::Down)).collect();
        for (listed, presence, format, address) in for_each(probes, probe).await {
            // The disk of a removed machine runs only at its own address, which another may have been given since.
            let id = presence.status().map_or(listed, |status| status.machine);
            if roster.has_removed_machine(id) {
                roster.add_keeper(id, address);
            } else if id != listed {
                continue;
            }
            if presence.status().is_some() && roster.machines.contains_key(&id) {
                formats.extend(format.map(|format| (id, format)));
            }
            answers.insert(id, presence);
        }
        let is_unresolved = |(id, address): &(MachineId, Address)| {
            matches!(answers.get(id), Some(Presence::Down)) && fleet.connect(address).is_unresolved()
        };
        let listed = roster.machines.iter().map(|(&id, entry)| (id, entry.address.clone()));
        let unresolved = listed.filter(is_unresolved).map(|(id, _)| id).collect();
        let (machines, keepers) = answers.into_iter().partition(|(id, _)| roster.machines.contains_key(id));
        Census { keepers, formats, unresolved, ..Census::new(roster, machines) }
    }

    pub fn up(&self) -> impl Iterator<Item = &MachineStatus> {
        self.machines.values().filter_map(Presence::status)
    }

    /// The machines that answer, but have yet to hear of the latest recovery.
    pub fn returning(&self) -> impl Iterator<Item = MachineId> {
        self.machines
            .iter()
            .filter(|(_, presence)| matches!(presence, Presence::Returning))
            .map(|(&id, _)| id)
    }

    pub fn is_up(&self, machine: MachineId) -> bool {
        self.status(machine).is_some()
    }

    /// Whether the machine answers, but cannot sync its log. It then counts toward no majority, and cannot record the
    /// new incarnation of a peer that has rebooted.
    pub fn has_hung_disk(&self, machine: MachineId) -> bool {
        self.status(machine).is_some_and(|status| status.sync_wait >= HUNG_AFTER)
    }

    /// Whether the machine answers, but says that its disk has hung, fails reads or is full.
    pub fn has_faulty_disk(&self, machine: MachineId) -> bool {
        self.status(machine).is_some_and(|status| status.condition == Condition::Faulty)
    }

    /// Whether the machine answers, but cannot pass its restart check.
    pub fn lacks_roster_proof(&self, machine: MachineId) -> bool {
        self.status(machine).is_some_and(|status| status.lacks_roster_proof)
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

    /// Returns how far the newest backup is behind the cluster, if one has been reported.
    pub fn backup_age(&self) -> Option<Duration> {
        let now = self.up().map(|status| status.time_of_day).max()?;
        Some(now.since_1970().saturating_sub(self.roster.ext.backed_up?.since_1970()))
    }

    /// Both clocks of the machine whose time of day is the median, allowing for when each machine answered.
    pub fn clocks(&self) -> Option<ClockReading> {
        let reading = |status: &MachineStatus| {
            Some(ClockReading { time_of_day: status.time_of_day, elapsed: status.clock? })
        };
        let mut readings: Vec<_> = self.up().filter_map(reading).collect();
        readings.sort_unstable_by_key(|reading| reading.offset());
        readings.get(readings.len().saturating_sub(1) / 2).copied()
    }

    /// Returns the address of the machine's node, by which operators know it.
    pub fn address(&self, machine: MachineId) -> Address {
        node_address(&self.shard_address(machine)).into()
    }

    /// Returns the addresses of these machines' nodes, each once.
    pub fn addresses(&self, machines: impl IntoIterator<Item = MachineId>) -> Vec<Address> {
        distinct(machines.into_iter().map(|machine| self.address(machine)))
    }

    /// Returns where to ask this very machine. One that is newer than this roster goes by its number.
    pub fn shard_address(&self, machine: MachineId) -> Address {
        let address = self.roster.address_of(machine).or(self.roster.keepers().get(&machine));
        address.cloned().unwrap_or_else(|| machine.to_string().into())
    }

    /// The address of some machine that is up, for a command that is to run as it stands.
    pub(crate) fn any_address(&self) -> Address {
        self.up().next().map(|status| self.address(status.machine)).unwrap_or_default()
    }

    /// Every group, the roster's included.
    pub fn groups(&self) -> Vec<Group<'_>> {
        let mut groups = BTreeMap::new();
        for (&id, entry) in &self.roster.groups {
            let has_laggard = self.lags.iter().any(|lag| lag.group == id);
            let (members, replicas) = (&entry.members[..], Vec::new());
            let faulty_disks =
                members.iter().copied().filter(|&member| self.has_faulty_disk(member)).collect();
            let (copies_due, is_out_of_sight) = (self.roster.copies_due(), self.out_of_sight.contains(&id));
            groups.insert(
                id,
                Group {
                    id,
                    entry,
                    members,
                    replicas,
                    copies_due,
                    is_out_of_sight,
                    is_unexamined: self.indirect.as_ref().is_some_and(|view| !view.refused.contains(&id)),
                    has_laggard,
                    faulty_disks,
                },
            );
        }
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
        self.groups().into_iter().filter(|group| !is_roster_group(group.id)).collect()
    }

    pub fn is_serving(&self) -> bool {
        self.groups().iter().all(|group| group.leader().is_some())
    }

    /// Whether some records may be left only on disks that no group counts on: a group of the tree has no majority, or
    /// a recovery has yet to end.
    pub fn may_need_old_disks(&self) -> bool {
        let is_stopped = |group: &Group| group.is_unavailable() && !group.is_electing();
        self.roster.recovery().is_some() || self.tree_groups().iter().any(is_stopped)
    }

    pub fn roster_is_serving(&self) -> bool {
        self.up()
            .flat_map(|status| &status.replicas)
            .any(|replica| is_roster_group(replica.group) && replica.serving)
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
        crate::sum_counters(self.up())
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
    status.replicas.iter().filter(|replica| !is_roster_group(replica.group)).map(of).sum()
}

/// Returns the drained nodes that run, but cannot read the cluster's format. No member hears what they keep.
async fn shut_out(roster: &Roster, fleet: &Fleet) -> Vec<Address> {
    let ask = |(machine, address): (MachineId, Address)| async move {
        let mut connection = fleet.connect_to_probe(&address);
        let reply =
            tokio::time::timeout(WAIT_FOR_DRAINED, connection.call(AdminRequest::Status)).await.ok()?;
        let is_there = matches!(reply, Ok(AdminReply::Status(status)) if status.machine == machine);
        (is_there && !connection.format()?.reads.contains(roster.format().number()))
            .then(|| node_address(&address).into())
    };
    distinct(for_each(roster.untold.clone(), ask).await.into_iter().flatten())
}

impl Presence {
    /// Asks whoever listens at `address`.
    async fn at(address: &str, cluster: ClusterId, fleet: &Fleet) -> Presence {
        Presence::on(&mut fleet.connect_to_probe(address), cluster).await
    }

    async fn on(connection: &mut AdminConnection, cluster: ClusterId) -> Presence {
        match connection.call(AdminRequest::Status).await {
            Ok(AdminReply::Status(status)) => Presence::Up(status),
            Ok(AdminReply::StandsAside) => Presence::StandsAside,
            Err(Error::Refused { kind: Some(FailureKind::Busy), .. }) => {
                match connection.call(AdminRequest::Drafts).await {
                    Ok(AdminReply::Drafts(clusters)) if clusters.contains(&cluster) => Presence::Drafted,
                    _ => Presence::Waiting,
                }
            }
            _ => connection.other_cluster().map_or(Presence::Down, Presence::Displaced),
        }
    }

    pub fn status(&self) -> Option<&MachineStatus> {
        match self {
            Presence::Up(status) => Some(status),
            Presence::Waiting
            | Presence::Drafted
            | Presence::Returning
            | Presence::Displaced(_)
            | Presence::StandsAside
            | Presence::Down => None,
        }
    }
}
