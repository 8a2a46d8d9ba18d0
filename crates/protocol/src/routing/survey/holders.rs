//! Which group has reported each range.
//!
//! A cluster can have millions of ranges, and the surveyor's copies already name the homes of nearly all. So it notes only those
//! that they get wrong, and takes every other range to be where they say until its group disowns it.

use std::collections::BTreeMap;

use rightlink_tree::{Fact, Fences, GroupId, Level, Point, RunMap, Version};

use crate::routing::Copies;

/// A page of a report is merged in parts, so that it is never in memory twice.
const EXTENTS_A_MERGE: usize = 256;
/// Stands for nobody, since it holds no part of the tree.
const NOBODY: GroupId = GroupId(0);

#[derive(Default)]
pub struct Holders {
    /// The copies as they were when the survey began, with which this shares its blocks. A late fact could make the
    /// copies themselves wrong about a range that they had right when it was reported.
    copied: Levels,
    /// Of this survey and the earlier ones. Each page of a report counts as a move in the versions here, so the latest wins.
    noted: Levels,
    latest: Version,
    /// For each group, the versions of the first page of its latest report, and of its latest whole one. What was noted
    /// before that, and it has not reported again, it no longer holds.
    begun_at: BTreeMap<GroupId, Version>,
    valid_from: BTreeMap<GroupId, Version>,
}

/// Every key has a run on every level, if only one of `NOBODY`.
#[derive(Default)]
struct Levels(BTreeMap<Level, RunMap>);

impl Levels {
    fn on(&mut self, level: Level) -> &mut RunMap {
        self.0.entry(level).or_insert_with(|| without_gaps(level, RunMap::new(level)))
    }

    fn covering(&mut self, level: Level, point: Point<'_>) -> Option<Fact> {
        self.on(level).covering(point)
    }

    fn names_only(&mut self, group: GroupId, (level, fences): &(Level, Fences)) -> bool {
        self.on(*level).within(fences).all(|run| run.group == group)
    }
}

fn without_gaps(level: Level, mut runs: RunMap) -> RunMap {
    runs.merge(&Fact { level, fences: Fences::all(), version: Version(1), group: NOBODY });
    runs
}

impl Holders {
    /// Compares the reports from now on with these copies.
    pub fn begin_survey(&mut self, copies: &Copies) {
        let levels = (0..=copies.root_level().0).map(Level);
        let copy = |level| Some((level, without_gaps(level, copies.level(level)?.clone())));
        self.copied = Levels(levels.filter_map(copy).collect());
    }

    /// Returns the range around `point`, and the group that is taken to hold it. If that is the `disowner`, its next report decides.
    pub fn find(
        &mut self,
        level: Level,
        point: Point<'_>,
        disowner: Option<GroupId>,
    ) -> Option<(Fences, Option<GroupId>)> {
        let noted = self.noted.covering(level, point)?;
        if noted.group != NOBODY {
            let is_valid = self.valid_from.get(&noted.group).is_none_or(|&from| noted.version >= from);
            return Some((noted.fences, is_valid.then_some(noted.group)));
        }
        let Fact { fences, group, .. } = self.copied.covering(level, point)?.clip(&noted.fences)?;
        let has_reported = self.begun_at.contains_key(&group);
        if has_reported && disowner == Some(group) {
            self.note(group, &[(level, fences.clone())]);
        }
        Some((fences, has_reported.then_some(group)))
    }

    pub fn handle_page(&mut self, group: GroupId, mut extents: Vec<(Level, Fences)>, is_first: bool) {
        extents.retain(|extent| {
            !self.copied.names_only(group, extent) || !self.noted.names_only(NOBODY, extent)
        });
        self.note(group, &extents);
        if is_first {
            self.begun_at.insert(group, self.latest);
        }
    }

    pub fn end_report(&mut self, group: GroupId) {
        self.valid_from.extend(self.begun_at.get_key_value(&group));
    }

    /// Takes `group` for the holder of `extents`, at a version above all earlier ones.
    fn note(&mut self, group: GroupId, extents: &[(Level, Fences)]) {
        self.latest = self.latest.after_move().next();
        let version = self.latest;
        let by_level = extents.chunk_by(|(left, _), (right, _)| left == right);
        for extents in by_level.flat_map(|extents| extents.chunks(EXTENTS_A_MERGE)) {
            let fact = |(level, fences): (Level, Fences)| Fact { level, fences, version, group };
            let facts: Vec<Fact> = extents.iter().cloned().map(fact).collect();
            self.noted.on(facts[0].level).merge_all(&facts);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RANGES: u64 = 20_000;

    fn key(n: u64) -> Vec<u8> {
        [&(n as u32 / 2).to_be_bytes()[..], &(n * 1_000_003).to_be_bytes()].concat()
    }

    fn extent(n: u64) -> (Level, Fences) {
        (Level::LEAF, Fences::new(&key(n), Some(&key(n + 1))))
    }

    /// The ranges are dealt to five groups in turn.
    fn home(n: u64) -> Fact {
        Fact {
            level: Level::LEAF,
            fences: extent(n).1,
            version: Version(1),
            group: GroupId(1 + n as u32 % 5),
        }
    }

    fn true_copies() -> Copies {
        let mut copies = Copies::default();
        copies.merge_all(&Vec::from_iter((0..RANGES).map(home)));
        copies
    }

    fn report(holders: &mut Holders, group: u32, ranges: impl Iterator<Item = u64>) {
        holders.handle_page(GroupId(group), ranges.map(extent).collect(), true);
        holders.end_report(GroupId(group));
    }

    /// Every group but the fifth reports.
    fn surveyed(copies: &Copies) -> Holders {
        let mut holders = Holders::default();
        holders.begin_survey(copies);
        (1..5).for_each(|group| report(&mut holders, group, (u64::from(group) - 1..RANGES).step_by(5)));
        for n in 0..RANGES - 1 {
            assert_eq!(holder(&mut holders, n, None), Some(home(n).group.0).filter(|&group| group != 5));
        }
        holders
    }

    fn holder(holders: &mut Holders, n: u64, disowner: Option<u32>) -> Option<u32> {
        let (fences, holder) = holders.find(Level::LEAF, Point::At(&key(n)), disowner.map(GroupId)).unwrap();
        assert_eq!(fences, extent(n).1);
        holder.map(|group| group.0)
    }

    /// Bug 152.
    #[test]
    fn ranges_that_the_copies_have_right_are_not_kept_again() {
        assert_eq!(surveyed(&true_copies()).noted.on(Level::LEAF).runs(), 1);
    }

    #[test]
    fn a_range_takes_a_few_bytes_and_belongs_to_whoever_reported_it_last() {
        let mut holders = surveyed(&Copies::default());
        holders.handle_page(GroupId(1), vec![extent(3)], true);
        assert_eq!(holder(&mut holders, 3, None), Some(1));
        let bytes = holders.noted.on(Level::LEAF).bytes();
        assert!(bytes < 25 * RANGES as usize, "{bytes} bytes");
    }

    #[test]
    fn a_range_can_return_to_the_group_that_the_copies_name() {
        let mut holders = surveyed(&true_copies());
        for group in [1, 4] {
            report(&mut holders, group, 3..4);
            assert_eq!(holder(&mut holders, 3, None), Some(group));
        }
    }

    #[test]
    fn a_disowned_range_is_nobodys_unless_its_group_reports_it_again() {
        let mut holders = surveyed(&true_copies());
        assert_eq!([5, 10].map(|n| holder(&mut holders, n, Some(1))), [Some(1); 2]);
        report(&mut holders, 1, 10..11);
        assert_eq!([5, 10].map(|n| holder(&mut holders, n, Some(1))), [None, Some(1)]);
    }
}
