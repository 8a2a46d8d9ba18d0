//! Making sure that some group serves a leaf's keys, before a replica that has lagged gives the leaf up.
//!
//! Its leader says that the leaf has moved on. But that may have been long ago, and the group that took it may have lost every
//! disk since. The leaf is then the last copy.

use std::time::Duration;

use rightlink_tree::{Fences, High, Key, Level};
use rightlink_wire::Op;

use crate::env::Network;
use crate::message::query::{Ask, InternalQuery, InternalQueryId};
use crate::state::Nodes;
use crate::{Index, Time};

/// A replica lags once it has been out of step for so long, and until it has been in step for as long. The second covers a
/// process that was paused, and that first hears what its leader said long ago.
const LAG: Duration = Duration::from_secs(1);
/// The pause before a key that nobody served is looked for again.
const REPEAT: Duration = Duration::from_secs(1);

/// Whether a replica hears promptly of what its group does.
#[derive(Default)]
pub struct Lag {
    /// What the leader had applied at its last pulse.
    goal: Index,
    /// The last pulse at which the replica had reached its goal.
    in_step_at: Option<Time>,
    lags_until: Time,
}

impl Lag {
    /// Returns the lag of a replica that has just begun with an empty log, and so has missed nothing.
    pub fn none(now: Time) -> Lag {
        Lag { in_step_at: Some(now), ..Lag::default() }
    }

    /// Notes what a leader and this replica have applied.
    pub fn compare(&mut self, leader: Index, own: Index, now: Time) {
        if own >= std::mem::replace(&mut self.goal, leader) {
            if self.is_out_of_step(now) {
                self.lags_until = now + LAG;
            }
            self.in_step_at = Some(now);
        }
    }

    pub fn may_lag(&self, now: Time) -> bool {
        now < self.lags_until || self.is_out_of_step(now)
    }

    fn is_out_of_step(&self, now: Time) -> bool {
        self.in_step_at.is_none_or(|at| now - at >= LAG)
    }
}

/// Looks for the owners of a replica's leaves, from left to right.
#[derive(Default)]
pub struct OwnerCheck {
    /// The keys up to here were found to be served.
    reached: Option<High>,
    asked: Option<InternalQueryId>,
    ask_at: Time,
}

impl OwnerCheck {
    /// Asks for the next owner if that is due, and returns whether all have been found.
    pub fn poll(&mut self, nodes: &Nodes, env: &mut Network) -> bool {
        let Some(from) = self.reached.as_ref().map_or(Some(Key::first()), |high| high.key().cloned()) else {
            return true;
        };
        let Some(leaf) = nodes.overlapping(Level::LEAF, &Fences::new(&from, None)).next() else {
            return true;
        };
        if self.asked.is_none() && env.now >= self.ask_at {
            let (id, key) = (InternalQueryId(env.rng.u64(..)), from.max(leaf.fences().low.clone()));
            env.errands.push(InternalQuery {
                group: nodes.group(),
                id,
                ask: Ask::Op(Op::Locate { key: key.into() }),
            });
            (self.asked, self.ask_at) = (Some(id), env.now + REPEAT);
        }
        false
    }

    /// Takes the end of a search, with the keys that its owner serves around the one that was sought, if it found one.
    pub fn handle_errand(&mut self, id: InternalQueryId, served: Option<&Fences>) {
        if let (Some(_), Some(served)) = (self.asked.take_if(|asked| *asked == id), served) {
            (self.reached, self.ask_at) = (Some(served.high.clone()), Time::ZERO);
        }
    }
}
