//! The formats in which a cluster can be. `docs/design/formats.md` has the rules.

use std::fmt;

use rightlink_wire::FORMAT;
use serde::{Deserialize, Serialize};

/// Says what machines may send, log and store. Each format allows all that the ones before it do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Format {
    /// Whatever states no format is of this one.
    #[default]
    V7,
    V8,
    V9,
    V10,
    V11,
}

impl Format {
    /// The oldest whose bytes this release reads. A greeting or a file that needs no later format states this one.
    pub const OLDEST: Format = Format::V7;
    /// The oldest in which a cluster can run this release. Its disks may still hold the bytes and log entries of earlier ones.
    pub const OLDEST_SERVED: Format = Format::V9;
    pub const NEWEST: Format = Format::V11;

    /// Returns the number by which greetings, files and operators know the format.
    pub const fn number(self) -> u32 {
        self as u32 + 7
    }

    /// Returns the format with this number, if this release knows it.
    pub fn numbered(number: u32) -> Option<Format> {
        [Format::V7, Format::V8, Format::V9, Format::V10, Format::V11]
            .into_iter()
            .find(|format| format.number() == number)
    }

    /// Fails if a cluster of this format cannot run this release.
    pub fn check_served(self) -> Result<(), Unserved> {
        if self < Format::OLDEST_SERVED { Err(Unserved(self)) } else { Ok(()) }
    }
}

/// The format of a cluster that must be upgraded with an earlier release first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it is in format {0}, and this release needs format {oldest} or later. Nothing was changed. First run the release \
     49cb1986, which the packages hold as `rightlink-49cb1986`, on every machine, and `rightlink-49cb1986 upgrade finalize`.",
    oldest = Format::OLDEST_SERVED
)]
pub struct Unserved(pub Format);

const _: () = assert!(Format::OLDEST.number() == FORMAT.reads.oldest);
const _: () = assert!(Format::NEWEST.number() == FORMAT.reads.newest);

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.number().fmt(f)
    }
}
