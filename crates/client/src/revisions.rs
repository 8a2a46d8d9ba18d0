//! Lookups and writes of one key that deal in revisions and conditions.

use std::future::ready;

use bytes::Bytes;
use futures_util::FutureExt;
use rightlink_wire::{Condition, Conditional, Op, Outcome, Receipt, Revision, Seen, Write};

use crate::client::mismatch;
use crate::driver::Answer;
use crate::{Client, Error};

/// A key's value, with the revision of the write that stored it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub value: Bytes,
    pub revision: Revision,
}

/// The answer to an operation on one key that was [passed on](Client::pass_on).
#[derive(Clone, Debug, Default)]
pub struct KeyAnswer {
    /// What a lookup found.
    pub value: Option<Bytes>,
    /// That of the record which was found or written, if it was asked for.
    pub revision: Option<Revision>,
    /// Whether it was a write, and its condition held or it had none.
    pub is_written: bool,
    /// The step of an atomic write whose condition failed.
    pub unmet_step: Option<u16>,
    pub receipt: Option<Receipt>,
}

impl Client {
    /// Reads a record as [`Client::get`] does, together with its revision.
    pub async fn lookup(&self, key: impl Into<Bytes>) -> Result<Option<Entry>, Error> {
        match self.pass_on(Op::Lookup { key: key.into() }, Seen::default()).await? {
            KeyAnswer { value: Some(value), revision: Some(revision), .. } => Ok(Some(Entry { value, revision })),
            KeyAnswer { value: None, .. } => Ok(None),
            _ => Err(Error::Invalid {
                reason: "the answer has no revision, so a machine or a proxy runs a release that is no longer supported".into(),
            }),
        }
    }

    /// Stores a record as [`Client::put`] does, and returns its revision.
    pub async fn put_returning_revision(
        &self,
        key: impl Into<Bytes>,
        value: impl Into<Bytes>,
    ) -> Result<Option<Revision>, Error> {
        Ok(self.write_one(Conditional::new(key.into(), Some(value.into()), None)).await?.revision)
    }

    /// Stores the record only if the key meets `condition`, and returns its new revision. `None` says that the condition
    /// failed, and that nothing was changed. The test and the write are one step, however often the call is retried inside.
    pub async fn put_if(
        &self,
        key: impl Into<Bytes>,
        value: impl Into<Bytes>,
        condition: Condition,
    ) -> Result<Option<Revision>, Error> {
        match self.write_one(Conditional::new(key.into(), Some(value.into()), Some(condition))).await? {
            KeyAnswer { is_written: true, revision: None, .. } => {
                Err(Error::Unknown { reason: "the record was written, but its revision is forgotten".into() })
            }
            answer => Ok(answer.revision),
        }
    }

    /// Removes the record only if the key meets `condition`, and returns whether it did meet it.
    pub async fn delete_if(&self, key: impl Into<Bytes>, condition: Condition) -> Result<bool, Error> {
        let write =
            Conditional { key: key.into(), value: None, condition: Some(condition), wants_revision: false };
        Ok(self.write_one(write).await?.is_written)
    }

    async fn write_one(&self, write: Conditional) -> Result<KeyAnswer, Error> {
        self.pass_on(Op::Write { id: None, write: Write::Conditional(write) }, Seen::default()).await
    }

    /// Does a lookup, a put, a delete or an atomic write for somebody who keeps receipts, and has `seen` these. They are checked beside this
    /// client's own, and are not kept. The call begins at once, and not only when its future is polled.
    pub fn pass_on(&self, op: Op, seen: Seen) -> impl Future<Output = Result<KeyAnswer, Error>> + use<> {
        let kind = match &op {
            Op::Get { .. } | Op::Lookup { .. } => Some((false, false)),
            Op::Write { write: Write::Put { .. } | Write::Delete { .. }, .. } => Some((true, false)),
            Op::Write { write: Write::Conditional(write), .. } => Some((true, write.condition.is_some())),
            Op::Write { write: Write::Atomic(write), .. } => Some((true, write.has_condition())),
            _ => None,
        };
        let Some((writes, has_condition)) = kind else {
            let reason = "the operation is no lookup, put, delete or atomic write".into();
            return ready(Err(Error::Invalid { reason })).left_future();
        };
        self.call_presenting(op, seen)
            .map(move |answer| KeyAnswer::of(answer?, writes, has_condition))
            .right_future()
    }
}

impl KeyAnswer {
    fn of(answer: Answer, writes: bool, has_condition: bool) -> Result<KeyAnswer, Error> {
        let unmet_step = if let Outcome::Unmet(step) = answer.outcome { Some(step) } else { None };
        let (value, revision, is_written) = match answer.outcome {
            Outcome::Value(value) if !writes => (value, None, false),
            Outcome::Found { value, revision } if !writes => (Some(value), Some(revision), false),
            Outcome::Written if writes => (None, None, true),
            Outcome::Revised(revision) if writes => (None, Some(revision), true),
            Outcome::Kept | Outcome::Unmet(_) if has_condition => (None, None, false),
            _ => return Err(mismatch(writes)),
        };
        // A slice would keep the connection's whole read buffer alive for as long as the caller likes.
        let value = value.as_deref().map(Bytes::copy_from_slice);
        Ok(KeyAnswer { value, revision, is_written, unmet_step, receipt: answer.receipt })
    }
}
