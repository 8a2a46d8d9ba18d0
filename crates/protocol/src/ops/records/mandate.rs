//! A group's part in a standby and in a cut-over: it logs the roster's [`Mandate`], and judges every write by the one in its log.
//!
//! So a write is either ordered before the entry that closes the group, or has no effect. Handoffs carry the latest mandate, so no
//! key ever comes under an earlier one than it has had.

use rightlink_tree::{Level, Point};
use rightlink_wire::{FailureKind, Op, Outcome, Reason, SnapshotId, Turn, Wanted, Write, words};

use crate::Format;
use crate::env::Context;
use crate::ops::{Command, Proposals};
use crate::roster::{Duty, Mandate};
use crate::state::{GroupMeta, GroupState};

/// Takes on the mandate unless the group has a later one, and lets go of the snapshot that its clients no longer read.
pub fn adopt(mandate: Mandate, ledger: &mut GroupMeta) {
    if mandate.turn > ledger.ext.mandate.turn {
        let former = std::mem::replace(&mut ledger.ext.mandate, mandate).point();
        former
            .filter(|&id| Some(id) != mandate.point())
            .into_iter()
            .for_each(|id| ledger.ext.pins.release(id));
    }
}

/// Returns the answer to a write for this turn, which the mandate does not admit.
#[cold]
pub fn refusal(mandate: &Mandate, turn: Turn) -> Outcome {
    match mandate.duty {
        _ if turn != Turn::FIRST => {
            Outcome::failed(FailureKind::Invalid, Reason::Overtaken.saying(words::OVERTAKEN))
        }
        Duty::Mirror(_) => not_primary("this cluster is a standby, and takes no writes"),
        Duty::Serve | Duty::Refuse => given_way(),
    }
}

pub fn given_way() -> Outcome {
    not_primary("this cluster has given way to another site, or is about to. See `rightlink status`")
}

pub fn not_primary(text: &str) -> Outcome {
    Outcome::failed(FailureKind::Unavailable, Reason::NotPrimary.saying(text))
}

/// What a leader does with a write before it proposes it.
pub enum Verdict {
    Propose,
    /// The group has yet to log the turn that the write names.
    Wait,
    Answer(Outcome),
}

/// Spares the log the writes that would be refused when they are applied.
#[inline]
pub fn judge(write: &Write, state: &GroupState, env: &Context) -> Verdict {
    let logged = &state.ledger.ext.mandate;
    let Write::Mirror(mirror) = write else {
        let latest = if env.roster.turn() > logged.turn { &env.roster.mandate() } else { logged };
        return if latest.admits(Turn::FIRST) {
            Verdict::Propose
        } else {
            Verdict::Answer(refusal(latest, Turn::FIRST))
        };
    };
    let extent = || state.nodes.extent(Level::LEAF, Point::At(mirror.first_key()));
    if mirror.turn > logged.turn {
        Verdict::Wait
    } else if !logged.admits(mirror.turn) {
        Verdict::Answer(refusal(logged, mirror.turn))
    } else if mirror.steps().is_some_and(|steps| extent().is_none_or(|own| !own.encloses(&steps.range()))) {
        Verdict::Answer(Outcome::Kept)
    } else {
        Verdict::Propose
    }
}

/// Whether the operation would show a client records that the next primary may have changed. A backup reads only the feed.
#[inline]
#[deny(clippy::wildcard_enum_match_arm)]
pub fn hides(op: &Op, ledger: &GroupMeta) -> bool {
    ledger.ext.mandate.duty == Duty::Refuse
        && match op {
            Op::Summary(request) => matches!(request.wanted, Wanted::Counts(_)),
            Op::Get { .. } | Op::Lookup { .. } | Op::Scan(_) | Op::Filtered(_) => true,
            Op::Write { .. }
            | Op::Locate { .. }
            | Op::Admin(_)
            | Op::Ping
            | Op::Changes(_)
            | Op::Where(_)
            | Op::Snapshots(_)
            | Op::AtSnapshot(_)
            | Op::Sweep(_) => false,
        }
}

/// Returns the snapshot that a read names, or the outcome that refuses it.
pub fn resolve(id: SnapshotId, ledger: &GroupMeta, env: &Context) -> Result<SnapshotId, Outcome> {
    let mandate = &ledger.ext.mandate;
    if id != SnapshotId::STANDBYS_POINT || env.roster.turn().max(mandate.turn) == Turn::FIRST {
        return Ok(id);
    }
    mandate.point().ok_or_else(|| Outcome::failed(FailureKind::Busy, "the site's role is changing"))
}

/// The leader's half: copies the roster's mandate into the log.
#[derive(Default)]
pub struct MandateLog {
    proposed: Turn,
}

impl MandateLog {
    /// Call this before each write is proposed too, so that none is judged by an older mandate than its leader had.
    #[inline]
    pub fn catch_up(&mut self, ledger: &GroupMeta, proposals: &mut Proposals, env: &Context) {
        let turn = env.roster.turn();
        if turn > self.proposed.max(ledger.ext.mandate.turn) && ledger.format() >= Format::V10 {
            self.proposed = turn;
            proposals.push(&Command::Mandate(env.roster.mandate()));
        }
    }
}
