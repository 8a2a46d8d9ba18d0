//! The time of day, and the keys that carry one. Only retention looks at either.
//!
//! A dated key is a depot (4 bytes), a time (8 bytes) and a parcel (1 byte or more). So the dated keys of
//! one depot that are older than some time form one range.

use std::time::Duration;

use rightlink_tree::{Fences, High, Key, first_bytes};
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

    pub fn earlier_by(self, span: Duration) -> TimeOfDay {
        TimeOfDay(self.0.saturating_sub(u64::try_from(span.as_micros()).unwrap_or(u64::MAX)))
    }
}

/// All the keys of one depot, divided at a time.
pub struct Divided {
    pub older: Fences,
    pub newer: Fences,
}

impl Divided {
    /// The first depot that has keys at or after `key`.
    pub fn depot_at(key: &[u8], time: TimeOfDay) -> Divided {
        let depot: [u8; DEPOT_BYTES] = first_bytes(key);
        let cut = Key::from(&[&depot[..], &time.0.to_be_bytes()].concat()[..]);
        let next = u32::from_be_bytes(depot).checked_add(1).map(u32::to_be_bytes);
        Divided {
            older: Fences::new(&depot, Some(&cut)),
            newer: Fences { low: cut, high: High::from_bound(next.as_ref().map(|next| &next[..])) },
        }
    }
}
