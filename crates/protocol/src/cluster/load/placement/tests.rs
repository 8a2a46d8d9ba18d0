//! The decisions of 300 leaders over days and weeks, with requests and bytes as plain numbers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rightlink_wire::Stamp;

use super::*;
use crate::cluster::load::tests::{HOSTS, roster};
use crate::message::load::MachineLoad;
use crate::roster::is_roster_group;

const MACHINES: usize = 300;
const DEPOTS: usize = 200;
const HOUR: Duration = Duration::from_secs(3600);
/// Three requests in ten insert 130 bytes.
const BYTES_PER_REQUEST: f64 = 0.3 * 130.0;
/// A leader knows of so many groups besides the active ones.
const IDLE_GROUPS_KNOWN: usize = 128;

/// A cluster in which every move that [`Placement`] chooses takes effect at once.
struct Cluster {
    roster: Roster,
    groups: Vec<GroupId>,
    limits: Limits,
    rng: Rng,
    now: Duration,
    /// The requests a second at each edge of each active group, the busiest first, and when the group became active.
    edges: BTreeMap<GroupId, (Vec<f32>, Duration)>,
    /// By machine number.
    bytes: Vec<f64>,
    /// What was written and when, oldest first.
    written: VecDeque<(Duration, GroupId, f64)>,
    moves: u64,
}

impl Cluster {
    /// Each depot's edge begins in a group drawn at random.
    fn new(rate: f32) -> Cluster {
        let roster = roster(MACHINES);
        let groups = roster.groups.keys().copied().filter(|&group| !is_roster_group(group)).collect();
        let mut cluster = Cluster {
            roster,
            groups,
            limits: Limits::default(),
            rng: Rng::with_seed(1),
            now: Duration::ZERO,
            edges: BTreeMap::new(),
            bytes: vec![0.0; MACHINES + 1],
            written: VecDeque::new(),
            moves: 0,
        };
        let weights = (1..=DEPOTS).map(|rank| (rank as f32).powf(-0.99));
        let total: f32 = weights.clone().sum();
        for weight in weights {
            let group = cluster.groups[cluster.rng.usize(..cluster.groups.len())];
            cluster.add_edge(group, rate * weight / total);
        }
        cluster
    }

    fn add_edge(&mut self, group: GroupId, rate: f32) {
        let (rates, _) = self.edges.entry(group).or_insert((Vec::new(), self.now));
        rates.insert(rates.partition_point(|&other| other > rate), rate);
    }

    fn leader(&self, group: GroupId) -> MachineId {
        self.roster.members_of(group)[0]
    }

    fn machine_rates(&self) -> BTreeMap<MachineId, f32> {
        let mut rates = BTreeMap::new();
        for (&group, (edges, _)) in &self.edges {
            *rates.entry(self.leader(group)).or_default() += edges.iter().sum::<f32>();
        }
        rates
    }

    /// Returns what gossip would have told a leader.
    fn gossip(&mut self) -> Loads {
        let (mut loads, machine_rates) = (Loads::default(), self.machine_rates());
        let sample: Vec<_> =
            (0..IDLE_GROUPS_KNOWN).map(|_| self.groups[self.rng.usize(..self.groups.len())]).collect();
        for group in sample.into_iter().chain(self.edges.keys().copied()) {
            let (leader, edges) = (self.leader(group), self.edges.get(&group));
            let bytes =
                self.roster.members_of(group).iter().map(|member| self.bytes[member.0 as usize] as f32);
            loads.put(Load {
                group,
                leader,
                rate: edges.map_or(0.0, |(rates, _)| rates.iter().sum()),
                old_reads: 0.0,
                trickle: 0.0,
                is_quiet: false,
                has_edges: edges.is_some(),
                burden: MachineLoad {
                    rate: machine_rates.get(&leader).copied().unwrap_or(0.0),
                    ..MachineLoad::default()
                },
                bytes: 0.0,
                metadata_bytes: 0.0,
                fullness: bytes.clone().sum::<f32>() / 3.0,
                fullest: bytes.fold(0.0, f32::max),
                is_open: true,
                is_sound: true,
                takes_edges: true,
                stamp: Stamp(0),
            });
        }
        loads
    }

    /// Lets each active group's leader decide once.
    fn decide(&mut self) {
        let mut loads = self.gossip();
        for group in self.edges.keys().copied().collect::<Vec<_>>() {
            let (rates, since) = self.edges[&group].clone();
            let scale = Scale::new(&loads, &self.roster, &self.limits);
            let (own, placement) = (loads.get(group).unwrap(), Placement::new(&loads, &self.roster, &scale));
            let (is_surplus, is_overloaded) = (
                placement
                    .gatherer(
                        &MoveProposal { reason: Reason::Gather, giver: own, rate: 0.0, bytes: 0.0 },
                        &mut self.rng,
                    )
                    .is_some(),
                own.strain() > scale.most_strain(),
            );
            let may_fill = self.now - since
                >= stay(rates.len() as u32, own.rate, self.roster.machines.len(), &self.limits);
            let successor = (may_fill.then_some(Departure::Filled).into_iter().chain([Departure::Crowded]))
                .filter(|_| !is_surplus)
                .find_map(|cause| placement.successor(&own, cause, &mut self.rng));
            if !(is_surplus || (is_overloaded && rates.len() > 1) || successor.is_some()) {
                continue;
            }
            self.edges.remove(&group);
            let mut kept = Vec::new();
            for (rank, rate) in rates.into_iter().enumerate() {
                let (giver, placement) =
                    (loads.get(group).unwrap(), Placement::new(&loads, &self.roster, &scale));
                let reason = if is_surplus { Reason::Gather } else { Reason::Spread };
                let bid = MoveProposal { reason, giver, rate, bytes: 0.0 };
                let receiver = match successor {
                    None if is_surplus => placement.gatherer(&bid, &mut self.rng).map(|load| load.group),
                    None if rank == 0 || !is_worth_spreading(&bid, &scale) => None,
                    None => placement.reliever(&bid, &mut self.rng).map(|load| load.group),
                    successor => successor,
                };
                let Some(receiver) = receiver else {
                    kept.push(rate);
                    continue;
                };
                loads.shift(group, -rate, 0.0);
                loads.promise(receiver, &bid);
                self.add_edge(receiver, rate);
                self.moves += 1;
            }
            self.edges.extend((!kept.is_empty()).then_some((group, (kept, since))));
            loads = self.gossip();
        }
    }

    /// Writes at every edge for `span`, and removes what is older than `retention`.
    fn write(&mut self, span: Duration, retention: Duration) {
        self.now += span;
        let mut change = |group, bytes| {
            self.roster.members_of(group).iter().for_each(|member| self.bytes[member.0 as usize] += bytes);
        };
        for (&group, (rates, _)) in &self.edges {
            let bytes = f64::from(rates.iter().sum::<f32>()) * BYTES_PER_REQUEST * span.as_secs_f64();
            self.written.push_back((self.now, group, bytes));
            change(group, bytes);
        }
        while let Some((_, group, bytes)) = self.written.pop_front_if(|(at, ..)| *at + retention <= self.now)
        {
            change(group, -bytes);
        }
    }

    fn fullest_over_mean(&self) -> f64 {
        self.bytes.iter().copied().fold(0.0, f64::max) * MACHINES as f64 / self.bytes.iter().sum::<f64>()
    }

    /// Returns the moves that it took for every leader to be content.
    fn settle(&mut self) -> u64 {
        let before = self.moves;
        (0..8).for_each(|_| self.decide());
        let settled = self.moves;
        (0..20).for_each(|_| self.decide());
        assert_eq!(self.moves, settled, "edges are still moving");
        settled - before
    }
}

#[test]
fn edges_gather_on_few_hosts_and_spread_again_as_the_load_grows() {
    let mut cluster = Cluster::new(150_000.0);
    let moves = cluster.settle();
    assert!(moves < 2 * DEPOTS as u64, "{moves} moves");
    assert!((6..=8).contains(&cluster.machine_rates().len()), "{:?}", cluster.machine_rates());

    cluster.edges.values_mut().flat_map(|(rates, _)| rates).for_each(|rate| *rate *= 3.3);
    cluster.settle();
    for (&group, (rates, _)) in &cluster.edges {
        let strain = cluster.machine_rates()[&cluster.leader(group)];
        assert!(rates.len() == 1 || strain <= cluster.limits.most_strain(), "{rates:?}");
    }
    let busy = cluster.edges.iter().filter(|(_, (rates, _))| rates.iter().sum::<f32>() > 3000.0);
    let (mut hosts, mut members) = (Vec::new(), Vec::<MachineId>::new());
    for (&group, _) in busy {
        let host = (cluster.leader(group).0 as usize - 1) % HOSTS;
        assert!(!hosts.contains(&host), "two busy leaders share host {host}");
        assert!(cluster.roster.members_of(group).iter().all(|member| !members.contains(member)));
        hosts.push(host);
        members.extend(cluster.roster.members_of(group));
    }
}

#[test]
fn a_light_load_is_not_left_to_one_group_of_a_large_cluster() {
    let mut cluster = Cluster::new(5_000.0);
    let all = std::mem::take(&mut cluster.edges).into_values().flat_map(|(rates, _)| rates);
    all.for_each(|rate| cluster.add_edge(cluster.groups[0], rate));
    cluster.settle();
    assert!((4..=8).contains(&cluster.machine_rates().len()), "{:?}", cluster.machine_rates());
}

#[test]
fn no_leader_is_added_while_all_machines_share_a_bottleneck() {
    let mut cluster = Cluster::new(150_000.0);
    cluster.settle();
    cluster.edges.values_mut().flat_map(|(rates, _)| rates).for_each(|rate| *rate *= 10.0);
    for is_congested in [false, true] {
        let mut loads = Loads::default();
        cluster
            .gossip()
            .iter()
            .for_each(|load| loads.put(Load { burden: MachineLoad { is_congested, ..load.burden }, ..load }));
        let scale = Scale::new(&loads, &cluster.roster, &cluster.limits);
        let bid =
            MoveProposal { reason: Reason::Spread, giver: loads.active()[0], rate: 20_000.0, bytes: 0.0 };
        let receiver = Placement::new(&loads, &cluster.roster, &scale).reliever(&bid, &mut cluster.rng);
        assert_eq!(receiver.is_some_and(|load| load.burden.rate == 0.0), !is_congested);
    }
}

/// Runs 500,000 requests a second for `span`, and returns the most that any disk held, as a multiple of the mean, once
/// records had begun to expire. No cold data moves, so the edges alone must keep the disks even.
fn fullest_disk(span: Duration, retention: Duration, step: Duration) -> f64 {
    let (mut cluster, mut fullest) = (Cluster::new(500_000.0), 0.0);
    while cluster.now < span {
        cluster.decide();
        cluster.write(step, retention);
        if cluster.now >= retention {
            fullest = cluster.fullest_over_mean().max(fullest);
        }
    }
    let moves_per_second = cluster.moves as f64 / span.as_secs_f64();
    println!(
        "the fullest disk held {fullest:.3} times the mean; {moves_per_second:.3} edges moved each second"
    );
    assert!(moves_per_second < 0.5);
    fullest
}

#[test]
fn disks_stay_even_for_a_month_with_a_retention_of_a_week() {
    assert!(fullest_disk(30 * 24 * HOUR, 7 * 24 * HOUR, HOUR / 6) < 1.1);
}

/// That keeps about four billion records, so one stay of the busiest edge is a sixth of what a machine should hold.
#[test]
fn disks_stay_even_with_a_retention_of_eight_hours() {
    assert!(fullest_disk(24 * HOUR, 8 * HOUR, HOUR / 120) < 1.2);
}
