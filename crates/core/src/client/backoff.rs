//! The brakes on retries, and on requests to a machine that has no room for them.

use std::time::Duration;

use fastrand::Rng;

use crate::Time;
use crate::base::time::doubled;

/// Doubles from `first` up to `limit`. Up to half is taken off at random, so that clients that failed
/// together do not come back together.
pub fn backoff(first: Duration, limit: Duration, earlier_tries: u32, rng: &mut Rng) -> Duration {
    let micros = doubled(first, earlier_tries, limit).as_micros() as u64;
    Duration::from_micros(rng.u64(micros / 2..=micros))
}

/// Tells a hiccup from a cluster that is offered more than it can serve. In a hiccup, every refused request is
/// worth another try. Later none is: it would take the place of a new one, and hold its caller up meanwhile.
#[derive(Default)]
pub struct Overload {
    began: Time,
    calm_at: Time,
}

impl Overload {
    const HICCUP: Duration = Duration::from_secs(1);
    const CALM: Duration = Duration::from_millis(300);

    /// Whether refusals have kept coming for longer than a hiccup lasts.
    pub fn has_lasted(&self, now: Time) -> bool {
        now < self.calm_at && self.calm_at >= self.began + Overload::HICCUP + Overload::CALM
    }

    /// Whether a request has been refused after `time`.
    pub fn has_refused_since(&self, time: Time) -> bool {
        self.calm_at > time + Overload::CALM
    }

    pub fn handle_refusal(&mut self, now: Time) {
        if now >= self.calm_at {
            self.began = now;
        }
        self.calm_at = now + Overload::CALM;
    }
}

/// Spares a machine whose queue is full most of the work of refusing. While it keeps saying so, it is sent two requests for
/// each that it takes. That is still more than it can take, so nothing is held back that it would have served.
#[derive(Default)]
pub struct Ration {
    until: Time,
    requests: usize,
}

impl Ration {
    /// Begins or prolongs the rationing.
    pub fn handle_full_queue(&mut self, now: Time) {
        if now >= self.until {
            self.requests = 0;
        }
        self.until = now + Overload::CALM;
    }

    /// Notes an answer that is not `OVERLOADED`. Other failures count, or a range that is down would use the ration up.
    pub fn handle_taken(&mut self) {
        self.requests = self.requests.saturating_add(2);
    }

    pub fn handle_sent(&mut self) {
        self.requests = self.requests.saturating_sub(1);
    }

    /// Whether a new request should be refused unsent.
    pub fn is_spent(&self, now: Time) -> bool {
        now < self.until && self.requests == 0
    }
}
