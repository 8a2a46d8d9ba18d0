//! The operations that are set aside, because their range seems to be down.
//!
//! Such an operation may last until its deadline, and a caller can have thousands. If they kept their room in a
//! proxy, the requests for healthy ranges would be refused. So they are counted here
//! instead, against a bound of their own, and go on as before.

use rightlink_wire::Op;

pub const MAX_OPERATIONS: usize = 32 * 1024;
pub const MAX_VALUE_BYTES: usize = 32 << 20;

/// What the operations that are set aside hold together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stuck {
    pub operations: usize,
    /// The size of the values that they put.
    pub value_bytes: usize,
}

impl Stuck {
    /// Counts `op` if there is room for it, and returns whether there was.
    pub(super) fn admit(&mut self, op: &Op) -> bool {
        let value_bytes = self.value_bytes + value_bytes(op);
        let fits = self.operations < MAX_OPERATIONS && value_bytes <= MAX_VALUE_BYTES;
        if fits {
            *self = Stuck { operations: self.operations + 1, value_bytes };
        }
        fits
    }

    pub(super) fn release(&mut self, op: &Op) {
        self.operations -= 1;
        self.value_bytes -= value_bytes(op);
    }
}

/// Returns the size of the value that `op` puts, if it puts one.
pub fn value_bytes(op: &Op) -> usize {
    if let Op::Write { write, .. } = op { write.value().map_or(0, |value| value.len()) } else { 0 }
}
