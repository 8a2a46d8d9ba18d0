//! What a leader's commands may do to the records, from when they are proposed until they are applied.
//!
//! [Conditional writes](super::conditions) ask this in every poll, and tens of thousands of commands may be pending. So it is
//! kept from poll to poll, and each command is noted only once. Nothing is noted while no such write waits.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use rightlink_tree::{Fences, High, Key, Record};
use smallvec::SmallVec;

use super::expire::Expiry;
use crate::base::planted::planted;
use crate::ops::{Command, Offset, Proposals, WriteEffect, leaves_records_alone};

/// See the [module](self).
#[derive(Default)]
pub struct Unapplied {
    /// The commands from here on have yet to be noted.
    noted_until: Offset,
    /// The keys that may be given a record.
    taken: Marks,
    /// The keys that may lose their records.
    freed: Marks,
}

impl Unapplied {
    pub fn forget_applied(&mut self, proposals: &Proposals) {
        self.taken.forget_before(proposals.applied_until());
        self.freed.forget_before(proposals.applied_until());
    }

    /// Notes the commands that have been proposed since the last call.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn catch_up(&mut self, proposals: &Proposals) {
        for (at, command) in proposals.pending_commands_from(self.noted_until) {
            match command {
                Command::Logged(write) => self.note_effect(&write.effect, at),
                Command::Expire(Expiry::Range(keys)) | Command::Purge(keys) => self.freed.mark(keys, at),
                Command::Expire(Expiry::Keys(keys)) => {
                    keys.iter().for_each(|key| self.freed.mark(only(key), at))
                }
                Command::Revert(reversion) => self.taken.mark(reversion.keys, at),
                Command::Mend(mending) => self.note_changes(mending.changes.iter(), at),
                // These change no record of the keys that the group serves, or are read as logged writes.
                Command::Merge(..)
                | Command::LetGo(..)
                | Command::SealSegment(..)
                | leaves_records_alone!() => {}
            }
        }
        self.noted_until = proposals.accepted_until();
    }

    pub fn may_put(&self, keys: &Fences) -> bool {
        self.taken.last_overlapping(keys).is_some()
    }

    pub fn may_remove(&self, keys: &Fences) -> bool {
        self.freed.last_overlapping(keys).is_some()
    }

    fn note_effect(&mut self, effect: &WriteEffect<'_>, at: Offset) {
        match effect {
            WriteEffect::Fill { range, .. } => self.taken.mark((**range).clone(), at),
            WriteEffect::Clear(keys) => self.freed.mark((**keys).clone(), at),
            WriteEffect::ClearInPlace(step) => self.freed.mark(step.fences.clone(), at),
            WriteEffect::Atomic { .. } if planted!(ConditionIgnoresAtomic) => {}
            WriteEffect::Put { .. }
            | WriteEffect::Delete { .. }
            | WriteEffect::Atomic { .. }
            | WriteEffect::Keep { .. }
            | WriteEffect::Unmet { .. } => self.note_changes(effect.changes(), at),
        }
    }

    fn note_changes<'a>(&mut self, changes: impl Iterator<Item = Record<'a>>, at: Offset) {
        for change in changes {
            if change.value.is_some() { &mut self.taken } else { &mut self.freed }.mark(only(change.key), at);
        }
    }
}

/// Returns the range that has no key but this one.
pub fn only(key: &[u8]) -> Fences {
    Fences { low: key.into(), high: High::Key(Key::after(key)) }
}

/// Ranges of keys that do not overlap, each with the offset of the last command that concerns it.
#[derive(Default)]
struct Marks {
    by_low: BTreeMap<Key, (High, Offset)>,
    /// The low keys of the same ranges, in the order in which they are forgotten. Some have since been marked again.
    by_offset: BTreeMap<Offset, SmallVec<[Key; 1]>>,
}

impl Marks {
    /// No earlier mark may have a greater offset.
    fn mark(&mut self, keys: Fences, at: Offset) {
        if keys.is_empty() {
            return;
        }
        while let Some(low) = self.last_overlapping(&keys).cloned() {
            let (high, was) = self.by_low.remove(&low).expect("just found");
            Fences { low, high }.without(&keys).for_each(|part| self.insert(part, was));
        }
        self.insert(keys, at);
    }

    fn insert(&mut self, keys: Fences, at: Offset) {
        self.by_offset.entry(at).or_default().push(keys.low.clone());
        self.by_low.insert(keys.low, (keys.high, at));
    }

    fn forget_before(&mut self, offset: Offset) {
        while let Some(first) = self.by_offset.first_entry().filter(|first| *first.key() < offset) {
            for low in first.remove() {
                if let Entry::Occupied(mark) = self.by_low.entry(low)
                    && mark.get().1 < offset
                {
                    mark.remove();
                }
            }
        }
    }

    /// Returns the low key of the last range that overlaps `keys`.
    fn last_overlapping(&self, keys: &Fences) -> Option<&Key> {
        let (low, (high, _)) = match keys.high.key() {
            Some(end) => self.by_low.range::<Key, _>(..end).next_back()?,
            None => self.by_low.last_key_value()?,
        };
        high.is_above(&keys.low).then_some(low)
    }
}

#[test]
fn keys_are_marked_for_exactly_as_long_as_one_of_their_commands_is_unapplied() {
    let mut rng = fastrand::Rng::with_seed(1);
    let range = |rng: &mut fastrand::Rng| {
        let [low, high] = [(); 2].map(|()| (0..rng.usize(..4)).map(|_| rng.u8(..3)).collect::<Vec<_>>());
        if rng.bool() { only(&low) } else { Fences::new(&low, (rng.u8(..10) > 0).then_some(&high)) }
    };
    let (mut marks, mut pending, mut overlaps) = (Marks::default(), Vec::new(), 0);
    for step in 0..20_000u64 {
        // Several commands share an offset, as those of one entry do.
        let (keys, at) = (range(&mut rng), Offset(step / 2));
        marks.mark(keys.clone(), at);
        pending.push((keys, at));
        let applied_until = Offset(at.0.saturating_sub(rng.u64(..8)));
        marks.forget_before(applied_until);
        pending.retain(|(keys, at)| *at >= applied_until && !keys.is_empty());
        let asked = range(&mut rng);
        if !asked.is_empty() {
            let expected = pending.iter().any(|(keys, _)| keys.overlaps(&asked));
            assert_eq!(marks.last_overlapping(&asked).is_some(), expected, "{asked:?} at step {step}");
            overlaps += usize::from(expected);
        }
        assert!(marks.by_low.iter().all(|(low, (_, at))| marks.by_offset[at].contains(low)));
    }
    assert!((2000..14_000).contains(&overlaps), "{overlaps}");
    marks.forget_before(Offset(u64::MAX));
    assert!(marks.by_low.is_empty() && marks.by_offset.is_empty());
}
