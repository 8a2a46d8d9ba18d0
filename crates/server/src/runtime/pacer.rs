//! Letting requests gather in their sockets, so that they share wake-ups, packets and syncs.
//!
//! Waking a thread costs more than serving a request, and costs the waker too. A thread that is woken for each
//! request is therefore dearest at middling loads, where it just manages to fall asleep in between. So a thread that
//! is kept busy reads its clients' sockets only once in each *interval*. That is the only place where a request waits
//! for a timer: other machines, the disk and replies wake a thread at once.
//!
//! The danger is a client that sends its next request only when it has its answer, since it loses throughput to every
//! wait. There is therefore an interval only if connections are idle for far longer than it between their requests,
//! or if so many requests arrive that they must be pipelined.

use std::time::{Duration, Instant};

/// An interval lasts until about so many requests have gathered on the machine, within the next two bounds.
const BATCH: f64 = 24.0;
/// A sync takes about this long, so writes would gain nothing from shorter intervals.
const BUSY_INTERVAL: Duration = Duration::from_micros(500);
const LONGEST_INTERVAL: Duration = Duration::from_millis(2);
/// The kernel's timers are no finer than this.
const SHORTEST_SLEEP: Duration = Duration::from_micros(60);
const RATE_WINDOW: Duration = Duration::from_millis(10);
/// The mean time between one connection's requests must be this many intervals or more.
const IDLE_FACTOR: f64 = 16.0;
/// An interval in which fewer requests gather is not worth its timer.
const LEAST_BATCH: f64 = 3.0;
/// Between these numbers of requests a second, the interval of busy connections grows from nothing to [`BUSY_INTERVAL`].
const PIPELINED: (f64, f64) = (40_000.0, 140_000.0);

/// Returns the interval of a machine that is sent `rate` requests a second on so many connections.
fn interval(rate: f64, connections: usize) -> Duration {
    let rate = rate.max(1.0);
    let wanted = (BATCH / rate).clamp(BUSY_INTERVAL.as_secs_f64(), LONGEST_INTERVAL.as_secs_f64());
    let idle = wanted.min(connections as f64 / rate / IDLE_FACTOR);
    let idle = if rate * idle >= LEAST_BATCH { Duration::from_secs_f64(idle) } else { Duration::ZERO };
    idle.max(BUSY_INTERVAL.mul_f64(((rate - PIPELINED.0) / (PIPELINED.1 - PIPELINED.0)).clamp(0.0, 1.0)))
}

/// Measures the rate of requests, and says when a thread should next read some.
pub struct Pacer {
    /// How many threads share the machine's clients with this one, itself included.
    threads: usize,
    interval: Duration,
    interval_began: Instant,
    /// The present interval ends no sooner.
    least_end: Instant,
    window_began: Instant,
    requests: usize,
}

impl Pacer {
    pub fn new(threads: usize) -> Pacer {
        let now = Instant::now();
        Pacer {
            threads,
            interval: Duration::ZERO,
            interval_began: now,
            least_end: now,
            window_began: now,
            requests: 0,
        }
    }

    /// Records that the thread began at `now` to read its `connections`, and found so many `requests`.
    pub fn note_read(&mut self, now: Instant, requests: usize, connections: usize) {
        if requests > 0 {
            self.interval_began = now;
        }
        self.requests += requests * self.threads;
        let elapsed = now.saturating_duration_since(self.window_began);
        if elapsed >= RATE_WINDOW {
            self.interval =
                interval(self.requests as f64 / elapsed.as_secs_f64(), connections * self.threads);
            (self.window_began, self.requests) = (now, 0);
        }
    }

    /// Has the present interval last until `end`, because the machine would do nothing about a request before then.
    pub fn extend_to(&mut self, end: Instant) {
        self.least_end = end;
    }

    /// Returns what is left of the interval, if that is enough to sleep for.
    pub fn remaining(&self, now: Instant) -> Option<Duration> {
        Some((self.interval_began + self.interval).max(self.least_end).saturating_duration_since(now))
            .filter(|&remaining| remaining >= SHORTEST_SLEEP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_idle_connections_or_pipelined_requests_are_made_to_wait() {
        assert!(interval(20_000.0, 16) < SHORTEST_SLEEP);
        assert!(interval(1_000.0, 9000) < SHORTEST_SLEEP);
        assert_eq!(interval(5_000.0, 9000), LONGEST_INTERVAL);
        assert_eq!(interval(100_000.0, 9000), BUSY_INTERVAL);
        assert_eq!(interval(500_000.0, 16), BUSY_INTERVAL);
    }
}
