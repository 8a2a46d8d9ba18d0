//! The time of day, and the keys that carry one. Only retention looks at either.
//!
//! A dated key is a depot (4 bytes), a time (8 bytes) and a parcel (1 byte or more). So the dated keys of
//! one depot that are older than some time form one range. [`crate::Retention`] says which of them expire.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const DEPOT_BYTES: usize = 4;

/// Microseconds since 1970, by some clock that may be wrong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimeOfDay(pub u64);

impl TimeOfDay {
    /// `None` for a key that is too short to be dated.
    pub fn of_key(key: &[u8]) -> Option<TimeOfDay> {
        let (micros, parcel) = key.get(DEPOT_BYTES..)?.split_first_chunk()?;
        (!parcel.is_empty()).then(|| TimeOfDay(u64::from_be_bytes(*micros)))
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
