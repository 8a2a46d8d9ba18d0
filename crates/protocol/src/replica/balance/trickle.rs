//! Where a group's writes land, however seldom they come.
//!
//! [`super::heat`] remembers two seconds, and knows an edge by its leaf. So it sees neither a depot that writes less often,
//! nor several that share a leaf. A leader therefore also remembers its last few hundred writes, whatever their age.
//! They are its group's *trickle*. They show how many depots the group would stop, and which keys would take some of
//! those to another group.
//!
//! A depot counts for at most one write a second, so that a busy one does not outweigh many quiet ones. Of keys that name
//! no depot, every write counts, but only while the group is quiet.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rightlink_tree::{Fences, Key, Level, Point};

use crate::Time;
use crate::base::depots::id_depot_of_key;
use crate::state::Nodes;

const MOST_WRITES: usize = 512;
/// Nothing is given away on the evidence of fewer writes than this, nor of less time unless the most have arrived.
const FEWEST_WRITES: usize = 48;
const SHORTEST_SPAN: Duration = Duration::from_secs(10);
/// A depot is counted once in this time.
const COUNTED_ONCE_IN: Duration = Duration::from_secs(1);
/// The rate that was expected counts for as much as this many seconds of writes.
const EXPECTATION_SECONDS: f32 = 4.0;
/// A leaf with more than this share of the writes is cut in two, if that divides them.
const DIVISIBLE: f32 = 1.0 / 3.0;

#[derive(Default)]
pub struct Trickle {
    /// Oldest first.
    writes: VecDeque<Write>,
    /// When the time that `writes` covers began, if it has.
    since: Option<Time>,
    /// The writes a second that were expected at that time.
    expected_rate: f32,
}

struct Write {
    key: Key,
    depot: Option<u32>,
    at: Time,
    /// How many writes it stands for.
    weight: f32,
}

impl Trickle {
    /// Notes the writes that were sampled in a window, each with how many it stands for.
    pub fn end_window<'a>(
        &mut self,
        sampled: impl Iterator<Item = (&'a Key, f32)>,
        is_quiet: bool,
        now: Time,
    ) {
        let recent = self.writes.iter().rev().take_while(|write| now - write.at < COUNTED_ONCE_IN);
        let mut counted: BTreeSet<u32> = recent.filter_map(|write| write.depot).collect();
        for (key, weight) in sampled {
            let depot = id_depot_of_key(key);
            if depot.map_or(is_quiet, |depot| counted.insert(depot)) {
                let weight = if depot.is_some() { 1.0 } else { weight };
                self.add(Write { key: key.clone(), depot, at: now, weight });
            }
        }
    }

    fn add(&mut self, write: Write) {
        self.since.get_or_insert(write.at);
        self.writes.push_back(write);
        if self.writes.len() > MOST_WRITES {
            self.since = self.writes.pop_front().map(|oldest| oldest.at);
            self.expected_rate = 0.0;
        }
    }

    /// Returns the writes a second.
    pub fn rate(&self, now: Time) -> f32 {
        let written: f32 = self.writes.iter().map(|write| write.weight).sum();
        (written + self.expected_rate * EXPECTATION_SECONDS)
            / (self.span(now).as_secs_f32() + EXPECTATION_SECONDS)
    }

    /// Begins again if any writes are coming to the group, or leaving it: so many a second.
    pub fn shift(&mut self, rate: f32, now: Time) {
        if rate != 0.0 {
            self.expected_rate = (self.rate(now) + rate).max(0.0);
            self.since = Some(now);
            self.writes.clear();
        }
    }

    /// Returns how many writes the rate rests on, if they are enough to act on and the last has only just arrived. So
    /// every move takes new writes, and an idle cluster makes none.
    pub fn evidence(&self, now: Time) -> Option<usize> {
        let is_fresh = self.writes.back()?.at == now;
        let count = self.writes.len();
        let is_enough = count == MOST_WRITES || (count >= FEWEST_WRITES && self.span(now) >= SHORTEST_SPAN);
        (is_fresh && is_enough).then_some(count)
    }

    /// Returns leaves, or their right-hand parts, to which writes keep returning, each after its writes a second.
    pub fn places(&self, nodes: &Nodes, now: Time) -> Vec<(f32, Fences)> {
        // A depot's next writes will land where its last one did, and not in the leaves that it has filled.
        let last_keys: BTreeMap<u32, &Key> =
            self.writes.iter().filter_map(|write| Some((write.depot?, &write.key))).collect();
        let keys: Vec<&Key> = self
            .writes
            .iter()
            .map(|write| write.depot.map_or(&write.key, |depot| last_keys[&depot]))
            .collect();
        let (older, newer) = keys.split_at(keys.len() / 2);
        let written = newer.iter().filter_map(|key| nodes.serving(Level::LEAF, Point::At(key)));
        let leaves: BTreeMap<&Key, &Fences> =
            written.map(|leaf| (&leaf.fences().low, leaf.fences())).collect();
        let rate_a_write = self.rate(now) / newer.len() as f32;
        (leaves.into_values().map(|leaf| right_half(leaf, older, newer).unwrap_or_else(|| leaf.clone())))
            .filter(|place| is_returned_to(place, older) && is_returned_to(place, newer))
            .map(|place| (rate_a_write * count_in(&place, newer) as f32, place))
            .collect()
    }

    fn span(&self, now: Time) -> Duration {
        self.since.map_or(Duration::ZERO, |since| now - since)
    }
}

/// Returns the part of a much-written leaf that takes about half of its writes. The cut is an older key, and is judged by
/// the newer ones. An edge's newer keys are never below its older ones, so such a cut can only part one edge from another.
fn right_half(leaf: &Fences, older: &[&Key], newer: &[&Key]) -> Option<Fences> {
    let mut inside: Vec<&Key> = newer.iter().copied().filter(|key| leaf.contains(key)).collect();
    if inside.len() as f32 <= DIVISIBLE * newer.len() as f32 {
        return None;
    }
    inside.sort();
    let cuts = older.iter().filter(|key| leaf.contains(key));
    let (_, cut) = cuts
        .map(|&cut| (inside.partition_point(|&key| key < cut), cut))
        .filter(|&(left, _)| 0 < left && left < inside.len())
        .min_by_key(|&(left, _)| inside.len().abs_diff(2 * left))?;
    Some(Fences { low: cut.clone(), high: leaf.high.clone() })
}

/// Returns whether the writes came to `place`, went elsewhere and came back. A leaf that one edge has passed through fails
/// this test, and is not worth moving.
fn is_returned_to(place: &Fences, keys: &[&Key]) -> bool {
    let stays = keys.chunk_by(|one, next| place.contains(one) == place.contains(next));
    stays.filter(|stay| place.contains(stay[0])).count() > 1
}

fn count_in(place: &Fences, keys: &[&Key]) -> usize {
    keys.iter().filter(|key| place.contains(key)).count()
}
