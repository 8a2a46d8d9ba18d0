//! Rule 7: reads that depend on no clock.
//!
//! A leader that was paused or cut off cannot tell that it has been replaced. So a read waits for a round,
//! begun after it arrived, in which a majority confirms the leader's term. One round serves all the reads
//! that arrived before it.

use std::collections::BTreeMap;

use super::read_queue::{ReadQueue, Round};
use super::{Core, ReplicaMessage};
use crate::env::Env;
use crate::planted::planted;
use crate::query::Query;
use crate::{Index, MachineId, Term};

/// The leader's half.
#[derive(Default)]
pub struct Rounds {
    /// With what was committed when each round began.
    queue: ReadQueue<Index>,
    confirmed: BTreeMap<MachineId, Round>,
}

impl Rounds {
    pub fn push(&mut self, read: Query) {
        self.queue.push(read);
    }

    pub fn is_full(&self) -> bool {
        self.queue.is_full()
    }

    pub fn handle_confirmed(&mut self, from: MachineId, round: Round) {
        let confirmed = self.confirmed.entry(from).or_default();
        *confirmed = round.max(*confirmed);
    }

    pub fn begin(&mut self, core: &Core, env: &mut Env) {
        if self.queue.begin(core.consensus.committed()).is_some() {
            self.ask(core, env);
        }
    }

    /// Asks about the latest round, which also settles those before it.
    pub fn ask(&self, core: &Core, env: &mut Env) {
        let Some((latest, _)) = self.queue.rounds().next_back() else { return };
        for &voter in &core.consensus.membership().voters {
            if voter != env.me && !env.peers.is_closed(voter) {
                core.send(voter, ReplicaMessage::Confirm(core.consensus.term(), latest), env);
            }
        }
    }

    /// The reads of the oldest round, if they may now be served.
    pub fn take_confirmed(&mut self, core: &Core, me: MachineId) -> Option<Vec<Query>> {
        let (round, &committed) = self.queue.rounds().next()?;
        let confirms = |voter| {
            voter == me
                || planted!(ReadWithoutRound)
                || self.confirmed.get(&voter).is_some_and(|&confirmed| confirmed >= round)
        };
        let is_confirmed = core.consensus.membership().has_majority(confirms);
        (is_confirmed && core.consensus.applied().index >= committed).then(|| self.queue.end_oldest())
    }

    pub fn abandon(self) -> impl Iterator<Item = Query> {
        self.queue.abandon()
    }
}

/// The half of a follower that is proven (Rule 9).
pub fn confirm(leader: MachineId, term: Term, round: Round, core: &Core, env: &mut Env) {
    if term == core.consensus.term() {
        core.send(leader, ReplicaMessage::Confirmed(term, round), env);
    }
}
