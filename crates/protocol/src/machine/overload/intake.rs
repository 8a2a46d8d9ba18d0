//! Which requests a machine takes on when they queue. The rule is the same for its own clients' requests and for
//! those that other machines forward to it.
//!
//! A request says how much time it has left, never when it expires, so no two clocks are ever compared. It is judged
//! before any replica sees it, so a refusal here has certainly changed nothing (Rule 8).

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_wire::{Outcome, Response};

use crate::base::limits::MODEST_REQUESTS;
use crate::{ClientId, MachineId, PartyId, RequestQueue, Time};

/// Admits or refuses requests, by the state of the queue.
#[derive(Default)]
pub struct Intake {
    queue: RequestQueue,
    /// How long the request that is being handled has waited.
    waited: Duration,
    /// How long each caller's latest request has waited, for as long as there is a backlog, and the last that was entered.
    waits: BTreeMap<PartyId, Duration>,
    noted: Option<(PartyId, Duration)>,
    /// The machine whose requests are being read, and how many it has forwarded in this turn.
    forwarder: Option<(MachineId, usize)>,
}

impl Intake {
    /// Takes the state of the queue after a turn's requests have left it.
    pub fn handle_queue(&mut self, queue: RequestQueue) {
        (self.queue, self.waited, self.forwarder) = (queue, queue.delay, None);
        if queue.delay.is_zero() {
            self.waits.clear();
        }
        self.noted = None;
    }

    /// Notes how long the next request, which is this client's, has `waited`.
    #[inline]
    pub fn handle_wait(&mut self, client: ClientId, waited: Duration) {
        let wait = (client.party(), waited);
        self.waited = waited;
        if !(waited.is_zero() && self.queue.delay.is_zero()) && self.noted.replace(wait) != Some(wait) {
            self.waits.insert(wait.0, waited);
        }
    }

    /// Has a successful response say how long its caller's requests wait. A client cannot tell that from a slow disk or link.
    #[inline]
    pub fn annotate(&self, client: ClientId, response: &mut Response) {
        if !self.queue.delay.is_zero() && !matches!(response.outcome, Outcome::Failed(_)) {
            let waited = self.waits.get(&client.party()).copied().unwrap_or_default();
            response.add_wait(waited);
        }
    }

    /// Returns the deadline of a request that has passed the queue, or the refusal to answer it with.
    pub fn admit(&self, now: Time, time_left: Option<Duration>) -> Result<Time, Outcome> {
        deadline(now, time_left, self.waited)
    }

    /// Does the same for a request that `from` has forwarded. That one does not pass the queue, so it is judged as
    /// if it had to. Otherwise a client that was refused could get ahead by asking another machine.
    pub fn admit_forwarded(
        &mut self,
        now: Time,
        from: MachineId,
        time_left: Option<Duration>,
    ) -> Result<Time, Outcome> {
        let earlier = self.forwarder.filter(|&(machine, _)| machine == from).map_or(0, |(_, count)| count);
        self.forwarder = Some((from, earlier + 1));
        if self.queue.is_full && earlier >= MODEST_REQUESTS {
            return Err(RequestQueue::refusal_when_full());
        }
        deadline(now, time_left, self.queue.delay)
    }
}

/// Returns the deadline of a request that had so much `time_left` before it `waited`, unless that has passed.
#[inline]
fn deadline(now: Time, time_left: Option<Duration>, waited: Duration) -> Result<Time, Outcome> {
    match time_left {
        Some(time_left) if time_left <= waited => Err(RequestQueue::refusal_when_slow()),
        _ => Ok(time_left.map_or(Time::NEVER, |time_left| now + (time_left - waited))),
    }
}

#[cfg(test)]
mod tests {
    use rightlink_wire::FailureKind;

    use super::*;

    #[test]
    fn only_successes_say_how_long_their_callers_queue_is() {
        let (mut intake, delay) = (Intake::default(), Duration::from_millis(30));
        intake.handle_wait(ClientId(1), delay);
        intake.handle_wait(ClientId(2), delay / 10);
        intake.handle_queue(RequestQueue { delay, is_full: false });
        let millis = |client, outcome| {
            let mut response = Response::plain(1, outcome);
            intake.annotate(ClientId(client), &mut response);
            response.queue_millis
        };
        assert_eq!([1, 2].map(|client| millis(client, Outcome::Value(None))), [30, 3]);
        assert_eq!(millis(1, Outcome::failed(FailureKind::Overloaded, "the group has too much work")), 0);
    }
}
