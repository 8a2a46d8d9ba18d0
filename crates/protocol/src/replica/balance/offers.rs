//! Turns the planner's orders, and a group's excess of data, into offers of particular runs.

use rightlink_tree::{Fences, GroupId, Key, Level};

use super::heat::{HeatMap, Spot};
use super::runs;
use super::runs::{Candidate, RunFinder};
use crate::Moment;
use crate::cluster::load::Fullness;
use crate::env::Env;
use crate::message::leaves::Run;
use crate::message::load::{Load, MoveProposal, Reason};
use crate::state::GroupState;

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

/// Collects one group's offers. Each is entered in the known loads at once.
pub struct Offers<'a> {
    pub state: &'a GroupState,
    pub env: &'a mut Env,
    /// The group's latest report.
    pub own: Load,
    pub made: Vec<Offer>,
}

impl Offers<'_> {
    /// Gives a spot, or what lies beyond the `cut` ahead of it. Its leaves are busy and are out of service
    /// while they move, so only as many go as should fit into the first piece.
    pub fn give_spot(&mut self, spot: &Spot, cut: Option<Key>, receiver: GroupId) {
        if let Some(fences) = runs::of_spot(spot, cut, self.env.limits.piece_bytes / 4, &self.state.nodes) {
            self.env.moments |= Moment::SpotOffered;
            let bid = self.bid(if spot.is_edge { Reason::Edge } else { Reason::Spread }, spot.rate, 0);
            self.offer(fences, receiver, bid, Some(spot.fences.clone()));
        }
    }

    /// Gives the last leaves of `keys`, which nobody uses yet, up to about so many bytes.
    pub fn give_idle_edge(&mut self, keys: Fences, bytes: usize, receiver: GroupId) {
        let spot = Spot { fences: keys, rate: 0.0, is_edge: true };
        if let Some(fences) = runs::of_spot(&spot, None, bytes.min(self.run_bytes()), &self.state.nodes) {
            self.offer(fences.clone(), receiver, self.bid(Reason::Placed, 0.0, 0), Some(fences));
        }
    }

    /// Gives the run that takes the most requests with it, up to `max_rate`, preferring those that leave extents long.
    pub fn give_warm_run(&mut self, heat: &HeatMap, max_rate: f32, receiver: GroupId) {
        let finder = RunFinder { state: self.state, heat, max_bytes: self.run_bytes(), max_rate };
        let worth = |run: &Candidate| run.rate * tidiness(run, receiver);
        let best =
            finder.where_warm(&mut self.env.rng).into_iter().max_by(|a, b| worth(a).total_cmp(&worth(b)));
        if let Some(run) = best {
            self.env.moments |= Moment::WarmRunOffered;
            self.offer(run.fences, receiver, self.bid(Reason::Spread, run.rate, run.bytes), None);
        }
    }

    /// Returns the emptiest group that should take so many bytes of this one's cold data.
    pub fn emptier_group(&self, bytes: usize, fullness: &Fullness) -> Option<Load> {
        let loads = self.env.load.loads.iter();
        let willing = loads.filter(|load| fullness.calls_for_copy(&self.own, load, bytes as f32));
        willing.min_by(|a, b| a.fullness.total_cmp(&b.fullness).then(a.burden.rate.total_cmp(&b.burden.rate)))
    }

    /// Gives a run of cold data to the group that has the next one if that is empty enough, or else to the emptiest.
    pub fn give_cold_run(&mut self, heat: &HeatMap, fullness: &Fullness) {
        let gap = self.own.fullness - self.emptier_group(0, fullness).unwrap_or(self.own).fullness;
        let max_bytes = self
            .run_bytes()
            .min((gap / 8.0).min(fullness.largest_copy()).div_euclid(self.own.scale()) as usize);
        // A slow edge may not show as a spot, so a group that has edges gives no leaf that has been sampled.
        let max_rate = if self.own.has_edges { 0.0 } else { f32::INFINITY };
        let candidates =
            RunFinder { state: self.state, heat, max_bytes, max_rate }.anywhere(&mut self.env.rng);
        let judge = |run: Candidate| {
            let neighbour = run.neighbour.and_then(|group| self.env.load.loads.get(group));
            let neighbour =
                neighbour.filter(|load| fullness.calls_for_copy(&self.own, load, run.bytes as f32));
            let receiver = neighbour.or_else(|| self.emptier_group(run.bytes, fullness))?.group;
            Some((run.bytes as f32 * tidiness(&run, receiver), run, receiver))
        };
        let best = candidates.into_iter().filter_map(judge).max_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((_, run, receiver)) = best {
            self.env.moments |= Moment::ColdRunOffered;
            self.offer(run.fences, receiver, self.bid(Reason::Fuller, run.rate, run.bytes), None);
        }
    }

    pub fn give_interior(&mut self, run: Run, receiver: GroupId) {
        self.env.moments |= Moment::InteriorOffered;
        self.made.push(Offer { run, receiver, bid: self.bid(Reason::Following, 0.0, 0), spot: None });
    }

    fn offer(&mut self, fences: Fences, receiver: GroupId, bid: MoveProposal, spot: Option<Fences>) {
        let (run, nodes) = (Run { level: Level::LEAF, fences }, &self.state.nodes);
        let Some(run) = run.of_whole_partitions(self.env.limits.run_bytes, nodes) else { return };
        self.env.load.loads.shift(self.own.group, -bid.rate, -bid.bytes);
        // A receiver on this machine adds the rate itself, when it accepts.
        self.env.load.loads.shift(receiver, 0.0, bid.bytes);
        self.made.push(Offer { run, receiver, bid, spot });
    }

    /// Leaves room for a run to grow before it is let go.
    fn run_bytes(&self) -> usize {
        self.env.limits.run_bytes / 2
    }

    fn bid(&self, reason: Reason, rate: f32, bytes: usize) -> MoveProposal {
        MoveProposal { reason, giver: self.own, rate, bytes: bytes as f32 }
    }
}

fn tidiness(run: &Candidate, receiver: GroupId) -> f32 {
    match run {
        _ if run.neighbour == Some(receiver) => JOINS_EXTENT,
        Candidate { splits_extent: false, .. } => KEEPS_EXTENT,
        _ => 1.0,
    }
}
