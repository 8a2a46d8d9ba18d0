//! Facts: the only thing that one part of the tree ever tells another.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Fences, High};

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
///
/// From the highest bits to the lowest, it counts recoveries, moves, and the splits and merges since the last move. So
/// two nodes over one key whose versions differ only in the last count had the same home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
// A link then needs no padding, which saves every node eight bytes.
#[repr(C, packed(4))]
pub struct Version(pub u64);

impl Version {
    /// The bits above these count recoveries from a lost majority. Nobody knows which versions a lost group gave out,
    /// so the nodes that take the place of its own begin above them all.
    const CHANGE_BITS: u32 = 48;

    /// The bits above these count moves. A million splits with no move carry into that count, which does no harm: the
    /// node then seems to have moved to the home that it has.
    const RESHAPE_BITS: u32 = 20;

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

    /// The version of the forwarding fact with which a node of this version leaves its home. It arrives with the next.
    pub fn after_move(self) -> Version {
        Version((self.moves() + 1) << Version::RESHAPE_BITS)
    }

    /// Whether this is the version of a forwarding fact, which does not say that its nodes have arrived.
    pub fn is_in_transit(self) -> bool {
        self.moves() > 0 && self.reshapes() == 0
    }

    /// The version with the splits and merges since the node's arrival left out. It keeps the order of any two versions
    /// that name different homes.
    pub fn of_run(self) -> Version {
        Version(self.moves() << Version::RESHAPE_BITS | self.reshapes().min(1))
    }

    /// The count of moves, with that of recoveries above it. A merged node has the greater count of its two parts.
    pub fn moves(self) -> u64 {
        self.0 >> Version::RESHAPE_BITS
    }

    /// Whether a node of this version descends from one of the `earlier` by a move, with no recovery in between.
    pub fn has_moved_on_from(self, earlier: Version) -> bool {
        self.moves() > earlier.moves() && self.0 >> Version::CHANGE_BITS == earlier.0 >> Version::CHANGE_BITS
    }

    /// The count of splits and merges. The arrival counts as one.
    pub fn reshapes(self) -> u64 {
        self.0 & ((1 << Version::RESHAPE_BITS) - 1)
    }

    /// The version of a run as a small number, which [`Version::unpack_run`] turns back.
    pub(crate) fn pack_run(self) -> u64 {
        self.moves() << 1 | self.reshapes().min(1)
    }

    pub(crate) fn unpack_run(packed: u64) -> Version {
        Version((packed >> 1) << Version::RESHAPE_BITS | packed & 1)
    }
}

/// Shows the count of moves and that of splits and merges, as in `3.17`.
impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.moves(), self.reshapes())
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

    /// The same statement at the [version of its run](Version::of_run), which no split changes.
    pub fn as_run(&self) -> Fact {
        Fact { version: self.version.of_run(), ..self.clone() }
    }

    /// Widens this run by `neighbour`, if that adjoins it and belongs to the same run. Returns whether it did.
    pub fn extend_run(&mut self, neighbour: &Fact) -> bool {
        if (self.level, self.link()) != (neighbour.level, neighbour.link().of_run()) {
            return false;
        }
        match (&self.fences.high, &neighbour.fences.high) {
            (High::Key(end), _) if *end == neighbour.fences.low => {
                self.fences.high = neighbour.fences.high.clone()
            }
            (_, High::Key(end)) if *end == self.fences.low => self.fences.low = neighbour.fences.low.clone(),
            _ => return false,
        }
        true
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

impl Link {
    /// The same link at the [version of its run](Version::of_run).
    pub fn of_run(self) -> Link {
        Link { version: self.version.of_run(), ..self }
    }
}
