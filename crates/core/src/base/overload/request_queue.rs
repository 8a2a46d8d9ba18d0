//! What a machine knows of the requests that wait for it, and how it refuses those that cannot wait.

use std::time::Duration;

use rightlink_wire::{FailureKind, Outcome, Response};

/// Clients keep their requests from waiting for much longer than this, and hold the rest back.
pub const QUEUE_TARGET: Duration = Duration::from_millis(20);

/// The state of the [queue](crate::FairQueue) in which the driver keeps clients' requests until the machine takes them.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestQueue {
    /// How long the requests that leave it now have waited.
    pub delay: Duration,
    /// The driver is refusing clients' requests for want of room.
    pub is_full: bool,
}

impl RequestQueue {
    /// Whether clients may be asking for more than the machine serves, if this lasts. They keep the delay near its target.
    pub fn is_long(&self) -> bool {
        self.delay >= QUEUE_TARGET / 2
    }

    /// Returns the outcome of a request that would be answered too late to be of use.
    pub fn refusal_when_slow() -> Outcome {
        let message =
            "this machine's queue is longer than the time that the request has left. Nothing was changed.";
        Outcome::failed(FailureKind::Overloaded, message)
    }

    /// The answer to a client's request that finds the queue full.
    pub fn response_when_full(id: u64) -> Response {
        Response { queue_is_full: true, ..Response::plain(id, RequestQueue::refusal_when_full()) }
    }

    /// Returns the outcome of any request that finds the queue full.
    pub fn refusal_when_full() -> Outcome {
        let message = "this machine has more requests than it can serve. Nothing was changed. Slow down.";
        Outcome::failed(FailureKind::Overloaded, message)
    }
}
