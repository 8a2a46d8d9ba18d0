//! How much the store writes between two syncs.
//!
//! A sync of the log waits for whatever the device has been given before it, so the store gives it little at a time. But the store
//! has to write as much as the log does, and each sync takes a while however little it carries. So its pieces grow with the log's rate.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

const LEAST_PIECE_BYTES: u64 = 256 << 10;
pub(crate) const MOST_PIECE_BYTES: u64 = 8 << 20;
/// This is a log of 100 MB a second, which is over twice what the most small writes that a machine can take come to.
const BULK_PIECE_BYTES: u64 = 2 << 20;
/// A piece is what the log writes in this time.
const PIECE_TIME: Duration = Duration::from_millis(20);
/// The log's rate is measured over at least this time.
const WINDOW: Duration = Duration::from_millis(250);

/// The size of the store's pieces, which the log sets.
pub(crate) struct Pace(AtomicU64);

impl Default for Pace {
    fn default() -> Pace {
        Pace(LEAST_PIECE_BYTES.into())
    }
}

impl Pace {
    /// Returns how many unsynced bytes the store may leave with the device.
    pub fn piece_bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    /// Says whether the log is written as fast as only large values or a bulk load can make it.
    pub fn is_bulk(&self) -> bool {
        self.piece_bytes() >= BULK_PIECE_BYTES
    }
}

/// Measures how fast the log is written.
pub(crate) struct LogRate {
    since: Instant,
    bytes: u64,
}

impl LogRate {
    pub fn new(now: Instant) -> LogRate {
        LogRate { since: now, bytes: 0 }
    }

    /// Counts a frame, and sets the pace at the end of each window.
    pub fn count(&mut self, bytes: u64, now: Instant, pace: &Pace) {
        self.bytes += bytes;
        let elapsed = now - self.since;
        if elapsed >= WINDOW {
            let piece = (self.bytes as f64 * PIECE_TIME.div_duration_f64(elapsed)) as u64;
            pace.0.store(piece.clamp(LEAST_PIECE_BYTES, MOST_PIECE_BYTES), Ordering::Relaxed);
            *self = LogRate::new(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_grow_with_the_logs_rate_and_shrink_again() {
        let (pace, mut now) = (Pace::default(), Instant::now());
        let mut rate = LogRate::new(now);
        let mut piece_at = |bytes_a_second: u64| {
            now += Duration::from_secs(1);
            rate.count(bytes_a_second, now, &pace);
            pace.piece_bytes()
        };
        let pieces = [1 << 20, 200 << 20, 4 << 30, 0].map(&mut piece_at);
        assert_eq!(pieces, [LEAST_PIECE_BYTES, 4 << 20, MOST_PIECE_BYTES, LEAST_PIECE_BYTES]);
    }
}
