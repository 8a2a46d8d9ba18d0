//! Clients' operations on records.

pub mod at_snapshot;
pub mod atomic;
pub mod changes;
pub mod clear;
pub mod clear_in_place;
pub mod conditions;
pub(super) mod digest;
pub mod expire;
pub(crate) mod expired_puts;
pub mod fill;
pub mod hearsay;
pub mod holds;
pub mod logged;
pub mod pins;
pub mod read;
pub mod removals;
pub mod revisions;
pub mod revocations;
pub mod summary;
pub mod sweep;
pub mod tail;
pub(crate) mod unapplied;
pub mod write;
