//! What a merge of a backup asks of a group whose keys a recovery has rebuilt. All of it needs format 10.

use rightlink_tree::{Fences, Records, Revision};
use rightlink_wire::Lineage;
use serde::{Deserialize, Serialize};

use crate::TimeOfDay;

/// Which writes of a lost history some keys have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cutoff {
    /// They have every put and delete up to this revision.
    pub complete_to: Revision,
    /// They have none above this one. Of those in between they may have any, and also some that were never committed.
    pub newest: Revision,
    /// The line of history that those revisions are on. There is none until the keys have some of it.
    pub lineage: Option<Lineage>,
}

/// What a group knows of keys that a recovery has rebuilt. It says nothing of one that a client has written or deleted since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebuilt {
    pub cutoff: Cutoff,
    /// The lost history's revisions are below this one, and all since the recovery are above it.
    pub resumed_at: Revision,
    /// An earlier recovery may have lost writes below this revision, whatever the cutoff says.
    pub earlier_loss_below: Revision,
    /// No client has written the keys since the recovery and before this time.
    pub began: TimeOfDay,
}

/// Neighbouring keys of which a group knows the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergePage {
    pub keys: Fences,
    /// Without this the rest is empty.
    pub rebuilt: Option<Rebuilt>,
    /// The group's last revision.
    pub seen: Revision,
    pub records: Records,
    /// Clients have deleted these since the recovery.
    pub deleted: Vec<Fences>,
    /// Records may have gone from these for reasons that the group cannot give.
    pub unexplained: Vec<Fences>,
}

impl MergePage {
    /// Returns a page that says nothing of these keys.
    pub fn empty(keys: Fences) -> MergePage {
        let (deleted, unexplained) = Default::default();
        MergePage {
            keys,
            rebuilt: None,
            seen: Revision::NONE,
            records: Records::default(),
            deleted,
            unexplained,
        }
    }
}

/// A log entry that brings keys of one [page](MergePage) closer to the end of their lost history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mending {
    pub keys: Fences,
    /// Unless the group still knows just this of all the keys, nothing is changed.
    pub was: Rebuilt,
    pub cutoff: Cutoff,
    /// That of the page. The leader leaves out each change whose key has been written or deleted since.
    pub seen: Revision,
    pub changes: Records,
    /// The ranges that the deletes among them leave empty, for backups to hear of. The leader finds these.
    pub emptied: Vec<Fences>,
}
