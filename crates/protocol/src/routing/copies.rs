//! This machine's copies of the interior nodes: all of them, in the form of runs.
//!
//! An interior node consists of facts about its children. A search needs only their homes, so the copies of one level's
//! nodes are a [`RunMap`] of the level below. With the copy of level 1, which is the runs of leaves, the machine names
//! the home of any key in one step. The higher levels are for when that fact is stale or missing.
//!
//! A copy is not kept as a node, with fences of its own. So an update can never fall between a copy and a sibling that
//! it has not heard of, and the split of an interior node is no news to the copies either.

use rightlink_tree::{Fact, Fences, Level, Point, RunMap};

use crate::base::codec;
use crate::roster::Roster;

/// A page of runs has at most this many, however short their keys are. That bounds the step which merges them.
const RUNS_PER_PAGE: usize = 1024;

/// The runs of each level, from the leaves up to the highest of which this machine has heard.
pub struct Copies {
    levels: Vec<RunMap>,
}

impl Default for Copies {
    fn default() -> Copies {
        Copies { levels: vec![RunMap::new(Level::LEAF)] }
    }
}

impl Copies {
    pub fn root_level(&self) -> Level {
        Level(self.levels.len() as u8 - 1)
    }

    /// The runs of the nodes on `level`, if this machine has heard of that level.
    pub fn level(&self, level: Level) -> Option<&RunMap> {
        self.levels.get(level.index())
    }

    /// Returns whether the fact was news.
    pub fn merge(&mut self, fact: &Fact) -> bool {
        self.level_mut(fact.level).merge(fact)
    }

    /// Merges facts that are in key order on each level.
    pub fn merge_all(&mut self, facts: &[Fact]) {
        for facts in facts.chunk_by(|left, right| left.level == right.level) {
            self.level_mut(facts[0].level).merge_all(facts);
        }
    }

    fn level_mut(&mut self, level: Level) -> &mut RunMap {
        while self.root_level() < level {
            self.levels.push(RunMap::new(self.root_level().above()));
        }
        &mut self.levels[level.index()]
    }

    pub fn covering(&self, level: Level, point: Point<'_>) -> Option<Fact> {
        self.level(level)?.covering(point)
    }

    /// The runs of interior nodes that lie above `point`, from the root down.
    pub fn descend(&self, point: Point<'_>) -> impl Iterator<Item = Fact> {
        self.levels[1..].iter().rev().filter_map(move |level| level.covering(point))
    }

    /// The first of the runs inside `fences`, up to the one with which they fill `bytes`, and the keys that are left.
    pub fn page(&self, level: Level, fences: &Fences, bytes: usize) -> (Vec<Fact>, Option<Fences>) {
        let mut all = self.level(level).into_iter().flat_map(|runs| runs.within(fences));
        let (mut page, mut filled) = (Vec::new(), 0);
        while let Some(run) = all.next().inspect(|run| filled += codec::encoded_len(run)) {
            let rest = run.fences.high.key().and_then(|low| fences.intersect(&Fences::new(low, None)));
            page.push(run);
            if filled >= bytes || page.len() == RUNS_PER_PAGE {
                return (page, rest);
            }
        }
        (page, None)
    }

    /// One summary of all the copies.
    pub fn digest(&self) -> u64 {
        // In a small tree, the two top levels can look just as they did before the root split.
        let height = u64::from(self.root_level().0);
        self.levels.iter().fold(height, |digest, runs| digest.rotate_left(17) ^ runs.digest(&Fences::all()))
    }

    /// Whether every key has a run on every level.
    pub fn is_complete(&self) -> bool {
        self.levels.iter().all(RunMap::is_complete)
    }

    /// How many runs there are on all levels together.
    pub fn runs(&self) -> usize {
        self.levels.iter().map(RunMap::runs).sum()
    }

    /// Whether the fact would add a level that may exist no more. A member of a lost group may return with a root
    /// that nobody else had heard of, above the one that the recovery built. No newer fact would ever replace it.
    pub fn is_of_lost_level(&self, fact: &Fact, roster: &Roster) -> bool {
        fact.level > self.root_level() && roster.has_removed_group(fact.group)
    }

    /// Drops such levels, on the machine that knew of them. Until a recovery is over they tell it how high to build.
    pub fn drop_lost_levels(&mut self, roster: &Roster) {
        let is_lost =
            |runs: &mut RunMap| runs.within(&Fences::all()).all(|run| roster.has_removed_group(run.group));
        while self.levels.len() > 1 && roster.recovery().is_none() && self.levels.pop_if(is_lost).is_some() {}
    }
}
