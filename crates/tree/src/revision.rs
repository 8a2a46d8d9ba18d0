//! The revisions of records, and what a leaf knows of them without being read.

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Names one write of a key. Each later write of that key has a greater one. Those of different keys say nothing of each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Revision(pub u64);

impl Revision {
    /// What is stored with a deletion, and with a record that was written in format 7.
    pub const NONE: Revision = Revision(0);
    /// What clients are shown for a record that was written in format 7. No write is given it.
    pub const OF_FORMAT_7: Revision = Revision(1);

    const STEP_OF_SALVAGE: u64 = 1024;

    /// Whether it is one of those that, from format 10 on, go only to what a recovery or a merge stores.
    #[inline]
    pub fn is_of_salvage(self) -> bool {
        self.0.is_multiple_of(Revision::STEP_OF_SALVAGE)
    }

    /// Returns the next revision that is [of a salvage](Revision::is_of_salvage).
    pub fn next_of_salvage(self) -> Revision {
        Revision(self.next().0.next_multiple_of(Revision::STEP_OF_SALVAGE))
    }

    /// Returns the next revision that is not.
    #[inline]
    pub fn next_of_write(self) -> Revision {
        if self.next().is_of_salvage() { self.next().next() } else { self.next() }
    }

    pub fn next(self) -> Revision {
        Revision(self.0 + 1)
    }
}

impl fmt::Display for Revision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for Revision {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Revision, &'static str> {
        let revision = text.parse().map(|number: NonZeroU64| Revision(number.get()));
        revision.map_err(|_| "a revision is a whole number above zero, as a lookup returns it")
    }
}

/// Bounds on the changes that the keys of a leaf have seen. Expiry does not count as a change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeafRevisions {
    /// No key here was written or removed with a greater revision.
    pub newest: Revision,
    /// No key here was removed with a greater revision.
    pub erased: Revision,
}

impl LeafRevisions {
    /// Returns the bounds that one put gives.
    pub fn of_put(revision: Revision) -> LeafRevisions {
        LeafRevisions { newest: revision, erased: Revision::NONE }
    }

    /// Returns the bounds that one change gives which may have removed records.
    pub fn of_erasure(revision: Revision) -> LeafRevisions {
        LeafRevisions { newest: revision, erased: revision }
    }

    /// Returns the least bounds that cover both.
    pub fn join(self, other: LeafRevisions) -> LeafRevisions {
        LeafRevisions { newest: self.newest.max(other.newest), erased: self.erased.max(other.erased) }
    }
}
