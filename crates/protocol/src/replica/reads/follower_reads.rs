//! Reads that a follower serves on its leader's behalf, by the same rule as [`super::read_index`].
//!
//! After the reads have arrived, the follower asks its leader what is committed. The question itself shows
//! that the follower knew no later term, and the answer that the leader knew none. If those two are a
//! majority, no later leader had acknowledged anything. The follower then applies that much, and reads.

use std::time::Duration;

use super::read_queue::ReadQueue;
use crate::base::identity::history::Prefix;
use crate::base::planted::planted;
use crate::base::raft::Position;
use crate::cluster::load::phases::Phase;
use crate::env::Env;
use crate::message::query::{Answer, Query};
use crate::message::replica::{ReplicaMessage, Round};
use crate::ops::records::read::Miss;
use crate::replica::identity::foreign_receipts::Verdict;
use crate::replica::overload::read_backlog::AnswerBudget;
use crate::replica::{Core, serve};
use crate::{MachineId, Moment, Term, Time};

/// A follower that is this slow leaves its reads to the leader.
const PATIENCE: Duration = Duration::from_millis(50);
const QUESTIONS_IN_FLIGHT: usize = 4;

struct Question {
    asked_at: Time,
    /// The leader's answer.
    committed: Option<(Position, Prefix)>,
}

/// The follower's half.
pub struct Proxy {
    queue: ReadQueue<Question>,
    budget: AnswerBudget,
    /// How many reads it has been asked for.
    pub asked: u64,
}

impl Proxy {
    pub fn new(env: &mut Env) -> Proxy {
        // An answer may still be on its way to an earlier replica of this group on this machine.
        Proxy {
            queue: ReadQueue::after(Round::random(&mut env.rng)),
            budget: AnswerBudget::default(),
            asked: 0,
        }
    }

    pub fn push(&mut self, read: Query, env: &mut Env) {
        self.asked += 1;
        if self.queue.is_full() { env.answer(read, Answer::NotHere) } else { self.queue.push(read) }
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn handle_committed(&mut self, round: Round, position: Position, prefix: Prefix) {
        if let Some(question) = self.queue.note_of(round) {
            question.committed = Some((position, prefix));
        }
    }

    /// Followers otherwise hear of a commit only with the next entry or pulse.
    pub fn hasten(&self, core: &mut Core) {
        for (committed, _) in self.queue.rounds().filter_map(|(_, question)| question.committed) {
            core.consensus.learn_committed(committed);
        }
    }

    /// `leader` is the one that this replica follows, if it is fit to vouch for its term.
    pub fn poll(&mut self, leader: Option<MachineId>, core: &mut Core, env: &mut Env) {
        let timeout = PATIENCE + leader.map_or(Duration::ZERO, |leader| env.peers.slack_with(leader));
        while let Some(question) = self.oldest().filter(|_| env.load.phases.present() != Phase::Messages) {
            if leader.is_some() && question.is_settled(core) {
                serve::each_read(self.queue.end_oldest(), core, |query, core| {
                    read(query, &mut self.budget, core, env)
                });
            } else if leader.is_none() || env.now - question.asked_at >= timeout {
                self.queue.end_oldest().into_iter().for_each(|query| env.answer(query, Answer::NotHere));
            } else {
                break;
            }
        }
        if let Some(round) =
            self.queue.begin(Question { asked_at: env.now, committed: None }, QUESTIONS_IN_FLIGHT)
        {
            match leader {
                Some(leader) => {
                    core.send(leader, ReplicaMessage::AskCommitted(core.consensus.term(), round), env)
                }
                None => env.wake_at(env.now),
            }
        }
    }

    fn oldest(&self) -> Option<&Question> {
        self.queue.rounds().next().map(|(_, question)| question)
    }
}

impl Question {
    /// Whether it is answered, and this replica has applied all that the leader had committed.
    fn is_settled(&self, core: &Core) -> bool {
        let is_applied = |(_, prefix)| core.consensus.has_applied(prefix) || planted!(FollowerReadsUnapplied);
        self.committed.is_some_and(is_applied) || planted!(FollowerReadsUnasked)
    }
}

/// The leader's half. `term` is the newest that the follower knew when it asked.
pub fn tell_committed(follower: MachineId, term: Term, round: Round, core: &Core, env: &mut Env) {
    let is_majority = core.consensus.membership().has_majority(|voter| voter == follower || voter == env.me);
    if core.is_current() && term == core.consensus.term() && is_majority {
        let (position, prefix) = (core.consensus.last_committed(), core.consensus.committed_prefix());
        core.send(follower, ReplicaMessage::Committed(round, position, prefix), env);
    }
}

/// Rule 1: the fences are checked only now. A read whose leaf has left, or is on disk, becomes a search. So does one
/// that this poll has no room to answer, or whose client has seen more than this replica, which the leader then judges.
fn read(query: Query, budget: &mut AnswerBudget, core: &mut Core, env: &mut Env) {
    let is_behind = core.lacks_receipt(&query.seen)
        || core.has_missed_recovery(&query.seen, env)
        || core.judge_foreign_receipts(&query.seen, env) != Verdict::Serve;
    if (is_behind && !planted!(FollowerIgnoresReceipt)) || !budget.allows(&query, env) {
        return env.answer(query, Answer::NotHere);
    }
    match serve::read(&query, false, &mut core.state, env) {
        Ok(outcome) => {
            env.counters.reads += 1;
            env.load.phases.note_read();
            budget.spend(&query.ask, &outcome, env);
            env.moments |= Moment::ReadByFollower;
            env.answer(query, Answer::served(outcome, None, core.receipt(env)));
        }
        Err(Miss::Elsewhere | Miss::Unread(_)) => env.answer(query, Answer::NotHere),
    }
}
