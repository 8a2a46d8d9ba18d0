//! A leader's part in keeping revisions above those of writes that the cluster has lost.
//!
//! Within one history each change takes the counter's next value, and a handoff carries the counter along. A restore, a fork and a
//! recovery go on without some writes, so they raise the [roster's base](crate::roster::revision_base), which every counter passes
//! before its next write. Format 9 has no base. There a restore or a recovery takes the counters to the time of day.
//! A rollback may lose writes unnoticed, so each leader also makes a [`Leap`].

use std::time::Duration;

use rightlink_tree::{Level, Point, Revision};
use rightlink_wire::Outcome;

use crate::admin::{AdminReply, RevisionCounter};
use crate::env::{Context, Env};
use crate::message::query::{Answer, Ask, Query};
use crate::ops::{Command, Proposals};
use crate::roster::Change;
use crate::roster::revision_base::{LATEST_KNOWN, past_lost_history, revision_at};
use crate::state::{GroupMeta, GroupState};
use crate::{Format, Term, TimeOfDay};

/// A request that moves revisions on by less time than this is not logged, so that no caller can flood a log with them. A
/// restore waits for as long if the base has just been set, as it has in a new cluster.
const LEAST_STEP: Duration = Duration::from_millis(100);
/// The same for a counter of format 9. Its request is answered only once the counter is within this much of the time of day, so
/// this must be longer than a slow commit.
const LEAST_STEP_WITHOUT_BASE: Duration = Duration::from_secs(1);

/// Takes the counter [past any lost history's](crate::roster::Roster::revision_after_leap), once in a term.
#[derive(Default)]
pub struct Leap {
    is_proposed: bool,
}

impl Leap {
    /// A current leader must call this before it proposes a write, or gives keys away.
    #[inline]
    pub fn require(&mut self, term: Term, ledger: &GroupMeta, proposals: &mut Proposals, env: &Context) {
        if !self.is_proposed {
            self.is_proposed = true;
            // The number of a start is random, and no image holds the next.
            let salt = fastrand::Rng::with_seed(env.start.0 ^ term.0).u64(..);
            let floor = env.roster.revision_after_leap(ledger.last_revision(), env.clock.read(env.now), salt);
            proposals.push(&Command::AdvanceRevisions(floor));
        }
    }
}

/// Proposes to take the counter where it must be. Call this before proposing a command that may take a revision.
///
/// `clocks` gives the earliest and the latest of the group's. A recovery in format 9 goes by the latest, since it must pass
/// revisions that nobody here has seen.
#[inline]
pub fn catch_up(
    ask: &Ask,
    clocks: impl FnOnce() -> [TimeOfDay; 2],
    ledger: &GroupMeta,
    proposals: &mut Proposals,
    env: &Env,
) {
    let floor = match ask {
        Ask::Recover(..) if env.format() < Format::V10 => revision_at(clocks()[1]),
        _ => env.roster.revision_base(),
    };
    if ledger.last_revision() < floor {
        proposals.push(&Command::AdvanceRevisions(floor));
    }
}

/// Proposes to advance the counter to `past` and to the base. Once it is there, this returns the answer, which names the group's keys
/// around `point`. A handoff of those takes the counter along. The leader must be in touch with a majority.
pub fn raise(
    past: Revision,
    point: Point<'_>,
    clocks: [TimeOfDay; 2],
    state: &GroupState,
    proposals: &mut Proposals,
    env: &Env,
) -> Option<Outcome> {
    let (least, last) =
        (past.min(LATEST_KNOWN).max(env.roster.revision_base()), state.ledger.last_revision());
    // It goes by the earliest clock, since a counter never comes back from the future.
    let time = Some(clocks[0])
        .filter(|&time| env.format() < Format::V10 && is_a_step(last, time, LEAST_STEP_WITHOUT_BASE));
    let wanted = time.map_or(least, |time| least.max(revision_at(time)));
    if last >= wanted {
        let keys = state.nodes.extent(Level::LEAF, point)?;
        return Some(AdminReply::Revisions(RevisionCounter { keys, last, clocks }).into());
    }
    let is_enough = |command| matches!(command, Command::AdvanceRevisions(to) if to >= least);
    if !proposals.pending_commands().any(is_enough) {
        proposals.push(&Command::AdvanceRevisions(wanted));
    }
    None
}

/// Proposes a change of the roster that raises its base, by no later a time than the group's earliest clock. The change to format 10
/// goes by the latest, because the counters of format 9 followed the time of day. Its command has checked the clocks.
pub fn raise_base(
    query: Query,
    [earliest, latest]: [TimeOfDay; 2],
    proposals: &mut Proposals,
    env: &mut Env,
) {
    let now = env.clock.read(env.now);
    let raise = |past, time| Command::Roster(Change::RaiseRevisionBase { past, time, now });
    match query.ask {
        Ask::Roster(Change::RaiseRevisionBase { past, time, .. }) => {
            let (base, time) = (env.roster.revision_base(), time.min(earliest));
            if past > base || is_a_step(base, time, LEAST_STEP) {
                proposals.push_for(query, |_| raise(past, time));
            } else {
                env.answer(query, Answer::Done { outcome: AdminReply::Done.into(), found: None });
            }
        }
        Ask::Roster(Change::Activate(format)) => {
            proposals.push_for(query, |_| Command::Roster(Change::Activate(format)));
            if env.format() < Format::V10 && format >= Format::V10 {
                proposals.push(&raise(Revision::NONE, latest));
            }
        }
        _ => unreachable!("no other change raises the base"),
    }
}

fn is_a_step(from: Revision, to: TimeOfDay, least: Duration) -> bool {
    from < revision_at(to.earlier_by(least))
}

/// Takes the counter past a revision that a lost history is `known` to have given out. Format 9 has no base that would allow
/// for those after it.
pub fn leap_past(known: Revision, ledger: &mut GroupMeta) {
    let floor = if ledger.format() < Format::V10 { past_lost_history(known) } else { known };
    ledger.ext.advance_revisions(floor);
}

#[cfg(test)]
mod tests {
    use rightlink_tree::{Fences, Level};
    use rightlink_wire::{SessionId, Stamp, WriteId};

    use super::*;
    use crate::ops::records::expire::Expiry;
    use crate::ops::{self, LoggedWrite, WriteEffect};
    use crate::roster::{FIRST_GROUP, Settings};
    use crate::state::{Attempt, GroupState, NodeImage};
    use crate::{Format, Index, Limits, codec};

    fn write(number: u64, effect: WriteEffect<'_>) -> Command<'_> {
        let id = WriteId { session: SessionId(1), number, stamp: Stamp(1), settled_below: 0 };
        Command::Logged(LoggedWrite {
            attempt: Attempt::direct(id),
            effect,
            is_conditional: false,
            digest: None,
        })
    }

    #[test]
    fn leaves_keep_their_bounds_through_cuts_range_deletes_and_expiry_and_on_the_wire() {
        let mut state = GroupState::empty(FIRST_GROUP, &Settings::default());
        state.found(None);
        // Returns each leaf's `newest` and `erased`, and the greatest revision of its records.
        let mut apply = |command| {
            ops::apply(command, Index(5), &mut state, &Limits::default());
            state.end_entry();
            let leaves = state.nodes.overlapping(Level::LEAF, &Fences::all()).map(|leaf| {
                let bytes = codec::encode(&leaf.image(&mut Default::default()).unwrap());
                let leaf: NodeImage = codec::decode(&bytes).unwrap();
                [
                    leaf.ext.revisions.newest.0,
                    leaf.ext.revisions.erased.0,
                    leaf.leaf().unwrap().newest_revision().0,
                ]
            });
            leaves.collect::<Vec<_>>()
        };
        let put = |number, key| write(number, WriteEffect::Put { key, value: b"" });
        let [early, late] = [1, 2]
            .map(|depot| [&[0, 0, 0, depot][..], &1_800_000_000_000_000u64.to_be_bytes(), b"P"].concat());
        assert_eq!(apply(put(1, &early)), [[0, 0, 0]]);
        apply(Command::Activate(Format::V8));
        assert_eq!(apply(put(2, &early)), [[2, 0, 2]]);
        assert_eq!(apply(put(2, &early)), [[2, 0, 2]], "a retry takes no revision");
        apply(Command::AdvanceRevisions(Revision(10)));
        apply(Command::AdvanceRevisions(Revision(4)));
        assert_eq!(apply(write(3, WriteEffect::Delete { key: &early })), [[11, 11, 0]]);
        apply(put(4, &late));
        assert_eq!(apply(Command::Cut(late[..].into())), [[12, 11, 0], [12, 11, 12]]);
        let clear = WriteEffect::Clear(Fences::new(&late, None).into());
        assert_eq!(apply(write(5, clear)), [[12, 11, 0], [13, 13, 0]]);
        apply(put(6, &early));
        assert_eq!(apply(Command::Expire(Expiry::Range(Fences::all()))), [[14, 13, 0]]);
    }
}
