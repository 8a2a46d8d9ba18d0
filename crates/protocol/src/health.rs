//! Whether this machine is fit to lead.

use std::time::Duration;

use crate::Time;
use crate::storage::WatermarkPlace;

/// A log batch that has waited this long is late.
const LATE: Duration = Duration::from_millis(30);
/// But only if another member's disk is this many times as quick. Where all are slow, as when they share a disk or
/// their cores, a change of leader gains nothing and adds to the work.
const CLEARLY: u32 = 4;
/// A disk is slow once a batch has been late at every look for this long. Meanwhile the other members commit without
/// it, so there is time to tell a sick disk from a busy one.
const SLOW: Duration = Duration::from_millis(500);
/// Or once its checkpoints or reads have been behind for this long. Requests do wait for those.
const BEHIND: Duration = Duration::from_millis(200);
/// Or for so many syncs of the quickest mate, if that is longer. A change of leader takes several.
const SLOW_SYNCS: u32 = 16;
/// A disk that was slow is distrusted for this long, so that the lead does not bounce.
const PROBATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Health {
    pub disk_full: bool,
    pub free_bytes: Option<u64>,
    pub watermark: WatermarkPlace,
    /// The machine is about to be stopped.
    pub stopping: bool,
    /// When the disk will count as slow, if it stays late.
    slow_at: Option<Time>,
    distrusted_until: Time,
}

impl Health {
    /// `behind` says that checkpoints or reads are not keeping up.
    pub fn tick(&mut self, now: Time, log_lag: Duration, fastest_other: Option<Duration>, behind: bool) {
        let other = fastest_other.unwrap_or_default();
        let is_late = behind || log_lag >= LATE.max(CLEARLY * other);
        let slow_at = now + if behind { BEHIND } else { SLOW }.max(SLOW_SYNCS * other);
        self.slow_at = is_late.then(|| self.slow_at.map_or(slow_at, |at| at.min(slow_at)));
        if self.slow_at.is_some_and(|at| now >= at) {
            self.distrusted_until = now + PROBATION;
        }
    }

    /// Worse than unfit: it is failing its groups at this moment.
    pub fn is_ailing(&self, now: Time) -> bool {
        self.disk_full || self.stopping || self.is_disk_slow(now)
    }

    /// Whether the disk has been late at every tick for a while.
    pub fn is_disk_slow(&self, now: Time) -> bool {
        self.slow_at.is_some_and(|at| now >= at)
    }

    pub fn is_fit(&self, now: Time) -> bool {
        !self.disk_full && !self.stopping && now >= self.distrusted_until
    }
}
