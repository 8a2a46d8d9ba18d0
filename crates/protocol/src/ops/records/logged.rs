//! The one command that every client's write is logged as.
//!
//! It says who sent the write, and what the leader has decided that it does. A condition is for the leader to evaluate, since
//! a replica applies its log without reading its disk. Applying the command only tells a new write from a retry (Rule 8), which
//! is answered with the [`Ending`] of the attempt that was applied.

use bytes::Bytes;
use rightlink_tree::{Fences, Record};
use rightlink_wire::{Conditional, Explanation, FailureKind, Op, Outcome, Reason, Step, Write, words};
use serde::{Deserialize, Serialize};

use super::clear_in_place::ClearInPlace;
use super::{atomic, clear, digest, fill, write};
use crate::base::planted::planted;
use crate::message::query::{Ask, Query};
use crate::ops::{Applied, Command};
use crate::state::{Attempt, Ending, GroupState, Verdict, WriteDigest};
use crate::{Format, Index, Limits, Moment};

#[derive(Debug, Serialize, Deserialize)]
pub struct LoggedWrite<'a> {
    pub attempt: Attempt,
    #[serde(borrow)]
    pub effect: WriteEffect<'a>,
    /// The effect rests on a condition. Unless this entry is committed, a retry may have been told that the condition failed.
    #[serde(skip)]
    pub is_conditional: bool,
    /// Only a write that was logged as [`Command::Proxied`] has one.
    #[serde(skip)]
    pub digest: Option<WriteDigest>,
}

/// What a write does, unless it is a retry.
#[derive(Debug, Serialize, Deserialize)]
pub enum WriteEffect<'a> {
    Put {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
    Delete {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
    },
    /// Uses up the id and changes no record, as when the write's condition does not hold at this place in the log.
    Keep {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
    },
    Clear(Box<Fences>),
    ClearInPlace(Box<ClearInPlace>),
    /// Stores packed rows in a range that the leader has found vacant.
    Fill {
        range: Box<Fences>,
        #[serde(with = "serde_bytes")]
        rows: &'a [u8],
    },
    /// Makes the packed steps of an atomic write, whose keys span the range. It needs format 10.
    Atomic {
        range: Box<Fences>,
        #[serde(with = "serde_bytes")]
        steps: &'a [u8],
    },
    /// A `Keep` for an atomic write, with the step whose condition does not hold. It needs format 10.
    Unmet {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        step: u16,
    },
}

/// Returns what a group logs of the origin of the write in `query`.
#[inline]
pub fn attempt_of(query: &Query) -> Attempt {
    let id = query.write_id().expect("the machine that took the write gave it an id");
    let wants_revision = matches!(&query.ask, Ask::Op(Op::Write { write, .. }) if write.wants_revision());
    Attempt { id, via: Some(query.asker.via()), wants_revision }
}

/// Returns the command with which a group of this format gives the write in `query` this effect.
#[inline]
pub fn command<'a>(query: &Query, effect: WriteEffect<'a>, format: Format) -> Command<'a> {
    // Format 9 digests this mark, and gives a fill none.
    let is_conditional =
        !matches!(effect, WriteEffect::Keep { .. } | WriteEffect::Unmet { .. } | WriteEffect::Fill { .. })
            && matches!(&query.ask, Ask::Op(Op::Write { write, .. }) if write.is_conditional());
    let write = LoggedWrite { attempt: attempt_of(query), effect, is_conditional, digest: None };
    if write.attempt.is_proxied() && format >= Format::V10 {
        Command::Proxied(write, is_conditional, digest::of_request(query))
    } else if is_conditional {
        Command::Conditional(write)
    } else {
        Command::Logged(write)
    }
}

/// Turns any write into the [`Command::Logged`] that has the same effect, and leaves any other command as it is.
#[inline]
pub fn normalize(command: Command<'_>) -> Command<'_> {
    let is_conditional = matches!(command, Command::PutIfAbsent { value: Some(_), .. });
    let (id, effect) = match command {
        Command::Conditional(write) => return Command::Logged(LoggedWrite { is_conditional: true, ..write }),
        Command::Proxied(write, is_conditional, digest) => {
            return Command::Logged(LoggedWrite { is_conditional, digest: Some(digest), ..write });
        }
        Command::Write { id, key, value: Some(value) }
        | Command::PutIfAbsent { id, key, value: Some(value) } => (id, WriteEffect::Put { key, value }),
        Command::Write { id, key, value: None } => (id, WriteEffect::Delete { key }),
        Command::PutIfAbsent { id, key, value: None } => (id, WriteEffect::Keep { key }),
        Command::Clear { id, fences } => (id, WriteEffect::Clear(fences.into())),
        Command::ClearInPlace(id, step) => (id, WriteEffect::ClearInPlace(step.into())),
        other => return other,
    };
    Command::Logged(LoggedWrite { attempt: Attempt::new(id, None), effect, is_conditional, digest: None })
}

impl LoggedWrite<'_> {
    /// Whether its author may have been told that it failed, unless this entry is committed.
    #[inline]
    pub fn may_have_failed(&self) -> bool {
        self.is_conditional || matches!(self.effect, WriteEffect::Fill { .. })
    }

    #[inline]
    pub fn apply(&self, at: Index, state: &mut GroupState, limits: &Limits) -> Applied {
        let needs_digest = digest::is_needed(self, &state.ledger.sessions);
        let applied = self.take_effect(at, state, limits);
        if needs_digest && let Applied::Done(outcome) = &applied {
            digest::note(self, outcome, state);
        }
        applied
    }

    #[inline]
    fn take_effect(&self, at: Index, state: &mut GroupState, limits: &Limits) -> Applied {
        let attempt = &self.attempt;
        match &self.effect {
            WriteEffect::Put { key, value } => {
                write::apply(attempt, key, Some(Record::new(key, Some(value))), at, state)
            }
            WriteEffect::Delete { key } => {
                write::apply(attempt, key, Some(Record::new(key, None)), at, state)
            }
            WriteEffect::Keep { key } => write::apply(attempt, key, None, at, state),
            WriteEffect::Clear(fences) => clear::apply(attempt, fences, at, state, limits),
            WriteEffect::ClearInPlace(step) => step.apply(attempt, at, state),
            WriteEffect::Fill { range, rows } => fill::apply(attempt, range, rows, at, state),
            WriteEffect::Atomic { range, steps } => atomic::apply(attempt, range, steps, at, state),
            WriteEffect::Unmet { key, step } => atomic::decline(attempt, key, *step, state),
        }
    }
}

/// The keys that a write may change.
pub enum Target<'a> {
    Key(&'a [u8]),
    Range(&'a Fences),
}

impl<'a> WriteEffect<'a> {
    /// Returns what the write does if its condition holds. A step of a range delete also has [another form](ClearInPlace).
    #[inline]
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn of(write: &Write) -> WriteEffect<'_> {
        match write {
            Write::Put { key, value }
            | Write::PutIfAbsent { key, value }
            | Write::Conditional(Conditional { key, value: Some(value), .. }) => {
                WriteEffect::Put { key, value }
            }
            Write::Delete { key } | Write::Conditional(Conditional { key, value: None, .. }) => {
                WriteEffect::Delete { key }
            }
            Write::Reserve { key } => WriteEffect::Keep { key },
            Write::Clear { from, to } => WriteEffect::Clear(Fences::new(from, to.as_deref()).into()),
            Write::Fill(fill) => WriteEffect::Fill { range: fill.range().into(), rows: fill.rows().packed() },
            Write::Atomic(atomic) => {
                WriteEffect::Atomic { range: atomic.range().into(), steps: atomic.packed() }
            }
        }
    }

    /// Returns the records and the deletions that it makes with one revision. A write of a range has none.
    #[inline]
    pub fn changes(&self) -> impl Iterator<Item = Record<'a>> + use<'a> {
        let (one, steps) = match *self {
            WriteEffect::Put { key, value } => (Some(Record::new(key, Some(value))), &[][..]),
            WriteEffect::Delete { key } => (Some(Record::new(key, None)), &[][..]),
            WriteEffect::Atomic { steps, .. } => (None, steps),
            WriteEffect::Keep { .. }
            | WriteEffect::Unmet { .. }
            | WriteEffect::Clear(_)
            | WriteEffect::ClearInPlace(_)
            | WriteEffect::Fill { .. } => (None, &[][..]),
        };
        one.into_iter().chain(Step::all_in(steps).filter_map(Step::change))
    }

    #[inline]
    pub fn target(&self) -> Target<'_> {
        match self {
            WriteEffect::Put { key, .. }
            | WriteEffect::Delete { key }
            | WriteEffect::Keep { key }
            | WriteEffect::Unmet { key, .. } => Target::Key(key),
            WriteEffect::Clear(fences)
            | WriteEffect::Fill { range: fences, .. }
            | WriteEffect::Atomic { range: fences, .. } => Target::Range(fences),
            WriteEffect::ClearInPlace(step) => Target::Range(&step.fences),
        }
    }
}

/// Returns the answer to an attempt that was given this verdict, and that has this `ending` if it is new.
#[inline]
pub fn answer(
    attempt: &Attempt,
    key: &[u8],
    verdict: Verdict,
    ending: Ending,
    state: &mut GroupState,
) -> Applied {
    let is_step = |ending: &Ending| matches!(ending, Ending::Cleared(_));
    let forgotten = |reason: Explanation| Applied::Done(Outcome::failed(FailureKind::Forgotten, reason));
    let is_hearsay = matches!(&verdict, Verdict::AlreadyApplied(first) if state.ledger.sessions.is_hearsay(attempt, key, first));
    let ending = match verdict {
        Verdict::New => ending,
        Verdict::AlreadyApplied(_) if planted!(RetryIsJudgedAfresh) => ending,
        // The client goes on from the cursor under a new id, so any but the first attempt's would have it remove
        // some keys twice, or skip them.
        Verdict::AlreadyApplied(first) if is_step(&first) != is_step(&ending) => {
            return forgotten("the step was applied, but how far it got is forgotten".into());
        }
        Verdict::AlreadyApplied(first) => {
            let moved = state.ledger.sessions.is_inherited(&attempt.id, key);
            state.nodes.note(if moved { Moment::RetryAcrossMove } else { Moment::RetryAbsorbed });
            first
        }
        Verdict::TooOld => {
            state.nodes.note(Moment::WriteTooOld);
            return forgotten(Reason::IdTooOld.saying(words::ID_TOO_OLD));
        }
        Verdict::Doubtful => {
            return forgotten(
                "a revoked proxy may have used the write's id. It cannot have used that of a write which begins a \
                 minute after the revocation".into(),
            );
        }
    };
    let outcome = match ending {
        Ending::Revised(revision) if attempt.wants_revision => Outcome::Revised(revision),
        Ending::Written | Ending::Revised(_) => Outcome::Written,
        Ending::Kept => Outcome::Kept,
        Ending::Unmet(step) => Outcome::Unmet(step),
        Ending::Cleared(cursor) => {
            Outcome::Cleared { cursor: cursor.map(|key| Bytes::copy_from_slice(&key)) }
        }
    };
    if is_hearsay { Applied::Hearsay(outcome) } else { Applied::Done(outcome) }
}
