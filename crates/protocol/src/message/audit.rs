//! What machines say to each other about the [audit trail](crate::cluster::audit).

use rightlink_core::audit::{AuditEntry, EntryId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AuditMessage {
    /// An act waits for this entry. The receiver answers `Stored` once it has synced it.
    Offer(Box<AuditEntry>),
    Stored(EntryId),
    /// The digest of the sender's trail. A receiver whose own differs answers `Buckets`.
    Digest(u64),
    /// The digest of each bucket of the sender's trail. The receiver answers with the `Entries` of some that differ.
    Buckets(Vec<u64>),
    Entries(Vec<AuditEntry>),
}
