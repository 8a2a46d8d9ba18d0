//! What may be expected of a cluster that expires its records.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use super::CLOCK_SKEW;
use super::depot::{Depot, Slot};
use super::record::Key;

/// Beyond an eighth of the retention, how long the cluster may take to remove a record.
const LEEWAY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub struct Retention(pub Duration);

impl Retention {
    /// Ask once the answer is in: the record may have expired while the request was on its way.
    pub fn may_have_removed(self, key: &Key) -> bool {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        key.time() + self.0 < now + CLOCK_SKEW
    }

    /// The oldest slot that is worth reading or overwriting when `now` is due.
    pub fn oldest_live(self, depot: &Depot, now: Slot) -> Slot {
        depot.slot_before(now, self.0.mul_f64(0.9))
    }

    /// Slots of this run whose records must be gone when `now` is due. A slot may be overwritten for as long as
    /// it is live, so the leeway runs from then at the earliest.
    pub fn overdue(self, depot: &Depot, now: Slot) -> Range<Slot> {
        let before = |age| depot.slot_before(now, age).max(Slot::NOW);
        before(self.memory())..before(self.0 + self.0 / 8 + LEEWAY)
    }

    /// For how long the checker must remember what was acknowledged.
    pub fn memory(self) -> Duration {
        2 * (self.0 + LEEWAY)
    }
}
