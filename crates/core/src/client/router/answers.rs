//! What the router makes of a response: what it learns, and what becomes of the operation.

use std::time::Duration;

use rightlink_tree::{Fences, GroupId};
use rightlink_wire::{Failure, FailureKind, Op, Outcome, Reading, Reason, Request, Response, Route};

use super::Router;
use crate::Time;
use crate::base::overload::retry_budget::REFUNDED_RETRIES;
use crate::client::agenda::{Event, Slot};
use crate::client::connections::{ConnectionId, Peer};
use crate::client::flow::{Feedback, Flow};
use crate::client::operation::{Attempt, QUIET, Step};
use crate::client::routes::Members;
use crate::client::{Cause, Effect, Error};

/// An election or a handoff keeps a write busy for less than this.
const DOUBT_STAMP_AFTER: Duration = Duration::from_secs(1);

impl<T> Router<T> {
    /// `now` must be from after the response was read, since deadlines are reckoned from its stamp.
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
        if self.connections.handle_trial(now, peer, &response) {
            return;
        }
        let (was_silent, had_stamp) = (!self.connections.is_open(peer), self.session.has_stamp(now));
        let was_quiet = now - self.connections.heard_at(peer) > QUIET;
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
            let open = self.connections.awaiter(peer, response.id).map(|slot| &self.operations[slot.0].open);
            let attempt = open.and_then(|open| open.iter().find(|attempt| attempt.request == response.id));
            let request = attempt.map(|attempt| ((peer, attempt.group), attempt.sent));
            self.clocks.hear(now, Reading { stamp, run: response.run }, request);
        }
        if served {
            self.connections.note_offload(now, peer, &response);
        }
        if let Some(route) = &response.route {
            self.learn(now, connection, route);
            self.admission.windows.handle_route(now);
        }
        let may_be_cut_off = matches!(&response.outcome, Outcome::Failed(failure) if failure.may_be_cut_off);
        if may_be_cut_off {
            self.connections.note_cut_off(now, peer);
        }
        if response.on_probation || may_be_cut_off {
            self.connections.shun(now, peer, response.on_probation);
        } else if served {
            self.connections.pardon(peer);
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
            if served {
                self.pass_room_on(now, slot);
            }
            if let Some(group) = attempt.detour.filter(|_| !(may_be_cut_off && attempt.names_group)) {
                self.detours.handle_answer(group);
                self.wake_all(self.agenda.awaiting(Event::Scouted(group)).collect());
                // A new leader that is asked for the right group sees nothing to correct, and sends no route.
                if led && self.routes.leader(group) != Some(peer) {
                    self.routes.set_leader(group, peer);
                    self.follow_new_leader(group);
                }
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
                if let Some(connection) = self.connections.ping_ahead(now, heir, self.last_request + 1) {
                    self.last_request += 1;
                    self.effects.push(Effect::Send(connection, Request::new(self.last_request, Op::Ping)));
                }
            }
            if let Some(route) = response.route.as_deref().filter(|_| served && attempt.detour.is_none()) {
                self.follow_move(slot, peer, route);
            }
            self.conclude(now, slot, &attempt, response);
        } else {
            self.admission.windows.handle_queue(now, Duration::from_millis(response.queue_millis.into()));
        }
        if !had_stamp && self.session.has_stamp(now) {
            self.announce(now, Event::Stamp);
        }
        if was_quiet {
            self.announce(now, Event::Answered(peer));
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

    pub(super) fn learn(&mut self, now: Time, connection: ConnectionId, route: &Route) {
        let leader = self.connections.introduce(&route.leader);
        let replicas = route.replicas.iter().map(|address| self.connections.introduce(address)).collect();
        // A route for no keys only names more machines to ask. Its sender does not know who leads.
        if !route.fences.is_empty() {
            let is_new = self.routes.leader(route.group).is_some_and(|known| known != leader);
            self.routes.set_members(route.group, Members { leader, replicas });
            self.learn_range(now, connection, &route.fences, route.group);
            for (keys, group) in &route.neighbours {
                if self.routes.has_gap_for(keys, *group) {
                    self.learn_range(now, connection, keys, *group);
                }
            }
            if is_new {
                self.follow_new_leader(route.group);
            }
        }
    }

    fn learn_range(&mut self, now: Time, connection: ConnectionId, keys: &Fences, group: GroupId) {
        let mut receipts = self.receipts.lock();
        let unrouted = receipts.unrouted_in(now, keys, self.receipts.source(connection));
        let formers = unrouted.into_iter().rev().chain(self.routes.groups_in(keys));
        formers.filter(|&former| former != group).for_each(|former| receipts.note_move(former, group, keys));
        let evicted = self.routes.learn(keys.clone(), group);
        evicted.iter().for_each(|(keys, group)| receipts.note_unrouted(*group, keys));
    }

    /// Wakes the operations that were waiting for a scout, or for a retry that is now free.
    fn follow_new_leader(&mut self, group: GroupId) {
        let retries = self.agenda.awaiting(Event::Budget).filter(|&slot| !self.must_pay(slot));
        self.wake_all(retries.chain(self.agenda.awaiting(Event::Scouted(group))).collect());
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
        // Lookups by parcel have no leader, so only their machine's queue refuses them for an overload.
        let is_for_parcels = self.operations[slot.0].flow.is_some_and(Flow::is_for_parcels);
        match &response.outcome {
            Outcome::Failed(failure)
                if response.queue_is_full || (is_for_parcels && failure.kind == FailureKind::Overloaded) =>
            {
                self.release_place(now, slot, Feedback::QueueIsFull)
            }
            Outcome::Failed(_) => self.release_place(now, slot, Feedback::Other),
            _ if only_located => {}
            _ if !attempt.is_first => self.release_place(now, slot, Feedback::Retried),
            outcome => {
                let queued = Duration::from_millis(response.queue_millis.into());
                self.release_place(now, slot, Feedback::Served { queued, bytes: outcome.payload_bytes() });
            }
        }
        let operation = &mut self.operations[slot.0];
        operation.hops = operation.hops.saturating_add(response.forwards);
        operation.root_restarts = operation.root_restarts.saturating_add(response.root_restarts);
        if !self.believes(now, slot, attempt, &response) {
            self.operations[slot.0].release();
            return self.advance(now, slot);
        }
        let operation = &mut self.operations[slot.0];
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
                self.settle(outdated);
            }
            failure.kind = FailureKind::Busy;
        }
        let operation = &mut self.operations[slot.0];
        // The first attempt may have been doubted only because a later one has overtaken it.
        if failure.kind == FailureKind::Forgotten
            && operation.written_in.is_some_and(|(first, last)| attempt.request == first && first != last)
        {
            failure.kind = FailureKind::Unknown;
        }
        if failure.reason == Reason::Unchecked {
            if self.read_first(slot, attempt) {
                self.operations[slot.0].release();
                return self.advance(now, slot);
            }
            self.operations[slot.0].give_up();
        }
        if failure.kind == FailureKind::Overloaded {
            self.handle_overload(now, slot);
        }
        if failure.is_lapsed() {
            let can_redate = self
                .relayed_deadline(slot)
                .is_none_or(|given| self.clocks.is_ahead(now, given, (attempt.peer, attempt.group)));
            self.operations[slot.0].handle_lapse(can_redate);
        }
        let operation = &mut self.operations[slot.0];
        // A stamp from the future is turned away as busy, and a failure brings no other.
        if failure.kind == FailureKind::Busy
            && attempt.writes
            && now - operation.submitted >= DOUBT_STAMP_AFTER
        {
            self.session.doubt_stamp(operation.submitted);
        }
        let pause = operation.fail(now, attempt, failure, &mut self.rng);
        self.heed_overload(now, slot);
        match self.operations[slot.0].next_step(now, &self.connections) {
            Step::Try if !pause.is_zero() => self.schedule(now, slot, now + pause, None),
            _ => self.advance(now, slot),
        }
    }
}
