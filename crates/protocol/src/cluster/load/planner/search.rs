//! The plan: a local search that begins from the present [`Layout`].
//!
//! A *step* takes work from one group. It moves some of the group's spots or all its edges, to groups that have some and to
//! at most one that has none. Failing that, it moves the group's lead, or else some of its other leaves. A step is taken only
//! if it lowers the cost by more than noise in the rates could, so a steady load comes to rest. A spot may move several times
//! in the search, and is ordered to move once.

use std::collections::BTreeMap;

use rightlink_tree::GroupId;

use super::layout::{Group, Layout, Share};
use super::{CONVINCING, OVERLOAD_FACTOR, Reports, Totals};
use crate::Limits;
use crate::message::load::{Order, SpotDemand};

/// A step must gain this much, and this share of what the giver's leader costs besides.
const LEAST_GAIN: f64 = 0.25;
const LEAST_RELATIVE_GAIN: f64 = 0.004;
/// Moves deepen an overload before they relieve it, so a step must then gain this much. No joining of groups does.
const LEAST_GAIN_IN_OVERLOAD: f64 = OVERLOAD_FACTOR * LEAST_GAIN;
/// Once a plan has a convincing step, others need only this part of that. So it does not end on the verge of the next plan.
const FOLLOW_THROUGH: f64 = 0.5;
/// Each spot must gain this much, and this share of its rate times the giver's work besides.
const PRICE_OF_HANDOFF: f64 = 0.012;
const PRICE_OF_RATE: f64 = 0.04;
/// Leaves are copied only from a leader that has well over one unit.
const PRICE_OF_COPY: f64 = 1.5;
/// A group with a lower rate than this is not worth keeping.
const SLIGHT: f64 = 0.1;
/// So many of the groups that have edges are tried as receivers in one step.
const RECEIVERS: usize = 8;
/// Makes a group's reluctance decide between receivers whose prices are nearly equal.
const RELUCTANCE_WEIGHT: f64 = 0.02;
/// Without this, machines that always cost a little more than others, as for sharing a host, would never get their share of data.
const LEAD_WEIGHT: f64 = 0.3;
/// Bounds the time that a plan takes. What is left is found by the next.
const MOST_CHANGES: u32 = 1_000_000;
/// Until so many windows after a group's spots have changed, its other requests may be reads that trail behind an edge.
const TRAIL_WINDOWS: u32 = 10;
/// Copying leaves is not worth it for less than this share of the leader's work.
const WARM_SHARE: f64 = 0.2;

/// The orders for each group's leader.
#[derive(Default)]
pub struct Plan {
    pub orders: BTreeMap<GroupId, Vec<Order>>,
    /// The greatest gain of a step, as a multiple of the least for which it would have been taken.
    pub urgency: f64,
    /// How many changes of the layout were tried.
    pub effort: u32,
}

/// Returns the moves that are worth making. The same reports always give the same plan.
pub fn plan(reports: &Reports<'_>) -> Plan {
    let mut search = Search::new(reports);
    while search.givers().into_iter().filter(|&giver| search.move_spots(giver)).count() > 0 {}
    search.order_spots();
    // An election or a copy adds work, so neither is for a cluster that is short of time everywhere. But it only seems so if
    // the machine that has time leads nothing, as after its return.
    let loads = reports.demands.iter().map(|demand| &demand.load).chain(&reports.idle);
    let has_time = 2 * loads.clone().filter(|load| load.burden.is_congested).count() <= loads.count();
    if search.plan.orders.is_empty() {
        search.givers().into_iter().for_each(|giver| search.move_lead_or_leaves(giver, has_time));
    }
    Plan { effort: search.layout.changes, ..search.plan }
}

/// Returns the groups whose busiest edge stays where it is, with the same leader, because it would strain any machine.
///
/// Such an edge makes its machine seem slow, and every other a better home. But its clients' backlog takes many times as long
/// to work off as a move takes to make it, so one move would lead to the next. Lesser edges make way for it instead.
fn anchors(layout: &Layout<'_>, limits: &Limits) -> Vec<usize> {
    let rate_of = |group: &Group<'_>| {
        let demand =
            group.demand.filter(|it| it.unchanged_for < limits.longest_stay() && !group.must_be_left())?;
        let spots = || Share::of_spots(demand, 1.0);
        let edges = spots().filter(|(spot, _)| spot.may_move).map(|(_, share)| share.edge_rate);
        // These are its late writes, or it has only just come.
        let fixed: f64 = spots().filter(|(spot, _)| !spot.may_move).map(|(_, share)| share.edge_rate).sum();
        Some(edges.fold(0.0, f64::max) + fixed).filter(|&rate| rate > limits.most_rate().into())
    };
    let groups = &layout.groups;
    let mut heavy =
        Vec::from_iter(groups.iter().enumerate().filter_map(|(place, it)| Some((place, rate_of(it)?))));
    heavy.sort_by(|a, b| b.1.total_cmp(&a.1));
    let mut anchors = Vec::<usize>::new();
    for (group, _) in heavy {
        let shares_a_machine =
            |&other: &usize| groups[other].members.iter().any(|it| groups[group].members.contains(it));
        if !anchors.iter().any(shares_a_machine) {
            anchors.push(group);
        }
    }
    anchors
}

/// A spot that may be moved. Groups are named by their positions in the layout.
#[derive(Clone, Copy)]
struct Spot<'a> {
    report: &'a SpotDemand,
    share: Share,
    origin: usize,
}

/// A way to move some of one group's spots.
struct Step {
    gain: f64,
    /// Where each of the spots is afterwards.
    places: Vec<usize>,
}

struct Search<'a> {
    reports: &'a Reports<'a>,
    layout: Layout<'a>,
    /// The spots that each group may give, the busiest first.
    spots: Vec<Vec<Spot<'a>>>,
    least_gain: f64,
    anchors: Vec<usize>,
    plan: Plan,
}

impl<'a> Search<'a> {
    fn new(reports: &'a Reports<'a>) -> Search<'a> {
        let layout = Layout::new(reports);
        let spots = vec![Vec::new(); layout.groups.len()];
        let is_overloaded = Totals::of(&reports.demands).is_overloaded;
        let least_gain = if is_overloaded { LEAST_GAIN_IN_OVERLOAD } else { LEAST_GAIN };
        let least_gain = least_gain * layout.grain;
        let anchors = anchors(&layout, reports.limits);
        let mut search = Search { reports, layout, spots, least_gain, anchors, plan: Plan::default() };
        for origin in 0..search.spots.len() {
            let (demand, unit) = (search.layout.groups[origin].demand, search.layout.unit);
            let spots = demand.into_iter().flat_map(|demand| Share::of_spots(demand, unit));
            for (report, share) in spots.filter(|(report, _)| report.may_move) {
                search.put(Spot { report, share, origin }, origin);
            }
        }
        search
    }

    fn put(&mut self, spot: Spot<'a>, group: usize) {
        let spots = &mut self.spots[group];
        spots.insert(spots.partition_point(|other| other.share.rate >= spot.share.rate), spot);
    }

    /// Returns the groups that may have something to give. Slight ones come first, so that they are emptied and not filled.
    /// Otherwise the busiest does.
    fn givers(&self) -> Vec<usize> {
        let groups = &self.layout.groups;
        let may_give = |&group: &usize| groups[group].demand.is_some() || !self.spots[group].is_empty();
        let mut givers: Vec<usize> = (0..groups.len()).filter(may_give).collect();
        givers.sort_by(|&a, &b| groups[b].share.rate.total_cmp(&groups[a].share.rate));
        givers.sort_by_key(|&giver| groups[giver].share.rate >= SLIGHT);
        givers
    }

    /// Returns whether a step from `giver` gains enough, and if so counts it in the plan's urgency.
    fn takes_step(&mut self, giver: usize, gain: f64) -> bool {
        let leader = &self.layout.machines[self.layout.groups[giver].leader];
        let urgency = gain / (self.least_gain + LEAST_RELATIVE_GAIN * leader.slowness * leader.work.powi(2));
        let is_taken = urgency > if self.plan.urgency >= CONVINCING { FOLLOW_THROUGH } else { 1.0 };
        if is_taken {
            self.plan.urgency = self.plan.urgency.max(urgency);
        }
        is_taken
    }

    /// Takes the best step that moves spots of `giver`, and returns whether there was one that gains enough.
    fn move_spots(&mut self, giver: usize) -> bool {
        if self.spots[giver].is_empty() || self.layout.changes > MOST_CHANGES {
            return false;
        }
        let all = self.spots[giver].iter().fold(Share::default(), |sum, spot| sum + spot.share);
        let mut best = Step { gain: 0.0, places: Vec::new() };
        let is_anchor = self.anchors.contains(&giver);
        for empties in [false, true].into_iter().filter(|&empties| !(empties && is_anchor)) {
            let ranked = self.receivers(giver, all * if empties { 1.0 } else { 0.5 });
            let groups = &self.layout.groups;
            let has_edges = |group: &usize| groups[*group].activity() == 1.0;
            let may_take =
                |group: &usize| has_edges(group) && (!empties || groups[*group].may_absorb(&groups[giver]));
            let active: Vec<usize> = ranked.iter().copied().filter(may_take).take(RECEIVERS).collect();
            let idle = ranked.iter().find(|group| !has_edges(group));
            let with_idle = idle.map(|&idle| [&active[..], &[idle]].concat());
            for receivers in [active].iter().chain(&with_idle) {
                let step = self.try_step(giver, receivers, empties);
                if step.gain > best.gain {
                    best = step;
                }
            }
        }
        if !self.takes_step(giver, best.gain) {
            return false;
        }
        for (spot, place) in std::mem::take(&mut self.spots[giver]).into_iter().zip(best.places) {
            self.layout.add(giver, spot.share * -1.0);
            self.layout.add(place, spot.share);
            self.put(spot, place);
        }
        true
    }

    /// Returns the groups that could take `share` from `giver`, the cheapest first.
    fn receivers(&mut self, giver: usize, share: Share) -> Vec<usize> {
        let mut ranked = Vec::new();
        self.layout.add(giver, share * -1.0);
        for group in 0..self.layout.groups.len() {
            if group != giver && self.layout.groups[group].takes_edges {
                let Group { reluctance, lead, .. } = self.layout.groups[group];
                let preference = RELUCTANCE_WEIGHT * reluctance * share.rate + LEAD_WEIGHT * lead;
                ranked.push((self.layout.price(group, share) + preference, group));
            }
        }
        self.layout.add(giver, share);
        ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
        ranked.into_iter().map(|(_, group)| group).collect()
    }

    /// Sends each spot of `giver` to the cheapest of `receivers`, if that gains or if it is an edge and the step `empties` the
    /// group. Otherwise the busiest spot stays, since it has the most clients. The layout is left as it was.
    fn try_step(&mut self, giver: usize, receivers: &[usize], empties: bool) -> Step {
        let (layout, spots) = (&mut self.layout, &self.spots[giver]);
        let involved = || receivers.iter().copied().chain([giver]);
        let overhead = layout.overhead(involved());
        let mut step = Step { gain: 0.0, places: vec![giver; spots.len()] };
        for (spot, place) in spots.iter().zip(&mut step.places).skip(usize::from(!empties)) {
            let work = layout.machines[layout.groups[giver].leader].work;
            let price = PRICE_OF_HANDOFF + PRICE_OF_RATE * spot.share.rate * work;
            let saving = -layout.add(giver, spot.share * -1.0) - price;
            let gains = receivers.iter().map(|&group| (saving - layout.price(group, spot.share), group));
            if let Some((gain, receiver)) = gains.min_by(|a, b| b.0.total_cmp(&a.0))
                && (gain > 0.0 || (empties && spot.report.is_edge))
            {
                (step.gain, *place) = (step.gain + gain, receiver);
            }
            layout.add(*place, spot.share);
        }
        step.gain -= layout.overhead_rise(overhead, layout.overhead(involved()));
        for (spot, &place) in spots.iter().zip(&step.places).filter(|&(_, &place)| place != giver) {
            layout.add(place, spot.share * -1.0);
            layout.add(giver, spot.share);
        }
        step
    }

    /// Adds an order for each spot that the search has left in another group.
    fn order_spots(&mut self) {
        let groups = &self.layout.groups;
        for (place, spots) in self.spots.iter().enumerate() {
            for spot in spots.iter().filter(|spot| spot.origin != place) {
                assert!(groups[place].takes_edges, "a spot was sent to a group that takes none");
                let order = Order::Spot { high: spot.report.high.clone(), to: groups[place].id };
                self.plan.orders.entry(groups[spot.origin].id).or_default().push(order);
            }
        }
    }

    /// Relieves the leader of `giver` where no spot can. Writes wait while a lead moves, and a copy costs more still. Unless the
    /// cluster `has_time`, a lead only goes home.
    fn move_lead_or_leaves(&mut self, giver: usize, has_time: bool) {
        let (group, limits) = (&self.layout.groups[giver], self.reports.limits);
        let id = group.id;
        if group.demand.is_some_and(|demand| demand.unchanged_for >= TRAIL_WINDOWS * limits.balance_window)
            && self.layout.changes <= MOST_CHANGES
            && let Some(order) =
                self.move_lead(giver, has_time).or_else(|| has_time.then(|| self.move_leaves(giver))?)
        {
            self.plan.orders.entry(id).or_default().push(order);
        }
    }

    fn move_lead(&mut self, giver: usize, may_leave_home: bool) -> Option<Order> {
        let group = &self.layout.groups[giver];
        if self.anchors.contains(&giver) {
            return None;
        }
        // A lead that is not busy would go home again.
        group.demand.filter(|it| it.load.is_sound && it.load.rate > 2.0 * self.reports.limits.busy_rate())?;
        let (leader, mut members) = (group.leader, group.members.clone());
        members.truncate(if may_leave_home { members.len() } else { 1 });
        let gain_of = |member| {
            self.layout.set_leader(giver, member);
            (self.layout.set_leader(giver, leader), member)
        };
        let (gain, member) = members.into_iter().map(gain_of).max_by(|a, b| a.0.total_cmp(&b.0))?;
        self.takes_step(giver, gain).then(|| {
            self.layout.set_leader(giver, member);
            Order::Lead(self.layout.machines[member].id)
        })
    }

    fn move_leaves(&mut self, giver: usize) -> Option<Order> {
        let (group, limits) = (&self.layout.groups[giver], self.reports.limits);
        let demand = group.demand?;
        let diffuse = demand.load.rate - demand.spots.iter().map(|spot| spot.rate).sum::<f32>();
        let all = Share { rate: (diffuse / self.layout.unit).into(), ..Share::default() };
        if diffuse < limits.warm_rate || all.rate < WARM_SHARE * self.layout.machines[group.leader].work {
            return None;
        }
        let step_of = |part: f64| {
            let (share, receiver) = (all * part, *self.receivers(giver, all * part).first()?);
            let rise = self.layout.add(giver, share * -1.0) + self.layout.price(receiver, share);
            self.layout.add(giver, share);
            Some((-rise - PRICE_OF_COPY, part, receiver))
        };
        let steps = [0.5, 0.25, 0.125].into_iter().filter_map(step_of);
        let (gain, part, receiver) = steps.max_by(|a, b| a.0.total_cmp(&b.0))?;
        self.takes_step(giver, gain).then(|| {
            self.layout.add(giver, all * -part);
            self.layout.add(receiver, all * part);
            Order::Leaves { rate: diffuse * part as f32, to: self.layout.groups[receiver].id }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rightlink_tree::High;

    use super::*;
    use crate::cluster::load::tests::{load, roster};
    use crate::message::load::{Demand, Load};
    use crate::roster::{FIRST_GROUP, is_roster_group};

    /// Bug 482.
    #[test]
    fn an_overloaded_cluster_moves_an_edge_off_a_filled_machine_only_if_that_is_short_of_room() {
        let (roster, limits) = (roster(12), Limits::default());
        let filled = roster.members_of(FIRST_GROUP)[0];
        let load_of = |group: GroupId, rate| {
            let members = roster.members_of(group);
            let bytes = if members.contains(&filled) { 2e9 } else { 1e9 };
            Load { leader: members[0], fullest: bytes, has_edges: rate > 0.0, ..load(group.0, rate, bytes) }
        };
        for is_short_of_room in [false, true] {
            let demand = Demand {
                load: load_of(FIRST_GROUP, 10_000.0),
                spots: vec![SpotDemand { high: High::End, rate: 10_000.0, is_edge: true, may_move: true }],
                unchanged_for: Duration::from_secs(3600),
                is_giving: false,
                has_backlog: false,
                is_strained: true,
                lacks_member: false,
                is_short_of_room,
            };
            let others =
                roster.groups.keys().filter(|&&group| group != FIRST_GROUP && !is_roster_group(group));
            let (demands, idle) = (vec![&demand], others.map(|&group| load_of(group, 0.0)).collect());
            let peak = Totals::of(&demands);
            let orders =
                plan(&Reports { roster: &roster, limits: &limits, demands, idle, peak, allowance: 0.0 })
                    .orders;
            let relieves = |order: &Order| matches!(*order, Order::Spot { to, .. } if !roster.members_of(to).contains(&filled));
            assert_eq!(orders.values().flatten().any(relieves), is_short_of_room, "{orders:?}");
        }
    }
}
