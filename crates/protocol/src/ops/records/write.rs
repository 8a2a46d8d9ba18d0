//! Puts and deletes.

use rightlink_tree::{Fences, Key, Level, Point, Record};
use rightlink_wire::{Outcome, Stamp};

use super::logged;
use crate::base::planted::planted;
use crate::env::{Context, Network};
use crate::ops::{Applied, Command, Proposals};
pub use crate::state::change_leaf;
use crate::state::{Attempt, Cause, Ending, GroupState, Sessions, Verdict};
use crate::{Index, Limits, Moment, Time};

const SWEEPS_A_SESSION_LIFE: u32 = 60;

/// Makes the `change` to the record of `key`, unless the write is a retry. With none, it only uses up the id.
pub fn apply(
    attempt: &Attempt,
    key: &[u8],
    change: Option<Record<'_>>,
    at: Index,
    state: &mut GroupState,
) -> Applied {
    // Check the fences now, not on arrival: the leaf may have moved while this write waited in the log.
    let Some(leaf) = state.nodes.open(Level::LEAF, Point::At(key)) else {
        state.nodes.note(Moment::WriteMissedLeaf);
        return if planted!(WriteIgnoresFences) {
            Applied::Done(Outcome::Written)
        } else {
            Applied::Elsewhere
        };
    };
    let ending = match change {
        None => Ending::Kept,
        Some(_) if attempt.wants_revision => {
            Ending::Revised(state.ledger.revision_after(state.ledger.last_revision()))
        }
        Some(_) => Ending::Written,
    };
    let verdict = state.ledger.sessions.admit(attempt, key, &ending);
    if let (Verdict::New, Some(change)) = (&verdict, change) {
        let revision = state.ledger.next_revision();
        leaf.edit(at, |leaf| change_leaf(change, revision, leaf, &state.ledger.ext.pins));
        if change.value.is_none() {
            state.ledger.note_removal(Cause::Delete, &Fences::new(key, Some(&Key::after(key))));
        }
    }
    logged::answer(attempt, key, verdict, ending, state)
}

/// The leader's half: has the ids of clients that have stopped writing forgotten.
pub struct SessionExpiry {
    sweep_at: Time,
}

impl SessionExpiry {
    pub fn new(env: &Context) -> SessionExpiry {
        SessionExpiry { sweep_at: env.now + env.limits.session_life / SWEEPS_A_SESSION_LIFE }
    }

    pub fn tick(&mut self, state: &GroupState, proposals: &mut Proposals, env: &mut Network) {
        if env.now >= self.sweep_at {
            *self = SessionExpiry::new(env);
            let fullest = env.load.session_memory.fullest(env.roster.members_of(state.group()));
            let command =
                forget_sessions(&state.ledger.sessions, fullest, env.clock.read(env.now), &env.limits);
            command.iter().for_each(|command| proposals.push(command));
        }
    }
}

/// Returns the command that forgets idle sessions, if there are any. They go early if the `fullest` of the group's machines is
/// near its limit, but never up to the stamps in use, or one client that invents sessions could void everyone's write ids.
fn forget_sessions(
    sessions: &Sessions,
    fullest: usize,
    now: Stamp,
    limits: &Limits,
) -> Option<Command<'static>> {
    let is_short = fullest > limits.session_bytes / 4 * 3 && !sessions.are_few(limits);
    let life = if is_short { limits.shortest_session_life() } else { limits.session_life };
    let before = Stamp(now.0.saturating_sub(life.as_millis() as u64));
    sessions.stamps().any(|stamp| stamp < before).then_some(Command::ForgetSessions { before })
}

#[cfg(test)]
mod tests {
    use rightlink_wire::{SessionId, Via, WriteId};

    use super::*;

    #[test]
    fn a_flood_of_sessions_is_forgotten_early_but_voids_no_recent_id() {
        let (now, mut sessions) = (Stamp(1_000_000), Sessions::default());
        for session in 0..400_000 {
            let stamp = Stamp(if session == 0 { now.0 - 200_000 } else { now.0 + session % 60_000 });
            let id = WriteId { session: SessionId(session), number: 1, stamp, settled_below: 1 };
            sessions.admit(&Attempt::new(id, Some(Via::DIRECT)), b"k", &Ending::Written);
        }
        let command = forget_sessions(&sessions, sessions.total_bytes(), now, &Limits::default());
        let Some(Command::ForgetSessions { before }) = command else { panic!() };
        assert!(before < Stamp(now.0 - 60_000), "{before:?}");
    }
}
