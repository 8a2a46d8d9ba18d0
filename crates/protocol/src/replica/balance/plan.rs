//! One leader's choice of moves, cheapest first: spots, then warm runs, then cold ones.

use rightlink_tree::{Fences, GroupId, Level};

use super::Offer;
use super::heat::{HeatMap, Spot};
use super::runs::{self, Candidate, RunFinder};
use crate::Moment;
use crate::env::Env;
use crate::load::{Bid, Load, Reason, Scale};
use crate::ops::handoff::Run;
use crate::state::GroupState;

const SPOTS_A_WINDOW: usize = 32;
/// No burst makes a machine this many times as busy as another.
const LOPSIDED: f32 = 4.0;
/// Of one machine's groups, whose reports differ a little in age, the less busy one is chosen.
const TIE_BREAK: f32 = 0.2;
/// A run is worth so many times as much if it joins the receiver's extent, and if it at least leaves the giver's in one piece.
const JOINS_EXTENT: f32 = 8.0;
const KEEPS_EXTENT: f32 = 3.0;

/// Each offer is entered in the known loads at once, so that the next one allows for it.
pub struct Planner<'a> {
    pub state: &'a GroupState,
    pub env: &'a mut Env,
    pub scale: Scale,
    pub offers: Vec<Offer>,
}

impl Planner<'_> {
    /// Whether any group would take even the least of this one's load, for this reason.
    pub fn has_cause(&self, reason: Reason) -> bool {
        match reason {
            Reason::Filled => self.scale.is_filled(&self.own()),
            _ => self.best_receiver(&self.bid(reason, 0.0, 0)).is_some(),
        }
    }

    /// As it is when load first arrives, and every moment of waiting adds to a queue.
    pub fn is_lopsided(&self) -> bool {
        let receiver = self.best_receiver(&self.bid(Reason::Busier, 0.0, 0));
        receiver.is_some_and(|receiver| LOPSIDED * receiver.strain() < self.own().strain())
    }

    /// Returns whether there was one to give.
    pub fn give_heavy_edge(&mut self, heat: &HeatMap) -> bool {
        let edge = heat.spots.iter().find(|spot| spot.is_edge);
        edge.is_some_and(|edge| self.give_spot(edge, Reason::Filled))
    }

    pub fn give_spots(&mut self, heat: &HeatMap, only_edges: bool, may_give_busiest_edge: bool) {
        // Where most machines are idle, a few reads a second pass for a hot leaf.
        let warm_rate = self.env.limits.warm_rate;
        let is_worth_moving = |spot: &&Spot| spot.is_edge || (!only_edges && spot.rate >= warm_rate);
        let mut spots: Vec<&Spot> = heat.spots.iter().filter(is_worth_moving).collect();
        if !may_give_busiest_edge && let Some(busiest) = spots.iter().position(|spot| spot.is_edge) {
            spots.remove(busiest);
        }
        // A spot that is more than half of the difference only makes the receiver the busier one. Those come last.
        spots.retain(|spot| !(spot.rate <= self.surplus() && self.give_spot(spot, Reason::Busier)));
        spots.iter().rev().for_each(|spot| _ = self.give_spot(spot, Reason::Busier));
    }

    fn give_spot(&mut self, spot: &Spot, reason: Reason) -> bool {
        let bid = self.bid(reason, spot.rate, 0);
        if self.offers.len() < SPOTS_A_WINDOW
            && let Some(receiver) = self.best_receiver(&bid)
            && let Some(fences) = runs::of_spot(spot, self.run_bytes(), &self.state.nodes)
        {
            self.offer(fences, receiver.group, bid);
            return true;
        }
        false
    }

    /// Gives the run that takes the most requests with it, preferring those that leave extents long.
    pub fn give_warm_run(&mut self, heat: &HeatMap) {
        let finder =
            RunFinder { state: self.state, heat, max_bytes: self.run_bytes(), max_rate: self.surplus() };
        let candidates = finder.where_warm(&mut self.env.rng);
        self.give_best(candidates, Reason::Busier, |run| run.rate);
    }

    pub fn give_cold_run(&mut self, heat: &HeatMap) {
        let own = self.own();
        let gap =
            own.fullness - self.best_receiver(&self.bid(Reason::Fuller, 0.0, 0)).unwrap_or(own).fullness;
        let max_bytes = self.run_bytes().min((gap / 8.0) as usize);
        let finder = RunFinder { state: self.state, heat, max_bytes, max_rate: f32::INFINITY };
        let candidates = finder.anywhere(&mut self.env.rng);
        self.give_best(candidates, Reason::Fuller, |run| run.bytes as f32);
    }

    fn give_best(&mut self, candidates: Vec<Candidate>, reason: Reason, worth: fn(&Candidate) -> f32) {
        let judge = |run: Candidate| {
            let bid = self.bid(reason, run.rate, run.bytes);
            let neighbour = run.neighbour.and_then(|group| self.env.loads.get(group));
            let (receiver, tidiness) = match neighbour.filter(|load| self.scale.favours(&bid, load)) {
                Some(neighbour) => (neighbour, JOINS_EXTENT),
                None => (self.best_receiver(&bid)?, if run.splits_extent { 1.0 } else { KEEPS_EXTENT }),
            };
            Some((tidiness * worth(&run), run.fences, receiver.group, bid))
        };
        let best = candidates.into_iter().filter_map(judge).max_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((_, fences, receiver, bid)) = best {
            self.offer(fences, receiver, bid);
        }
    }

    pub fn give_interior(&mut self, run: Run, receiver: GroupId) {
        self.env.moments |= Moment::InteriorOffered;
        self.offers.push((run, receiver, self.bid(Reason::Following, 0.0, 0)));
    }

    fn offer(&mut self, fences: Fences, receiver: GroupId, bid: Bid) {
        self.env.moments |= match bid.reason {
            Reason::Busier if bid.bytes == 0.0 => Moment::SpotOffered,
            Reason::Busier => Moment::WarmRunOffered,
            Reason::Filled => Moment::HeavyEdgeOffered,
            Reason::Fuller | Reason::Following => Moment::ColdRunOffered,
        };
        self.env.loads.shift(self.state.group(), -bid.rate, -bid.bytes);
        self.env.loads.shift(receiver, bid.rate, bid.bytes);
        self.offers.push((Run { level: Level::LEAF, fences }, receiver, bid));
    }

    fn best_receiver(&self, bid: &Bid) -> Option<Load> {
        let cost = |load: &Load| match bid.reason {
            Reason::Busier | Reason::Filled => load.burden.strain_with(bid.rate) + TIE_BREAK * load.rate,
            _ => load.fullness,
        };
        let willing = self.env.loads.iter().filter(|load| self.scale.favours(bid, load));
        willing.min_by(|a, b| cost(a).total_cmp(&cost(b)).then(a.strain().total_cmp(&b.strain())))
    }

    /// The requests a second that would make this machine as busy as the best receiver.
    fn surplus(&self) -> f32 {
        let Some(receiver) = self.best_receiver(&self.bid(Reason::Busier, 0.0, 0)) else { return 0.0 };
        let own = self.own();
        (own.strain() - receiver.strain()) / (own.burden.handicap + receiver.burden.handicap)
    }

    /// Leaves room for a run to grow before it is let go.
    fn run_bytes(&self) -> usize {
        self.env.limits.run_bytes / 2
    }

    fn bid(&self, reason: Reason, rate: f32, bytes: usize) -> Bid {
        Bid { reason, giver: self.own(), rate, bytes: bytes as f32 }
    }

    fn own(&self) -> Load {
        self.env.loads.get(self.state.group()).expect("a leader reports before it plans")
    }
}
