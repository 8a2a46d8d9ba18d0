//! What a backup's files are called.

use std::fmt;
use std::str::FromStr;

pub const BEGUN: &str = "begun";
pub const MANIFEST: &str = "manifest";
/// Releases up to `ddb46317` began a backup under the name [`MANIFEST`], and `49cb1986` finished those under this one.
pub const FINISHED: &str = "finished";
pub const LATEST: &str = "latest";
pub const SHARES: &str = "shares";
/// The ending of a file that is still being written.
pub const PARTIAL: &str = ".partial";

/// Returns the name of the file which says that the prunes of this generation must not commit.
pub fn abandoned(generation: u64) -> String {
    format!("{generation:010}.abandoned")
}

/// Whether every backup may come to have a file of this name, or of the one that it is to get, although it is no file of the full copy.
pub fn takes_label(name: &str) -> bool {
    [".link", ".pruned", ".abandoned"].iter().any(|ending| intended(name).unwrap_or(name).ends_with(ending))
}

/// The name of a file of which a backup has many. Each has the number of the link for which it was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    /// The first, full backup counts as link 0.
    Part {
        link: u64,
        checksum: u128,
    },
    Link(u64),
    Base {
        link: u64,
        checksum: u128,
    },
    /// It names the base that follows the one with this number.
    Pruned(u64),
    /// A base as earlier releases wrote it. It holds as soon as it exists.
    OldBase(u64),
}

impl Name {
    pub fn link(self) -> u64 {
        let (Name::Part { link, .. }
        | Name::Link(link)
        | Name::Base { link, .. }
        | Name::Pruned(link)
        | Name::OldBase(link)) = self;
        link
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Name::Part { link: 0, checksum } => write!(f, "{checksum:032x}.part"),
            Name::Part { link, checksum } => write!(f, "{link:010}-{checksum:032x}.part"),
            Name::Link(link) => write!(f, "{link:010}.link"),
            Name::Base { link, checksum } => write!(f, "{link:010}-{checksum:032x}.base"),
            Name::Pruned(link) => write!(f, "{link:010}.pruned"),
            Name::OldBase(link) => write!(f, "{link:010}.base"),
        }
    }
}

impl FromStr for Name {
    type Err = ();

    fn from_str(text: &str) -> Result<Name, ()> {
        let parse = || {
            let (stem, ending) = text.split_once('.')?;
            let hex = |digits| u128::from_str_radix(digits, 16).ok();
            Some(match (ending, stem.split_once('-')) {
                ("link", None) => Name::Link(stem.parse().ok()?),
                ("pruned", None) => Name::Pruned(stem.parse().ok()?),
                ("base", None) => Name::OldBase(stem.parse().ok()?),
                ("base", Some((link, sum))) => Name::Base { link: link.parse().ok()?, checksum: hex(sum)? },
                (_, Some((link, sum))) => Name::Part { link: link.parse().ok()?, checksum: hex(sum)? },
                (_, None) => Name::Part { link: 0, checksum: hex(stem)? },
            })
        };
        parse().filter(|name| name.to_string() == text).ok_or(())
    }
}

/// Returns the name that a file was to get, if it was still being written.
pub fn intended(name: &str) -> Option<&str> {
    Some(name.strip_suffix(PARTIAL)?.rsplit_once('.')?.0)
}

#[test]
fn only_a_backups_own_names_are_recognised() {
    for name in [
        Name::Part { link: 0, checksum: 7 },
        Name::Part { link: 3, checksum: 7 },
        Name::Link(1),
        Name::Base { link: 2, checksum: 7 },
        Name::Pruned(0),
        Name::OldBase(2),
    ] {
        assert_eq!(name.to_string().parse(), Ok(name));
        assert_eq!(intended(&format!("{name}.a1B2c3.partial")), Some(&*name.to_string()));
    }
    for stranger in ["1.link", "cafe.part", "manifest", "0000000001.link.old", "thesis.partial"] {
        assert_eq!((stranger.parse::<Name>(), intended(stranger)), (Err(()), None));
    }
}
