//! How fast this machine's clock runs against a peer's, so that a span which the peer has timed can be used here.
//!
//! Each sample compares the interval between the sending of two heartbeats with that between their arrivals. A delay on
//! the way lengthens one interval and shortens the next, whereas a difference of the clocks shows in them all. So only
//! the difference on which all recent samples agree is believed.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// A shorter interval would show mostly the network's jitter.
const SHORTEST_SAMPLE: Duration = Duration::from_millis(40);
/// So many are taken in less time than an accusation needs.
const SAMPLES: usize = 3;
/// A smaller difference cannot make a peer an outlier, and is more likely to be noise.
const NEGLIGIBLE: f64 = 0.05;
/// Heartbeats that arrive in a burst after a pause agree on an absurd rate, so no greater factor is believed.
const GREATEST: f64 = 2.5;

/// An estimate of how much time passes by this machine's clock in one second of a peer's.
#[derive(Default)]
pub struct ClockRate {
    /// When the heartbeat that began the next sample was sent, by the peer's clock, and when it arrived.
    began: Option<(Time, Time)>,
    samples: VecDeque<f64>,
}

impl ClockRate {
    /// Takes in a heartbeat that the peer sent at `sent_at` by its own clock.
    pub fn observe(&mut self, sent_at: Time, now: Time) {
        let (first_sent_at, first_arrived) = *self.began.get_or_insert((sent_at, now));
        if sent_at - first_sent_at >= SHORTEST_SAMPLE {
            if self.samples.len() == SAMPLES {
                self.samples.pop_front();
            }
            self.samples.push_back((now - first_arrived).div_duration_f64(sent_at - first_sent_at));
            self.began = Some((sent_at, now));
        }
    }

    /// Converts a span from the peer's clock to this machine's.
    pub fn to_local(&self, span: Duration) -> Duration {
        if self.samples.len() < SAMPLES {
            return span;
        }
        let lowest = self.samples.iter().copied().fold(f64::INFINITY, f64::min);
        let highest = self.samples.iter().copied().fold(0.0, f64::max);
        let rate = 1f64.clamp(lowest, highest);
        if (rate - 1.0).abs() < NEGLIGIBLE {
            span
        } else {
            span.mul_f64(rate.clamp(1.0 / GREATEST, GREATEST))
        }
    }
}
