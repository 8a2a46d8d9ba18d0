//! Fewer turns, for a machine on a box that has run out of cores.
//!
//! Each of hundreds of machines has too few requests to batch any, so the box spends its time on waking threads: some 100 µs each
//! in a virtual machine. Once a machine finds that it waits for a core longer than it runs, it rations its turns.
//! Requests then wait for a beat instead of in the kernel's queue, and share their messages and syncs.
//!
//! A few busy machines can run out of cores too, when their I/O threads serve a crowd. A short beat then saves a third
//! of their processor time, for a millisecond of latency.

use std::thread;
use std::time::{Duration, Instant};

use rightlink_protocol::MachineId;
use rightlink_protocol::roster::Roster;
use rightlink_wire::host_of;

/// A box with no more machines than this for each core is left to the kernel.
const UNCROWDED: usize = 4;
/// For each machine to a core beyond those.
const BEAT_A_MACHINE: Duration = Duration::from_micros(350);
/// The least for a machine whose sockets are with I/O threads.
const BUSY_BEAT: Duration = Duration::from_micros(600);
/// A request waits for about four beats, and a scanner sends its next one only then. However many machines there are, only a
/// few dozen are busy enough to keep a beat.
const LONGEST_BEAT: Duration = Duration::from_millis(3);
/// Rationing removes its own cause, so it must outlast it.
const LASTS: Duration = Duration::from_secs(20);

pub struct Ration {
    cores: usize,
    /// The roster from which the beat was worked out.
    edition: u64,
    beat: Duration,
    until: Instant,
    turn_began: Instant,
    usual_gap: Duration,
}

impl Ration {
    pub fn new(now: Instant, cores: usize) -> Ration {
        Ration {
            cores,
            edition: 0,
            beat: Duration::ZERO,
            until: now,
            turn_began: now,
            usual_gap: LONGEST_BEAT,
        }
    }

    /// Counts the machines that share this one's computer.
    pub fn follow_roster(&mut self, roster: &Roster, me: MachineId) {
        if std::mem::replace(&mut self.edition, roster.edition) != roster.edition {
            let mine = roster.address_of(me).map(|address| host_of(address));
            let housemates = roster.machines.values().filter(|entry| Some(host_of(&entry.address)) == mine);
            self.beat = beat(housemates.count(), self.cores);
        }
    }

    pub fn is_crowded(&self) -> bool {
        !self.beat.is_zero()
    }

    pub fn handle_starvation(&mut self, now: Instant) {
        self.until = now + LASTS;
    }

    /// Call after each turn. A nap is one more wake-up, so a machine whose turns are far apart takes none.
    pub fn rest(&mut self, now: Instant, has_io_threads: bool) {
        if now < self.until {
            let beat = if has_io_threads { self.beat.max(BUSY_BEAT) } else { self.beat };
            let gap = now.saturating_duration_since(self.turn_began).min(2 * beat);
            self.usual_gap = (9 * self.usual_gap + gap) / 10;
            if 5 * self.usual_gap < 3 * beat || (has_io_threads && beat == BUSY_BEAT) {
                thread::sleep(beat.saturating_sub(gap));
            }
            self.turn_began = Instant::now();
        }
    }
}

fn beat(machines: usize, cores: usize) -> Duration {
    (BEAT_A_MACHINE * (machines / cores).saturating_sub(UNCROWDED) as u32).min(LONGEST_BEAT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crowded_box_has_a_beat() {
        assert_eq!([beat(1, 1), beat(9, 2), beat(100, 32)], [Duration::ZERO; 3]);
        assert_eq!([beat(300, 32), beat(1000, 2)].map(|beat| beat.as_millis()), [1, 3]);
    }
}
