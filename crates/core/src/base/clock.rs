//! The cluster's own clock, which stamps writes.

use std::time::Duration;

use rightlink_wire::Stamp;
use serde::{Deserialize, Serialize};

use super::deadline::Gaps;
use crate::Time;

/// A restart makes up for no more than this. The others' clock may have stood still during a longer absence.
const LONGEST_CATCH_UP: Duration = Duration::from_secs(60);

/// Stamps are whole milliseconds, so a deadline is made this much earlier when it passes from one clock to another.
pub const ROUNDING_MS: u64 = 2;

/// Returns the most by which two monotonic clocks drift apart in `span`. NTP may speed one up and slow the other down by 500 ppm.
pub fn greatest_drift(span: Duration) -> Duration {
    span / 1000
}

/// A reading of the computer's monotonic clock, which all its processes share until it reboots.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Uptime {
    /// A digest of the id that the system draws at each boot.
    pub boot: u64,
    pub elapsed: Duration,
}

/// It runs at the pace of the machine's monotonic clock and jumps forward to any later reading that it
/// hears. The time of day plays no part, so a machine with a wrong date cannot disturb it.
pub struct Clock {
    reading: Stamp,
    read_at: Time,
    /// When the latest envelope was read. That can be long after the `now` of its turn, if the process was paused between them.
    arrived_at: Time,
    /// It stood still while the machine was down, so it is behind until it hears from another.
    is_set: bool,
    /// When an earlier process saved the reading with which this clock began.
    saved_at: Option<Uptime>,
    /// The uptime at [`Time::ZERO`].
    origin: Option<Uptime>,
    gaps: Gaps,
    /// The length of all those.
    gaps_ms: u64,
}

impl Clock {
    pub fn new(now: Time, reading: Stamp, saved_at: Option<Uptime>) -> Clock {
        Clock {
            reading,
            read_at: now,
            arrived_at: now,
            is_set: false,
            saved_at,
            origin: None,
            gaps: 0,
            gaps_ms: 0,
        }
    }

    /// Takes the uptime at [`Time::ZERO`], and makes up for the time since the first reading was saved, unless the computer
    /// has rebooted. Call it before the clock has heard any other.
    pub fn catch_up(&mut self, origin: Uptime) {
        self.origin = Some(origin);
        if let Some(saved_at) = self.saved_at.take().filter(|saved_at| saved_at.boot == origin.boot) {
            let missed = origin.elapsed.saturating_sub(saved_at.elapsed).min(LONGEST_CATCH_UP);
            self.reading = Stamp(self.reading.0.saturating_add(missed.as_millis() as u64));
        }
    }

    pub fn uptime(&self, now: Time) -> Option<Uptime> {
        self.origin.map(|origin| Uptime { elapsed: origin.elapsed + (now - Time::ZERO), ..origin })
    }

    pub fn read(&self, now: Time) -> Stamp {
        Stamp(self.reading.0.saturating_add((now - self.read_at).as_millis() as u64))
    }

    /// Returns a reading from after everything that the machine has read.
    pub fn read_latest(&self, now: Time) -> Stamp {
        self.read(self.latest_time(now))
    }

    /// Returns a time by which everything that the machine has read had arrived.
    pub fn latest_time(&self, now: Time) -> Time {
        now.max(self.arrived_at)
    }

    /// Returns how far the clock is ahead of the monotonic one until it next jumps, for its [run](super::deadline::Run).
    #[inline]
    pub fn offset(&self) -> u64 {
        self.reading.0.wrapping_sub(self.read_at.as_micros() / 1000)
    }

    /// Notes a [gap](super::gaps), which shortens the deadlines that the machine has taken, and voids the stamps that it has given.
    pub fn handle_gap(&mut self, length: Duration) {
        self.gaps = self.gaps.wrapping_add(1);
        self.gaps_ms = self.gaps_ms.saturating_add(length.as_millis() as u64);
    }

    #[inline]
    pub fn gaps(&self) -> Gaps {
        self.gaps
    }

    /// Adds all gaps so far to a reading. A machine keeps deadlines in these terms, so that later gaps count against them.
    #[inline]
    pub fn after_gaps(&self, reading: Stamp) -> Stamp {
        Stamp(reading.0.saturating_add(self.gaps_ms))
    }

    /// The stamp to give a client.
    pub fn issue(&self, now: Time) -> Option<Stamp> {
        self.is_set.then(|| self.read(now))
    }

    pub fn note_arrival(&mut self, at: Time) {
        self.arrived_at = at;
    }

    /// The clock shows at least `reading` from `now` on, but runs on from it only once it has arrived. Otherwise it would
    /// gain the time between the two, and every machine would follow it.
    pub fn hear(&mut self, now: Time, reading: Stamp) {
        self.is_set = true;
        self.advance_to(now, reading);
    }

    /// Does as [`Clock::hear`] with a reading that is only a lower bound, so the clock may still be behind the others.
    pub fn advance_to(&mut self, now: Time, reading: Stamp) {
        let arrived_at = self.arrived_at.max(now);
        if reading > self.read(arrived_at) {
            (self.reading, self.read_at) = (reading, arrived_at);
        } else if reading > self.read(now) {
            let reached_at = self.read_at + Duration::from_millis(reading.0 - self.reading.0);
            (self.reading, self.read_at) = (reading, reached_at);
        }
    }
}

#[test]
fn a_reading_from_after_the_turn_began_is_shown_at_once_and_gains_no_time() {
    let at = |millis: u64| Time::from_micros(millis * 1000);
    // A turn begins at 100 ms, and reads an envelope two seconds later. Its sender is a little behind, or ahead.
    for (heard, second_later) in [(2_090, 3_100), (2_150, 3_150)] {
        let mut clock = Clock::new(at(0), Stamp(0), None);
        clock.note_arrival(at(2_100));
        clock.hear(at(100), Stamp(heard));
        assert_eq!((clock.read(at(100)), clock.read(at(3_100))), (Stamp(heard), Stamp(second_later)));
    }
}

#[test]
fn a_restart_makes_up_only_for_time_that_has_surely_passed() {
    let uptime = |boot, seconds| Uptime { boot, elapsed: Duration::from_secs(seconds) };
    for (start, gain) in
        [(uptime(1, 115), 15_000), (uptime(2, 115), 0), (uptime(1, 90), 0), (uptime(1, 9000), 60_000)]
    {
        let mut clock = Clock::new(Time::ZERO, Stamp(7), Some(uptime(1, 100)));
        clock.catch_up(start);
        assert_eq!((clock.read(Time::ZERO), clock.issue(Time::ZERO)), (Stamp(7 + gain), None));
    }
}
