//! Adds up the parts of a tree that were read at different moments.
//!
//! A node counts in the part where it begins. If leaves are sealed or merged across the bound of two parts between their
//! readings, some records would count twice or not at all. The two then disagree on where the next node begins, and are read again.

use std::collections::BTreeSet;

use rightlink_core::admin::NodeCounts;
use rightlink_tree::{Fences, GroupId, High, Level};

use crate::evidence::numbered;
use crate::overview::overlapping;
use crate::{Doubt, Report, reach_of};

pub struct Tally {
    /// What belongs to no part.
    pub(crate) common: Report,
    /// The parts of each level tile the keys.
    pub(crate) levels: Vec<Vec<Part>>,
}

pub(crate) struct Part {
    pub keys: Fences,
    /// The groups whose summaries had nodes here.
    pub groups: Vec<GroupId>,
    pub reading: Reading,
}

pub(crate) enum Reading {
    Awaited,
    Passed(NodeCounts),
    Judged(Box<Report>),
}

impl Tally {
    /// Takes the report on a doubt, in place of any earlier reading of its keys.
    pub fn settle(&mut self, doubt: &Doubt, report: Report) {
        let parts = &mut self.levels[doubt.level.index()];
        let place = overlapping(parts, &doubt.keys, |part| &part.keys).start;
        parts[place].reading = Reading::Judged(Box::new(report));
    }

    /// Returns the parts that must be read again before the counts add up. There are none once a flaw has been found,
    /// since no later reading may take the place of that.
    pub fn misfits(&self) -> Vec<Doubt> {
        let mut reports = self.levels.iter().flatten().filter_map(Part::report);
        if reports.any(|report| !report.is_whole() || !report.damaged.is_empty()) {
            return Vec::new();
        }
        let mut doubts = Vec::new();
        for (level, parts) in numbered(&self.levels) {
            let misfits = parts.windows(2).filter(|pair| pair[0].overhangs()[1] != pair[1].overhangs()[0]);
            doubts.extend(misfits.flatten().map(|part| self.doubt(level, &part.keys)));
        }
        doubts.dedup_by(|a, b| (a.level, &a.keys) == (b.level, &b.keys));
        doubts
    }

    pub(crate) fn doubt(&self, level: Level, keys: &Fences) -> Doubt {
        let (levels, reach) = (self.levels.iter().skip(level.index()).take(2), reach_of(keys));
        let near = levels.flat_map(|parts| &parts[overlapping(parts, &reach, |part| &part.keys)]);
        let groups: BTreeSet<_> = near.flat_map(|part| &part.groups).copied().collect();
        Doubt { level, keys: keys.clone(), groups, copies: Vec::new() }
    }

    pub fn finish(self) -> Report {
        let mut total = self.common;
        for (level, parts) in (0..=u8::MAX).map(Level).zip(self.levels) {
            total.count(level, NodeCounts::default());
            for part in parts {
                match part.reading {
                    Reading::Awaited => {}
                    Reading::Passed(counts) => total.count(level, counts),
                    Reading::Judged(report) => total.add(*report),
                }
            }
        }
        total
    }
}

impl Part {
    fn report(&self) -> Option<&Report> {
        if let Reading::Judged(report) = &self.reading { Some(report) } else { None }
    }

    /// A stretch consists of whole nodes, so a part that has passed has none.
    fn overhangs(&self) -> &[Option<High>; 2] {
        self.report().map_or(&[None, None], |report| &report.overhangs)
    }
}
