//! Starting from nothing, when a replica's disk has no room for a copy beside it.
//!
//! A copy replaces the old state only once it is complete. So a full disk may have no room to learn that its records have been
//! deleted. Such a replica can acknowledge nothing more. It is dropped while the others can do without it, and an empty one catches
//! up in its place, as after the loss of a disk.

use crate::Index;
use crate::env::Env;
use crate::message::heartbeat::{RejoinPhase, ReplicaHeartbeat};
use crate::replica::{Core, Replica};
use crate::roster::REPLICAS;
use crate::storage::STORE_RESERVE_BYTES;

/// A replica is copied afresh only if that makes it smaller by one part in so many.
const LEAST_GAIN_DIVISOR: u64 = 8;

impl Core {
    /// Whether the roster lists this machine in the group, and is moving none of its seats.
    fn is_to_stay(&self, env: &Env) -> bool {
        let entry = env.roster.groups.get(&self.state.group());
        entry.is_some_and(|entry| entry.reseating.is_none() && entry.members.contains(&env.me))
    }

    /// Whether this is an empty replica that no other machine is about to replace.
    pub(super) fn is_starting_afresh(&self, env: &Env) -> bool {
        self.consensus.applied().index == Index::default() && self.is_to_stay(env)
    }
}

impl Replica {
    /// Whether this replica takes the room that its own copy needs, and every other voter has all that it has.
    pub fn is_in_the_way_of_its_copy(&self, env: &Env) -> bool {
        if !self.intake.has_run_out_of_room(env) {
            return false;
        }
        let Core { consensus, state, mates, .. } = &self.core;
        let (voters, bytes) = (&consensus.membership().voters, state.nodes.total().bytes as u64);
        let least_gain = (bytes / LEAST_GAIN_DIVISOR).max(STORE_RESERVE_BYTES);
        let supersedes = |mate: &ReplicaHeartbeat| {
            mate.ability == RejoinPhase::Proven
                && mate.keeps_up()
                && !mate.has_damaged_pages
                && !mate.shows_fork(&self.core)
                && mate.applied.index >= consensus.last().index
                && mate.bytes + least_gain <= bytes
        };
        self.has_word_of_mates()
            && !self.has_other_history(env)
            && self.core.is_to_stay(env)
            && voters.len() == REPLICAS
            && voters.iter().all(|&voter| voter == env.me || mates.live(voter, env).is_some_and(supersedes))
    }
}
