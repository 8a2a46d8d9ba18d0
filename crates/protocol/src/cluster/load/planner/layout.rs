//! Where the requests are, and what that costs.
//!
//! Rates are in [units](unit) of about what one group should have. A machine's *work* is the rate of the groups that it leads, and a
//! share of the rate of those that it follows. The cost of a layout is the sum of these terms:
//!
//! | For each | It costs | So that |
//! |---|---|---|
//! | Machine | The square of its work, times its slowness | Work is even, and keeps off the replicas of the busiest edge |
//! | Node with several shards | A little for the products of their work | Busy leads are on different nodes, which share nothing |
//! | Host | A little for the square of its machines' work | Busy groups are on different hosts |
//! | Group | The square of its rate | A busy leader's load falls on two successors when its zone is lost |
//! | Group with edges | A constant | Batches are large |
//! | Pair of nodes | The square of its excess share of the edges, and of their requests | Two failures stop few depots |
//! | Group that lacks a member | Its edges and their rate | One more failure stops none |
//! | Group whose hosts lose time to their hypervisors | Its edges and their rate, times that share | Scanners, which wait for each answer, keep up |
//! | Group that has had its share of data | A constant, and the square of its edges' rate | Disks fill evenly |

use std::collections::BTreeMap;
use std::ops::{Add, Mul};

use rightlink_tree::GroupId;

use super::{OVERLOAD_FACTOR, Reports, Totals};
use crate::MachineId;
use crate::cluster::load::Fullness;
use crate::message::load::{Demand, Load, SpotDemand};
use crate::roster::REPLICAS;

/// The load is divided into so many units, as long as a unit is between these multiples of the batch rate. They are a factor
/// of ten apart, so one layout serves a load and ten times as much. A group is divided by [`crate::Limits::most_rate`].
const UNITS: f32 = 10.0;
const LEAST_UNIT: f32 = 0.3;
const GREATEST_UNIT: f32 = 3.0;
/// An edge with the requests that trail behind it counts for at most so many times its own.
const LONGEST_TRAIL: f32 = 2.0;
/// What a request costs each follower, as a share of what it costs the leader.
const FOLLOWER_WORK: f64 = 0.3;
const NODE_COST: f64 = 0.2;
const HOST_COST: f64 = 0.2;
const FAILOVER_COST: f64 = 0.5;
/// With this cost, a group is divided at about 1.7 units.
const GROUP_COST: f64 = 1.5;
/// With about this many batch rates for each machine, the load needs them all.
const CROWDED: f32 = 2.0;
/// Where every machine leads anyway, work is divided so much more finely, since a machine batches the work of all its groups.
const FINEST_GRAIN: f64 = 0.2;
/// A group with a lower rate has no batches to lose, and pays only that part of its constants.
const BATCHING_BEGINS: f64 = 0.02;
/// Emptying a group saves only this share of its cost, so groups are not divided and joined by turns. In a lull it saves
/// less, so that groups are joined only if that would also suit the recent peak.
const REFUND: f64 = 0.8;
const PAIR_COST: f64 = 35.0;
/// The share of the edges that may depend on one pair of nodes. A large cluster has one share for each so many nodes.
const GREATEST_SHARE: f64 = 1.0 / 3.0;
const NODES_PER_SHARE: f64 = 50.0;
const UNSOUND_COST_PER_EDGE: f64 = 0.4;
const UNSOUND_COST_PER_RATE: f64 = 3.5;
const FILLED_COST: f64 = 0.5;
/// Steal time costs nothing up to this share, of a leader's and a follower's together. Spells of less come and go all the time.
const HARMLESS_STEAL: f64 = 0.4;
const STEAL_COST_PER_EDGE: f64 = 0.15;
const STEAL_COST_PER_RATE: f64 = 10.0;
/// A machine counts as so much slower for each halving of its cores.
const SLOWNESS_PER_HALVING: f64 = 0.1;
/// Once so many machines have proved slow, all are taken to be as slow, up to a limit. Otherwise the load would try each in turn.
const SLOW_MACHINES_ARE_USUAL: usize = 3;
const MOST_USUAL_SLOWNESS: f32 = 4.0;
/// A spot with more than this share of a busy machine's requests would make any machine seem slow.
const INDIVISIBLE: f32 = 2.0 / 3.0;

/// An amount of demand.
#[derive(Clone, Copy, Default)]
pub struct Share {
    pub rate: f64,
    /// The part of the rate that arrives at edges, and the number of those.
    pub edge_rate: f64,
    pub edges: f64,
}

impl Share {
    /// Returns the share of each of a group's spots.
    ///
    /// The group's other requests are mostly for what its edges have lately left behind. Each edge would leave as much in any
    /// other group, so they count as its own. Otherwise there would always seem to be a gain in moving it away from them.
    pub fn of_spots(demand: &Demand, unit: f32) -> impl Iterator<Item = (&SpotDemand, Share)> {
        let at_spots: f32 = demand.spots.iter().map(|spot| spot.rate).sum();
        let with_trail = (demand.load.rate / at_spots.max(1.0)).clamp(1.0, LONGEST_TRAIL);
        demand.spots.iter().map(move |spot| {
            let rate = f64::from(spot.rate / unit * if spot.is_edge { with_trail } else { 1.0 });
            let edges = f64::from(spot.is_edge);
            (spot, Share { rate, edge_rate: rate * edges, edges })
        })
    }
}

impl Add for Share {
    type Output = Share;

    fn add(self, Share { rate, edge_rate, edges }: Share) -> Share {
        Share { rate: self.rate + rate, edge_rate: self.edge_rate + edge_rate, edges: self.edges + edges }
    }
}

impl Mul<f64> for Share {
    type Output = Share;

    fn mul(self, by: f64) -> Share {
        Share { rate: self.rate * by, edge_rate: self.edge_rate * by, edges: self.edges * by }
    }
}

/// One group of a layout. It names machines and pairs by their positions there.
pub struct Group<'a> {
    pub id: GroupId,
    pub demand: Option<&'a Demand>,
    pub share: Share,
    pub takes_edges: bool,
    pub leader: usize,
    pub members: Vec<usize>,
    /// How little it is wanted among groups that cost the same: by its fullness, its steal time, and whether its leader is congested.
    pub reluctance: f64,
    /// See [`Fullness::lead`].
    pub lead: f64,
    pairs: Vec<usize>,
    /// The shares of steal time that its requests meet, beyond what is harmless.
    steal: f64,
    is_sound: bool,
    lacks_member: bool,
    /// One of its machines has had its share of data. It is also *filled* unless its edges have yet to end their stay.
    is_full: bool,
    is_filled: bool,
}

impl Group<'_> {
    /// Returns the part of its constants that the group pays. It is one unless the group has next to no requests at edges.
    pub fn activity(&self) -> f64 {
        (self.share.edge_rate / BATCHING_BEGINS).clamp(0.0, 1.0)
    }

    /// Returns whether its edges have a reason to leave that no guess about the machines' speed has given.
    pub fn must_be_left(&self) -> bool {
        self.lacks_member || self.is_filled
    }

    /// Returns whether this group, which has edges, may take some when all those of `giver` leave.
    pub fn may_absorb(&self, giver: &Group<'_>) -> bool {
        // Of two groups that should be one, the lighter moves. And new edges would begin a full group's stay again.
        giver.lacks_member
            || if giver.is_filled { !self.is_full } else { self.share.edge_rate >= giver.share.edge_rate }
    }
}

pub struct Machine {
    pub id: MachineId,
    pub work: f64,
    pub slowness: f64,
    node: usize,
    host: usize,
}

/// A layout that is changed a step at a time. Each change returns by how much it raises the cost.
pub struct Layout<'a> {
    /// In requests a second.
    pub unit: f32,
    /// How many changes have been made, which is a measure of the time spent.
    pub changes: u32,
    pub groups: Vec<Group<'a>>,
    pub machines: Vec<Machine>,
    /// The work of each node and of each host.
    nodes: Vec<f64>,
    hosts: Vec<f64>,
    /// What the loss of each pair of nodes would stop.
    pairs: Vec<Share>,
    /// The whole of which a pair's share is taken, and the share that costs nothing.
    whole: Share,
    free_share: f64,
    refund: f64,
    /// The factor for the cost of a group, and for the least gain of a step. It falls from one as the load comes to need every
    /// machine, since even work then counts for more than anything else.
    pub grain: f64,
    /// The weight of the terms for safety. They wait while the cluster is overloaded.
    care: f64,
    /// The weight of the terms for the disks. They wait too, unless some disk is short of room.
    care_for_disks: f64,
}

impl<'a> Layout<'a> {
    pub fn new(reports: &Reports<'a>) -> Layout<'a> {
        let &Reports { roster, limits, peak, .. } = reports;
        let now = Totals::of(&reports.demands);
        let (unit, unit_at_peak) = (unit(now.rate, reports), unit(peak.rate, reports));
        let demands = reports.demands.iter().map(|&demand| (demand.load, Some(demand)));
        let known = demands
            .chain(reports.idle.iter().map(|&load| (load, None)))
            .filter(|(load, _)| roster.members_of(load.group).contains(&load.leader));
        let fullness =
            Fullness::new(known.clone().map(|(load, _)| load), roster, limits).allowing(reports.allowance);
        let (mut machines, mut pairs, mut hosts) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());

        let mut nodes = BTreeMap::new();
        let mut node_of = |machine| position(&mut nodes, roster.node_address_of(machine));

        // An idle group's report is seconds old, and a busy group may have filled its machines since.
        let bytes: BTreeMap<MachineId, f32> =
            reports.demands.iter().map(|demand| (demand.load.leader, demand.load.burden.bytes)).collect();

        let group = |(mut load, demand): (Load, Option<&'a Demand>)| {
            let members = roster.members_of(load.group);
            load.fullest =
                members.iter().filter_map(|member| bytes.get(member)).fold(load.fullest, |a, &b| a.max(b));
            let holders: Vec<usize> = members.iter().map(|&member| node_of(member)).collect();
            let pairs_of = holders.iter().flat_map(|&a| holders.iter().map(move |&b| (a, b)));
            // Gossip is seconds old, and the roster may know better.
            let is_outdated = load.is_sound && members.iter().any(|&member| roster.is_missing(member));
            // Edges of which only gossip tells cannot be counted.
            let is_unheard = demand.is_none() && load.has_edges;
            let is_idle = |demand: &Demand| !demand.spots.iter().any(|spot| spot.is_edge);
            let steal =
                (f64::from(load.ext.steal_percent) + f64::from(load.ext.follower_steal_percent)) / 100.0;
            let is_full = fullness.is_filled(&load, demand.is_some_and(|demand| demand.is_short_of_room));
            Group {
                id: load.group,
                demand,
                share: Share::default(),
                takes_edges: load.takes_edges && roster.is_open(load.group) && !is_outdated && !is_unheard,
                leader: position(&mut machines, load.leader),
                members: members.iter().map(|&member| position(&mut machines, member)).collect(),
                reluctance: f64::from(fullness.relative(&load).ln_1p())
                    + f64::from(load.burden.is_congested)
                    + steal,
                lead: fullness.lead(&load).into(),
                steal: (steal - HARMLESS_STEAL).max(0.0),
                pairs: pairs_of.filter(|(a, b)| a < b).map(|pair| position(&mut pairs, pair)).collect(),
                is_sound: load.is_sound,
                lacks_member: demand.map_or(!load.is_sound, |demand| demand.lacks_member),
                is_full,
                is_filled: is_full
                    && demand.is_none_or(|demand| is_idle(demand) || has_stayed(demand, reports)),
            }
        };
        let groups: Vec<Group<'a>> = known.clone().map(group).collect();

        let slowness = Slowness::new(known.clone(), limits.batch_rate);
        let mut machines: Vec<(MachineId, usize)> = machines.into_iter().collect();
        machines.sort_by_key(|&(_, position)| position);
        let machine = |(id, _)| {
            let host = roster.address_of(id).and_then(|address| Some(address.rsplit_once(':')?.0));
            Machine {
                id,
                work: 0.0,
                slowness: slowness.of(id),
                node: node_of(id),
                host: position(&mut hosts, host),
            }
        };
        let share_of_peak = (now.rate / unit) / (peak.rate / unit_at_peak).max(f32::MIN_POSITIVE);
        let crowding = now.rate / (CROWDED * limits.batch_rate * roster.machines.len() as f32);
        let grain = f64::from(1.0 + crowding.powi(4)).recip().max(FINEST_GRAIN);
        // The shares of a few requests are mostly chance.
        let edge_rate = f64::from((now.rate + limits.warm_rate) / unit);
        let mut layout = Layout {
            machines: machines.into_iter().map(machine).collect(),
            nodes: vec![0.0; nodes.len()],
            hosts: vec![0.0; hosts.len()],
            pairs: vec![Share::default(); pairs.len()],
            whole: Share { rate: edge_rate, edge_rate, edges: peak.edges.max(1) as f64 },
            free_share: GREATEST_SHARE
                .min(NODES_PER_SHARE / roster.node_count() as f64)
                .max(unavoidable_share(&groups, pairs.len())),
            refund: REFUND * f64::from(share_of_peak).powi(2),
            grain,
            care: if now.is_overloaded { 0.0 } else { grain },
            care_for_disks: match now.is_overloaded {
                false => grain,
                true if reports.demands.iter().any(|demand| demand.is_short_of_room) => {
                    OVERLOAD_FACTOR * grain
                }
                true => 0.0,
            },
            groups,
            unit,
            changes: 0,
        };
        for (group, (load, demand)) in known.enumerate() {
            let spots = demand.iter().flat_map(|demand| Share::of_spots(demand, unit));
            let share = spots.fold(Share::default(), |sum, (_, share)| sum + share);
            layout.add(group, Share { rate: share.rate.max((load.rate / unit).into()), ..share });
        }
        layout
    }

    /// Adds `share` to a group. The rise that it returns leaves out the group's constants, which are in [`Layout::overhead`].
    pub fn add(&mut self, group: usize, share: Share) -> f64 {
        self.changes += 1;
        let Layout {
            groups,
            machines,
            nodes,
            hosts,
            pairs,
            whole,
            free_share,
            grain,
            care,
            care_for_disks,
            ..
        } = self;
        let (group, mut rise) = (&mut groups[group], 0.0);
        for &member in &group.members {
            let machine = &mut machines[member];
            let work = share.rate * if member == group.leader { 1.0 } else { FOLLOWER_WORK };
            let own = grow_square(&mut machine.work, work);
            rise += machine.slowness * own + NODE_COST * (grow_square(&mut nodes[machine.node], work) - own);
            rise += HOST_COST * grow_square(&mut hosts[machine.host], work);
        }
        let excess = |part: f64, whole: f64| (part / whole - *free_share).max(0.0).powi(2);
        let risk = |pair: Share| excess(pair.edges, whole.edges) + excess(pair.edge_rate, whole.edge_rate);
        let mut harm =
            group.steal * (STEAL_COST_PER_EDGE * share.edges + STEAL_COST_PER_RATE * share.edge_rate);
        for &pair in &group.pairs {
            let before = pairs[pair];
            pairs[pair] = before + share;
            harm += PAIR_COST * (risk(pairs[pair]) - risk(before));
        }
        if group.is_sound {
            rise += (1.0 - *grain) * FAILOVER_COST * grow_square(&mut { group.share.rate }, share.rate);
        }
        if group.lacks_member {
            harm += UNSOUND_COST_PER_EDGE * share.edges + UNSOUND_COST_PER_RATE * share.edge_rate;
        }
        if group.is_filled {
            rise +=
                *care_for_disks * FILLED_COST * grow_square(&mut { group.share.edge_rate }, share.edge_rate);
        }
        group.share = group.share + share;
        rise + *care * harm
    }

    /// Returns what [`Layout::add`] would, and changes nothing.
    pub fn price(&mut self, group: usize, share: Share) -> f64 {
        let rise = self.add(group, share);
        self.add(group, share * -1.0);
        rise
    }

    /// Gives a group another leader, and returns the rise.
    pub fn set_leader(&mut self, group: usize, leader: usize) -> f64 {
        let share = self.groups[group].share;
        let rise = self.add(group, share * -1.0);
        self.groups[group].leader = leader;
        rise + self.add(group, share)
    }

    /// Returns the constants that these groups pay for having edges. They are kept apart from the rest of the cost, since no
    /// single spot may be worth them although several are.
    pub fn overhead(&self, groups: impl Iterator<Item = usize>) -> Overhead {
        groups.map(|group| &self.groups[group]).fold(Overhead::default(), |sum, group| {
            let part = group.activity();
            Overhead { groups: sum.groups + part, filled: sum.filled + part * f64::from(group.is_filled) }
        })
    }

    /// Returns the rise from one overhead to another.
    pub fn overhead_rise(&self, before: Overhead, after: Overhead) -> f64 {
        let added = after.groups - before.groups;
        GROUP_COST * self.grain * added.max(self.refund * added)
            + FILLED_COST * self.care_for_disks * (after.filled - before.filled)
    }
}

/// How many groups have edges, and how many of those have had their share of data.
#[derive(Clone, Copy, Default)]
pub struct Overhead {
    groups: f64,
    filled: f64,
}

/// How many times as long each machine is taken to need for a request as a machine of full capacity.
struct Slowness {
    by_machine: BTreeMap<MachineId, f64>,
    usual: f64,
}

impl Slowness {
    fn new<'a>(known: impl Iterator<Item = (Load, Option<&'a Demand>)>, batch_rate: f32) -> Slowness {
        let mut reported: BTreeMap<MachineId, (f32, f32)> = BTreeMap::new();
        for (Load { leader, burden, .. }, demand) in known {
            let (measured, _) = reported.entry(leader).or_insert((burden.handicap, burden.cores));
            let is_indivisible = |spot: &SpotDemand| spot.rate > batch_rate.max(INDIVISIBLE * burden.rate);
            if demand.is_some_and(|demand| demand.spots.iter().any(is_indivisible)) {
                *measured = 1.0;
            }
        }
        let mut measured: Vec<f32> = reported.values().map(|&(measured, _)| measured).collect();
        measured.sort_by(|a, b| b.total_cmp(a));
        let usual = measured.get(SLOW_MACHINES_ARE_USUAL - 1).map_or(1.0, |it| it.min(MOST_USUAL_SLOWNESS));
        let most_cores = reported.values().fold(1.0, |most, &(_, cores)| cores.max(most));
        let of = |(measured, cores): (f32, f32)| {
            f64::from(measured.max(usual))
                * (1.0 + SLOWNESS_PER_HALVING * f64::from(most_cores / cores).log2())
        };
        let by_machine = reported.into_iter().map(|(machine, figures)| (machine, of(figures))).collect();
        Slowness { by_machine, usual: usual.into() }
    }

    fn of(&self, machine: MachineId) -> f64 {
        self.by_machine.get(&machine).copied().unwrap_or(self.usual)
    }
}

/// Returns the requests a second that count as one unit, when the edges have `rate`.
///
/// A surge comes faster than any plan, so a light load is already divided about as a heavy one would be, at some cost in
/// batching. That leaves no more room once every node has a replica of some busy group.
fn unit(rate: f32, Reports { roster, limits, .. }: &Reports<'_>) -> f32 {
    let least = (REPLICAS as f32 / roster.node_count() as f32).clamp(LEAST_UNIT, 1.0);
    (rate / UNITS).clamp(least * limits.batch_rate, GREATEST_UNIT * limits.batch_rate)
}

/// Returns whether a group's edges have stayed long enough to be moved for the disks' sake. Up to the longest stay, the whole
/// cluster then moves one edge in each shortest stay.
fn has_stayed(demand: &Demand, Reports { limits, demands, .. }: &Reports<'_>) -> bool {
    let edges = demand.spots.iter().filter(|spot| spot.is_edge).count();
    let groups = demands.iter().filter(|demand| demand.load.has_edges).count();
    let stays = if demand.is_short_of_room { edges.min(1) } else { edges * groups };
    demand.unchanged_for >= (limits.shortest_stay * stays as u32).min(limits.longest_stay())
}

/// Returns the greatest share that a pair would have if all sound groups had equal shares, or all groups if none is sound.
fn unavoidable_share(groups: &[Group<'_>], pairs: usize) -> f64 {
    let is_any_sound = groups.iter().any(|group| group.is_sound);
    let counted = groups.iter().filter(|group| group.is_sound == is_any_sound);
    let mut groups_of_pair = vec![0_u32; pairs];
    counted.clone().flat_map(|group| &group.pairs).for_each(|&pair| groups_of_pair[pair] += 1);
    f64::from(groups_of_pair.into_iter().max().unwrap_or(0)) / counted.count().max(1) as f64
}

/// Adds to a figure, and returns by how much its square has grown.
fn grow_square(figure: &mut f64, by: f64) -> f64 {
    *figure += by;
    by * (2.0 * *figure - by)
}

/// Numbers keys in the order in which they first appear.
fn position<K: Ord>(positions: &mut BTreeMap<K, usize>, key: K) -> usize {
    let next = positions.len();
    *positions.entry(key).or_insert(next)
}
