//! The operations that wait for the retry budget, and whose turn is next.
//!
//! A range that keeps failing can have thousands waiting, and they must not starve the one that a healthy range has. The
//! client does not know where ranges end, least of all behind a proxy. But the keys of a range lie together, so turns are
//! shared out by key: the waiting keys form a binary trie, and each fork gives its two sides a turn alternately, however many
//! operations wait on each.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::{Key, Point};
use rightlink_wire::Op;

use super::agenda::Slot;
use super::flow::Flow;
use crate::Time;

/// A retry's claim on the budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Normal,
    /// Its range seems to be down. While only such retries wait, they leave the reserve alone.
    Low,
}

/// An operation's key, and its attempts so far. Among those for one key, the fewest attempts go first.
type Place = (Key, u32, Slot);

/// See the [module](self).
#[derive(Default)]
pub struct RetryQueue {
    by_slot: BTreeMap<Slot, Place>,
    all: Trie,
    /// Those with [`Priority::Normal`]. Every second turn is theirs alone. They must not have all turns, since a range that
    /// stays busy keeps bringing new ones, while an operation that has sat out a long election counts as low.
    normal: Trie,
    normal_had_turn: bool,
    /// Those that were refused as overload, by flow and age, and each one's entry there.
    turned_away: BTreeSet<(Flow, Time, Slot)>,
    turned_away_by_slot: BTreeMap<Slot, (Flow, Time, Slot)>,
}

#[derive(Default)]
struct Trie {
    places: BTreeSet<Place>,
    /// Counts the turns. Its lowest bit chooses at the first fork, the next bit at the second, and so on.
    turns: u64,
}

impl RetryQueue {
    pub fn add(&mut self, slot: Slot, op: &Op, attempts: u32, priority: Priority) {
        let place = (Key::from(key_of(op)), attempts, slot);
        self.all.places.insert(place.clone());
        self.normal.places.extend((priority == Priority::Normal).then(|| place.clone()));
        self.by_slot.insert(slot, place);
    }

    /// Notes that an operation which has been added was refused as overload.
    pub fn note_turned_away(&mut self, slot: Slot, flow: Flow, submitted: Time) {
        self.turned_away.insert((flow, submitted, slot));
        self.turned_away_by_slot.insert(slot, (flow, submitted, slot));
    }

    /// Returns the oldest such operation of a flow.
    pub fn oldest_turned_away(&self, flow: Flow) -> Option<Slot> {
        let &(found, _, slot) = self.turned_away.range((flow, Time::ZERO, Slot(0))..).next()?;
        (found == flow).then_some(slot)
    }

    /// Takes the operation out, if it is here.
    pub fn remove(&mut self, slot: Slot) {
        if let Some(place) = self.by_slot.remove(&slot) {
            self.all.places.remove(&place);
            self.normal.places.remove(&place);
        }
        if let Some(entry) = self.turned_away_by_slot.remove(&slot) {
            self.turned_away.remove(&entry);
        }
    }

    /// Returns the strongest claim among the waiting operations, if there are any.
    pub fn priority(&self) -> Option<Priority> {
        let best = if self.normal.places.is_empty() { Priority::Low } else { Priority::Normal };
        (!self.by_slot.is_empty()).then_some(best)
    }

    /// Returns the operation whose turn it is, and passes the turn on.
    pub fn take_turn(&mut self) -> Option<Slot> {
        self.normal_had_turn = !self.normal_had_turn && !self.normal.places.is_empty();
        if self.normal_had_turn { self.normal.take_turn() } else { self.all.take_turn() }
    }

    /// Returns the operation whose key is most like that of `op`, and so most likely to be in the same range.
    pub fn nearest(&self, op: &Op) -> Option<Slot> {
        let (place, places) = ((Key::from(key_of(op)), 0, Slot(0)), &self.all.places);
        let neighbours = [places.range(..&place).next_back(), places.range(&place..).next()];
        neighbours
            .into_iter()
            .flatten()
            .max_by_key(|other| common_bits(&other.0, &place.0))
            .map(|other| other.2)
    }
}

impl Trie {
    fn take_turn(&mut self) -> Option<Slot> {
        let (mut first, mut last, mut choices) = (self.places.first()?, self.places.last()?, self.turns);
        self.turns += 1;
        while first.0 != last.0 {
            let fork = (fork_between(&first.0, &last.0), 0, Slot(0));
            if choices & 1 == 0 {
                last = self.places.range(..fork).next_back()?;
            } else {
                first = self.places.range(fork..).next()?;
            }
            choices = choices.rotate_right(1);
        }
        Some(first.2)
    }
}

/// An operator's request has no key, and is put before all that have.
fn key_of(op: &Op) -> &[u8] {
    match op.point() {
        Some(Point::At(key) | Point::Below(key)) => key,
        Some(Point::End) => &[u8::MAX],
        None => &[],
    }
}

/// Returns the length of the keys' common prefix.
fn common_bits(a: &[u8], b: &[u8]) -> usize {
    match a.iter().zip(b).position(|(a, b)| a != b) {
        Some(byte) => 8 * byte + (a[byte] ^ b[byte]).leading_zeros() as usize,
        None => 8 * a.len().min(b.len()),
    }
}

/// Returns the least key that is on the side of `high`, at the fork where it parts from `low`.
fn fork_between(low: &[u8], high: &[u8]) -> Key {
    let bits = common_bits(low, high);
    let mut fork = high[..=bits / 8].to_vec();
    fork[bits / 8] &= if bits == 8 * low.len() { 0 } else { u8::MAX << (7 - bits % 8) };
    Key::from(&fork[..])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_has_its_turn_whatever_it_shares_with_the_others() {
        let keys: [&[u8]; 8] = [b"", b"\0", b"\0\0", b"a", b"a\0", b"a\x80", b"b", b"\xff\xff"];
        let mut queue = RetryQueue::default();
        for (slot, key) in keys.into_iter().enumerate() {
            queue.add(Slot(slot), &Op::Get { key: key.into() }, 1, Priority::Normal);
        }
        assert_eq!((0..256).filter_map(|_| queue.take_turn()).collect::<BTreeSet<_>>().len(), keys.len());
        assert_eq!(queue.nearest(&Op::Get { key: b"a\x81"[..].into() }), Some(Slot(5)));
        (0..keys.len()).for_each(|slot| queue.remove(Slot(slot)));
        assert_eq!((queue.priority(), queue.take_turn()), (None, None));
    }
}
