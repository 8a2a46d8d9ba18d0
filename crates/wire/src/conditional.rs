//! Writes that depend on the record which they find, or that ask for their revision.

use bytes::Bytes;
use rightlink_tree::{Record, Revision};
use serde::{Deserialize, Serialize};

use crate::Write;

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

/// A put or a delete with what format 8 adds to them.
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

    /// Returns the put or the delete without its condition, and without asking for its revision.
    pub fn into_plain(self) -> Write {
        match self.value {
            Some(value) => Write::Put { key: self.key, value },
            None => Write::Delete { key: self.key },
        }
    }
}

impl Write {
    /// Whether the write can destroy nothing. No delete is such a write, not even one of a key that has no record: the feed
    /// reports it, so it removes what a backup or a mirror has kept under that key.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn only_adds(&self) -> bool {
        match self {
            Write::PutIfAbsent { .. } | Write::Fill(_) | Write::Reserve { .. } => true,
            Write::Put { .. } | Write::Delete { .. } | Write::Clear { .. } => false,
            Write::Conditional(Conditional { value, condition, .. }) => {
                value.is_some() && matches!(condition, Some(Condition::Absent | Condition::AddsOnly))
            }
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
