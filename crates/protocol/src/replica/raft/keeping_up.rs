//! Whether a replica keeps up with its mates, judged by time.
//!
//! Neither the number of entries that it lacks nor the sizes of the replicas say how long it would take to catch up, since
//! entries differ in size a thousandfold, and overwrites leave the sizes alone. So a replica keeps up only once it has shown that
//! it does, by applying what its mates had applied a moment ago.

use std::time::Duration;

use crate::consensus::NEAR;
use crate::{Index, Time};

/// A replica must have all that its mates had applied so long ago.
const LONGEST_LAG: Duration = Duration::from_secs(1);

/// See the [module](self).
#[derive(Default)]
pub struct KeepingUp {
    /// What the mates had applied at some time, and this replica has yet to.
    goal: Option<(Index, Time)>,
    /// The time of the last goal that it has reached since it came into touch.
    level_at: Option<Time>,
}

impl KeepingUp {
    /// Takes what this replica has applied, and what the furthest mate in touch has.
    pub fn tick(&mut self, own: Index, furthest: Option<Index>, now: Time) {
        let Some(furthest) = furthest else { return *self = KeepingUp::default() };
        if let Some((_, set_at)) = self.goal.take_if(|(goal, _)| own >= furthest.min(*goal)) {
            self.level_at = Some(set_at);
        }
        self.goal.get_or_insert((furthest, now));
    }

    pub fn has_fallen_behind(&self, own: Index, furthest: Index, now: Time) -> bool {
        own.0 + NEAR < furthest.0 && self.level_at.is_none_or(|at| now - at > LONGEST_LAG)
    }
}

#[test]
fn a_replica_keeps_up_only_while_it_has_what_its_mates_had_a_moment_ago() {
    let mut lag = KeepingUp::default();
    let mut is_behind = |millis, own, furthest| {
        let now = Time::ZERO + Duration::from_millis(millis);
        lag.tick(Index(own), Some(Index(furthest)), now);
        lag.has_fallen_behind(Index(own), Index(furthest), now)
    };
    assert!(is_behind(0, 0, 1600) && is_behind(3000, 1000, 2000), "it has just started");
    assert!(is_behind(6000, 1600, 2400), "it has what they had six seconds ago");
    assert!(!is_behind(6500, 2400, 2600) && !is_behind(6600, 2600, 2800), "it follows under load");
    assert!(is_behind(8000, 2700, 3000) && !is_behind(9000, 2790, 2800));
}
