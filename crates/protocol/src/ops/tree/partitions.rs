//! Keeping each [partition](rightlink_wire::partition_of) in one group, so that an atomic write is one log entry.
//!
//! Splits, merges and sealing stay within a group, so they need know nothing of partitions. Only a handoff makes a new border
//! between groups, and the [giver](Giver::offer) moves the bounds of every run out of the partitions that they lie in. A
//! partition that is larger than a run therefore stays where it is, and keeps its group from [retiring](super::retire).
//!
//! A recovery that is interrupted leaves some of a lost group's keys to another successor, wherever it had got to. The
//! group on the left of such a border then hands its part to the one on the right.

use std::time::Duration;

use rightlink_tree::{Fences, High, Key, Level};
use rightlink_wire::{TABLES_START, divides_partition, partition_keys};

use super::handoff::Giver;
use crate::Time;
use crate::base::planted::planted;
use crate::env::Env;
use crate::message::leaves::Run;
use crate::state::GroupState;
use crate::state::Nodes;

/// An offer that is declined gets no answer.
const OFFER_AGAIN: Duration = Duration::from_millis(250);

/// Returns the bounds just before and just after the partition that `bound` divides, or else `bound` twice.
fn around(bound: &Key) -> [Key; 2] {
    match partition_keys(bound).filter(|_| divides_partition(bound) && !planted!(HandoffDividesPartition)) {
        Some(Fences { low, high: High::Key(high) }) => [low, high],
        _ => [bound.clone(), bound.clone()],
    }
}

/// Returns the whole partitions that begin among `keys`. Neighbouring ranges give neighbouring results.
pub fn beginning_in(keys: &Fences) -> Fences {
    let after = |bound| around(bound)[1].clone();
    Fences { low: after(&keys.low), high: keys.high.key().map(after).map_or(High::End, High::Key) }
}

impl Run {
    /// Returns the run that has at most `bytes` and divides no partition, if there is one. It takes in the rest of the partitions
    /// at its ends, or else leaves them out. Its bounds may then lie inside leaves.
    pub fn of_whole_partitions(self, bytes: usize, nodes: &Nodes) -> Option<Run> {
        if self.level > Level::LEAF || !self.fences.bounds().any(|bound| divides_partition(bound)) {
            return self.fits(bytes, nodes).then_some(self);
        }
        let extent = nodes.extent(Level::LEAF, self.fences.top())?;
        let [wide_low, low] = around(&self.fences.low);
        let [high, wide_high] =
            self.fences.high.key().map_or([High::End, High::End], |key| around(key).map(High::Key));
        let choices = [(&wide_low, &wide_high), (&low, &wide_high), (&wide_low, &high), (&low, &high)];
        choices.into_iter().find_map(|(low, high)| {
            let fences = extent.intersect(&Fences { low: low.clone(), high: high.clone() })?;
            Some(Run { level: Level::LEAF, fences })
                .filter(|run| !run.fences.is_empty() && run.fits(bytes, nodes))
        })
    }
}

/// The leader's part in joining a partition that is divided.
#[derive(Default)]
pub struct Joiner {
    offered: Option<(Run, Time)>,
}

impl Joiner {
    pub fn tick(&mut self, state: &GroupState, giver: &mut Giver, env: &mut Env) {
        if !state.ledger.handoffs.outgoing().is_empty() {
            return;
        }
        let is_awaited = |(run, at): &(Run, Time)| {
            env.now - *at < OFFER_AGAIN && state.nodes.serves(run.level, run.fences.top())
        };
        if self.offered.as_ref().is_some_and(is_awaited) {
            return;
        }
        let (nodes, tables) = (&state.nodes, Fences::new(TABLES_START, None));
        for extent in nodes.extents_within(Level::LEAF, &tables) {
            let Some([start, _]) = extent.high.key().map(around).filter(|[start, end]| start != end) else {
                continue;
            };
            let mut run = Run { level: Level::LEAF, fences: Fences { low: start.max(extent.low), ..extent } };
            let (mut leaves, mut bytes) = (nodes.overlapping(Level::LEAF, &run.fences).rev(), 0);
            let Some(last) = leaves.next() else { continue };
            let fitting = leaves.take_while(|leaf| {
                bytes += leaf.bytes();
                bytes <= env.limits.run_bytes / 2
            });
            run.fences.low = run.fences.low.max(fitting.last().unwrap_or(last).fences().low.clone());
            if let Some(right) = last.header.right.filter(|right| right.group != nodes.group()) {
                giver.offer_as_it_is(run.clone(), right.group, None, nodes, env);
                self.offered = Some((run, env.now));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rightlink_tree::Record;
    use rightlink_wire::{TableId, TableKind};

    use super::*;
    use crate::Index;
    use crate::ops::records::write::change_leaf;
    use crate::ops::tree::split;
    use crate::roster::{FIRST_GROUP, Settings};

    const LOADS: TableId = TableId::new(TableKind { is_timed: false, is_atomic: true }, 1);

    fn keys(low: &str, high: &str) -> Fences {
        Fences::new(&LOADS.key(low.as_bytes()), Some(&LOADS.key(high.as_bytes())))
    }

    #[test]
    fn a_run_takes_in_the_partitions_at_its_ends_unless_they_are_too_large() {
        let mut state = GroupState::empty(FIRST_GROUP, &Settings::default());
        state.found(None);
        let nodes = &mut state.nodes;
        for (partition, leaves) in [("a", 2), ("big", 9), ("c", 2), ("d", 2)] {
            for key in (0..leaves).map(|leaf| LOADS.key(format!("{partition}/{leaf}").as_bytes())) {
                split::cut(&key[..].into(), Index(2), nodes);
                let record = Record::new(&key, Some(&[0; 1000]));
                let write =
                    |leaf: &mut _| change_leaf(record, Default::default(), leaf, crate::state::Pins::NONE);
                nodes.edit(Level::LEAF, rightlink_tree::Point::At(&key), Index(2), write);
            }
        }
        let moved = |low, high| {
            let run = Run { level: Level::LEAF, fences: keys(low, high) };
            run.of_whole_partitions(6000, nodes).map(|run| run.fences)
        };
        assert_eq!(moved("c/1", "d/1"), Some(keys("c/", "d0")));
        assert_eq!(moved("big/7", "c/1"), Some(keys("big0", "c0")));
        assert_eq!(moved("a/1", "big/2"), Some(keys("a/", "big/")));
        assert_eq!(moved("big/2", "big/4"), None);
        assert_eq!(beginning_in(&keys("a/1", "c/1")), keys("a0", "c0"));
    }
}
