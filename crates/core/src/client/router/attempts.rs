//! An operation's next step, and the attempt that it makes.

use std::time::Duration;

use rightlink_tree::GroupId;
use rightlink_wire::{Op, Outcome, Receipt, Request, Route, Validity, WriteId};

use super::Router;
use super::rollbacks::{first_row_of, to_present};
use crate::Time;
use crate::client::agenda::{Event, Slot};
use crate::client::connections::{Choice, Peer, SharedRead};
use crate::client::flow::Feedback;
use crate::client::operation::{Attempt, Charge, Operation, Purpose, Step};
use crate::client::routes::Members;
use crate::client::{Completion, Effect, Error};

/// How long writes wait for the stamp that another is fetching. That one's range may be down, and theirs not.
const STAMP_WAIT: Duration = Duration::from_millis(50);

/// What came with a successful answer, besides its outcome.
type Extras = (Option<Box<Route>>, Option<Receipt>);

impl<T> Router<T> {
    pub(super) fn announce(&mut self, now: Time, event: Event) {
        self.advance_all(now, self.agenda.awaiting(event).collect());
    }

    pub(in crate::client) fn advance_all(&mut self, now: Time, mut slots: Vec<Slot>) {
        // The oldest go first, or a failover's longest wait would grow by the time that the new leader needs for them all.
        slots.sort_by_cached_key(|&slot| (self.operations[slot.0].submitted, slot));
        // An operation can have two attempts on one connection, and may be gone after its first turn.
        slots.dedup();
        for slot in slots {
            self.advance(now, slot);
        }
    }

    /// Leaves the operation finished, or with an appointment that is later than `now`.
    pub(in crate::client) fn advance(&mut self, now: Time, slot: Slot) {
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
            Step::Try if self.could_be_overtaken(&operation.op) => {
                self.schedule(now, slot, Time::NEVER, Some(Event::ShutOut));
            }
            Step::Try if lacks_stamp && operation.hops == 0 && now < hold_until => {
                self.schedule(now, slot, hold_until, Some(Event::Stamp));
            }
            Step::Try if self.must_pay(slot) => self.retry(now, slot),
            Step::Try => self.try_somewhere(now, slot),
        }
    }

    /// Whether this is a new write which an abandoned one could still replace. It waits for the writes before that one to end.
    fn could_be_overtaken(&self, op: &Op) -> bool {
        matches!(op, Op::Write { id: None, write } if self.session.could_overtake(|| write.declaration().keys.span()))
    }

    pub(super) fn settle(&mut self, id: WriteId) {
        if self.session.settle(id) {
            self.wake_all(self.agenda.awaiting(Event::ShutOut).collect());
        }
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

    pub(super) fn try_somewhere(&mut self, now: Time, slot: Slot) {
        let operation = &self.operations[slot.0];
        let route = operation.op.point().and_then(|point| self.routes.find(point));
        if let Some((group, members)) = route.filter(|_| operation.appointment.is_none())
            && let Some(peer) = self.connections.go_between(
                now,
                self.last_request,
                members.leader,
                matches!(operation.op, Op::Write { .. }),
                &mut self.effects,
            )
        {
            return self.send(now, slot, peer, Some((group, members.leader)), false);
        }
        if let Some((group, members)) = route.filter(|_| operation.is_fresh_read()) {
            let read = SharedRead { op: &operation.op, group, members };
            match self.connections.follower_for_read(now, &mut self.last_request, read, &mut self.effects) {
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
        let cut_off = operation.seeks_witness().then(|| Vec::from_iter(self.connections.cut_off(now)));
        let passed_over =
            cut_off.as_deref().into_iter().chain((first..=failed.len()).map(|forgiven| &failed[forgiven..]));
        let mut choices = passed_over.map(|passed_over| {
            let is_wanted = |peer| may_ask(peer) && !passed_over.contains(&peer);
            self.connections.choose(now, members, is_wanted, &mut self.effects)
        });
        let mut choice = choices.find(|choice| !matches!(choice, Choice::Nobody)).unwrap_or(Choice::Nobody);
        if matches!(choice, Choice::Nobody) && operation.live(now).next().is_none() {
            choice = self.connections.last_resort(may_ask).map_or(Choice::Nobody, Choice::Ask);
        }
        let route = route.map(|(group, members)| (group, members.leader));
        match choice {
            Choice::Ask(peer) => self.send_unless_scouting(now, slot, peer, route),
            Choice::Await(peer) => self.schedule(now, slot, Time::NEVER, Some(Event::Dialed(peer))),
            Choice::Nobody => self.strand(now, slot),
        }
    }

    /// Sends an attempt to `peer`, unless it would be forwarded for want of a leader whom others are already looking for.
    fn send_unless_scouting(&mut self, now: Time, slot: Slot, peer: Peer, route: Option<(GroupId, Peer)>) {
        let operation = &mut self.operations[slot.0];
        if let Some((group, leader)) = route
            && peer != leader
            && !self.connections.is_reachable(leader)
            && !operation.is_scout
            && matches!(operation.purpose, Purpose::Caller(_))
        {
            match self.detours.admit(now, group, (leader, self.connections.heard_at(leader))) {
                Ok(()) => operation.is_scout = true,
                Err(until) => return self.schedule(now, slot, until, Some(Event::Scouted(group))),
            }
        }
        self.send(now, slot, peer, route, false);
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
        let relayed = self.relayed_deadline(slot);
        let operation = &mut self.operations[slot.0];
        // A write that has its id needs no stamp for that, but it does for its deadline.
        let cannot_date = matches!(operation.op, Op::Write { id: Some(_), .. })
            && relayed.or(self.clocks.latest()).is_none();
        let doubts_machine = cannot_date || operation.doubts_machine(now, self.connections.heard_at(peer));
        let hold_until = operation.submitted + STAMP_WAIT;
        // One answer will do for a whole burst of writes.
        if doubts_machine && operation.hops == 0 && now < hold_until && self.connections.owes_answer(peer) {
            return self.schedule(now, slot, hold_until, Some(Event::Answered(peer)));
        }
        let connection = self.connections.id(peer);
        if let Op::Write { id, .. } = &mut operation.op
            && !operation.has_foreign_id
            && !doubts_machine
        {
            self.session.identify(now, id);
        }
        let mut op = match &operation.op {
            Op::Write { id: None, write } => {
                self.fetching_stamp_until = now + STAMP_WAIT;
                Op::Locate { key: write.key().clone() }
            }
            Op::Write { .. } if operation.must_read_first => first_row_of(&operation.op),
            Op::Write { write, .. } if doubts_machine || operation.must_locate_first(now) => {
                Op::Locate { key: write.key().clone() }
            }
            op => op.clone(),
        };
        if let Some(max_bytes) = op.max_bytes_mut() {
            self.connections.transfer(peer).fit(max_bytes);
        }
        self.last_request += 1;
        let request = self.last_request;
        let detour = route.filter(|&(_, leader)| leader != peer && !any_replica).map(|(group, _)| group);
        let led = route.filter(|&(_, leader)| leader == peer).map(|(group, _)| group);
        let (writes, is_charged) = (matches!(op, Op::Write { .. }), operation.charge == Charge::Paid);
        let group = route.map(|(group, _)| group);
        let named = group.filter(|_| !operation.insists(self.connections.is_cut_off(now, peer)));
        let passed = match &operation.purpose {
            Purpose::Caller(tag) => (self.seen_by)(tag),
            Purpose::Probe(_) => None,
        };
        let seen = to_present(now, (operation, &op), group, connection, passed, &self.receipts);
        let attempt = Attempt {
            request,
            peer,
            group,
            names_group: named.is_some(),
            sent: now,
            awaited_since: now,
            writes,
            detour,
            led,
            is_first: operation.hops == 0,
            is_charged,
            seen: seen.clone(),
        };
        let may_have_written = operation.may_have_written();
        if let Some(dropped) = operation.begin(attempt) {
            self.connections.forget(dropped.peer, dropped.request);
        }
        self.connections.sent(now, peer, request, operation.deadline, slot);
        (operation.group, operation.leader) = route.unzip();
        let time_left = operation.time_for_attempt(now);
        let mut caller = match &operation.purpose {
            Purpose::Caller(tag) if writes || !seen.receipts().is_empty() => (self.caller_of)(tag),
            _ => None,
        };
        if let Op::Write { id: Some(id), .. } = &op {
            // Only a proxy's write gets a digest, and only a retry is compared with one. Whoever has passed a write to this router
            // may also send it by another way, and so must choose its nonce.
            let needs_nonce =
                if operation.has_foreign_id { caller.is_none() } else { led.is_none() || may_have_written };
            if needs_nonce {
                caller.get_or_insert_default().nonce = self.session.nonce_of(id);
            }
            // Attempts that were refused do not count.
            let first = operation.written_in.filter(|_| may_have_written).map_or(request, |(first, _)| first);
            operation.written_in = Some((first, request));
            if first != request {
                caller.iter_mut().for_each(|caller| caller.is_first_attempt = false);
            } else if !operation.has_foreign_id {
                caller.get_or_insert_default().is_first_attempt = true;
            }
        }
        let deadline = match relayed {
            _ if !writes => None,
            Some(given) => Some(self.clocks.restate(now, given, (peer, group))),
            None => {
                let end = operation.end_of_attempt(now, self.attempt_life);
                self.writes_lapse_by = self.writes_lapse_by.max(end);
                self.clocks.deadline(now, end, (peer, group))
            }
        };
        let attribution = match &operation.purpose {
            Purpose::Caller(tag) if op.needs_author() => (self.attribution_of)(tag),
            _ => None,
        };
        let scope = match &operation.purpose {
            Purpose::Caller(tag) => (self.scope_of)(tag),
            _ => None,
        };
        let scope = scope.unwrap_or_else(|| rightlink_wire::Scope::implied_by(&op));
        let validity = Validity { attribution, ..Validity::until(deadline) };
        let wants_neighbours = route.is_none() && self.routes.are_many();
        let request = Request {
            id: request,
            group: named,
            any_replica,
            wants_neighbours,
            caller,
            time_left,
            validity,
            seen,
            scope,
            op,
        };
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

    /// Ends the [abandoned](Router::abandoning_if) operations without waiting for their answers. A later write of the same
    /// keys is then sent only once its id shuts them out.
    pub fn give_up_abandoned(&mut self, now: Time) {
        let is_abandoned = |operation: &Operation<T>| matches!(&operation.purpose, Purpose::Caller(tag) if (self.is_abandoned)(tag));
        let slots = self.operations.iter().filter(|(_, operation)| is_abandoned(operation));
        for slot in slots.map(|(slot, _)| Slot(slot)).collect::<Vec<_>>() {
            self.give_up(now, slot);
        }
    }

    /// Ends every operation, as if its time were up.
    pub fn give_up_all(&mut self, now: Time) {
        while let Some(tag) = self.evict() {
            self.end_unsent(tag, Error::Refused(crate::client::Cause::NoAnswer));
        }
        self.is_abandoned = |_| true;
        self.give_up_abandoned(now);
    }

    fn give_up(&mut self, now: Time, slot: Slot) {
        let error = self.operations[slot.0].verdict();
        self.finish(now, slot, Err(error), None);
    }

    pub(super) fn finish(
        &mut self,
        now: Time,
        slot: Slot,
        result: Result<Outcome, Error>,
        extras: Option<Extras>,
    ) {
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
        if let Op::Write { id: Some(id), ref write } = operation.op
            && !operation.has_foreign_id
        {
            if matches!(result, Err(Error::Unknown(_)))
                && matches!(&operation.purpose, Purpose::Caller(tag) if (self.is_abandoned)(tag))
                && let Some(keys) = write.declaration().keys.span()
            {
                self.session.abandon(id, keys);
            }
            self.settle(id);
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
        let Operation { hops, root_restarts, deadline, .. } = operation;
        let completion = Completion { result, hops, root_restarts, route, group, receipt, deadline };
        self.effects.push(Effect::Done(tag, completion));
    }
}
