//! What every node has, whatever its level, and the half-split that divides it.

use serde::{Deserialize, Serialize};

use crate::{Fact, Fences, GroupId, High, Key, Level, Link, Version};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Header {
    pub level: Level,
    pub fences: Fences,
    pub version: Version,
    /// Only the last node of a level has none.
    pub right: Option<Link>,
    pub is_root: bool,
}

impl Header {
    /// The header of a new root. The first of all is a leaf.
    pub fn root(level: Level) -> Header {
        Header { level, fences: Fences::all(), version: Version(1), right: None, is_root: true }
    }

    pub fn fact(&self, home: GroupId) -> Fact {
        Fact { level: self.level, fences: self.fences.clone(), version: self.version, group: home }
    }

    /// The headers of the parts, from left to right. `cuts` must ascend strictly between the fences.
    ///
    /// Each part links to the next and the last keeps the old link, so every key can be reached from
    /// wherever the whole node could, before any parent hears of the split.
    pub fn half_split(&self, cuts: &[Key], home: GroupId) -> Vec<Header> {
        let version = self.version.next();
        let part = |low: &Key, high, right| {
            let fences = Fences { low: low.clone(), high };
            assert!(!fences.is_empty(), "a cut lies outside the fences");
            Header { level: self.level, fences, version, right, is_root: false }
        };
        let mut parts = Vec::with_capacity(cuts.len() + 1);
        let mut low = &self.fences.low;
        for cut in cuts {
            parts.push(part(low, High::Key(cut.clone()), Some(Link { version, group: home })));
            low = cut;
        }
        parts.push(part(low, self.fences.high.clone(), self.right));
        parts
    }
}
