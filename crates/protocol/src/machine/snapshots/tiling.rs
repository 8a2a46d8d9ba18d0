//! Asking groups until the keys of those that have answered tile a range.
//!
//! A *pass* asks each group once. The first passes compare checksums, which are small however many extents the groups have. A leaf
//! that is between two groups spoils one, and so does a dead group. Later passes have the groups list their ranges, and what is then
//! still missing beside a dead group is a gap.

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, RangeSet, shared_len};

use crate::message::snapshots::PinReport;
use crate::ops::records::pins::checksum;

const PASSES_BY_CHECKSUM: u16 = 3;
/// Each pause is so much longer than the last. The first are shorter than most handoffs.
const PAUSE: Duration = Duration::from_millis(4);
/// Beyond so many gaps, those are joined whose keys are most alike.
const MOST_GAPS: usize = 2048;

pub struct Tiling {
    keys: Fences,
    /// The groups that are down, and are not asked again.
    pub dead: BTreeSet<GroupId>,
    passes: u16,
    /// The checksum of what this pass has yet to hear of.
    missing_sum: u32,
    /// The keys that no list has had, once groups are asked for lists.
    missing: Option<RangeSet>,
    /// What was missing after the pass before.
    missing_before: Option<RangeSet>,
    /// Some group that is not dead has failed to answer in this pass.
    has_straggler: bool,
}

pub enum Verdict {
    /// All the keys have been answered for, but these.
    Done(Vec<Fences>),
    AskAgainAfter(Duration),
}

impl Tiling {
    /// Nobody need answer for the `gaps`.
    pub fn new(keys: Fences, gaps: &[Fences], dead: BTreeSet<GroupId>) -> Tiling {
        let mut tiling = Tiling {
            keys,
            dead,
            passes: 0,
            missing_sum: 0,
            missing: None,
            missing_before: None,
            has_straggler: false,
        };
        if !gaps.is_empty() {
            let missing = tiling.ask_for_lists();
            gaps.iter().for_each(|gap| missing.remove(gap));
        }
        tiling
    }

    fn ask_for_lists(&mut self) -> &mut RangeSet {
        self.missing.get_or_insert_with(|| {
            let mut all = RangeSet::default();
            all.insert(&self.keys);
            all
        })
    }

    pub fn is_first_pass(&self) -> bool {
        self.passes == 0
    }

    /// Begins a pass. Returns the keys to ask about, and whether to ask for lists.
    pub fn begin_pass(&mut self) -> (Fences, bool) {
        (self.passes, self.has_straggler) = (self.passes + 1, false);
        self.missing_sum = checksum([self.keys.clone()].into_iter());
        let hull = self.missing.as_ref().and_then(|missing| {
            missing.iter().reduce(|first, last| Fences { low: first.low, high: last.high })
        });
        (hull.unwrap_or_else(|| self.keys.clone()), self.missing.is_some())
    }

    pub fn hear(&mut self, report: &PinReport) {
        self.missing_sum = self.missing_sum.wrapping_sub(report.coverage);
        if let Some(missing) = &mut self.missing {
            report.extents.iter().for_each(|extent| missing.remove(extent));
        }
    }

    pub fn note_straggler(&mut self) {
        self.has_straggler = true;
    }

    pub fn is_complete(&self) -> bool {
        self.missing.as_ref().map_or(self.missing_sum == 0, |missing| missing.iter().next().is_none())
    }

    /// Judges a pass that is complete, or in which every search has ended.
    pub fn end_pass(&mut self) -> Verdict {
        if self.is_complete() {
            return Verdict::Done(Vec::new());
        }
        let is_settled = !self.dead.is_empty() && !self.has_straggler && self.missing == self.missing_before;
        if let Some(missing) = self.missing.as_ref().filter(|_| is_settled) {
            return Verdict::Done(at_most(MOST_GAPS, missing.iter().collect()));
        }
        self.missing_before = self.missing.clone();
        if self.passes >= PASSES_BY_CHECKSUM || !self.dead.is_empty() {
            self.ask_for_lists();
        }
        Verdict::AskAgainAfter(PAUSE * u32::from(self.passes - 1))
    }
}

/// Joins neighbours among these ascending ranges until there are only so many.
fn at_most(most: usize, ranges: Vec<Fences>) -> Vec<Fences> {
    let likeness =
        |place: usize| ranges[place - 1].high.key().map_or(0, |high| shared_len(high, &ranges[place].low));
    let mut starts = Vec::from_iter(1..ranges.len());
    starts.sort_by_key(|&place| likeness(place));
    let stay_apart = BTreeSet::from_iter(starts.into_iter().take(most - 1));
    let mut joined = Vec::<Fences>::new();
    for (place, range) in ranges.into_iter().enumerate() {
        match joined.last_mut() {
            Some(last) if !stay_apart.contains(&place) => last.high = range.high,
            _ => joined.push(range),
        }
    }
    joined
}

#[test]
fn too_many_gaps_are_joined_where_the_least_lies_between_them() {
    let ranges = |bounds: &[(&str, &str)]| {
        Vec::from_iter(bounds.iter().map(|(low, high)| Fences::new(low.as_bytes(), Some(high.as_bytes()))))
    };
    let gaps = ranges(&[("a1", "a2"), ("a3", "a4"), ("b1", "b2"), ("b3", "b4")]);
    assert_eq!(at_most(4, gaps.clone()), gaps);
    assert_eq!(at_most(2, gaps), ranges(&[("a1", "a4"), ("b1", "b4")]));
}
