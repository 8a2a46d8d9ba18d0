//! Who pays for a further attempt, and when an overload makes it pointless.

use super::Router;
use crate::Time;
use crate::client::agenda::{Appointment, Event, Slot};
use crate::client::backoff::Overload;
use crate::client::operation::{Attempt, Charge, Operation, Purpose};
use crate::client::retry_queue::Priority;

impl<T> Router<T> {
    /// Goes on waiting for the latest attempt, unless it seems to be lost. An overload, a slow disk or a flood for a dead
    /// range delays many requests, so only one that is alone in being late is repeated, and never at another retry's cost.
    pub(super) fn wait_or_hedge(&mut self, now: Time, slot: Slot) {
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

    /// Whether the operation's next attempt is charged to the budget. One that goes to a new leader repeats no work. A probe
    /// does not queue behind other retries, since they go to the silent machine until it has been answered.
    pub(super) fn must_pay(&self, slot: Slot) -> bool {
        let operation = &self.operations[slot.0];
        operation.charge == Charge::Due
            && !(matches!(operation.purpose, Purpose::Probe(_)) && self.retries.priority().is_some())
            && operation.first_choice.is_none()
            && operation.group.and_then(|group| self.routes.leader(group)) == operation.leader
    }

    /// Pays for another attempt and makes it, or waits for its turn.
    pub(super) fn retry(&mut self, now: Time, slot: Slot) {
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
            // Of all failures, only an overload leaves no machine to pass over.
            let is_turned_away = operation.has_met_overload()
                && operation.rotate_from().is_empty()
                && operation.awaited().is_none();
            if let Some(flow) = operation.flow.filter(|_| is_turned_away) {
                self.retries.note_turned_away(slot, flow, operation.submitted);
            }
        }
    }

    /// Returns an operation whose appointment has come, or else one whose retry has just been paid for.
    pub(super) fn next_due(&mut self, now: Time) -> Option<Slot> {
        if let Some(slot) = self.agenda.due(now) {
            return Some(slot);
        }
        self.retries.priority().filter(|&priority| self.pay(now, priority))?;
        let slot = self.retries.take_turn()?;
        self.operations[slot.0].charge = Charge::Paid;
        Some(slot)
    }

    /// Returns when the budget can pay for one of the retries that wait.
    pub(super) fn next_retry_at(&self) -> Time {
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
    pub(super) fn refund(&mut self, now: Time, served: Slot, earned: usize) {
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

    /// Gives the room that a `served` operation has left to the oldest that its leader turned away, if the refusals have
    /// ended and that one has used half of its time. The budget alone would let new operations overtake it to the end.
    pub(super) fn pass_room_on(&mut self, now: Time, served: Slot) {
        let flow = self.operations[served.0].flow;
        let Some(heir) = flow.and_then(|flow| self.retries.oldest_turned_away(flow)) else { return };
        let Operation { submitted, deadline, .. } = self.operations[heir.0];
        if now - submitted >= deadline - now && self.overload_of(served).is_calm(now) {
            self.operations[heir.0].charge = Charge::Paid;
            self.set_appointment(heir, Appointment { at: submitted, event: None });
        }
    }

    /// Notes an `OVERLOADED`. Once that proves to be no hiccup, the operations that were refused earlier stop waiting for
    /// retries, which would only take the turns of new ones.
    pub(super) fn handle_overload(&mut self, now: Time, slot: Slot) {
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
    pub(super) fn heed_overload(&mut self, now: Time, slot: Slot) {
        if self.operations[slot.0].has_met_overload() && self.overload_of(slot).has_lasted(now) {
            self.operations[slot.0].accept_overload();
        }
    }

    pub(super) fn overload_of(&self, slot: Slot) -> Overload {
        self.operations[slot.0].flow.map(|flow| self.admission.windows.overload(flow)).unwrap_or_default()
    }
}
