//! The plans for up to 300 machines over days and weeks, with requests and bytes as plain numbers.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use rightlink_tree::High;
use rightlink_wire::Stamp;

use super::*;
use crate::MachineId;
use crate::cluster::load::Allowance;
use crate::cluster::load::tests::{HOSTS, load, roster, roster_of_shards};
use crate::message::load::{LoadExt, MachineLoad, Order, SpotDemand};
use crate::roster::{Applicant, FIRST_GROUP, is_roster_group};
use crate::{ClockReading, ClusterId, Retention, Start};

const DEPOTS: usize = 200;
const HOUR: Duration = Duration::from_secs(3600);
/// Three requests in ten insert 130 bytes.
const BYTES_PER_REQUEST: f64 = 0.3 * 130.0;
/// The planner knows of so many idle groups.
const IDLE_GROUPS_KNOWN: usize = 128;

/// A cluster in which every order takes effect at once.
struct Cluster {
    roster: Roster,
    limits: Limits,
    rng: Rng,
    now: Duration,
    groups: BTreeMap<GroupId, Group>,
    /// Each report of an edge's rate is off by up to this share.
    noise: f32,
    peak: Totals,
    dead: Vec<MachineId>,
    slowness: BTreeMap<MachineId, f32>,
    steal_percent: BTreeMap<MachineId, u8>,
    /// By machine number.
    bytes: Vec<f64>,
    /// What was written and when, oldest first.
    written: VecDeque<(Duration, GroupId, f64)>,
    moves: usize,
    allowance: Allowance,
}

struct Group {
    leader: MachineId,
    edges: Vec<SpotDemand>,
    /// The requests a second for its other leaves.
    old_reads: f32,
    changed_at: Duration,
}

impl Group {
    fn rate(&self) -> f32 {
        self.old_reads + self.edges.iter().map(|edge| edge.rate).sum::<f32>()
    }
}

impl Cluster {
    /// Returns a cluster whose first group has the edges of all the depots, which are unevenly busy.
    fn new(machines: usize, rate: f32) -> Cluster {
        Cluster::of(roster(machines), rate)
    }

    fn of(roster: Roster, rate: f32) -> Cluster {
        let machines = roster.machines.len();
        let idle = |leader| Group { leader, edges: Vec::new(), old_reads: 0.0, changed_at: Duration::ZERO };
        let listed = roster.groups.iter().filter(|(id, _)| !is_roster_group(**id));
        let mut cluster = Cluster {
            groups: listed.map(|(&id, entry)| (id, idle(entry.members[0]))).collect(),
            roster,
            limits: Limits::default(),
            rng: Rng::with_seed(1),
            now: Duration::ZERO,
            noise: 0.0,
            peak: Totals::default(),
            dead: Vec::new(),
            slowness: BTreeMap::new(),
            steal_percent: BTreeMap::new(),
            bytes: vec![0.0; machines + 1],
            written: VecDeque::new(),
            moves: 0,
            allowance: Allowance::default(),
        };
        let weight = |rank: usize| (rank as f32).powf(-0.99);
        let total: f32 = (1..=DEPOTS).map(weight).sum();
        cluster.group(FIRST_GROUP).edges.extend((1..=DEPOTS).map(|rank| SpotDemand {
            high: High::from_bound(Some(&rank.to_be_bytes())),
            rate: rate * weight(rank) / total,
            is_edge: true,
            may_move: true,
        }));
        cluster
    }

    /// Puts each edge in a group that is drawn at random, as a bulk load does.
    fn scattered(mut self) -> Cluster {
        for edge in std::mem::take(&mut self.group(FIRST_GROUP).edges) {
            self.rng.choice(self.groups.values_mut()).unwrap().edges.push(edge);
        }
        self
    }

    fn keep_records_for(&mut self, span: Duration) {
        let anchor = ClockReading { time_of_day: Default::default(), elapsed: Stamp(0) };
        let depots = "1-200".parse().unwrap();
        self.roster.settings.retention = Some(Retention::new(span, depots, anchor));
    }

    fn settled(mut self) -> Cluster {
        self.settle();
        self
    }

    fn group(&mut self, id: GroupId) -> &mut Group {
        self.groups.get_mut(&id).unwrap()
    }

    fn active(&self) -> impl Iterator<Item = (&[MachineId], &Group)> {
        let active = self.groups.iter().filter(|(_, group)| !group.edges.is_empty());
        active.map(|(&id, group)| (self.roster.members_of(id), group))
    }

    fn rate_of(&self, leader: MachineId) -> f32 {
        self.groups.values().filter(|group| group.leader == leader).map(Group::rate).sum()
    }

    fn multiply_load(&mut self, factor: f32) {
        self.groups.values_mut().flat_map(|group| &mut group.edges).for_each(|edge| edge.rate *= factor);
    }

    fn demand(&mut self, id: GroupId) -> Demand {
        let (group, members) = (&self.groups[&id], self.roster.members_of(id));
        let mut spots = group.edges.clone();
        spots.iter_mut().for_each(|spot| spot.rate *= 1.0 + self.noise * (2.0 * self.rng.f32() - 1.0));
        let rate = group.old_reads + spots.iter().map(|spot| spot.rate).sum::<f32>();
        let bytes = members.iter().map(|member| self.bytes[member.0 as usize] as f32);
        let plain = load(id.0, rate, bytes.clone().sum::<f32>() / 3.0);
        let handicap = self.slowness.get(&group.leader).copied().unwrap_or(1.0);
        let lacks_member = members.iter().any(|member| self.dead.contains(member));
        let steal_of = |machine| self.steal_percent.get(machine).copied().unwrap_or(0);
        let followers =
            members.iter().filter(|&member| *member != group.leader && !self.dead.contains(member));
        let follower_steal_percent = followers.map(steal_of).min().unwrap_or(0);
        Demand {
            load: Load {
                ext: LoadExt {
                    steal_percent: steal_of(&group.leader),
                    follower_steal_percent,
                    ..LoadExt::default()
                },
                leader: group.leader,
                has_edges: !spots.is_empty(),
                burden: MachineLoad { handicap, growth: rate * BYTES_PER_REQUEST as f32, ..plain.burden },
                fullest: bytes.fold(0.0, f32::max),
                is_sound: !lacks_member,
                ..plain
            },
            spots,
            unchanged_for: self.now - group.changed_at,
            is_giving: false,
            has_backlog: false,
            is_strained: false,
            lacks_member,
            is_short_of_room: false,
        }
    }

    /// Makes one plan, carries it out, and returns its orders.
    fn plan(&mut self) -> Vec<Order> {
        let (busy, idle): (Vec<GroupId>, Vec<GroupId>) =
            self.groups.keys().partition(|id| self.groups[id].rate() > 0.0);
        let demands: Vec<Demand> = busy.into_iter().map(|id| self.demand(id)).collect();
        let idle = self.rng.choose_multiple(idle, IDLE_GROUPS_KNOWN);
        let idle = idle.into_iter().map(|id| self.demand(id).load).collect();
        let demands: Vec<&Demand> = demands.iter().collect();
        self.peak = self.peak.max(Totals::of(&demands));
        let (roster, limits) = (&self.roster, &self.limits);
        self.allowance.note(Time::ZERO + self.now, demands.iter().map(|demand| demand.load), roster);
        let allowance = self.allowance.bytes(Stamp(self.now.as_millis() as u64), roster, limits);
        let reports = Reports { roster, limits, demands, idle, peak: self.peak, allowance };
        let plan = search::plan(&reports);
        for (&giver, orders) in &plan.orders {
            orders.iter().for_each(|order| self.obey(giver, order));
        }
        plan.orders.into_values().flatten().collect()
    }

    fn obey(&mut self, giver: GroupId, order: &Order) {
        self.moves += 1;
        match *order {
            Order::Spot { ref high, to } => {
                let edge = self.group(giver).edges.extract_if(.., |edge| edge.high == *high).next();
                self.group(to).edges.push(edge.expect("the giver has the edge"));
                (self.group(giver).changed_at, self.group(to).changed_at) = (self.now, self.now);
            }
            Order::Leaves { rate, to } => {
                self.group(giver).old_reads -= rate;
                self.group(to).old_reads += rate;
            }
            Order::Lead(member) => self.group(giver).leader = member,
            Order::DepotEnd { .. } => unreachable!("only a loader's request gives that order"),
        }
    }

    /// Returns the moves that it took to come to rest.
    fn settle(&mut self) -> usize {
        let moves = (0..4).map(|_| self.plan().len()).sum();
        (0..10).for_each(|_| assert_eq!(self.plan(), [], "edges are still moving"));
        moves
    }

    /// Writes at every edge for `span`, and removes what is older than `retention`.
    fn write(&mut self, span: Duration, retention: Duration) {
        self.now += span;
        let mut change = |group, bytes| {
            self.roster.members_of(group).iter().for_each(|member| self.bytes[member.0 as usize] += bytes);
        };
        for (&id, group) in self.groups.iter().filter(|(_, group)| !group.edges.is_empty()) {
            let bytes = f64::from(group.rate()) * BYTES_PER_REQUEST * span.as_secs_f64();
            self.written.push_back((self.now, id, bytes));
            change(id, bytes);
        }
        while let Some((_, group, bytes)) = self.written.pop_front_if(|(at, ..)| *at + retention <= self.now)
        {
            change(group, -bytes);
        }
    }
}

#[test]
fn edges_gather_on_few_hosts_and_spread_again_as_the_load_grows() {
    let mut cluster = Cluster::new(300, 150_000.0).scattered();
    let moves = cluster.settle();
    assert!(moves < DEPOTS, "{moves} moves");
    assert!((6..=12).contains(&cluster.active().count()), "{}", cluster.active().count());

    cluster.multiply_load(16.0);
    cluster.settle();
    let (mut hosts, mut machines) = (BTreeSet::new(), BTreeSet::new());
    for (members, group) in cluster.active() {
        assert!(
            group.edges.len() == 1 || group.rate() <= 1.1 * cluster.limits.most_rate(),
            "{:?}",
            group.edges
        );
        assert!(hosts.insert(group.leader.0 as usize % HOSTS), "two busy leaders share a host");
        assert!(members.iter().all(|member| machines.insert(member)), "two busy groups share a machine");
    }
}

#[test]
fn a_light_load_is_not_left_to_one_group_of_a_large_cluster() {
    let groups = Cluster::new(300, 5_000.0).settled().active().count();
    assert!((4..=8).contains(&groups), "{groups}");
}

#[test]
fn a_tenfold_step_takes_at_most_one_plan_and_noise_then_moves_next_to_nothing() {
    for machines in [3, 4, 6, 7, 12, 24, 48, 90, 300] {
        let mut cluster = Cluster::new(machines, 72_000.0).settled();
        cluster.multiply_load(10.0);
        cluster.noise = 0.05;
        let moves = cluster.plan().len();
        assert!(machines < 48 || moves == 0, "{moves} moves among {machines} machines");
        let plans = (0..100).filter(|_| !cluster.plan().is_empty()).count();
        assert!(plans <= 1, "{plans} more plans among {machines} machines");
    }
}

#[test]
fn a_leader_with_a_backlog_is_taken_to_hide_more_the_further_it_is_above_the_others() {
    let mut cluster = Cluster::new(3, 600_000.0).settled();
    let groups: Vec<GroupId> = cluster.groups.keys().copied().collect();
    let mut demands: Vec<Demand> = groups.into_iter().map(|group| cluster.demand(group)).collect();
    for demand in &mut demands {
        demand.load.burden.rate = [250_000.0, 143_000.0, 130_000.0][demand.load.leader.0 as usize - 1];
        demand.has_backlog = true;
    }
    let usual_rate = median_rate(demands.iter(), 3);
    for demand in &demands {
        let expected = if demand.load.leader == MachineId(1) { 1.7..1.8 } else { 1.0..1.01 };
        assert!(expected.contains(&hidden_demand(demand, usual_rate)));
    }
}

#[test]
fn requests_that_trail_behind_edges_do_not_drive_them_away() {
    let mut cluster = Cluster::new(90, 500_000.0).settled();
    cluster.groups.values_mut().for_each(|group| group.old_reads = 0.3 * group.rate());
    assert_eq!(cluster.settle(), 0);
}

#[test]
fn a_stray_edge_joins_a_busy_group_and_not_the_other_way_round() {
    let mut cluster = Cluster::new(90, 500_000.0).settled();
    let stray = SpotDemand { high: High::End, rate: 1500.0, is_edge: true, may_move: true };
    cluster.groups.values_mut().rfind(|group| group.edges.is_empty()).unwrap().edges.push(stray);
    assert_eq!(cluster.settle(), 1);
}

#[test]
fn a_lull_gathers_nothing_until_the_peak_is_forgotten() {
    let mut cluster = Cluster::new(90, 500_000.0).settled();
    cluster.multiply_load(0.03);
    assert_eq!(cluster.settle(), 0);
    cluster.peak = Totals::default();
    cluster.settle();
    assert!((3..=5).contains(&cluster.active().count()), "{}", cluster.active().count());
}

#[test]
fn the_replicas_of_the_busiest_depot_get_next_to_no_other_work() {
    for (machines, rate) in [(90, 500_000.0), (300, 500_000.0), (300, 2_500_000.0)] {
        let cluster = Cluster::new(machines, rate).scattered().settled();
        let (replicas, busiest) = cluster.active().max_by(|a, b| a.1.rate().total_cmp(&b.1.rate())).unwrap();
        let sharing = cluster.active().filter(|(members, _)| members.iter().any(|it| replicas.contains(it)));
        let depot = busiest.edges.iter().map(|edge| edge.rate).fold(0.0, f32::max);
        let others = busiest.rate() - depot;
        assert!(sharing.count() == 1 && others < 0.3 * cluster.limits.batch_rate, "{others} beside {depot}");
    }
}

#[test]
fn where_every_machine_is_busy_each_leaders_load_would_fall_on_two_successors() {
    let cluster = Cluster::new(3, 600_000.0).settled();
    for (_, group) in cluster.active() {
        assert!(group.rate() < 0.7 * cluster.rate_of(group.leader), "{:?}", group.edges);
    }
}

#[test]
fn a_heavy_load_is_led_by_every_shard_and_a_light_one_by_one_of_each_node() {
    for (rate, leaders) in [(100_000.0, 3..=4), (2_000_000.0, 12..=12)] {
        let cluster = Cluster::of(roster_of_shards(3, 4), rate).settled();
        let leading = cluster.roster.machines.keys().filter(|&&shard| cluster.rate_of(shard) > 0.01 * rate);
        assert!(leaders.contains(&leading.clone().count()), "{} lead {rate}", leading.count());
        for node in (1..=3).map(MachineId) {
            let led: f32 = cluster.roster.shards_of(node).map(|shard| cluster.rate_of(shard)).sum();
            assert!((0.24..0.43).contains(&(led / rate)), "{node} leads {led} of {rate}");
        }
    }
}

#[test]
fn the_shards_of_two_nodes_count_as_one_pair() {
    let cluster = Cluster::of(roster_of_shards(12, 8), 20_000.0).settled();
    for node in (1..=12).map(MachineId) {
        let is_held = |members: &[MachineId]| members.iter().any(|&it| cluster.roster.share_a_node(it, node));
        let held = cluster.active().filter(|(members, _)| is_held(members));
        let edges: usize = held.map(|(_, group)| group.edges.len()).sum();
        assert!(edges < DEPOTS * 2 / 5, "{node} has {edges} edges");
    }
}

#[test]
fn edges_leave_the_groups_of_a_dead_machine_and_stay_when_a_zone_is_lost() {
    let mut cluster = Cluster::new(24, 100_000.0).settled();
    cluster.dead = cluster.roster.machines.keys().copied().step_by(3).collect();
    assert_eq!(cluster.settle(), 0);

    let victim = cluster.active().next().unwrap().0[1];
    cluster.dead = vec![victim];
    cluster.settle();
    assert!(cluster.active().all(|(members, _)| !members.contains(&victim)));
}

#[test]
fn a_slow_machine_is_relieved_but_not_of_an_edge_that_would_overwhelm_any() {
    let mut cluster = Cluster::new(90, 500_000.0).settled();
    let most_edges = cluster.active().max_by_key(|(_, group)| group.edges.len()).unwrap().1.leader;
    let busiest = cluster.active().max_by(|a, b| a.1.rate().total_cmp(&b.1.rate())).unwrap().1.leader;
    let before = [most_edges, busiest].map(|machine| cluster.rate_of(machine));
    cluster.slowness = [(most_edges, 4.0), (busiest, 2.5)].into();
    cluster.settle();
    assert!(cluster.rate_of(most_edges) < before[0] / 2.0);
    assert_eq!(cluster.rate_of(busiest), before[1]);
}

#[test]
fn edges_leave_hosts_with_steal_time_unless_no_request_waits_for_those_or_all_hosts_have_it() {
    let mut cluster = Cluster::new(90, 500_000.0).settled();
    cluster.steal_percent = cluster.roster.machines.keys().map(|&machine| (machine, 60)).collect();
    assert_eq!(cluster.settle(), 0);

    cluster.steal_percent = cluster.active().map(|(members, _)| (members[1], 60)).collect();
    cluster
        .steal_percent
        .retain(|machine, _| cluster.groups.values().all(|it| it.leader != *machine || it.edges.is_empty()));
    assert!(!cluster.steal_percent.is_empty() && cluster.settle() == 0);

    cluster.steal_percent = cluster.active().map(|(_, group)| (group.leader, 45)).collect();
    cluster.settle();
    assert!(cluster.active().all(|(_, group)| !cluster.steal_percent.contains_key(&group.leader)));
}

#[test]
fn old_reads_move_a_lead_if_that_helps_and_leaves_otherwise() {
    let mut cluster = Cluster::new(3, 0.0);
    cluster.group(FIRST_GROUP).edges.clear();
    cluster.now += HOUR;
    cluster.group(FIRST_GROUP).old_reads = 30_000.0;
    assert_eq!(cluster.plan(), []);

    let leader = cluster.group(FIRST_GROUP).leader;
    cluster.groups.values_mut().filter(|it| it.leader == leader).for_each(|it| it.old_reads = 30_000.0);
    assert!(matches!(cluster.plan()[..], [Order::Lead(member)] if member != leader));

    cluster.group(FIRST_GROUP).old_reads = 200_000.0;
    assert!(matches!(cluster.plan()[..], [Order::Leaves { .. }]));
}

/// Runs 500,000 requests a second for `span`. Returns the most that any disk held, as a multiple of the mean, and the edges
/// moved a second, both once records had begun to expire. No cold data moves, so the edges alone must keep the disks even.
fn fullest_disk_and_moves(span: Duration, retention: Duration, step: Duration) -> (f64, f64) {
    let (mut cluster, mut fullest) = (Cluster::new(300, 500_000.0).scattered(), 0.0);
    cluster.keep_records_for(retention);
    while cluster.now < span {
        cluster.plan();
        cluster.write(step, retention);
        if cluster.now >= retention {
            let mean = cluster.bytes.iter().sum::<f64>() / 300.0;
            fullest = cluster.bytes.iter().map(|bytes| bytes / mean).fold(fullest, f64::max);
        } else {
            cluster.moves = 0;
        }
    }
    let moves_per_second = cluster.moves as f64 / (span - retention).as_secs_f64();
    println!(
        "the fullest disk held {fullest:.3} times the mean; {moves_per_second:.3} edges moved each second"
    );
    (fullest, moves_per_second)
}

#[test]
fn disks_stay_even_for_a_month_with_a_retention_of_a_week() {
    let (fullest, moves_per_second) = fullest_disk_and_moves(30 * 24 * HOUR, 7 * 24 * HOUR, HOUR / 6);
    assert!(fullest < 1.1 && moves_per_second < 0.1);
}

/// That keeps about four billion records, so one stay of the busiest edge is a sixth of what a machine should hold.
#[test]
fn disks_stay_even_with_a_retention_of_eight_hours() {
    let (fullest, moves_per_second) = fullest_disk_and_moves(24 * HOUR, 8 * HOUR, HOUR / 120);
    assert!(fullest < 1.2 && moves_per_second < 0.5);
}

/// Returns a cluster of four machines to a host, in three equal zones. Each zone has a copy of every record, so with unequal ones
/// the disks could not be even.
fn in_equal_zones(machines: usize, rate: f32) -> Cluster {
    let applicant = |number: usize| Applicant {
        address: format!("host-{}:{number}", number / 4).into(),
        zone: format!("zone-{}", number / 4 % 3),
        start: Start(number as u64),
    };
    let applicants = Vec::from_iter((0..machines).map(applicant));
    Cluster::of(Roster::found(ClusterId(1), Default::default(), &applicants), rate).scattered()
}

/// Bug 495. Each move leaves an extent.
#[test]
fn the_first_month_leaves_few_extents_and_even_disks() {
    let mut cluster = in_equal_zones(300, 500_000.0);
    while cluster.now < 30 * 24 * HOUR {
        cluster.plan();
        cluster.write((cluster.now / 100).clamp(Duration::from_secs(10), HOUR / 6), 120 * 24 * HOUR);
    }
    let [least, most] =
        [f64::min, f64::max].map(|pick| cluster.bytes[1..].iter().copied().reduce(pick).unwrap());
    println!("{} moves; the disks hold from {least:.3e} to {most:.3e} bytes", cluster.moves);
    assert!(cluster.moves <= 30_000 && most <= 1.1 * least);
}

#[test]
fn a_depot_that_would_strain_any_machine_stays_whatever_its_hosts_seem_like() {
    let mut cluster = Cluster::new(300, 2_500_000.0).settled();
    let home = |cluster: &Cluster| {
        let busiest = cluster.active().max_by(|a, b| a.1.rate().total_cmp(&b.1.rate())).unwrap();
        (busiest.0.to_vec(), busiest.1.leader)
    };
    let moves_after = |span, cluster: &mut Cluster| {
        let before = home(cluster);
        cluster.steal_percent = before.0.iter().map(|&machine| (machine, 30)).collect();
        cluster.now += span;
        cluster.plan();
        home(cluster) != before
    };
    let longest_stay = cluster.limits.longest_stay();
    assert!(!(0..29).any(|_| moves_after(longest_stay / 30, &mut cluster)));
    assert!(moves_after(longest_stay, &mut cluster), "it never leaves");

    cluster.dead = vec![home(&cluster).0[1]];
    assert!(moves_after(Duration::ZERO, &mut cluster), "it stays in a group that lacks a member");
}

#[test]
#[should_panic(expected = "busy leaders")]
fn known_495_a_moderate_load_gathers_on_at_most_eight_leaders() {
    let leaders = Cluster::new(300, 150_000.0).scattered().settled().active().count();
    assert!((6..=8).contains(&leaders), "{leaders} busy leaders");
}

#[test]
#[should_panic(expected = "batch rates")]
fn known_495_a_load_that_triples_is_spread_further() {
    let mut cluster = Cluster::new(300, 150_000.0).scattered().settled();
    cluster.multiply_load(3.3);
    cluster.settle();
    for (_, group) in cluster.active().filter(|(_, group)| group.edges.len() > 1) {
        let batch_rates = group.rate() / cluster.limits.batch_rate;
        assert!(batch_rates <= 1.7, "a leader has {batch_rates} batch rates");
    }
}
