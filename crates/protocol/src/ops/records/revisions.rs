//! What keeps a group's counter of revisions above those of histories that it does not have.
//!
//! Within one history no clock is needed: each change takes the counter's next value, and a handoff carries the counter along.
//! But a restore, a fork and an accepted loss go on without some writes, whose revisions clients may still hold. So leaders keep
//! their counters up with the time of day, in nanoseconds, which passes faster than any group can write.
//! A clock may be wrong, so a restore and a recovery also take the counters past the last revisions that they know of.

use std::time::Duration;

use rightlink_tree::{Level, Point, Revision};
use rightlink_wire::Outcome;

use crate::admin::{AdminReply, RevisionCounter};
use crate::message::query::Ask;
use crate::ops::{Command, Proposals};
use crate::state::{GroupMeta, GroupState};
use crate::{Time, TimeOfDay};

/// Revisions that lie close together take less room in a page.
const ADVANCE_EVERY: Duration = Duration::from_millis(100);
/// No clock takes a counter beyond this, which is in the year 2116. So a revision always fits in a signed 64-bit integer.
const LATEST: u64 = 1 << 62;
/// No leap begins beyond this.
const LATEST_KNOWN: Revision = Revision(LATEST + LATEST / 2);
/// More writes than a lost history is likely to have. By the clock it is about a second.
const LEAP: u64 = 1 << 30;

/// The leader's half: logs the time of day while there are writes.
#[derive(Default)]
pub struct RevisionClock {
    due_at: Time,
    raised_to: Revision,
}

impl RevisionClock {
    /// Proposes to advance the counter, if that is due. Call this before proposing a command that may take a revision.
    ///
    /// Of two `clocks`, either may be the wrong one. A write goes by the earlier, since a counter never comes back from the future.
    /// A recovery goes by the later, since it must pass revisions that nobody here has seen.
    #[inline]
    pub fn catch_up(
        &mut self,
        ask: &Ask,
        now: Time,
        clocks: impl FnOnce() -> [TimeOfDay; 2],
        proposals: &mut Proposals,
    ) {
        let is_recovery = matches!(ask, Ask::Recover(..));
        if now >= self.due_at || is_recovery {
            self.due_at = now + ADVANCE_EVERY;
            let [earlier, later] = clocks();
            proposals.push(&Command::AdvanceRevisions(revision_at(if is_recovery {
                later
            } else {
                earlier
            })));
        }
    }

    /// Proposes to advance the counter to `past`. Once it is there, this returns the answer, which names the group's keys around
    /// `point`. A handoff of those takes the counter along.
    pub fn raise(
        &mut self,
        past: Revision,
        point: Point<'_>,
        clocks: [TimeOfDay; 2],
        state: &GroupState,
        proposals: &mut Proposals,
    ) -> Option<Outcome> {
        let (past, last) = (past.min(LATEST_KNOWN), state.ledger.last_revision());
        if last >= past {
            let keys = state.nodes.extent(Level::LEAF, point)?;
            return Some(AdminReply::Revisions(RevisionCounter { keys, last, clocks }).into());
        }
        if self.raised_to < past {
            self.raised_to = past;
            proposals.push(&Command::AdvanceRevisions(past));
        }
        None
    }
}

/// Returns the revision that a counter has reached at this time.
pub fn revision_at(time: TimeOfDay) -> Revision {
    Revision(time.0.saturating_mul(1000).min(LATEST))
}

/// Returns a revision above those that a lost history has given out after `known`, unless its clocks took it further.
pub fn past_lost_history(known: Revision) -> Revision {
    Revision(known.min(LATEST_KNOWN).0 + LEAP)
}

/// Skips the revisions that a lost history may have given out after `known`, if a wrong clock had taken it ahead of the time of day.
pub fn leap_past(known: Revision, ledger: &mut GroupMeta) {
    ledger.ext.advance_revisions(past_lost_history(known));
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
        Command::Logged(LoggedWrite { attempt: Attempt::direct(id), effect, is_conditional: false })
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
