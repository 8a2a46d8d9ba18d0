//! Reads that a follower serves on its leader's behalf, by the same rule as [`super::read_index`].
//!
//! After the reads have arrived, the follower asks its leader what is committed. The question itself shows
//! that the follower knew no later term, and the answer that the leader knew none. If those two are a
//! majority, no later leader had acknowledged anything. The follower then applies that much, and reads.

use std::time::Duration;

use rightlink_tree::VISITS;

use super::read_queue::ReadQueue;
use crate::base::identity::history::Prefix;
use crate::base::planted::planted;
use crate::base::raft::Position;
use crate::cluster::load::phases::Phase;
use crate::env::{Env, Network};
use crate::message::query::{Answer, Query};
use crate::message::replica::{ReplicaMessage, Round};
use crate::ops::records::read::Miss;
use crate::ops::tables::drops;
use crate::persist::Unread;
use crate::replica::identity::foreign_receipts::Verdict;
use crate::replica::overload::read_backlog::ReadBacklog;
use crate::replica::{Core, serve};
use crate::{Index, MachineId, Moment, Term, Time};

/// A follower that takes this long to apply what its leader has named leaves its reads to the leader.
const PATIENCE: Duration = Duration::from_millis(50);
/// Forwarding reads to a leader that is silent or swamped would not help, and they would all burst on the next one. So they wait for
/// an answer for as long as an election may take, and the question is repeated.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
const ASK_AGAIN: Duration = Duration::from_millis(20);
/// So many reads may wait for this replica's disk, usually for [`PATIENCE`]. The leader's may be quicker, or have the leaf in memory.
const MAX_COLD_READS: usize = 4096;
/// A follower that keeps up is a few dozen entries behind its leader at most.
const FAR_BEHIND: u64 = 256;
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
    /// The reads whose question is settled, and for whose answers a poll has had no room. Forwarded, they would swamp the leader.
    backlog: ReadBacklog,
    /// The reads whose question is settled and that wait for a page.
    cold: Vec<(Query, Unread)>,
    cold_patience: Duration,
    /// What this replica had applied at its leader's last heartbeat.
    applied: Index,
    /// How many reads it has been asked for.
    pub asked: u64,
    /// When the present span began and the one before it, each with that count.
    spans: [(Time, u64); 2],
}

impl Proxy {
    pub fn new(env: &mut Network) -> Proxy {
        // An answer may still be on its way to an earlier replica of this group on this machine.
        Proxy {
            queue: ReadQueue::after(Round::random(&mut env.rng)),
            backlog: ReadBacklog::default(),
            cold: Vec::new(),
            cold_patience: PATIENCE,
            applied: Index::default(),
            asked: 0,
            spans: [(env.now, 0); 2],
        }
    }

    pub fn tick(&mut self, env: &mut Network) {
        self.backlog.tick(env);
        let now = env.now;
        if now - self.spans[0].0 >= RATE_SPAN {
            self.spans = [(now, self.asked), self.spans[0]];
        }
    }

    /// Compares what the `leader` has applied with the replica's `own`. Working off a long log makes all of a machine's turns
    /// long, so clients should keep the reads of its other groups away too.
    pub fn compare(&mut self, leader: Index, own: Index, env: &mut Network) {
        if std::mem::replace(&mut self.applied, own) != own && leader.0 > own.0 + FAR_BEHIND {
            env.load.offload.note_lag(env.cx.now);
        }
    }

    /// Returns the reads that wait, for this replica to serve now that it leads. If the last leader needed help with them, so will
    /// this one, and it cannot afford to find that out from a backlog.
    pub fn take_over(&mut self, env: &mut Network) -> Vec<Query> {
        let (since, before) = self.spans[1];
        let rate = (self.asked - before) as f32 / (env.now - since).max(RATE_SPAN).as_secs_f32();
        if rate > env.limits.busy_rate() {
            env.load.offload.expect_overload();
        }
        let emptied = ReadQueue::after(self.queue.latest());
        let cold =
            self.cold.drain(..).map(|(read, _)| read).chain(std::mem::take(&mut self.backlog).abandon());
        cold.chain(std::mem::replace(&mut self.queue, emptied).abandon()).collect()
    }

    pub fn push(&mut self, read: Query, env: &mut Network) {
        self.asked += 1;
        if self.queue.is_full() { pass_to_leader(read, env) } else { self.queue.push(read) }
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.cold.is_empty() && self.backlog.is_empty()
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
        self.poll_cold(leader, core, env);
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
                serve::each_read(self.queue.end_oldest(), core, |query, core| self.read(query, core, env));
            } else if guide == Guide::Nobody || is_behind || env.now - question.began_at >= LONGEST_WAIT {
                self.queue.end_oldest().into_iter().for_each(|query| pass_to_leader(query, env));
            } else {
                break;
            }
        }
        self.poll_backlog(leader.is_some(), core, env);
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

    /// Goes on with the reads whose pages have come. Only a replica that follows a `leader` is sure to have its state whole.
    fn poll_cold(&mut self, leader: Option<MachineId>, core: &mut Core, env: &mut Env) {
        // A backlog delays the pages too. A congested leader would be no quicker, and would have to read each of them again.
        let is_congested = |leader| core.burden_of(leader, env).is_some_and(|burden| burden.is_congested);
        let are_both_busy = env.load.gauge.is_strained(env.now) && leader.is_some_and(is_congested);
        self.cold_patience = if are_both_busy { LONGEST_WAIT } else { PATIENCE };
        self.backlog.review_fetches(&env.storage.pages, env.now);
        for (query, unread) in std::mem::take(&mut self.cold) {
            if leader.is_none() || env.now - query.arrived >= self.cold_patience {
                env.answer(query, Answer::NotHere);
            } else if env.storage.pages.is_still(unread) {
                self.await_page(query, unread, env);
            } else if let Some(query) = self.backlog.admit_fetched(query, env) {
                self.read_now(query, core, env);
            }
        }
    }

    /// Serves as many of the reads that wait for their turn as this poll has room for.
    fn poll_backlog(&mut self, follows: bool, core: &mut Core, env: &mut Env) {
        if !follows {
            std::mem::take(&mut self.backlog).abandon().for_each(|query| env.answer(query, Answer::NotHere));
        } else if env.load.phases.present() != Phase::Messages {
            for served in 0.. {
                let Some(query) = self.backlog.next(env) else { break };
                if served % VISITS == 0 {
                    serve::prefetch([&query].into_iter().chain(self.backlog.upcoming()), core);
                }
                self.read_now(query, core, env);
            }
        }
    }

    fn await_page(&mut self, query: Query, unread: Unread, env: &mut Network) {
        env.wake_at(query.arrived + self.cold_patience);
        self.cold.push((query, unread));
    }

    fn read(&mut self, query: Query, core: &mut Core, env: &mut Env) {
        if let Some(query) = self.backlog.admit(query, env) {
            self.read_now(query, core, env);
        }
    }

    /// Rule 1: the fences are checked only now. A read whose leaf has left, or is damaged, becomes a search. So does one
    /// whose client has seen more than this replica, or whose table has been dropped, which the leader then judges.
    fn read_now(&mut self, query: Query, core: &mut Core, env: &mut Env) {
        let is_behind = core.lacks_receipt(&query.seen)
            || core.has_missed_recovery(&query.seen, env)
            || core.judge_foreign_receipts(&query.seen, env) != Verdict::Serve;
        if (is_behind && !planted!(FollowerIgnoresReceipt)) || drops::forbid(&query, &core.state.ledger) {
            return env.answer(query, Answer::NotHere);
        }
        match serve::read(&query, false, &mut core.state, env) {
            Ok(outcome) => {
                env.counters.reads += 1;
                env.load.phases.note_read();
                self.backlog.spend(&query.ask, &outcome, env);
                env.moments |= Moment::ReadByFollower;
                env.net.answer(query, Answer::served(outcome, None, core.receipt(env)));
            }
            Err(Miss::Unread(unread @ Unread::Reading(_))) if self.cold.len() < MAX_COLD_READS => {
                self.backlog.await_page(&query.ask, unread, env);
                self.await_page(query, unread, env)
            }
            Err(Miss::Elsewhere | Miss::Unread(_)) => env.answer(query, Answer::NotHere),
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
pub fn tell_committed(follower: MachineId, term: Term, round: Round, core: &Core, env: &mut Network) {
    let is_majority = core.consensus.membership().has_majority(|voter| voter == follower || voter == env.me);
    if core.is_current() && term == core.consensus.term() && is_majority {
        let (position, prefix) = (core.consensus.last_committed(), core.consensus.committed_prefix());
        core.send(follower, ReplicaMessage::Committed(round, position, prefix), env);
    }
}

/// Forwards a read because this replica is slow or behind. That costs the leader several times as much as a read of its own, so
/// the client is told to send no more.
pub fn pass_to_leader(read: Query, env: &mut Network) {
    env.load.offload.note_lag(env.now);
    env.answer(read, Answer::NotHere);
}
