//! The most operations that a caller has had served in a second, which tells an overload from a fault.
//!
//! A fault lowers the pace, so what it leaves waiting is at most what the best pace serves in the time that it lasts. A cold start
//! raises the pace until it has caught up. Only an overload can leave much more waiting than a settled pace serves in a whole timeout.

use std::time::Duration;

use crate::Time;

/// The pace is taken over spans of at least this long.
const SPAN: Duration = Duration::from_millis(250);
/// It has settled once it has not risen by a quarter for this long.
const SETTLES_IN: Duration = Duration::from_millis(750);
/// Fewer answers than these may all have met a slow start.
const LEAST_SERVED: u64 = 1024;

/// See the [module](self).
#[derive(Clone, Default)]
pub struct BestPace {
    served: u64,
    /// When the present span began, and how many had been served by then.
    span: Option<(Time, u64)>,
    best: f64,
    /// When it had last risen by a quarter, and to what.
    rise: (Time, f64),
}

impl BestPace {
    #[inline]
    pub fn handle_served(&mut self, now: Time) {
        self.served += 1;
        let (began, before) = *self.span.get_or_insert((now, self.served));
        if now - began >= SPAN {
            self.best = self.best.max((self.served - before) as f64 / (now - began).as_secs_f64());
            self.span = Some((now, self.served));
            if self.best > 1.25 * self.rise.1 {
                self.rise = (now, self.best);
            }
        }
    }

    /// Whether most of so many operations would miss their `timeout` at the best pace, and that is known to be the cluster's.
    pub fn is_far_short_of(&self, waiting: usize, timeout: Duration, now: Time) -> bool {
        self.served >= LEAST_SERVED
            && now - self.rise.0 >= SETTLES_IN
            && waiting as f64 > 2.0 * self.best * timeout.as_secs_f64()
    }
}
