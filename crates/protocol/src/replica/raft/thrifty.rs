//! Thrifty replication: a leader hurries only as many followers as a majority needs.
//!
//! In a group of three, one follower's answer commits an entry or confirms a read. The other follower is *spare*. It is
//! not asked about reads, and its entries are deferred (see [`crate::cluster::outbox`]), so that it takes many with one packet,
//! one wake-up and one sync.
//!
//! An *exchange* is what the leader sends in one poll: new entries, a new read round, or both. If an exchange is late,
//! the leader hedges by sending it to the spare followers after all. An exchange that goes to every follower is a
//! *race*. A follower that was asked, and had not answered when a majority had, has lost, and becomes the first choice
//! for being spare. So a follower that stops or slows down delays requests once, by about twice the usual time.
//!
//! This module decides only who is asked and when. Majorities are counted in [`crate::replica::reads::read_index`] and in Raft, from
//! answers that really came, so a wrong choice here can cost time but never a right answer.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;

use crate::base::planted::planted;
use crate::base::raft::{Kind, RaftMessage};
use crate::env::{Context, Network};
use crate::message::heartbeat::RejoinPhase;
use crate::message::replica::Round;
use crate::replica::Core;
use crate::replica::reads::read_index::ReadIndex;
use crate::{Index, MachineId, Moment, Time};

/// The longest that entries for a spare follower are deferred. It is far below the silence that starts an election.
const DEFERRAL: Duration = Duration::from_millis(10);
/// An append with this much in it is worth a packet and a sync of its own.
const LARGE_APPEND_BYTES: usize = 16 << 10;
/// An exchange is late after twice the usual time and this margin, and in any case after the longest patience. That is
/// long enough for a congested network, where asking both followers would add to the congestion.
const LATENESS_MARGIN: Duration = Duration::from_millis(1);
const LONGEST_PATIENCE: Duration = Duration::from_millis(50);
/// After an election or a restart, this many exchanges are races, to find out who is quick now.
const RACES_AFTER_DOUBT: u32 = 4;
/// After a late exchange, so many are. Between virtual machines one in ten may be late by chance, and each race wakes two more threads.
const RACES_AFTER_HEDGE: u32 = 1;
/// One exchange in this many is a race in any case, so that a spare follower that has become quicker is noticed.
const RACE_EVERY: u32 = 64;
/// A follower whose own clients send this many requests a second is awake and syncing all the time. Sparing it would
/// save next to nothing, and would give up the better of two answers.
const BUSY_RATE: f32 = 20_000.0;
/// So many entries, and so many read rounds, may be in flight however closely they follow each other.
const WINDOW: usize = 4;
/// More may be, up to the wide window, if they are this far apart. With a long round trip, the first window alone
/// would be used up in a burst, and what arrived next would wait for most of a round trip before it was even sent.
const SPACING: Duration = Duration::from_micros(600);
const WIDE_WINDOW: usize = 16;
/// No more exchanges than this are timed at once. It is reached only when they are all late.
const MAX_TIMED: usize = 32;

type Spares = SmallVec<[MachineId; 2]>;

/// A leader's choice of spare followers, and the timing of its exchanges.
pub struct Thrifty {
    /// The followers to which the latest exchange was not sent at once.
    spares: Spares,
    /// The exchanges that no majority has answered yet, oldest first.
    pending: VecDeque<Exchange>,
    /// The round and the entry that were the newest when the latest exchange began.
    sent: (Round, Index),
    /// When the latest exchange began.
    sent_at: Time,
    /// A moving average of the time in which a majority answers.
    usual: Duration,
    /// So many of the next exchanges are races.
    races_due: u32,
    /// The exchanges that have begun since the last race.
    since_race: u32,
    /// Whether the latest round has yet to be put to the followers that are not spare.
    must_ask: bool,
}

struct Exchange {
    began_at: Time,
    /// The round that began with it, if one did.
    round: Option<Round>,
    /// The last entry that was proposed with it, if any was.
    index: Option<Index>,
    /// The followers to which it was not sent at once. A race has none.
    spares: Spares,
}

impl Exchange {
    fn is_answered_by(&self, voter: MachineId, rounds: &ReadIndex, core: &Core, env: &Context) -> bool {
        self.round.is_none_or(|round| voter == env.me || rounds.has_confirmed(voter, round))
            && self.index.is_none_or(|index| core.consensus.matched(voter) >= index)
    }
}

impl Thrifty {
    pub fn new() -> Thrifty {
        Thrifty {
            spares: Spares::new(),
            pending: VecDeque::new(),
            sent: Default::default(),
            sent_at: Time::ZERO,
            usual: Duration::ZERO,
            races_due: RACES_AFTER_DOUBT,
            since_race: 0,
            must_ask: false,
        }
    }

    /// Takes note of the answers that have come and of the exchange that this poll begins, and hedges if one is late.
    /// Call it before Raft's messages are sent.
    pub fn poll(&mut self, rounds: &ReadIndex, core: &Core, env: &mut Network) {
        self.end_answered(rounds, core, env);
        if self.is_late(core, env) {
            self.hedge(env);
        }
        let newest = (rounds.latest(), core.consensus.last().index);
        let (round, index) = std::mem::replace(&mut self.sent, newest);
        if newest != (round, index) {
            self.begin(
                (newest.0 != round).then_some(newest.0),
                (newest.1 != index).then_some(newest.1),
                core,
                env,
            );
        }
        env.wake_at(self.hedge_at());
    }

    /// Returns how many entries, and how many read rounds, the leader may have in flight at this moment.
    pub fn window(&self, now: Time) -> usize {
        if now - self.sent_at >= SPACING { WIDE_WINDOW } else { WINDOW }
    }

    /// Returns the time by which a message of Raft's must leave for `to`.
    pub fn deadline(&self, to: MachineId, message: &RaftMessage, now: Time) -> Time {
        let may_wait = message.kind == Kind::Append
            && self.spares.contains(&to)
            && message.command_bytes() < LARGE_APPEND_BYTES;
        if may_wait { now + DEFERRAL } else { Time::ZERO }
    }

    /// Asks the followers that are not spare to confirm a new round. Call it after Raft's messages are sent: a follower
    /// that has seen the entries first can piggyback its confirmation on their acknowledgment.
    pub fn ask(&mut self, rounds: &mut ReadIndex, core: &Core, env: &mut Network) {
        if std::mem::take(&mut self.must_ask) {
            rounds.ask(&self.spares, core, env);
            if planted!(SpareFollowerConfirms) {
                self.spares.iter().for_each(|&spare| rounds.handle_confirmed(spare, self.sent.0));
            }
        }
    }

    /// Repeats the question about a round that is still open, if it may have been lost.
    pub fn ask_again(&mut self, now: Time) {
        self.must_ask |= self.pending.front().is_none_or(|oldest| self.is_overdue(oldest, now));
    }

    /// A follower has restarted, so what was known of its speed no longer holds.
    pub fn handle_restart(&mut self) {
        self.races_due = RACES_AFTER_DOUBT;
    }

    fn end_answered(&mut self, rounds: &ReadIndex, core: &Core, env: &mut Network) {
        let membership = core.consensus.membership();
        while let Some(exchange) = self.pending.front()
            && membership.has_majority(|voter| exchange.is_answered_by(voter, rounds, core, env))
        {
            let took = (env.now - exchange.began_at).min(LONGEST_PATIENCE);
            self.usual = (7 * self.usual + took) / 8;
            if exchange.index.is_none() {
                env.load.cadence.handle_round(took);
            }
            for &voter in membership.voters.iter().filter(|voter| !exchange.spares.contains(voter)) {
                if voter != env.me && !exchange.is_answered_by(voter, rounds, core, env) {
                    env.peers.note_lost_race(voter, env.now);
                }
            }
            self.pending.pop_front();
        }
    }

    fn begin(&mut self, round: Option<Round>, index: Option<Index>, core: &Core, env: &mut Network) {
        let is_race = self.races_due > 0
            || self.since_race + 1 >= RACE_EVERY
            || self.pending.front().is_some_and(|oldest| self.is_overdue(oldest, env.now))
            || self.pending.len() >= MAX_TIMED
            || core.consensus.is_handing_over();
        self.races_due = self.races_due.saturating_sub(1);
        self.since_race = if is_race { 0 } else { self.since_race + 1 };
        let spares = if is_race { Spares::new() } else { choose_spares(core, env) };
        // A follower that is no longer spare needs the entries that were deferred before it can answer for these.
        self.spares
            .iter()
            .filter(|spare| !spares.contains(spare))
            .for_each(|&spare| env.peers.expedite(spare));
        self.spares = spares;
        self.sent_at = env.now;
        self.must_ask |= round.is_some();
        if self.pending.len() < MAX_TIMED {
            self.pending.push_back(Exchange { began_at: env.now, round, index, spares: self.spares.clone() });
        }
    }

    /// Whether it is time to send to the followers that have been spared.
    fn is_late(&self, core: &Core, env: &Context) -> bool {
        // A successor must have the whole log before it can take over.
        let is_needed = core.consensus.is_handing_over() && !self.spares.is_empty();
        is_needed || env.now >= self.hedge_at()
    }

    /// Turns every pending exchange into a race.
    fn hedge(&mut self, env: &mut Network) {
        env.moments |= Moment::Hedged;
        self.spares.drain(..).for_each(|spare| env.peers.expedite(spare));
        self.pending.iter_mut().for_each(|exchange| exchange.spares.clear());
        (self.races_due, self.must_ask) = (self.races_due.max(RACES_AFTER_HEDGE), true);
    }

    fn hedge_at(&self) -> Time {
        let oldest = self.pending.iter().find(|exchange| !exchange.spares.is_empty());
        oldest.map_or(Time::NEVER, |exchange| exchange.began_at + self.patience())
    }

    fn is_overdue(&self, exchange: &Exchange, now: Time) -> bool {
        now - exchange.began_at >= self.patience()
    }

    fn patience(&self) -> Duration {
        (2 * self.usual + LATENESS_MARGIN).min(LONGEST_PATIENCE)
    }
}

/// Returns the followers that a majority can do without. Only one that could answer at once is relied on. One that has
/// fallen behind is spared first: it catches up by large appends, which are not deferred, and every other message only
/// keeps it behind. All the groups of a machine rank their followers alike, so
/// that they share envelopes.
fn choose_spares(core: &Core, env: &Network) -> Spares {
    let (membership, committed) = (core.consensus.membership(), core.consensus.committed());
    let is_proven = |&voter: &MachineId| {
        voter != env.me && core.mates.live(voter, env).is_some_and(|mate| mate.ability == RejoinPhase::Proven)
    };
    let (mut ready, behind): (Spares, Spares) = membership
        .voters
        .iter()
        .copied()
        .filter(is_proven)
        .partition(|&voter| core.consensus.is_near(voter, committed));
    let needed = membership.majority() - usize::from(membership.voters.contains(&env.me));
    if ready.len() < needed {
        return Spares::new();
    }
    ready.sort_unstable_by_key(|&voter| (env.peers.lost_race_at(voter), voter));
    ready.drain(..needed);
    ready.extend(behind);
    ready.retain(|&mut voter| core.burden_of(voter, env).is_some_and(|burden| burden.rate < BUSY_RATE));
    ready
}
