//! The client's half of "a retried write applies at most once": the ids of its writes.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::Fences;
use rightlink_wire::{Nonce, SessionId, Stamp, WriteId};
use siphasher::sip::SipHasher24;

use super::numbered::Numbered;
use crate::Time;

/// Groups remember ids for ten minutes, which leaves a write nine in which to be retried.
const STAMP_LIFE: Duration = Duration::from_secs(60);
/// A stamp that is this far behind the greatest shows that the cluster's clock has gone back. Leaders refuse stamps that
/// are twice as far ahead of it.
const SET_BACK_MS: u64 = 30_000;

pub struct Session {
    id: SessionId,
    pub secret: [u8; 16],
    unsettled: Numbered<()>,
    /// The keys of the abandoned writes that may still land, by their numbers. Each follows one that is unsettled, so
    /// `settled_below` cannot yet shut it out.
    loose: BTreeMap<u64, Fences>,
    stamp: Stamp,
    stamp_expires: Time,
    /// How many [nonces](Session::next_nonce) it has drawn.
    nonces: u64,
}

impl Session {
    pub fn new(id: SessionId) -> Session {
        Session {
            id,
            secret: [0; 16],
            unsettled: Numbered::starting_at(1),
            loose: BTreeMap::new(),
            stamp: Stamp::default(),
            stamp_expires: Time::ZERO,
            nonces: 0,
        }
    }

    /// A lower stamp renews ours too, since ours is at least as recent as one that was just issued. But the clock stands
    /// still on machines that are down, so it goes back if only those are left. New writes then need the lower stamp.
    /// That is safe, since a group remembers a session by the greatest stamp that it has used.
    pub fn hear(&mut self, now: Time, stamp: Stamp) {
        if stamp.0.saturating_add(SET_BACK_MS) < self.stamp.0 || stamp > self.stamp {
            self.stamp = stamp;
        }
        self.stamp_expires = now + STAMP_LIFE;
    }

    /// Has the next write fetch a stamp, unless some answer has brought one after `since`, or does so first.
    pub fn doubt_stamp(&mut self, since: Time) {
        if self.stamp_expires <= since + STAMP_LIFE {
            self.stamp_expires = Time::ZERO;
        }
    }

    pub fn has_stamp(&self, now: Time) -> bool {
        now < self.stamp_expires
    }

    pub fn stamp(&self, now: Time) -> Option<Stamp> {
        self.has_stamp(now).then_some(self.stamp)
    }

    /// Readies `id` for an attempt. It stays `None` if the write is new and there is no recent stamp.
    ///
    /// A write that may have been applied never changes its session, number or stamp: a group that has forgotten the
    /// first attempt would take a newly stamped one for another write.
    pub fn identify(&mut self, now: Time, id: &mut Option<WriteId>) {
        if id.is_none() && self.has_stamp(now) {
            let number = self.unsettled.push(());
            *id = Some(WriteId { session: self.id, number, stamp: self.stamp, settled_below: 0 });
        }
        if let Some(id) = id {
            id.settled_below = self.unsettled.first().expect("this write is unsettled").0;
        }
    }

    /// Returns the nonce of the write with this id, which is the same for each attempt.
    pub fn nonce_of(&self, id: &WriteId) -> Nonce {
        let words = [id.session.0, id.number].map(u64::to_le_bytes);
        SipHasher24::new_with_key(&self.secret).hash(words.as_flattened()).into()
    }

    /// Draws the nonce for a request that changes something and is no write.
    pub fn next_nonce(&mut self) -> Nonce {
        self.nonces += 1;
        let words = [self.id.0, self.nonces, 0].map(u64::to_le_bytes);
        SipHasher24::new_with_key(&self.secret).hash(words.as_flattened()).into()
    }

    /// Notes that nobody waits for this write any more, although it may still land on these keys. It must then be settled.
    pub fn abandon(&mut self, id: WriteId, keys: Fences) {
        self.loose.insert(id.number, keys);
    }

    /// Whether a new write of these keys could still be replaced by one that was abandoned.
    #[inline]
    pub fn could_overtake(&self, keys: impl FnOnce() -> Option<Fences>) -> bool {
        !self.loose.is_empty() && keys().is_some_and(|keys| self.loose.values().any(|it| it.overlaps(&keys)))
    }

    /// Notes that the write will not be sent again, whatever became of it. Returns whether new writes now shut out more
    /// of the abandoned ones.
    pub fn settle(&mut self, id: WriteId) -> bool {
        self.unsettled.take(id.number);
        let loose = self.loose.len();
        while let Some(first) = self.loose.first_entry()
            && self.unsettled.first().is_none_or(|(unsettled, ())| *first.key() < unsettled)
        {
            first.remove();
        }
        self.loose.len() < loose
    }
}
