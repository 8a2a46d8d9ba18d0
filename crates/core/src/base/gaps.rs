//! Noticing time that the monotonic clock has not counted.
//!
//! That clock stands still while its computer is suspended, and the time of day then runs ahead of it. A date that is set
//! forward looks the same, so such a *gap* may only shorten deadlines, and never moves the cluster's clock.

use std::time::Duration;

/// The margin of any deadline that is 100 ms away covers a shorter gap.
const SHORTEST: Duration = Duration::from_millis(10);

/// Compares a process's two clocks. Its driver looks after it has read a message, and before it acts on that.
#[derive(Default)]
pub struct GapWatch {
    /// The most by which the time of day was ahead of the monotonic clock at the last look, in microseconds.
    lead: Option<i128>,
    total: Duration,
}

impl GapWatch {
    /// Returns the gap since the last look, if there was one.
    #[inline]
    pub fn look(
        &mut self,
        monotonic: impl Fn() -> Duration,
        time_of_day: impl FnOnce() -> Duration,
    ) -> Option<Duration> {
        // The thread may be descheduled between two readings, which must not pass for a gap.
        let [before, time_of_day, after] =
            [monotonic(), time_of_day(), monotonic()].map(|reading| reading.as_micros() as i128);
        let gap = time_of_day - after - self.lead.replace(time_of_day - before)?;
        let gap = u64::try_from(gap).ok().map(Duration::from_micros).filter(|&gap| gap >= SHORTEST)?;
        self.total += gap;
        Some(gap)
    }

    /// Returns the length of all gaps so far.
    #[inline]
    pub fn total(&self) -> Duration {
        self.total
    }
}

#[test]
fn only_a_time_of_day_that_has_run_ahead_is_a_gap() {
    let mut watch = GapWatch::default();
    let mut look = |[before, time_of_day, after]: [u64; 3]| {
        let readings = std::cell::RefCell::new(vec![after, before]);
        let monotonic = || Duration::from_millis(readings.borrow_mut().pop().unwrap());
        watch.look(monotonic, || Duration::from_millis(time_of_day)).map(|gap| gap.as_millis())
    };
    assert_eq!(look([0, 50_000, 0]), None);
    assert_eq!(look([9_000, 59_000, 9_000]), None, "both clocks run during a pause");
    assert_eq!([[9_000, 59_000, 9_500], [9_500, 60_000, 10_000]].map(&mut look), [None, None]);
    assert_eq!(look([10_000, 60_000, 10_000]), None);
    assert_eq!(look([10_001, 67_001, 10_001]), Some(7_000));
    assert_eq!(look([10_002, 1_000, 10_002]), None, "the date was set back");
    assert_eq!(look([10_003, 3_001, 10_003]), Some(2_000));
}
