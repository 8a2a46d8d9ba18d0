//! Where a group's requests land, from a small sample of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{Fences, High, Key, Level, Point};

use crate::message::load::Load;
use crate::state::Nodes;

const SAMPLES_A_WINDOW: u64 = 256;
/// In a burst, sampling thins out each time that a window has taken this many.
const SAMPLES_A_BURST: u32 = 512;
/// Ages, in windows. A spot has been hit both lately and long ago.
const MEMORY: u32 = 8;
const LATELY: u32 = 4;
const LONG_AGO: u32 = 6;
/// When others are idle, a wrong move costs less than waiting to be sure.
const LONG_AGO_IN_A_HURRY: u32 = 3;
const FEWEST_HITS: usize = 6;
/// The most by which a place's rate is taken to exceed what its samples say.
const OVERESTIMATE: f32 = 1.25;
/// A group has edges if they take more than this share of its writes.
const EDGE_SHARE: f32 = 0.25;
/// A spot that is no edge needs this share of the machine's requests. Lesser ones are better moved in runs.
const HOT_LEAF_SHARE: f32 = 0.03;

pub struct Heat {
    requests: u64,
    /// One request in this many is sampled, on average.
    stride: u32,
    until_next: u32,
    taken: u32,
    /// Oldest first.
    samples: Vec<Sample>,
}

struct Sample {
    key: Key,
    /// Its fences as they were at the time.
    leaf: Fences,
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
    /// Where they will be arriving in a moment, if they advance.
    pub ahead: Option<Key>,
}

/// A group's requests, sorted into those that are concentrated and the rest.
#[derive(Default)]
pub struct HeatMap {
    /// The busiest first.
    pub spots: Vec<Spot>,
    /// The other leaves that were hit, from left to right, with their requests a second.
    pub diffuse: Vec<(Fences, f32)>,
}

impl Heat {
    pub fn new() -> Heat {
        Heat { requests: 0, stride: 1, until_next: 0, taken: 0, samples: Vec::new() }
    }

    /// Counts a request, and says whether to [`Heat::sample`] it. This is all that most requests pay.
    #[inline]
    pub fn count(&mut self, rng: &mut fastrand::Rng) -> bool {
        self.requests += 1;
        self.until_next = self.until_next.saturating_sub(1);
        let is_due = self.until_next == 0;
        if is_due {
            // A fixed stride could fall into step with clients that take turns.
            self.until_next = rng.u32(1..2 * self.stride);
        }
        is_due
    }

    /// So far in this window.
    pub fn requests(&self) -> u64 {
        self.requests
    }

    pub fn sample(&mut self, point: Point<'_>, leaf: &Fences, is_write: bool) {
        let key = if let Point::At(key) = point { key.into() } else { leaf.low.clone() };
        self.samples.push(Sample { key, leaf: leaf.clone(), age: 0, is_write, weight: self.stride as f32 });
        self.taken += 1;
        if self.taken.is_multiple_of(SAMPLES_A_BURST) {
            self.stride *= 4;
        }
    }

    /// Returns the requests a second of the window that has ended.
    pub fn end_window(&mut self, elapsed: Duration) -> f32 {
        let requests = std::mem::take(&mut self.requests);
        (self.stride, self.taken) = ((requests / SAMPLES_A_WINDOW) as u32 + 1, 0);
        self.until_next = self.until_next.min(self.stride);
        self.samples.retain(|sample| sample.age < MEMORY);
        self.samples.iter_mut().for_each(|sample| sample.age += 1);
        requests as f32 / elapsed.as_secs_f32()
    }

    /// Returns the writes that were sampled in the window that has ended, each with how many it stands for.
    pub fn last_writes(&self) -> impl Iterator<Item = (&Key, f32)> {
        let last = &self.samples[self.samples.partition_point(|sample| sample.age > 1)..];
        last.iter().filter(|sample| sample.is_write).map(|write| (&write.key, write.weight))
    }

    /// Returns the writes a second.
    pub fn write_rate(&self, window: Duration) -> f32 {
        let writes = self.samples.iter().filter(|sample| sample.is_write);
        writes.map(|write| write.weight).sum::<f32>() / (MEMORY * window).as_secs_f32()
    }

    /// Shares out the group's requests over the places that it still serves.
    pub fn map(&self, load: &Load, window: Duration, in_a_hurry: bool, nodes: &Nodes) -> HeatMap {
        let long_ago = if in_a_hurry { LONG_AGO_IN_A_HURRY } else { LONG_AGO };
        let remembered = self.remembered(window);
        let edges = self.edges();
        let mut places = self.places(&edges);
        places.retain(|(fences, _)| nodes.serves(Level::LEAF, fences.top()));
        let sampled: f32 = places.iter().flat_map(|(_, hits)| hits).map(|hit| hit.weight).sum();
        // Just after an edge has arrived, the group's rate allows for it and the samples do not.
        let rate_a_request = (load.rate / sampled).min(OVERESTIMATE / remembered.as_secs_f32());
        let mut map = HeatMap::default();
        for (fences, hits) in places {
            let rate = rate_a_request * hits.iter().map(|hit| hit.weight).sum::<f32>();
            let lasts =
                hits.iter().any(|hit| hit.age <= LATELY) && hits.iter().any(|hit| hit.age >= long_ago);
            let is_edge = edges.binary_search(&&fences.high).is_ok();
            if lasts && hits.len() >= FEWEST_HITS && (is_edge || rate >= HOT_LEAF_SHARE * load.burden.rate) {
                let writes = hits.iter().filter(|hit| is_edge && hit.is_write).map(|hit| (hit.age, &hit.key));
                let ahead = super::ahead::cut(writes.collect(), in_a_hurry);
                map.spots.push(Spot { ahead, fences, rate, is_edge });
            } else {
                map.diffuse.push((fences, rate));
            }
        }
        map.spots.sort_by(|a, b| b.rate.total_cmp(&a.rate));
        map
    }

    /// Returns whether a good share of the group's writes arrive at edges that it still serves. Keys that are written
    /// at random make a few leaves look like edges too.
    pub fn has_edges(&self, nodes: &Nodes) -> bool {
        let mut edges = self.edges();
        edges.retain(|high| nodes.serves(Level::LEAF, Point::below(high.key().map(|key| &key[..]))));
        let writes = self.samples.iter().filter(|sample| sample.is_write && sample.age <= LATELY);
        let at_edges = writes.clone().filter(|write| edges.binary_search(&&write.leaf.high).is_ok());
        at_edges.count() as f32 > EDGE_SHARE * writes.count() as f32
    }

    /// Returns the reads a second of keys that were in no leaf that has been written lately.
    pub fn old_reads(&self, window: Duration) -> f32 {
        // An edge keeps its high key, and its oldest sample has the lowest low key.
        let mut written: BTreeMap<&High, &Key> = BTreeMap::new();
        for write in self.samples.iter().filter(|sample| sample.is_write) {
            written.entry(&write.leaf.high).or_insert(&write.leaf.low);
        }
        let is_old = |sample: &&Sample| {
            written.range::<&High, _>(&sample.leaf.high..).next().is_none_or(|(_, &low)| sample.key < *low)
        };
        let reads: f32 = self.samples.iter().filter(is_old).map(|read| read.weight).sum();
        reads / self.remembered(window).as_secs_f32()
    }

    /// Returns how far back the samples go.
    fn remembered(&self, window: Duration) -> Duration {
        window * self.samples.first().map_or(1, |oldest| oldest.age.max(1))
    }

    /// The high keys, ascending, of the leaves in which writes go on arriving. A leaf that an edge has left
    /// behind gets a few more from slow clocks, and perhaps a late upload, which must not pass for an edge.
    fn edges(&self) -> Vec<&High> {
        let mut written: BTreeMap<&High, BTreeSet<u32>> = BTreeMap::new();
        for write in self.samples.iter().filter(|sample| sample.is_write) {
            written.entry(&write.leaf.high).or_default().insert(write.age);
        }
        written.retain(|_, ages| ages.len() >= 3 && ages.range(..=LATELY).count() >= 2);
        written.into_keys().collect()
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
    /// Returns the spots that are edges, the busiest first.
    pub fn edges(&self) -> impl Iterator<Item = &Spot> {
        self.spots.iter().filter(|spot| spot.is_edge)
    }

    pub fn diffuse_rate(&self) -> f32 {
        self.diffuse.iter().map(|(_, rate)| rate).sum()
    }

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
