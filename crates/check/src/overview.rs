//! Joins the summaries of all replicas, and says which keys they leave in doubt.
//!
//! Nothing is found here. A stretch passes if every replica has the same digest for it, it meets its neighbours and links
//! to the next, its parents have the same checksum of its facts, and no copy is ahead of it. All else is a doubt, be it
//! damage or only a write, a split or a move between two readings.

use std::collections::BTreeSet;

use rightlink_core::MachineId;
use rightlink_core::admin::{CopyReport, FactSum, Stretch, Summary};
use rightlink_tree::{Fact, Fences, GroupId, High, Key, Level, RangeSet, RunMap};

use crate::evidence::{numbered, tiles};
use crate::summary::links_to;
use crate::tally::{Part, Reading};
use crate::{Copies, Report, Tally};

pub struct Overview {
    levels: Vec<LevelView>,
    report: Report,
}

#[derive(Default)]
struct LevelView {
    /// As each group's best replica has them.
    stretches: Vec<Stretch>,
    /// What the level above says of this one.
    known_to_parents: Vec<FactSum>,
    /// Keys that must be read node by node, each with a group that has nodes there.
    suspects: Vec<(Fences, GroupId)>,
    /// The runs in machines' copies that differ from the stretches, and are not older.
    suspect_copies: Vec<(MachineId, Fact)>,
}

/// Keys of one level that must be read, and given to [`verify_slice`](crate::verify_slice).
#[derive(Clone, Debug)]
pub struct Doubt {
    pub level: Level,
    pub keys: Fences,
    /// The groups in which any replica had nodes here, their right neighbour or their parents. All may have moved since.
    pub groups: BTreeSet<GroupId>,
    /// The parts of machines' copies that belong in the evidence.
    pub copies: Vec<Copies>,
}

impl Overview {
    /// Begins the overview of a tree whose root is on `top`.
    pub fn new(top: Level) -> Overview {
        Overview { levels: (0..=top.0).map(|_| LevelView::default()).collect(), report: Report::default() }
    }

    /// Takes the summary of the replica that speaks for a group, and those of its other replicas over the same keys.
    pub fn add(&mut self, group: GroupId, level: Level, best: Summary, others: &[Summary]) {
        fn digests(summary: &Summary) -> impl Iterator<Item = (&Fences, u64)> {
            summary.stretches.iter().map(|stretch| (&stretch.facts.run.fences, stretch.digest))
        }
        let view = &mut self.levels[level.index()];
        let differing = others.iter().flat_map(|other| differences(digests(&best), digests(other)));
        let irregular = others.iter().chain([&best]).flat_map(|summary| summary.irregular.iter().cloned());
        view.suspects.extend(differing.chain(irregular).map(|keys| (keys, group)));
        view.stretches.extend(best.stretches);
        if let Some(below) = level.below() {
            self.levels[below.index()].known_to_parents.extend(best.children);
        }
    }

    /// Returns the runs that every machine's copies should have for one level. All summaries must have been added.
    pub fn runs(&mut self, level: Level) -> RunMap {
        let view = &mut self.levels[level.index()];
        view.sort();
        let mut runs = RunMap::new(level);
        for chunk in view.stretches.chunks(1024) {
            runs.merge_all(&chunk.iter().map(|stretch| stretch.facts.run.clone()).collect::<Vec<_>>());
        }
        runs
    }

    /// Takes a part of a machine's copy of the [`runs`](Overview::runs) on `level`. One that has their digest may be left out.
    pub fn add_copy(&mut self, machine: MachineId, level: Level, copy: &CopyReport, runs: &RunMap) {
        let view = &mut self.levels[level.index()];
        let mut is_stale = !tiles(copy.children.iter().map(|entry| &entry.fences), &copy.fences);
        for entry in &copy.children {
            for run in runs.within(&entry.fences).filter(|run| run.link() != entry.link().of_run()) {
                if run.version > entry.version.of_run() {
                    is_stale = true;
                } else {
                    view.suspect_copies.push((machine, entry.about(run.fences.clone())));
                    view.suspects.push((run.fences, run.group));
                }
            }
        }
        if is_stale {
            self.report.stale.insert((machine, Some(level)));
        }
    }

    /// Returns the tally of the keys that have passed, and the doubts. Together they tile every level.
    pub fn finish(mut self) -> (Tally, Vec<Doubt>) {
        self.levels.iter_mut().for_each(LevelView::sort);
        let is_top = |level: Level| level.above().index() == self.levels.len();
        let levels = numbered(&self.levels).map(|(level, view)| view.sift(is_top(level))).collect();
        let (tally, mut doubts) = (Tally { common: self.report, levels }, Vec::new());
        for ((level, view), parts) in numbered(&self.levels).zip(&tally.levels) {
            let (first, awaited) =
                (doubts.len(), parts.iter().filter(|it| matches!(it.reading, Reading::Awaited)));
            doubts.extend(awaited.map(|part| tally.doubt(level, &part.keys)));
            view.furnish(&mut doubts[first..]);
        }
        (tally, doubts)
    }
}

impl LevelView {
    fn sort(&mut self) {
        self.stretches.sort_by(|a, b| a.facts.run.fences.low.cmp(&b.facts.run.fences.low));
    }

    /// Passes the parts that nothing puts in doubt. The top level is always read.
    fn sift(&self, is_top: bool) -> Vec<Part> {
        let suspected = self.suspected();
        let sift = |(keys, stretches): (Fences, &[Stretch])| {
            let reading = match stretches {
                [only] if !is_top && suspected.overlapping(&keys).next().is_none() => {
                    Reading::Passed(only.counts)
                }
                _ => Reading::Awaited,
            };
            Part { keys, groups: stretches.iter().map(|stretch| stretch.facts.run.group).collect(), reading }
        };
        self.parts().into_iter().map(sift).collect()
    }

    /// Returns the keys at which replicas, links, parents or copies do not fit.
    fn suspected(&self) -> RangeSet {
        fn sum(facts: &FactSum) -> (&Fences, u64) {
            (&facts.run.fences, facts.sum)
        }
        let mut suspected = RangeSet::default();
        self.suspects.iter().for_each(|(keys, _)| suspected.insert(keys));
        let own = self.stretches.iter().map(|stretch| sum(&stretch.facts));
        differences(own, self.known_to_parents.iter().map(sum))
            .iter()
            .for_each(|keys| suspected.insert(keys));
        for (place, stretch) in self.stretches.iter().enumerate() {
            let fences = &stretch.facts.run.fences;
            let leads_to = |next: &Stretch| {
                let first = Fact { version: next.first_version, ..next.facts.run.clone() };
                fences.high.is(&first.fences.low) && links_to(stretch, &first)
            };
            if fences.high != High::End && !self.stretches.get(place + 1).is_some_and(leads_to) {
                suspected.insert(fences);
            }
        }
        suspected
    }

    /// Tiles the keys with parts, each of which has one stretch, or none, or several that overlap.
    fn parts(&self) -> Vec<(Fences, &[Stretch])> {
        let (mut parts, mut from) = (Vec::new(), Some(Key::first()));
        for (keys, stretches) in clusters(&self.stretches, |stretch| &stretch.facts.run.fences) {
            let gap = from.map(|low| Fences { low, high: High::Key(keys.low.clone()) });
            parts.extend(gap.filter(|gap| !gap.is_empty()).map(|gap| (gap, &[][..])));
            from = keys.high.key().cloned();
            parts.push((keys, stretches));
        }
        parts.extend(from.map(|low| (Fences { low, high: High::End }, &[][..])));
        parts
    }

    /// Gives each of this level's doubts the suspect groups and copies that overlap it.
    fn furnish(&self, doubts: &mut [Doubt]) {
        for (keys, group) in &self.suspects {
            let places = overlapping(doubts, keys, |doubt| &doubt.keys);
            doubts[places].iter_mut().for_each(|doubt| _ = doubt.groups.insert(*group));
        }
        for (machine, entry) in &self.suspect_copies {
            let copies = vec![CopyReport { fences: entry.fences.clone(), children: vec![entry.clone()] }];
            let (places, copy) = (
                overlapping(doubts, &entry.fences, |doubt| &doubt.keys),
                Copies { machine: *machine, copies },
            );
            doubts[places].iter_mut().for_each(|doubt| doubt.copies.push(copy.clone()));
        }
    }
}

/// Returns the places of the items that overlap `keys`. The items must be disjoint and in key order.
pub(crate) fn overlapping<T>(
    items: &[T],
    keys: &Fences,
    fences: impl Fn(&T) -> &Fences,
) -> std::ops::Range<usize> {
    let start = items.partition_point(|item| !fences(item).high.is_above(&keys.low));
    start..start + items[start..].partition_point(|item| keys.high.is_above(&fences(item).low))
}

/// Groups items that overlap, directly or through others. They must be in the order of their low keys.
fn clusters<T>(mut items: &[T], fences: impl Fn(&T) -> &Fences) -> impl Iterator<Item = (Fences, &[T])> {
    std::iter::from_fn(move || {
        let (mut keys, mut count) = (fences(items.first()?).clone(), 1);
        while let Some(next) = items.get(count).map(&fences).filter(|next| keys.high.is_above(&next.low)) {
            (keys.high, count) = (keys.high.max(next.high.clone()), count + 1);
        }
        Some((keys, items.split_off(..count)?))
    })
}

/// Returns the keys over which two lists of additive digests have different sums. They need not be cut at the same keys.
fn differences<'a>(
    ours: impl Iterator<Item = (&'a Fences, u64)>,
    theirs: impl Iterator<Item = (&'a Fences, u64)>,
) -> Vec<Fences> {
    let mut terms: Vec<_> = ours.chain(theirs.map(|(keys, digest)| (keys, digest.wrapping_neg()))).collect();
    terms.retain(|(keys, _)| !keys.is_empty());
    terms.sort_by(|(a, _), (b, _)| a.low.cmp(&b.low));
    let differs =
        |terms: &[(&Fences, u64)]| terms.iter().fold(0, |sum, &(_, term)| term.wrapping_add(sum)) != 0;
    clusters(&terms, |&(keys, _)| keys).filter(|(_, terms)| differs(terms)).map(|(keys, _)| keys).collect()
}
