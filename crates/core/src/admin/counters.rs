//! The counts of events that a machine reports.

use crate::base::extension::extension;
use serde::{Deserialize, Serialize};

/// What has happened on one machine since it started. Changes to the tree are counted by their leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Counters {
    pub reads: u64,
    pub writes: u64,
    pub refusals: u64,
    /// Searches that this machine made for its clients.
    pub searches: u64,
    pub forwards: u64,
    /// The steps of those searches. Each is counted once, by the machine that searches. First, the right links that
    /// were followed from one group to another.
    pub moves_right: u64,
    /// Searches for which the last group crossed leaves of its own, since the key was not in the first leaf of the run.
    pub moves_inside: u64,
    /// Forwarding facts that a group answered with.
    pub moves_followed: u64,
    /// Groups that had no lead to give, so that the search went up a level.
    pub moves_up: u64,
    /// Steps down from the primary copy of an interior node.
    pub moves_down: u64,
    /// Pauses for a node that had left one group and not yet reached the next.
    pub waits_for_arrival: u64,
    pub root_restarts: u64,
    /// Last-resort queries that this machine made for the others, each of which asks every group.
    pub surveys: u64,
    pub leaf_splits: u64,
    pub interior_splits: u64,
    pub merges: u64,
    /// Steps of retention, each of which dropped a run of leaves or trimmed one.
    pub expiries: u64,
    pub posts: u64,
    pub handoffs: u64,
    /// The size of the nodes that were handed off.
    pub handoff_bytes: u64,
    /// The sessions whose write ids went with them.
    pub handoff_sessions: u64,
    /// Requests that waited here for a leaf which was on its way to another group.
    pub waits_for_handoff: u64,
    /// Digests of other machines' copies that were compared with what this one has, and those that differed.
    pub copies_compared: u64,
    pub copies_stale: u64,
    pub relays_sent: u64,
    pub envelopes_sent: u64,
    pub elections_won: u64,
    /// Elections that a leader asked for, to hand over its lead.
    pub leads_offered: u64,
    /// How often the machine was put on probation.
    pub probations: u64,
    pub snapshots_installed: u64,
    pub checkpoints: u64,
    pub pages_read: u64,
    pub pages_damaged: u64,
    pub pages_repaired: u64,
    #[serde(skip)]
    pub ext: CountersExt,
}

extension! {
    #[derive(Eq)]
    pub struct CountersExt for Counters {
        1 => pub segments_sealed: u64,
    }
}
