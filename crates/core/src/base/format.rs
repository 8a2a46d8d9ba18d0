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
}

impl Format {
    pub const OLDEST: Format = Format::V7;
    pub const NEWEST: Format = Format::V10;

    /// Returns the number by which greetings, files and operators know the format.
    pub const fn number(self) -> u32 {
        self as u32 + 7
    }

    /// Returns the format with this number, if this release knows it.
    pub fn numbered(number: u32) -> Option<Format> {
        [Format::V7, Format::V8, Format::V9, Format::V10].into_iter().find(|format| format.number() == number)
    }
}

const _: () = assert!(Format::OLDEST.number() == FORMAT.reads.oldest);
const _: () = assert!(Format::NEWEST.number() == FORMAT.reads.newest);

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.number().fmt(f)
    }
}
