//! A feed's time, which goes on while its computer is suspended.

use std::cell::RefCell;
use std::time::{SystemTime, UNIX_EPOCH};

use rightlink_core::Time;
use rightlink_core::base::gaps::GapWatch;
use tokio::time::Instant;

/// It includes the [gaps](rightlink_core::base::gaps) of the monotonic clock. Otherwise what was asked before a suspension would
/// seem to have been asked after it.
pub struct FeedClock {
    began: Instant,
    gaps: RefCell<GapWatch>,
    time_of_day: fn() -> SystemTime,
}

impl FeedClock {
    pub fn new(time_of_day: fn() -> SystemTime) -> FeedClock {
        FeedClock { began: Instant::now(), gaps: RefCell::default(), time_of_day }
    }

    pub fn now(&self) -> Time {
        let mut gaps = self.gaps.borrow_mut();
        // Not the runtime's clock, which a test may stop.
        let monotonic = || self.began.into_std().elapsed();
        gaps.look(monotonic, || (self.time_of_day)().duration_since(UNIX_EPOCH).unwrap_or_default());
        Time::ZERO + self.began.elapsed() + gaps.total()
    }

    /// Returns a time of day that is no later than this past moment.
    pub fn time_of_day_at(&self, time: Time) -> Option<SystemTime> {
        // The clocks are read in this order so that a pause between the two makes the result earlier.
        let wall = (self.time_of_day)();
        wall.checked_sub(self.now() - time)
    }
}

/// Bug 779.
#[test]
fn a_suspension_does_not_make_a_past_moment_later() {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    use std::time::Duration;

    static SUSPENDED_S: AtomicU64 = AtomicU64::new(0);
    let clock = FeedClock::new(|| SystemTime::now() + Duration::from_secs(SUSPENDED_S.load(Relaxed)));
    let (asked_at, wall) = (clock.now(), SystemTime::now());
    SUSPENDED_S.store(7200, Relaxed);
    assert!(clock.time_of_day_at(asked_at).unwrap() < wall + Duration::from_secs(3600));
}
