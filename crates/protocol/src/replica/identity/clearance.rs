//! When a replica may take part after a restart (Rule 11).
//!
//! Its group may have been retired while its machine was down. Until it is *cleared* it ignores Raft and the questions of read
//! rounds, and tells its mates that it takes no part. It may prove its disk meanwhile.
//!
//! It is cleared once its machine has passed the [restart check](crate::cluster::identity::roster_check), or once every other
//! voter says that it takes part. A recovery needs the operator's word that the absent members are stopped, so two members
//! that run show that there was none. That lets a group's members restart in turn while most machines are away.

use crate::Moment;
use crate::base::planted::planted;
use crate::env::Env;
use crate::message::heartbeat::RejoinPhase;
use crate::replica::Replica;

impl Replica {
    /// Clears the replica if it can be.
    pub(crate) fn poll_clearance(&mut self, env: &mut Env) {
        if self.is_cleared(env) {
            return;
        }
        // Only heartbeats that are meant for this start and have the group's incarnation digest are kept.
        let takes_part = |&voter: &_| {
            self.core.mates.live(voter, env).is_some_and(|mate| mate.ability == RejoinPhase::Proven)
        };
        let mut others = self.core.consensus.membership().voters.iter().filter(|&&voter| voter != env.me);
        let is_one_enough = planted!(OneVoterClears) && others.clone().any(takes_part);
        if (others.clone().count() >= 2 && others.all(takes_part)) || is_one_enough {
            (self.is_cleared_by_voters, env.heartbeat_now) = (true, true);
            env.moments |= Moment::ClearedByVoters;
        }
    }

    /// Returns what the replica tells its mates that it can do. While it may be about to be cleared, they let requests wait.
    pub(crate) fn ability_to_tell(&self, env: &Env) -> RejoinPhase {
        match self.proof.ability() {
            ability if self.is_cleared(env) => ability,
            _ if env.identity.roster_check.lacks_proof() => RejoinPhase::Asking,
            ability => ability.min(RejoinPhase::CatchingUp),
        }
    }

    /// Whether the replica may take part, as far as recoveries are concerned.
    pub(crate) fn is_cleared(&self, env: &Env) -> bool {
        !env.identity.roster_check.is_pending() || self.is_cleared_by_voters
    }
}
