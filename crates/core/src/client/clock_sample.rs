//! A client's estimate of the cluster's clock, by which it tells a machine when it will stop waiting.

use std::time::Duration;

use rightlink_wire::Stamp;

/// The margin for a machine whose clock lags is a tenth of the time that is left, and at most this.
const LARGEST_MARGIN: Duration = Duration::from_millis(250);

/// Returns a reading that the cluster's clock will have passed after `time_left`, given a `stamp` that arrived `age` ago.
/// The stamp was read before it arrived, so any delay only makes the result earlier.
pub fn not_after(stamp: Stamp, age: Duration, time_left: Duration) -> Stamp {
    let span = age.saturating_add(time_left - (time_left / 10).min(LARGEST_MARGIN));
    Stamp(stamp.0.saturating_add(span.as_millis() as u64))
}
