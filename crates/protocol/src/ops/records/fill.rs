//! Storing many records in a vacant range of one leaf, with one command.
//!
//! It is a [conditional write](super::conditions), so the leader judges whether the range is vacant. Whatever would need a
//! judgement of each record is declined, and the loader then sends ordinary puts.

use rightlink_tree::{Fences, Level, Point, Record, Records};
use rightlink_wire::Fill;

use super::{logged, write};
use crate::ops::Applied;
use crate::state::{Attempt, Ending, GroupState, Verdict};
use crate::{Index, Retention, TimeOfDay};

/// The leader's half: whether the rows may go into the leaf of their first key, which has these fences and records.
pub fn is_acceptable(
    fill: &Fill,
    leaf: &Fences,
    records: &Records,
    retention: Option<&Retention>,
    now: TimeOfDay,
) -> bool {
    // No key can have expired by the horizon unless it has by this machine's own clock.
    let may_have_expired = retention.is_some_and(|retention| {
        let horizon = now.earlier_by(retention.span);
        fill.rows().iter().any(|(key, _)| retention.has_expired(key, horizon))
    });
    let range = fill.range();
    leaf.encloses(&range) && records.within(&range).len() == 0 && !may_have_expired
}

/// Stores the packed `rows`, whose keys span `range`, unless the write is a retry. Each gets a revision of its own.
pub fn apply(
    attempt: &Attempt,
    range: &Fences,
    mut rows: &[u8],
    at: Index,
    state: &mut GroupState,
) -> Applied {
    let first = Point::At(&range.low);
    let Some(leaf) = state.nodes.serving(Level::LEAF, first) else { return Applied::Elsewhere };
    // The leaf may have split inside the range while this write waited in the log, and a part may have left the group.
    let ending = if leaf.fences().encloses(range) { Ending::Written } else { Ending::Kept };
    let verdict = state.ledger.sessions.admit(attempt, &range.low, &ending);
    if verdict == Verdict::New && ending == Ending::Written {
        state.nodes.edit(Level::LEAF, first, at, |leaf| {
            while let Some(row) = Record::unpack(rows) {
                rows = &rows[row.packed_len()..];
                write::change_leaf(row, state.ledger.next_revision(), leaf, &state.ledger.ext.pins);
            }
        });
    }
    logged::answer(attempt, &range.low, verdict, ending, state)
}
