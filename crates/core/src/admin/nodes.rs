//! What a machine reports about the tree's nodes, for `check`.

use std::hash::Hasher;

use rightlink_tree::{Fact, Fences, Key, Link, Records, Version};
use serde::{Deserialize, Serialize};

use crate::Index;
use crate::base::extension::extension;

/// The primary copy of a node, as one replica has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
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
    #[serde(skip)]
    pub ext: NodeReportExt,
}

extension! {
    #[derive(Eq)]
    pub struct NodeReportExt for NodeReport {
        /// The leaves of a segment beyond its first. It is an estimate unless the segment could be read.
        1 => pub further_leaves: u64,
        /// See [`has_stray_entries`]. It is reported from format 11 on, which removes those that format 10 has made.
        2 => pub has_stray_entries: bool,
        /// See [`count_entries`]. It is reported from format 11 on.
        3 => pub entries: u64,
    }
}

/// Returns how many of a leaf's records are entries of the parcel index.
pub fn count_entries(records: &Records) -> u64 {
    records.within(&rightlink_wire::index_keys()).len() as u64
}

/// Whether an entry of the parcel index among these records points outside the default table.
pub fn has_stray_entries(records: &Records) -> bool {
    // An entry ends with the time and the depot, and a reserved key begins with eight bytes of 0xff.
    let is_stray = |position: &[u8; 12]| position[..4] == [0xff; 4] && position[8..] == [0xff; 4];
    records.within(&rightlink_wire::index_keys()).any(|entry| entry.key.last_chunk().is_some_and(is_stray))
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

impl ContentsReport {
    pub fn of_leaf(records: &Records) -> ContentsReport {
        let mut digest = xxhash_rust::xxh3::Xxh3Default::new();
        for record in records.iter() {
            for field in [record.key, record.value.unwrap_or_default()] {
                digest.write(&(field.len() as u32).to_le_bytes());
                digest.write(field);
            }
            // A record of format 7 keeps its digest, which `check` may compare with that of the last release.
            if record.revision != Default::default() {
                digest.write(&record.revision.0.to_le_bytes());
            }
        }
        let ends = records.iter().next().zip(records.iter().next_back());
        let keys = ends.map(|(first, last)| (first.key.into(), last.key.into()));
        ContentsReport::Leaf { records: records.len() as u64, digest: digest.finish(), keys }
    }
}

/// What a machine has found in a page of one replica's nodes on one level. It grows with runs, and hardly with nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The nodes that the group serves, in key order.
    pub stretches: Vec<Stretch>,
    /// What those nodes say of their children.
    pub children: Vec<FactSum>,
    /// The keys of the nodes that are flawed, unreadable or leaving, or have news to tell.
    pub irregular: Vec<Fences>,
}

/// Neighbouring nodes of one run, each of which is rightly linked to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub facts: FactSum,
    /// The version of the first node, and the right link of the last.
    pub first_version: Version,
    pub right: Option<Link>,
    /// The sum of the hashes of the nodes' reports.
    pub digest: u64,
    pub counts: NodeCounts,
}

/// Neighbouring facts of one run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FactSum {
    pub run: Fact,
    /// A checksum of each key's version and home. It is the same into however many pieces a fact is cut.
    pub sum: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct NodeCounts {
    pub nodes: u64,
    pub empty_leaves: u64,
    pub records: u64,
    /// The children of the widest node.
    pub most_children: u64,
    /// The segments that have several leaves, and those leaves. They are among the `nodes`, and the segments are not.
    pub segments: u64,
    pub sealed_leaves: u64,
    #[serde(skip)]
    pub ext: NodeCountsExt,
}

extension! {
    #[derive(Copy, Eq)]
    pub struct NodeCountsExt for NodeCounts {
        /// Those of the `records` that are entries of the parcel index.
        1 => pub entries: u64,
    }
}

/// One machine's copy of the interior nodes of one level, inside some fences. Their children are given as runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    pub fences: Fences,
    pub children: Vec<Fact>,
}
