//! Numbers that stay unique when the roster's own group is lost.
//!
//! The newest roster that survives such a loss may be older than one that some absent machine holds, and nobody
//! knows which editions, machines and groups were numbered in between. So the roster goes on in a new *era*: a
//! block of numbers above all that the last era could have used. A cluster that never loses the roster's group
//! stays in era 0.

use rightlink_tree::GroupId;

use super::{FIRST_EDITION, Roster};

const EDITIONS_PER_ERA: u64 = 1 << 40;
/// How many machines, and how many groups, one era can number.
const NUMBERS_PER_ERA: u32 = 1_000_000;

/// Whether the group holds the roster, or did in an earlier era. Such a group holds no part of the tree.
pub fn is_roster_group(group: GroupId) -> bool {
    group.0.is_multiple_of(NUMBERS_PER_ERA)
}

impl Roster {
    fn era(&self) -> u32 {
        (self.edition / EDITIONS_PER_ERA) as u32
    }

    /// The group whose log holds the roster. It has the first number of the era.
    pub fn home(&self) -> GroupId {
        GroupId(self.era() * NUMBERS_PER_ERA)
    }

    /// Whether this is the edition with which the roster's group begins.
    pub(crate) fn is_first_of_era(&self) -> bool {
        self.edition % EDITIONS_PER_ERA == FIRST_EDITION
    }
}
