//! The beat of pulses, posts and all other background work.
//!
//! Waking up is nearly all that an idle machine pays for, so one that has nothing to do halves its beat.

use std::time::Duration;

use crate::Time;

const TICK: Duration = Duration::from_millis(50);
/// Three pulses still fit into the silence after which a machine is taken for dead.
const IDLE_TICK: Duration = Duration::from_millis(95);
const IDLE_AFTER: Duration = Duration::from_secs(1);

pub struct Ticker {
    ticked_at: Option<Time>,
    idle_at: Time,
}

impl Ticker {
    pub fn new(now: Time) -> Ticker {
        Ticker { ticked_at: None, idle_at: now + IDLE_AFTER }
    }

    /// Something has arrived that is not routine.
    pub fn stir(&mut self, now: Time) {
        self.idle_at = now + IDLE_AFTER;
    }

    pub fn due_at(&self) -> Time {
        self.ticked_at.map_or(Time::ZERO, |last| last + if last < self.idle_at { TICK } else { IDLE_TICK })
    }

    /// Returns whether a tick is due, and if so counts it as done.
    pub fn take_tick(&mut self, now: Time) -> bool {
        let is_due = now >= self.due_at();
        if is_due {
            self.ticked_at = Some(now);
        }
        is_due
    }
}
