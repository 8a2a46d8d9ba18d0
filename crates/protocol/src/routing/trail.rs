//! Rule 4: which fact a search follows next.
//!
//! A search starts from the lowest fact that this machine's copies hold about its key. When that turns out
//! to be stale, it follows a newer fact about the key, or a right link further right than any before.
//! Failing both, it goes up one level. Each of those makes progress that cannot be undone, so a search never
//! loops, and it does not start again at the root.

use rightlink_tree::{Fact, Key, Level, Version};

#[derive(Default)]
pub struct Trail {
    /// For each level, the newest version that has led nowhere.
    spent: Vec<Version>,
    right_link: Option<Fact>,
    furthest_right: Option<Key>,
}

impl Trail {
    /// The next lead towards a node on `level`. `known` gives each level's newest fact about the key.
    pub fn lead(&self, level: Level, root: Level, known: impl Fn(Level) -> Option<Fact>) -> Option<Fact> {
        let unspent = |level: Level| {
            known(level)
                .filter(|fact| self.spent.get(level.index()).is_none_or(|&spent| fact.version > spent))
        };
        (level.0..=root.0.max(level.0)).map(Level).find_map(|level| {
            unspent(level).or_else(|| self.right_link.clone().filter(|link| link.level == level))
        })
    }

    /// The node that `lead` names is no longer there, or has told all that it knows.
    pub fn spend(&mut self, lead: &Fact) {
        if self.right_link.take_if(|link| link == lead).is_some() {
            // A link speaks of keys to the left of the one that is sought, so its version says nothing here.
            return;
        }
        let level = lead.level.index();
        self.spent.resize(self.spent.len().max(level + 1), Version::default());
        self.spent[level] = self.spent[level].max(lead.version);
    }

    pub fn move_right(&mut self, link: Fact) {
        if self.furthest_right.as_ref().is_none_or(|furthest| *furthest < link.fences.low) {
            self.furthest_right = Some(link.fences.low.clone());
            self.right_link = Some(link);
        }
    }
}
