//! Which requests a machine takes on when they queue. The rule is the same for its own clients' requests and for
//! those that other machines forward to it.
//!
//! A request says how much time it has left, never when it expires, so no two clocks are ever compared. It is judged
//! before any replica sees it, so a refusal here has certainly changed nothing (Rule 8).

use std::time::Duration;

use rightlink_wire::{FailureKind, Outcome, Response};

use crate::base::limits::MODEST_REQUESTS;
use crate::{MachineId, RequestQueue, Time};

/// Admits or refuses requests, by the state of the queue.
#[derive(Default)]
pub struct Intake {
    queue: RequestQueue,
    /// The machine whose requests are being read, and how many it has forwarded in this turn.
    forwarder: Option<(MachineId, usize)>,
}

impl Intake {
    /// Begins a turn of the driver.
    pub fn new(queue: RequestQueue) -> Intake {
        Intake { queue, forwarder: None }
    }

    /// Has a successful response say how long the queue is. A client cannot tell that from a slow disk or link.
    pub fn annotate(&self, mut response: Response) -> Response {
        if !matches!(response.outcome, Outcome::Failed(_)) {
            response.queue_millis = self.queue.delay.as_millis().try_into().unwrap_or(u16::MAX);
        }
        response
    }

    /// Returns the deadline of a request that has passed the queue, or the refusal to answer it with.
    pub fn admit(&self, now: Time, time_left: Option<Duration>) -> Result<Time, Outcome> {
        if self.queue.is_too_slow_for(time_left) {
            let message = "this machine's queue is longer than the time that the request has left. Nothing was changed.";
            return Err(Outcome::failed(FailureKind::Overloaded, message));
        }
        Ok(time_left.map_or(Time::NEVER, |time_left| now + (time_left - self.queue.delay)))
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
        self.admit(now, time_left)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_successes_say_how_long_the_queue_is() {
        let intake = Intake::new(RequestQueue { delay: Duration::from_millis(30), is_full: false });
        let millis = |outcome| intake.annotate(Response::plain(1, outcome)).queue_millis;
        assert_eq!(millis(Outcome::Value(None)), 30);
        assert_eq!(millis(Outcome::failed(FailureKind::Overloaded, "the group has too much work")), 0);
    }
}
