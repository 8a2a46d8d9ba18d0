//! Where a group's records have gone, and why. A leaf knows only that it has lost some.
//!
//! A backup keeps what the cluster removes by itself, and drops what users delete. So each log entry that removes records notes
//! its keys and its revision here, under its cause. Handoffs carry the notes, and [the feed](crate::ops::records::removals) gives
//! a reader those that it has yet to see.
//!
//! The cluster does not know its readers, so notes go only to make room. Those of deletes are dropped, and the others are joined to
//! their neighbours. Either can make a backup keep a record, but never lose one.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Bound;

use rightlink_tree::{Fences, High, Key, Revision, first_bytes};
use serde::{Deserialize, Serialize};

use crate::{Retention, TimeOfDay};

/// Of each kind of delete, a group keeps at most so many notes that begin in one depot.
const NOTES_A_DEPOT: usize = 4096;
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
}

impl Cause {
    /// Returns how many bytes of notes a group keeps.
    fn room(self) -> usize {
        match self {
            Cause::RangeDelete | Cause::Expiry => 4 << 20,
            Cause::Delete | Cause::GiveUp => 256 << 10,
        }
    }
}

/// See the [module](self). It is empty before format 9.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RemovalNotes {
    by_cause: BTreeMap<Cause, Notes>,
    expired_before: TimeOfDay,
}

/// The notes that go along with some keys to their next home.
#[derive(Debug, Serialize, Deserialize)]
pub struct PassedNotes {
    notes: Vec<(Cause, Fences, Revision)>,
    expired_before: TimeOfDay,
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
    pub fn note(&mut self, cause: Cause, keys: &Fences, revision: Revision) {
        if cause == Cause::Expiry {
            self.expired_before = self.expired_before.max(Retention::date_above(keys));
        }
        self.raise(cause, keys, revision);
    }

    pub fn take_over(&mut self, passed: &PassedNotes) {
        self.expired_before = self.expired_before.max(passed.expired_before);
        passed.notes.iter().for_each(|(cause, keys, revision)| self.raise(*cause, keys, *revision));
    }

    fn raise(&mut self, cause: Cause, keys: &Fences, revision: Revision) {
        let notes = self.by_cause.entry(cause).or_default();
        notes.raise(keys, revision);
        if notes.added_bytes > (notes.kept_bytes / 8).max(32 << 10) {
            notes.trim(cause, cause.room());
        }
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
        if let Some((&cause, notes)) =
            self.by_cause.iter_mut().max_by_key(|(_, notes)| notes.kept_bytes + notes.added_bytes)
        {
            notes.trim(cause, notes.bytes() / 4 * 3);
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
        RemovalNotes { by_cause: self.by_cause.iter().map(totals).collect(), ..*self }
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
            for (range, revision) in notes.overlapping(keys).map(owned) {
                // An expiry goes whole, so that it replaces the receiver's last one of that depot.
                let range = if cause == Cause::Expiry { Some(range) } else { range.intersect(keys) };
                passed.extend(range.map(|range| (cause, range, revision)));
            }
        }
        PassedNotes { notes: passed, expired_before: self.expired_before }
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

    fn trim(&mut self, cause: Cause, room: usize) {
        match cause {
            Cause::RangeDelete | Cause::Delete => self.drop_oldest(room),
            Cause::Expiry | Cause::GiveUp => self.join_nearest(room),
        }
        (self.kept_bytes, self.added_bytes) = (self.bytes(), 0);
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

    /// Gives half of the `room` to the newest notes, and shares the rest evenly between the depots. So neither old notes nor
    /// a flood in other depots displace the latest of a depot.
    fn drop_oldest(&mut self, mut room: usize) {
        let mut notes =
            Vec::from_iter(self.by_low.iter().enumerate().map(|(place, (low, (high, revision)))| {
                (Reverse(*revision), place, first_bytes::<4>(low), bytes_of(low, high))
            }));
        notes.sort_unstable();
        let (mut by_depot, mut newer_bytes, mut claims) = (BTreeMap::new(), 0, Vec::new());
        for (_, place, depot, bytes) in notes {
            let (count, share) = by_depot.entry(depot).or_insert((0, 0));
            (*count, newer_bytes) = (*count + 1, newer_bytes + bytes);
            if *count <= NOTES_A_DEPOT {
                *share += if newer_bytes > room / 2 { bytes } else { 0 };
                claims.push((*share, place, bytes));
            }
        }
        claims.sort_by_key(|&(share, ..)| share);
        let mut stays = vec![false; self.by_low.len()];
        for (_, place, bytes) in claims {
            let Some(rest) = room.checked_sub(bytes) else { break };
            (stays[place], room) = (true, rest);
        }
        let dropped = self.by_low.keys().zip(stays).filter(|(_, stays)| !stays);
        for low in Vec::from_iter(dropped.map(|(low, _)| low.clone())) {
            self.remove(&low);
        }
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

    fn count_in(depot: u32, notes: &RemovalNotes) -> usize {
        let keys = Fences::new(&depot.to_be_bytes(), Some(&(depot + 1).to_be_bytes()));
        notes.within(Cause::RangeDelete, &keys).count()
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

    #[test]
    fn a_flood_in_any_number_of_depots_displaces_no_range_delete_of_another() {
        for depots in [1, 2, 3, 50, 5_000] {
            let mut notes = RemovalNotes::default();
            (1..=20).for_each(|n| notes.note(Cause::RangeDelete, &range(9_000, n, 1), Revision(n)));
            for n in 100..10_000 {
                notes.note(Cause::RangeDelete, &range(n as u32 % depots, n, 1_000), Revision(n));
            }
            assert_eq!(count_in(9_000, &notes), 20, "{depots} depots");
            assert!(crate::codec::encoded_len(&notes) < 5 << 20);
        }
    }

    #[test]
    fn old_range_deletes_go_before_the_latest_of_a_busy_depot() {
        let mut notes = RemovalNotes::default();
        (1..20_000).for_each(|n| notes.note(Cause::RangeDelete, &range(n as u32 % 400, n, 200), Revision(n)));
        (20_000..24_000).for_each(|n| notes.note(Cause::RangeDelete, &range(500, n, 200), Revision(n)));
        assert_eq!(count_in(500, &notes), 4_000);
        assert!(count_in(7, &notes) < 50);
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
