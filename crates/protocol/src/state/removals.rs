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

use std::collections::BTreeMap;
use std::ops::Bound;

use rightlink_tree::{Fences, High, Key, Revision, first_bytes};
use serde::{Deserialize, Serialize};

use crate::base::extension::extension;
use crate::base::planted::planted;
use crate::{Retention, TimeOfDay};

/// In memory, a note takes up to about so many times its encoded size.
const MEMORY_FACTOR: usize = 3;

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
    fn room(self) -> usize {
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
    }
}

/// The last revision at which one cause may have removed each key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Notes {
    /// The ranges do not overlap.
    by_low: BTreeMap<Key, (High, Revision)>,
    /// The size of the notes when they were last trimmed, and of those that have come since.
    kept_bytes: usize,
    added_bytes: usize,
    /// Where notes have changed since the last checkpoint, and whether that has a row there.
    #[serde(skip)]
    unsaved: BTreeMap<Key, bool>,
}

impl RemovalNotes {
    /// Must be called when the group reaches format 10.
    pub fn keep_account(&mut self) {
        self.ext.keeps_account = true;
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

    pub fn take_over(&mut self, passed: &PassedNotes) {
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
                dropped = notes.drop_oldest(room, |keys| self.has_lost(keys))
            }
            _ => notes.join_nearest(room(notes.bytes())),
        }
        (notes.kept_bytes, notes.added_bytes) = (notes.bytes(), 0);
        self.by_cause.insert(cause, notes);
        if self.ext.keeps_account {
            self.account_for(dropped);
        }
    }

    /// Whether the group may have removed some of these keys by itself. A backup keeps those until a note names them.
    fn has_lost(&self, keys: &Fences) -> bool {
        let causes = [Cause::Expiry, Cause::GiveUp].into_iter();
        causes
            .filter_map(|cause| self.by_cause.get(&cause))
            .any(|notes| notes.overlapping(keys).next().is_some())
    }

    /// Notes what it costs that these notes of deletes have been dropped. Those of a depot become one.
    fn account_for(&mut self, dropped: Vec<(Fences, Revision)>) {
        let mut unlisted = BTreeMap::new();
        for (keys, revision) in dropped {
            self.ext.last_dropped = self.ext.last_dropped.max(revision);
            if self.has_lost(&keys) {
                self.raise(Cause::Forgotten, &keys, revision);
            } else if Retention::may_ever_expire(&keys) {
                let (all, last) =
                    unlisted.entry(first_bytes::<4>(&keys.low)).or_insert((keys.clone(), revision));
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
        let RemovalNotesExt { keeps_account, last_dropped } = self.ext;
        let ext = PassedNotesExt { accounted: keeps_account.then(|| keys.clone()), last_dropped };
        PassedNotes { notes: passed, expired_before: self.expired_before, ext }
    }
}

impl Notes {
    fn overlapping<'a>(&'a self, keys: &'a Fences) -> impl Iterator<Item = (&'a Key, &'a (High, Revision))> {
        let first = self.by_low.range::<Key, _>(..=&keys.low).next_back();
        let later = self.by_low.range::<Key, _>((Bound::Excluded(&keys.low), Bound::Unbounded));
        let all = first.filter(|(_, (high, _))| high.is_above(&keys.low)).into_iter().chain(later);
        all.take_while(|(low, _)| keys.high.is_above(low))
    }

    fn since<'a>(&'a self, keys: &'a Fences, least: Revision) -> impl Iterator<Item = (Fences, Revision)> {
        let recent = self.overlapping(keys).filter(move |(_, (_, revision))| *revision >= least);
        recent.map(owned).filter_map(|(range, revision)| Some((range.intersect(keys)?, revision)))
    }

    /// Gives this revision to those of `keys` that have no greater one.
    fn raise(&mut self, keys: &Fences, revision: Revision) {
        let mut rest = Some(keys.clone());
        for (old, was) in self.overlapping(keys).map(owned).collect::<Vec<_>>() {
            if was < revision {
                self.remove(&old.low);
                old.without(keys).for_each(|part| self.insert(part, was));
                continue;
            }
            for part in rest.take().iter().flat_map(|rest| rest.without(&old)) {
                if part.low < old.low { self.insert(part, revision) } else { rest = Some(part) }
            }
        }
        rest.into_iter().for_each(|rest| self.insert(rest, revision));
    }

    fn insert(&mut self, keys: Fences, revision: Revision) {
        self.added_bytes += bytes_of(&keys.low, &keys.high);
        self.unsaved.entry(keys.low.clone()).or_insert(false);
        self.by_low.insert(keys.low, (keys.high, revision));
    }

    fn remove(&mut self, low: &Key) -> (High, Revision) {
        let has_row = *self.unsaved.entry(low.clone()).or_insert(true);
        if !has_row {
            self.unsaved.remove(low);
        }
        self.by_low.remove(low).expect("a note begins there")
    }

    fn clear(&mut self, keys: &Fences) {
        for (old, was) in Vec::from_iter(self.overlapping(keys).map(owned)) {
            self.remove(&old.low);
            old.without(keys).for_each(|part| self.insert(part, was));
        }
    }

    fn bytes(&self) -> usize {
        self.by_low.iter().map(|(low, (high, _))| bytes_of(low, high)).sum()
    }

    /// Joins neighbours until the notes fit into `room`, the oldest first. It covers a depot that had no note only as a last resort.
    fn join_nearest(&mut self, room: usize) {
        let Some(mut excess) = self.bytes().checked_sub(room) else { return };
        let depot = |key: &Key| u32::from_be_bytes(first_bytes(key));
        let pairs = self.by_low.values().zip(self.by_low.iter().skip(1));
        let mut gaps = Vec::from_iter(pairs.filter_map(|((end, left), (low, (_, right)))| {
            Some((depot(low) - depot(end.key()?), *left.max(right), low.clone()))
        }));
        gaps.sort_unstable();
        for (.., low) in gaps {
            if excess == 0 {
                break;
            }
            let first =
                self.by_low.range::<Key, _>(..&low).next_back().expect("a note precedes a gap").0.clone();
            let [(end, left), (high, right)] = [&first, &low].map(|low| self.remove(low));
            self.insert(Fences { low: first, high }, left.max(right));
            excess = excess.saturating_sub(bytes_of(&low, &end));
        }
    }

    /// Drops the oldest notes until the rest fit, and returns them. Those that `is_lost` picks have a room of their own, so that
    /// deletes of live records displace none.
    fn drop_oldest(
        &mut self,
        room: impl Fn(usize) -> usize,
        is_lost: impl Fn(&Fences) -> bool,
    ) -> Vec<(Fences, Revision)> {
        let mut dropped = Vec::new();
        if self.bytes() <= room(self.bytes()) {
            return dropped;
        }
        let size = |(keys, _): &(Fences, Revision)| bytes_of(&keys.low, &keys.high);
        let (lost, live): (Vec<_>, Vec<_>) =
            self.by_low.iter().map(owned).partition(|(keys, _)| is_lost(keys));
        for mut notes in [lost, live] {
            notes.sort_by_key(|&(_, revision)| revision);
            let mut left: usize = notes.iter().map(size).sum();
            let room = room(left);
            dropped.extend(notes.into_iter().take_while(|note| {
                let is_over = left > room;
                left -= size(note);
                is_over
            }));
        }
        dropped.iter().for_each(|(keys, _)| _ = self.remove(&keys.low));
        dropped
    }
}

fn owned((low, (high, revision)): (&Key, &(High, Revision))) -> (Fences, Revision) {
    (Fences { low: low.clone(), high: high.clone() }, *revision)
}

/// Returns about the encoded size of a note.
fn bytes_of(low: &Key, high: &High) -> usize {
    low.len() + high.key().map_or(0, |high| high.len()) + 12
}

#[cfg(test)]
mod tests {
    use super::*;

    fn range(depot: u32, time: u64, parcel_bytes: usize) -> Fences {
        let key = [&depot.to_be_bytes()[..], &time.to_be_bytes(), &vec![b'P'; parcel_bytes]].concat();
        Fences::new(&key, Some(&Key::after(&key)))
    }

    #[test]
    fn each_key_has_the_greatest_revision_that_was_noted_for_it_in_whatever_order() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let (mut notes, mut expected) = (RemovalNotes::default(), [None; 24]);
            for _ in 0..12 {
                let (low, revision) = (rng.u8(..23), Revision(rng.u64(1..9)));
                let high = rng.u8(low + 1..24);
                notes.note(Cause::Delete, &Fences::new(&[low], Some(&[high])), revision);
                expected[low.into()..high.into()].iter_mut().for_each(|it| *it = Some(revision).max(*it));
            }
            for (key, expected) in (0..).zip(expected) {
                let keys = Fences::new(&[key], Some(&[key + 1]));
                assert!(notes.within(Cause::Delete, &keys).eq(expected.map(|it| (keys.clone(), it))));
            }
        }
    }

    const DATE: u64 = 1_800_000_000_000_000;

    /// Returns notes in format 10, by which the keys of depot 7 have expired up to this time after `DATE`.
    fn expired_until(time: u64) -> RemovalNotes {
        let mut notes = RemovalNotes::default();
        notes.keep_account();
        notes.note(Cause::Expiry, &Retention::with_older(&range(7, DATE + time, 1)), Revision(2));
        notes
    }

    #[test]
    fn deletes_of_live_records_displace_none_of_an_expired_one_and_are_forgotten_only_if_their_keys_expire() {
        let mut notes = expired_until(50);
        notes.note(Cause::Delete, &range(7, DATE, 1), Revision(3));
        (100..10_000)
            .for_each(|n| notes.note(Cause::Delete, &range(7 + n as u32 % 3, DATE + n, 1_000), Revision(n)));
        assert!(crate::codec::encoded_len(&notes) < 5 << 20);
        assert_eq!(notes.within(Cause::Delete, &range(7, DATE, 1)).count(), 1);
        assert!(notes.has_dropped_deletes(Revision(100)) && !notes.has_dropped_deletes(Revision(9_000)));
        assert!(!notes.has_forgotten(&Fences::all(), Revision(3)));

        let mut receiver = expired_until(50);
        receiver.take_over(&notes.passed_on(&Fences::all()));
        for mut notes in [notes, receiver] {
            notes.note(Cause::Expiry, &Retention::with_older(&range(7, DATE + 103, 1)), Revision(10_000));
            assert!(notes.has_forgotten(&range(7, DATE + 102, 1_000), Revision(102)));
            assert!(!notes.has_forgotten(&Fences::all(), Revision(9_000)));
        }
    }

    /// Bug 341.
    #[test]
    fn every_delete_of_a_key_that_has_expired_is_listed_or_said_to_be_forgotten() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut notes, mut deletes, mut horizon) = (expired_until(0), Vec::new(), 0);
        for revision in (3..20_000).map(Revision) {
            match rng.u16(..2_000) {
                0 => notes.shrink(),
                1 => {
                    let passed = std::mem::replace(&mut notes, expired_until(0)).passed_on(&Fences::all());
                    notes.take_over(&crate::codec::decode(&crate::codec::encode(&passed)).unwrap());
                }
                2..20 => {
                    horizon += 400;
                    notes.note(Cause::Expiry, &Retention::with_older(&range(7, DATE + horizon, 1)), revision);
                }
                _ => {
                    let (cause, time) =
                        ([Cause::Delete, Cause::RangeDelete][rng.usize(..2)], rng.u64(..100_000));
                    notes.note(cause, &range(7, DATE + time, 1_000), revision);
                    deletes.push((cause, time, revision));
                }
            }
        }
        let mut fates = [0; 2];
        for (cause, time, revision) in deletes.into_iter().filter(|&(_, time, _)| time < horizon) {
            let keys = range(7, DATE + time, 1_000);
            let is_listed = notes.since(cause, &keys, revision).next().is_some();
            assert!(is_listed || notes.has_forgotten(&keys, revision), "{time} at {revision}");
            fates[usize::from(is_listed)] += 1;
        }
        assert!(fates.iter().all(|&count| count > 1_000), "{fates:?}");
    }

    #[test]
    fn keys_that_arrive_are_not_charged_with_what_their_new_home_has_forgotten_around_them() {
        let (giver, mut receiver) = (expired_until(0), expired_until(0));
        receiver.note(Cause::Forgotten, &Fences::all(), Revision(900));
        receiver.take_over(&giver.passed_on(&range(8, DATE, 1)));
        assert_eq!(
            [8, 9].map(|depot| receiver.has_forgotten(&range(depot, DATE, 1), Revision(5))),
            [false, true]
        );
    }

    #[test]
    fn the_expiries_of_a_depot_take_one_note_however_its_keys_move() {
        let (mut giver, mut receiver) = (RemovalNotes::default(), RemovalNotes::default());
        for (time, depot) in (1..4).flat_map(|time| (0..40_000).map(move |depot| (time, depot))) {
            let since = |first| Fences { low: range(depot, first, 0).low, ..range(depot, time, 1) };
            giver.note(Cause::Expiry, &since(0), Revision(time));
            receiver.take_over(&giver.passed_on(&since(time)));
        }
        assert_eq!(receiver.within(Cause::Expiry, &Fences::all()).count(), 40_000);
    }

    #[test]
    fn expiries_that_outgrow_their_room_stay_covered_and_cover_no_other_depot_or_date() {
        let (mut giver, mut receiver) = (RemovalNotes::default(), RemovalNotes::default());
        let depots = || (0..5_000).filter(|depot| depot % 1_000 != 7);
        depots().for_each(|n| giver.note(Cause::Expiry, &range(n, 50, 1_000), Revision(u64::from(n) + 1)));
        receiver.take_over(&giver.passed_on(&Fences::all()));
        for notes in [giver, receiver] {
            let is_noted = |&n: &u32| {
                notes.since(Cause::Expiry, &range(n, 50, 1_000), Revision(u64::from(n) + 1)).count() == 1
            };
            assert!((0..5_000).filter(is_noted).eq(depots()));
            assert_eq!(notes.expired_before(), TimeOfDay(51));
            assert!(crate::codec::encoded_len(&notes) < 5 << 20);
        }
    }
}
