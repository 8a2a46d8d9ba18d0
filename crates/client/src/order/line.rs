//! Which of the writes that are under way share a key.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use rightlink_tree::Fences;
use smallvec::{SmallVec, smallvec};

/// What a write may change.
pub enum Written {
    Keys(SmallVec<[Bytes; 1]>),
    Range(Fences),
}

impl Written {
    pub fn key(key: &Bytes) -> Written {
        Written::Keys(smallvec![key.clone()])
    }

    pub(super) fn keys(&self) -> &[Bytes] {
        match self {
            Written::Keys(keys) => keys,
            Written::Range(_) => &[],
        }
    }
}

/// A later write has a greater one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

impl Ticket {
    /// Moves on to the next, and returns that.
    pub fn advance(&mut self) -> Ticket {
        self.0 += 1;
        *self
    }
}

/// The writes that have begun and not ended.
#[derive(Default)]
pub struct Line {
    /// Each key's tickets are in ascending order.
    keys: HashMap<Bytes, SmallVec<[Ticket; 2]>>,
    ranges: BTreeMap<Ticket, Fences>,
}

impl Line {
    pub fn join(&mut self, ticket: Ticket, written: &Written) {
        self.keys.reserve(written.keys().len());
        for key in written.keys() {
            let tickets = self.keys.entry(key.clone()).or_default();
            tickets.insert(tickets.partition_point(|&it| it < ticket), ticket);
        }
        if let Written::Range(range) = written {
            self.ranges.insert(ticket, range.clone());
        }
    }

    pub fn leave(&mut self, ticket: Ticket, written: &Written) {
        for key in written.keys() {
            if let Entry::Occupied(mut tickets) = self.keys.entry(key.clone())
                && let Ok(index) = tickets.get().binary_search(&ticket)
            {
                tickets.get_mut().remove(index);
                if tickets.get().is_empty() {
                    tickets.remove();
                }
            }
        }
        self.ranges.remove(&ticket);
    }

    /// Returns the writes that name this key, in order.
    pub(super) fn of_key(&self, key: &Bytes) -> &[Ticket] {
        self.keys.get(key).map_or(&[], |tickets| tickets)
    }

    /// Returns an earlier write that shares a key with this one. It passes over the first `free_keys`, and counts those that it finds free.
    pub fn ahead_of(&self, ticket: Ticket, written: &Written, free_keys: &mut usize) -> Option<Ticket> {
        let previous =
            |tickets: &[Ticket]| tickets[..tickets.partition_point(|&it| it < ticket)].last().copied();
        let previous_range = |shares_a_key: &dyn Fn(&Fences) -> bool| {
            self.ranges.range(..ticket).rfind(|(_, range)| shares_a_key(range)).map(|(&earlier, _)| earlier)
        };
        if let Written::Range(range) = written {
            let within = self.keys.iter().filter(|(key, _)| range.contains(key));
            let previous_key = within.filter_map(|(_, tickets)| previous(tickets)).max();
            return previous_key.max(previous_range(&|other| other.overlaps(range)));
        }
        written.keys()[*free_keys..].iter().find_map(|key| {
            let ahead = previous(self.of_key(key)).max(previous_range(&|range| range.contains(key)));
            *free_keys += usize::from(ahead.is_none());
            ahead
        })
    }
}
