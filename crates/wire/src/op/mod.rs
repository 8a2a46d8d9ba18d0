//! The operations and their outcomes.
//!
//! Each operation has a module, with its own types and its [`Declaration`]. This file lists them all, in matches with no
//! wildcard. `docs/design/adding-an-operation.md` says how to add one.

mod admin;
mod atomic;
mod changes;
mod clear;
mod conditional;
mod declaration;
mod delete;
mod fill;
mod locate;
mod lookup;
mod parcels;
mod ping;
mod put;
mod reserve;
mod scan;
mod snapshot;
mod summary;
mod sweep;
mod tables;

use bytes::Bytes;
use rightlink_tree::{Fact, Revision, prefetch_bytes};
use serde::{Deserialize, Serialize};

pub use self::atomic::*;
pub use self::changes::*;
pub use self::conditional::*;
pub use self::declaration::*;
pub use self::fill::*;
pub use self::parcels::*;
pub use self::scan::*;
pub use self::snapshot::*;
pub use self::summary::*;
pub use self::sweep::*;
pub use self::tables::*;
use crate::{Explanation, Failure, FailureKind, WriteId};

/// What a client can ask for. Whatever changes records is a [`Write`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Get {
        key: Bytes,
    },
    Scan(Scan),
    /// Without an id the write must not be sent twice. The machine that receives it then gives it one.
    Write {
        id: Option<WriteId>,
        write: Write,
    },
    /// Finds the leader of the key's leaf and reads nothing. The response always carries a route.
    Locate {
        key: Bytes,
    },
    /// An operator's request, in the encoding that machines use among themselves.
    Admin(Bytes),
    /// Asks whether the connection works. It is answered as soon as it is read, ahead of any queue.
    Ping,
    /// A `Get` that also asks for the record's revision.
    Lookup {
        key: Bytes,
    },
    Changes(Box<Changes>),
    Summary(Box<Summary>),
    /// It has no key, and any machine answers it.
    Where(Box<Where>),
    /// Any machine answers it.
    Snapshots(Box<Snapshots>),
    AtSnapshot(Box<AtSnapshot>),
    Sweep(Box<Sweep>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    Put {
        key: Bytes,
        value: Bytes,
    },
    Delete {
        key: Bytes,
    },
    /// Removes the keys in `[from, to)`, as far as one group can in one step.
    Clear {
        from: Bytes,
        to: Option<Bytes>,
    },
    /// Stores the record only if the key has none. It is how a backup is restored.
    PutIfAbsent {
        key: Bytes,
        value: Bytes,
    },
    /// Uses up its id in the key's group, and changes no record. An import reserves its ids with it.
    Reserve {
        key: Bytes,
    },
    Conditional(Conditional),
    /// It is how a bulk load is made.
    Fill(Fill),
    Atomic(Box<Atomic>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The put or delete is on two disks and applied.
    Written,
    /// The keys before `cursor` are removed. Without a cursor, all are.
    Cleared {
        cursor: Option<Bytes>,
    },
    Value(Option<Bytes>),
    Page(Page),
    /// The facts that the search went by, from the root down to the leaf.
    Located {
        path: Vec<Fact>,
    },
    Admin(Bytes),
    Failed(Failure),
    /// Answers a ping.
    Pong,
    /// The write's [condition](crate::Write::condition) did not hold, so it changed nothing and never will.
    Kept,
    /// The same as `Written`, for a write that asked for its revision.
    Revised(Revision),
    /// The record that a [`Lookup`](crate::Op::Lookup) found.
    Found {
        value: Bytes,
        revision: Revision,
    },
    Changes(Box<ChangePage>),
    Summary(Box<SummaryPage>),
    Whereabouts(Box<Whereabouts>),
    /// The condition of this step of an [`Atomic`] write did not hold, so the write changed nothing and never will. A retry whose
    /// group has forgotten the step is answered with `Kept`.
    Unmet(u16),
    Snapshots(Vec<OpenSnapshot>),
    Swept(Box<Swept>),
}

#[deny(clippy::wildcard_enum_match_arm)]
impl Op {
    #[inline(always)]
    pub fn declaration(&self) -> Declaration<'_> {
        match self {
            Op::Get { key } | Op::Lookup { key } => lookup::declaration(key),
            Op::Scan(scan) => scan.declaration(),
            Op::Write { write, .. } => write.declaration(),
            Op::Locate { key } => locate::declaration(key),
            Op::Admin(_) => admin::DECLARATION,
            Op::Ping => ping::DECLARATION,
            Op::Changes(changes) => changes.declaration(),
            Op::Summary(summary) => summary.declaration(),
            Op::Where(request) => request.declaration(),
            Op::Snapshots(request) => request.declaration(),
            Op::AtSnapshot(read) => read.declaration(),
            Op::Sweep(sweep) => sweep.declaration(),
        }
    }

    /// Says what is wrong with the operation, if anything is.
    pub fn validate(&self) -> Result<(), String> {
        debug_assert!(self.is_soundly_declared(), "{:?}", self.declaration());
        let keys = self.declaration().keys;
        match self {
            Op::Get { .. }
            | Op::Lookup { .. }
            | Op::Scan(_)
            | Op::Locate { .. }
            | Op::Admin(_)
            | Op::Ping => keys.validate(None),
            Op::Write { write, .. } => keys.validate(write.value()),
            Op::Changes(changes) => keys.validate(None).and_then(|()| changes.validate()),
            Op::Summary(summary) => summary.validate().and_then(|()| keys.validate(None)),
            Op::Where(request) => request.validate(),
            Op::Snapshots(request) => keys.validate(None).and_then(|()| request.validate()),
            Op::AtSnapshot(read) => read.validate(),
            Op::Sweep(sweep) => sweep.validate(),
        }
    }

    /// Returns its limit on the size of its answer, if it has one. A client lowers that on a slow link.
    #[inline]
    pub fn max_bytes_mut(&mut self) -> Option<&mut u32> {
        match self {
            Op::Scan(scan) => Some(&mut scan.max_bytes),
            Op::Changes(changes) => Some(&mut changes.scan.max_bytes),
            Op::Where(request) => Some(&mut request.max_bytes),
            Op::AtSnapshot(read) => read.op.max_bytes_mut(),
            Op::Sweep(sweep) => sweep.read.max_bytes_mut(),
            Op::Get { .. }
            | Op::Lookup { .. }
            | Op::Write { .. }
            | Op::Locate { .. }
            | Op::Admin(_)
            | Op::Ping
            | Op::Summary(_)
            | Op::Snapshots(_) => None,
        }
    }

    /// Returns the answer to the operation if it is for a range that holds no keys, and so has no place to be sent to.
    #[inline]
    pub fn outcome_if_empty(&self) -> Option<Outcome> {
        self.declaration().keys.is_empty_range().then(|| match self {
            Op::Scan(_) => Outcome::Page(Page::default()),
            Op::AtSnapshot(read) if matches!(read.op, Op::Scan(_)) => Outcome::Page(Page::default()),
            Op::Write { write: Write::Clear { .. }, .. } => Outcome::Cleared { cursor: None },
            Op::Get { .. }
            | Op::Lookup { .. }
            | Op::Write { .. }
            | Op::Locate { .. }
            | Op::Admin(_)
            | Op::Ping
            | Op::Changes(_)
            | Op::Summary(_)
            | Op::Where(_)
            | Op::Snapshots(_)
            | Op::AtSnapshot(_)
            | Op::Sweep(_) => {
                Outcome::failed(FailureKind::Invalid, "the end of the range must be above its start")
            }
        })
    }
}

#[deny(clippy::wildcard_enum_match_arm)]
impl Write {
    #[inline(always)]
    pub fn declaration(&self) -> Declaration<'_> {
        match self {
            Write::Put { key, .. } => put::declaration(key, Access::Replace),
            Write::PutIfAbsent { key, .. } => put::declaration(key, Access::Add),
            Write::Delete { key } => delete::declaration(key),
            Write::Clear { from, to } => clear::declaration(from, to),
            Write::Reserve { key } => reserve::declaration(key),
            Write::Conditional(write) => write.declaration(),
            Write::Fill(fill) => fill.declaration(),
            Write::Atomic(atomic) => atomic.declaration(),
        }
    }

    /// The key by which the write is routed.
    #[inline]
    pub fn key(&self) -> &Bytes {
        match self {
            Write::Put { key, .. } | Write::PutIfAbsent { key, .. } => key,
            Write::Delete { key } | Write::Reserve { key } | Write::Clear { from: key, .. } => key,
            Write::Conditional(write) => &write.key,
            Write::Fill(fill) => fill.first_key(),
            Write::Atomic(atomic) => atomic.first_key(),
        }
    }

    /// The value that the write may store. That of a fill is all its rows, and that of an atomic write all its steps.
    #[inline]
    pub fn value(&self) -> Option<&Bytes> {
        match self {
            Write::Put { value, .. } | Write::PutIfAbsent { value, .. } => Some(value),
            Write::Delete { .. } | Write::Clear { .. } | Write::Reserve { .. } => None,
            Write::Conditional(write) => write.value.as_ref(),
            Write::Fill(fill) => Some(fill.rows().packed()),
            Write::Atomic(atomic) => Some(atomic.packed()),
        }
    }

    /// Returns what the key must have for the write to be made.
    #[inline]
    pub fn condition(&self) -> Option<Condition> {
        match self {
            Write::PutIfAbsent { .. } | Write::Fill(_) => Some(Condition::Absent),
            Write::Conditional(write) => write.condition,
            Write::Put { .. } | Write::Delete { .. } | Write::Clear { .. } | Write::Reserve { .. } => None,
            // Its steps have their own.
            Write::Atomic(_) => None,
        }
    }

    /// Whether the write is made only if it finds certain records.
    #[inline]
    pub fn is_conditional(&self) -> bool {
        self.condition().is_some() || matches!(self, Write::Atomic(atomic) if atomic.has_condition())
    }

    /// Returns what it does to each key that it names. A write of a range has no steps.
    pub fn steps(&self) -> impl Iterator<Item = Step<&[u8]>> {
        let (one, packed) = match self {
            Write::Put { .. } | Write::PutIfAbsent { .. } | Write::Delete { .. } | Write::Conditional(_) => {
                let action = self.value().map_or(Action::Delete, |value| Action::Put(&value[..]));
                (Some(Step { key: &self.key()[..], action, condition: self.condition() }), &[][..])
            }
            Write::Atomic(atomic) => (None, &atomic.packed()[..]),
            Write::Clear { .. } | Write::Reserve { .. } | Write::Fill(_) => (None, &[][..]),
        };
        one.into_iter().chain(Step::all_in(packed))
    }

    /// Whether the write asks for its revision.
    #[inline]
    pub fn wants_revision(&self) -> bool {
        match self {
            Write::Conditional(write) => write.wants_revision,
            Write::Atomic(_) => true,
            Write::Put { .. }
            | Write::PutIfAbsent { .. }
            | Write::Delete { .. }
            | Write::Clear { .. }
            | Write::Reserve { .. }
            | Write::Fill(_) => false,
        }
    }
}

#[deny(clippy::wildcard_enum_match_arm)]
impl Outcome {
    /// Returns the size of the part that can be large, and that a small request can ask for. See [`Rows::most_bytes`].
    #[inline]
    pub fn payload_bytes(&self) -> usize {
        match self {
            Outcome::Value(Some(bytes)) | Outcome::Found { value: bytes, .. } | Outcome::Admin(bytes) => {
                bytes.len()
            }
            Outcome::Page(page) => page.rows.most_bytes(),
            Outcome::Changes(page) => page.bytes(),
            Outcome::Swept(swept) => swept.bytes(),
            Outcome::Whereabouts(page) => page.scans.packed_len() + size_of_val(&page.receipts[..]),
            Outcome::Snapshots(all) => all.iter().map(|open| size_of_val(&open.snapshot.gaps[..])).sum(),
            Outcome::Summary(page) => {
                page.cuts.iter().map(Bytes::len).sum::<usize>() + size_of_val(&page.counts[..])
            }
            Outcome::Value(None)
            | Outcome::Written
            | Outcome::Cleared { .. }
            | Outcome::Located { .. }
            | Outcome::Failed(_)
            | Outcome::Pong
            | Outcome::Kept
            | Outcome::Unmet(_)
            | Outcome::Revised(_) => 0,
        }
    }

    /// Whether it answers a read of records, and so may be replaced with a refusal when there is no room to send it.
    #[inline]
    pub fn is_read(&self) -> bool {
        match self {
            Outcome::Value(_)
            | Outcome::Found { .. }
            | Outcome::Page(_)
            | Outcome::Changes(_)
            | Outcome::Summary(_)
            | Outcome::Swept(_)
            | Outcome::Whereabouts(_) => true,
            Outcome::Written
            | Outcome::Cleared { .. }
            | Outcome::Located { .. }
            | Outcome::Admin(_)
            | Outcome::Failed(_)
            | Outcome::Pong
            | Outcome::Kept
            | Outcome::Unmet(_)
            | Outcome::Revised(_)
            | Outcome::Snapshots(_) => false,
        }
    }

    /// Begins to fetch its records into the processor's cache.
    #[inline]
    pub fn prefetch(&self) {
        if let Outcome::Page(page) = self {
            page.rows.prefetch()
        } else if let Outcome::Value(Some(value)) | Outcome::Found { value, .. } = self {
            prefetch_bytes(value)
        }
    }

    pub fn failed(kind: FailureKind, explanation: impl Into<Explanation>) -> Outcome {
        Outcome::Failed(Failure::new(kind, explanation))
    }
}
