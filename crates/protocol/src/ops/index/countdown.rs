//! How many records a build has left, as operators are told.
//!
//! A leader works that out from its debts and its sort. But a new leader must sort again, and inserts add to the leaves that are still
//! unread. So the leader logs the figure as it falls, and the group reports the least that it has logged.

use rightlink_tree::{Fences, Level};
use rightlink_wire::ordinary_keys;

use super::IndexCommand;
use crate::Format;
use crate::ops::{Command, Proposals};
use crate::state::GroupState;

/// The figure is worked out again when so many records have been read or sent as make one part in so many of it, or the longest
/// step. So it falls every few seconds even in a large group that gives way to clients.
const STEPS: u64 = 64;
const LONGEST_STEP: u64 = 16_384;

#[derive(Default)]
pub struct Countdown {
    /// The sort's work when the figure was last worked out.
    counted_at: Option<u64>,
}

impl Countdown {
    /// Logs the figure that `count` gives, if the leader's sort has done enough `work` since the last and it has fallen.
    pub fn tick(
        &mut self,
        work: u64,
        count: impl FnOnce() -> u64,
        state: &GroupState,
        proposals: &mut Proposals,
    ) {
        let logged = state.ledger.ext.records_to_index;
        let step = (logged.unwrap_or(0) / STEPS).min(LONGEST_STEP);
        let is_due = self.counted_at.is_none_or(|last| work.abs_diff(last) > step);
        if is_due && state.ledger.format() >= Format::V11 {
            self.counted_at = Some(work);
            let left = count();
            if logged.is_none_or(|logged| left < logged) {
                proposals
                    .push(&Command::Index(IndexCommand::CountDown(state.ledger.ext.indexed.build, left)));
            }
        }
    }
}

/// Counts the records of the leaves that debts cover, each once, except among the keys that have been `read`.
pub fn records_owed(read: Option<Fences>, state: &GroupState) -> u64 {
    let (mut owed, mut records) = (Vec::from_iter(read), 0);
    let mut debts: Vec<_> = state.ledger.ext.indexed.debts.iter().collect();
    debts.sort_by_key(|debt| debt.since);
    for debt in debts {
        let mut parts = Vec::from_iter(debt.keys.intersect(&ordinary_keys()));
        for counted in &owed {
            parts = parts.iter().flat_map(|part| part.without(counted)).collect();
        }
        let leaves = parts.iter().flat_map(|keys| state.nodes.overlapping(Level::LEAF, keys));
        let changed = leaves.filter(|node| node.ext.revisions.newest >= debt.since);
        records += changed.filter_map(|node| node.leaf()).map(|leaf| leaf.size().records as u64).sum::<u64>();
        owed.extend(parts);
    }
    records
}
