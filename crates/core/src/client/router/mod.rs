//! The router's state, and the calls that its driver makes.

mod answers;
mod attempts;
mod retries;
mod rollbacks;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use fastrand::Rng;
use rightlink_wire::{Address, Attribution, Caller, Op, Reading, Scope, Seen, SessionId, Stamp};
use slab::Slab;

use super::agenda::{Agenda, Appointment, Event, Slot};
use super::connections::{ConnectionId, Connections, Lapse, Peer, Transfer};
use super::detours::Detours;
use super::flow::{Admission, Call, Lane};
use super::operation::{Operation, Purpose};
use super::probing::Probe;
use super::receipts::SharedReceipts;
use super::retry_queue::RetryQueue;
use super::routes::Routes;
use super::session::Session;
use super::stuck::Stuck;
use super::{Completion, Effect, Error};
use crate::Time;
use crate::base::deadline::ClockSamples;
use crate::base::overload::retry_budget::RetryBudget;

/// See the [module](super).
pub struct Router<T> {
    pub(super) operations: Slab<Operation<T>>,
    pub(super) admission: Admission<T>,
    agenda: Agenda,
    pub(super) connections: Connections,
    pub(super) routes: Routes,
    /// The probes that are under way. Each is one of the operations.
    pub(super) probes: BTreeSet<Probe>,
    detours: Detours,
    session: Session,
    receipts: SharedReceipts,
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
    writes_lapse_by: Time,
    /// See [`Router::with_attempt_life`].
    attempt_life: Option<Duration>,
    pub(super) last_request: u64,
    rng: Rng,
    pub(super) effects: Vec<Effect<T>>,
    /// See [`Router::abandoning_if`].
    is_abandoned: fn(&T) -> bool,
    clocks: ClockSamples<Peer>,
    /// See [`Router::relaying_deadlines`].
    not_after_of: fn(&T) -> Option<Reading>,
    /// See [`Router::naming_callers`].
    caller_of: fn(&T) -> Option<Caller>,
    /// See [`Router::naming_authors`].
    attribution_of: fn(&T) -> Option<Box<Attribution>>,
    /// See [`Router::scoping`].
    scope_of: fn(&T) -> Option<Scope>,
    /// See [`Router::presenting`].
    seen_by: fn(&T) -> Option<&Seen>,
}

impl<T> Router<T> {
    /// `machines` are the first to ask; routes bring more. The session is drawn from `seed`, so no two
    /// routers that talk to one cluster may share a seed: outside a simulation, make it random.
    pub fn new(seed: u64, machines: &[Address]) -> Router<T> {
        let mut rng = Rng::with_seed(seed);
        let connections = Connections::new(rng.fork(), machines);
        Router {
            operations: Slab::new(),
            admission: Admission::default(),
            agenda: Agenda::default(),
            connections,
            routes: Routes::default(),
            session: Session::new(SessionId(rng.u64(..))),
            receipts: SharedReceipts::default(),
            probes: BTreeSet::new(),
            detours: Detours::default(),
            budget: RetryBudget::new(),
            retries: RetryQueue::default(),
            stuck: Stuck::default(),
            at_work: Time::ZERO,
            heard_at: Time::ZERO,
            fetching_stamp_until: Time::ZERO,
            writes_lapse_by: Time::ZERO,
            attempt_life: None,
            last_request: 0,
            rng,
            effects: Vec::new(),
            is_abandoned: |_| false,
            caller_of: |_| None,
            attribution_of: |_| None,
            scope_of: |_| None,
            seen_by: |_| None,
            clocks: ClockSamples::default(),
            not_after_of: |_| None,
        }
    }

    /// Draws its writes' [nonces](rightlink_wire::Nonce) from this secret. Outside a simulation, make it random. It must not follow
    /// from the seed, of which a proxy sees the session.
    pub fn with_secret(mut self, secret: [u8; 16]) -> Router<T> {
        self.session.secret = secret;
        self
    }

    /// Lets an attempt of its own writes land for no longer than this, however long their callers wait, until one of a write has
    /// come too late. That bounds how long a sender that is killed can still change anything.
    pub fn with_attempt_life(self, life: Duration) -> Router<T> {
        Router { attempt_life: Some(life), ..self }
    }

    /// Keeps its receipts together with those of other routers.
    pub fn sharing(self, receipts: SharedReceipts) -> Router<T> {
        Router { receipts, ..self }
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

    /// Asks this of an operation's tag for its scope. Without one, its keys [imply](Scope::implied_by) that.
    pub fn scoping(self, scope_of: fn(&T) -> Option<Scope>) -> Router<T> {
        Router { scope_of, ..self }
    }

    /// Asks this of an operation's tag, and presents what its caller has seen in each attempt, beside the router's own.
    pub fn presenting(self, seen_by: fn(&T) -> Option<&Seen>) -> Router<T> {
        Router { seen_by, ..self }
    }

    /// Asks this of a write's tag for its [`Validity::not_after`], which replaces the operation's own deadline. It is for
    /// passing on the writes of others, who know best how long they will wait.
    pub fn relaying_deadlines(self, not_after_of: fn(&T) -> Option<Reading>) -> Router<T> {
        Router { not_after_of, ..self }
    }

    /// Adds a machine that may be asked if those that the router knows fail it.
    pub fn introduce(&mut self, address: &Address) {
        self.connections.introduce(address);
    }

    /// Lists the machines that it has been given or has heard of. None is ever removed.
    pub fn machines(&self) -> impl ExactSizeIterator<Item = &Address> {
        self.connections.addresses()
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

    /// Returns the latest deadline that it has given any attempt of its own writes.
    pub fn writes_lapse_by(&self) -> Time {
        self.writes_lapse_by
    }

    /// The stamp for a new write, if any came in the last minute.
    pub fn stamp(&self, now: Time) -> Option<Stamp> {
        self.session.stamp(now)
    }

    /// Returns the stamp that came last, for others to reckon deadlines from. A greater one may be from before a restart.
    pub fn reading(&self, now: Time) -> Option<Reading> {
        self.clocks.latest().filter(|_| self.session.has_stamp(now))
    }

    /// Says that the driver has noticed a [gap](crate::base::gaps) when its time was `began`. It then adds the gap to its time, so
    /// that calls end by whichever clock has moved further. Call this before handing over anything that was read after the gap.
    pub fn handle_gap(&mut self, began: Time) {
        self.clocks.handle_gap(began);
        self.session.doubt_stamp(began);
    }

    /// Returns the deadline that came with an operation which the router passes on.
    fn relayed_deadline(&self, slot: Slot) -> Option<Reading> {
        let Purpose::Caller(tag) = &self.operations[slot.0].purpose else { return None };
        (self.not_after_of)(tag)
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

    fn accept(&mut self, now: Time, mut call: Call<T>) {
        match call.op.validate() {
            Ok(()) => {
                if let Op::Snapshots(request) = &mut call.op
                    && request.nonce == rightlink_wire::Nonce::NONE
                {
                    request.nonce = self.session.next_nonce();
                }
                self.offer(now, now, call)
            }
            Err(reason) => self.end_unsent(call.tag, Error::Invalid(reason.into())),
        }
    }

    /// Takes on a caller's operation whose turn has come.
    pub(super) fn begin(&mut self, now: Time, operation: Operation<T>) {
        self.budget.earn(self.operations.len());
        self.connections.note_operation(now);
        let slot = Slot(self.operations.insert(operation));
        self.advance(now, slot);
    }

    /// Lists the tags of the writes that may have been applied or may yet be, each with its deadline.
    pub fn writes_in_doubt(&mut self) -> impl Iterator<Item = (&mut T, Time)> {
        let in_doubt = self.operations.iter_mut().filter(|(_, operation)| operation.may_have_written());
        in_doubt.filter_map(|(_, operation)| match &mut operation.purpose {
            Purpose::Caller(tag) => Some((tag, operation.deadline)),
            Purpose::Probe(_) => None,
        })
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
            deadline: Time::ZERO,
        };
        self.effects.push(Effect::Done(tag, completion));
    }

    /// The machine has said that the dial waits behind other callers' handshakes. Call this once at most for a dial.
    pub fn handle_queued(&mut self, now: Time, connection: ConnectionId) {
        if self.connections.is_current(connection) && self.connections.note_queued(now, connection.peer) {
            self.announce(now, Event::Dialed(connection.peer));
        }
    }

    /// The dial has completed the handshake of TCP, or that of TLS.
    pub fn handle_dial_step(&mut self, now: Time, connection: ConnectionId) {
        if self.connections.is_current(connection) {
            self.connections.note_dial_step(now, connection.peer);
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
        self.clocks.forget(connection.peer);
        let lost = self.connections.closed(now, connection.peer);
        for (&request, slot) in &lost {
            self.operations[slot.0].lose(request);
        }
        self.advance_all(now, lost.into_values().collect());
        self.announce(now, Event::Dialed(connection.peer));
    }

    /// The driver has closed an idle connection, because it is short of files. Unlike one that was lost, it is made again
    /// only when its machine is in demand.
    pub fn handle_evicted(&mut self, now: Time, connection: ConnectionId) {
        if self.connections.is_current(connection) {
            self.handle_closed(now, connection);
            self.connections.forget_failures(connection.peer);
        }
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

    fn schedule(&mut self, now: Time, slot: Slot, at: Time, event: Option<Event>) {
        let operation = &self.operations[slot.0];
        let appointment = Appointment { at: at.min(operation.deadline).min(operation.refuse_at(now)), event };
        assert!(appointment.at > now, "an appointment that is already due would keep `poll` from returning");
        self.set_appointment(slot, appointment);
    }

    /// Brings the operation's appointment forward to `at`, which may have passed.
    pub(super) fn wake_by(&mut self, slot: Slot, at: Time) {
        if self.operations[slot.0].appointment.is_none_or(|entry| at < entry.appointment.at) {
            self.set_appointment(slot, Appointment { at, event: None });
        }
    }

    /// Has the next poll look at these operations, the oldest first.
    pub(super) fn wake_all(&mut self, slots: Vec<Slot>) {
        slots.into_iter().for_each(|slot| self.wake_by(slot, self.operations[slot.0].submitted));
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
}
