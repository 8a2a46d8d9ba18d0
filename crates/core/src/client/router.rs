//! Carries events to the operations that they concern, and sends the attempts that those decide on.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use fastrand::Rng;
use rightlink_tree::GroupId;
use rightlink_wire::{
    Address, Attribution, Caller, Failure, FailureKind, Op, Outcome, Receipt, Request, Response, Route, Seen,
    SessionId, Stamp, Validity,
};
use slab::Slab;

use super::agenda::{Agenda, Appointment, Event, Slot};
use super::backoff::Overload;
use super::connections::{Choice, ConnectionId, Connections, Lapse, Peer, Transfer};
use super::flow::{Admission, Call, Feedback, Lane};
use super::operation::{Attempt, Charge, Operation, Purpose, Step};
use super::probing::Probe;
use super::receipts::Receipts;
use super::retry_queue::{Priority, RetryQueue};
use super::routes::{Members, Routes};
use super::session::Session;
use super::stuck::Stuck;
use super::{Cause, Completion, Effect, Error, not_after};
use crate::Time;
use crate::base::overload::retry_budget::{REFUNDED_RETRIES, RetryBudget};

/// How long writes wait for the stamp that another is fetching. That one's range may be down, and theirs not.
const STAMP_WAIT: Duration = Duration::from_millis(50);
/// An election or a handoff keeps a write busy for less than this.
const DOUBT_STAMP_AFTER: Duration = Duration::from_secs(1);

/// What came with a successful answer, besides its outcome.
type Extras = (Option<Box<Route>>, Option<Receipt>);

/// See the [module](super).
pub struct Router<T> {
    pub(super) operations: Slab<Operation<T>>,
    pub(super) admission: Admission<T>,
    agenda: Agenda,
    pub(super) connections: Connections,
    pub(super) routes: Routes,
    /// The probes that are under way. Each is one of the operations.
    pub(super) probes: BTreeSet<Probe>,
    session: Session,
    receipts: Receipts,
    budget: RetryBudget,
    /// The operations whose appointments wait for [`Event::Budget`].
    retries: RetryQueue,
    stuck: Stuck,
    /// When a write was last acknowledged, or a request refused as overload. See [`Router::submit_patient`].
    at_work: Time,
    /// When any machine last answered anything.
    heard_at: Time,
    /// Until this time, some write is fetching a stamp for all.
    fetching_stamp_until: Time,
    pub(super) last_request: u64,
    rng: Rng,
    pub(super) effects: Vec<Effect<T>>,
    /// See [`Router::abandoning_if`].
    is_abandoned: fn(&T) -> bool,
    /// The latest stamp that any machine sent, and when it came.
    clock_sample: Option<(Stamp, Time)>,
    /// See [`Router::relaying_deadlines`].
    not_after_of: Option<fn(&T) -> Option<Stamp>>,
    /// See [`Router::naming_callers`].
    caller_of: fn(&T) -> Option<Caller>,
    /// See [`Router::naming_authors`].
    attribution_of: fn(&T) -> Option<Box<Attribution>>,
    /// See [`Router::presenting`].
    seen_by: fn(&T) -> Option<&Seen>,
}

impl<T> Router<T> {
    /// `machines` are the first to ask; routes bring more. The session is drawn from `seed`, so no two
    /// routers that talk to one cluster may share a seed: outside a simulation, make it random.
    pub fn new(seed: u64, machines: &[Address]) -> Router<T> {
        let mut rng = Rng::with_seed(seed);
        let mut connections = Connections::new(rng.fork());
        for address in machines {
            connections.introduce(address);
        }
        Router {
            operations: Slab::new(),
            admission: Admission::default(),
            agenda: Agenda::default(),
            connections,
            routes: Routes::default(),
            session: Session::new(SessionId(rng.u64(..))),
            receipts: Receipts::default(),
            probes: BTreeSet::new(),
            budget: RetryBudget::new(),
            retries: RetryQueue::default(),
            stuck: Stuck::default(),
            at_work: Time::ZERO,
            heard_at: Time::ZERO,
            fetching_stamp_until: Time::ZERO,
            last_request: 0,
            rng,
            effects: Vec::new(),
            is_abandoned: |_| false,
            caller_of: |_| None,
            attribution_of: |_| None,
            seen_by: |_| None,
            clock_sample: None,
            not_after_of: None,
        }
    }

    /// Asks this of an operation's tag before every attempt, and gives up if it holds. Whoever passes on others' requests
    /// under its own name must stop once they have lost their rights.
    pub fn abandoning_if(self, is_abandoned: fn(&T) -> bool) -> Router<T> {
        Router { is_abandoned, ..self }
    }

    /// Asks this of an operation's tag, and lets it wait only behind the others of that lane.
    pub fn in_lanes(mut self, lane_of: fn(&T) -> Lane) -> Router<T> {
        self.admission.lane_of = lane_of;
        self
    }

    /// Asks this of a write's tag, and names that caller in each attempt. See [`Request::caller`].
    pub fn naming_callers(self, caller_of: fn(&T) -> Option<Caller>) -> Router<T> {
        Router { caller_of, ..self }
    }

    /// Asks this of the tag of an operation that [needs an author](Op::needs_author), and says so in each attempt.
    pub fn naming_authors(self, attribution_of: fn(&T) -> Option<Box<Attribution>>) -> Router<T> {
        Router { attribution_of, ..self }
    }

    /// Asks this of an operation's tag, and presents what its caller has seen in each attempt, beside the router's own.
    pub fn presenting(self, seen_by: fn(&T) -> Option<&Seen>) -> Router<T> {
        Router { seen_by, ..self }
    }

    /// Asks this of a write's tag for its [`Validity::not_after`], in place of the operation's own deadline. It is for
    /// passing on the writes of others, who know best how long they will wait.
    pub fn relaying_deadlines(self, not_after_of: fn(&T) -> Option<Stamp>) -> Router<T> {
        Router { not_after_of: Some(not_after_of), ..self }
    }

    /// Adds a machine that may be asked if those that the router knows fail it.
    pub fn introduce(&mut self, address: &Address) {
        self.connections.introduce(address);
    }

    /// How many operations were submitted and are not done.
    pub fn in_flight(&self) -> usize {
        self.operations.len() - self.probes.len() + self.waiting()
    }

    /// Returns the part of those that is set aside, which the router bounds itself.
    pub fn stuck(&self) -> Stuck {
        self.stuck
    }

    /// Whether any connection is still being made.
    pub fn is_dialing(&self) -> bool {
        self.connections.is_dialing()
    }

    /// Returns when any machine last answered anything.
    pub fn heard_at(&self) -> Time {
        self.heard_at
    }

    /// The stamp for a new write, if any came in the last minute.
    pub fn stamp(&self, now: Time) -> Option<Stamp> {
        self.session.stamp(now)
    }

    /// Begins an operation, which ends by `deadline` in an [`Effect::Done`] with this `tag`. Operations that
    /// are in flight together may take effect in any order.
    ///
    /// A write that comes with an id is sent with it, untouched. *Refused* then speaks only of this router's
    /// attempts, since whoever owns the id may have made others. An operator's request is treated like a read: it
    /// goes to any machine, and perhaps to several.
    pub fn submit(&mut self, now: Time, op: Op, deadline: Time, tag: T) {
        self.submit_extensible(now, op, deadline..=deadline, deadline, tag);
    }

    /// Does the same with the earliest of these `deadlines`. The operation's time begins anew when it leaves a queue, and
    /// with each sign of progress while a slow link holds it up, up to the latest. It `waits_until` then in a queue.
    pub fn submit_extensible(
        &mut self,
        now: Time,
        op: Op,
        deadlines: RangeInclusive<Time>,
        waits_until: Time,
        tag: T,
    ) {
        self.accept(now, Call { op, deadlines, waits_until, is_patient: false, tag });
    }

    /// Does the same, but its time also begins anew whenever one of this router's writes is acknowledged, or a request is
    /// refused as overload, unless its own range seems to be down. So a slow cluster does not leave a write in doubt.
    pub fn submit_patient(&mut self, now: Time, op: Op, deadlines: RangeInclusive<Time>, tag: T) {
        self.accept(now, Call { op, waits_until: *deadlines.end(), deadlines, is_patient: true, tag });
    }

    fn accept(&mut self, now: Time, call: Call<T>) {
        match call.op.validate() {
            Ok(()) => self.offer(now, now, call),
            Err(reason) => self.end_unsent(call.tag, Error::Invalid(reason)),
        }
    }

    /// Takes on a caller's operation whose turn has come.
    pub(super) fn begin(&mut self, now: Time, operation: Operation<T>) {
        self.budget.earn(self.operations.len());
        self.connections.note_operation(now);
        let slot = Slot(self.operations.insert(operation));
        self.advance(now, slot);
    }

    /// Lists the tags of the operations that wait for a link which has shown slow progress after `since`.
    pub fn held_up_since(&self, since: Time) -> impl Iterator<Item = &T> {
        self.connections.held_up_since(since).filter_map(|slot| match &self.operations[slot.0].purpose {
            Purpose::Caller(tag) => Some(tag),
            Purpose::Probe(_) => None,
        })
    }

    /// Begins an operator's request that `machine` should answer, though any other will do if that one cannot. The retry
    /// budget does not hold it back, so make only one such request at a time.
    pub fn submit_preferring(&mut self, now: Time, machine: &Address, op: Op, deadline: Time, tag: T) {
        let first_choice = Some(self.connections.introduce(machine));
        let mut operation = Operation::new(now, op, deadline, Purpose::Caller(tag));
        operation.first_choice = first_choice;
        let slot = Slot(self.operations.insert(operation));
        self.advance(now, slot);
    }

    pub(super) fn end_unsent(&mut self, tag: T, error: Error) {
        let completion = Completion {
            result: Err(error),
            hops: 0,
            root_restarts: 0,
            route: None,
            group: None,
            receipt: None,
        };
        self.effects.push(Effect::Done(tag, completion));
    }

    /// The machine has said that the dial waits behind other callers' handshakes. Call this once at most for a dial.
    pub fn handle_queued(&mut self, now: Time, connection: ConnectionId) {
        if self.connections.is_current(connection) && self.connections.note_queued(now, connection.peer) {
            self.announce(now, Event::Dialed(connection.peer));
        }
    }

    /// The machine has answered the Hello, and accepted it.
    pub fn handle_connected(&mut self, now: Time, connection: ConnectionId) {
        if self.connections.is_current(connection) {
            self.connections.opened(now, connection.peer);
            self.announce(now, Event::Dialed(connection.peer));
            self.announce(now, Event::Reachable);
        }
    }

    /// Makes no further attempt of any write that may have been applied. Call this when later attempts would not be recognised
    /// as repeats, because the client has got a certificate of another name.
    pub fn stop_repeating_writes(&mut self) {
        self.operations.iter_mut().for_each(|(_, operation)| operation.stop_if_it_may_have_written());
    }

    /// The connection was refused, failed its Hello, broke or was closed by the machine.
    pub fn handle_closed(&mut self, now: Time, connection: ConnectionId) {
        if !self.connections.is_current(connection) {
            return;
        }
        let lost = self.connections.closed(now, connection.peer);
        for (&request, slot) in &lost {
            self.operations[slot.0].lose(request);
        }
        self.advance_all(now, lost.into_values().collect());
        self.announce(now, Event::Dialed(connection.peer));
    }

    /// So many bytes have been read from the connection, and they complete no response.
    pub fn handle_part(&mut self, now: Time, connection: ConnectionId, bytes: usize) {
        self.handle_progress(now, connection, |transfer| transfer.handle_part(now, bytes));
    }

    fn handle_progress(&mut self, now: Time, connection: ConnectionId, note: impl FnOnce(&mut Transfer)) {
        if self.connections.is_current(connection) {
            let was_silent = !self.connections.is_open(connection.peer);
            note(self.connections.handle_progress(now, connection.peer));
            if was_silent {
                self.announce(now, Event::Reachable);
            }
        }
    }

    pub fn handle_response(&mut self, now: Time, connection: ConnectionId, mut response: Response) {
        if !self.connections.is_current(connection) {
            return;
        }
        let peer = connection.peer;
        self.heard_at = now;
        self.connections.handle_whole(now, peer, &response.outcome);
        if response.is_progress() {
            return self.handle_progress(now, connection, |transfer| transfer.slow_at = Some(now));
        }
        // An older machine, which does not know pings, calls them invalid. That answers them just as well.
        if matches!(response.outcome, Outcome::Pong) || self.connections.is_ping(peer, response.id) {
            if self.connections.handle_pong(now, peer) {
                self.announce(now, Event::Reachable);
            }
            return;
        }
        let (was_silent, had_stamp) = (!self.connections.is_open(peer), self.session.has_stamp(now));
        let served = !matches!(response.outcome, Outcome::Failed(_));
        if matches!(response.outcome, Outcome::Written | Outcome::Revised(_)) {
            self.at_work = now;
        }
        let led = served && response.route.is_none() && response.forwards == 0;
        // A machine that is cut off answers operators too, by a clock that may be behind.
        let is_for_operator = had_stamp && matches!(response.outcome, Outcome::Admin(_));
        if let Some(stamp) =
            response.stamp.filter(|&stamp| !is_for_operator || Some(stamp) >= self.session.stamp(now))
        {
            self.session.hear(now, stamp);
            self.clock_sample = Some((stamp, now));
        }
        if served {
            self.connections.note_offload(now, peer, response.offload_percent);
        }
        if let Some(route) = &response.route {
            self.learn(route);
            self.admission.windows.handle_route(now);
        }
        let may_be_cut_off = matches!(&response.outcome, Outcome::Failed(failure) if failure.may_be_cut_off);
        if may_be_cut_off {
            self.connections.note_cut_off(now, peer);
        }
        if response.on_probation || may_be_cut_off {
            self.connections.shun(now, peer, response.on_probation);
        }
        if let Some(slot) = self.connections.answered(now, peer, &response) {
            let attempt = self.operations[slot.0].take_attempt(response.id);
            let mut others = self.operations[slot.0].open.iter();
            if served && attempt.is_charged && !others.any(|other| self.connections.is_open(other.peer)) {
                // A full queue still takes about half of what it is sent, so its retries would pay for themselves.
                // An operation that was never refused may be for another range, which should not wait for that one.
                let is_overloaded = self.operations[slot.0].has_met_overload()
                    && self.overload_of(slot).has_refused_since(attempt.awaited_since);
                self.refund(now, slot, if is_overloaded { 1 } else { REFUNDED_RETRIES });
            }
            // A new leader that is asked for the right group sees nothing to correct, and sends no route.
            if let Some(group) = attempt.detour.filter(|_| led) {
                self.routes.set_leader(group, peer);
            }
            let point = self.operations[slot.0].op.point();
            if served && point.is_some() && self.operations[slot.0].group.is_none() {
                self.connections.note_proxy(peer, response.route.is_none());
            }
            let is_ahead =
                |route: &mut Box<Route>| served && point.is_some_and(|point| !route.fences.covers(point));
            if let Some(coming) = response.route.take_if(is_ahead) {
                // The edge that this client uses is about to move there.
                let heir = self.connections.introduce(&coming.leader);
                self.connections.dial_ahead(now, self.last_request, peer, heir, &mut self.effects);
            }
            if let Some(route) = response.route.as_deref().filter(|_| served && attempt.detour.is_none()) {
                self.follow_move(slot, peer, route);
            }
            self.conclude(now, slot, &attempt, response);
        }
        if !had_stamp && self.session.has_stamp(now) {
            self.announce(now, Event::Stamp);
        }
        if self.connections.is_clogged(now, peer) {
            self.unclog(now, connection);
        } else if was_silent {
            self.announce(now, Event::Reachable);
        }
    }

    /// Closes a connection whose queue cannot be answered in time, and ends the operations that wait for nothing else.
    /// Sent again, they would clog the next connection.
    fn unclog(&mut self, now: Time, connection: ConnectionId) {
        for slot in self.connections.awaiting(connection.peer) {
            self.operations[slot.0].accept_overload();
        }
        self.effects.push(Effect::Close(connection));
        self.handle_closed(now, connection);
    }

    /// Does the work that is due, appends the effects, and returns when it next wants to be polled.
    ///
    /// Hand over the responses that have arrived first, or a pause of the driver's will pass for silence.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect<T>>) -> Time {
        self.check_connections(now);
        loop {
            while let Some(slot) = self.next_due(now) {
                self.advance(now, slot);
            }
            if !self.give_turns(now) {
                break;
            }
        }
        let retry_at = self.next_retry_at();
        let stranded = self.agenda.awaiting(Event::Reachable).next().is_some();
        let redial_at =
            if stranded { self.connections.dial_around(now, &mut self.effects) } else { Time::NEVER };
        effects.append(&mut self.effects);
        // An idle client needs no timer. Its connections are checked when it next has work.
        let wake_at = redial_at.min(retry_at).min(self.connections.next_check());
        let turn_at = self.next_turn_at(now);
        self.agenda.earliest().map_or(turn_at, |at| at.min(wake_at).min(turn_at))
    }

    /// Returns an operation whose appointment has come, or else one whose retry has just been paid for.
    fn next_due(&mut self, now: Time) -> Option<Slot> {
        if let Some(slot) = self.agenda.due(now) {
            return Some(slot);
        }
        self.retries.priority().filter(|&priority| self.pay(now, priority))?;
        let slot = self.retries.take_turn()?;
        self.operations[slot.0].charge = Charge::Paid;
        Some(slot)
    }

    /// Returns when the budget can pay for one of the retries that wait.
    fn next_retry_at(&self) -> Time {
        match self.retries.priority() {
            Some(Priority::Normal) => self.budget.available_at(),
            Some(Priority::Low) => self.budget.surplus_at(),
            None => Time::NEVER,
        }
    }

    fn pay(&mut self, now: Time, priority: Priority) -> bool {
        match priority {
            Priority::Normal => self.budget.spend(now),
            Priority::Low => self.budget.spend_surplus(now),
        }
    }

    /// Rewards a retry that has succeeded. The reward goes to the retries that wait for the nearest keys, since it is their
    /// range that serves again.
    fn refund(&mut self, now: Time, served: Slot, earned: usize) {
        self.retries.remove(served);
        let mut heirs = 0;
        while heirs < earned
            && let Some(slot) = self.retries.nearest(&self.operations[served.0].op)
        {
            self.operations[slot.0].charge = Charge::Paid;
            self.set_appointment(slot, Appointment { at: now, event: None });
            heirs += 1;
        }
        self.budget.credit_retries(earned - heirs);
    }

    fn check_connections(&mut self, now: Time) {
        while let Some(lapse) = self.connections.next_lapse(now) {
            match lapse {
                Lapse::SlowDial(peer) => self.announce(now, Event::Dialed(peer)),
                Lapse::Silent(peer) => self.handle_silence(now, peer),
                Lapse::Unreachable(peer) => self.advance_all(now, self.connections.awaiting(peer).collect()),
                Lapse::Dead(connection) => {
                    self.effects.push(Effect::Close(connection));
                    self.handle_closed(now, connection);
                }
            }
        }
    }

    fn learn(&mut self, route: &Route) {
        let leader = self.connections.introduce(&route.leader);
        let replicas = route.replicas.iter().map(|address| self.connections.introduce(address)).collect();
        // A route for no keys only names more machines to ask. Its sender does not know who leads.
        if !route.fences.is_empty() {
            self.routes.learn(route.fences.clone(), route.group, Members { leader, replicas });
        }
    }

    /// If keys that `leader` had were the client's edge, it will want their new leader as much from now on.
    /// Finding that out by use would cost five more forwards.
    fn follow_move(&mut self, slot: Slot, leader: Peer, route: &Route) {
        if self.operations[slot.0].group.is_some_and(|named| named != route.group) {
            let heir = self.connections.introduce(&route.leader);
            self.connections.bequeath_demand(self.last_request, leader, heir);
        }
    }

    /// Acts on the answer to one attempt, however late it is and whatever others are open.
    fn conclude(&mut self, now: Time, slot: Slot, attempt: &Attempt, response: Response) {
        let only_located = matches!(self.operations[slot.0].op, Op::Write { .. }) && !attempt.writes;
        match response.outcome {
            Outcome::Failed(_) if response.queue_is_full => {
                self.release_place(now, slot, Feedback::QueueIsFull)
            }
            Outcome::Failed(_) => self.release_place(now, slot, Feedback::Other),
            _ if only_located => {}
            _ if !attempt.is_first => self.release_place(now, slot, Feedback::Retried),
            _ => {
                let queued = Duration::from_millis(response.queue_millis.into());
                self.release_place(now, slot, Feedback::Served { queued });
            }
        }
        let operation = &mut self.operations[slot.0];
        operation.hops = operation.hops.saturating_add(response.forwards);
        operation.root_restarts = operation.root_restarts.saturating_add(response.root_restarts);
        if let Some(receipt) = response.receipt {
            let may_repeat = !matches!(operation.op, Op::Write { .. });
            if may_repeat && self.receipts.doubt(&receipt, &attempt.seen) {
                operation.doubted = Some(receipt.group);
                operation.release();
                return self.advance(now, slot);
            }
            let source = (response.forwards == 0).then(|| self.connections.id(attempt.peer));
            self.receipts.keep(receipt, &attempt.seen, source);
        }
        let mut failure = match response.outcome {
            Outcome::Failed(failure) => failure,
            outcome if !only_located => {
                return self.finish(now, slot, Ok(outcome), Some((response.route, response.receipt)));
            }
            // The write itself may have gone out since, on a stamp that another response brought.
            _ if !operation.is_hedging && operation.open.iter().any(|attempt| attempt.writes) => return,
            _ if self.session.has_stamp(now) => {
                operation.handle_located();
                return self.advance(now, slot);
            }
            _ => Failure::new(FailureKind::Busy, "the machine is starting"),
        };
        if failure.kind == FailureKind::Forgotten && operation.is_outdated(response.stamp) {
            // Another attempt that is still open may have been applied, so its answer decides. Until then the id stays.
            if !operation.open.iter().any(|attempt| attempt.writes) {
                let Some(outdated) = operation.take_own_id() else {
                    // Only the owner of the id knows whether it has sent the write before, and so may give it a new one.
                    return self.finish(
                        now,
                        slot,
                        Err(Error::Refused(Cause::Failed(Box::new(failure)))),
                        None,
                    );
                };
                self.session.settle(outdated);
            }
            failure.kind = FailureKind::Busy;
        }
        if failure.kind == FailureKind::Overloaded {
            self.handle_overload(now, slot);
        }
        let operation = &mut self.operations[slot.0];
        // A stamp from the future is turned away as busy, and a failure brings no other.
        if failure.kind == FailureKind::Busy
            && attempt.writes
            && now - operation.submitted >= DOUBT_STAMP_AFTER
        {
            self.session.doubt_stamp(operation.submitted);
        }
        if failure.is_lapsed() {
            operation.handle_lapse(self.not_after_of.is_none());
        }
        let pause = operation.fail(now, attempt, failure, &mut self.rng);
        self.heed_overload(now, slot);
        match self.operations[slot.0].next_step(now, &self.connections) {
            Step::Try if !pause.is_zero() => self.schedule(now, slot, now + pause, None),
            _ => self.advance(now, slot),
        }
    }

    /// Notes an `OVERLOADED`. Once that proves to be no hiccup, the operations that were refused earlier stop waiting for
    /// retries, which would only take the turns of new ones.
    fn handle_overload(&mut self, now: Time, slot: Slot) {
        self.at_work = now;
        let Some(flow) = self.operations[slot.0].flow else { return };
        let had_lasted = self.overload_of(slot).has_lasted(now);
        self.admission.windows.handle_refusal(now, flow);
        if !had_lasted && self.overload_of(slot).has_lasted(now) {
            let waiting = self.agenda.awaiting(Event::Budget);
            let waiting: Vec<_> = waiting.filter(|slot| self.operations[slot.0].flow == Some(flow)).collect();
            waiting.into_iter().for_each(|slot| self.wake_by(slot, now));
        }
    }

    /// Makes one refusal final, if the operation's leader has kept refusing.
    fn heed_overload(&mut self, now: Time, slot: Slot) {
        if self.operations[slot.0].has_met_overload() && self.overload_of(slot).has_lasted(now) {
            self.operations[slot.0].accept_overload();
        }
    }

    fn overload_of(&self, slot: Slot) -> Overload {
        self.operations[slot.0].flow.map(|flow| self.admission.windows.overload(flow)).unwrap_or_default()
    }

    fn announce(&mut self, now: Time, event: Event) {
        self.advance_all(now, self.agenda.awaiting(event).collect());
    }

    pub(super) fn advance_all(&mut self, now: Time, mut slots: Vec<Slot>) {
        // An operation can have two attempts on one connection, and may be gone after its first turn.
        slots.sort_unstable();
        slots.dedup();
        for slot in slots {
            self.advance(now, slot);
        }
    }

    /// Leaves the operation finished, or with an appointment that is later than `now`.
    pub(super) fn advance(&mut self, now: Time, slot: Slot) {
        self.operations[slot.0].allow_for_transfers(&self.connections);
        self.operations[slot.0].allow_for_slowness(self.at_work);
        self.heed_overload(now, slot);
        self.set_aside_if_stuck(now, slot);
        let operation = &self.operations[slot.0];
        let lacks_stamp = matches!(operation.op, Op::Write { id: None, .. }) && !self.session.has_stamp(now);
        let hold_until = self.fetching_stamp_until.min(operation.submitted + STAMP_WAIT);
        match operation.next_step(now, &self.connections) {
            Step::GiveUp => self.give_up(now, slot),
            Step::WaitUntil(at) => self.schedule(now, slot, at, None),
            Step::Try if self.expects_answer(now, slot) => self.wait_or_hedge(now, slot),
            Step::Try if matches!(&operation.purpose, Purpose::Caller(tag) if (self.is_abandoned)(tag)) => {
                self.give_up(now, slot)
            }
            Step::Try if lacks_stamp && operation.hops == 0 && now < hold_until => {
                self.schedule(now, slot, hold_until, Some(Event::Stamp));
            }
            Step::Try if operation.charge == Charge::Due && operation.first_choice.is_none() => {
                self.retry(now, slot)
            }
            Step::Try => self.try_somewhere(now, slot),
        }
    }

    /// Goes on waiting for the latest attempt, unless it seems to be lost. An overload, a slow disk or a flood for a dead
    /// range delays many requests, so only one that is alone in being late is repeated, and never at another retry's cost.
    fn wait_or_hedge(&mut self, now: Time, slot: Slot) {
        let operation = &mut self.operations[slot.0];
        let is_lost = |attempt: &Attempt| self.connections.is_left_behind(attempt.peer, attempt.request);
        if now >= operation.hedge_at()
            && operation.awaited().is_some_and(is_lost)
            && !matches!(&operation.purpose, Purpose::Caller(tag) if (self.is_abandoned)(tag))
            && (operation.is_hedging || (self.retries.priority().is_none() && self.budget.spend_surplus(now)))
        {
            (operation.charge, operation.is_hedging) = (Charge::Paid, true);
            return self.try_somewhere(now, slot);
        }
        let review_at = operation.next_review(now);
        self.schedule(now, slot, review_at, None);
    }

    /// Frees the place of an operation whose range seems to be down. If too many are stuck already, one machine's word
    /// that it is down ends the operation.
    fn set_aside_if_stuck(&mut self, now: Time, slot: Slot) {
        let operation = &mut self.operations[slot.0];
        if now < operation.stuck_at(&self.connections) {
            return;
        }
        operation.is_set_aside = self.stuck.admit(&operation.op);
        if !operation.is_set_aside {
            operation.accept_outage();
        }
        self.release_place(now, slot, Feedback::Other);
    }

    /// Pays for another attempt and makes it, or waits for its turn.
    fn retry(&mut self, now: Time, slot: Slot) {
        let (priority, review_at) = self.operations[slot.0].priority(now);
        let goes_first =
            self.retries.priority().is_none_or(|best| (best, priority) == (Priority::Low, Priority::Normal));
        if goes_first && self.pay(now, priority) {
            self.operations[slot.0].charge = Charge::Paid;
            self.try_somewhere(now, slot);
        } else {
            self.schedule(now, slot, review_at, Some(Event::Budget));
            let operation = &self.operations[slot.0];
            self.retries.add(slot, &operation.op, operation.hops, priority);
        }
    }

    fn try_somewhere(&mut self, now: Time, slot: Slot) {
        let operation = &self.operations[slot.0];
        let route = operation.op.point().and_then(|point| self.routes.find(point));
        if let Some((group, members)) = route.filter(|_| operation.appointment.is_none())
            && let Some(peer) =
                self.connections.go_between(now, self.last_request, members.leader, &mut self.effects)
        {
            return self.send(now, slot, peer, Some((group, members.leader)), false);
        }
        if let Some((group, members)) = route.filter(|_| operation.is_fresh_read()) {
            match self.connections.follower_for_read(now, self.last_request, members, &mut self.effects) {
                Choice::Ask(peer) => return self.send(now, slot, peer, Some((group, members.leader)), true),
                Choice::Await(peer) => {
                    return self.schedule(now, slot, Time::NEVER, Some(Event::Dialed(peer)));
                }
                Choice::Nobody => {}
            }
        }
        let preferred = operation.first_choice.filter(|_| operation.hops == 0);
        let preferred = preferred.map(|leader| Members { leader, replicas: Default::default() });
        let members = route.map(|(_, members)| members).or(preferred.as_ref());
        let may_ask = |peer| operation.may_ask(now, peer);
        // The machines that have failed it are let back in one by one, until there is somebody to ask. With a route, only
        // the last is passed over, since the others would forward to the same leader.
        let failed = operation.rotate_from();
        let first = if members.is_some() { failed.len().saturating_sub(1) } else { 0 };
        let mut choices = (first..=failed.len()).map(|forgiven| {
            let is_new = |peer| may_ask(peer) && !failed[forgiven..].contains(&peer);
            self.connections.choose(now, members, is_new, &mut self.effects)
        });
        let mut choice = choices.find(|choice| !matches!(choice, Choice::Nobody)).unwrap_or(Choice::Nobody);
        if matches!(choice, Choice::Nobody) && operation.live(now).next().is_none() {
            choice = self.connections.last_resort(may_ask).map_or(Choice::Nobody, Choice::Ask);
        }
        let route = route.map(|(group, members)| (group, members.leader));
        match choice {
            Choice::Ask(peer) => self.send(now, slot, peer, route, false),
            Choice::Await(peer) => self.schedule(now, slot, Time::NEVER, Some(Event::Dialed(peer))),
            Choice::Nobody => self.strand(now, slot),
        }
    }

    /// There is nobody to ask. The cluster may be restarting, so that alone is no reason to give up.
    fn strand(&mut self, now: Time, slot: Slot) {
        let operation = &self.operations[slot.0];
        let until = match operation.dials_due(now, &self.connections) {
            Some(by) if operation.live(now).next().is_none() => by,
            _ => operation.next_overdue(now),
        };
        if until <= now {
            self.give_up(now, slot)
        } else {
            self.schedule(now, slot, until, Some(Event::Reachable))
        }
    }

    fn send(&mut self, now: Time, slot: Slot, peer: Peer, route: Option<(GroupId, Peer)>, any_replica: bool) {
        let operation = &mut self.operations[slot.0];
        let connection = self.connections.id(peer);
        if let Op::Write { id, .. } = &mut operation.op
            && !operation.has_foreign_id
        {
            self.session.identify(now, id);
        }
        let op = match &operation.op {
            Op::Write { id: None, write } => {
                self.fetching_stamp_until = now + STAMP_WAIT;
                Op::Locate { key: write.key().clone() }
            }
            Op::Write { write, .. } if operation.must_locate_first(now) => {
                Op::Locate { key: write.key().clone() }
            }
            Op::Scan(scan) => {
                let mut scan = scan.clone();
                self.connections.transfer(peer).fit(&mut scan);
                Op::Scan(scan)
            }
            Op::Changes(changes) => {
                let mut changes = changes.clone();
                self.connections.transfer(peer).fit(&mut changes.scan);
                Op::Changes(changes)
            }
            op => op.clone(),
        };
        self.last_request += 1;
        let request = self.last_request;
        let detour = route.filter(|&(_, leader)| leader != peer && !any_replica).map(|(group, _)| group);
        let led = route.filter(|&(_, leader)| leader == peer).map(|(group, _)| group);
        let (writes, is_charged) = (matches!(op, Op::Write { .. }), operation.charge == Charge::Paid);
        let group = route.map(|(group, _)| group);
        let passed = match &operation.purpose {
            Purpose::Caller(tag) => (self.seen_by)(tag),
            Purpose::Probe(_) => None,
        };
        let seen = self.receipts.present(operation.doubted.or(group), connection, passed);
        let attempt = Attempt {
            request,
            peer,
            awaited_since: now,
            writes,
            detour,
            led,
            is_first: operation.hops == 0,
            is_charged,
            seen: seen.clone(),
        };
        if let Some(dropped) = operation.begin(attempt) {
            self.connections.forget(dropped.peer, dropped.request);
        }
        self.connections.sent(now, peer, request, operation.deadline, slot);
        operation.group = group;
        // A tenth is kept back, so that a refusal arrives while the caller can still be told of it.
        let time_left = operation.deadline.time_left(now).map(|left| left - left / 10);
        let caller = match &operation.purpose {
            Purpose::Caller(tag) if writes => (self.caller_of)(tag),
            _ => None,
        };
        let not_after = match (&operation.purpose, self.not_after_of) {
            _ if !writes => None,
            (Purpose::Caller(tag), Some(not_after_of)) => not_after_of(tag),
            _ => self.clock_sample.map(|(stamp, at)| not_after(stamp, now - at, operation.deadline - now)),
        };
        let attribution = match &operation.purpose {
            Purpose::Caller(tag) if op.needs_author() => (self.attribution_of)(tag),
            _ => None,
        };
        let validity = Validity { not_after, ticket: None, attribution };
        let request = Request { id: request, group, any_replica, caller, time_left, validity, seen, op };
        self.effects.push(Effect::Send(connection, request));
        self.await_answer(now, slot, peer);
    }

    /// Waits for the attempt that was just sent to `peer`.
    fn await_answer(&mut self, now: Time, slot: Slot, peer: Peer) {
        if self.expects_answer(now, slot) {
            let operation = &self.operations[slot.0];
            let review_at = operation.next_review(now);
            if review_at == operation.hedge_at()
                && review_at <= operation.deadline.min(operation.refuse_at(now))
            {
                self.cancel_appointment(slot);
                self.operations[slot.0].appointment = Some(self.agenda.add_routine(slot, review_at));
            } else {
                self.schedule(now, slot, review_at, None);
            }
            if !self.connections.is_open(peer) {
                self.probe_for(now, slot, peer);
            }
        } else {
            // The connection cannot fall silent a second time, so this request needs a timer of its own.
            self.schedule(now, slot, now + self.connections.patience(peer), None);
        }
    }

    fn schedule(&mut self, now: Time, slot: Slot, at: Time, event: Option<Event>) {
        let operation = &self.operations[slot.0];
        let appointment = Appointment { at: at.min(operation.deadline).min(operation.refuse_at(now)), event };
        assert!(appointment.at > now, "an appointment that is already due would keep `poll` from returning");
        self.set_appointment(slot, appointment);
    }

    /// Brings the operation's appointment forward to `at`, which may be the present.
    pub(super) fn wake_by(&mut self, slot: Slot, at: Time) {
        if self.operations[slot.0].appointment.is_none_or(|entry| at < entry.appointment.at) {
            self.set_appointment(slot, Appointment { at, event: None });
        }
    }

    fn set_appointment(&mut self, slot: Slot, appointment: Appointment) {
        self.cancel_appointment(slot);
        self.operations[slot.0].appointment = Some(self.agenda.add(slot, appointment));
    }

    fn cancel_appointment(&mut self, slot: Slot) {
        let Some(entry) = self.operations[slot.0].appointment.take() else { return };
        self.agenda.cancel(slot, entry);
        if entry.appointment.event == Some(Event::Budget) {
            self.retries.remove(slot);
        }
    }

    fn give_up(&mut self, now: Time, slot: Slot) {
        let error = self.operations[slot.0].verdict();
        self.finish(now, slot, Err(error), None);
    }

    fn finish(&mut self, now: Time, slot: Slot, result: Result<Outcome, Error>, extras: Option<Extras>) {
        let (route, receipt) = extras.unwrap_or_default();
        self.cancel_appointment(slot);
        self.release_place(now, slot, Feedback::Other);
        let operation = self.operations.remove(slot.0);
        if let Some(flow) = operation.flow {
            self.count_end(now, flow, result.is_ok());
        }
        if operation.is_set_aside {
            self.stuck.release(&operation.op);
        }
        for attempt in &operation.open {
            self.connections.forget(attempt.peer, attempt.request);
        }
        if let Op::Write { id: Some(id), .. } = operation.op
            && !operation.has_foreign_id
        {
            self.session.settle(id);
        }
        let tag = match operation.purpose {
            Purpose::Caller(tag) => tag,
            Purpose::Probe(probe) => {
                return self.finish_probe(
                    now,
                    probe,
                    operation.submitted,
                    result,
                    route.map(|route| route.group),
                );
            }
        };
        let group = route.as_ref().map(|route| route.group).or(operation.group);
        let Operation { hops, root_restarts, .. } = operation;
        let completion = Completion { result, hops, root_restarts, route, group, receipt };
        self.effects.push(Effect::Done(tag, completion));
    }
}
