//! What groups are asked for the sake of the [parcel index](crate::ops::index).

use bytes::Bytes;
use rightlink_tree::{GroupId, Key, Point, Revision};
use rightlink_wire::Scan;
use serde::{Deserialize, Serialize};

use crate::roster::IndexBuild;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum IndexAsk {
    /// Entries, of which the group of the first stores those that it can. Its answer says for each whether it did.
    Store(IndexBuild, Vec<Key>),
    /// One page of entries.
    Read(IndexBuild, Scan),
    /// Which scans of this parcel has the group yet to index? It is answered with a [`Backlog`].
    Backlog(GroupId, Bytes),
    /// Is this entry gone? If not, it is to be removed unless its record is there. It needs format 10.
    Sweep(Key),
}

/// What one group's records have that the index may lack.
#[derive(Debug, Serialize, Deserialize)]
pub struct Backlog {
    pub build: IndexBuild,
    /// The checksum of the keys that the group serves.
    pub coverage: u32,
    /// The keys of the parcel's recent scans.
    pub keys: Vec<Key>,
    /// Other records may lack their entries too. None of them was written before this time, in nanoseconds.
    /// Zero stands for an index that is being built, and one for a time that is not known.
    pub owes_since: Option<Revision>,
    /// See [`Gap::records_left`](rightlink_wire::Gap::records_left).
    pub records_left: u64,
    pub is_blocked: bool,
    pub has_lost_entries: bool,
}

impl IndexAsk {
    /// Returns where its leaf is, unless it is for a group.
    pub fn point(&self) -> Option<Point<'_>> {
        match self {
            IndexAsk::Store(_, entries) => entries.first().map(|entry| Point::At(entry)),
            IndexAsk::Read(_, scan) => Some(Point::At(&scan.from)),
            IndexAsk::Sweep(entry) => Some(Point::At(entry)),
            IndexAsk::Backlog(..) => None,
        }
    }
}
