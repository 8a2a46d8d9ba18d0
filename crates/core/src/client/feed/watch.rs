//! Following a range of many extents by asking each group where it has changed, and not each extent whether it has.
//!
//! A group's [report](Activity) says three things of the extents that it has at one moment: which have a revision of `since` or
//! more, that every later change of any of them is beyond its counter, and the sum of their coverages. Reports come at different
//! times, so a range that moves may be in none of them, or in two. If the sums show that they tile the range, each key is in
//! exactly one. A key that is not listed then has nothing unseen below the least of the counters, which is the cursor's new
//! *floor*. Otherwise the cursor stays where it is. A listed extent is read by its key in either case, as in any feed.
//!
//! An extent needs a piece of its own in the cursor only while it has a change above the floor. So that a quiet group does not
//! hold the floor down, a reader that is told of many extents has the groups take their counters up to the greatest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Key, RangeSet, Revision};
use rightlink_wire::{
    Activity, Changes, GroupCounters, Groups, Lineage, Op, Receipt, Scan, Seen, Sweep, Watch as Wish,
};

use super::cursor::{Cursor, Floor, Listed, NEVER};
use crate::Time;
use crate::base::planted::planted;

const MAX_IN_FLIGHT: usize = 256;
/// A round waits so long for a group that has been answering.
const PATIENCE: Duration = Duration::from_secs(1);
/// Each time may cost an entry in every group's log.
const LEVEL_EVERY: Duration = Duration::from_secs(10);

/// See the [module](self).
pub(super) struct Watch {
    /// The number of extents beyond which it is worth levelling the counters.
    many: usize,
    /// What the last list of the groups said.
    range: Option<(Fences, u64)>,
    list: Listing,
    groups: BTreeMap<GroupId, Watched>,
    due: BTreeSet<GroupId>,
    in_flight: usize,
    round: Option<Round>,
    /// What the next round asks the groups to reach.
    aim: Option<GroupCounters>,
    may_level_at: Time,
    /// The keys whose changes have been delivered since the round began. The reports may not know of those.
    delivered: RangeSet,
}

#[derive(Clone, Copy, PartialEq)]
enum Listing {
    Stale,
    Asked,
    Current,
}

struct Round {
    /// [`NEVER`] if it asks only for the counters.
    since: Revision,
    aim: Option<GroupCounters>,
    ends_by: Time,
    /// The groups for which it waits.
    awaited: BTreeSet<GroupId>,
    /// The receipts of the groups that are gone or silent. The others judge those by what came with their keys.
    orphans: Vec<Receipt>,
    /// The groups that were silent when it began.
    absent: BTreeSet<GroupId>,
}

#[derive(Default)]
struct Watched {
    /// Its last whole report, and whether that has yet to move the cursor.
    report: Option<(Report, bool)>,
    /// The report that it is giving, and where that goes on.
    partial: Option<(Report, Key)>,
    /// What its open request has presented, and when.
    asking: Option<(Seen, Time)>,
    is_late: bool,
    has_failed: bool,
}

struct Report {
    since: Revision,
    asked_at: Time,
    changed: Vec<Listed>,
    coverage: u64,
    /// Those of its first page, which are the least.
    counters: GroupCounters,
    applied: u64,
}

/// What a round has found.
pub(super) struct Findings {
    /// The extents with changes that the reader has yet to see.
    pub unseen: Vec<Fences>,
    pub verdict: Verdict,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    /// No other key has had an unseen change up to this time.
    Whole(Time),
    /// Another round should follow at once.
    Unfinished,
    /// Some group has yet to answer or to fail.
    Late,
    /// Some of the keys are in a group that has failed.
    Down,
    /// Every group has answered, but some keys were between two of them.
    Moving,
}

impl Watch {
    pub fn new(many: usize) -> Watch {
        let (range, groups, due, round, aim, delivered) = Default::default();
        let (list, may_level_at) = (Listing::Stale, Time::ZERO);
        Watch { many, range, list, groups, due, in_flight: 0, round, aim, may_level_at, delivered }
    }

    /// Returns the keys for which it speaks, once it knows them.
    pub fn keys(&self) -> Option<&Fences> {
        self.range.as_ref().map(|(keys, _)| keys)
    }

    pub fn note_delivered(&mut self, keys: &Fences) {
        self.delivered.insert(keys);
    }

    /// Lets the next round level the counters, however lately one has.
    pub fn allow_levelling(&mut self) {
        self.may_level_at = Time::ZERO;
    }

    /// Returns when it will have a request or findings, unless an answer comes first. A round begins at `next_round`.
    pub fn wake_at(&self, next_round: Time) -> Time {
        match &self.round {
            _ if !self.due.is_empty() && self.in_flight < MAX_IN_FLIGHT => Time::ZERO,
            Some(round) if round.awaited.is_empty() => Time::ZERO,
            Some(round) => round.ends_by,
            None if self.list == Listing::Asked => Time::NEVER,
            None => next_round,
        }
    }

    /// Returns a request that is due, and what it presents.
    pub fn poll(&mut self, now: Time, next_round: Time, cursor: &mut Cursor) -> Option<(Sweep, Seen)> {
        if self.round.is_none() && now >= next_round {
            match self.list {
                Listing::Stale => {
                    self.list = Listing::Asked;
                    let read = request(cursor.range(), NEVER, cursor);
                    return Some((
                        Sweep { group: None, read, watch: Some(Wish::default()) },
                        Seen::default(),
                    ));
                }
                Listing::Asked => {}
                Listing::Current => self.begin_round(now, cursor),
            }
        }
        let group = (self.in_flight < MAX_IN_FLIGHT).then(|| self.due.pop_first()).flatten()?;
        let (watched, (keys, _)) = (self.groups.get_mut(&group)?, self.range.as_ref()?);
        let (read, wish) = match (&watched.partial, &self.round) {
            (Some((report, next)), _) => {
                let rest = Fences { low: next.clone(), high: keys.high.clone() };
                (request(&rest, report.since, cursor), Wish::default())
            }
            (None, Some(round)) => {
                let known = watched.report.as_ref().filter(|(report, _)| report.since <= round.since);
                let wish = Wish { aim: round.aim, unless_at: known.map(|(report, _)| report.applied) };
                (request(keys, round.since, cursor), wish)
            }
            (None, None) => return None,
        };
        let orphans = self.round.iter().flat_map(|round| &round.orphans).filter(|it| it.group != group);
        let receipts = Vec::from_iter(
            cursor.receipts_kept_of(group).chain(orphans.copied()).take(Seen::MAX_OF_A_CLIENT),
        );
        let seen = Seen::new(receipts.iter().map(|receipt| receipt.recovery).max().unwrap_or(0), receipts);
        (watched.asking, self.in_flight) = (Some((seen.clone(), now)), self.in_flight + 1);
        Some((Sweep { group: Some(group), read, watch: Some(wish) }, seen))
    }

    fn begin_round(&mut self, now: Time, cursor: &mut Cursor) {
        let aim = self.aim.take();
        // Before the counters are level, most extents may be above the least.
        let is_probe = aim.is_none() && now >= self.may_level_at && cursor.pieces() > self.many;
        let since = cursor.hindmost().filter(|_| !is_probe).unwrap_or(NEVER);
        let is_absent = |watched: &Watched| watched.is_late || watched.has_failed;
        let (absent, awaited): (BTreeSet<_>, _) =
            self.groups.keys().partition(|group| is_absent(&self.groups[group]));
        cursor.keep_receipts();
        let is_gone = |receipt: &Receipt| !self.groups.contains_key(&receipt.group);
        let gone = cursor.receipts_kept().filter(is_gone);
        let orphans =
            gone.chain(cursor.receipts_kept().filter(|receipt| absent.contains(&receipt.group))).collect();
        self.due.extend(self.groups.iter().filter(|(_, it)| it.asking.is_none()).map(|(&group, _)| group));
        self.delivered = RangeSet::default();
        self.round = Some(Round { since, aim, ends_by: now + PATIENCE, awaited, orphans, absent });
    }

    /// Takes the list of the groups, or notes that it could not be had.
    pub fn handle_groups(&mut self, all: Option<Groups>) {
        self.list = if all.is_some() { Listing::Current } else { Listing::Stale };
        if let Some(Groups { groups, keys, coverage }) = all {
            let listed = BTreeSet::from_iter(groups);
            self.groups.retain(|group, watched| listed.contains(group) || watched.asking.is_some());
            self.due.retain(|group| listed.contains(group));
            listed.into_iter().for_each(|group| _ = self.groups.entry(group).or_default());
            self.range = Some((keys, coverage));
        }
    }

    pub fn handle_failure(&mut self, group: GroupId) {
        let watched = self.groups.get_mut(&group).expect("it was asked");
        (watched.asking, watched.partial, watched.has_failed) = (None, None, true);
        self.in_flight -= 1;
        self.round.iter_mut().for_each(|round| _ = round.awaited.remove(&group));
    }

    /// Takes a group's answer to a request with this `since`. There is no `activity` if that is as the group last reported it.
    pub fn handle_answer(
        &mut self,
        now: Time,
        (group, since): (GroupId, Revision),
        activity: Option<Activity>,
        receipt: Option<Receipt>,
        cursor: &mut Cursor,
    ) {
        let listed = |group| self.groups.contains_key(&group);
        let (seen, asked_at) = self.groups[&group].asking.clone().expect("it was asked");
        if let Some(receipt) = receipt {
            // A silent group may yet turn out to lack its receipts.
            cursor.replace_receipts(
                seen.receipts().iter().filter(|it| it.group == group || !listed(it.group)),
                receipt,
            );
        }
        let watched = self.groups.get_mut(&group).expect("it was asked");
        (watched.asking, self.in_flight) = (None, self.in_flight - 1);
        if let Some(Activity { changed, coverage, next, counters, applied, .. }) = activity {
            let first = Report { since, asked_at, changed: Vec::new(), coverage: 0, counters, applied };
            let mut report = watched.partial.take().map_or(first, |(report, _)| report);
            let own = Floor { since: counters.next_revision(), lineage: counters.lineage() };
            report.changed.extend(changed.into_iter().map(|(keys, newest)| Listed { keys, newest, own }));
            report.coverage = report.coverage.wrapping_add(coverage);
            if let Some(next) = next {
                watched.partial = Some((report, next[..].into()));
                self.round
                    .iter_mut()
                    .filter(|round| round.awaited.contains(&group))
                    .for_each(|round| round.ends_by = now + PATIENCE);
                self.due.insert(group);
                return;
            }
            watched.report = Some((report, true));
        } else if let Some((report, is_fresh)) = &mut watched.report {
            (report.asked_at, *is_fresh) = (asked_at, true);
        }
        (watched.is_late, watched.has_failed) = (false, false);
        self.round.iter_mut().for_each(|round| _ = round.awaited.remove(&group));
    }

    /// Ends the round if that is over, and moves the cursor's floor if the reports allow it.
    pub fn conclude(&mut self, now: Time, cursor: &mut Cursor) -> Option<Findings> {
        let round = self.round.take_if(|round| round.awaited.is_empty() || now >= round.ends_by)?;
        round
            .awaited
            .iter()
            .for_each(|group| _ = self.groups.entry(*group).and_modify(|it| it.is_late = true));
        let fresh = self
            .groups
            .values()
            .filter_map(|watched| watched.report.as_ref().filter(|(_, is_fresh)| *is_fresh));
        let reports = Vec::from_iter(fresh.map(|(report, _)| report).filter(|report| report.coverage != 0));
        let counters = || reports.iter().map(|report| report.counters);
        let usable = || reports.iter().filter(|report| report.since <= round.since);
        let mut listed = Vec::from_iter(usable().flat_map(|report| &report.changed));
        listed.sort_by(|one, other| one.keys.low.cmp(&other.keys.low));
        let lineage = counters()
            .map(|it| it.lineage())
            .reduce(|one, next| if one == next { one } else { Lineage::UNKNOWN });

        let is_uneven = round.since == NEVER || listed.len() > self.many || lineage == Some(Lineage::UNKNOWN);
        if is_uneven && now >= self.may_level_at {
            (self.aim, self.may_level_at) = (counters().reduce(GroupCounters::max), now + LEVEL_EVERY);
            return Some(Findings { unseen: Vec::new(), verdict: Verdict::Unfinished });
        }

        let is_unseen = |it: &&&Listed| cursor.places(&it.keys).iter().any(|&(_, since)| since <= it.newest);
        let unseen = listed.iter().filter(is_unseen).map(|it| it.keys.clone()).collect();
        let revisions = counters().map(|it| it.next_revision());
        let since = if planted!(WatchTakesGreatestCounter) { revisions.max() } else { revisions.min() };
        let floor = since.zip(lineage).map(|(since, lineage)| Floor { since, lineage });
        cursor.aim_pages_at(floor);

        let (keys, whole) = self.range.as_ref().expect("a round follows a list of the groups");
        let coverage = usable().fold(0_u64, |sum, report| sum.wrapping_add(report.coverage));
        let is_silent = |watched: &Watched| watched.is_late || watched.has_failed;
        // The others have yet to be shown its receipts.
        let has_fallen_silent =
            self.groups.iter().any(|(group, it)| is_silent(it) && !round.absent.contains(group));
        let verdict = match floor {
            _ if has_fallen_silent => Verdict::Unfinished,
            Some(floor) if coverage == *whole || planted!(WatchIgnoresCoverage) => {
                // Pages may have given some keys their first place meanwhile, and one below what the round has asked about.
                let is_whole = cursor.hindmost().is_none_or(|least| least >= round.since);
                cursor.settle(keys, round.since, floor, &listed, &self.delivered);
                let asked_at = usable().map(|report| report.asked_at).min().unwrap_or(now);
                self.groups
                    .values_mut()
                    .flat_map(|it| &mut it.report)
                    .for_each(|(_, is_fresh)| *is_fresh = false);
                if is_whole { Verdict::Whole(asked_at) } else { Verdict::Unfinished }
            }
            _ if self.groups.values().any(|it| it.is_late && !it.has_failed) => Verdict::Late,
            _ if self.groups.values().any(|it| it.has_failed) => Verdict::Down,
            _ => Verdict::Moving,
        };
        // A group may have been founded, or have retired.
        if matches!(verdict, Verdict::Late | Verdict::Down | Verdict::Moving)
            || self.groups.values().any(|it| it.has_failed)
        {
            self.list = Listing::Stale;
        }
        Some(Findings { unseen, verdict })
    }
}

fn request(keys: &Fences, since: Revision, cursor: &Cursor) -> Op {
    let cluster = cursor.epoch().map(|epoch| epoch.cluster);
    Op::Changes(Box::new(Changes { cluster, ..Changes::since(Scan::of(keys), since) }))
}
