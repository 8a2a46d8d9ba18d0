//! The three operations of the workload, as every store is asked for them.

use std::time::Duration;

use bytes::Bytes;
use rightlink_bench::{Cause, Completion, Failed, Ticket};
use rightlink_tree::{Key, Rows};
use rightlink_wire::{Op, Outcome, Page, Scan, Write};

/// The same as `tools/compare/run` gives Rightlink.
pub const TIMEOUT: Duration = Duration::from_secs(5);

/// A read must show every write that was acknowledged before it began.
pub enum Operation {
    Put {
        key: Bytes,
        value: Bytes,
    },
    Get {
        key: Bytes,
    },
    /// The first `limit` rows in `[from, to)`, or all if there are fewer.
    Scan {
        from: Bytes,
        to: Bytes,
        limit: u32,
    },
}

#[derive(Clone, Copy)]
pub enum Kind {
    Put,
    Get,
    Scan,
}

impl Kind {
    pub const ALL: [Kind; 3] = [Kind::Put, Kind::Get, Kind::Scan];
}

impl Operation {
    pub fn kind(&self) -> Kind {
        match self {
            Operation::Put { .. } => Kind::Put,
            Operation::Get { .. } => Kind::Get,
            Operation::Scan { .. } => Kind::Scan,
        }
    }

    /// Returns the key, or the first of a scan's range.
    pub fn key(&self) -> &Bytes {
        let (Operation::Put { key, .. } | Operation::Get { key } | Operation::Scan { from: key, .. }) = self;
        key
    }
}

impl TryFrom<Op> for Operation {
    type Error = Failed;

    fn try_from(op: Op) -> Result<Operation, Failed> {
        match op {
            Op::Write { write: Write::Put { key, value }, .. } => Ok(Operation::Put { key, value }),
            Op::Get { key } => Ok(Operation::Get { key }),
            Op::Scan(Scan { from, to: Some(to), reverse: false, max_rows, .. }) => {
                Ok(Operation::Scan { from, to, limit: max_rows })
            }
            other => {
                Err(Failed::Refused(format!("{other:?} is not part of the workload").into(), Cause::Other))
            }
        }
    }
}

/// Makes the outcome of a scan that asked for `limit` rows.
pub fn page(rows: Rows, limit: u32) -> Outcome {
    // Without a cursor the page would claim that no key follows, and the checker would hold it to that.
    let last_of_full_page = rows.iter().nth(limit as usize - 1);
    let cursor = last_of_full_page.map(|(key, _)| Bytes::copy_from_slice(&Key::after(key)));
    Outcome::Page(Page { rows, cursor })
}

pub fn completion(ticket: Ticket, result: Result<Outcome, Failed>) -> Completion {
    Completion { ticket, result, hops: 1, root_restarts: 0, group: None }
}
