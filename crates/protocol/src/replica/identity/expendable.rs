//! Whether a follower could lose its disk now at no cost but a copy.

use crate::base::condition::Condition;
use crate::env::Env;
use crate::message::heartbeat::{RejoinPhase, ReplicaHeartbeat};
use crate::replica::Replica;
use crate::roster::REPLICAS;

impl Replica {
    /// Returns the size of its leader's replica, if it hears one.
    pub fn bytes_of_leader(&self, env: &Env) -> Option<u64> {
        Some(self.core.mates.live(self.followed(env)?, env)?.bytes)
    }

    /// Whether every other voter is sound, and has applied this follower's whole log in its present term. It has then made no
    /// promise that anyone could still need.
    pub fn is_expendable(&self, env: &Env) -> bool {
        let (consensus, group) = (&self.core.consensus, self.core.state.group());
        let has_all = |mate: &ReplicaHeartbeat| {
            mate.ability == RejoinPhase::Proven
                && mate.condition < Condition::Faulty
                && !mate.has_damaged_pages
                && mate.term == consensus.term()
                && mate.generation == consensus.membership().generation
                && mate.applied.index >= consensus.last().index
                && !mate.shows_fork(&self.core)
        };
        let voters = &consensus.membership().voters;
        let mut others = voters.iter().filter(|&&voter| voter != env.me);
        self.followed(env).is_some()
            && self.core.state.is_whole()
            && self.proxy.is_idle()
            && !self.has_other_history(env)
            && env.roster.recovery().is_none()
            && env.roster.groups.get(&group).is_some_and(|entry| entry.reseating.is_none())
            && voters.len() >= REPLICAS
            && others.all(|&voter| self.core.mates.live(voter, env).is_some_and(has_all))
    }
}
