//! The reader's half of the change feed: which keys to ask about, and when. The async client and the simulator drive it.
//!
//! The range is tiled by spans, each of which has one request under way at most. So a key's pages arrive in the order in
//! which they were read, and a span that is down holds back no other. Time decides only when a span is asked again.
//!
//! A range of many extents is [watched](watch) instead. Only the keys that have lately changed then have spans.

mod cursor;
mod pace;
mod sweeps;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, High, Key, RangeSet};
use rightlink_wire::{ChangePage, Changes, Epoch, RESERVED_START, Receipt, Seen};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::cursor::{Cursor, DamagedCursor};
use self::pace::{LONGEST_PAUSE, Pace};
use self::sweeps::Sweeps;
pub use self::sweeps::{News, SweepPoll, SweepTicket, Sweeping};
use super::read_ahead::Crossings;
use crate::base::planted::planted;
use crate::{ClusterId, Time};

/// Spans that are down have as many places again, so that they cannot take those of the others.
const MAX_IN_FLIGHT: usize = 32;

/// How long a feed goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Until {
    /// It ends once it has asked about each key.
    CaughtUp,
    /// It keeps asking.
    Dropped,
}

/// Why a page must not be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WrongEpoch {
    #[error("it is from cluster {0}, and this is cluster {1}, as after a restore or a fork")]
    OtherCluster(ClusterId, ClusterId),
    #[error("the cluster has accepted a loss since it was made")]
    LossAccepted,
    /// The cursor is still good, and the keys are asked about again.
    #[error("their group has not heard of the latest recovery")]
    GroupIsBehind,
}

pub struct Poller {
    cursor: Cursor,
    until: Until,
    /// The spans that have no request under way, by their first keys.
    waiting: BTreeMap<Key, Span>,
    /// One for the spans that are up, and one for those that are down.
    queues: [Queue; 2],
    /// The key of the latest change. The next is most likely to be near it.
    latest: Option<Key>,
    /// The ranges whose last request failed, by their first keys. Neighbours stay apart, since each may be refused by itself.
    held_back: BTreeMap<Key, Fences>,
    /// The keys that have a span. In a feed that ends, also those that have had one, since it gives each key once.
    spanned: RangeSet,
    /// [`Span::complete_to`] of the spans that have a request under way, by their first keys.
    under_way: BTreeMap<Key, Option<Time>>,
    /// The same for the spans that a feed which ends has done with, and for all other keys.
    ended_complete_to: Option<Time>,
    rest_complete_to: Option<Time>,
    sweeps: Sweeps,
}

/// A request that is due. Its answer goes back to the [`Poller`], together with its span.
pub struct Poll {
    pub span: Span,
    pub request: Changes,
    /// What to present with it.
    pub seen: Seen,
    /// The answer, if a sweep has brought it already. The request is then not sent.
    pub answer: Option<ReadPage>,
}

pub type ReadPage = (Box<ChangePage>, Option<Receipt>);

#[derive(Default)]
struct Queue {
    due: BTreeSet<(Time, Key)>,
    in_flight: usize,
}

impl Queue {
    fn wake_at(&self) -> Time {
        self.due.first().filter(|_| self.in_flight < MAX_IN_FLIGHT).map_or(Time::NEVER, |&(due, _)| due)
    }
}

/// Keys that are asked about together. The driver holds it while its request is under way, and then gives it back.
#[derive(Debug)]
pub struct Span {
    keys: Fences,
    due: Time,
    pace: Pace,
    /// The group that served all of it the last time.
    group: Option<GroupId>,
    /// The first bytes of its last change.
    last_depot: Option<[u8; 4]>,
    is_down: bool,
    /// The reader has every change of these keys that was acknowledged before this time.
    complete_to: Option<Time>,
    asked_at: Time,
    /// Those of the pages that have led to it, one after the other.
    crossings: Crossings,
    /// The number of the walk whose pages it may take. None of its keys has been read since those began to be fetched.
    walk: Option<u32>,
}

impl Span {
    fn new(keys: Fences, due: Time, pace: Pace, complete_to: Option<Time>) -> Span {
        let (group, last_depot, is_down, crossings, walk) = Default::default();
        Span { keys, due, pace, group, last_depot, is_down, complete_to, asked_at: due, crossings, walk }
    }

    pub fn keys(&self) -> &Fences {
        &self.keys
    }

    /// Returns when its page was asked for, which is earlier than the poll if that was read ahead.
    pub fn asked_at(&self) -> Time {
        self.asked_at
    }
}

impl Poller {
    /// Returns a poller that makes no [sweeps](Poller::poll_sweep).
    pub fn new(cursor: Cursor, until: Until) -> Poller {
        Poller::sweeping(cursor, until, Sweeping::NEVER)
    }

    pub fn sweeping(cursor: Cursor, until: Until, sweeping: Sweeping) -> Poller {
        let (waiting, queues, latest, held_back, spanned, under_way) = Default::default();
        let (ended_complete_to, rest_complete_to) = (Some(Time::NEVER), Some(Time::NEVER));
        let sweeps = Sweeps::new(sweeping);
        let mut poller = Poller {
            cursor,
            until,
            waiting,
            queues,
            latest,
            held_back,
            spanned,
            under_way,
            ended_complete_to,
            rest_complete_to,
            sweeps,
        };
        if poller.watch_if_worthwhile(Time::ZERO) {
            poller.rest_complete_to = None;
        } else {
            poller.cursor.extents().iter().for_each(|keys| poller.ask_about(keys, Pace::default(), None));
        }
        poller
    }

    /// Gives a span, which is due at once, to those of these keys that have none.
    fn ask_about(&mut self, keys: &Fences, pace: Pace, complete_to: Option<Time>) {
        let (mut gaps, mut rest) = (Vec::new(), Some(keys.clone()));
        for taken in self.spanned.overlapping(keys) {
            for part in rest.take().iter().flat_map(|rest| rest.without(&taken)) {
                if part.low < taken.low { gaps.push(part) } else { rest = Some(part) }
            }
        }
        for keys in gaps.into_iter().chain(rest).filter(|keys| !keys.is_empty()) {
            self.spanned.insert(&keys);
            self.add(Span::new(keys, Time::ZERO, pace, complete_to));
        }
    }

    /// Ends a span, and leaves its keys to the watch.
    fn release(&mut self, span: Span) {
        self.spanned.remove(&span.keys);
        self.rest_complete_to = self.rest_complete_to.min(span.complete_to);
    }

    /// Notes what an earlier feed found [held back](Poller::held_back), so that no other keys are asked about only after those.
    /// The `seed` decides their own order, since this feed too may be dropped before all have had their turn.
    pub fn set_apart(&mut self, held_back: &[Fences], seed: u64) {
        let range = self.cursor.range().clone();
        held_back
            .iter()
            .filter_map(|keys| keys.intersect(&range))
            .for_each(|keys| self.ask_about(&keys, Pace::default(), None));
        let mut next = Some(self.cursor.range().low.clone());
        while let Some(low) =
            next.and_then(|low| Some(self.waiting.range::<Key, _>(&low..).next()?.0.clone()))
        {
            let mut span = self.remove(&low);
            let passed = held_back.partition_point(|run| run.high.key().is_some_and(|high| *high <= low));
            let run = held_back.get(passed);
            span.is_down = run.is_some_and(|run| run.contains(&low));
            let end = run.and_then(|run| if span.is_down { run.high.key() } else { Some(&run.low) });
            self.split_off(&mut span, end.map(|end| &end[..]), Time::ZERO);
            next = span.keys.high.key().cloned();
            if span.is_down {
                span.due = Time::ZERO + Duration::from_millis(xxh3_64_with_seed(&low, seed) % 64);
                self.held_back.insert(low, span.keys.clone());
            }
            self.add(span);
        }
    }

    /// Returns the ranges whose last request failed, in order.
    pub fn held_back(&self) -> Vec<Fences> {
        self.held_back.values().cloned().collect()
    }

    /// Returns the place after all the pages that have been accepted.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    pub fn has_ended(&self) -> bool {
        self.has_no_span() && self.sweeps.have_ended(self.cursor.pieces())
    }

    fn has_no_span(&self) -> bool {
        self.waiting.is_empty() && self.under_way.is_empty()
    }

    /// Returns a time such that the accepted pages have every change that was acknowledged before it, once there is one.
    pub fn complete_to(&self) -> Option<Time> {
        let spans =
            self.waiting.values().map(|span| span.complete_to).chain(self.under_way.values().copied());
        spans
            .fold(self.rest_complete_to.min(self.ended_complete_to), Ord::min)
            .filter(|&time| time < Time::NEVER)
    }

    /// Returns when [`Poller::poll`] will have a request, unless an answer comes first.
    pub fn wake_at(&self) -> Time {
        self.queues[0].wake_at().min(self.queues[1].wake_at()).min(self.sweeps_wake_at())
    }

    /// Returns a request that is due.
    pub fn poll(&mut self, now: Time) -> Option<Poll> {
        loop {
            let (_, low) = self.queues.iter().find(|queue| queue.wake_at() <= now)?.due.first()?.clone();
            let mut span = Span { asked_at: now, ..self.remove(&low) };
            let answer = match self.read_ahead(now, &mut span) {
                Ok(answer) => answer,
                Err(due) => {
                    self.add(Span { due, ..span });
                    continue;
                }
            };
            let request = self.cursor.request(&span.keys);
            if answer.is_none() {
                self.split_off(&mut span, request.scan.to.as_deref(), now);
            }
            self.queues[usize::from(span.is_down)].in_flight += 1;
            self.under_way.insert(low, span.complete_to);
            let seen = if answer.is_none() { self.cursor.seen(&span.keys) } else { Seen::default() };
            return Some(Poll { seen, span, request, answer });
        }
    }

    /// Moves the cursor past a page, unless that must not be used.
    pub fn handle_page(
        &mut self,
        now: Time,
        mut span: Span,
        page: &ChangePage,
        receipt: Option<Receipt>,
    ) -> Result<(), WrongEpoch> {
        if let Err(wrong) = self.check_epoch(page.epoch) {
            self.handle_failure(now, span, None);
            return Err(wrong);
        }
        self.queues[usize::from(span.is_down)].in_flight -= 1;
        self.under_way.remove(&span.keys.low);
        self.held_back.remove(&span.keys.low);
        span.crossings.note(Some(page.group));
        self.split_off(&mut span, page.end.as_deref(), now);
        self.cursor.advance(&span.keys, page, receipt);
        let last_record = page.records.iter().next_back().map(|record| record.key.into());
        let last_change = last_record.or_else(|| Some(page.replaced.last()?.low.clone()));
        span.last_depot =
            last_change.as_ref().and_then(|key: &Key| key.first_chunk().copied()).or(span.last_depot);
        self.latest = last_change.or(self.latest.take());
        let is_last = span.keys.high == self.cursor.range().high || span.keys.high.is(RESERVED_START);
        let has_latest = self.latest.as_ref().map_or(is_last, |key| span.keys.contains(key));
        // A first page may have the changes of any length of time. If the keys go on changing, the watch will say so.
        let is_watched = self.note_for_watch(&span.keys, page);
        let is_first = span.complete_to.replace(span.asked_at).is_none();
        span.pace.note(now, page.records.len() + page.replaced.len());
        let pause = span.pace.pause(has_latest);
        if is_watched && self.until == Until::Dropped && (is_first || pause == LONGEST_PAUSE) {
            self.release(span);
        } else {
            self.repeat(Span { due: now + pause, group: Some(page.group), is_down: false, ..span });
        }
        // Only a group of format 10 says what it has forgotten.
        if page.removals.as_ref().is_some_and(|removals| removals.forgotten.is_some()) {
            self.watch_if_worthwhile(now);
        }
        Ok(())
    }

    /// Notes that a request failed, and the range that the refusal named. Returns the keys that are held back.
    pub fn handle_failure(&mut self, now: Time, mut span: Span, refused: Option<&Fences>) -> Fences {
        self.queues[usize::from(span.is_down)].in_flight -= 1;
        self.under_way.remove(&span.keys.low);
        let end =
            refused.filter(|refused| refused.contains(&span.keys.low)).and_then(|refused| refused.high.key());
        self.split_off(&mut span, end.map(|end| &end[..]), now);
        let keys = span.keys.clone();
        self.held_back.insert(keys.low.clone(), keys.clone());
        self.repeat(Span { due: now + LONGEST_PAUSE, group: None, is_down: true, ..span });
        keys
    }

    fn check_epoch(&self, found: Epoch) -> Result<(), WrongEpoch> {
        let seen = self.cursor.epoch().unwrap_or(found);
        if seen.cluster != found.cluster {
            Err(WrongEpoch::OtherCluster(ClusterId(seen.cluster), ClusterId(found.cluster)))
        } else if seen.recovery < found.recovery && !planted!(FeedIgnoresLoss) {
            Err(WrongEpoch::LossAccepted)
        } else if seen.recovery > found.recovery {
            Err(WrongEpoch::GroupIsBehind)
        } else {
            Ok(())
        }
    }

    /// Makes the keys from `end` onwards a span of their own, which is due now.
    fn split_off(&mut self, span: &mut Span, end: Option<&[u8]>, now: Time) {
        if let Some(end) = end.filter(|end| span.keys.contains(end)) {
            let high = std::mem::replace(&mut span.keys.high, High::Key(end.into()));
            let keys = Fences { low: end.into(), high };
            self.add(Span {
                crossings: span.crossings,
                walk: span.walk,
                ..Span::new(keys, now, span.pace, span.complete_to)
            });
        }
    }

    /// Has the span asked about again if the feed goes on, together with neighbours of the same group.
    fn repeat(&mut self, mut span: Span) {
        if self.until == Until::CaughtUp {
            self.ended_complete_to = self.ended_complete_to.min(span.complete_to);
            return;
        }
        (span.crossings, span.walk) = Default::default();
        let left = self.waiting.range::<Key, _>(..&span.keys.low).next_back().map(|(_, left)| left);
        let left = left.filter(|left| left.keys.high.is(&span.keys.low));
        let right = span.keys.high.key().and_then(|high| self.waiting.get(high));
        let is_alike = |other: &&Span| span.group.is_some() && other.group == span.group;
        let lows = [left, right].map(|other| other.filter(is_alike).map(|other| other.keys.low.clone()));
        for low in lows.into_iter().flatten() {
            let other = self.remove(&low);
            span.keys = Fences { low: span.keys.low.min(low), high: span.keys.high.max(other.keys.high) };
            (span.due, span.pace) = (span.due.min(other.due), span.pace.busier(other.pace));
            span.complete_to = span.complete_to.min(other.complete_to);
        }
        self.hasten_next(&span);
        self.add(span);
    }

    /// Has the next span of the same depot asked about no later than this one. A depot's edge moves into keys that may have
    /// been empty for long.
    fn hasten_next(&mut self, span: &Span) {
        let next = span.keys.high.key().and_then(|high| self.waiting.get(high));
        let is_late = |next: &&Span| !next.is_down && next.due > span.due;
        if let Some(low) = next.filter(is_late).map(|next| next.keys.low.clone())
            && span.last_depot.is_some_and(|depot| low.starts_with(&depot))
        {
            let next = self.remove(&low);
            self.add(Span { due: span.due, ..next });
        }
    }

    fn add(&mut self, span: Span) {
        self.queues[usize::from(span.is_down)].due.insert((span.due, span.keys.low.clone()));
        assert!(self.waiting.insert(span.keys.low.clone(), span).is_none(), "spans do not overlap");
    }

    fn remove(&mut self, low: &Key) -> Span {
        let span = self.waiting.remove(low).expect("the span is waiting");
        self.queues[usize::from(span.is_down)].due.remove(&(span.due, low.clone()));
        span
    }
}
