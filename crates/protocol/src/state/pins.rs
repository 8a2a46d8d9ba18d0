//! The snapshots that a group keeps history for.
//!
//! A group *pins* a snapshot by one log entry, which takes its counter to the snapshot's revision. So every later change has a greater
//! revision, and a leaf that is about to change can tell that the snapshot needs what it holds. Pins go along with handoffs, ahead of
//! the counter. They say only what is wanted: whether a leaf can still be read at a snapshot is for [its own past](super::Past) to say.

use rightlink_tree::{Fences, Revision};
use rightlink_wire::{Snapshot, SnapshotId, Stamp};
use serde::{Deserialize, Serialize};

use crate::codec;

/// Every checkpoint saves them all. Snapshots of a part of the keys may take only three quarters of either limit, so that a caller
/// with one depot cannot keep a backup from opening one.
const MOST_PINS: usize = 256;
const MOST_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pin {
    pub snapshot: Snapshot,
    /// It is released once the cluster's clock has passed this.
    pub until: Stamp,
    /// Tables with greater numbers were made after it.
    pub last_table: u32,
}

/// It is empty before format 10.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pins {
    /// In the order of their revisions.
    held: Vec<Held>,
    /// The latest that were released before their time. A handoff or a slow message would otherwise bring one back.
    released: Vec<SnapshotId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Held {
    pin: Pin,
    /// The group's counter leapt from here to the snapshot's revision. It is `None` if the group had passed that revision already.
    leapt_from: Option<Revision>,
}

impl Pins {
    pub const NONE: &Pins = &Pins { held: Vec::new(), released: Vec::new() };

    pub fn iter(&self) -> impl Iterator<Item = &Pin> {
        self.held.iter().map(|held| &held.pin)
    }

    pub fn get(&self, id: SnapshotId) -> Option<&Pin> {
        self.iter().find(|pin| pin.snapshot.id == id)
    }

    pub fn overlapping(&self, keys: &Fences) -> impl Iterator<Item = &Pin> {
        self.iter().filter(|pin| pin.snapshot.keys.overlaps(keys))
    }

    /// Returns the greatest of their revisions.
    #[inline]
    pub fn latest(&self) -> Option<Revision> {
        self.held.last().map(|held| held.pin.snapshot.revision)
    }

    /// Returns the greatest of their revisions that is at most `bound`.
    pub fn latest_up_to(&self, bound: Revision) -> Option<Revision> {
        let below = &self.held[..self.held.partition_point(|held| held.pin.snapshot.revision <= bound)];
        below.last().map(|held| held.pin.snapshot.revision)
    }

    pub fn has_room_for(&self, pin: &Pin) -> bool {
        let quarters = if pin.snapshot.keys == Fences::all() { 4 } else { 3 };
        let bytes = codec::encoded_len(self) + codec::encoded_len(pin);
        self.held.len() < MOST_PINS / 4 * quarters && bytes <= MOST_BYTES / 4 * quarters
    }

    /// Adds a pin to a group whose last revision is `counter`, which the caller must then take to the snapshot's.
    pub fn add(&mut self, pin: Pin, counter: Revision) {
        if self.released.contains(&pin.snapshot.id) {
            return;
        }
        if let Some(held) = self.held.iter_mut().find(|held| held.pin.snapshot.id == pin.snapshot.id) {
            held.pin.until = held.pin.until.max(pin.until);
            return;
        }
        let revision = pin.snapshot.revision;
        let place = self.held.partition_point(|held| held.pin.snapshot.revision < revision);
        // Nothing changed during another pin's leap, so what is kept for that one serves every revision that it leapt over.
        let earlier_leap = self.held[place..].iter().filter_map(|held| held.leapt_from).min();
        let leapt_from = [counter].into_iter().chain(earlier_leap).min().filter(|&from| from <= revision);
        self.held.insert(place, Held { pin, leapt_from });
    }

    /// Notes that the group has gained a leaf which another has changed, last at the revision `changed`.
    pub fn note_leaf(&mut self, changed: Revision, is_readable_at: impl Fn(Revision) -> bool) {
        for Held { pin, leapt_from } in &mut self.held {
            let revision = pin.snapshot.revision;
            *leapt_from =
                leapt_from.filter(|_| is_readable_at(revision)).map(|from| from.max(changed.min(revision)));
        }
    }

    /// Whether the group has the pin, and has changed no record before it came that its snapshot needs.
    pub fn was_in_time(&self, id: SnapshotId) -> bool {
        self.held.iter().any(|held| held.pin.snapshot.id == id && held.leapt_from.is_some())
    }

    pub fn keep_until(&mut self, id: SnapshotId, until: Stamp) {
        self.held
            .iter_mut()
            .filter(|held| held.pin.snapshot.id == id)
            .for_each(|held| held.pin.until = until);
    }

    pub fn release(&mut self, id: SnapshotId) {
        self.held.retain(|held| held.pin.snapshot.id != id);
        if !self.released.contains(&id) {
            self.released.drain(..(self.released.len() + 1).saturating_sub(MOST_PINS));
            self.released.push(id);
        }
    }

    /// Releases those whose time had run out by `now`.
    pub fn lapse(&mut self, now: Stamp) {
        self.held.retain(|held| held.pin.until >= now);
    }
}
