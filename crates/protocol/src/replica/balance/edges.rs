//! The right edges that a group is known to have.
//!
//! The samples in [`super::heat`] cover two seconds. They show neither an edge that is written less often, nor one that has
//! just arrived. The planner counts those too, so the leader remembers them here. An edge is known by its high key.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{Fences, High, Key, Level};

use crate::Time;
use crate::state::Nodes;

const MOST_EDGES: usize = 512;
/// A place is an edge once it has been written in so many windows.
pub const FEWEST_WINDOWS: usize = 3;
/// How long an edge is remembered without a write, if it is certain: it has been handed over, or is the end of a depot.
pub const LONG_LIFE: Duration = Duration::from_secs(120);
/// The same for other edges. Keys that are written at random make a few leaves look like edges.
pub const SHORT_LIFE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Edges(BTreeMap<High, Edge>);

struct Edge {
    low: Key,
    windows: usize,
    until: Time,
}

impl Edges {
    /// Notes that `place` has been written in so many more windows, and remembers it at least `until` that time.
    pub fn note(&mut self, place: &Fences, windows: usize, until: Time) {
        let low = place.low.clone();
        if let Some(edge) = self.0.get_mut(&place.high) {
            *edge = Edge { low, windows: edge.windows.saturating_add(windows), until: edge.until.max(until) };
        } else if self.0.len() < MOST_EDGES {
            self.0.insert(place.high.clone(), Edge { low, windows, until });
        }
    }

    /// Forgets the edges that have fallen silent, and those that `is_here` denies.
    pub fn expire(&mut self, now: Time, is_here: impl Fn(&High) -> bool) {
        self.0.retain(|high, edge| now < edge.until && is_here(high));
    }

    pub fn contains(&self, high: &High) -> bool {
        self.0.get(high).is_some_and(|edge| edge.windows >= FEWEST_WINDOWS)
    }

    /// Returns each edge's part of its last leaf, from left to right.
    pub fn places(&self, nodes: &Nodes) -> impl Iterator<Item = Fences> {
        self.0.iter().filter(|(_, edge)| edge.windows >= FEWEST_WINDOWS).filter_map(|(high, edge)| {
            let place = Fences { low: edge.low.clone(), high: high.clone() };
            nodes.serving(Level::LEAF, place.top())?.fences().intersect(&place)
        })
    }
}
