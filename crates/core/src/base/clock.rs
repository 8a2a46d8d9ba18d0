//! The cluster's own clock, which stamps writes.

use rightlink_wire::Stamp;

use crate::Time;

/// It runs at the pace of the machine's monotonic clock and jumps forward to any later reading that it
/// hears. The time of day plays no part, so a machine with a wrong date cannot disturb it.
pub struct Clock {
    reading: Stamp,
    read_at: Time,
    /// It stood still while the machine was down, so it is behind until it hears from another.
    is_set: bool,
}

impl Clock {
    pub fn new(now: Time, reading: Stamp) -> Clock {
        Clock { reading, read_at: now, is_set: false }
    }

    pub fn read(&self, now: Time) -> Stamp {
        Stamp(self.reading.0.saturating_add((now - self.read_at).as_millis() as u64))
    }

    /// The stamp to give a client.
    pub fn issue(&self, now: Time) -> Option<Stamp> {
        self.is_set.then(|| self.read(now))
    }

    pub fn hear(&mut self, now: Time, reading: Stamp) {
        self.is_set = true;
        if reading > self.read(now) {
            (self.reading, self.read_at) = (reading, now);
        }
    }
}
