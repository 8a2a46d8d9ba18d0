//! The findings that a machine keeps for a moment, and the searches that wait for one.
//!
//! A search is woken only by a finding that covers its key, or when it is its turn to inquire. So the work grows with
//! the number of searches and no faster, however many extents they are for and whatever has been dropped meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::{KeyMap, Point};

use crate::Time;
use crate::message::query::{OwnedPoint, SearchId};
use crate::message::routing::{Finding, Topic};

const FINDINGS_KEPT: usize = 4096;
/// So many inquiries about one topic may be open at once. Their findings often serve the searches behind them too.
const OPEN_INQUIRIES: usize = 16;

/// For each topic, its findings by their low keys, each with the end of its life.
#[derive(Default)]
pub struct Findings {
    by_topic: BTreeMap<Topic, KeyMap<(Finding, Time)>>,
    count: usize,
}

impl Findings {
    pub fn recall(&self, topic: Topic, point: Point<'_>, now: Time) -> Option<&(Finding, Time)> {
        let (_, kept) = self.by_topic.get(&topic)?.floor(point)?;
        Some(kept).filter(|(finding, until)| now < *until && finding.fences.covers(point))
    }

    /// Keeps a finding in place of those that it overlaps. If too many are kept, all others go, to be asked for again.
    pub fn keep(&mut self, finding: Finding, until: Time) {
        if self.count >= FINDINGS_KEPT {
            *self = Findings::default();
        }
        let kept = self.by_topic.entry(finding.topic).or_default();
        let overlapped = kept.overlapping(&finding.fences, |(old, _)| &old.fences.high);
        let outdated: Vec<_> = overlapped.map(|(low, _)| low.clone()).collect();
        outdated.iter().for_each(|low| drop(kept.remove(low)));
        kept.insert(finding.fences.low.clone(), (finding, until));
        self.count = self.count + 1 - outdated.len();
    }

    pub fn expire(&mut self, now: Time) {
        self.by_topic.retain(|_, kept| {
            kept.retain(|(_, until)| now < *until);
            !kept.is_empty()
        });
        self.count = self.by_topic.values().map(KeyMap::len).sum();
    }
}

/// This machine's own inquiries.
#[derive(Default)]
pub struct Inquiries {
    by_topic: BTreeMap<Topic, Line>,
    /// The topics on which an inquiry has ended, so that a waiting search may take its place.
    vacant: BTreeSet<Topic>,
    /// The searches whose findings have come.
    answered: Vec<SearchId>,
}

#[derive(Default)]
struct Line {
    /// Each with the time at which it is taken for lost.
    open: Vec<(SearchId, OwnedPoint, Time)>,
    waiting: BTreeSet<SearchId>,
}

impl Inquiries {
    /// Returns whether `search` should send an inquiry now. Otherwise it has one open, or waits for its turn.
    pub fn open(&mut self, topic: Topic, point: Point<'_>, search: SearchId, lost_at: Time) -> bool {
        let line = self.by_topic.entry(topic).or_default();
        if line.open.iter().any(|(inquirer, ..)| *inquirer == search) {
            return false;
        }
        if line.open.len() >= OPEN_INQUIRIES {
            line.waiting.insert(search);
            return false;
        }
        line.waiting.remove(&search);
        line.open.push((search, point.into(), lost_at));
        true
    }

    pub fn handle_finding(&mut self, finding: &Finding) {
        let Some(line) = self.by_topic.get_mut(&finding.topic) else { return };
        let answered = line.open.extract_if(.., |(_, aim, _)| finding.fences.covers(aim.point()));
        self.answered.extend(answered.map(|(search, ..)| search));
        self.vacant.insert(finding.topic);
    }

    /// Returns a search that can go on. Wake it before calling this again, since it may take the place that is vacant.
    pub fn next_to_wake(&mut self) -> Option<SearchId> {
        if let Some(search) = self.answered.pop() {
            return Some(search);
        }
        loop {
            let line = self.by_topic.get_mut(self.vacant.first()?);
            let next = line
                .filter(|line| line.open.len() < OPEN_INQUIRIES)
                .and_then(|line| line.waiting.pop_first());
            if next.is_some() {
                return next;
            }
            self.vacant.pop_first();
        }
    }

    /// Gives up the inquiries that were lost. Their searches have timers of their own, and will inquire again.
    pub fn expire(&mut self, now: Time) {
        self.by_topic.retain(|&topic, line| {
            line.open.retain(|&(.., lost_at)| now < lost_at);
            self.vacant.insert(topic);
            !line.open.is_empty() || !line.waiting.is_empty()
        });
    }
}
