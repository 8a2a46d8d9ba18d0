//! A busy machine sends its messages first, and does its long work afterwards.
//!
//! A write passes through four turns, two on its leader and two on a follower, and a read through three. In all but the last,
//! it needs only a message or an append to the log. Applying entries and serving reads take most of a turn, and those would
//! wait behind them. So a busy machine divides a turn into two polls, and its driver acts on the first before the second.
//! Each of the two only delays what the other does, so the division can cost time but never a right answer.

use crate::Limits;

/// Serving a read takes about as long as applying this much of the log.
const READ_BYTES: usize = 160;
/// Turns are divided once their work comes to this part of what a replica may apply in one. Less takes no longer than a poll.
const LONG_WORK_DIVISOR: usize = 8;

/// What the present poll is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    Everything,
    /// It applies no entry and serves no read.
    Messages,
    /// It leaves new commands to share the next turn's entry, unless no answer is due that would begin such a turn.
    Work,
}

/// See the [module](self).
#[derive(Default)]
pub struct Phases {
    present: Phase,
    /// The work of the present poll, in bytes of the log.
    work_bytes: usize,
    was_long: bool,
    /// The work of the present turn, with the taking in of its requests.
    turn_bytes: usize,
}

impl Phases {
    pub fn present(&self) -> Phase {
        self.present
    }

    /// Makes the next poll one for messages if the last had long work, and returns whether it has.
    pub fn divide_turn(&mut self) -> bool {
        if self.was_long {
            self.present = Phase::Messages;
        }
        self.present == Phase::Messages
    }

    pub fn end_poll(&mut self, limits: &Limits) {
        self.turn_bytes += self.work_bytes;
        self.was_long = std::mem::take(&mut self.work_bytes) > limits.apply_bytes / LONG_WORK_DIVISOR;
        self.present = if self.present == Phase::Messages { Phase::Work } else { Phase::Everything };
    }

    /// Returns the work of a turn that has ended.
    pub fn end_turn(&mut self) -> usize {
        std::mem::take(&mut self.turn_bytes)
    }

    pub fn note_request(&mut self) {
        self.turn_bytes += READ_BYTES;
    }

    pub fn note_applied(&mut self, bytes: usize) {
        self.work_bytes += bytes;
    }

    pub fn note_read(&mut self) {
        self.work_bytes += READ_BYTES;
    }
}
