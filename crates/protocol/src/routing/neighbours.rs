//! Telling a client the routes around one that it has missed, so that one which reads all over a large store need not learn each
//! extent by a search of its own.

use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Level, Point};

use super::Copies;
use crate::Time;

/// A response has about so much of their bounds.
const BYTES: usize = 8 << 10;
/// A machine tells of them once in so long, and may get so far ahead of that. They then take under a quarter of its time.
const PACE: (Duration, Duration) = (Duration::from_micros(250), Duration::from_millis(50));

#[derive(Default)]
pub struct Neighbours {
    /// A leaky bucket: the time at which it will be empty.
    paid_at: Time,
}

impl Neighbours {
    /// Returns the runs of leaves around `extent`, or none if the machine has lately told of many.
    pub fn of(&mut self, extent: &Fences, copies: &Copies, now: Time) -> Vec<(Fences, GroupId)> {
        let Some(leaves) = copies.level(Level::LEAF).filter(|_| self.paid_at < now + PACE.1) else {
            return Vec::new();
        };
        self.paid_at = self.paid_at.max(now) + PACE.0;
        let mut bytes = 0;
        let runs = leaves.around(Point::At(&extent.low)).map(|run| (run.fences, run.group));
        runs.take_while(|(fences, _)| {
            bytes += fences.bounds().map(|key| key.len()).sum::<usize>();
            bytes <= BYTES
        })
        .collect()
    }
}
