//! Rule 7: reads that depend on no clock.
//!
//! A leader that was paused or cut off cannot tell that it has been replaced. So a read waits for a round,
//! begun after it arrived, in which a majority confirms the leader's term. One round serves all the reads
//! that arrived before it.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Core, ReplicaMessage};
use crate::env::Env;
use crate::planted::planted;
use crate::query::Query;
use crate::{Index, MachineId};

const ROUNDS_IN_FLIGHT: usize = 4;

/// Counts the rounds of one term, so no two are ever confused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round(u64);

impl Round {
    pub fn random(rng: &mut fastrand::Rng) -> Round {
        Round(rng.u64(..u64::MAX / 2))
    }

    pub fn next(self) -> Round {
        Round(self.0 + 1)
    }
}

#[derive(Default)]
pub struct Rounds {
    latest: Round,
    /// Reads that arrived after the latest round began.
    next: Vec<Query>,
    /// Each round, what was committed when it began, and its reads.
    begun: VecDeque<(Round, Index, Vec<Query>)>,
    confirmed: BTreeMap<MachineId, Round>,
    waiting: usize,
}

impl Rounds {
    pub fn push(&mut self, read: Query) {
        self.waiting += 1;
        self.next.push(read);
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }

    pub fn handle_confirmed(&mut self, from: MachineId, round: Round) {
        let confirmed = self.confirmed.entry(from).or_default();
        *confirmed = round.max(*confirmed);
    }

    pub fn begin(&mut self, core: &Core, env: &mut Env) {
        if !self.next.is_empty() && self.begun.len() < ROUNDS_IN_FLIGHT {
            self.latest.0 += 1;
            let room = Vec::with_capacity(self.next.len());
            self.begun.push_back((
                self.latest,
                core.consensus.committed(),
                std::mem::replace(&mut self.next, room),
            ));
            self.ask(core, env);
        }
    }

    /// Asks about the latest round, which also settles those before it.
    pub fn ask(&self, core: &Core, env: &mut Env) {
        for &voter in &core.consensus.membership().voters {
            if voter != env.me && !self.begun.is_empty() && !env.peers.is_closed(voter) {
                core.send(voter, ReplicaMessage::Confirm(core.consensus.term(), self.latest), env);
            }
        }
    }

    /// The reads of the oldest round, if they may now be served.
    pub fn take_confirmed(&mut self, core: &Core, me: MachineId) -> Option<Vec<Query>> {
        let &(round, committed, _) = self.begun.front()?;
        let confirms = |voter| {
            voter == me
                || planted!(ReadWithoutRound)
                || self.confirmed.get(&voter).is_some_and(|&confirmed| confirmed >= round)
        };
        if !core.consensus.membership().has_majority(confirms) || core.consensus.applied().index < committed {
            return None;
        }
        let (.., reads) = self.begun.pop_front()?;
        self.waiting -= reads.len();
        Some(reads)
    }

    pub fn abandon(self) -> impl Iterator<Item = Query> {
        self.begun.into_iter().flat_map(|(.., reads)| reads).chain(self.next)
    }
}
