//! The snapshots that a group keeps history for.
//!
//! A group *pins* a snapshot by one log entry, which takes its counter to the snapshot's revision. So every later change has a greater
//! revision, and a leaf that is about to change can tell that the snapshot needs what it holds. Pins go along with handoffs, ahead of
//! the counter. They say only what is wanted: whether a leaf can still be read at a snapshot is for [its own past](super::Past) to say.

use rightlink_tree::{Fences, Revision};
use rightlink_wire::{Nonce, Requester, Snapshot, SnapshotId, SnapshotOwner, Stamp};
use serde::{Deserialize, Serialize};

use crate::base::extension::extension;
use crate::codec;

/// Every checkpoint saves them all. Snapshots of a part of the keys may take only three quarters of either limit, so that a caller
/// with one depot cannot keep a backup from opening one.
const MOST_PINS: usize = 256;
const MOST_BYTES: usize = 1 << 20;

/// An owner gets another place, or more bytes, only while it has less than this many times what is still free.
const HELD_PER_FREE: usize = 3;
/// A pin remembers so many of the requests that have kept it.
const MOST_KEEPS: usize = 8;
/// The size of all the [releases](Release) that a group remembers.
const MOST_BYTES_OF_RELEASES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Pin {
    pub snapshot: Snapshot,
    /// It is released once the cluster's clock has passed this.
    pub until: Stamp,
    /// Tables with greater numbers were made after it.
    pub last_table: u32,
    #[serde(skip)]
    pub ext: PinExt,
}

extension! {
    pub struct PinExt for Pin {
        /// This and the others need format 11.
        1 => pub owner: SnapshotOwner,
        /// The nonce of the request that opened it. Pins with the same are *twins*, and their client has been given one at most.
        2 => pub opening: Nonce,
        /// The nonces of the latest requests that have kept it, oldest first.
        3 => pub keeps: Vec<Nonce>,
    }
}

/// It is empty before format 10.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Pins {
    /// In the order of their revisions.
    held: Vec<Held>,
    /// The latest that were given up before their time. A handoff or a slow message would otherwise bring one back.
    released: Vec<SnapshotId>,
    #[serde(skip)]
    ext: PinsExt,
}

extension! {
    pub struct PinsExt for Pins {
        /// The latest, oldest first. They need format 11.
        1 => releases: Vec<Release>,
    }
}

/// What a client's request to keep or release is about.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PinOrder {
    /// Without one, it is about all that the opening with the same nonce has made.
    pub snapshot: Option<SnapshotId>,
    pub by: Requester,
    pub nonce: Nonce,
}

/// A release that the group has applied. It keeps the pin from coming back, and lets a repeat get the same answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Release {
    order: PinOrder,
    /// The pin that it has ended, if that was open.
    ended: Option<Pin>,
    /// When it may be forgotten.
    until: Stamp,
}

impl Pin {
    fn is_twin_of(&self, other: &Pin) -> bool {
        self.ext.opening != Nonce::NONE
            && (self.ext.opening, self.ext.owner) == (other.ext.opening, other.ext.owner)
            && self.snapshot.id != other.snapshot.id
    }

    /// Whether it has had the last keep that this other copy has had.
    fn is_as_recent_as(&self, other: &Pin) -> bool {
        other.ext.keeps.last().is_none_or(|last| self.ext.keeps.contains(last))
    }
}

impl PinOrder {
    /// Whether it is about this pin, and its author may end that.
    pub fn ends(&self, pin: &Pin) -> bool {
        self.by.may_end(pin.ext.owner)
            && self.snapshot.map_or(pin.ext.opening == self.nonce, |id| id == pin.snapshot.id)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Held {
    pin: Pin,
    /// The group's counter leapt from here to the snapshot's revision. It is `None` if the group had passed that revision already.
    leapt_from: Option<Revision>,
}

impl Pins {
    pub const NONE: &Pins =
        &Pins { held: Vec::new(), released: Vec::new(), ext: PinsExt { releases: Vec::new() } };

    pub fn iter(&self) -> impl Iterator<Item = &Pin> + Clone {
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

    pub fn has_room_for(&self, pin: &Pin) -> bool {
        let quarters = if pin.snapshot.keys == Fences::all() { 4 } else { 3 };
        let size = codec::encoded_len(&(&self.held, &self.released)) + codec::encoded_len(pin);
        let places = (MOST_PINS / 4 * quarters).saturating_sub(self.held.len());
        let Some(bytes) = (MOST_BYTES / 4 * quarters).checked_sub(size) else { return false };
        let is_own =
            |other: &&Pin| other.ext.owner == pin.ext.owner && pin.ext.owner != SnapshotOwner::NOBODY;
        let own = || self.iter().filter(is_own);
        own().count() < HELD_PER_FREE * places
            && own().map(codec::encoded_len).sum::<usize>() <= HELD_PER_FREE * bytes
    }

    /// Whether the pin's client no longer waits for it, since it has withdrawn the opening, or has kept or released a twin.
    pub fn is_unwanted(&self, pin: &Pin) -> bool {
        let kept = self.iter().filter(|other| !other.ext.keeps.is_empty());
        kept.chain(self.ended()).any(|other| other.is_twin_of(pin))
            || self.ext.releases.iter().any(|release| release.order.ends(pin))
    }

    /// Adds a pin to a group whose last revision is `counter`, which the caller must then take to the snapshot's.
    pub fn add(&mut self, pin: Pin, counter: Revision) {
        if self.released.contains(&pin.snapshot.id) {
            return;
        }
        if let Some(release) = self.ext.releases.iter_mut().find(|release| release.order.ends(&pin)) {
            // Its keys were on their way here when it was released.
            release.ended.get_or_insert(pin);
            return;
        }
        if let Some(Held { pin: own, .. }) =
            self.held.iter_mut().find(|held| held.pin.snapshot.id == pin.snapshot.id)
        {
            match (own.is_as_recent_as(&pin), pin.is_as_recent_as(own)) {
                (true, false) => {}
                (false, true) => *own = pin,
                _ => own.until = own.until.max(pin.until),
            }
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

    /// Keeps the pin until then, unless the order is a repeat. Anybody who has its id may prolong it.
    pub fn keep(&mut self, order: PinOrder, until: Stamp) {
        let Some(Held { pin, .. }) =
            self.held.iter_mut().find(|held| Some(held.pin.snapshot.id) == order.snapshot)
        else {
            return;
        };
        if pin.ext.keeps.contains(&order.nonce) {
            return;
        }
        pin.until = if order.by.may_end(pin.ext.owner) { until } else { pin.until.max(until) };
        pin.ext.keeps.drain(..(pin.ext.keeps.len() + 1).saturating_sub(MOST_KEEPS));
        pin.ext.keeps.push(order.nonce);
        let pin = pin.clone();
        self.give_up_twins_of(&pin);
    }

    /// Carries out a release, and remembers it until then. A pin that `is_open` in no way here counts as ended already.
    pub fn release(&mut self, order: PinOrder, until: Stamp, is_open: impl Fn(&Pin) -> bool) {
        if self.ext.releases.iter().any(|release| release.order == order) {
            return;
        }
        let ended =
            Vec::from_iter(self.held.extract_if(.., |held| order.ends(&held.pin)).map(|held| held.pin));
        ended.iter().for_each(|pin| self.give_up_twins_of(pin));
        let releases = &mut self.ext.releases;
        releases.push(Release { order, ended: ended.into_iter().find(is_open), until });
        while releases.len() > MOST_PINS
            || (releases.len() > 1 && codec::encoded_len(releases) > MOST_BYTES_OF_RELEASES)
        {
            releases.remove(0);
        }
    }

    /// Returns the pins that clients have lately released.
    pub fn ended(&self) -> impl Iterator<Item = &Pin> {
        self.ext.releases.iter().filter_map(|release| release.ended.as_ref())
    }

    /// Returns the pin that this release has ended.
    pub fn ended_by(&self, order: &PinOrder) -> Option<&Pin> {
        self.ext.releases.iter().find(|release| release.order == *order)?.ended.as_ref()
    }

    fn give_up_twins_of(&mut self, pin: &Pin) {
        for id in
            Vec::from_iter(self.iter().filter(|other| other.is_twin_of(pin)).map(|twin| twin.snapshot.id))
        {
            self.give_up(id);
        }
    }

    /// Drops the pin for good.
    pub fn give_up(&mut self, id: SnapshotId) {
        self.retain(|pin| pin.snapshot.id != id);
        if !self.released.contains(&id) {
            self.released.drain(..(self.released.len() + 1).saturating_sub(MOST_PINS));
            self.released.push(id);
        }
    }

    /// Drops the other pins, which a handoff may bring back.
    pub fn retain(&mut self, stays: impl Fn(&Pin) -> bool) {
        self.held.retain(|held| stays(&held.pin));
    }

    /// Whether it is time to [lapse](Pins::lapse) something.
    pub fn is_due(&self, now: Stamp) -> bool {
        self.iter().any(|pin| pin.until < now)
            || self.ext.releases.last().is_some_and(|last| last.until < now)
    }

    /// Drops the pins and releases whose time had run out by `now`.
    pub fn lapse(&mut self, now: Stamp) {
        self.retain(|pin| pin.until >= now);
        self.ext.releases.retain(|release| release.until >= now);
    }
}
