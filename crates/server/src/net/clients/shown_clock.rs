//! Finding the [run](Run) of a deadline that names none, as those of earlier releases do.
//!
//! Such a client reckons from the last stamp that it got. A proxy's connections outlast a reboot of all machines, which sets
//! the cluster's clock back, so that stamp may be of a clock that is far ahead of the present one.

use std::time::{Duration, Instant};

use rightlink_wire::{Request, Response, Run, Stamp};

/// The copies of one clock seem to differ by the delays of their stamps. No reboot is this quick.
const SKEW: Duration = Duration::from_millis(250);

/// What one connection has been shown of the cluster's clock.
pub struct ShownClock {
    greeted_at: Instant,
    shown: Option<Shown>,
}

/// Each clock is given by what it would have read at the greeting, in milliseconds.
#[derive(Clone, Copy)]
struct Shown {
    run: Run,
    latest: i128,
    furthest_ahead: i128,
}

/// The deadline may have passed by a clock that no machine has any more. Nothing shows which of the connection's later
/// requests were reckoned by that clock too, so it must end.
pub struct Undecidable;

impl ShownClock {
    pub fn new(greeted_at: Instant) -> ShownClock {
        ShownClock { greeted_at, shown: None }
    }

    #[inline]
    pub fn note(&mut self, response: &Response, now: impl FnOnce() -> Instant) {
        if let Some(Stamp(stamp)) = response.stamp
            && self.shown.is_none_or(|shown| shown.run != response.run)
        {
            let latest = i128::from(stamp) - millis(now() - self.greeted_at);
            let furthest_ahead = self.shown.map_or(latest, |shown| shown.furthest_ahead.max(latest));
            self.shown = Some(Shown { run: response.run, latest, furthest_ahead });
        }
    }

    /// Gives a deadline without a run that of the latest stamp.
    #[inline]
    pub fn name_run(&self, now: Instant, request: &mut Request) -> Result<(), Undecidable> {
        let (Some(Stamp(not_after)), Run::UNNAMED) = (request.validity.not_after, request.validity.run)
        else {
            return Ok(());
        };
        let age = now.saturating_duration_since(self.greeted_at);
        let Some(Shown { run, latest, furthest_ahead }) = self.shown else {
            // Its stamp came from elsewhere, but it was sent after the greeting.
            return if request.time_left.is_some_and(|left| age > left) { Err(Undecidable) } else { Ok(()) };
        };
        let has_lapsed_by = |clock| clock + millis(age) > i128::from(not_after);
        if has_lapsed_by(furthest_ahead) && !has_lapsed_by(latest) && furthest_ahead > latest + millis(SKEW) {
            return Err(Undecidable);
        }
        request.validity.run = run;
        Ok(())
    }
}

fn millis(span: Duration) -> i128 {
    span.as_millis() as i128
}
