//! The notes of one cause: ranges of keys with a revision each, which can be made to fit into less room.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;

use rightlink_tree::{Fences, High, Key, Revision};
use rightlink_wire::series_from;
use serde::{Deserialize, Serialize};

/// The last revision at which one cause may have removed each key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Notes {
    /// The ranges do not overlap.
    pub by_low: BTreeMap<Key, (High, Revision)>,
    /// The size of the notes when they were last trimmed, and of those that have come since.
    pub kept_bytes: usize,
    pub added_bytes: usize,
    /// Where notes have changed since the last checkpoint, and whether that has a row there.
    #[serde(skip)]
    pub unsaved: BTreeMap<Key, bool>,
}

impl Notes {
    pub fn overlapping<'a>(
        &'a self,
        keys: &'a Fences,
    ) -> impl Iterator<Item = (&'a Key, &'a (High, Revision))> {
        let first = self.by_low.range::<Key, _>(..=&keys.low).next_back();
        let later = self.by_low.range::<Key, _>((Bound::Excluded(&keys.low), Bound::Unbounded));
        let all = first.filter(|(_, (high, _))| high.is_above(&keys.low)).into_iter().chain(later);
        all.take_while(|(low, _)| keys.high.is_above(low))
    }

    pub fn since<'a>(
        &'a self,
        keys: &'a Fences,
        least: Revision,
    ) -> impl Iterator<Item = (Fences, Revision)> {
        let recent = self.overlapping(keys).filter(move |(_, (_, revision))| *revision >= least);
        recent.map(owned).filter_map(|(range, revision)| Some((range.intersect(keys)?, revision)))
    }

    /// Gives this revision to those of `keys` that have no greater one.
    pub fn raise(&mut self, keys: &Fences, revision: Revision) {
        // Most deletes are of a key that has no note, and one search shows that.
        let end = keys.high.key().map_or(Bound::Unbounded, Bound::Excluded);
        let last = self.by_low.range::<Key, _>((Bound::Unbounded, end)).next_back();
        if last.is_none_or(|(_, (high, _))| !high.is_above(&keys.low)) {
            return self.insert(keys.clone(), revision);
        }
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
        self.mark_removed(low);
        self.by_low.remove(low).expect("a note begins there")
    }

    fn mark_removed(&mut self, low: &Key) {
        match self.unsaved.entry(low.clone()) {
            Entry::Occupied(has_row) if !has_row.get() => _ = has_row.remove(),
            entry => _ = entry.or_insert(true),
        }
    }

    pub fn clear(&mut self, keys: &Fences) {
        for (old, was) in Vec::from_iter(self.overlapping(keys).map(owned)) {
            self.remove(&old.low);
            old.without(keys).for_each(|part| self.insert(part, was));
        }
    }

    pub fn bytes(&self) -> usize {
        self.by_low.iter().map(|(low, (high, _))| bytes_of(low, high)).sum()
    }

    /// Joins neighbours until the notes fit into `room`, the oldest first. It covers a depot that had no note only as a last resort.
    pub fn join_nearest(&mut self, room: usize) {
        let Some(mut excess) = self.bytes().checked_sub(room) else { return };
        let pairs = self.by_low.values().zip(self.by_low.iter().skip(1));
        let mut gaps = Vec::from_iter(pairs.filter_map(|((end, left), (low, (_, right)))| {
            Some((series_from(low) - series_from(end.key()?), *left.max(right), low.clone()))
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
    ///
    /// If it `is_rationed`, only half the room goes to the newest notes, and the depots share the rest. `49cb1986` does the same, and
    /// may come to serve these notes, without a word of what they lack.
    pub fn drop_oldest(
        &mut self,
        room: impl Fn(usize) -> usize,
        is_rationed: bool,
        is_lost: impl Fn(&Fences) -> bool,
    ) -> Vec<(Fences, Revision)> {
        let bytes = self.bytes();
        if bytes <= room(bytes) {
            return Vec::new();
        }
        let (mut classes, mut is_dropped) = ([Vec::new(), Vec::new()], vec![false; self.by_low.len()]);
        for (position, (keys, revision)) in self.by_low.iter().map(owned).enumerate() {
            let (bytes, series) = (bytes_of(&keys.low, &keys.high), series_from(&keys.low));
            classes[usize::from(is_lost(&keys))].push(Candidate { position, revision, bytes, series });
        }
        for mut notes in classes {
            notes.sort_unstable_by_key(|note| (note.revision, note.position));
            let mut left: usize = notes.iter().map(|note| note.bytes).sum();
            let room = room(left);
            if is_rationed {
                notes = by_share_of_depot(notes, room / 2);
            }
            for note in notes {
                is_dropped[note.position] = left > room;
                left -= note.bytes;
            }
        }
        let (mut is_dropped, mut dropped) = (is_dropped.into_iter(), Vec::new());
        self.by_low.retain(|low, note| {
            let goes = is_dropped.next() == Some(true);
            dropped.extend(goes.then(|| owned((low, note))));
            !goes
        });
        dropped.iter().for_each(|(keys, _)| self.mark_removed(&keys.low));
        dropped
    }
}

/// A note that may be dropped. Sorting these touches no key.
struct Candidate {
    position: usize,
    revision: Revision,
    bytes: usize,
    series: u64,
}

/// Reorders notes, which are the oldest first, by how many bytes of newer ones their depots have, the most first. The newest notes of
/// all do not count, up to `free_bytes`.
fn by_share_of_depot(notes: Vec<Candidate>, free_bytes: usize) -> Vec<Candidate> {
    let (mut shares, mut newer_bytes) = (BTreeMap::new(), 0);
    let mut ranked = Vec::from_iter(notes.into_iter().rev().map(|note| {
        let share = shares.entry(note.series).or_insert(0);
        newer_bytes += note.bytes;
        *share += if newer_bytes > free_bytes { note.bytes } else { 0 };
        (*share, note)
    }));
    ranked.sort_by_key(|&(share, _)| share);
    ranked.into_iter().rev().map(|(_, note)| note).collect()
}

pub fn owned((low, (high, revision)): (&Key, &(High, Revision))) -> (Fences, Revision) {
    (Fences { low: low.clone(), high: high.clone() }, *revision)
}

/// Returns about the encoded size of a note.
pub fn bytes_of(low: &Key, high: &High) -> usize {
    low.len() + high.key().map_or(0, |high| high.len()) + 12
}
