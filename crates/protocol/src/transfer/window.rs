//! The size of a stream's windows, by delay-based congestion control.

use std::time::Duration;

use super::{PIECES_PER_WINDOW, SMALLEST_WINDOW_BYTES};

/// Windows halve when one is this much later than the fastest, and double while they are less than half as late. The
/// heartbeats that share the link wait behind a window, so this is well below an election timeout.
const TARGET_DELAY: Duration = Duration::from_millis(50);

/// The size of the next window, as one end of a stream judges it.
pub struct Window {
    bytes: usize,
    most_bytes: usize,
    fastest_round_trip: Option<Duration>,
}

impl Window {
    pub fn new(piece_bytes: usize) -> Window {
        let most_bytes = PIECES_PER_WINDOW * piece_bytes;
        Window { bytes: most_bytes.min(SMALLEST_WINDOW_BYTES), most_bytes, fastest_round_trip: None }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Returns the shortest time that a window has taken, or zero if none has been timed.
    pub fn fastest_round_trip(&self) -> Duration {
        self.fastest_round_trip.unwrap_or_default()
    }

    /// Sizes the next window by the queueing delay of the last, so that distance is not mistaken for congestion.
    pub fn adapt(&mut self, round_trip: Duration) {
        let fastest = self.fastest_round_trip.map_or(round_trip, |fastest| fastest.min(round_trip));
        self.fastest_round_trip = Some(fastest);
        if round_trip - fastest >= TARGET_DELAY {
            self.resize(self.bytes / 2);
        } else if round_trip - fastest < TARGET_DELAY / 2 {
            self.resize(self.bytes * 2);
        }
    }

    pub fn resize(&mut self, bytes: usize) {
        self.bytes = bytes.max(SMALLEST_WINDOW_BYTES).min(self.most_bytes);
    }
}
