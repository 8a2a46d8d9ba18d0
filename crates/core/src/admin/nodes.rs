//! What a machine reports about the tree's nodes, for `check`.

use rightlink_tree::{Fact, Fences, Key, Link};
use serde::{Deserialize, Serialize};

use crate::Index;

/// The primary copy of a node, as one replica has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    pub fact: Fact,
    pub right: Option<Link>,
    pub is_root: bool,
    /// Its parent is still to be told of it.
    pub unposted: bool,
    /// Its left neighbour is still to be told where it moved.
    pub unlinked: bool,
    /// The group has let go of it, and keeps it only until the receiver confirms.
    pub leaving: bool,
    /// The log entry that last changed it. Replicas that agree on this must agree on all the rest.
    pub changed_at: Index,
    pub contents: ContentsReport,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ContentsReport {
    /// `keys` are the first and the last.
    Leaf {
        records: u64,
        digest: u64,
        keys: Option<(Key, Key)>,
    },
    Interior {
        children: Vec<Fact>,
    },
    /// A page of the leaf is damaged and not yet repaired.
    Unreadable,
}

/// One machine's copy of the interior nodes of one level, inside some fences. Their children are given as runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    pub fences: Fences,
    pub children: Vec<Fact>,
}
