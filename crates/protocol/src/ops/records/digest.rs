//! A group's own evidence of which write came through a proxy under an id.
//!
//! The records show a write only until its key is written again, which may be before its [retry](super::hearsay) arrives. So its
//! session keeps a digest of the request until the client has settled it. That covers the write's [`Nonce`], which no proxy can
//! foresee. A retry with the same digest therefore shows that its author had sent this very write, and gets the first outcome.
//!
//! A group of format 9 digests the effect of a write that was made, and no nonce. It believes that of any attempt but the first.

use std::borrow::Cow;

use rightlink_tree::Fences;
use rightlink_wire::{Nonce, Outcome, Write};
use ring::digest::{SHA256, digest};
use serde::Serialize;

use super::logged::{self, LoggedWrite, Target, WriteEffect};
use crate::base::depots::bound_as_key;
use crate::message::query::Query;
use crate::ops::Command;
use crate::state::{GroupState, Sessions, WriteDigest};
use crate::{Format, codec};

/// Whether a write that is about to be applied is a new one from a proxy.
#[inline]
pub fn is_needed(write: &LoggedWrite<'_>, sessions: &Sessions) -> bool {
    write.attempt.is_proxied() && !sessions.may_have_applied(&write.attempt.id, &whole_key(&write.effect))
}

/// Returns the digest that a leader logs with the write in `query`.
pub fn of_request(query: &Query) -> WriteDigest {
    let (id, write) = query.write_id().zip(query.ask.write()).expect("only writes with ids are logged");
    // An add-only proxy's writes are all conditional, so they cannot pass for those of a client that may replace a record.
    hash(&(query.asker.nonce(), id.stamp, write.condition(), WriteEffect::of(write)))
}

/// Remembers a new write that has just been applied.
pub fn note(write: &LoggedWrite<'_>, outcome: &Outcome, state: &mut GroupState) {
    let format = state.ledger.format();
    if let Some(digest) = if format >= Format::V10 { write.digest } else { of_effect(write, outcome) } {
        state.ledger.sessions.note_digest(&write.attempt, &whole_key(&write.effect), digest, format);
    }
}

/// Whether the group has applied the very `write` in `query`, whatever has become of the records since.
pub fn is_known(query: &Query, write: &Write, outcome: &Outcome, state: &GroupState) -> bool {
    let format = state.ledger.format();
    let Command::Logged(write) = logged::normalize(logged::command(query, WriteEffect::of(write), format))
    else {
        unreachable!("every write is read as this command")
    };
    let digest = match format >= Format::V10 {
        true => (query.asker.nonce() != Nonce::NONE).then(|| of_request(query)),
        false => of_effect(&write, outcome).filter(|_| !query.asker.is_first_attempt()),
    };
    digest.is_some_and(|digest| {
        state.ledger.sessions.has_digest(&write.attempt.id, &whole_key(&write.effect), digest)
    })
}

/// Returns `None` if the outcome is not that of a write which has had its effect.
fn of_effect(write: &LoggedWrite<'_>, outcome: &Outcome) -> Option<WriteDigest> {
    let effect = match (outcome, write.effect.target()) {
        (Outcome::Written | Outcome::Revised(_), _) => &write.effect,
        // A step has two forms, and may empty only the beginning of its range.
        (Outcome::Cleared { cursor }, Target::Range(keys)) => {
            let high = cursor.as_deref().or(keys.high.key().map(|high| &high[..]));
            &WriteEffect::Clear(Fences::new(&keys.low, high).into())
        }
        _ => return None,
    };
    Some(hash(&(write.attempt.id.stamp, write.is_conditional, effect)))
}

fn hash(parts: &impl Serialize) -> WriteDigest {
    WriteDigest(*digest(&SHA256, &codec::encode(parts)).as_ref().first_chunk().expect("it has 32 bytes"))
}

/// Returns the key by which the write's id is kept.
pub fn whole_key<'a>(effect: &'a WriteEffect<'_>) -> Cow<'a, [u8]> {
    match (effect, effect.target()) {
        (_, Target::Key(key)) => key.into(),
        (WriteEffect::Fill { .. } | WriteEffect::Atomic { .. }, Target::Range(keys)) => keys.low[..].into(),
        (_, Target::Range(keys)) => bound_as_key(&keys.low),
    }
}
