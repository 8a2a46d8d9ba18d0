//! The time of day, and the keys that carry one. Only retention looks at either.
//!
//! The dated keys of one depot that are older than some time form one range. [`crate::Retention`] says which of them expire.

use std::time::Duration;

use rightlink_wire::{KeyKind, depot_and_time};
use serde::{Deserialize, Serialize};

/// Microseconds since 1970, by some clock that may be wrong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimeOfDay(pub u64);

impl TimeOfDay {
    /// `None` for a key that is too short to be dated. Text has a time too, which lies after the year 70,000.
    #[inline]
    pub fn of_key(key: &[u8]) -> Option<TimeOfDay> {
        (KeyKind::of(key) != KeyKind::Short).then(|| TimeOfDay(depot_and_time(key).1))
    }

    /// The same instant, as the time since 1970. It is held to the year 9999, the last that RFC 3339 can write.
    pub fn since_1970(self) -> Duration {
        const LAST: u64 = 253_402_300_799_000_000;
        Duration::from_micros(self.0.min(LAST))
    }

    pub fn earlier_by(self, span: Duration) -> TimeOfDay {
        TimeOfDay(self.0.saturating_sub(u64::try_from(span.as_micros()).unwrap_or(u64::MAX)))
    }
}
