//! The form in which machines keep receipts for each other's groups.

use std::collections::BTreeMap;

use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

use super::history::Prefix;
use crate::base::raft::Position;

/// A committed entry of some group. Every log that can be elected is at least as new as `position`, and begins with `prefix`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitReceipt {
    pub position: Position,
    pub prefix: Prefix,
}

/// The latest receipt that a machine has of each group for which it is an outside witness.
pub type HeldReceipts = BTreeMap<GroupId, CommitReceipt>;
