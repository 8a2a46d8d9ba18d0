//! Looking parcels up for clients.
//!
//! The index lacks the latest scans, so a [`Lookup`] must first know which. It has that from one of three places:
//!
//! - a [round](rounds) that began after it arrived, in which every group says what it has yet to index;
//! - the [watermark], which is a time up to which earlier rounds have found the index complete, if its client accepts that;
//! - the *proof* that came with the page before.
//!
//! It then waits in a [`FairQueue`] for a place in the machine's [window], and tells its client how long that took.

mod lookup;
mod round;
mod rounds;
mod watermark;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rightlink_tree::GroupId;
use rightlink_wire::{Failure, FailureKind, Outcome, Reason, Receipt, Seen, Where, words};

use self::lookup::{Lookup, OF_ENTRIES, UsualSize};
use self::rounds::{Guest, Rounds};
use self::window::{UnderWay, Window};
use crate::base::identity::history::Prefix;
use crate::env::{Context, Env, Network};
use crate::message::index::{IndexAsk, WatermarkMessage};
use crate::message::query::{Answer, Ask, Ticket};
use crate::ops::index::Reaches;
use crate::replica::identity::receipts::report_rollback;
use crate::roster::RecoveryNumber;
use crate::routing::{Finished, LookupId, Owner, PassId};
use crate::{ClientId, FairQueue, MachineId, PartyId, Queued, RequestQueue, Time};

/// The queue is full with so many. They have only their requests.
const MAX_QUEUED: usize = 8192;
/// Those that are reading keep about so much of values between them.
const READING_BYTES: usize = 64 << 20;

pub struct ParcelLookups {
    rounds: Rounds,
    reaches: Reaches,
    /// These know what the index lacks, and join the queue at the next poll.
    ready: VecDeque<(ClientId, Box<Lookup>)>,
    queue: FairQueue<Box<Lookup>>,
    window: Window,
    reading: BTreeMap<LookupId, Box<Lookup>>,
    /// How many searches those await.
    searches: usize,
    last: LookupId,
    usual_size: UsualSize,
    /// The searches that the machine has yet to begin.
    wanted: Vec<(Owner, Ask, Seen)>,
}

impl Default for ParcelLookups {
    fn default() -> ParcelLookups {
        ParcelLookups {
            rounds: Rounds::default(),
            reaches: Reaches::default(),
            ready: VecDeque::new(),
            queue: FairQueue::new(MAX_QUEUED),
            window: Window::default(),
            reading: BTreeMap::new(),
            searches: 0,
            last: LookupId::default(),
            usual_size: UsualSize::default(),
            wanted: Vec::new(),
        }
    }
}

impl ParcelLookups {
    /// Takes a client's request, which is of no use after the `deadline`.
    pub fn begin(
        &mut self,
        asker: (ClientId, u64),
        party: PartyId,
        request: Where,
        seen: Seen,
        deadline: Time,
        env: &mut Env,
    ) {
        if let Some(refusal) = self.refusal(party, &seen, env) {
            return env.reply(asker.0, asker.1, refusal);
        }
        let mut lookup = Box::new(Lookup::new(asker, party, request, seen, deadline, env));
        if lookup.take_proof() {
            self.ready.push_back((asker.0, lookup));
        } else if lookup.take_watermark(&self.rounds.watermark, env) {
            self.rounds.want_refresh(env);
            self.ready.push_back((asker.0, lookup));
        } else if let Err(refusal) = self.rounds.join(lookup, env) {
            env.reply(asker.0, asker.1, refusal);
        }
    }

    fn refusal(&self, party: PartyId, seen: &Seen, env: &mut Env) -> Option<Outcome> {
        // The groups that this roster lists may have been given up.
        if RecoveryNumber::from(seen.recovery) > env.roster.recoveries() {
            let reason = format!("this machine has not heard of recovery {}", seen.recovery);
            let failure = Failure { may_be_cut_off: true, ..Failure::new(FailureKind::Unavailable, reason) };
            return Some(Outcome::Failed(failure));
        }
        let is_lost = |receipt: &&Receipt| env.roster.has_retired_without(receipt.group, Prefix::of(receipt));
        let lost = seen.receipts().iter().find(is_lost)?;
        Some(report_rollback(Some((env.me, party)), seen, lost.group, env))
    }

    /// Takes a question that is [for the host](IndexAsk::is_for_host).
    pub fn host(&mut self, machine: MachineId, ticket: Ticket, ask: &IndexAsk, env: &mut Network) {
        if let IndexAsk::Reach(group, reach) = ask {
            let outcome = self.reaches.note(*group, reach.clone(), env.now);
            env.answer_search(machine, ticket, Answer::Done { outcome, found: None });
        } else if let IndexAsk::Round(ask) = ask {
            self.rounds.host(Guest { machine, ticket, ask: ask.clone() }, env);
        }
    }

    /// The machine that leads the roster's group must call this.
    pub fn tick_as_host(&mut self, env: &Context) {
        self.rounds.keep_watermark(env);
    }

    /// Every member of the roster's group must call this, since it may be the next host.
    pub fn tick_as_member(&mut self, env: &mut Network) {
        self.rounds.watermark.ask_members(env);
    }

    pub fn handle_watermark(&mut self, from: MachineId, message: WatermarkMessage, env: &mut Network) {
        self.rounds.watermark.handle(from, message, env);
    }

    /// Begins what is due, and returns the searches that the machine must make.
    #[inline]
    pub fn poll(&mut self, env: &mut Network) -> Vec<(Owner, Ask, Seen)> {
        self.rounds.poll(&mut self.wanted, env);
        while !self.ready.is_empty() || self.can_give_turn() {
            self.give_turns(env);
        }
        std::mem::take(&mut self.wanted)
    }

    fn can_give_turn(&self) -> bool {
        !self.queue.is_empty() && self.reading.len() < self.window.size()
    }

    /// Queues or refuses the lookups that are ready, and has as many begin to read as the window has room for.
    fn give_turns(&mut self, env: &mut Network) {
        let under_way = self.reading.len();
        let is_idle = under_way == 0 && self.queue.is_empty();
        self.window.handle_distance(env.health.distance(env.now, &env.peers), under_way, is_idle);
        let (room, mut turns) = (self.window.size().saturating_sub(under_way), Vec::new());
        self.queue.turn(env.now, &mut self.ready, room, |_, lookup, waited| turns.push((lookup, waited)));
        env.replies.extend(self.queue.take_refusals());
        for (mut lookup, waited) in turns {
            // Half of its time is kept for reading, as when it joined the queue.
            let needs = if lookup.is_begun() { Duration::ZERO } else { waited };
            if env.now + needs >= lookup.deadline {
                env.reply(lookup.asker.0, lookup.asker.1, RequestQueue::refusal_when_slow());
                continue;
            }
            (self.last.0, lookup.queued) = (self.last.0 + 1, waited);
            let asks = lookup.begin_reading(READING_BYTES / (self.reading.len() + 1));
            self.proceed(self.last, lookup, asks, env);
        }
    }

    /// Tells the window how long one of a lookup's own searches has taken. A group that is down says nothing of any queue.
    pub fn time_search(&mut self, id: LookupId, search: &Finished, now: Time) {
        let Some(lookup) = self.reading.get(&id) else { return };
        let is_late = matches!(&search.outcome, Outcome::Failed(failure) if matches!(failure.kind, FailureKind::Busy | FailureKind::Overloaded));
        let leader = search.found.as_ref().map(|&(_, leader)| leader);
        if leader.is_some() || is_late {
            let under_way = UnderWay { lookups: self.reading.len(), searches: self.searches };
            self.window.handle_search(lookup.step_began, now, leader, under_way);
        }
    }

    fn take_reading(&mut self, id: LookupId) -> Option<Box<Lookup>> {
        self.reading.remove(&id).inspect(|lookup| self.searches -= lookup.awaited)
    }

    /// Takes the outcome of one of a round's searches.
    pub fn handle_backlog(
        &mut self,
        search: (PassId, Option<GroupId>),
        outcome: Outcome,
        receipt: Option<Receipt>,
        env: &mut Network,
    ) {
        self.rounds.handle_outcome(search, outcome, receipt, &mut self.ready, env);
    }

    /// Ends a lookup that has no scan to give, because this search could not reach its entries, or this machine
    /// `is_cut_off`. Returns whom to give the failure. Its client then asks other machines, as it does for any request.
    pub fn end_if_fruitless(
        &mut self,
        (id, search): (LookupId, u16),
        outcome: &mut Outcome,
        is_cut_off: bool,
        env: &mut Network,
    ) -> Option<(ClientId, u64)> {
        let Outcome::Failed(failure) = outcome else { return None };
        let lookup = self.reading.get(&id)?;
        let is_fruitless = match failure.kind {
            FailureKind::Unavailable | FailureKind::Busy if is_cut_off => lookup.is_at_last_hope(),
            FailureKind::Unavailable => search == OF_ENTRIES && !lookup.has_candidates(),
            _ => false,
        };
        if !is_fruitless {
            return None;
        }
        failure.kind = FailureKind::Unavailable;
        failure.message = format!("{}: {}", words::ENTRIES_UNREAD, failure.message);
        (failure.reason, failure.range) = (Reason::EntriesUnread, None);
        env.wake_at(env.now);
        self.take_reading(id).map(|lookup| lookup.asker)
    }

    /// Takes the outcome of one of a lookup's own searches.
    pub fn handle_outcome(
        &mut self,
        id: LookupId,
        search: u16,
        outcome: Outcome,
        receipt: Option<Receipt>,
        env: &mut Network,
    ) {
        let Some(mut lookup) = self.take_reading(id) else { return };
        self.usual_size.note(&outcome);
        if matches!(&outcome, Outcome::Failed(failure) if failure.kind == FailureKind::RolledBack) {
            env.reply(lookup.asker.0, lookup.asker.1, outcome);
        } else {
            let asks = Vec::from_iter(lookup.handle_outcome(search, outcome, receipt));
            self.proceed(id, lookup, asks, env);
        }
        if !self.wanted.is_empty() || self.can_give_turn() {
            env.wake_at(env.now);
        }
    }

    /// Begins these searches, or the next step if none is awaited. After the last it replies.
    fn proceed(
        &mut self,
        id: LookupId,
        mut lookup: Box<Lookup>,
        mut asks: Vec<(u16, Ask)>,
        env: &mut Network,
    ) {
        while lookup.awaited + asks.len() == 0 {
            let Some(next) = lookup.next_step(self.usual_size, env) else {
                let ((client, request), queued) = (lookup.asker, lookup.queued);
                let mut response = env.response(request, lookup.into_outcome(env));
                response.add_wait(queued);
                return env.replies.push((client, response));
            };
            asks = next;
        }
        if lookup.awaited == 0 {
            lookup.step_began = env.now;
        }
        lookup.awaited += asks.len();
        self.searches += lookup.awaited;
        let search = |(search, ask)| (Owner::Lookup(id, search, lookup.party), ask, lookup.seen.clone());
        self.wanted.extend(asks.into_iter().map(search));
        self.reading.insert(id, lookup);
    }
}

fn busy() -> Outcome {
    Outcome::failed(FailureKind::Busy, "this machine is looking up as many parcels as it can")
}

fn reason_of(outcome: &Outcome) -> String {
    if let Outcome::Failed(failure) = outcome {
        failure.message.clone()
    } else {
        "an answer did not fit".into()
    }
}
