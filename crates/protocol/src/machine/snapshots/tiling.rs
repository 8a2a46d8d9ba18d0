//! Asking groups until the keys of those that have answered tile a range.
//!
//! A *pass* asks each group once. The first passes compare checksums, which are small however many extents the groups have. A leaf
//! that is between two groups spoils one, and so does a dead group. Later passes have the groups list their ranges, and what is then
//! still missing beside a dead group is a gap, unless it is on its way to a live one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Key, RangeSet, shared_len};

use crate::message::snapshots::PinReport;
use crate::ops::records::pins::{MOST_EXTENTS, checksum};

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
    /// What was missing after the pass before, unless that pass had a cause for it.
    missing_before: Option<RangeSet>,
    /// Some group that is not dead has failed to answer in this pass.
    has_straggler: bool,
    /// The runs that groups have let go of in this pass, each with its receiver.
    leaving: Vec<(Fences, GroupId)>,
    /// Where the lists go on that were too long for one report.
    resume_at: BTreeMap<GroupId, Key>,
}

pub enum Verdict {
    /// All the keys have been answered for, but these.
    Done(Vec<Fences>),
    AskAgainAfter(Duration),
}

impl Tiling {
    /// Nobody need answer for the `gaps`.
    pub fn new(keys: Fences, gaps: &[Fences]) -> Tiling {
        let mut tiling = Tiling {
            keys,
            dead: BTreeSet::new(),
            passes: 0,
            missing_sum: 0,
            missing: None,
            missing_before: None,
            has_straggler: false,
            leaving: Vec::new(),
            resume_at: BTreeMap::new(),
        };
        if !gaps.is_empty() {
            let missing = tiling.ask_for_lists();
            gaps.iter().for_each(|gap| missing.remove(gap));
        }
        tiling
    }

    pub fn keys(&self) -> &Fences {
        &self.keys
    }

    /// Has the groups list their ranges from the next pass on. Returns what is missing.
    pub fn ask_for_lists(&mut self) -> &mut RangeSet {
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
        self.leaving.clear();
        self.missing_sum = checksum([self.keys.clone()].into_iter());
        let hull = self.missing.as_ref().and_then(|missing| {
            missing.iter().reduce(|first, last| Fences { low: first.low, high: last.high })
        });
        (hull.unwrap_or_else(|| self.keys.clone()), self.missing.is_some())
    }

    /// Returns those of a pass's keys that this group is to be asked about.
    pub fn rest_for(&self, group: GroupId, keys: &Fences) -> Fences {
        let rest = self.resume_at.get(&group).and_then(|low| keys.intersect(&Fences::new(low, None)));
        rest.unwrap_or_else(|| keys.clone())
    }

    pub fn hear(&mut self, group: GroupId, report: PinReport) {
        self.missing_sum = self.missing_sum.wrapping_sub(report.coverage);
        if let Some(missing) = &mut self.missing {
            report.extents.iter().for_each(|extent| missing.remove(extent));
        }
        match report.extents.get(MOST_EXTENTS - 1).and_then(|last| last.high.key()) {
            Some(end) => self.resume_at.insert(group, end.clone()),
            None => self.resume_at.remove(&group),
        };
        self.leaving.extend(report.ext.leaving);
    }

    pub fn note_straggler(&mut self) {
        self.has_straggler = true;
    }

    pub fn is_complete(&self) -> bool {
        self.missing.as_ref().map_or(self.missing_sum == 0, |missing| missing.iter().next().is_none())
    }

    /// Whether some missing keys are between two live groups.
    fn awaits_arrival(&self) -> bool {
        let is_missing =
            |keys| self.missing.as_ref().is_some_and(|missing| missing.overlapping(keys).next().is_some());
        self.leaving.iter().any(|(keys, receiver)| !self.dead.contains(receiver) && is_missing(keys))
    }

    /// Judges a pass that is complete, or in which every search has ended. A handoff is waited for while the caller `is_patient`.
    pub fn end_pass(&mut self, is_patient: bool) -> Verdict {
        if self.is_complete() {
            return Verdict::Done(Vec::new());
        }
        // A handoff may also end between the answers of its two groups, so one pass that explains nothing is not enough.
        let is_explained = self.has_straggler || (is_patient && self.awaits_arrival());
        let is_settled = !self.dead.is_empty() && !is_explained && self.missing == self.missing_before;
        if let Some(missing) = self.missing.as_ref().filter(|_| is_settled) {
            return Verdict::Done(at_most(MOST_GAPS, missing.iter().collect()));
        }
        self.missing_before = self.missing.clone().filter(|_| !is_explained);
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
