//! Writes of several keys of one partition, which are made all together or not at all.

use bytes::Bytes;
use rightlink_wire::{Atomic, Condition, Op, Revision, Seen, Step, Write, split_table};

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
        match self.pass_on(Op::Write { id: None, write }, Seen::default()).await? {
            KeyAnswer { revision: Some(revision), .. } => Ok(AtomicOutcome::Written(revision)),
            KeyAnswer { is_written: true, .. } => {
                Err(Error::Unknown { reason: "the write was made, but its revision is forgotten".into() })
            }
            KeyAnswer { unmet_step, .. } => {
                let step = unmet_step.and_then(|step| atomic.steps().nth(step.into()));
                let failed = step.and_then(|step| Some((split_table(step.key).1, step.condition?)));
                let (key, condition) =
                    failed.ok_or_else(|| Error::unanswered("a condition failed, but which is forgotten"))?;
                Ok(AtomicOutcome::ConditionFailed { key: Bytes::copy_from_slice(key), condition })
            }
        }
    }
}
