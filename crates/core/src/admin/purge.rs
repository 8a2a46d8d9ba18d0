//! Removing the last traces of deleted records from a machine.

use rightlink_tree::{Fences, GroupId};
use serde::{Deserialize, Serialize};

use crate::Index;

/// One round of a purge. The first request begins it, and each further one asks how far it has got. Both rounds have one `id`.
///
/// A machine that has finished may be sent a copy of a leaf by one that has not. So every machine must finish a round before any
/// begins the one that wipes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    pub id: u64,
    /// Their records have been deleted.
    pub keys: Vec<Fences>,
    /// What each group had applied after that, in ascending order.
    pub applied: Vec<(GroupId, Index)>,
    /// Whether it also clears the free space of the machine's files.
    pub wipes: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PurgeProgress {
    /// It has the rest of a sentence about the machine, which says for what.
    Waiting(String),
    /// Each of the `leftovers` is such a sentence about data that the machine has set aside, and has not purged.
    Done { leftovers: Vec<String> },
}
