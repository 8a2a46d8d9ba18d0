//! Whether the operations that wait can be served in time, going by how fast they have lately come and gone.
//!
//! The counts are sampled only when an answer arrives. So a stall, a failover or a burst is a single step, however large,
//! and the forecast goes by the better of the last two steps.

use std::time::Duration;

use crate::Time;

/// A step takes a quarter of the longest wait, within these bounds. Answers come in batches, so a short one can mislead,
/// and that does the more harm the longer the queue.
const STEP: (Duration, Duration) = (Duration::from_millis(15), Duration::from_millis(200));
/// A forecast of overflow holds for as long again as it has lasted, up to this long.
const LONGEST_HOLD: Duration = Duration::from_millis(500);

/// See the [module](self).
#[derive(Default)]
pub struct Forecast {
    pub counts: Counts,
    sample: Option<(Time, Counts)>,
    /// What the last step added and served, for each second.
    last_step: Option<(f64, f64)>,
    /// When the present overflow began, and when it ends unless it is forecast again.
    overflow: (Time, Time),
}

#[derive(Clone, Copy, Default)]
pub struct Counts {
    /// How many more operations have been asked for than have ended. One that is refused unsent does not count as ended,
    /// or shedding would hide its own cause.
    pub excess: i64,
    pub served: u64,
}

impl Forecast {
    /// Counts a success, and returns whether that has ended a step. Of the operations that are `waiting`, the oldest came
    /// at `oldest`, and the newest has this much `time` to be sent in.
    pub fn handle_served(&mut self, now: Time, waiting: usize, oldest: Time, time: Duration) -> bool {
        self.counts = Counts { excess: self.counts.excess - 1, served: self.counts.served + 1 };
        if self.sample.is_some_and(|(began, _)| now - began < ((now - oldest) / 4).clamp(STEP.0, STEP.1)) {
            return false;
        }
        let Some((began, before)) = self.sample.replace((now, self.counts)) else { return false };
        let seconds = (now - began).as_secs_f64();
        let growth = (self.counts.excess - before.excess) as f64 / seconds;
        let pace = (self.counts.served - before.served) as f64 / seconds;
        if let Some((last_growth, last_pace)) = self.last_step.replace((growth, pace)) {
            // The growth is taken to last for two timeouts, so half as much again as is served overflows at once.
            let (growth, pace) = (growth.min(last_growth).max(0.0), pace.max(last_pace));
            if waiting as f64 > (pace - 2.0 * growth) * time.as_secs_f64() {
                let since = if began < self.overflow.1 { self.overflow.0 } else { began };
                self.overflow = (since, now + (now - since).min(LONGEST_HOLD));
            }
        }
        true
    }

    /// Whether the last step added more than it served.
    pub fn is_growing(&self) -> bool {
        self.last_step.is_some_and(|(growth, pace)| growth > pace)
    }

    /// Returns how long it has been overflowing, if it is.
    pub fn overflow(&self, now: Time) -> Option<Duration> {
        (now < self.overflow.1).then(|| now - self.overflow.0)
    }
}
