//! Whether a group whose members hear each other has nevertheless stopped committing.
//!
//! There are many ways to that: disks hang or fill up, an election never ends, or the only follower is being rebuilt.
//! So this goes by the result and not by the cause. A group that has stalled is refused like one that has no majority,
//! and searches go round it. Like every timer, it decides only how soon a request fails.
//!
//! A write that is in the log can never be refused. So well before that verdict, the leader keeps new writes out of it.

use std::time::Duration;

use crate::env::{Env, Network};
use crate::message::query::LeaderStatus;
use crate::replica::Core;
use crate::{Index, Time};

/// A slow group elects a leader or commits an entry sooner than this, or else too late for its clients.
const PATIENCE: Duration = Duration::from_secs(5);
/// A commit is overdue after this long. Holding writes any sooner would cost each an extra sync on disks that still serve.
const OVERDUE: Duration = Duration::from_secs(2);

/// See the [module](self).
#[derive(Default)]
pub struct Stall {
    /// Since when, in running time, the replica has waited for a leader or a commit.
    since: Option<Time>,
    /// What was committed at the last tick.
    committed: Index,
    is_overdue: bool,
    is_lasting: bool,
}

impl Stall {
    /// Returns the state after one more tick.
    pub fn after_tick(&self, outlook: LeaderStatus, is_cleared: bool, core: &Core, env: &Env) -> Stall {
        let (now, committed) = (env.running_time(), core.consensus.committed());
        // No election is held without proof of the roster, and one that follows the proof has its full time.
        let is_barred =
            outlook == LeaderStatus::Electing && !is_cleared && env.identity.roster_check.lacks_proof();
        let is_waiting = match outlook {
            LeaderStatus::Electing => !is_barred,
            LeaderStatus::Leading | LeaderStatus::Following(_) => committed < core.consensus.last().index,
            LeaderStatus::NoMajority => false,
        };
        let since = is_waiting.then(|| self.since.filter(|_| committed == self.committed).unwrap_or(now));
        let has_waited = since.is_some_and(|since| now - since >= PATIENCE + env.peers.lenience());
        Stall {
            since,
            committed,
            is_overdue: since.is_some_and(|since| now - since >= OVERDUE),
            is_lasting: has_waited || is_barred || !core.mates.majority_can_sync(core, env),
        }
    }

    /// Whether the group has waited so long for a commit that it may turn out to have stalled.
    #[inline]
    pub fn is_overdue_at(&self, committed: Index) -> bool {
        self.is_overdue && committed == self.committed
    }

    /// Whether the replica has been waiting for a leader or a commit for this long.
    pub fn has_waited(&self, span: Duration, env: &Network) -> bool {
        self.since.is_some_and(|since| env.running_time() - since >= span)
    }

    /// Whether the group has stalled. A commit ends that at once, and not only at the next tick.
    pub fn holds_at(&self, committed: Index) -> bool {
        self.is_lasting && committed == self.committed
    }
}
