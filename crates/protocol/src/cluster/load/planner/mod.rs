//! The planner of edges and leads, which runs at the roster's leader.
//!
//! Each leader that has edges or many requests sends it a [`Demand`] once in each window. It knows of idle groups from
//! gossip, so an idle cluster sends it nothing. [`search::plan`] is a pure function of those reports: it looks for the
//! moves that lower the one cost in [`layout`]. This file collects its input, and sends its orders.
//!
//! Nothing here is logged or needed for safety. Orders are advice, each move is an ordinary handoff or transfer of a lead,
//! and a new leader of the roster begins afresh. While there is none, everything stays where it is.

pub mod forecast;
mod layout;
mod search;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};

use rightlink_tree::GroupId;

use self::layout::Share;
use crate::env::{Context, Network};
use crate::message::Message;
use crate::message::load::{Demand, Load, Orders};
use crate::roster::Roster;
use crate::{Limits, Time};

/// These are counted in balance windows. A demand that is older is of a group that may have lost its leader.
const DEMAND_LIFE: u32 = 8;
/// A new planner waits so long for the demands, and any planner for the demands to show its last orders.
const REPORTS_ARRIVE: u32 = 3;
/// The peak is remembered for so many of the shortest stays.
const PEAK_STAYS: u32 = 3;
/// Orders go out once the urgencies of successive plans add up to this. So a small gain must last. Even a surge takes two
/// plans, since the first may know of it in only some groups, and would send the others more. A backlog has lasted already.
const CONVINCING: f64 = 8.0;
/// The planner rests for one more window for each so much effort, so that it takes only a small part of its machine's time.
const EFFORT_PER_WINDOW: u32 = 250_000;

/// In an overloaded cluster, a step must gain so many times as much as usual.
const OVERLOAD_FACTOR: f64 = 10.0;
/// A leader is taken to be asked for at most so many times what it serves.
const MOST_HIDDEN_DEMAND: f32 = 2.0;
/// From this factor on, one plan is enough to relieve it.
const SWAMPED: f32 = 1.5;

/// All that a plan depends on.
pub struct Reports<'a> {
    pub roster: &'a Roster,
    pub limits: &'a Limits,
    pub demands: Vec<&'a Demand>,
    /// Groups that have sent no demand.
    pub idle: Vec<Load>,
    /// The most that the demands have lately added up to.
    pub peak: Totals,
    /// See [`Allowance`](super::Allowance).
    pub allowance: f32,
}

/// What all the demands add up to.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    edges: usize,
    /// The requests a second at those edges.
    rate: f32,
    /// Most requests go to leaders that are at their limit.
    is_overloaded: bool,
}

impl Totals {
    fn of(demands: &[&Demand]) -> Totals {
        let spots = demands.iter().flat_map(|demand| Share::of_spots(demand, 1.0));
        let all = spots.fold(Share::default(), |sum, (_, share)| sum + share);
        let vote = |demand: &&Demand| if demand.is_strained { demand.load.rate } else { -demand.load.rate };
        Totals {
            edges: all.edges as usize,
            rate: all.edge_rate as f32,
            is_overloaded: demands.iter().map(vote).sum::<f32>() > 0.0,
        }
    }

    fn max(self, other: Totals) -> Totals {
        Totals {
            edges: self.edges.max(other.edges),
            rate: self.rate.max(other.rate),
            is_overloaded: self.is_overloaded || other.is_overloaded,
        }
    }
}

/// What the roster's leader keeps between plans.
pub struct Planner {
    /// The latest demand of each group, and when it arrived.
    demands: BTreeMap<GroupId, (Time, Demand)>,
    /// The totals of recent windows, oldest first.
    history: VecDeque<(Time, Totals)>,
    /// The sum of the urgencies of the plans since the last one that was empty or carried out.
    urgency: f64,
    plan_at: Time,
}

impl Planner {
    pub fn new(env: &Context) -> Planner {
        let plan_at = env.now + REPORTS_ARRIVE * env.limits.balance_window;
        Planner { demands: BTreeMap::new(), history: VecDeque::new(), urgency: 0.0, plan_at }
    }

    pub fn handle_demand(&mut self, demand: Demand, now: Time) {
        let known = self.demands.get(&demand.load.group);
        if known.is_none_or(|(_, known)| known.load.stamp < demand.load.stamp) {
            self.demands.insert(demand.load.group, (now, demand));
        }
    }

    /// Makes a plan if one is due, and sends its orders if they are worth it.
    pub fn tick(&mut self, env: &mut Network) {
        let (now, window) = (env.now, env.limits.balance_window);
        self.demands.retain(|_, (at, _)| now - *at < DEMAND_LIFE * window);
        // A spot that is on offer is in neither group's demand.
        if now < self.plan_at || self.demands.values().any(|(_, demand)| demand.is_giving) {
            return;
        }
        self.plan_at = now + window;
        if self.demands.is_empty() {
            return self.urgency = 0.0;
        }
        let reported = self.demands.values().map(|(_, demand)| demand);
        let usual_rate = median_rate(reported.clone(), env.roster.machines.len());
        let factor = |demand: &Demand| hidden_demand(demand, usual_rate);
        let is_any_swamped = reported.clone().any(|demand| factor(demand) >= SWAMPED);
        let most_urgency = if is_any_swamped { CONVINCING } else { CONVINCING / 2.0 };
        let estimates: Vec<Cow<'_, Demand>> = reported.map(|demand| scaled(demand, factor(demand))).collect();
        let demands: Vec<&Demand> = estimates.iter().map(Cow::as_ref).collect();
        self.history.retain(|&(at, _)| now - at < PEAK_STAYS * env.limits.shortest_stay);
        let totals = Totals::of(&demands);
        let peak = self.history.iter().fold(totals, |peak, &(_, totals)| peak.max(totals));
        // What an overloaded cluster serves does not show that the peak has passed.
        self.history.push_back((now, if totals.is_overloaded { peak } else { totals }));
        let idle = env.load.loads.iter().filter(|load| !self.demands.contains_key(&load.group)).collect();
        let (roster, limits) = (&env.roster, &env.limits);
        let allowance = env.load.allowance.bytes(env.clock.read(now), roster, limits);
        let plan = search::plan(&Reports { roster, limits, demands, idle, peak, allowance });
        self.plan_at = now + (1 + plan.effort / EFFORT_PER_WINDOW) * window;

        self.urgency =
            if plan.orders.is_empty() { 0.0 } else { self.urgency + plan.urgency.min(most_urgency) };
        if self.urgency >= CONVINCING {
            (self.urgency, self.plan_at) = (0.0, self.plan_at.max(now + REPORTS_ARRIVE * window));
            for (group, orders) in plan.orders {
                let (_, demand) = &self.demands[&group];
                let Load { leader, stamp: basis, burden, .. } = demand.load;
                let is_urgent = demand.has_backlog || burden.rate * burden.handicap > env.limits.most_rate();
                env.send(leader, Message::Orders(Box::new(Orders { group, basis, is_urgent, orders })));
            }
        }
    }
}

/// Returns the median of the requests a second that so many `machines` lead.
fn median_rate<'a>(demands: impl Iterator<Item = &'a Demand>, machines: usize) -> f32 {
    let by_leader: BTreeMap<_, _> =
        demands.map(|demand| (demand.load.leader, demand.load.burden.rate)).collect();
    let mut rates: Vec<f32> = by_leader.into_values().collect();
    rates.sort_by(|a, b| b.total_cmp(a));
    rates.get(machines / 2).copied().unwrap_or(0.0)
}

/// Guesses how many times its rate a group is asked for. A leader with a backlog reports only what it can serve, and its clients
/// hold the rest. The further that is above the `usual_rate`, the more they are likely to hold, and the more room the others
/// have. If the guess is too high, the leader has the time to catch up.
fn hidden_demand(demand: &Demand, usual_rate: f32) -> f32 {
    let excess = demand.load.burden.rate / usual_rate.max(1.0);
    if demand.has_backlog { excess.clamp(1.0, MOST_HIDDEN_DEMAND) } else { 1.0 }
}

fn scaled(demand: &Demand, factor: f32) -> Cow<'_, Demand> {
    if factor == 1.0 {
        return Cow::Borrowed(demand);
    }
    let mut demand = demand.clone();
    demand.load.rate *= factor;
    demand.load.burden.rate *= factor;
    demand.spots.iter_mut().for_each(|spot| spot.rate *= factor);
    Cow::Owned(demand)
}
