//! How much memory the replies to a connection's requests will take, before they are built.

use rightlink_tree::MAX_VALUE_BYTES;
use rightlink_wire::{Op, Outcome, Scan};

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

    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn note_request(&mut self, op: &Op) {
        self.bytes += match op {
            Op::Get { .. } | Op::Lookup { .. } => self.typical_value_bytes.max(LEAST_REPLY_BYTES),
            Op::Scan(_) | Op::Changes(_) | Op::Summary(_) | Op::Where(_) => {
                self.typical_page_bytes.max(LEAST_REPLY_BYTES)
            }
            Op::Write { .. } | Op::Locate { .. } | Op::Admin(_) | Op::Ping => LEAST_REPLY_BYTES,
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
