//! What a release can speak and read. `docs/design/formats.md` has the rule by which these numbers change.

use std::fmt;

/// The versions of the client protocol that this release speaks.
pub const VERSIONS: Versions = Versions { oldest: 1, newest: 1 };

/// All that machines encode for each other, for operators' tools and for their disks.
///
/// `writes` is what a tool, a proxy or a machine without a cluster states. A member states the format of its directory.
pub const FORMAT: Format = Format { writes: 7, reads: Versions { oldest: 7, newest: 11 } };

/// The formats of the single files and records in a directory that this release accepts as a whole. Earlier builds of format 7
/// upgraded directories of format 6, and rewrote only what changed. Every index also has a header of format 6.
pub const FILE_FORMATS: Versions = Versions { oldest: 6, newest: FORMAT.reads.newest };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    pub oldest: u32,
    pub newest: u32,
}

/// A format cannot be agreed for each connection, as the client protocol is. What a leader encodes once is
/// passed on and stored as it is, so a whole cluster writes one format, which all its machines must read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    pub writes: u32,
    pub reads: Versions,
}

impl Versions {
    pub const fn contains(self, version: u32) -> bool {
        self.oldest <= version && version <= self.newest
    }

    /// The newest that both speak.
    pub fn agree(self, other: Versions) -> Option<u32> {
        Some(self.newest.min(other.newest))
            .filter(|&version| self.contains(version) && other.contains(version))
    }
}

impl Format {
    /// Whether each can read what the other writes.
    pub const fn suits(self, other: Format) -> bool {
        self.reads.contains(other.writes) && other.reads.contains(self.writes)
    }

    /// Fails unless the other side of a connection suits this one. Both sides may read the error.
    pub fn check(self, theirs: Option<Format>) -> Result<(), String> {
        let theirs = match theirs {
            Some(theirs) if self.suits(theirs) => return Ok(()),
            Some(theirs) => theirs.to_string(),
            None => "states no format".to_owned(),
        };
        Err(format!(
            "a release that {theirs} cannot work with one that {self}: upgrade one release at a time"
        ))
    }

    /// Says what an operator can do with a directory of the format `found`, which this release cannot read.
    pub const fn remedy_for(self, found: u32) -> &'static str {
        if found < self.reads.oldest {
            "Run the release that wrote it. To bring its data over, take a backup with that release \
             (`rightlink backup`), start this one on empty directories, and run `rightlink init` and \
             `rightlink restore`"
        } else {
            "Run the release that wrote it"
        }
    }
}

const _: () = assert!(FORMAT.suits(FORMAT));

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Versions { oldest, newest } if oldest == newest => write!(f, "{oldest}"),
            Versions { oldest, newest } => write!(f, "{oldest} to {newest}"),
        }
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "writes format {} and reads {}", self.writes, self.reads)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn versions(oldest: u32, newest: u32) -> Versions {
        Versions { oldest, newest }
    }

    #[test]
    fn the_newest_common_version_is_spoken() {
        assert_eq!(versions(1, 3).agree(versions(2, 5)), Some(3));
        assert_eq!(versions(1, 3).agree(versions(1, 1)), Some(1));
        assert_eq!(versions(1, 3).agree(versions(4, 5)), None);
        assert_eq!(versions(4, 5).agree(versions(1, 3)), None);
    }

    #[test]
    fn two_releases_work_together_until_the_newer_writes_its_own_format() {
        let before = Format { writes: 3, reads: versions(3, 3) };
        let learns = Format { writes: 3, reads: versions(3, 4) };
        let uses = Format { writes: 4, reads: versions(3, 4) };
        assert!(before.suits(learns) && learns.suits(before) && learns.suits(uses) && uses.suits(learns));
        assert!(!before.suits(uses) && !uses.suits(before));
    }
}
