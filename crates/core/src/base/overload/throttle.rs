//! The pace at which a machine copies data in the background, however many transfers share it.

use std::time::Duration;

use crate::Time;

/// Sent and received together. The 5 GB of a dead machine come from two others and go to three, so this is about
/// five times what it takes to restore them in five minutes.
const BYTES_A_SECOND: u64 = 40 << 20;

#[derive(Default)]
pub struct Throttle {
    free_at: Time,
}

impl Throttle {
    /// Pays for bytes that were just copied, and returns when their transfer may go on. Transfers queue behind one
    /// another, so none starves.
    pub fn spend(&mut self, now: Time, bytes: usize) -> Time {
        self.free_at =
            self.free_at.max(now) + Duration::from_micros(bytes as u64 * 1_000_000 / BYTES_A_SECOND);
        self.free_at
    }
}
