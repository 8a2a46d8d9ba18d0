//! The rule for late writes: one that was given up, and whose time has passed, takes effect before every write that begins
//! later, or never.
//!
//! So once such a later write has ended, nothing is left of the one in doubt. Take that out of the history, with the
//! reads that can have seen it until then, and the key must still be linearizable.

use rightlink_wire::Op;

use crate::record::{KeyId, OperationId, Status};
use crate::register::{self, Access, Effect};
use crate::{Ending, History, Timing, Violation, ViolationKind, shrink};

impl History {
    /// Adds an operation whose outcome is unknown, and whose timeout has passed by `lapsed`.
    pub fn record_given_up(&mut self, timing: Timing, op: &Op, lapsed: u64) {
        let first = self.len() as u32;
        self.record(timing, op, Ending::Unknown);
        if let Op::Write { .. } = op {
            self.lapses.extend((first..self.len() as u32).map(|id| (OperationId(id), lapsed)));
        }
    }
}

/// Checks the accesses to a key, which must be linearizable if writes in doubt may come at any time.
pub(crate) fn check(history: &History, key: KeyId, mut accesses: Vec<Access>) -> Result<(), Violation> {
    let is_write = |access: &&Access| matches!(access.effect, Effect::Put(_) | Effect::Delete);
    let writes = |status| accesses.iter().filter(is_write).filter(move |write| write.status == status);
    let with_successor = |&write: &Access| {
        let lapsed = history.lapses.get(&write.operation)?.saturating_mul(2);
        let later = writes(Status::Ok).filter(|later| later.interval.start > lapsed);
        Some((write, *later.min_by_key(|later| later.interval.end)?))
    };
    // An atomic write that was given up counts as answered once it has been read.
    let replaced: Vec<(Access, Access)> =
        writes(Status::Unknown).chain(writes(Status::Ok)).filter_map(with_successor).collect();
    if replaced.is_empty() {
        return Ok(());
    }
    accesses.retain(|access| {
        !replaced.iter().any(|(write, successor)| {
            write.operation == access.operation
                || (explains(write, access) && access.interval.start < successor.interval.end)
        })
    });
    register::check(&accesses).map_err(|kind| {
        let mut evidence = shrink::shrink(accesses, kind);
        let suspects: Vec<_> =
            replaced.iter().filter(|(write, _)| evidence.iter().any(|read| explains(write, read))).collect();
        evidence.extend(suspects.into_iter().flat_map(|&(write, successor)| [write, successor]));
        evidence.sort_by_key(|access| access.interval.start);
        evidence.dedup_by_key(|access| access.operation);
        Violation::of_key(history, key, ViolationKind::LateWrite, evidence)
    })
}

/// Whether `read` found what `write` would have left.
fn explains(write: &Access, read: &Access) -> bool {
    matches!(read.effect, Effect::Found(_) | Effect::Missed)
        && read.value() == write.value()
        && write.interval.start < read.interval.end
}
