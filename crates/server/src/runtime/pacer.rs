//! Letting requests gather, so that they share wake-ups, packets and syncs.
//!
//! Waking a thread costs more than serving a request, and costs the waker too. A thread that is woken for each
//! request is therefore dearest at middling loads, where it just manages to fall asleep in between. So a thread that
//! is kept busy takes in requests only once in each *interval*, and nobody has to wake it for them.
//!
//! The danger is a client that sends its next request only when it has its answer, since it loses throughput to every
//! wait. The interval is therefore long only if connections are idle for far longer than it between their requests,
//! or if so many requests arrive that they must be pipelined.

use std::thread;
use std::time::{Duration, Instant};

/// The longest intervals of one kind of thread.
#[derive(Clone, Copy)]
pub struct Tempo {
    /// For many connections that each send little.
    crowd: Duration,
    /// For a high rate on any number of connections.
    torrent: Duration,
}

impl Tempo {
    /// An I/O thread. A request waits for two of its turns. The longer they are, the more each system call carries.
    pub const SOCKETS: Tempo =
        Tempo { crowd: Duration::from_micros(850), torrent: Duration::from_micros(700) };
    /// The machine's thread, when it has I/O threads. A request waits for three or more of its turns.
    pub const MACHINE: Tempo =
        Tempo { crowd: Duration::from_micros(600), torrent: Duration::from_micros(200) };
    /// The machine's thread, when it serves the sockets itself. A request waits for only one interval, because other
    /// machines and the disk are attended to at once.
    pub const INLINE: Tempo =
        Tempo { crowd: Duration::from_micros(2000), torrent: Duration::from_micros(700) };

    /// Returns the interval for `rate` requests a second to the whole machine.
    fn interval(self, rate: f64, connections: usize) -> Duration {
        let time_between_requests = connections as f64 / rate.max(1.0);
        let crowd = self.crowd.as_secs_f64().min(time_between_requests / IDLE_FACTOR);
        let crowd = if rate * crowd >= LEAST_BATCH { Duration::from_secs_f64(crowd) } else { Duration::ZERO };
        crowd.max(self.torrent.mul_f64(((rate - TORRENT.0) / (TORRENT.1 - TORRENT.0)).clamp(0.0, 1.0)))
    }
}

/// The kernel's timers are no finer than this.
const SHORTEST_NAP: Duration = Duration::from_micros(60);
const RATE_WINDOW: Duration = Duration::from_millis(10);
/// The mean time between one connection's requests must be this many intervals or more.
const IDLE_FACTOR: f64 = 16.0;
/// An interval in which fewer requests gather is not worth its timer.
const LEAST_BATCH: f64 = 3.0;
/// Between these numbers of requests a second, the interval for a high rate grows from nothing to its longest.
const TORRENT: (f64, f64) = (40_000.0, 140_000.0);

/// Measures the rate of requests, and says when a thread should next take some in.
pub struct Pacer {
    /// How many threads share the machine's requests with this one, itself included.
    threads: usize,
    interval: Duration,
    interval_began: Instant,
    window_began: Instant,
    requests: usize,
}

impl Pacer {
    pub fn new(threads: usize) -> Pacer {
        let now = Instant::now();
        Pacer { threads, interval: Duration::ZERO, interval_began: now, window_began: now, requests: 0 }
    }

    /// Records a turn that took in `requests`, on a machine with so many `connections`.
    pub fn note_requests(&mut self, now: Instant, requests: usize, connections: usize, tempo: Tempo) {
        self.requests += requests * self.threads;
        let elapsed = now.saturating_duration_since(self.window_began);
        if elapsed >= RATE_WINDOW {
            self.interval = tempo.interval(self.requests as f64 / elapsed.as_secs_f64(), connections);
            (self.window_began, self.requests) = (now, 0);
        }
    }

    pub fn begin_interval(&mut self, now: Instant) {
        self.interval_began = now;
    }

    /// Returns what is left of the interval, if that is enough to sleep for.
    pub fn remaining(&self, now: Instant) -> Option<Duration> {
        Some((self.interval_began + self.interval).saturating_duration_since(now))
            .filter(|&remaining| remaining >= SHORTEST_NAP)
    }

    /// Sleeps through the rest of the interval, and begins the next.
    pub fn nap(&mut self) {
        if let Some(remaining) = self.remaining(Instant::now()) {
            thread::sleep(remaining);
        }
        self.begin_interval(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_crowd_or_a_torrent_is_made_to_wait() {
        let beat = |rate, connections| Tempo::MACHINE.interval(rate, connections);
        assert!(beat(20_000.0, 16) < SHORTEST_NAP);
        assert!(beat(1_000.0, 9000) < SHORTEST_NAP);
        assert_eq!(beat(20_000.0, 9000), Tempo::MACHINE.crowd);
        assert_eq!(beat(500_000.0, 16), Tempo::MACHINE.torrent);
    }
}
