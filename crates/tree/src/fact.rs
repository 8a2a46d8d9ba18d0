//! Facts: the only thing that one part of the tree ever tells another.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Fences;

/// A replica group: the home of some nodes of the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A node's height above the leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Level {
    pub const LEAF: Level = Level(0);

    pub fn above(self) -> Level {
        Level(self.0 + 1)
    }

    pub fn below(self) -> Option<Level> {
        self.0.checked_sub(1).map(Level)
    }

    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// For any one key on any one level, the version rises with each split, move and merge of the node that
/// covers it. Writing a record does not change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u64);

impl Version {
    /// The bits above these count recoveries from a lost majority. Nobody knows which versions a lost group gave out,
    /// so the nodes that take the place of its own begin above them all.
    const CHANGE_BITS: u32 = 48;

    /// The version of a node that the cluster's `recovery`th recovery has built.
    pub fn first_after_recovery(recovery: u16) -> Version {
        Version(u64::from(recovery) << Version::CHANGE_BITS | 1)
    }

    /// The version of a new root above a node of this version. A lost group may have had a root on that level too.
    pub fn of_new_root(self) -> Version {
        Version::first_after_recovery((self.0 >> Version::CHANGE_BITS) as u16)
    }

    pub fn next(self) -> Version {
        Version(self.0 + 1)
    }
}

/// "At `version`, the node on `level` that covered `fences` lived in `group`."
///
/// A fact speaks of the past, so it never becomes false. It is only superseded.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fact {
    pub level: Level,
    pub fences: Fences,
    pub version: Version,
    pub group: GroupId,
}

impl Fact {
    /// What this fact says about the keys inside `fences`.
    pub fn clip(&self, fences: &Fences) -> Option<Fact> {
        self.fences.intersect(fences).map(|fences| self.about(fences))
    }

    /// The same statement, about a part of its keys.
    pub fn about(&self, fences: Fences) -> Fact {
        Fact { level: self.level, fences, version: self.version, group: self.group }
    }

    /// The right link by which the left neighbour would point at this node.
    pub fn link(&self) -> Link {
        Link { version: self.version, group: self.group }
    }
}

/// A right link: a fact about the node that begins at the holder's high key. Newer links compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Link {
    pub version: Version,
    pub group: GroupId,
}
