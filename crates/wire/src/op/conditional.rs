//! Writes that depend on the record which they find, or that ask for their revision.

use bytes::Bytes;
use rightlink_tree::{Record, Revision};
use serde::{Deserialize, Serialize};

use super::{Access, Cost, Declaration, Keys, Server, Write};

/// What a key must have for a write to be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// It has no record.
    Absent,
    /// Its record has this revision.
    Revision(Revision),
    /// It has no record, or has the very value that is put. The puts of a role that may only add records are given this
    /// condition, and are denied if it fails.
    #[doc(hidden)]
    AddsOnly,
}

/// A put or a delete that may have a condition, and may ask for its revision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditional {
    pub key: Bytes,
    /// A delete has none.
    pub value: Option<Bytes>,
    /// If it does not hold, the answer is [`Outcome::Kept`](crate::Outcome::Kept).
    pub condition: Option<Condition>,
    /// Asks for [`Outcome::Revised`](crate::Outcome::Revised). The group must then remember the revision for retries.
    pub wants_revision: bool,
}

impl Conditional {
    /// Returns a write that asks for its revision.
    pub fn new(key: Bytes, value: Option<Bytes>, condition: Option<Condition>) -> Conditional {
        Conditional { key, value, condition, wants_revision: true }
    }

    #[inline(always)]
    pub(super) fn declaration(&self) -> Declaration<'_> {
        let only_adds =
            self.value.is_some() && matches!(self.condition, Some(Condition::Absent | Condition::AddsOnly));
        Declaration {
            name: "a conditional write",
            keys: Keys::One(&self.key),
            access: if only_adds { Access::Add } else { Access::Replace },
            cost: Cost::Slight,
            is_load: true,
            server: Server::Leader,
            format: 8,
        }
    }

    /// Returns the put or the delete without its condition, and without asking for its revision.
    pub fn into_plain(self) -> Write {
        match self.value {
            Some(value) => Write::Put { key: self.key, value },
            None => Write::Delete { key: self.key },
        }
    }
}

impl Condition {
    /// Whether a write of `value` may be made to a key that has this record.
    pub fn holds(self, record: Option<Record<'_>>, value: Option<&[u8]>) -> bool {
        match self {
            Condition::Absent => record.is_none(),
            Condition::Revision(revision) => {
                record.is_some_and(|record| record.public_revision() == revision)
            }
            Condition::AddsOnly => record.is_none_or(|record| record.value == value),
        }
    }
}
