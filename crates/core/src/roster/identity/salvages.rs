//! What the release `49cb1986` notes in the roster during a recovery. Nothing here reads it, but every machine must keep the same
//! roster until format 10 drops it.

use rightlink_tree::{Fences, GroupId, Revision};
use serde::{Deserialize, Serialize};

use crate::base::identity::history::Prefix;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Salvaged {
    keys: Fences,
    group: GroupId,
    log: Prefix,
    newest: Revision,
    revisions: Vec<(u64, u64)>,
}

/// See the [module](self).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvages(Vec<Salvaged>);
