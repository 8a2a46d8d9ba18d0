//! Writes of several keys of one partition, which are made all together or not at all.

use bytes::Bytes;
use rightlink_wire::{Atomic, Condition, Op, Revision, Seen, Step, Write};

use crate::{Client, Error, KeyAnswer};

/// How an [atomic write](Client::atomic) ended.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum AtomicOutcome {
    /// Every step was made, and every record that was put has this revision.
    Written(Revision),
    /// This key did not meet its condition, so nothing was changed. Others may not have met theirs either.
    ConditionFailed { key: Bytes, condition: Condition },
}

impl Client {
    /// Makes up to 1,000 steps, for different keys of one partition of an atomic table. The tests of their conditions and all their
    /// changes are one step, however often the call is retried inside.
    pub async fn atomic(&self, steps: impl IntoIterator<Item = Step>) -> Result<AtomicOutcome, Error> {
        let atomic = Atomic::new(steps).map_err(Error::invalid)?;
        let write = Write::Atomic(Box::new(atomic.clone()));
        AtomicOutcome::of(&atomic, &self.pass_on(Op::Write { id: None, write }, Seen::default()).await?)
    }
}

impl AtomicOutcome {
    /// Reads the answer to a write that was [passed on](Client::pass_on).
    #[doc(hidden)]
    pub fn of(atomic: &Atomic, answer: &KeyAnswer) -> Result<AtomicOutcome, Error> {
        if answer.is_written {
            let forgotten =
                || Error::Unknown { reason: "the write was made, but its revision is forgotten".into() };
            return answer.revision.map(AtomicOutcome::Written).ok_or_else(forgotten);
        }
        let step = answer.unmet_step.and_then(|step| atomic.steps().nth(step.into()));
        let (key, condition) = step
            .and_then(|step| Some((step.key, step.condition?)))
            .ok_or_else(|| Error::unanswered("a condition failed, but which is forgotten"))?;
        Ok(AtomicOutcome::ConditionFailed { key: atomic.packed().slice_ref(key), condition })
    }
}
