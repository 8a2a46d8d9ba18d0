//! Where a group's requests land, from a small sample of them.

use std::collections::BTreeMap;

use rightlink_tree::{Fences, High, Key, Level, Point};

use super::edges::{Edges, FEWEST_WINDOWS, LONG_LIFE, SHORT_LIFE};
use crate::Time;
use crate::base::depots::{depot_around_scan, id_depot_of_key};
use crate::state::Nodes;

const SAMPLES_A_WINDOW: u64 = 256;
/// In a burst, sampling thins out each time that a window has taken this many.
const SAMPLES_A_BURST: u32 = 512;
const DEPOT_SLOTS: usize = 256;
/// Ages, in windows. A hot leaf has been hit both lately and long ago.
const MEMORY: u32 = 8;
const LATELY: u32 = 4;
const LONG_AGO: u32 = 6;
const FEWEST_HITS: usize = 6;
/// An edge with fewer writes than this, and none in some window, moves with its last leaves. A range ahead of it could stay empty.
const WRITES_SHOW_PACE: f32 = 12.0;
/// A group has edges if they take more than this share of its writes.
const EDGE_SHARE: f32 = 0.25;
/// A spot that is no edge needs this share of the machine's requests. Lesser ones are better moved in runs.
pub const HOT_LEAF_SHARE: f32 = 0.03;

pub struct Heat {
    requests: u64,
    /// One request in this many is sampled, on average.
    stride: u32,
    until_next: u32,
    taken: u32,
    /// Whether each depot has been written in this window, by the remainder of its number.
    is_written: [bool; DEPOT_SLOTS],
    /// Oldest first.
    samples: Vec<Sample>,
    edges: Edges,
}

struct Sample {
    key: Key,
    /// Its fences as they were at the time, within its depot if it has one.
    leaf: Fences,
    /// Of a scan's key: whether no leaf to the right of that one has keys of its depot.
    ends_depot: Option<bool>,
    /// How many windows have ended since.
    age: u32,
    is_write: bool,
    /// How many requests it stands for.
    weight: f32,
}

/// A place that has been busy for a while and still is. An edge keeps its high key however often it splits,
/// so all the leaves that it has passed through make one spot, with the reads that trail behind it.
pub struct Spot {
    pub fences: Fences,
    pub rate: f32,
    /// Writes are arriving in its last leaf.
    pub is_edge: bool,
    /// The keys that were written, each after its age in windows, if they are enough to show a pace.
    pub writes: Vec<(u32, Key)>,
}

/// A group's requests, sorted into those that are concentrated and the rest.
#[derive(Default)]
pub struct HeatMap {
    pub spots: Vec<Spot>,
    /// The other leaves that were hit, from left to right, with their requests a second.
    pub diffuse: Vec<(Fences, f32)>,
}

impl Heat {
    pub fn new() -> Heat {
        Heat {
            requests: 0,
            stride: 1,
            until_next: 0,
            taken: 0,
            is_written: [false; DEPOT_SLOTS],
            samples: Vec::new(),
            edges: Edges::default(),
        }
    }

    /// Counts a request. If it is to be [sampled](Heat::sample), returns how many it stands for. This is all that most
    /// requests pay.
    #[inline]
    pub fn count(&mut self, point: Point<'_>, is_write: bool, rng: &mut fastrand::Rng) -> Option<u32> {
        self.requests += 1;
        self.until_next = self.until_next.saturating_sub(1);
        // Each depot's first write shows where its edge is, which chance would take many seconds to do for a quiet one.
        let is_first = is_write
            && matches!(point, Point::At(key) if id_depot_of_key(key).is_some_and(|depot| {
                !std::mem::replace(&mut self.is_written[depot as usize % DEPOT_SLOTS], true)
            }));
        if self.until_next > 0 {
            return is_first.then_some(0);
        }
        // A fixed stride could fall into step with clients that take turns.
        self.until_next = rng.u32(1..2 * self.stride);
        Some(self.stride)
    }

    /// So far in this window.
    pub fn requests(&self) -> u64 {
        self.requests
    }

    pub fn sample(&mut self, point: Point<'_>, leaf: &Fences, is_write: bool, weight: u32) {
        let key: Key = if let Point::At(key) = point { key.into() } else { leaf.low.clone() };
        let depot = depot_around_scan(&key);
        let ends_depot = depot.as_ref().map(|depot| depot.high <= leaf.high);
        let leaf = depot.and_then(|depot| depot.intersect(leaf)).unwrap_or_else(|| leaf.clone());
        self.samples.push(Sample { key, leaf, ends_depot, age: 0, is_write, weight: weight as f32 });
        self.taken += u32::from(weight > 0);
        if weight > 0 && self.taken.is_multiple_of(SAMPLES_A_BURST) {
            self.stride *= 4;
        }
    }

    /// Notes that an edge is being handed to the group.
    pub fn expect_edge(&mut self, place: &Fences, now: Time) {
        let is_inside_depot = depot_around_scan(&place.low).is_some_and(|depot| place.high < depot.high);
        self.edges.note(place, FEWEST_WINDOWS, now + if is_inside_depot { SHORT_LIFE } else { LONG_LIFE });
    }

    /// Ends a window, and returns how many requests it had. `is_here` says whether the edge with some high key is the group's.
    pub fn end_window(&mut self, now: Time, is_here: impl Fn(&High) -> bool) -> u64 {
        let requests = std::mem::take(&mut self.requests);
        (self.stride, self.taken) = ((requests / SAMPLES_A_WINDOW) as u32 + 1, 0);
        self.until_next = self.until_next.min(self.stride);
        self.is_written.fill(false);
        self.samples.retain(|sample| sample.age < MEMORY);
        self.samples.iter_mut().for_each(|sample| sample.age += 1);
        self.find_edges(now);
        self.edges.expire(now, is_here);
        requests
    }

    /// Notes the ends of depots that have just been written, and the other leaves in which writes go on arriving. A leaf that
    /// an edge has left behind gets a few more from slow clocks, and perhaps a late upload, which must not pass for an edge.
    fn find_edges(&mut self, now: Time) {
        let mut by_high: BTreeMap<&High, Vec<&Sample>> = BTreeMap::new();
        // A write that was not drawn at random says nothing about how often its leaf is written.
        for write in
            self.samples.iter().filter(|it| it.is_write && (it.ends_depot == Some(true) || it.weight > 0.0))
        {
            by_high.entry(&write.leaf.high).or_default().push(write);
        }
        let go_on = |writes: &[&Sample]| {
            let ages = writes.chunk_by(|a, b| a.age == b.age).map(|window| window[0].age);
            // Scanners that have fallen behind write in many of their depot's leaves. Only one that keeps splitting is an edge.
            let (first, last) = (writes[0], writes[writes.len() - 1]);
            let is_behind = last.ends_depot == Some(false) && first.leaf.low == last.leaf.low;
            ages.clone().count() >= FEWEST_WINDOWS
                && ages.filter(|&age| age <= LATELY).count() >= 2
                && !is_behind
        };
        let at_edges: usize = by_high.values().filter(|writes| go_on(writes)).map(Vec::len).sum();
        let has_edges = at_edges as f32 > EDGE_SHARE * by_high.values().map(Vec::len).sum::<usize>() as f32;
        for writes in by_high.values() {
            match writes[writes.len() - 1] {
                last if last.age > 1 => {}
                last if last.ends_depot == Some(true) => self.edges.note(&last.leaf, 1, now + LONG_LIFE),
                last if has_edges && (go_on(writes) || self.edges.contains(&last.leaf.high)) => {
                    self.edges.note(&last.leaf, FEWEST_WINDOWS, now + SHORT_LIFE)
                }
                _ => {}
            }
        }
    }

    pub fn has_writes(&self) -> bool {
        self.samples.iter().any(|sample| sample.is_write)
    }

    /// Shares out `rate` over the places that the group serves, except those that are in transit. A place that is no edge is
    /// a spot if it has `hot_rate`.
    pub fn map(
        &self,
        rate: f32,
        hot_rate: f32,
        is_in_transit: impl Fn(&Fences) -> bool,
        nodes: &Nodes,
    ) -> HeatMap {
        let edges: Vec<Fences> = self.edges.places(nodes).collect();
        let mut places = self.places(&edges.iter().map(|edge| &edge.high).collect::<Vec<_>>());
        let is_unsampled =
            |edge: &Fences| places.binary_search_by(|(place, _)| place.high.cmp(&edge.high)).is_err();
        let unsampled: Vec<Fences> = edges.into_iter().filter(is_unsampled).collect();
        places.extend(unsampled.into_iter().map(|edge| (edge, Vec::new())));
        places.retain(|(place, _)| nodes.serves(Level::LEAF, place.top()) && !is_in_transit(place));
        let weight = |hits: &[&Sample]| hits.iter().map(|hit| hit.weight).sum::<f32>();
        let rate_a_request = rate / places.iter().map(|(_, hits)| weight(hits)).sum::<f32>().max(1.0);
        let mut map = HeatMap::default();
        for (fences, hits) in places {
            let (rate, is_edge) = (rate_a_request * weight(&hits), self.edges.contains(&fences.high));
            let lasts =
                hits.iter().any(|hit| hit.age <= LATELY) && hits.iter().any(|hit| hit.age >= LONG_AGO);
            if is_edge || (lasts && hits.len() >= FEWEST_HITS && rate >= hot_rate) {
                let mut writes = hits;
                writes.retain(|hit| is_edge && hit.is_write && hit.age > 0);
                if writes.len() < MEMORY as usize && weight(&writes) < WRITES_SHOW_PACE {
                    writes.clear();
                }
                let writes = writes.iter().map(|hit| (hit.age, hit.key.clone())).collect();
                map.spots.push(Spot { fences, rate, is_edge, writes });
            } else {
                map.diffuse.push((fences, rate));
            }
        }
        map
    }

    /// The samples, gathered where their leaves overlap, from left to right. Two edges that were in one leaf
    /// a moment ago are kept apart.
    fn places(&self, edges: &[&High]) -> Vec<(Fences, Vec<&Sample>)> {
        let mut samples: Vec<_> = self.samples.iter().map(|sample| (sample.between(edges), sample)).collect();
        samples.sort_by(|(a, _), (b, _)| a.low.cmp(&b.low));
        let mut places: Vec<(Fences, Vec<&Sample>)> = Vec::new();
        for (leaf, sample) in samples {
            match places.last_mut() {
                Some((fences, hits)) if fences.overlaps(&leaf) => {
                    fences.high = (&fences.high).max(&leaf.high).clone();
                    hits.push(sample);
                }
                _ => places.push((leaf, vec![sample])),
            }
        }
        places
    }
}

impl Sample {
    /// The part of its leaf that lies between the same two edges as its key.
    fn between(&self, edges: &[&High]) -> Fences {
        let (left, right) = edges.split_at(edges.partition_point(|edge| !edge.is_above(&self.key)));
        let low = left.last().and_then(|edge| edge.key()).into_iter().fold(&self.leaf.low, Ord::max);
        let high = right.first().copied().into_iter().fold(&self.leaf.high, Ord::min);
        Fences { low: low.clone(), high: high.clone() }
    }
}

impl HeatMap {
    /// Returns whether any place outside the spots overlaps `fences`.
    pub fn has_diffuse_in(&self, fences: &Fences) -> bool {
        let first = self.diffuse.partition_point(|(place, _)| !place.high.is_above(&fences.low));
        self.diffuse.get(first).is_some_and(|(place, _)| place.overlaps(fences))
    }

    /// The requests a second, outside the spots, to the leaves inside `fences`.
    pub fn diffuse_rate_in(&self, fences: &Fences) -> f32 {
        let first = self.diffuse.partition_point(|(place, _)| place.low < fences.low);
        let inside = self.diffuse[first..].iter().take_while(|(place, _)| fences.contains(&place.low));
        inside.map(|(_, rate)| rate).sum()
    }
}
