//! Which leaves to give.
//!
//! Each extent costs every client that touches it one forwarded request, and a scan that crosses its end a
//! second request. So a run is taken from the end of an extent, and goes to the group that has the next one.

use rightlink_tree::{Fences, GroupId, Key, Level, Point};

use super::heat::{HeatMap, Spot};
use crate::base::depots::depot_around_scan;
use crate::state::{GroupState, Node, Nodes};

/// Bounds the facts that one move has to post, when leaves are tiny.
const RUN_LEAVES: usize = 512;
/// How many places are considered for one move.
const TRIES: usize = 16;

/// Leaves that could be given.
pub struct Candidate {
    pub fences: Fences,
    pub bytes: usize,
    /// Requests a second.
    pub rate: f32,
    pub splits_extent: bool,
    /// Who has the leaves next to it, as far as this group knows.
    pub neighbour: Option<GroupId>,
}

/// Returns the keys that would take a spot's requests with them: what lies beyond the `cut` ahead of it, or else as
/// many of its last leaves as fit.
pub fn of_spot(spot: &Spot, cut: Option<Key>, max_bytes: usize, nodes: &Nodes) -> Option<Fences> {
    let here = nodes.extent(Level::LEAF, spot.fences.top())?.intersect(&spot.fences)?;
    if let Some(cut) = cut {
        // If the cut is not here, the edge is about to leave by itself.
        return here.contains(&cut).then_some(Fences { low: cut, high: here.high });
    }
    let mut leaves = nodes.overlapping(Level::LEAF, &here).rev().take(RUN_LEAVES);
    let last = leaves.next()?;
    let mut bytes = last.bytes();
    let first = leaves.take_while(|leaf| {
        bytes += leaf.bytes();
        bytes <= max_bytes
    });
    here.intersect(&Fences::new(&first.last().unwrap_or(last).fences().low, None))
}

/// Returns the group's part of the depot of `last_key`, if the group has its end and that is no further on than the next leaf.
pub fn unused_end(last_key: &Key, nodes: &Nodes) -> Option<Fences> {
    let depot = depot_around_scan(last_key)?;
    let here = nodes.extent(Level::LEAF, depot.top())?.intersect(&depot)?;
    let beyond = here.intersect(&Fences::new(last_key, None))?;
    nodes.overlapping(Level::LEAF, &beyond).nth(2).is_none().then_some(here)
}

/// Finds runs that keep clear of the spots.
pub struct RunFinder<'a> {
    pub state: &'a GroupState,
    pub heat: &'a HeatMap,
    pub max_bytes: usize,
    pub max_rate: f32,
}

impl RunFinder<'_> {
    /// Runs from the ends of some extents.
    pub fn anywhere(&self, rng: &mut fastrand::Rng) -> Vec<Candidate> {
        let extents = self.state.nodes.extents().filter(|(level, _)| *level == Level::LEAF);
        rng.choose_multiple(extents, TRIES).iter().flat_map(|(_, extent)| self.ends_of(extent)).collect()
    }

    /// Runs that begin at some of the leaves that were hit, and from the ends of their extents.
    pub fn where_warm(&self, rng: &mut fastrand::Rng) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for (place, _) in rng.choose_multiple(self.heat.diffuse.iter(), TRIES) {
            let Some(extent) = self.state.nodes.extent(Level::LEAF, Point::At(&place.low)) else { continue };
            let onward = Fences { low: place.low.clone(), high: extent.high.clone() };
            candidates.extend(self.run_of(self.state.nodes.overlapping(Level::LEAF, &onward), &extent));
            candidates.extend(self.ends_of(&extent));
        }
        candidates.retain(|candidate| candidate.rate > 0.0);
        candidates
    }

    fn ends_of(&self, extent: &Fences) -> impl Iterator<Item = Candidate> + use<> {
        let leaves = || self.state.nodes.overlapping(Level::LEAF, extent);
        self.run_of(leaves(), extent).into_iter().chain(self.run_of(leaves().rev(), extent))
    }

    fn run_of<'a>(&self, leaves: impl Iterator<Item = &'a Node>, extent: &Fences) -> Option<Candidate> {
        let mut rate = 0.0;
        let (fences, bytes) = gather(leaves.take(RUN_LEAVES), self.max_bytes, |leaf| {
            rate += self.heat.diffuse_rate_in(leaf);
            let is_cold_enough =
                if self.max_rate > 0.0 { rate <= self.max_rate } else { !self.heat.has_diffuse_in(leaf) };
            is_cold_enough && !self.heat.spots.iter().any(|spot| spot.fences.overlaps(leaf))
        })?;
        let (is_first, is_last) = (fences.low == extent.low, fences.high == extent.high);
        let left = self.state.ledger.handoffs.forwarding(Level::LEAF, Point::Below(&fences.low));
        let right = self.state.nodes.serving(Level::LEAF, fences.top())?.header.right;
        let neighbour = right
            .filter(|_| is_last)
            .map(|link| link.group)
            .or(left.filter(|_| is_first).map(|fact| fact.group));
        let rate = self.heat.diffuse_rate_in(&fences);
        Some(Candidate { fences, bytes, rate, splits_extent: !is_first && !is_last, neighbour })
    }
}

/// Joins neighbouring leaves for as long as they are wanted. The first is never too large.
fn gather<'a>(
    leaves: impl Iterator<Item = &'a Node>,
    max_bytes: usize,
    mut is_wanted: impl FnMut(&Fences) -> bool,
) -> Option<(Fences, usize)> {
    let (mut run, mut records): (Option<(Fences, usize)>, usize) = (None, 0);
    for leaf in leaves.take_while(|leaf| !leaf.header.is_root && is_wanted(leaf.fences())) {
        run = Some(match run {
            None => (leaf.fences().clone(), leaf.bytes()),
            Some((_, bytes)) if bytes + leaf.bytes() > max_bytes => break,
            Some((Fences { low, high }, bytes)) => {
                let (low, high) = (low.min(leaf.fences().low.clone()), high.max(leaf.fences().high.clone()));
                (Fences { low, high }, bytes + leaf.bytes())
            }
        });
        records += leaf.leaf().map_or(0, |leaf| leaf.size().records);
    }
    // Empty leaves would only be fetched back, to be absorbed by their left neighbour.
    run.filter(|_| records > 0)
}
