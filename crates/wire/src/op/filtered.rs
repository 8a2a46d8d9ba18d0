//! A scan that gives only some of the rows that it examines.

use serde::{Deserialize, Serialize};

use super::{Cost, Declaration, Scan, fits};

/// It is answered with a page. That ends where the largest plain one would, or sooner if the tests are much work or the matches
/// reach the scan's limits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filtered {
    pub scan: Scan,
    /// The tests that a record must pass, as users write them. The machine that serves the page reads them.
    pub tests: String,
    /// Each row then has an empty value.
    pub wants_only_keys: bool,
}

impl Filtered {
    pub const MAX_TEXT_BYTES: usize = 2048;

    #[inline(never)]
    pub(super) fn declaration(&self) -> Declaration<'_> {
        Declaration { name: "a filter", cost: Cost::Walk, format: 10, ..self.scan.declaration() }
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        fits("filter", self.tests.as_bytes(), Filtered::MAX_TEXT_BYTES)
    }
}
