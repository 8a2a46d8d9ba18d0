//! Tables, as machines see them. To the tree a table is only a range of keys.
//!
//! | Who | Does |
//! |---|---|
//! | The machine that takes a request | holds it to its [scope], by its own copy of the roster |
//! | A leader | takes [writes](refusal) only for tables that exist, and [logs](drops) and [purges](purge) those that have been dropped |

pub mod drops;
pub mod purge;
pub mod scope;

use rightlink_wire::{FailureKind, KeyKind, Outcome, Reason, TableId, Write};

use crate::roster::{Catalogue, Table};

/// Returns the answer to a write beyond the default table, unless it may be made.
pub fn refusal(write: &Write, catalogue: &Catalogue) -> Option<Outcome> {
    let keys = write.declaration().keys;
    let Some(id) = TableId::of(write.key()).filter(|id| keys.end_by(&id.end())) else {
        // The sender of a fill then puts the rows one by one.
        return Some(if matches!(write, Write::Fill(_)) { Outcome::Kept } else { scope::reserved() });
    };
    let table = match listed(id, catalogue) {
        Ok(table) => table,
        Err(refusal) => return Some(refusal),
    };
    let is_untimed = |key: &[u8]| KeyKind::of(key).timed().is_none();
    (id.kind().is_timed && write.find_put(is_untimed).is_some()).then(|| {
        let problem =
            format!("the keys of the table `{}` are SERIES/TIME/ID, and this one is not", table.name);
        Outcome::failed(FailureKind::Invalid, problem)
    })
}

/// Returns the table, or the refusal of a request for it.
#[inline]
fn listed(id: TableId, catalogue: &Catalogue) -> Result<&Table, Outcome> {
    catalogue.get(id).ok_or_else(|| match catalogue.has_dropped(id) {
        true => dropped(),
        false if catalogue.overlooks(id) => Outcome::failed(
            FailureKind::Invalid,
            Reason::NoSuchTable.saying("a recovery has lost the table. Restore it, and open it again"),
        ),
        false => Outcome::failed(FailureKind::Busy, "a machine has yet to hear of the table"),
    })
}

/// Returns the refusal of a request for a table that has been dropped.
pub fn dropped() -> Outcome {
    Outcome::failed(FailureKind::Invalid, Reason::NoSuchTable.saying("the table has been dropped"))
}
