//! What a machine reports about receipts that its groups could not honour.

use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

use super::ReplicaStatus;
use crate::roster::RecoveryNumber;

/// What clients and witnesses have shown a machine's leaders in the last hour. It rests on their word alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptAlarms {
    /// The groups that lack entries for which there is a receipt.
    pub rolled_back: Vec<GroupId>,
    /// A group that has not heard of a recovery of which a client has been told.
    pub missed_recovery: Option<(GroupId, RecoveryNumber)>,
}

impl ReplicaStatus {
    /// Whether it needs an entry for which an outside witness has a receipt, and none of these replicas of its group has it.
    pub fn lacks_for_good<'a>(&self, mut sources: impl Iterator<Item = &'a ReplicaStatus>) -> bool {
        self.ext.lacks_witnessed.is_some_and(|entry| {
            !sources.any(|source| source.ext.lacks_witnessed.is_none() && source.last_logged >= entry)
        })
    }
}
