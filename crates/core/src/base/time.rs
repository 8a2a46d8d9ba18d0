//! Time, which is always an argument.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A reading of the driver's monotonic clock. It decides when to try something, never what is true.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time {
    micros: u64,
}

impl Time {
    pub const ZERO: Time = Time { micros: 0 };
    pub const NEVER: Time = Time { micros: u64::MAX };

    pub const fn from_micros(micros: u64) -> Time {
        Time { micros }
    }

    pub const fn as_micros(self) -> u64 {
        self.micros
    }

    /// How long it is from `now` until this deadline, unless it is [`Time::NEVER`].
    pub fn time_left(self, now: Time) -> Option<Duration> {
        (self != Time::NEVER).then(|| self - now)
    }
}

impl Add<Duration> for Time {
    type Output = Time;
    fn add(self, span: Duration) -> Time {
        Time { micros: self.micros.saturating_add(u64::try_from(span.as_micros()).unwrap_or(u64::MAX)) }
    }
}

impl Sub for Time {
    type Output = Duration;
    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.micros.saturating_sub(earlier.micros))
    }
}

/// `first`, doubled so many times, but no longer than `longest`.
pub fn doubled(first: Duration, times: u32, longest: Duration) -> Duration {
    (first * (1 << times.min(16))).min(longest)
}
