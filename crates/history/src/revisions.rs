//! Checks the revisions of one key, and the conditions of its writes.
//!
//! Revisions put the writes that have them in order, so no search is needed. Each rule is one that every linearizable history
//! keeps. Together they are not complete: a write whose revision nobody saw is placed only by its times.

use std::collections::BTreeMap;
use std::fmt;

use rightlink_wire::{Condition, Op, Outcome, Revision, Write};

use crate::record::{Digest, KeyId, Status};
use crate::register::{Access, Effect};
use crate::{Ending, History, Violation, ViolationKind};

/// What an operation has to do with revisions.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Note {
    /// That of the record which it found, or of the write which it made.
    pub revision: Option<Revision>,
    condition: Option<Condition>,
    pub is_unmet: bool,
}

impl Note {
    /// Returns `None` for an operation that has neither a revision nor a condition.
    pub fn of(op: &Op, ending: Ending<'_>) -> Option<Note> {
        let condition =
            if let Op::Write { write: Write::Conditional(write), .. } = op { write.condition } else { None };
        let revision = match ending {
            Ending::Ok(Outcome::Found { revision, .. } | Outcome::Revised(revision)) => Some(*revision),
            _ => None,
        };
        let is_unmet = condition.is_some() && matches!(ending, Ending::Ok(Outcome::Kept));
        Some(Note { revision, condition, is_unmet }).filter(|note| *note != Note::default())
    }
}

impl fmt::Display for Note {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.condition.iter().try_for_each(|condition| write!(f, ", if {condition:?}"))?;
        self.revision.iter().try_for_each(|revision| write!(f, ", revision {revision}"))?;
        f.write_str(if self.is_unmet { ", which failed" } else { "" })
    }
}

/// An access, with the revision that its own answer or another's gives to its value.
#[derive(Clone, Copy)]
struct Event {
    access: Access,
    revision: Option<Revision>,
    condition: Option<Condition>,
}

/// A broken rule, and the accesses that show it.
type Finding = (ViolationKind, Vec<Access>);

/// Checks the key, and adds to its `accesses` the read that each condition which held stands for.
pub(crate) fn check(history: &History, key: KeyId, accesses: &mut Vec<Access>) -> Result<(), Violation> {
    let noted: Vec<_> = accesses
        .iter()
        .filter_map(|&access| Some((access, *history.notes.get(&access.operation)?)))
        .collect();
    if noted.is_empty() {
        return Ok(());
    }
    let violation = |(kind, evidence): Finding| Violation::of_key(history, key, kind, evidence);
    let told: Vec<_> = noted.iter().filter_map(|(access, note)| Some((*access, note.revision?))).collect();
    check_order(&told).map_err(violation)?;
    // A loss gives an old value a new revision, so only that much can be demanded.
    if history.losses_of(history.key(key)).next().is_some() {
        return Ok(());
    }
    let mut of_value = BTreeMap::<Digest, (Access, Revision)>::new();
    for &(access, revision) in &told {
        if let Some((other, known)) =
            access.value().and_then(|value| of_value.insert(value, (access, revision)))
            && known != revision
        {
            return Err(violation((ViolationKind::RevisionReused, vec![other, access])));
        }
    }
    let event = |access: Access| {
        let Note { revision, condition, .. } =
            history.notes.get(&access.operation).copied().unwrap_or_default();
        Event { access, condition, revision: revision.or_else(|| Some(of_value.get(&access.value()?)?.1)) }
    };
    let events: Vec<_> =
        accesses.iter().copied().filter(|access| access.status != Status::Refused).map(event).collect();
    for (mut access, note) in noted {
        let Some(condition) = note.condition else { continue };
        if note.is_unmet {
            access.interval.end = history.operation(access.operation).timing.completed.saturating_mul(2) | 1;
            check_unmet(Event { access, revision: None, condition: None }, condition, &events)
                .map_err(violation)?;
        } else if event(access).is_certain() {
            let read = check_met(event(access), condition, &events).map_err(violation)?;
            accesses.extend(
                read.filter(|_| access.status == Status::Ok).map(|effect| Access { effect, ..access }),
            );
        }
    }
    Ok(())
}

/// Checks that a revision names one write, and that none comes after a greater one.
fn check_order(told: &[(Access, Revision)]) -> Result<(), Finding> {
    for &(first, earlier) in told {
        for &(second, later) in told.iter().filter(|(second, _)| second.operation != first.operation) {
            if earlier == later
                && (first.value() != second.value() || (is_write(&first) && is_write(&second)))
            {
                return Err((ViolationKind::RevisionReused, vec![first, second]));
            }
            if later < earlier && first.interval.end < second.interval.start {
                return Err((ViolationKind::RevisionsOutOfOrder, vec![first, second]));
            }
        }
    }
    Ok(())
}

/// Checks a write that was made, and returns what it must have found.
fn check_met(write: Event, condition: Condition, events: &[Event]) -> Result<Option<Effect>, Finding> {
    let mut earlier = events.iter().filter(|event| event.is_certain() && event.precedes(&write));
    let ignored = |others: &[&Event]| {
        (
            ViolationKind::ConditionIgnored,
            others.iter().map(|event| event.access).chain([write.access]).collect(),
        )
    };
    match condition {
        Condition::Revision(required) => {
            if write.revision.is_some_and(|own| own <= required) {
                return Err(ignored(&[]));
            }
            if let Some(between) = earlier.find(|event| event.revision > Some(required)) {
                return Err(ignored(&[between]));
            }
            let named = events.iter().find(|event| event.revision == Some(required));
            named
                .map(|named| named.access.value().map(Effect::Found).ok_or_else(|| ignored(&[named])))
                .transpose()
        }
        Condition::Absent => {
            let values: Vec<_> = earlier.filter(|event| event.access.value().is_some()).collect();
            let may_be_last = |delete: &Event| {
                delete.access.effect == Effect::Delete
                    && delete.access.operation != write.access.operation
                    && !write.precedes(delete)
                    && !values.iter().rev().any(|value| delete.precedes(value))
            };
            match values.iter().max_by_key(|value| (value.revision, value.access.interval.start)) {
                Some(latest) if !events.iter().any(may_be_last) => Err(ignored(&[latest])),
                _ => Ok(Some(Effect::Missed)),
            }
        }
        Condition::AddsOnly => Ok(None),
    }
}

/// Checks that the key may have been in a state that explains why a write was not made.
fn check_unmet(write: Event, condition: Condition, events: &[Event]) -> Result<(), Finding> {
    let meets = |event: &Event| match condition {
        Condition::Revision(required) => event.revision == Some(required) && event.access.value().is_some(),
        Condition::Absent | Condition::AddsOnly => event.access.value().is_none(),
    };
    let certain = || events.iter().filter(|event| event.is_certain());
    let before: Vec<_> = certain().filter(|event| event.precedes(&write)).collect();
    let after: Vec<_> = certain().filter(|event| write.precedes(event)).collect();
    let may_be_current = |other: &Event| {
        let differs = |event: &Event| event.access.value() != other.access.value();
        // A delete that requires an absent key leaves the state that something else has made.
        (other.access.effect, other.condition) != (Effect::Delete, Some(Condition::Absent))
            && !write.precedes(other)
            && !before.iter().rev().any(|event| other.precedes(event) && differs(event))
            && !after.iter().any(|event| event.precedes(other))
    };
    let may_be_unwritten = matches!(condition, Condition::Revision(_))
        && before.iter().all(|event| event.access.value().is_none());
    if may_be_unwritten
        || events.iter().any(|other| is_write(&other.access) && !meets(other) && may_be_current(other))
    {
        return Ok(());
    }
    let latest = before.iter().map(|event| event.access).max_by_key(|access| access.interval.start);
    Err((ViolationKind::ConditionFailedWrongly, latest.into_iter().chain([write.access]).collect()))
}

fn is_write(access: &Access) -> bool {
    matches!(access.effect, Effect::Put(_) | Effect::Delete)
}

impl Event {
    /// Whether it took effect: it was answered, or somebody saw its value.
    fn is_certain(&self) -> bool {
        self.access.status == Status::Ok || (self.access.status == Status::Unknown && self.revision.is_some())
    }

    /// Whether it took effect before `other`, if both did.
    fn precedes(&self, other: &Event) -> bool {
        // A write that requires a revision comes directly after it, and so before any other that is greater.
        let is_next = |required| self.revision.is_none() && other.revision > Some(required);
        matches!(self.condition, Some(Condition::Revision(required)) if is_next(required))
            || self.access.interval.end < other.access.interval.start
            || self.revision.zip(other.revision).is_some_and(|(own, others)| own < others)
    }
}
