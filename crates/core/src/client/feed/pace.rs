//! How often a span of a feed is asked about.
//!
//! For a given number of requests, the mean delay of a change is least if each span is asked in proportion to the square root
//! of its rate of changes. So a busy edge is asked often, and old keys with a few late uploads seldom.

use std::time::Duration;

use crate::Time;

const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
pub(super) const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// The most for the span of a reader's latest change, so that a quiet depot is followed promptly too.
const LONGEST_PAUSE_AT_LATEST: Duration = Duration::from_millis(100);
/// What the square root gives for one change a second.
const PAUSE_AT_ONE_A_SECOND: Duration = Duration::from_millis(1500);
/// The rate is an average over about so many seconds, so a stall of the writers does not slow the reader.
const MEMORY_SECONDS: f64 = 1.0;
/// What is assumed of a span at first.
const FIRST_RATE: f64 = 100.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct Pace {
    changes_a_second: f64,
    answered_at: Option<Time>,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { changes_a_second: FIRST_RATE, answered_at: None }
    }
}

impl Pace {
    /// Returns the pace of keys that have had no change up to now.
    pub fn quiet(now: Time) -> Pace {
        Pace { changes_a_second: 0.0, answered_at: Some(now) }
    }

    /// Notes an answer with so many changes. The first may have those of any length of time, and does not count.
    pub fn note(&mut self, now: Time, changes: usize) {
        if let Some(before) = self.answered_at.replace(now) {
            let seconds = MEMORY_SECONDS + (now - before).as_secs_f64();
            self.changes_a_second = (self.changes_a_second * MEMORY_SECONDS + changes as f64) / seconds;
        }
    }

    pub fn pause(self, has_latest_change: bool) -> Duration {
        let longest = if has_latest_change { LONGEST_PAUSE_AT_LATEST } else { LONGEST_PAUSE };
        PAUSE_AT_ONE_A_SECOND.div_f64(self.changes_a_second.max(1.0).sqrt()).clamp(SHORTEST_PAUSE, longest)
    }

    pub fn busier(self, other: Pace) -> Pace {
        if self.changes_a_second >= other.changes_a_second { self } else { other }
    }
}
