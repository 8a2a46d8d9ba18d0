//! The time of day on the computer that runs the command, which is a witness beside the cluster's clocks.

use std::fmt::Display;
use std::time::UNIX_EPOCH;

use rightlink_protocol::TimeOfDay;

pub fn now() -> TimeOfDay {
    TimeOfDay(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}

pub fn show(time: TimeOfDay) -> impl Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + time.since_1970())
}
