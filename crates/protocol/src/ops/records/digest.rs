//! A group's own evidence of what a write did that came through a proxy.
//!
//! The records show a write only until its key is written again, which may be before its [retry](super::hearsay) arrives.
//! So its session keeps a digest of the effect until the client has settled it.

use std::borrow::Cow;

use rightlink_tree::Fences;
use rightlink_wire::Outcome;
use ring::digest::{SHA256, digest};

use super::logged::{LoggedWrite, Target, WriteEffect};
use crate::base::depots::bound_as_key;
use crate::codec;
use crate::state::{GroupState, Sessions, WriteDigest};

/// Whether a write that is about to be applied is a new one from a proxy.
#[inline]
pub fn is_needed(write: &LoggedWrite<'_>, sessions: &Sessions) -> bool {
    write.attempt.is_proxied() && !sessions.may_have_applied(&write.attempt.id, &whole_key(&write.effect))
}

/// Remembers what a new write has just done.
pub fn note(write: &LoggedWrite<'_>, outcome: &Outcome, state: &mut GroupState) {
    if let Some(digest) = digest_of(write, outcome) {
        let format = state.ledger.format();
        state.ledger.sessions.note_digest(&write.attempt, &whole_key(&write.effect), digest, format);
    }
}

/// Whether the group has applied this very write, with this outcome.
pub fn is_known(write: &LoggedWrite<'_>, outcome: &Outcome, sessions: &Sessions) -> bool {
    digest_of(write, outcome)
        .is_some_and(|digest| sessions.has_digest(&write.attempt.id, &whole_key(&write.effect), digest))
}

/// Returns `None` if the outcome is not that of a write which has had its effect.
fn digest_of(write: &LoggedWrite<'_>, outcome: &Outcome) -> Option<WriteDigest> {
    let effect = match (outcome, write.effect.target()) {
        (Outcome::Written | Outcome::Revised(_), _) => &write.effect,
        // A step has two forms, and may empty only the beginning of its range.
        (Outcome::Cleared { cursor }, Target::Range(keys)) => {
            let high = cursor.as_deref().or(keys.high.key().map(|high| &high[..]));
            &WriteEffect::Clear(Fences::new(&keys.low, high).into())
        }
        _ => return None,
    };
    // An add-only proxy's writes are all conditional, so they cannot pass for those of a client that may replace a record.
    let hash = digest(&SHA256, &codec::encode(&(write.attempt.id.stamp, write.is_conditional, effect)));
    hash.as_ref().first_chunk().copied().map(WriteDigest)
}

/// Returns the key by which the write's id is kept.
fn whole_key<'a>(effect: &'a WriteEffect<'_>) -> Cow<'a, [u8]> {
    match (effect, effect.target()) {
        (_, Target::Key(key)) => key.into(),
        (WriteEffect::Fill { .. }, Target::Range(keys)) => keys.low[..].into(),
        (_, Target::Range(keys)) => bound_as_key(&keys.low),
    }
}
