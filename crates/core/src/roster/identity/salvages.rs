//! Which records a recovery has salvaged and nobody has written since, and how old they are.
//!
//! A recovery gives each record a new revision. Without this list, a merge could not tell whether its backup is newer.

use std::cmp::Reverse;

use rightlink_tree::{Fences, Revision};
use serde::{Deserialize, Serialize};

use crate::base::codec;
use crate::roster::Roster;

/// Every amendment of the roster carries the list. It holds some 300 with usual keys.
const MAX_BYTES: usize = 16 << 10;

/// The leaves that a successor has adopted in one log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvaged {
    pub keys: Fences,
    /// The greatest revision that the survivor had among these keys.
    pub newest: Revision,
    /// Every later write of these keys has a greater revision than this.
    pub adopted_by: Revision,
}

/// The most recently written are first, and are kept. It is their records that a lost write is likeliest to have replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvages(pub(super) Vec<Salvaged>);

impl Salvages {
    pub fn extend(&mut self, more: impl IntoIterator<Item = Salvaged>) {
        self.0.extend(more);
        self.0.sort_by_key(|salvaged| Reverse((salvaged.newest, salvaged.adopted_by)));
        self.0.dedup();
        let mut bytes = 0;
        self.0.retain(|salvaged| {
            bytes += codec::encoded_len(salvaged);
            bytes <= MAX_BYTES
        });
    }
}

impl Roster {
    /// Returns the revision up to which a record of `key` is known to be a salvaged one that was written before `since`.
    pub fn salvaged_before(&self, key: &[u8], since: Revision) -> Option<Revision> {
        let is_older = |salvaged: &&Salvaged| {
            salvaged.newest.max(Revision::OF_FORMAT_7) < since && salvaged.keys.contains(key)
        };
        self.ext.salvages.0.iter().filter(is_older).map(|salvaged| salvaged.adopted_by).max()
    }
}
