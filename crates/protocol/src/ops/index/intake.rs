//! How many entries a group takes in each tick, so that they get the time which clients' requests leave.
//!
//! The allowance halves in each tick in which requests queue at one of the group's machines, and otherwise grows. What is refused
//! stays with the group that has the records, so in an overload the index falls behind and no insert fails for its sake.

/// So many are always taken. That is all the share of a group among hundreds, so one busy machine does not hold up the whole index.
const LEAST_A_TICK: usize = 256;
/// Each calm tick adds one part in so many, and the least.
const GROWTH_DIVISOR: usize = 16;

pub struct Intake {
    allowance: usize,
    taken: usize,
    /// What earlier ticks took beyond their allowances, since a query is taken whole.
    owed: usize,
}

impl Default for Intake {
    fn default() -> Intake {
        Intake { allowance: usize::MAX, taken: 0, owed: 0 }
    }
}

impl Intake {
    pub fn tick(&mut self, are_requests_queueing: bool) {
        let taken = std::mem::take(&mut self.taken);
        self.owed = (self.owed + taken).saturating_sub(self.allowance);
        self.allowance = match are_requests_queueing {
            true => (taken.min(self.allowance) / 2).max(LEAST_A_TICK),
            false => self.allowance.saturating_add(LEAST_A_TICK + self.allowance / GROWTH_DIVISOR),
        };
    }

    pub fn is_used_up(&self) -> bool {
        self.owed + self.taken >= self.allowance
    }

    pub fn take(&mut self, entries: usize) {
        self.taken += entries;
    }
}
