//! Letting requests gather, when they come thick and fast.
//!
//! Waking a thread costs more than serving a request, and costs the waker too. A thread that is woken for each
//! request is therefore dearest at middling loads, where it just manages to fall asleep in between. So while
//! it is kept busy, a thread takes its turns on a beat and nobody has to wake it.

use std::thread;
use std::time::{Duration, Instant};

/// The longest beats of one kind of thread.
#[derive(Clone, Copy)]
pub struct Tempo {
    crowd: Duration,
    torrent: Duration,
}

impl Tempo {
    /// A request passes two of these turns. The longer they are, the more each system call carries.
    pub const SOCKETS: Tempo =
        Tempo { crowd: Duration::from_micros(850), torrent: Duration::from_micros(700) };
    /// It passes three or more of these. A crowd leaves no core idle, so there a longer beat still pays.
    pub const MACHINE: Tempo =
        Tempo { crowd: Duration::from_micros(600), torrent: Duration::from_micros(200) };

    fn beat(self, rate: f64, connections: usize) -> Duration {
        let ramp = |value: f64, (from, to): (f64, f64)| ((value - from) / (to - from)).clamp(0.0, 1.0);
        let crowd = if rate >= TRICKLE { ramp(connections as f64, CROWD) } else { 0.0 };
        self.crowd.mul_f64(crowd).max(self.torrent.mul_f64(ramp(rate, TORRENT)))
    }
}

/// The kernel's timers are no finer than this.
const SHORTEST_NAP: Duration = Duration::from_micros(60);
const RATE_WINDOW: Duration = Duration::from_millis(10);

// A few clients that each wait for their answer would only be slowed down. So the beat grows from nothing to
// its longest between these numbers of connections, or these numbers of requests a second.
const CROWD: (f64, f64) = (0.0, 1600.0);
const TORRENT: (f64, f64) = (40_000.0, 140_000.0);
/// Below this many requests a second, even a crowd's turns would hold only one.
const TRICKLE: f64 = 8_000.0;

pub struct Pacer {
    /// How many threads share the machine's requests with this one, itself included.
    threads: usize,
    tempo: Tempo,
    turn_began: Instant,
    window_began: Instant,
    requests: usize,
    beat: Duration,
}

impl Pacer {
    pub fn new(threads: usize, tempo: Tempo) -> Pacer {
        let now = Instant::now();
        Pacer { threads, tempo, turn_began: now, window_began: now, requests: 0, beat: Duration::ZERO }
    }

    /// Call after a turn that took in `requests`, on a machine with so many `connections`.
    pub fn rest(&mut self, requests: usize, connections: usize) {
        let mut now = Instant::now();
        self.requests += requests * self.threads;
        if now - self.window_began >= RATE_WINDOW {
            self.beat =
                self.tempo.beat(self.requests as f64 / (now - self.window_began).as_secs_f64(), connections);
            (self.window_began, self.requests) = (now, 0);
        }
        let nap = (self.turn_began + self.beat).saturating_duration_since(now);
        if nap >= SHORTEST_NAP {
            thread::sleep(nap);
            now = Instant::now();
        }
        self.turn_began = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_crowd_or_a_torrent_is_made_to_wait() {
        let beat = |rate, connections| Tempo::MACHINE.beat(rate, connections);
        assert!(beat(20_000.0, 16) < SHORTEST_NAP);
        assert!(beat(1_000.0, 9000) < SHORTEST_NAP);
        assert_eq!(beat(20_000.0, 9000), Tempo::MACHINE.crowd);
        assert_eq!(beat(500_000.0, 16), Tempo::MACHINE.torrent);
    }
}
