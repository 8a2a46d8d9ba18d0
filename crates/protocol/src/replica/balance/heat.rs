//! Where a group's requests land, from a small sample of them.

use std::cmp::Reverse;

use rightlink_tree::{Fences, High, Key, Level, Point};

use super::edges::{Edges, FEWEST_WINDOWS, LONG_LIFE, SHORT_LIFE};
use crate::Time;
use crate::base::depots::{depot_around_scan, id_depot_of_key, series_of_key};
use crate::state::Nodes;

const SAMPLES_A_WINDOW: u64 = 256;
/// In a burst, sampling thins out each time that a window has taken this many.
const SAMPLES_A_BURST: u32 = 512;
const DEPOT_SLOTS: usize = 256;
/// Ages, in windows. A hot leaf has been hit both lately and long ago.
const MEMORY: u32 = 8;
const LATELY: u32 = 4;
const LONG_AGO: u32 = 6;
pub const FEWEST_HITS: usize = 6;
/// The end of a depot is an edge at once if one window has brought it so many writes.
const WRITES_SHOW_EDGE: u8 = 8;
/// The requests to a place have stopped if it has had no sample where so many were to be expected.
const MISSED_HITS: f32 = 5.0;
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
    /// How often each depot has been written in this window, by the remainder of its number.
    depot_writes: [u8; DEPOT_SLOTS],
    /// Those of this window.
    fresh: Vec<Sample>,
    /// Those of earlier windows, by the low keys of their leaves. That is nearly every order in which they are needed.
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
}

impl Spot {
    /// Returns whether it lies in `depot`, short of its end.
    pub fn is_inside(&self, depot: &Fences) -> bool {
        self.fences.overlaps(depot) && self.fences.high < depot.high
    }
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
            depot_writes: [0; DEPOT_SLOTS],
            fresh: Vec::new(),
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
            && matches!(point, Point::At(key) if depot_slot(key).is_some_and(|slot| {
                self.depot_writes[slot] = self.depot_writes[slot].saturating_add(1);
                self.depot_writes[slot] == 1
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
        self.fresh.push(Sample { key, leaf, ends_depot, age: 0, is_write, weight: weight as f32 });
        self.taken += u32::from(weight > 0);
        if weight > 0 && self.taken.is_multiple_of(SAMPLES_A_BURST) {
            self.stride *= 4;
        }
    }

    pub fn forget_requests(&mut self) {
        *self = Heat { edges: std::mem::take(&mut self.edges), ..Heat::new() };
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
        self.samples.retain(|sample| sample.age < MEMORY);
        self.samples.append(&mut self.fresh);
        self.samples.sort_by(|a, b| a.leaf.low.cmp(&b.leaf.low));
        self.samples.iter_mut().for_each(|sample| sample.age += 1);
        self.find_edges(now);
        self.depot_writes.fill(0);
        self.edges.expire(now, is_here);
        requests
    }

    /// Notes the ends of depots that have just been written, and the other leaves in which writes go on arriving. A leaf that
    /// an edge has left behind gets a few more from slow clocks, and perhaps a late upload, which must not pass for an edge.
    fn find_edges(&mut self, now: Time) {
        // A write that was not drawn at random says nothing about how often its leaf is written.
        let is_telling = |it: &&Sample| it.is_write && (it.ends_depot == Some(true) || it.weight > 0.0);
        let mut writes: Vec<&Sample> = self.samples.iter().filter(is_telling).collect();
        writes.sort_by_key(|write| (&write.leaf.high, Reverse(write.age)));
        let by_high = writes.chunk_by(|a, b| a.leaf.high == b.leaf.high);
        let go_on = |writes: &[&Sample]| {
            let ages = writes.chunk_by(|a, b| a.age == b.age).map(|window| window[0].age);
            // Scanners that have fallen behind write in many of their depot's leaves. Only one that keeps splitting is an edge.
            let (first, last) = (writes[0], writes[writes.len() - 1]);
            let is_behind = last.ends_depot == Some(false) && first.leaf.low == last.leaf.low;
            ages.clone().count() >= FEWEST_WINDOWS
                && ages.filter(|&age| age <= LATELY).count() >= 2
                && !is_behind
        };
        let at_edges: usize = by_high.clone().filter(|writes| go_on(writes)).map(<[_]>::len).sum();
        let has_edges = at_edges as f32 > EDGE_SHARE * writes.len() as f32;
        for writes in by_high {
            match writes[writes.len() - 1] {
                last if last.age > 1 => {}
                last if last.ends_depot == Some(true) => {
                    let is_plain =
                        depot_slot(&last.key).is_some_and(|slot| self.depot_writes[slot] >= WRITES_SHOW_EDGE);
                    self.edges.note(&last.leaf, if is_plain { FEWEST_WINDOWS } else { 1 }, now + LONG_LIFE)
                }
                last if has_edges && (go_on(writes) || self.edges.contains(&last.leaf.high)) => {
                    self.edges.note(&last.leaf, FEWEST_WINDOWS, now + SHORT_LIFE)
                }
                _ => {}
            }
        }
    }

    /// Returns the keys that were drawn in the last window, each with its share of `rate`.
    pub fn latest(&self, rate: f32) -> impl Iterator<Item = (&Key, f32)> {
        let drawn = self.samples.iter().filter(|sample| sample.age == 1 && sample.weight > 0.0);
        let total: f32 = drawn.clone().map(|sample| sample.weight).sum();
        drawn.map(move |sample| (&sample.key, rate * sample.weight / total))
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
        let mut drawn = [0.0; MEMORY as usize + 1];
        self.samples.iter().for_each(|sample| drawn[sample.age as usize] += sample.weight.min(1.0));
        places.iter_mut().filter(|(_, hits)| has_stopped(hits, &drawn)).for_each(|(_, hits)| hits.clear());
        let rate_a_request = rate / places.iter().map(|(_, hits)| weight(hits)).sum::<f32>().max(1.0);
        let mut map = HeatMap::default();
        for (fences, hits) in places {
            let (rate, is_edge) = (rate_a_request * weight(&hits), self.edges.contains(&fences.high));
            let lasts =
                hits.iter().any(|hit| hit.age <= LATELY) && hits.iter().any(|hit| hit.age >= LONG_AGO);
            if is_edge || (lasts && hits.len() >= FEWEST_HITS && rate >= hot_rate) {
                map.spots.push(Spot { fences, rate, is_edge });
            } else {
                map.diffuse.push((fences, rate));
            }
        }
        map
    }

    /// Returns the keys that were written at an edge, each after its age in windows, if they are enough to show a pace.
    pub fn writes_at(&self, spot: &Spot) -> Vec<(u32, &Key)> {
        let end = self.samples.partition_point(|sample| spot.fences.high.is_above(&sample.leaf.low));
        let near = self.samples[..end]
            .iter()
            .filter(|sample| spot.is_edge && sample.is_write && sample.leaf.high.is_above(&spot.fences.low));
        let writes: Vec<&Sample> = near.filter(|sample| spot.fences.contains(&sample.key)).collect();
        let show_pace = writes.len() >= MEMORY as usize || weight(&writes) >= WRITES_SHOW_PACE;
        writes.iter().filter(|_| show_pace).map(|write| (write.age, &write.key)).collect()
    }

    /// The samples, gathered where their leaves overlap, from left to right. Two edges that were in one leaf
    /// a moment ago are kept apart.
    fn places(&self, mut edges: &[&High]) -> Vec<(Fences, Vec<&Sample>)> {
        let narrowed = self.samples.iter().map(|sample| {
            let passed =
                edges.iter().take_while(|edge| edge.key().is_some_and(|high| *high <= sample.leaf.low));
            edges = &edges[passed.count()..];
            let inside = edges.iter().take_while(|&&edge| *edge < sample.leaf.high).count();
            (sample.between(&edges[..inside]), sample)
        });
        let mut samples: Vec<_> = narrowed.collect();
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

fn depot_slot(key: &[u8]) -> Option<usize> {
    let in_table =
        || series_of_key(key).map(|(table, series, _)| series.wrapping_add(table.number().wrapping_mul(331)));
    id_depot_of_key(key).or_else(in_table).map(|depot| depot as usize % DEPOT_SLOTS)
}

fn weight(hits: &[&Sample]) -> f32 {
    hits.iter().map(|hit| hit.weight).sum()
}

/// Returns whether a place has gone without samples for longer than chance explains. It would otherwise keep its share for two
/// seconds, and hide a load that has just begun elsewhere. So many samples of each age have been `drawn` in all.
fn has_stopped(hits: &[&Sample], drawn: &[f32]) -> bool {
    let ages = hits.iter().map(|hit| hit.age as usize);
    let Some((newest, oldest)) = ages.clone().min().zip(ages.max()) else { return false };
    let share = hits.iter().map(|hit| hit.weight.min(1.0)).sum::<f32>()
        / drawn[newest..=oldest].iter().sum::<f32>().max(1.0);
    share * drawn[..newest].iter().sum::<f32>() >= MISSED_HITS && hits.len() >= FEWEST_HITS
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
    /// Returns the keys of the depot that has most of the requests at spots, if any has.
    pub fn dominant_depot(&self) -> Option<Fences> {
        let busiest = self.spots.iter().max_by(|a, b| a.rate.total_cmp(&b.rate))?;
        let depot = depot_around_scan(&busiest.fences.low)?;
        let vote = |spot: &Spot| if spot.fences.overlaps(&depot) { spot.rate } else { -spot.rate };
        (self.spots.iter().map(vote).sum::<f32>() > 0.0).then_some(depot)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns an edge from one time of a depot to another, or to its end.
    fn edge(depot: u32, from: u64, to: Option<u64>, rate: f32) -> Spot {
        let key = |micros: u64| [&depot.to_be_bytes()[..], &micros.to_be_bytes(), b"parcel"].concat();
        let high = to.map_or((depot + 1).to_be_bytes().to_vec(), key);
        Spot { fences: Fences::new(&key(from), Some(&high)), rate, is_edge: true }
    }

    #[test]
    fn the_late_writes_of_a_depot_that_has_most_requests_are_told_from_its_end_and_from_other_depots() {
        let inside = |other_rate| {
            let spots = vec![
                edge(1, 10, Some(20), 50.0),
                edge(1, 30, None, 40.0),
                edge(2, 10, Some(20), other_rate),
                edge(3, 10, None, other_rate),
            ];
            let map = HeatMap { spots, diffuse: Vec::new() };
            map.dominant_depot()
                .map(|depot| Vec::from_iter(map.spots.iter().map(|spot| spot.is_inside(&depot))))
        };
        assert_eq!([inside(10.0), inside(48.0)], [Some(vec![true, false, false, false]), None]);
    }
}
