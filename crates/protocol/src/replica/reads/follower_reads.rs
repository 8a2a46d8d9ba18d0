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

/// A follower that takes this long to apply what its leader has named leaves its reads to the leader.
const PATIENCE: Duration = Duration::from_millis(50);
/// Forwarding reads to a leader that is silent or swamped would not help, and they would all burst on the next one. So they wait for
/// an answer for as long as an election may take, and the question is repeated.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
const ASK_AGAIN: Duration = Duration::from_millis(20);
const QUESTIONS_IN_FLIGHT: usize = 4;
/// The rate of reads is taken over this span, which outlasts an election.
const RATE_SPAN: Duration = Duration::from_secs(1);

/// Whom a replica can ask what is committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Guide {
    Leader(MachineId),
    /// There will probably be a leader in a moment.
    Awaited,
    /// The group has no majority, or this replica may not vouch for a term.
    Nobody,
}

struct Question {
    began_at: Time,
    /// Who was last asked, and when.
    asked: Option<(MachineId, Time)>,
    /// The leader's answer, and when it came.
    committed: Option<(Position, Prefix, Time)>,
}

/// The follower's half.
pub struct Proxy {
    queue: ReadQueue<Question>,
    budget: AnswerBudget,
    /// How many reads it has been asked for.
    pub asked: u64,
    /// When the present span began and the one before it, each with that count.
    spans: [(Time, u64); 2],
}

impl Proxy {
    pub fn new(env: &mut Env) -> Proxy {
        // An answer may still be on its way to an earlier replica of this group on this machine.
        Proxy {
            queue: ReadQueue::after(Round::random(&mut env.rng)),
            budget: AnswerBudget::default(),
            asked: 0,
            spans: [(env.now, 0); 2],
        }
    }

    pub fn tick(&mut self, now: Time) {
        if now - self.spans[0].0 >= RATE_SPAN {
            self.spans = [(now, self.asked), self.spans[0]];
        }
    }

    /// Returns the reads that wait, for this replica to serve now that it leads. If the last leader needed help with them, so will
    /// this one, and it cannot afford to find that out from a backlog.
    pub fn take_over(&mut self, env: &mut Env) -> Vec<Query> {
        let (since, before) = self.spans[1];
        let rate = (self.asked - before) as f32 / (env.now - since).max(RATE_SPAN).as_secs_f32();
        if rate > env.limits.busy_rate() {
            env.load.offload.expect_overload();
        }
        let emptied = ReadQueue::after(self.queue.latest());
        std::mem::replace(&mut self.queue, emptied).abandon().collect()
    }

    pub fn push(&mut self, read: Query, env: &mut Env) {
        self.asked += 1;
        if self.queue.is_full() { pass_to_leader(read, env) } else { self.queue.push(read) }
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn handle_committed(&mut self, round: Round, position: Position, prefix: Prefix, now: Time) {
        if let Some(question) = self.queue.note_of(round) {
            question.committed.get_or_insert((position, prefix, now));
        }
    }

    /// Followers otherwise hear of a commit only with the next entry or pulse.
    pub fn hasten(&self, core: &mut Core) {
        for (committed, ..) in self.queue.rounds().filter_map(|(_, question)| question.committed) {
            core.consensus.learn_committed(committed);
        }
    }

    pub fn poll(&mut self, guide: Guide, core: &mut Core, env: &mut Env) {
        let leader = if let Guide::Leader(leader) = guide { Some(leader) } else { None };
        loop {
            self.queue
                .begin(Question { began_at: env.now, asked: None, committed: None }, QUESTIONS_IN_FLIGHT);
            let Some(question) = self.oldest().filter(|_| env.load.phases.present() != Phase::Messages)
            else {
                break;
            };
            let slack = leader.map_or(Duration::ZERO, |leader| env.peers.slack_with(leader));
            let is_behind = question.committed.is_some_and(|(.., at)| env.now - at >= PATIENCE + slack);
            if leader.is_some() && question.is_settled(core) {
                serve::each_read(self.queue.end_oldest(), core, |query, core| {
                    read(query, &mut self.budget, core, env)
                });
            } else if guide == Guide::Nobody || is_behind || env.now - question.began_at >= LONGEST_WAIT {
                self.queue.end_oldest().into_iter().for_each(|query| pass_to_leader(query, env));
            } else {
                break;
            }
        }
        let Some(leader) = leader else { return };
        for (round, question) in self.queue.rounds_mut().filter(|(_, question)| question.committed.is_none())
        {
            let asked_at = question.asked.filter(|&(asked, at)| asked == leader && env.now - at < ASK_AGAIN);
            let (_, asked_at) = *question.asked.insert(asked_at.unwrap_or_else(|| {
                core.send(leader, ReplicaMessage::AskCommitted(core.consensus.term(), round), env);
                (leader, env.now)
            }));
            env.wake_at(asked_at + ASK_AGAIN);
        }
    }

    fn oldest(&self) -> Option<&Question> {
        self.queue.rounds().next().map(|(_, question)| question)
    }
}

impl Question {
    /// Whether it is answered, and this replica has applied all that the leader had committed.
    fn is_settled(&self, core: &Core) -> bool {
        let is_applied =
            |(_, prefix, _)| core.consensus.has_applied(prefix) || planted!(FollowerReadsUnapplied);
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

/// Forwards a read because this replica is slow or behind. That costs the leader several times as much as a read of its own, so
/// the client is told to send no more.
pub fn pass_to_leader(read: Query, env: &mut Env) {
    env.load.offload.note_lag(env.now);
    env.answer(read, Answer::NotHere);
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
