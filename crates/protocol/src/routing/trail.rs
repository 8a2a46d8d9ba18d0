//! Rule 4: which fact a search follows next.
//!
//! A search starts from the lowest fact that this machine's copies hold about its key. When that turns out
//! to be stale, it follows a newer fact about the key, or a right link further right than any before.
//! Failing both, it goes up one level. Each of those makes progress that cannot be undone, so a search never
//! loops, and it does not start again at the root.
//!
//! A right link crosses one extent, and a stale fact may be thousands of extents away from its key. So a search follows
//! one link on trust. If that is not enough, it asks the parent before it walks on.

use rightlink_tree::{Fact, Header, Key, Level, Version};

use crate::roster::FIRST_GROUP;

/// What one search has tried.
#[derive(Default)]
pub struct Trail {
    /// For each level, the newest version that has led nowhere.
    spent: Vec<Version>,
    right_link: Option<Fact>,
    furthest_right: Option<Key>,
    has_followed_link: bool,
    /// The levels on which a node has told what it knows of the key.
    has_answered: Vec<Level>,
}

impl Trail {
    /// The next lead towards a node on `level`. `known` gives each level's newest fact about the key, and `is_reachable`
    /// says whether a fact's group can be asked without waiting.
    pub fn lead(
        &self,
        level: Level,
        root: Level,
        known: impl Fn(Level) -> Option<Fact>,
        mut is_reachable: impl FnMut(&Fact) -> bool,
    ) -> Option<Fact> {
        let unspent = |level| known(level).filter(|fact| self.is_unspent(fact));
        let mut by_link = |level: Level| {
            let link = self.right_link.as_ref().filter(|link| link.level == level)?;
            // The parent is a short cut, and the search must not wait for it (Rule 5).
            let above = (level.0 + 1..=root.0).map(Level);
            let above =
                above.take_while(|level| self.has_followed_link && !self.has_answered.contains(level));
            Some(above.filter_map(unspent).next().filter(&mut is_reachable).unwrap_or_else(|| link.clone()))
        };
        let mut levels = (level.0..=root.0.max(level.0)).map(Level);
        levels.find_map(|level| unspent(level).or_else(|| by_link(level))).or_else(|| {
            // Every tree began as one leaf in the first group. That is all that a machine without copies knows.
            let first_leaf = Header::root(Level::LEAF).fact(FIRST_GROUP);
            (level == Level::LEAF && self.is_unspent(&first_leaf)).then_some(first_leaf)
        })
    }

    fn is_unspent(&self, fact: &Fact) -> bool {
        self.spent.get(fact.level.index()).is_none_or(|&spent| fact.version > spent)
    }

    /// Whether `lead` is the right link that was last offered.
    pub fn is_link(&self, lead: &Fact) -> bool {
        self.right_link.as_ref() == Some(lead)
    }

    /// The node that `lead` names is no longer there, or has told all that it knows.
    pub fn spend(&mut self, lead: &Fact) {
        if self.right_link.take_if(|link| link == lead).is_some() {
            // A link speaks of keys to the left of the one that is sought, so its version says nothing here.
            return self.has_followed_link = true;
        }
        let level = lead.level.index();
        self.spent.resize(self.spent.len().max(level + 1), Version::default());
        self.spent[level] = self.spent[level].max(lead.version);
    }

    /// The node above the key on this level has named its child. Its own parent could only lead back to it.
    pub fn note_answer(&mut self, level: Level) {
        self.has_answered.push(level);
    }

    pub fn move_right(&mut self, link: Fact) {
        if self.furthest_right.as_ref().is_none_or(|furthest| *furthest < link.fences.low) {
            self.furthest_right = Some(link.fences.low.clone());
            self.right_link = Some(link);
        }
    }

    /// If the newest lead on some level was a forwarding fact, its node has probably not arrived yet. This makes that
    /// lead worth following again, and says whether there was one.
    pub fn await_arrival(&mut self) -> bool {
        let in_transit = self.spent.iter_mut().filter(|spent| spent.is_in_transit());
        in_transit.map(|spent| spent.0 -= 1).count() > 0
    }
}
