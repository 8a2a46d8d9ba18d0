//! How much memory the replies to a connection's requests will take, before they are built.
//!
//! The forecast spares the machine building replies that there is no room for. Requests that wait for a dead group bring no
//! reply, and must not keep those behind them from being read (Rule 5). So a forecast that does not come true lapses. If the
//! replies were only late, those without room are [deferred](super::deferred).

use rightlink_tree::MAX_VALUE_BYTES;
use rightlink_wire::{Cost, Op, Outcome, Scan};

/// About the size of an acknowledgement or a refusal.
const LEAST_REPLY_BYTES: usize = 128;

/// See the [module](self).
pub struct Forecast {
    /// For the requests in flight, except for so many that have lapsed.
    bytes: usize,
    lapsed: usize,
    value: Typical,
    page: Typical,
}

/// The size of one kind of answer.
struct Typical {
    /// A moving average. It starts at the most, and falls only as answers prove small.
    bytes: usize,
    /// How often the forecast has lapsed since the last such answer.
    lapses: u32,
}

impl Forecast {
    pub fn new() -> Forecast {
        Forecast {
            bytes: 0,
            lapsed: 0,
            value: Typical { bytes: MAX_VALUE_BYTES, lapses: 0 },
            page: Typical { bytes: Scan::MAX_BYTES as usize, lapses: 0 },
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
        for typical in [&mut self.value, &mut self.page] {
            typical.lapses = (typical.lapses + 1).min(usize::BITS - 1);
        }
    }

    /// Whether some of the replies that are to come have no room kept for them.
    pub fn has_lapsed(&self) -> bool {
        self.lapsed > 0
    }

    /// Notes a request, and returns the likely size of its answer.
    pub fn note_request(&mut self, op: &Op) -> usize {
        let typical = match op.declaration().cost {
            Cost::Slight => &Typical { bytes: 0, lapses: 0 },
            Cost::Record => &self.value,
            Cost::Page(_) | Cost::Walk => &self.page,
        };
        self.bytes += (typical.bytes >> typical.lapses).max(LEAST_REPLY_BYTES);
        typical.bytes
    }

    /// Notes the reply to one of `in_flight` requests. It does not know which, and so takes off their average.
    pub fn note_reply(&mut self, outcome: &Outcome, in_flight: usize) {
        self.bytes -= self.bytes / self.awaited(in_flight).max(1);
        self.lapsed = self.lapsed.min(in_flight - 1);
        let typical = match outcome {
            Outcome::Value(_) | Outcome::Found { .. } => &mut self.value,
            page if page.is_read() => &mut self.page,
            _ => return,
        };
        *typical = Typical { bytes: (7 * typical.bytes + outcome.payload_bytes()) / 8, lapses: 0 };
    }
}
