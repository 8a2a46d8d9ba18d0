//! What a request costs, in the one unit by which queues and windows share out time.

use rightlink_wire::{Cost, Op, Scan};

/// Where rows are larger, a window is cut by the wait that they cause.
const USUAL_ROW_BYTES: usize = 256;

/// Returns one for the request, and one more for each kibibyte that it sends, may be answered with, or may look through.
#[inline]
pub fn weigh(op: &Op) -> usize {
    let bytes = match (op.declaration().cost, op) {
        (Cost::Page(scan), _) => scan.byte_limit().min(scan.row_limit() * USUAL_ROW_BYTES),
        (Cost::Walk, _) => Scan::MAX_BYTES as usize,
        (_, Op::Write { write, .. }) => write.value().map_or(0, |value| value.len()),
        (Cost::Slight | Cost::Record, _) => 0,
    };
    1 + bytes / 1024
}
