//! When a request's sender stops waiting.

use std::time::Duration;

use rightlink_wire::Stamp;

use super::clock::{Clock, ROUNDING_MS};
use crate::Time;

#[derive(Clone, Copy, Debug)]
pub struct Deadline {
    /// By this machine's own time, if the request took no time to get here. It may be [`Time::NEVER`].
    pub at: Time,
    /// By this machine's copy of the cluster's clock, [with its gaps](Clock::after_gaps), which also counts the time on the way.
    /// No change is begun once it shows this.
    pub not_after: Option<Stamp>,
}

impl Deadline {
    pub const NONE: Deadline = Deadline { at: Time::NEVER, not_after: None };

    #[inline]
    pub fn has_lapsed(self, now: Time, clock: &Clock) -> bool {
        self.not_after.is_some_and(|last| last <= clock.after_gaps(clock.read_latest(now)))
    }

    /// Returns the time that is left by the earlier of the two limits, if there is any limit.
    pub fn time_left(self, now: Time, clock: &Clock) -> Option<Duration> {
        let by_clock = self
            .not_after
            .map(|last| Duration::from_millis(last.0.saturating_sub(clock.after_gaps(clock.read(now)).0)));
        self.at.time_left(now).into_iter().chain(by_clock).min()
    }

    /// Returns the time left to name in a change that leaves `now`, if any is. Its receiver adds that to the envelope's stamp
    /// and judges the sum by its own clock, which had reached `theirs` by the [latest time](Clock::latest_time).
    pub fn time_left_for(self, theirs: Stamp, now: Time, clock: &Clock) -> Option<Duration> {
        let left = self.time_left(clock.latest_time(now), clock)?.as_millis() as u64;
        let not_after = theirs.min(clock.read_latest(now)).0.saturating_add(left);
        let millis = not_after.saturating_sub(clock.read(now).0.saturating_add(ROUNDING_MS));
        (millis > 0).then(|| Duration::from_millis(millis))
    }
}
