//! When a request's sender stops waiting, and how that moment passes from one clock to another without getting later.
//!
//! | Hop | What converts it | It is then |
//! |---|---|---|
//! | A caller gives a timeout | [`ClockSamples::deadline`] | A [`Reading`], which is a [`Stamp`] and the [`Run`] that names whose clock gave it |
//! | It is sent | [`Validity::until`] | The [`Validity`] of a request |
//! | A proxy passes it on | [`ClockSamples::restate`] | A `Reading` by the clock of the machine that gets it |
//! | A machine takes it in | [`Issuer::time_until`] for its own stamp, and [`PeerClocks::time_until`] for another's | A [`Deadline`] |
//! | That machine asks another | [`Deadline::time_left_for`] | The time that is left, from which the other makes its own `Deadline` |
//!
//! The four types that clients send are defined in `rightlink_wire`, in `validity.rs`.

mod clock_samples;
mod issuer;
mod peer_clocks;

use std::time::Duration;

pub use rightlink_wire::{Reading, Run, Stamp, Validity};

pub use self::clock_samples::{ClockSamples, Destination, not_after};
pub use self::issuer::{Gaps, Issuer};
pub use self::peer_clocks::PeerClocks;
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
