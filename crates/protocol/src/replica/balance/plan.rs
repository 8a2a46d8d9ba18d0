//! Turns what [`Placement`] decides into offers of particular runs.

use rightlink_tree::{Fences, GroupId, Level};

use super::heat::{HeatMap, Spot};
use super::runs;
use super::runs::{Candidate, RunFinder};
use super::trickle::Trickle;
use crate::Moment;
use crate::cluster::load::{Departure, Placement, Scale, is_worth_spreading};
use crate::env::Env;
use crate::message::leaves::Run;
use crate::message::load::{Load, MoveProposal, Reason};
use crate::state::GroupState;

const SPOTS_PER_WINDOW: usize = 32;
/// An edge with more than this share of its group's is not dispersed, since it would be as great a risk elsewhere.
const INDIVISIBLE: f32 = 2.0 / 3.0;
/// A run is worth so many times as much if it joins the receiver's extent, and if it at least leaves the giver's in one piece.
const JOINS_EXTENT: f32 = 8.0;
const KEEPS_EXTENT: f32 = 3.0;

/// A run that a leader has chosen to give away.
#[derive(Clone)]
pub struct Offer {
    pub run: Run,
    pub receiver: GroupId,
    pub bid: MoveProposal,
    /// Where the requests that will go with the run arrive now, if they are concentrated.
    pub spot: Option<Fences>,
}

/// Each offer is entered in the known loads at once, so that the next one allows for it.
pub struct Planner<'a> {
    pub state: &'a GroupState,
    pub env: &'a mut Env,
    pub scale: Scale,
    pub offers: Vec<Offer>,
}

impl Planner<'_> {
    pub fn own(&self) -> Load {
        self.env.load.loads.get(self.state.group()).expect("a leader reports before it plans")
    }

    /// Chooses the group to which all the edges should go, if `cause` holds.
    pub fn successor(&mut self, cause: Departure) -> Option<GroupId> {
        let own = self.own();
        Placement::new(&self.env.load.loads, &self.env.roster, &self.scale).successor(
            &own,
            cause,
            &mut self.env.rng,
        )
    }

    /// Returns whether any group would take even the least of this one's load, for this reason.
    pub fn has_cause(&mut self, reason: Reason) -> bool {
        self.receiver(&self.bid(reason, 0.0, 0)).is_some()
    }

    /// Gives every edge to the leaders that are gathering them.
    pub fn gather_edges(&mut self, heat: &HeatMap) {
        for edge in heat.edges() {
            let bid = self.bid(Reason::Gather, edge.rate, 0);
            if let Some(receiver) = self.receiver(&bid) {
                self.give_spot(edge, receiver.group, bid);
            }
        }
    }

    /// Returns whether too many edges depend on two of this group's machines, and some other group would be safer.
    pub fn should_disperse(&self) -> bool {
        Placement::new(&self.env.load.loads, &self.env.roster, &self.scale).should_disperse(&self.own())
    }

    /// Gives edges to groups of other machines, for as long as too many depend on two of this group's. They are taken at
    /// random, so that the busy depots do not all leave and the many quiet ones stay.
    pub fn disperse_edges(&mut self, heat: &HeatMap) {
        let greatest_rate = INDIVISIBLE * self.own().edge_rate();
        let mut edges: Vec<&Spot> = heat.edges().filter(|edge| edge.rate <= greatest_rate).collect();
        self.env.rng.shuffle(&mut edges);
        for edge in edges {
            let bid = self.bid(Reason::Disperse, edge.rate, 0);
            if self.should_disperse()
                && let Some(receiver) = self.receiver(&bid)
            {
                self.give_spot(edge, receiver.group, bid);
            }
        }
    }

    /// Gives away places to which a quiet group's writes keep returning, if too many depend on two of its machines.
    pub fn disperse_trickle(&mut self, trickle: &Trickle) {
        let Some(evidence) = trickle.evidence(self.env.now) else { return };
        if !self.has_excessive_trickle(Some(evidence)) {
            return;
        }
        let mut places = trickle.places(&self.state.nodes, self.env.now);
        self.env.rng.shuffle(&mut places);
        for (rate, place) in places {
            if self.offers.len() == SPOTS_PER_WINDOW || !self.has_excessive_trickle(None) {
                break;
            }
            let bid = self.bid(Reason::Trickle, rate, 0);
            let placement = Placement::new(&self.env.load.loads, &self.env.roster, &self.scale);
            if let Some(receiver) = placement.trickle_refuge(&bid, evidence, &mut self.env.rng) {
                self.offer(place.clone(), receiver.group, bid, Some(place));
            }
        }
    }

    fn has_excessive_trickle(&self, evidence: Option<usize>) -> bool {
        Placement::new(&self.env.load.loads, &self.env.roster, &self.scale)
            .has_excessive_trickle(&self.own(), evidence)
    }

    /// Gives every edge to `successor`.
    pub fn move_edges_on(&mut self, heat: &HeatMap, successor: GroupId) {
        // The receiver judges by the whole of the load, whichever offer reaches it first.
        let giver = self.own();
        for edge in heat.edges() {
            self.give_spot(
                edge,
                successor,
                MoveProposal { reason: Reason::MoveOn, giver, rate: edge.rate, bytes: 0.0 },
            );
        }
    }

    /// Gives away spots until the machine is back near the batch rate. The machine's busiest spot stays: it has the most clients,
    /// and if it is too much for this machine alone, it would be for the next. An edge of `arriving_rate` is on its way here,
    /// and is that spot if it is clearly busier than all that have been seen.
    pub fn spread_spots(&mut self, heat: &HeatMap, arriving_rate: f32) {
        let own = self.own();
        let is_busiest_group =
            self.env.load.loads.iter().all(|load| load.leader != own.leader || load.rate <= own.rate);
        let staying =
            is_busiest_group && heat.spots.first().is_some_and(|busiest| busiest.rate > arriving_rate / 2.0);
        let warm_rate = self.env.limits.warm_rate;
        let mut spots: Vec<&Spot> = heat
            .spots
            .iter()
            .skip(staying.into())
            .filter(|spot| spot.is_edge || spot.rate >= warm_rate)
            .collect();
        // A spot that is more than half of the difference only makes the receiver the busier one. Those come last.
        spots.retain(|spot| !(spot.rate <= self.surplus() && self.spread_spot(spot)));
        spots.iter().rev().for_each(|spot| _ = self.spread_spot(spot));
    }

    fn spread_spot(&mut self, spot: &Spot) -> bool {
        let bid = self.bid(Reason::Spread, spot.rate, 0);
        self.offers.len() < SPOTS_PER_WINDOW
            && is_worth_spreading(&bid, &self.scale)
            && self.receiver(&bid).is_some_and(|receiver| self.give_spot(spot, receiver.group, bid))
    }

    fn give_spot(&mut self, spot: &Spot, receiver: GroupId, bid: MoveProposal) -> bool {
        if self.offers.len() < SPOTS_PER_WINDOW
            && let Some(fences) = runs::of_spot(spot, self.run_bytes(), &self.state.nodes)
        {
            self.offer(fences, receiver, bid, Some(spot.fences.clone()));
            return true;
        }
        false
    }

    /// Gives the run that takes the most requests with it, preferring those that leave extents long.
    pub fn give_warm_run(&mut self, heat: &HeatMap) {
        let max_rate = self.surplus();
        let finder = RunFinder { state: self.state, heat, max_bytes: self.run_bytes(), max_rate };
        let candidates = finder.where_warm(&mut self.env.rng);
        self.give_best(candidates, Reason::Spread, |run| run.rate);
    }

    pub fn give_cold_run(&mut self, heat: &HeatMap) {
        let own = self.own();
        let gap = own.fullness - self.receiver(&self.bid(Reason::Fuller, 0.0, 0)).unwrap_or(own).fullness;
        let max_bytes = self.run_bytes().min((gap / 8.0) as usize);
        // A slow edge may not show as a spot, so a group that has edges gives no leaf that has been sampled.
        let max_rate = if own.has_edges { 0.0 } else { f32::INFINITY };
        let finder = RunFinder { state: self.state, heat, max_bytes, max_rate };
        let candidates = finder.anywhere(&mut self.env.rng);
        self.give_best(candidates, Reason::Fuller, |run| run.bytes as f32);
    }

    fn give_best(&mut self, candidates: Vec<Candidate>, reason: Reason, worth: fn(&Candidate) -> f32) {
        let judge = |run: Candidate| {
            let bid = self.bid(reason, run.rate, run.bytes);
            let neighbour = run.neighbour.and_then(|group| self.env.load.loads.get(group));
            let (receiver, tidiness) = match neighbour.filter(|load| self.scale.favours(&bid, load)) {
                Some(neighbour) => (neighbour, JOINS_EXTENT),
                None => (self.receiver(&bid)?, if run.splits_extent { 1.0 } else { KEEPS_EXTENT }),
            };
            Some((tidiness * worth(&run), run.fences, receiver.group, bid))
        };
        let best = candidates.into_iter().filter_map(judge).max_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((_, fences, receiver, bid)) = best {
            self.offer(fences, receiver, bid, None);
        }
    }

    pub fn give_interior(&mut self, run: Run, receiver: GroupId) {
        self.env.moments |= Moment::InteriorOffered;
        self.offers.push(Offer { run, receiver, bid: self.bid(Reason::Following, 0.0, 0), spot: None });
    }

    fn offer(&mut self, fences: Fences, receiver: GroupId, bid: MoveProposal, spot: Option<Fences>) {
        self.env.moments |= match bid.reason {
            Reason::Gather => Moment::EdgeOfferedToGather,
            Reason::MoveOn => Moment::EdgeOfferedToSuccessor,
            Reason::Disperse | Reason::Trickle => Moment::SpotOffered,
            Reason::Spread if spot.is_some() => Moment::SpotOffered,
            Reason::Spread => Moment::WarmRunOffered,
            Reason::Fuller | Reason::Following | Reason::Scatter => Moment::ColdRunOffered,
        };
        self.env.load.loads.shift(self.state.group(), -bid.rate, -bid.bytes);
        self.env.load.loads.shift_trickle(self.state.group(), -bid.trickle());
        self.env.load.loads.promise(receiver, &bid);
        self.offers.push(Offer { run: Run { level: Level::LEAF, fences }, receiver, bid, spot });
    }

    /// Chooses the receiver of an edge that is to be gathered or dispersed, of requests that are to be spread, or of cold data.
    fn receiver(&mut self, bid: &MoveProposal) -> Option<Load> {
        let placement = || Placement::new(&self.env.load.loads, &self.env.roster, &self.scale);
        match bid.reason {
            Reason::Gather => placement().gatherer(bid, &mut self.env.rng),
            Reason::Spread => placement().reliever(bid, &mut self.env.rng),
            Reason::Disperse => placement().refuge(bid, &mut self.env.rng),
            _ => {
                let willing = self.env.load.loads.iter().filter(|load| self.scale.favours(bid, load));
                willing
                    .min_by(|a, b| a.fullness.total_cmp(&b.fullness).then(a.strain().total_cmp(&b.strain())))
            }
        }
    }

    /// Returns the requests a second that would make this machine as busy as the least busy one.
    fn surplus(&self) -> f32 {
        let own = self.own();
        let others = self.env.load.loads.iter().filter(|load| load.takes_edges);
        let gaps = others
            .map(|other| (own.strain() - other.strain()) / (own.burden.handicap + other.burden.handicap));
        gaps.fold(0.0, f32::max)
    }

    /// Leaves room for a run to grow before it is let go.
    fn run_bytes(&self) -> usize {
        self.env.limits.run_bytes / 2
    }

    fn bid(&self, reason: Reason, rate: f32, bytes: usize) -> MoveProposal {
        MoveProposal { reason, giver: self.own(), rate, bytes: bytes as f32 }
    }
}
