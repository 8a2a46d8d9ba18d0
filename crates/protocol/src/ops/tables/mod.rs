//! Tables, as machines see them. To the tree a table is only a range of keys.
//!
//! | Who | Does |
//! |---|---|
//! | The machine that takes a request | holds it to its [scope], by its own copy of the roster |
//! | A leader | takes [writes](refusal) only for tables that exist, and [purges](purge) those that have been dropped |

pub mod purge;
pub mod scope;

use rightlink_wire::{FailureKind, KeyKind, Keys, Outcome, Reason, TableId, Write, split_table};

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
    let is_timed = |key: &[u8]| matches!(KeyKind::of(split_table(key).1), KeyKind::Scan { .. });
    let is_sound = match keys {
        _ if !id.kind().is_timed || write.value().is_none() => true,
        Keys::Rows(fill) => fill.rows().iter().all(|(key, _)| is_timed(key)),
        Keys::Steps(atomic) => atomic.steps().all(|step| step.value().is_none() || is_timed(step.key)),
        _ => is_timed(write.key()),
    };
    (!is_sound).then(|| {
        let problem =
            format!("the keys of the table `{}` are SERIES/TIME/ID, and this one is not", table.name);
        Outcome::failed(FailureKind::Invalid, problem)
    })
}

/// Returns the table, or the refusal of a request for it.
#[inline]
fn listed(id: TableId, catalogue: &Catalogue) -> Result<&Table, Outcome> {
    catalogue.get(id).ok_or_else(|| match catalogue.has_dropped(id) {
        true => {
            Outcome::failed(FailureKind::Invalid, Reason::NoSuchTable.saying("the table has been dropped"))
        }
        false => Outcome::failed(FailureKind::Busy, "a machine has yet to hear of the table"),
    })
}
