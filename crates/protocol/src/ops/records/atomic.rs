//! Puts and deletes of several keys, with one command.
//!
//! The leader has judged its [conditions](super::conditions). The keys may lie in many leaves, but are of one
//! [partition](crate::ops::tree::partitions), which one group has whole. All take one revision, so no snapshot can fall among them.

use rightlink_tree::{Fences, Level, Point};
use rightlink_wire::{FailureKind, Outcome, Step};

use super::unapplied::only;
use super::{logged, write};
use crate::Index;
use crate::base::planted::planted;
use crate::ops::Applied;
use crate::state::{Attempt, Cause, Ending, GroupState, Verdict};

/// Makes the packed `steps`, whose keys span `range`, unless the write is a retry.
pub fn apply(attempt: &Attempt, range: &Fences, steps: &[u8], at: Index, state: &mut GroupState) -> Applied {
    let Some(extent) = state.nodes.extent(Level::LEAF, Point::At(&range.low)) else {
        return Applied::Elsewhere;
    };
    if !extent.encloses(range) && !planted!(AtomicIgnoresDivision) {
        return Applied::Done(divided());
    }
    let ending = Ending::Revised(state.ledger.revision_after(state.ledger.last_revision()));
    let verdict = state.ledger.sessions.admit(attempt, &range.low, &ending);
    if verdict == Verdict::New {
        let mut revision = state.ledger.next_revision();
        for change in Step::all_in(steps).filter_map(Step::change) {
            if let Some(leaf) = state.nodes.open(Level::LEAF, Point::At(change.key)) {
                leaf.edit(at, |leaf| {
                    if !planted!(AtomicStopsAtLeafEnd) || leaf.fences().low <= range.low {
                        write::change_leaf(change, revision, leaf, &state.ledger.ext.pins)
                    }
                });
            }
            if change.value.is_none() {
                state.ledger.note_removal(Cause::Delete, &only(change.key));
            }
            if planted!(AtomicTakesManyRevisions) {
                revision = state.ledger.next_revision();
            }
        }
    }
    logged::answer(attempt, &range.low, verdict, ending, state)
}

/// Uses up the id of a write that is routed by `key`, and the condition of whose `step` does not hold.
pub fn decline(attempt: &Attempt, key: &[u8], step: u16, state: &mut GroupState) -> Applied {
    if !state.nodes.serves(Level::LEAF, Point::At(key)) {
        return Applied::Elsewhere;
    }
    let verdict = state.ledger.sessions.admit(attempt, key, &Ending::Unmet(step));
    logged::answer(attempt, key, verdict, Ending::Unmet(step), state)
}

/// Returns the answer to a write of whose keys the group has only the first.
pub fn divided() -> Outcome {
    Outcome::failed(FailureKind::Busy, "a recovery has yet to bring the keys of the partition together")
}
