//! The brakes on retries.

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

/// Tells a hiccup from a leader that is offered more than it can serve. In a hiccup, every refused request is
/// worth another try. Later none is: it would take the place of a new one, and hold its caller up meanwhile.
#[derive(Clone, Copy, Default)]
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

    pub fn is_calm(&self, now: Time) -> bool {
        now >= self.calm_at
    }

    /// Whether a request has been refused after `time`.
    pub fn has_refused_since(&self, time: Time) -> bool {
        self.calm_at > time + Overload::CALM
    }

    pub fn handle_refusal(&mut self, now: Time) {
        if self.is_calm(now) {
            self.began = now;
        }
        self.calm_at = now + Overload::CALM;
    }
}
