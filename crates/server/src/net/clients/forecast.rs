//! How much memory the replies to a connection's requests will take, before they are built.
//!
//! The forecast only spares a slow reader the refusal of replies that there is no room for. Requests that wait for a dead group
//! bring no reply, and must not keep those behind them from being read (Rule 5). So a forecast that does not come true lapses.

use rightlink_tree::MAX_VALUE_BYTES;
use rightlink_wire::{Cost, Op, Outcome, Scan};

/// About the size of an acknowledgement or a refusal.
const LEAST_REPLY_BYTES: usize = 128;

/// See the [module](self).
pub struct Forecast {
    /// For the requests in flight, except for so many that have lapsed.
    bytes: usize,
    lapsed: usize,
    // These are moving averages. They start at the most, and fall only as answers prove small.
    typical_value_bytes: usize,
    typical_page_bytes: usize,
}

impl Forecast {
    pub fn new() -> Forecast {
        Forecast {
            bytes: 0,
            lapsed: 0,
            typical_value_bytes: MAX_VALUE_BYTES,
            typical_page_bytes: Scan::MAX_BYTES as usize,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Returns how many of the requests `in_flight` are expected to be answered soon.
    pub fn awaited(&self, in_flight: usize) -> usize {
        in_flight - self.lapsed
    }

    /// Stops expecting replies to the requests `in_flight`. More like them may follow, so it takes twice as many to fill the
    /// forecast again, until replies show their size.
    pub fn lapse(&mut self, in_flight: usize) {
        (self.bytes, self.lapsed) = (0, in_flight);
        self.typical_value_bytes /= 2;
        self.typical_page_bytes /= 2;
    }

    pub fn note_request(&mut self, op: &Op) {
        self.bytes += match op.declaration().cost {
            Cost::Slight => LEAST_REPLY_BYTES,
            Cost::Record => self.typical_value_bytes.max(LEAST_REPLY_BYTES),
            Cost::Page(_) | Cost::Walk => self.typical_page_bytes.max(LEAST_REPLY_BYTES),
        };
    }

    /// Notes the reply to one of `in_flight` requests. It does not know which, and so takes off their average.
    pub fn note_reply(&mut self, outcome: &Outcome, in_flight: usize) {
        self.bytes -= self.bytes / self.awaited(in_flight).max(1);
        self.lapsed = self.lapsed.min(in_flight - 1);
        let typical = match outcome {
            Outcome::Value(_) | Outcome::Found { .. } => &mut self.typical_value_bytes,
            page if page.is_read() => &mut self.typical_page_bytes,
            _ => return,
        };
        *typical = (7 * *typical + outcome.payload_bytes()) / 8;
    }
}
