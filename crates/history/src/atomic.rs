//! Atomic writes. Each is recorded as one operation for each of its keys, and three more rules tie those together:
//!
//! - Once any of its values has been read, all of its steps have been made, even if its outcome is unknown. So that read ends them.
//! - No write of a key that it checks has a revision between the one that it required and its own.
//! - One page of a scan shows all of it or none, so each partition of the [bank](crate::bank) in a page adds up to zero.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use bytes::Bytes;
use foldhash::quality::FixedState;
use rightlink_tree::Fences;
use rightlink_wire::{
    Action as StepAction, Atomic, Condition, Conditional, Op, Outcome, Revision, Write, partition_of,
};

use crate::record::{Action, Digest, KeyId, OperationId, Status};
use crate::{Ending, History, Timing, Violation, ViolationKind};

/// What is known of the keys of atomic tables.
#[derive(Default)]
pub(crate) struct Atomics {
    /// When each value had first been read.
    read_by: HashMap<(u32, u64), u64, FixedState>,
    /// The operations of the atomic write that put each value.
    put_by: HashMap<(u32, u64), Range<usize>, FixedState>,
    /// What each revision of a key is known to have been.
    versions: BTreeMap<(u32, Revision), Option<Digest>>,
    /// The keys that were checked, each with the revision that was required and that of the write.
    checks: Vec<(KeyId, Revision, Revision, Timing)>,
    /// The partitions that did not add up, and when that was seen.
    pub unbalanced: Vec<(Fences, Timing)>,
}

impl History {
    pub(crate) fn record_atomic(&mut self, timing: Timing, atomic: &Atomic, ending: Ending<'_>) {
        let first = self.len();
        for (position, step) in (0..).zip(atomic.steps()) {
            let ending = match ending {
                Ending::Ok(Outcome::Unmet(unmet)) if *unmet == position => Ending::Ok(&Outcome::Kept),
                Ending::Ok(Outcome::Unmet(_) | Outcome::Kept) => Ending::Refused,
                other => other,
            };
            let key = Bytes::copy_from_slice(step.key);
            match (step.action, step.condition, ending) {
                (StepAction::Put(_) | StepAction::Delete, ..) | (.., Ending::Ok(Outcome::Kept)) => {
                    let write =
                        Conditional::new(key, step.value().map(Bytes::copy_from_slice), step.condition);
                    self.record(timing, &Op::Write { id: None, write: Write::Conditional(write) }, ending);
                }
                (_, Some(Condition::Absent), Ending::Ok(_)) => {
                    self.record(timing, &Op::Get { key }, Ending::Ok(&Outcome::Value(None)))
                }
                (_, Some(Condition::Revision(required)), Ending::Ok(outcome)) => {
                    let key = self.intern(&key);
                    if let Some(&value) = self.atomics.versions.get(&(key.0, required)) {
                        self.push(timing, Status::Ok, Action::Get { key, value });
                    }
                    if let Outcome::Revised(revision) = outcome {
                        self.atomics.checks.push((key, required, *revision, timing));
                    }
                }
                _ => {}
            }
        }
        let steps = first..self.len();
        for position in steps.clone() {
            let Action::Put { key, value } = self.operations[position].action else { continue };
            self.atomics.put_by.insert((key.0, value.0), steps.clone());
            if let Some(&read_by) = self.atomics.read_by.get(&(key.0, value.0)) {
                self.end_by(steps.clone(), read_by);
            }
        }
    }

    /// Takes note of an operation that has just been recorded, and of the `revision` in its answer.
    pub(crate) fn relate_to_atomics(&mut self, id: OperationId, revision: Option<Revision>) {
        let operation = self.operation(id);
        let (completed, is_atomic) =
            (operation.timing.completed, |key| partition_of(self.key(key)).is_some());
        let (version, read) = match operation.action {
            Action::Put { key, value } if is_atomic(key) => (Some((key, Some(value))), Vec::new()),
            Action::Delete { key } if is_atomic(key) => (Some((key, None)), Vec::new()),
            Action::Get { key, value: Some(value) } if is_atomic(key) => {
                (Some((key, Some(value))), vec![(key, value)])
            }
            Action::Scan(ref page) => (
                None,
                self.rows(page)
                    .iter()
                    .filter(|row| is_atomic(row.key))
                    .map(|row| (row.key, row.value))
                    .collect(),
            ),
            _ => return,
        };
        if let (Some((key, value)), Some(revision)) = (version, revision) {
            self.atomics.versions.insert((key.0, revision), value);
        }
        for (key, value) in read {
            let read_by = self.atomics.read_by.entry((key.0, value.0)).or_insert(completed);
            *read_by = completed.min(*read_by);
            if let Some(steps) = self.atomics.put_by.get(&(key.0, value.0)) {
                self.end_by(steps.clone(), completed);
            }
        }
    }

    /// A read of a write that was refused, or had yet to begin, is left to the check of its key.
    fn end_by(&mut self, steps: Range<usize>, time: u64) {
        for step in self.operations[steps].iter_mut().filter(|step| step.timing.invoked <= time) {
            match step.status {
                Status::Ok => step.timing.completed = step.timing.completed.min(time),
                Status::Unknown => (step.status, step.timing.completed) = (Status::Ok, time),
                Status::Refused => {}
            }
        }
    }

    pub(crate) fn check_atomics(&self) -> Result<(), Violation> {
        let violation = |kind, key: &[u8], evidence| {
            Err(Violation { kind, key: Some(key.into()), evidence: vec![evidence] })
        };
        for &(key, required, own, timing) in &self.atomics.checks {
            let next =
                self.atomics.versions.range((key.0, required.next())..=(key.0, Revision(u64::MAX))).next();
            if let Some(((_, between), _)) = next.filter(|((_, next), _)| *next < own) {
                let evidence = format!("{timing:?} checked revision {required} at {own}, after {between}");
                return violation(ViolationKind::ConditionIgnored, self.key(key), evidence);
            }
        }
        for (partition, timing) in &self.atomics.unbalanced {
            if !self.may_have_lost_some(partition, timing.completed) {
                return violation(ViolationKind::PartOfAtomic, &partition.low, format!("{timing:?}"));
            }
        }
        Ok(())
    }

    /// Whether a range delete or an accepted loss may have taken some of these keys by that time.
    fn may_have_lost_some(&self, keys: &Fences, time: u64) -> bool {
        let is_cleared = self.operations().any(|(_, operation)| match operation.action {
            Action::Clear { from, to, .. } if operation.timing.invoked <= time => {
                Fences::new(self.key(from), to.map(|to| self.key(to))).overlaps(keys)
            }
            _ => false,
        });
        is_cleared || self.losses.iter().any(|loss| loss.has_befallen(keys, time))
    }
}
