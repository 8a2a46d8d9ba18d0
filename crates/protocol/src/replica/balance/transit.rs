//! Edges in transit: they have been given away ahead of their keys, and the keys have yet to follow.
//!
//! For a second or so the edge's clients still come to the giver. Their responses carry the route that they will need
//! next, so they can connect to its leader in good time, each at a moment of its own. Their requests are no longer counted there, since the
//! receiver counts on them already.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, High, Key, KeyMap, Point};

use super::heat::FEWEST_HITS;
use super::rate::STEP;
use crate::message::load::SpotDemand;
use crate::{ClientId, Time};

/// Within so many balance windows of a handoff the edge's writes have followed it, and within so many more, its reads.
const WRITES_FOLLOW: u32 = 4;
const READS_FOLLOW: u32 = 6;

/// The last leaves of an edge that has been given away, and the range in which it will go on.
struct Trail {
    high: High,
    next: Fences,
    receiver: GroupId,
    /// The clients are told one after another, in this span from this time on.
    announce_from: (Time, Duration),
    /// The keys should have reached `next` by this time. Later the route could be stale, and replace a newer one.
    announce_until: Time,
    /// The reads that follow the edge should have left too by this time.
    until: Time,
}

/// The trails of the edges that are leaving a group, by their low keys.
#[derive(Default)]
pub struct LeavingEdges {
    trails: KeyMap<Trail>,
}

impl LeavingEdges {
    /// Notes that the edge which was at `place` will go on in `next`, which `receiver` has been given. Its clients hear of that
    /// within `notice`.
    pub fn add(
        &mut self,
        place: &Fences,
        (next, receiver): (&Fences, GroupId),
        notice: Duration,
        now: Time,
        window: Duration,
    ) {
        if place.low < next.low {
            let announce_until = now + WRITES_FOLLOW * window;
            let until = announce_until + READS_FOLLOW * window;
            let (high, next) = (High::Key(next.low.clone()), next.clone());
            self.trails.insert(
                place.low.clone(),
                Trail { high, next, receiver, announce_from: (now, notice), announce_until, until },
            );
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.trails.retain(|trail| now < trail.until);
    }

    /// Returns whether `point` is in the last leaves of an edge that has just left. If they are still written afterwards, the
    /// cut was too far ahead, and the edge is found and moved again.
    pub fn is_trail(&self, point: Point<'_>) -> bool {
        self.trail_at(point).is_some()
    }

    /// Returns whether requests for `point` are about to follow an edge that has left.
    #[inline]
    pub fn is_following(&self, point: Point<'_>, is_write: bool, now: Time) -> bool {
        self.trail_at(point).is_some_and(|trail| !is_write || now < trail.announce_until)
    }

    /// Returns the range that a client which asks for `point` will soon need, and its group.
    #[inline]
    pub fn coming_range(&self, point: Point<'_>, client: ClientId, now: Time) -> Option<(&Fences, GroupId)> {
        let trail = self.trail_at(point).filter(|trail| now < trail.announce_until)?;
        let (first, notice) = trail.announce_from;
        let turn = fastrand::Rng::with_seed(client.0).f64();
        (now >= first + notice.mul_f64(turn)).then_some((&trail.next, trail.receiver))
    }

    #[inline]
    fn trail_at(&self, point: Point<'_>) -> Option<&Trail> {
        if self.trails.is_empty() {
            return None;
        }
        self.trails.floor(point).map(|(_, trail)| trail).filter(|trail| !trail.high.is_passed_by(point))
    }
}

/// The spots that a group has agreed to take, until its samples show them in full.
#[derive(Default)]
pub struct ArrivingSpots(BTreeMap<High, Arrival>);

struct Arrival {
    spot: SpotDemand,
    low: Key,
    agreed_at: Time,
    /// The samples that it had in the last window, and the requests a second that they stand for.
    seen: (usize, f32),
}

impl ArrivingSpots {
    pub fn add(&mut self, spot: SpotDemand, low: Key, now: Time) {
        self.0.insert(spot.high.clone(), Arrival { spot, low, agreed_at: now, seen: (0, 0.0) });
    }

    pub fn contains(&self, high: &High) -> bool {
        self.0.contains_key(high)
    }

    pub fn iter(&self) -> impl Iterator<Item = &SpotDemand> {
        self.0.values().map(|arrival| &arrival.spot)
    }

    pub fn expire(&mut self, now: Time, window: Duration) {
        self.0.retain(|_, arrival| now - arrival.agreed_at < (WRITES_FOLLOW + READS_FOLLOW) * window);
    }

    /// Takes the keys that were sampled in a window, each with the requests a second that it stands for. Returns how many more
    /// have yet to come.
    pub fn rate_to_come<'a>(&mut self, samples: impl Iterator<Item = (&'a Key, f32)>) -> f32 {
        if self.0.is_empty() {
            return 0.0;
        }
        for (key, rate) in samples {
            let mut above = self.0.range_mut((Bound::Excluded(High::Key(key.clone())), Bound::Unbounded));
            if let Some((_, Arrival { seen, .. })) = above.next().filter(|(_, arrival)| arrival.low <= *key) {
                *seen = (seen.0 + 1, seen.1 + rate);
            }
        }
        let missing = self.0.values_mut().map(|Arrival { spot, seen, .. }| {
            let (hits, rate) = std::mem::take(seen);
            // A surge has come since the giver measured it.
            if hits >= FEWEST_HITS && rate > STEP * spot.rate {
                spot.rate = rate;
            }
            spot.rate - rate
        });
        missing.sum::<f32>().max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_clients_of_a_moving_edge_hear_of_it_at_an_even_pace() {
        let (mut leaving, window) = (LeavingEdges::default(), Duration::from_millis(250));
        let (place, next) = (Fences::new(b"a", Some(b"c")), Fences::new(b"b", Some(b"c")));
        leaving.add(&place, (&next, GroupId(2)), Duration::from_millis(400), Time::ZERO, window);
        let hundreds_told = |ms| {
            let hears = |&client: &u64| {
                leaving
                    .coming_range(
                        Point::At(b"a"),
                        ClientId(client << 10),
                        Time::ZERO + Duration::from_millis(ms),
                    )
                    .is_some()
            };
            ((0..1000).filter(hears).count() + 50) / 100
        };
        assert_eq!([0, 40, 200, 400].map(hundreds_told), [0, 1, 5, 10]);
    }
}
