//! Reads that a follower serves on its leader's behalf, by the same rule as [`super::rounds`].
//!
//! After the reads have arrived, the follower asks its leader what is committed. The question itself shows
//! that the follower knew no later term, and the answer that the leader knew none. If those two are a
//! majority, no later leader had acknowledged anything. The follower then applies that much, and reads.

use std::collections::VecDeque;
use std::time::Duration;

use super::rounds::Round;
use super::{Core, ReplicaMessage, serve};
use crate::consensus::Position;
use crate::env::Env;
use crate::ops::read::Miss;
use crate::planted::planted;
use crate::query::{Answer, Query};
use crate::{MachineId, Moment, Time};

const MAX_READS: usize = 32_768;
const ROUNDS_IN_FLIGHT: usize = 4;
/// A follower that is this slow leaves its reads to the leader.
const PATIENCE: Duration = Duration::from_millis(50);

struct Batch {
    round: Round,
    began: Time,
    committed: Option<Position>,
    reads: Vec<Query>,
}

pub struct Proxy {
    latest: Round,
    /// Reads that arrived after the latest round began.
    next: Vec<Query>,
    begun: VecDeque<Batch>,
    waiting: usize,
}

impl Proxy {
    pub fn new(env: &mut Env) -> Proxy {
        // An answer may still be on its way to an earlier replica of this group on this machine.
        Proxy { latest: Round::random(&mut env.rng), next: Vec::new(), begun: VecDeque::new(), waiting: 0 }
    }

    pub fn push(&mut self, read: Query, env: &mut Env) {
        if self.waiting >= MAX_READS {
            return env.answer(read, Answer::NotHere);
        }
        self.waiting += 1;
        self.next.push(read);
    }

    pub fn is_idle(&self) -> bool {
        self.waiting == 0
    }

    pub fn handle_committed(&mut self, round: Round, committed: Position) {
        if let Some(batch) = self.begun.iter_mut().find(|batch| batch.round == round) {
            batch.committed = Some(committed);
        }
    }

    /// Followers otherwise hear of a commit only with the next entry or pulse.
    pub fn hasten(&self, core: &mut Core) {
        for committed in self.begun.iter().filter_map(|batch| batch.committed) {
            core.consensus.learn_committed(committed);
        }
    }

    /// `leader` is the one that this replica follows, if it is fit to vouch for its term.
    pub fn poll(&mut self, leader: Option<MachineId>, core: &mut Core, env: &mut Env) {
        while let Some(batch) = self.begun.front() {
            let is_applied =
                |at: Position| at.index <= core.consensus.applied().index || planted!(FollowerReadsUnapplied);
            let is_ready = batch.committed.is_some_and(is_applied) || planted!(FollowerReadsUnasked);
            if !is_ready && leader.is_some() && env.now - batch.began < PATIENCE {
                break;
            }
            let reads = self.begun.pop_front().expect("just seen").reads;
            self.waiting -= reads.len();
            if is_ready && leader.is_some() {
                serve::each_read(reads, core, |query, core| read(query, core, env));
            } else {
                reads.into_iter().for_each(|query| env.answer(query, Answer::NotHere));
            }
        }
        if !self.next.is_empty() && self.begun.len() < ROUNDS_IN_FLIGHT {
            self.begin(leader, core, env);
        }
    }

    fn begin(&mut self, leader: Option<MachineId>, core: &Core, env: &mut Env) {
        self.latest = self.latest.next();
        let room = Vec::with_capacity(self.next.len());
        let reads = std::mem::replace(&mut self.next, room);
        self.begun.push_back(Batch { round: self.latest, began: env.now, committed: None, reads });
        match leader {
            Some(leader) => {
                core.send(leader, ReplicaMessage::AskCommitted(core.consensus.term(), self.latest), env)
            }
            None => env.wake_at(env.now),
        }
    }
}

/// Rule 1: the fences are checked only now. A read whose leaf has left, or is on disk, becomes a search.
fn read(query: Query, core: &mut Core, env: &mut Env) {
    match serve::read(&query, false, &mut core.state, env) {
        Ok(outcome) => {
            env.counters.reads += 1;
            env.moments |= Moment::ReadByFollower;
            env.answer(query, Answer::Done { outcome, found: None });
        }
        Err(Miss::Elsewhere | Miss::Unread(_)) => env.answer(query, Answer::NotHere),
    }
}
