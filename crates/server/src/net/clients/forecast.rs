//! How much memory the replies to a connection's requests will take, before they are built.

use rightlink_tree::MAX_VALUE_BYTES;
use rightlink_wire::{Cost, Op, Outcome, Scan};

/// About the size of an acknowledgement or a refusal.
const LEAST_REPLY_BYTES: usize = 128;

/// See the [module](self).
pub struct Forecast {
    /// For all requests in flight.
    bytes: usize,
    // These are moving averages. They start at the most, and fall only as answers prove small.
    typical_value_bytes: usize,
    typical_page_bytes: usize,
}

impl Forecast {
    pub fn new() -> Forecast {
        Forecast {
            bytes: 0,
            typical_value_bytes: MAX_VALUE_BYTES,
            typical_page_bytes: Scan::MAX_BYTES as usize,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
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
        self.bytes -= self.bytes / in_flight;
        let typical = match outcome {
            Outcome::Value(_) | Outcome::Found { .. } => &mut self.typical_value_bytes,
            page if page.is_read() => &mut self.typical_page_bytes,
            _ => return,
        };
        *typical = (7 * *typical + outcome.payload_bytes()) / 8;
    }
}
