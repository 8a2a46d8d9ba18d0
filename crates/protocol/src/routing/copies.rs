//! This machine's copies of interior nodes.
//!
//! Facts are kept in one map for each level. The copy of a node is the stretch of the map below it that
//! lies between its fences. So a copy splits the moment that it learns of its parts, and an update can never
//! fall between a copy and a sibling that it has not heard of.
//!
//! The root and all nodes above level 1 are copied to every machine: their facts are called *wide*. A
//! level-1 node is copied to the machines that keep routing through it.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{Fact, FactMap, Fences, Header, High, Key, Level, Point};

use crate::Time;
use crate::admin::CopyReport;
use crate::roster::{FIRST_GROUP, Roster};

const PARENTS_OF_LEAVES: Level = Level(1);
/// A level-1 node is copied once this many searches have gone through it, and kept until none has for a while.
const USES_TO_HOLD: u32 = 3;
const UNUSED: Duration = Duration::from_secs(60);
const MAX_HELD: usize = 128;
const MAX_WATCHED: usize = 4096;
const MAX_LEAF_FACTS: usize = 100_000;

pub struct Copies {
    levels: Vec<FactMap>,
    /// The level-1 nodes that searches have gone through, by low key.
    used: BTreeMap<Key, Usage>,
    held: usize,
}

struct Usage {
    count: u32,
    last: Time,
}

impl Default for Copies {
    fn default() -> Copies {
        let first_leaf = [Header::root(Level::LEAF).fact(FIRST_GROUP)].into_iter().collect();
        Copies { levels: vec![first_leaf], used: BTreeMap::new(), held: 0 }
    }
}

impl Copies {
    pub fn root_level(&self) -> Level {
        Level(self.levels.len() as u8 - 1)
    }

    /// Whether every machine should have the facts about nodes on this level.
    pub fn is_wide(&self, level: Level) -> bool {
        level > Level::LEAF || self.root_level() == PARENTS_OF_LEAVES
    }

    /// Returns whether the fact was news.
    pub fn merge(&mut self, fact: &Fact) -> bool {
        if self.levels.len() <= fact.level.index() {
            self.levels.resize_with(fact.level.index() + 1, FactMap::default);
        }
        self.levels[fact.level.index()].merge(fact)
    }

    pub fn covering(&self, level: Level, point: Point<'_>) -> Option<&Fact> {
        self.levels.get(level.index())?.covering(point)
    }

    /// The interior nodes that a search for `point` passes, from the root down.
    pub fn descend(&self, point: Point<'_>) -> impl Iterator<Item = &Fact> {
        self.levels[1..].iter().rev().filter_map(move |level| level.covering(point))
    }

    pub fn within(&self, level: Level, fences: &Fences) -> Vec<Fact> {
        self.levels.get(level.index()).map_or(Vec::new(), |facts| facts.within(fences).collect())
    }

    pub fn digest(&self, level: Level, fences: &Fences) -> u64 {
        self.levels.get(level.index()).unwrap_or(&FactMap::default()).digest(fences)
    }

    /// One summary of all the wide facts.
    pub fn wide_digest(&self) -> u64 {
        // In a small tree, the two top levels can look just as they did before the root split.
        let height = u64::from(self.root_level().0);
        self.wide_levels()
            .fold(height, |digest, level| digest.rotate_left(17) ^ self.digest(level, &Fences::all()))
    }

    pub fn wide_levels(&self) -> impl Iterator<Item = Level> {
        (0..=self.root_level().0).map(Level).filter(|&level| self.is_wide(level))
    }

    /// The wide facts, divided at the fences of their parents.
    pub fn wide_parts(&self) -> Vec<(Level, Fences)> {
        let mut parts = Vec::new();
        for level in self.wide_levels() {
            let parents = self.levels.get(level.above().index()).into_iter().flat_map(FactMap::iter);
            let mut low = Key::first();
            for cut in parents.map(|parent| &parent.fences.low).filter(|cut| !cut.is_empty()) {
                parts.push((
                    level,
                    Fences { low: std::mem::replace(&mut low, cut.clone()), high: High::Key(cut.clone()) },
                ));
            }
            parts.push((level, Fences { low, high: High::End }));
        }
        parts
    }

    /// Notes that a search went through the level-1 node over `point`. Returns its fact if that makes it
    /// worth copying.
    pub fn note_use(&mut self, point: Point<'_>, now: Time) -> Option<Fact> {
        let parent = self.levels.get(1)?.covering(point).filter(|_| !self.is_wide(Level::LEAF))?;
        let usage = self.used.entry(parent.fences.low.clone()).or_insert(Usage { count: 0, last: now });
        usage.last = now;
        if usage.count == USES_TO_HOLD || (usage.count + 1 == USES_TO_HOLD && self.held >= MAX_HELD) {
            return None;
        }
        usage.count += 1;
        self.held += usize::from(usage.count == USES_TO_HOLD);
        (usage.count == USES_TO_HOLD).then(|| parent.clone())
    }

    /// The level-1 nodes that are copied here because they are used.
    pub fn held(&self) -> impl Iterator<Item = &Fact> {
        let lows = self.used.iter().filter(|(_, usage)| usage.count == USES_TO_HOLD).map(|(low, _)| low);
        lows.filter_map(|low| {
            self.covering(PARENTS_OF_LEAVES, Point::At(low)).filter(|fact| fact.fences.low == *low)
        })
    }

    /// Whether the fact would add a level that may exist no more. A member of a lost group may return with a root
    /// that nobody else had heard of, above the one that the recovery built. No newer fact would ever replace it.
    pub fn is_of_lost_level(&self, fact: &Fact, roster: &Roster) -> bool {
        fact.level > self.root_level() && roster.has_removed_group(fact.group)
    }

    /// Drops such levels, on the machine that knew of them. Until a recovery is over they tell it how high to build.
    pub fn drop_lost_levels(&mut self, roster: &Roster) {
        let is_lost = |level: &mut FactMap| level.iter().all(|fact| roster.has_removed_group(fact.group));
        while self.levels.len() > 1 && roster.recovery().is_none() && self.levels.pop_if(is_lost).is_some() {}
    }

    /// Keeps the copies within their bounds.
    pub fn expire(&mut self, now: Time) {
        let crowded = self.used.len() > MAX_WATCHED;
        self.used.retain(|_, usage| now - usage.last < UNUSED && (usage.count == USES_TO_HOLD || !crowded));
        self.held = self.used.values().filter(|usage| usage.count == USES_TO_HOLD).count();
        if self.levels[0].len() > MAX_LEAF_FACTS {
            self.levels[0] = self.held().flat_map(|parent| self.levels[0].within(&parent.fences)).collect();
        }
    }

    /// The fences of the copies on one level, from left to right.
    pub fn fences_on(&self, level: Level) -> impl Iterator<Item = &Fences> {
        let wide = level.below().is_some_and(|below| self.is_wide(below));
        let all = self.levels.get(level.index()).filter(|_| wide).into_iter().flat_map(FactMap::iter);
        let held = self.held().filter(move |_| !wide && level == PARENTS_OF_LEAVES);
        all.chain(held).map(|fact| &fact.fences)
    }

    pub fn copy_of(&self, level: Level, fences: &Fences) -> CopyReport {
        let children = level.below().map_or(Vec::new(), |below| self.within(below, fences));
        CopyReport { fences: fences.clone(), children }
    }
}
