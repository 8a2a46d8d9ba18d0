//! Where a group's records have gone, and why. A leaf knows only that it has lost some.
//!
//! A backup keeps what the cluster removes by itself, and drops what users delete. So each log entry that removes records notes
//! its keys and its revision here, under its cause. Handoffs carry the notes, and [the feed](crate::ops::records::removals) gives
//! a reader those that it has yet to see.
//!
//! Notes go only to make room, and from format 10 on a group says what that has cost, and what has expired unread:
//!
//! - The oldest notes of deletes are dropped. A reader still learns of such a delete from its leaf, unless the key expires
//!   first. So the range becomes [`Cause::Unlisted`], and an expiry there makes it [`Cause::Forgotten`].
//! - The other notes are joined to their neighbours, and so claim more than has happened.
//!
//! Format 9 has no room for that account. There a group keeps only [the revision of the last delete that it has dropped](LAST_DROPPED).

mod notes;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use rightlink_tree::{Fences, High, Key, Revision};
use rightlink_wire::series_from;
use serde::{Deserialize, Serialize};

use self::notes::{Notes, bytes_of, owned};
use crate::base::extension::extension;
use crate::base::planted::planted;
use crate::{Retention, TimeOfDay};

/// In memory, a note takes up to about so many times its encoded size.
const MEMORY_FACTOR: usize = 3;

/// In format 9, a note of an expiry at this key has the greatest revision of a delete whose note was dropped. No record has the key and no
/// page covers it, so `49cb1986` keeps the note and is not misled.
const LAST_DROPPED: &[u8] = &[0xff; 9];

fn keys_of_last_dropped() -> Fences {
    Fences::new(LAST_DROPPED, Some(&Key::after(LAST_DROPPED)))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    RangeDelete,
    /// These are kept apart, so that they displace no range delete.
    Delete,
    /// Only keys with dates have gone.
    Expiry,
    /// An operator has given up a leaf that could not be read.
    GiveUp,
    /// The notes of deletes among these keys were dropped, before any of the keys had expired. This and the next need format 10.
    Unlisted,
    /// A write or a delete with at most this revision can no longer be told.
    Forgotten,
}

impl Cause {
    /// Returns how many bytes of notes a group keeps. Deletes of keys that it has lost by itself have as much again.
    pub fn room(self) -> usize {
        match self {
            Cause::RangeDelete | Cause::Delete | Cause::Expiry | Cause::Unlisted => 4 << 20,
            Cause::GiveUp | Cause::Forgotten => 256 << 10,
        }
    }
}

/// See the [module](self). It is empty before format 9.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct RemovalNotes {
    by_cause: BTreeMap<Cause, Notes>,
    expired_before: TimeOfDay,
    #[serde(skip)]
    ext: RemovalNotesExt,
}

extension! {
    pub struct RemovalNotesExt for RemovalNotes {
        /// Whether the group is in format 10, and so notes what it forgets.
        1 => keeps_account: bool,
        /// The greatest revision of a delete whose note has been dropped.
        2 => last_dropped: Revision,
        /// Deletes up to this revision may have been made before format 10, here or in another group.
        3 => unaccounted_to: Revision,
    }
}

/// The notes that go along with some keys to their next home.
#[derive(Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct PassedNotes {
    notes: Vec<(Cause, Fences, Revision)>,
    expired_before: TimeOfDay,
    #[serde(skip)]
    ext: PassedNotesExt,
}

extension! {
    pub struct PassedNotesExt for PassedNotes {
        /// The keys for which the notes say all that has been forgotten.
        1 => accounted: Option<Fences>,
        2 => last_dropped: Revision,
        3 => unaccounted_to: Revision,
    }
}

impl RemovalNotes {
    /// Must be called when the group reaches format 10, with its counter. Notes may have been dropped unseen until then.
    pub fn keep_account(&mut self, counter: Revision) {
        if !std::mem::replace(&mut self.ext.keeps_account, true) {
            self.ext.unaccounted_to = self.ext.unaccounted_to.max(counter);
        }
    }

    pub fn note(&mut self, cause: Cause, keys: &Fences, revision: Revision) {
        if cause == Cause::Expiry {
            self.expired_before = self.expired_before.max(Retention::date_above(keys));
            // Otherwise a later join would give the expired keys the revision of other deletes.
            for (range, revision) in Vec::from_iter(self.within(Cause::Unlisted, keys)) {
                self.clear(Cause::Unlisted, &range);
                self.raise(Cause::Forgotten, &range, revision);
            }
        }
        self.raise(cause, keys, revision);
    }

    /// The group's `counter` must have passed the giver's.
    pub fn take_over(&mut self, passed: &PassedNotes, counter: Revision) {
        if self.ext.keeps_account {
            let theirs = if passed.ext.accounted.is_some() { passed.ext.unaccounted_to } else { counter };
            self.ext.unaccounted_to = self.ext.unaccounted_to.max(theirs);
        }
        self.expired_before = self.expired_before.max(passed.expired_before);
        self.ext.last_dropped = self.ext.last_dropped.max(passed.ext.last_dropped);
        // Joined notes may reach over keys that were elsewhere, with revisions that say nothing of those.
        if let Some(keys) = &passed.ext.accounted {
            self.clear(Cause::Unlisted, keys);
            self.clear(Cause::Forgotten, keys);
        }
        passed.notes.iter().for_each(|(cause, keys, revision)| self.raise(*cause, keys, *revision));
    }

    fn raise(&mut self, cause: Cause, keys: &Fences, revision: Revision) {
        let notes = self.by_cause.entry(cause).or_default();
        notes.raise(keys, revision);
        if notes.added_bytes > (notes.kept_bytes / 8).max(32 << 10) {
            self.trim(cause, |_| cause.room());
        }
    }

    fn clear(&mut self, cause: Cause, keys: &Fences) {
        self.by_cause.entry(cause).and_modify(|notes| notes.clear(keys));
    }

    /// Makes the notes of this cause fit into the `room` that is given for notes of their size.
    fn trim(&mut self, cause: Cause, room: impl Fn(usize) -> usize) {
        let Some(mut notes) = self.by_cause.remove(&cause) else { return };
        let mut dropped = Vec::new();
        match cause {
            Cause::RangeDelete | Cause::Delete => {
                dropped = notes.drop_oldest(room, !self.ext.keeps_account, |keys| self.has_lost(keys))
            }
            _ => notes.join_nearest(room(notes.bytes())),
        }
        (notes.kept_bytes, notes.added_bytes) = (notes.bytes(), 0);
        self.by_cause.insert(cause, notes);
        if self.ext.keeps_account {
            self.account_for(dropped);
        } else if let Some(last) = dropped.iter().map(|&(_, revision)| revision).max() {
            self.raise(Cause::Expiry, &keys_of_last_dropped(), last);
        }
    }

    /// Whether the group may have removed some of these keys by itself. A backup keeps those until a note names them.
    pub fn has_lost(&self, keys: &Fences) -> bool {
        let causes = [Cause::Expiry, Cause::GiveUp].into_iter();
        let notes = causes.filter_map(|cause| self.by_cause.get(&cause));
        // The note at `LAST_DROPPED` is no expiry, although the last leaf covers it.
        notes.flat_map(|notes| notes.overlapping(keys)).any(|note| owned(note).0 != keys_of_last_dropped())
    }

    /// Returns the room that the note of a delete takes if the group [has lost](RemovalNotes::has_lost) some of its keys, or else 0.
    pub fn bytes_if_lost(&self, keys: &Fences) -> usize {
        if self.has_lost(keys) { bytes_of(&keys.low, &keys.high) } else { 0 }
    }

    /// Returns the room that such notes of this cause take among `keys`, of those that have at least this revision.
    pub fn bytes_of_lost_since(&self, cause: Cause, keys: &Fences, least: Revision) -> usize {
        let Some(deletes) = self.by_cause.get(&cause) else { return 0 };
        let lost = Vec::from_iter(self.within(Cause::Expiry, keys).chain(self.within(Cause::GiveUp, keys)));
        let notes = lost.iter().flat_map(|(keys, _)| deletes.overlapping(keys));
        let mut recent = Vec::from_iter(notes.filter(|(_, (_, revision))| *revision >= least));
        // A range delete may reach over many depots.
        recent.dedup_by_key(|&mut (low, _)| low);
        recent.into_iter().map(|(low, (high, _))| bytes_of(low, high)).sum()
    }

    /// Notes what it costs that these notes of deletes have been dropped. Those of a depot become one.
    fn account_for(&mut self, dropped: Vec<(Fences, Revision)>) {
        let mut unlisted = BTreeMap::new();
        for (keys, revision) in dropped {
            self.ext.last_dropped = self.ext.last_dropped.max(revision);
            if self.has_lost(&keys) {
                self.raise(Cause::Forgotten, &keys, revision);
            } else if Retention::may_ever_expire(&keys) {
                let (all, last) = unlisted.entry(series_from(&keys.low)).or_insert((keys.clone(), revision));
                (all.low, all.high) = (keys.low.min(all.low.clone()), keys.high.max(all.high.clone()));
                *last = revision.max(*last);
            }
        }
        unlisted.into_values().for_each(|(keys, revision)| self.raise(Cause::Unlisted, &keys, revision));
    }

    /// Whether a write or a delete among `keys` that has at least this revision can no longer be told.
    pub fn has_forgotten(&self, keys: &Fences, least: Revision) -> bool {
        let has_expired = |keys: &Fences| self.within(Cause::Expiry, keys).next().is_some();
        self.since(Cause::Forgotten, keys, least).next().is_some()
            || self.since(Cause::Unlisted, keys, least).any(|(keys, _)| has_expired(&keys))
    }

    /// Whether the notes may lack a delete that has at least this revision, and was made in format 10.
    pub fn has_dropped_deletes(&self, least: Revision) -> bool {
        self.ext.last_dropped >= least.max(Revision::OF_FORMAT_7)
    }

    /// Returns the greatest revision of a delete whose note this release has dropped, in any format.
    pub fn last_dropped(&self) -> Revision {
        self.last_dropped_in_format_9().unwrap_or_default().max(self.ext.last_dropped)
    }

    fn last_dropped_in_format_9(&self) -> Option<Revision> {
        self.within(Cause::Expiry, &keys_of_last_dropped()).next().map(|(_, revision)| revision)
    }

    /// Whether its notes of deletes explain all that `keys` have lost since that revision, other than by expiry.
    pub fn has_every_delete(&self, keys: &Fences, least: Revision) -> bool {
        self.ext.keeps_account
            && least > self.ext.unaccounted_to.max(Revision::OF_FORMAT_7)
            && !self.has_dropped_deletes(least)
            && self.since(Cause::GiveUp, keys, least).next().is_none()
    }

    /// Returns a time that is later than the date of any key that has expired. A note that was joined also covers later ones.
    pub fn expired_before(&self) -> TimeOfDay {
        self.expired_before
    }

    /// Returns the ranges among `keys` in which this cause has removed records, in ascending order, each with its last revision.
    pub fn within<'a>(&'a self, cause: Cause, keys: &'a Fences) -> impl Iterator<Item = (Fences, Revision)> {
        self.since(cause, keys, Revision::NONE)
    }

    /// Returns those of the [ranges](RemovalNotes::within) that have at least this revision.
    pub fn since<'a>(
        &'a self,
        cause: Cause,
        keys: &'a Fences,
        least: Revision,
    ) -> impl Iterator<Item = (Fences, Revision)> {
        self.by_cause.get(&cause).into_iter().flat_map(move |notes| notes.since(keys, least))
    }

    /// Does the same for every cause, in no order.
    pub fn all_since<'a>(
        &'a self,
        keys: &'a Fences,
        least: Revision,
    ) -> impl Iterator<Item = (Fences, Revision)> {
        self.by_cause.values().flat_map(move |notes| notes.since(keys, least))
    }

    pub fn memory(&self) -> usize {
        self.by_cause.values().map(|notes| MEMORY_FACTOR * (notes.kept_bytes + notes.added_bytes)).sum()
    }

    /// Takes a quarter from the cause that has the most. A group's replicas may then differ, but each keeps the module's promise.
    pub fn shrink(&mut self) {
        if let Some((&cause, _)) =
            self.by_cause.iter().max_by_key(|(_, notes)| notes.kept_bytes + notes.added_bytes)
        {
            self.trim(cause, |bytes| bytes / 4 * 3);
        }
    }

    /// Gives `save` each note that has changed since the last checkpoint, or `None` for one that has gone.
    pub fn take_unsaved(&mut self, mut save: impl FnMut(Cause, &Key, Option<&(High, Revision)>)) {
        for (&cause, notes) in &mut self.by_cause {
            std::mem::take(&mut notes.unsaved).keys().for_each(|low| save(cause, low, notes.by_low.get(low)));
        }
    }

    /// Returns what the group's row has, which is all but the notes themselves.
    pub fn totals(&self) -> RemovalNotes {
        let totals = |(&cause, &Notes { kept_bytes, added_bytes, .. })| {
            (cause, Notes { kept_bytes, added_bytes, ..Notes::default() })
        };
        RemovalNotes { by_cause: self.by_cause.iter().map(totals).collect(), ext: self.ext.clone(), ..*self }
    }

    /// Adds a note that has a row.
    pub fn restore(&mut self, cause: Cause, keys: Fences, revision: Revision) {
        self.by_cause.entry(cause).or_default().by_low.insert(keys.low, (keys.high, revision));
    }

    /// Has the next checkpoint put these notes in the place of the `old` ones.
    pub fn supersede(&mut self, old: RemovalNotes) {
        for notes in self.by_cause.values_mut() {
            notes.unsaved = notes.by_low.keys().map(|low| (low.clone(), false)).collect();
        }
        for (cause, old) in old.by_cause {
            let rows = old.by_low.into_keys().chain(old.unsaved.into_keys());
            self.by_cause.entry(cause).or_default().unsaved.extend(rows.map(|low| (low, true)));
        }
    }

    /// Returns what the next home of these keys must note.
    pub fn passed_on(&self, keys: &Fences) -> PassedNotes {
        let mut passed = Vec::new();
        for (&cause, notes) in &self.by_cause {
            if cause == Cause::Forgotten && planted!(ForgottenStaysBehind) {
                continue;
            }
            for (range, revision) in notes.overlapping(keys).map(owned) {
                // An expiry goes whole, so that it replaces the receiver's last one of that depot.
                let range = if cause == Cause::Expiry { Some(range) } else { range.intersect(keys) };
                passed.extend(range.map(|range| (cause, range, revision)));
            }
        }
        passed.extend(
            self.last_dropped_in_format_9().map(|last| (Cause::Expiry, keys_of_last_dropped(), last)),
        );
        let RemovalNotesExt { keeps_account, last_dropped, unaccounted_to } = self.ext;
        let ext =
            PassedNotesExt { accounted: keeps_account.then(|| keys.clone()), last_dropped, unaccounted_to };
        PassedNotes { notes: passed, expired_before: self.expired_before, ext }
    }
}
