//! Puts and deletes.

use std::time::Duration;

use rightlink_tree::{Level, Point, Record};
use rightlink_wire::{FailureKind, Outcome, Stamp, WriteId};

use super::{Applied, Command};
use crate::dated::TimeOfDay;
use crate::planted::planted;
use crate::state::{Body, GroupState, Nodes, Sessions, Verdict};
use crate::{Index, Moment};

/// Beyond this many sessions, the older half is forgotten early.
const MAX_SESSIONS: usize = 200_000;

pub fn apply(id: &WriteId, change: Record<'_>, at: Index, state: &mut GroupState) -> Applied {
    let point = Point::At(change.key);
    // Check the fences now, not on arrival: the leaf may have moved while this write waited in the log.
    if !state.nodes.serves(Level::LEAF, point) && !planted!(WriteIgnoresFences) {
        state.nodes.note(Moment::WriteMissedLeaf);
        return Applied::Elsewhere;
    }
    Applied::Done(once(id, change.key, Outcome::Written, state, |state| {
        change_leaf(change, at, &mut state.nodes);
        Outcome::Written
    }))
}

/// Does nothing if the group does not serve the key.
pub fn change_leaf(change: Record<'_>, at: Index, nodes: &mut Nodes) {
    nodes.edit(Level::LEAF, Point::At(change.key), at, |node| {
        if change.value.is_some() && TimeOfDay::of_key(change.key).is_none() {
            node.note_undated(change.key);
        }
        let Body::Leaf(leaf) = &mut node.body else { unreachable!("the lowest level holds only leaves") };
        leaf.write(change);
    });
}

/// Rule 8: carries out `write` unless an attempt with the same id has been, or may have been. `key` is
/// the one by which every attempt finds its leaf.
pub fn once(
    id: &WriteId,
    key: &[u8],
    if_repeated: Outcome,
    state: &mut GroupState,
    write: impl FnOnce(&mut GroupState) -> Outcome,
) -> Outcome {
    match state.ledger.sessions.admit(id, key) {
        Verdict::New => write(state),
        Verdict::AlreadyApplied if planted!(ApplyRetryAgain) => write(state),
        Verdict::AlreadyApplied => {
            let moved = state.ledger.sessions.is_inherited(id);
            state.nodes.note(if moved { Moment::RetryAcrossMove } else { Moment::RetryAbsorbed });
            if_repeated
        }
        Verdict::TooOld => {
            state.nodes.note(Moment::WriteTooOld);
            Outcome::failed(FailureKind::Forgotten, "the write's id is older than its group remembers")
        }
    }
}

/// The command that forgets idle sessions, if there are any.
pub fn forget_sessions(sessions: &Sessions, now: Stamp, life: Duration) -> Option<Command<'static>> {
    let mut before = Stamp(now.0.saturating_sub(life.as_millis() as u64));
    if sessions.stamps().len() > MAX_SESSIONS {
        let mut stamps: Vec<Stamp> = sessions.stamps().collect();
        before = before.max(*stamps.select_nth_unstable(MAX_SESSIONS / 2).1);
    }
    sessions.stamps().any(|stamp| stamp < before).then_some(Command::ForgetSessions { before })
}
