//! Checks what clients sent and got back against the store's promises.
//!
//! [`History::record`] takes each operation once it has ended, in any order, and [`History::check`] gives
//! the verdict. The store is assumed to start empty, and no two puts of one key may carry the same value.
//!
//! The promises come down to five checks:
//!
//! - Each page of a scan is in order and inside its bounds, and its cursor skips no row of its own (`page`).
//! - Each key is a linearizable register (`register`). A page counts as a read of every key in the span that
//!   it covers, whether it returned that key or left it out (`by_key`). So a lost write, a skipped row and
//!   a refused write that took effect are all found here.
//! - No write that was given up takes effect after one that began when its time had passed (`late`).
//! - The revisions of each key rise with its writes, and each condition was judged rightly (`revisions`).
//! - The steps of an atomic write are made all at one moment, or not at all (`atomic`).
//!
//! The copy that a reader of the change feed keeps is judged as the scans that it stands for (`feed`), and a lookup by
//! parcel as lookups by key (`parcels`). A read at a snapshot counts as made while that was being opened (`snapshots`).
//!
//! The cost is O(n log n) in the number of such reads and writes, however many overlap on one key. The check of revisions is
//! quadratic in the accesses to a key, and is made only where some operation has a revision or a condition.

mod atomic;
mod bank;
mod by_key;
mod contender;
mod export;
mod feed;
mod late;
mod loss;
mod page;
mod parcels;
mod record;
mod register;
mod revisions;
mod shrink;
mod snapshots;
mod violation;

pub use bank::{BANK, Teller, unbalanced};
pub use contender::Contender;
pub use feed::FeedCopy;
pub use parcels::draw_parcel_operation;
pub use record::{Ending, History, Timing};
pub use violation::{Violation, ViolationKind};

use by_key::ByKey;

/// How much a passing check covered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub operations: usize,
    pub keys: usize,
    /// Reads and writes of single keys, counting those that scans and clears stand for.
    pub accesses: usize,
}

impl History {
    /// Finds a broken promise, if there is one.
    pub fn check(&self) -> Result<Summary, Violation> {
        for (id, operation) in self.operations() {
            page::check(self, operation).map_err(|problem| Violation::of_page(self, id, problem))?;
        }
        let mut summary = Summary { operations: self.len(), ..Summary::default() };
        for (key, mut accesses) in ByKey::of(self).registers() {
            summary.keys += usize::from(!accesses.is_empty());
            summary.accesses += accesses.len();
            revisions::check(self, key, &mut accesses)?;
            for accesses in self.between_losses(key, accesses) {
                if let Err(kind) = register::check(&accesses) {
                    return Err(Violation::of_key(self, key, kind, shrink::shrink(accesses, kind)));
                }
                late::check(self, key, accesses)?;
            }
        }
        self.check_atomics().map(|()| summary)
    }
}
