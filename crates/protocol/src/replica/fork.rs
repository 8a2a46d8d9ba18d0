//! Two replicas of one group that have applied different entries at one index. See [`History`](crate::consensus::History).
//!
//! Each pulse says what its sender has applied. The replica that is further on can compare, and its own pulse then
//! tells the other. From then on neither follows the other, counts on it, or takes a page from it.
//!
//! One of the two has a history that is not the group's. If it is known to have lost data, and the other leads, it
//! is emptied and rebuilt as a wiped disk is. Otherwise it may hold the last copy of acknowledged writes, as when
//! a majority has gone back together. It is then kept as it is, even once it has lost its seat, takes no part, and tells
//! operators so.

use super::{Core, Replica, Standing};
use crate::env::Env;

impl Standing {
    /// Whether the sender's history and this replica's are known to differ.
    pub(super) fn shows_fork(&self, core: &Core) -> bool {
        core.consensus.has_forked_from(self.applied)
            || self.refutes.is_some_and(|prefix| core.consensus.has_applied(prefix))
    }
}

impl Replica {
    /// Whether the group is led by a replica with another history, on a membership no older than this one's.
    pub fn has_forked_from_leader(&self, env: &Env) -> bool {
        let generation = self.core.consensus.membership().generation;
        self.core.mates.live_leaders(generation, env).any(|leader| leader.shows_fork(&self.core))
    }

    /// Whether any replica that is in touch has another history, even if nobody leads.
    pub fn has_forked_mate(&self, env: &Env) -> bool {
        let mates = self.mates(env).into_iter();
        mates.filter_map(|mate| self.core.mates.live(mate, env)).any(|mate| mate.shows_fork(&self.core))
    }

    /// Whether this replica must be dropped, so that an empty one can take its place.
    pub fn needs_rebuilding(&self, env: &Env) -> bool {
        self.is_forgetful() && !self.is_halted && self.proxy.is_idle() && self.has_forked_from_leader(env)
    }
}
