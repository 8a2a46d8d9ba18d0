//! Whether this machine is fit to lead.

use std::time::Duration;

use crate::Time;

/// A log batch that has waited this long is late.
const LATE: Duration = Duration::from_millis(30);
/// But only if another member's disk is this many times as quick. Where all are slow, as when they share a disk or
/// their cores, a change of leader gains nothing and adds to the work.
const CLEARLY: u32 = 4;
/// A disk is slow once a batch has been late at every look for this long.
const SLOW: Duration = Duration::from_millis(200);
/// A disk that was slow is distrusted for this long, so that the lead does not bounce.
const PROBATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Health {
    pub disk_full: bool,
    pub free_bytes: Option<u64>,
    /// The machine is about to be stopped.
    pub retiring: bool,
    late_since: Option<Time>,
    distrusted_until: Time,
}

impl Health {
    /// `behind` says that checkpoints or reads are not keeping up.
    pub fn tick(&mut self, now: Time, log_lag: Duration, fastest_other: Option<Duration>, behind: bool) {
        if log_lag < LATE.max(CLEARLY * fastest_other.unwrap_or_default()) && !behind {
            self.late_since = None;
        } else if now - *self.late_since.get_or_insert(now) >= SLOW {
            self.distrusted_until = now + PROBATION;
        }
    }

    /// Worse than unfit: it is holding up its groups at this moment.
    pub fn is_ailing(&self, now: Time) -> bool {
        self.disk_full || self.retiring || self.late_since.is_some_and(|since| now - since >= SLOW)
    }

    pub fn is_fit(&self, now: Time) -> bool {
        !self.disk_full && !self.retiring && now >= self.distrusted_until
    }
}
