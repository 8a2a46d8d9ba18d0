//! Puts and deletes.

use std::time::Duration;

use rightlink_tree::{Level, Point, Record};
use rightlink_wire::{FailureKind, Outcome, Stamp, WriteId};

use crate::base::dated::TimeOfDay;
use crate::base::planted::planted;
use crate::env::Env;
use crate::ops::{Applied, Command, Proposals};
use crate::state::{Body, GroupState, Node, Sessions, Verdict};
use crate::{Index, Moment, Time};

/// Beyond this many sessions, the older half is forgotten early.
const MAX_SESSIONS: usize = 200_000;
const SWEEPS_A_SESSION_LIFE: u32 = 60;

pub fn apply(id: &WriteId, change: Record<'_>, at: Index, state: &mut GroupState) -> Applied {
    // Check the fences now, not on arrival: the leaf may have moved while this write waited in the log.
    let Some(leaf) = state.nodes.open(Level::LEAF, Point::At(change.key)) else {
        state.nodes.note(Moment::WriteMissedLeaf);
        return if planted!(WriteIgnoresFences) {
            Applied::Done(Outcome::Written)
        } else {
            Applied::Elsewhere
        };
    };
    Applied::Done(match state.ledger.sessions.admit(id, change.key) {
        Verdict::New => {
            leaf.edit(at, |leaf| change_leaf(change, leaf));
            Outcome::Written
        }
        Verdict::AlreadyApplied => repeat(id, change.key, Outcome::Written, state),
        Verdict::TooOld => too_old(state),
    })
}

pub fn change_leaf(change: Record<'_>, node: &mut Node) {
    if change.value.is_some() && TimeOfDay::of_key(change.key).is_none() {
        node.note_undated(change.key);
    }
    let Body::Leaf(leaf) = &mut node.body else { unreachable!("the lowest level holds only leaves") };
    leaf.write(change);
}

/// Rule 8: an attempt with this id has been applied, so this one only gets its answer.
pub fn repeat(id: &WriteId, key: &[u8], outcome: Outcome, state: &mut GroupState) -> Outcome {
    let moved = state.ledger.sessions.is_inherited(id, key);
    state.nodes.note(if moved { Moment::RetryAcrossMove } else { Moment::RetryAbsorbed });
    outcome
}

/// Rule 8: an attempt with this id may have been applied, so this one must not be.
pub fn too_old(state: &mut GroupState) -> Outcome {
    state.nodes.note(Moment::WriteTooOld);
    Outcome::failed(FailureKind::Forgotten, "the write's id is older than its group remembers")
}

/// The leader's half: has the ids of clients that have stopped writing forgotten.
pub struct SessionExpiry {
    sweep_at: Time,
}

impl SessionExpiry {
    pub fn new(env: &Env) -> SessionExpiry {
        SessionExpiry { sweep_at: env.now + env.limits.session_life / SWEEPS_A_SESSION_LIFE }
    }

    pub fn tick(&mut self, sessions: &Sessions, proposals: &mut Proposals, env: &mut Env) {
        if env.now >= self.sweep_at {
            *self = SessionExpiry::new(env);
            if let Some(command) = forget_sessions(sessions, env.clock.read(env.now), env.limits.session_life)
            {
                proposals.push(&command);
            }
        }
    }
}

/// The command that forgets idle sessions, if there are any.
fn forget_sessions(sessions: &Sessions, now: Stamp, life: Duration) -> Option<Command<'static>> {
    let ago = |span: Duration| Stamp(now.0.saturating_sub(span.as_millis() as u64));
    let mut before = ago(life);
    if sessions.stamps().len() > MAX_SESSIONS {
        let mut stamps: Vec<Stamp> = sessions.stamps().collect();
        // Never up to the stamps in use, or one client that invents sessions could void everyone's write ids.
        before = before.max(ago(life / 4).min(*stamps.select_nth_unstable(MAX_SESSIONS / 2).1));
    }
    sessions.stamps().any(|stamp| stamp < before).then_some(Command::ForgetSessions { before })
}

#[cfg(test)]
mod tests {
    use rightlink_wire::SessionId;

    use super::*;

    #[test]
    fn a_flood_of_sessions_is_forgotten_early_but_voids_no_recent_id() {
        let (now, life) = (Stamp(1_000_000), Duration::from_secs(600));
        let mut sessions = Sessions::default();
        for session in 0..2 * MAX_SESSIONS as u64 {
            let stamp = Stamp(if session == 0 { now.0 - 200_000 } else { now.0 + session % 60_000 });
            sessions
                .admit(&WriteId { session: SessionId(session), number: 1, stamp, settled_below: 1 }, b"k");
        }
        let Some(Command::ForgetSessions { before }) = forget_sessions(&sessions, now, life) else {
            panic!()
        };
        assert!(before < Stamp(now.0 - 60_000), "{before:?}");
    }
}
