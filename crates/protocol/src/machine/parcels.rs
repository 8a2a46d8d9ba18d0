//! Looking parcels up for clients.
//!
//! The index lacks the latest scans, so a [`Lookup`] must first know which. It has that from one of three places:
//!
//! - a [round](rounds) that began after it arrived, in which every group says what it has yet to index;
//! - the [watermark], which is a time up to which earlier rounds have found the index complete, if its client accepts that;
//! - the *proof* that came with the page before.

mod lookup;
mod round;
mod rounds;
mod watermark;

use std::collections::{BTreeMap, VecDeque};

use rightlink_tree::GroupId;
use rightlink_wire::{Failure, FailureKind, Outcome, Reason, Receipt, Seen, Where, words};

use self::lookup::{Lookup, OF_ENTRIES, UsualSize};
use self::rounds::{Guest, Rounds};
use crate::base::identity::history::Prefix;
use crate::env::{Context, Env, Network};
use crate::message::index::{IndexAsk, WatermarkMessage};
use crate::message::query::{Answer, Ask, Ticket};
use crate::ops::index::Reaches;
use crate::replica::identity::receipts::report_rollback;
use crate::roster::RecoveryNumber;
use crate::routing::{LookupId, Owner, PassId};
use crate::{ClientId, MachineId, PartyId, Time};

/// Most of these wait for a round, and have only their requests.
const MAX_LOOKUPS: usize = 8192;
/// So many read at a time, and keep about so much of values between them.
const MAX_READING: usize = 512;
const READING_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct ParcelLookups {
    rounds: Rounds,
    reaches: Reaches,
    /// These know what the index lacks, and wait for their turn to read.
    ready: VecDeque<Box<Lookup>>,
    reading: BTreeMap<LookupId, Box<Lookup>>,
    last: LookupId,
    usual_size: UsualSize,
    /// The searches that the machine has yet to begin.
    wanted: Vec<(Owner, Ask, Seen)>,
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
            self.ready.push_back(lookup);
        } else if lookup.take_watermark(&self.rounds.watermark, env) {
            self.rounds.want_refresh(env);
            self.ready.push_back(lookup);
        } else if let Err(refusal) = self.rounds.join(lookup, env) {
            env.reply(asker.0, asker.1, refusal);
        }
    }

    fn refusal(&self, party: PartyId, seen: &Seen, env: &mut Env) -> Option<Outcome> {
        if self.rounds.lookups() + self.ready.len() >= MAX_LOOKUPS {
            return Some(busy());
        }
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
        while self.reading.len() < MAX_READING
            && let Some(mut lookup) = self.ready.pop_front()
        {
            if env.now >= lookup.deadline {
                env.reply(lookup.asker.0, lookup.asker.1, busy());
                continue;
            }
            self.last.0 += 1;
            let asks = lookup.begin_reading(READING_BYTES / (self.reading.len() + 1));
            self.proceed(self.last, lookup, asks, env);
        }
        std::mem::take(&mut self.wanted)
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
        self.reading.remove(&id).map(|lookup| lookup.asker)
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
        let Some(mut lookup) = self.reading.remove(&id) else { return };
        self.usual_size.note(&outcome);
        if matches!(&outcome, Outcome::Failed(failure) if failure.kind == FailureKind::RolledBack) {
            env.reply(lookup.asker.0, lookup.asker.1, outcome);
        } else {
            let asks = Vec::from_iter(lookup.handle_outcome(search, outcome, receipt));
            self.proceed(id, lookup, asks, env);
        }
        if !self.wanted.is_empty() || (self.reading.len() < MAX_READING && !self.ready.is_empty()) {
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
                let (client, request) = lookup.asker;
                return env.reply(client, request, lookup.into_outcome(env));
            };
            asks = next;
        }
        lookup.awaited += asks.len();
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
