//! Rule 7: reads that depend on no clock.
//!
//! A leader that was paused or cut off cannot tell that it has been replaced. So a read waits for a round,
//! begun after it arrived, in which a majority confirms the leader's term. One round serves all the reads
//! that arrived before it. [`crate::replica::raft::thrifty`] decides which followers are asked first.

use std::collections::BTreeMap;
use std::time::Duration;

use super::read_queue::ReadQueue;
use crate::base::planted::planted;
use crate::cluster::load::cadence::BATCHING_RATE;
use crate::env::{Env, Network};
use crate::message::query::Query;
use crate::message::replica::{ReplicaMessage, Round};
use crate::replica::Core;
use crate::{Index, MachineId, Term, Time};

/// The longest that a confirmation waits for the acknowledgment of entries, with which it then shares a packet.
const PIGGYBACK_WAIT: Duration = Duration::from_millis(2);

/// The leader's half.
#[derive(Default)]
pub struct ReadIndex {
    /// With what was committed when each round began.
    queue: ReadQueue<Index>,
    confirmed: BTreeMap<MachineId, Round>,
}

impl ReadIndex {
    pub fn push(&mut self, read: Query) {
        self.queue.push(read);
    }

    /// Has another round begin, although no read may wait for it, and returns it.
    pub fn demand_round(&mut self) -> Round {
        self.queue.demand_round()
    }

    pub fn has_ended(&self, round: Round) -> bool {
        round <= self.latest() && self.queue.rounds().next().is_none_or(|(oldest, _)| round < oldest)
    }

    pub fn is_full(&self) -> bool {
        self.queue.is_full()
    }

    pub fn handle_confirmed(&mut self, from: MachineId, round: Round) {
        let confirmed = self.confirmed.entry(from).or_default();
        *confirmed = round.max(*confirmed);
    }

    /// Whether `voter` has confirmed `round`, or a later one.
    pub fn has_confirmed(&self, voter: MachineId, round: Round) -> bool {
        self.confirmed.get(&voter).is_some_and(|&confirmed| confirmed >= round)
    }

    /// Begins a round if any reads need one, fewer than `window` are in flight, and it is time. Nobody is asked about it yet.
    pub fn begin(&mut self, window: usize, core: &Core, env: &mut Network) {
        if self.queue.may_begin(window) {
            match env.load.cadence.admit_round(env.cx.now) {
                Ok(()) => _ = self.queue.begin(core.consensus.committed(), window),
                Err(at) => env.wake_at(at),
            }
        }
    }

    /// Returns the round that began last.
    pub fn latest(&self) -> Round {
        self.queue.latest()
    }

    /// Asks all followers but the `spares` about the latest round, which also settles those before it. One that has fallen
    /// silent is left out while the others suffice. It would answer thousands of old questions when it returned.
    pub fn ask(&self, spares: &[MachineId], core: &Core, env: &mut Network) {
        let Some((latest, _)) = self.queue.rounds().next_back() else { return };
        let membership = core.consensus.membership();
        let others_suffice =
            |env: &Network| membership.has_majority(|voter| voter == env.me || env.hears(voter));
        for &voter in &membership.voters {
            let is_needed =
                |env: &Network| env.hears(voter) || !(env.peers.is_closed(voter) || others_suffice(env));
            if voter != env.me && !spares.contains(&voter) && is_needed(env) {
                core.send(voter, ReplicaMessage::Confirm(core.consensus.term(), latest), env);
            }
        }
    }

    /// The reads of the oldest round, if they may now be served.
    pub fn take_confirmed(&mut self, core: &Core, me: MachineId) -> Option<Vec<Query>> {
        let (round, &committed) = self.queue.rounds().next()?;
        let confirms = |voter| voter == me || planted!(ReadWithoutRound) || self.has_confirmed(voter, round);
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
        // Reads do not wait for a disk that is slow.
        let acknowledges_soon =
            !core.consensus.is_synced() && env.storage.log.sync_time(env.now) < PIGGYBACK_WAIT;
        // A busy leader has so many reads in each round that a packet of their own costs them little.
        let is_light = || core.burden_of(leader, env).is_none_or(|burden| burden.rate < BATCHING_RATE);
        let deadline = if acknowledges_soon && is_light() { env.now + PIGGYBACK_WAIT } else { Time::ZERO };
        core.send_by(leader, ReplicaMessage::Confirmed(term, round), deadline, env);
    }
}
