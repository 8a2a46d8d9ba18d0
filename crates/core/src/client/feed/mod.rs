//! The reader's half of the change feed: which keys to ask about, and when. The async client and the simulator drive it.
//!
//! The range is tiled by spans, each of which has one request under way at most. So a key's pages arrive in the order in
//! which they were read, and a span that is down holds back no other. Time decides only when a span is asked again.

mod cursor;
mod pace;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, High, Key};
use rightlink_wire::{ChangePage, Changes, RESERVED_START, Receipt, Seen};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::cursor::{Cursor, DamagedCursor};
use self::pace::{LONGEST_PAUSE, Pace};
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
}

/// A request that is due. Its answer goes back to the [`Poller`], together with its span.
pub struct Poll {
    pub span: Span,
    pub request: Changes,
    /// What to present with it.
    pub seen: Seen,
}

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
}

impl Span {
    pub fn keys(&self) -> &Fences {
        &self.keys
    }
}

impl Poller {
    pub fn new(cursor: Cursor, until: Until) -> Poller {
        let mut poller = Poller {
            cursor,
            until,
            waiting: BTreeMap::new(),
            queues: Default::default(),
            latest: None,
            held_back: BTreeMap::new(),
        };
        for keys in poller.cursor.extents() {
            poller.add(Span {
                keys,
                due: Time::ZERO,
                pace: Pace::default(),
                group: None,
                last_depot: None,
                is_down: false,
            });
        }
        poller
    }

    /// Notes what an earlier feed found [held back](Poller::held_back), so that no other keys are asked about only after those.
    /// The `seed` decides their own order, since this feed too may be dropped before all have had their turn.
    pub fn set_apart(&mut self, held_back: &[Fences], seed: u64) {
        let mut next = Some(self.cursor.range().low.clone());
        while let Some(low) = next.filter(|low| self.waiting.contains_key(low)) {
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
        self.waiting.is_empty() && self.queues.iter().all(|queue| queue.in_flight == 0)
    }

    /// Returns when [`Poller::poll`] will have a request, unless an answer comes first.
    pub fn wake_at(&self) -> Time {
        self.queues[0].wake_at().min(self.queues[1].wake_at())
    }

    /// Returns a request that is due.
    pub fn poll(&mut self, now: Time) -> Option<Poll> {
        let queue = self.queues.iter_mut().find(|queue| queue.wake_at() <= now)?;
        let (_, low) = queue.due.first()?.clone();
        queue.in_flight += 1;
        let mut span = self.remove(&low);
        let request = self.cursor.request(&span.keys);
        self.split_off(&mut span, request.scan.to.as_deref(), now);
        Some(Poll { seen: self.cursor.seen(&span.keys), span, request })
    }

    /// Moves the cursor past a page, unless that must not be used.
    pub fn handle_page(
        &mut self,
        now: Time,
        mut span: Span,
        page: &ChangePage,
        receipt: Option<Receipt>,
    ) -> Result<(), WrongEpoch> {
        if let Err(wrong) = self.check_epoch(page) {
            self.handle_failure(now, span, None);
            return Err(wrong);
        }
        self.queues[usize::from(span.is_down)].in_flight -= 1;
        self.held_back.remove(&span.keys.low);
        self.split_off(&mut span, page.end.as_deref(), now);
        self.cursor.advance(&span.keys, page, receipt);
        let last_record = page.records.iter().next_back().map(|record| record.key.into());
        let last_change = last_record.or_else(|| Some(page.replaced.last()?.low.clone()));
        span.last_depot =
            last_change.as_ref().and_then(|key: &Key| key.first_chunk().copied()).or(span.last_depot);
        self.latest = last_change.or(self.latest.take());
        let is_last = span.keys.high == self.cursor.range().high || span.keys.high.is(RESERVED_START);
        let has_latest = self.latest.as_ref().map_or(is_last, |key| span.keys.contains(key));
        span.pace.note(now, page.records.len() + page.replaced.len());
        self.repeat(Span {
            due: now + span.pace.pause(has_latest),
            group: Some(page.group),
            is_down: false,
            ..span
        });
        Ok(())
    }

    /// Notes that a request failed, and the range that the refusal named. Returns the keys that are held back.
    pub fn handle_failure(&mut self, now: Time, mut span: Span, refused: Option<&Fences>) -> Fences {
        self.queues[usize::from(span.is_down)].in_flight -= 1;
        let end =
            refused.filter(|refused| refused.contains(&span.keys.low)).and_then(|refused| refused.high.key());
        self.split_off(&mut span, end.map(|end| &end[..]), now);
        let keys = span.keys.clone();
        self.held_back.insert(keys.low.clone(), keys.clone());
        self.repeat(Span { due: now + LONGEST_PAUSE, group: None, is_down: true, ..span });
        keys
    }

    fn check_epoch(&self, page: &ChangePage) -> Result<(), WrongEpoch> {
        let (seen, found) = (self.cursor.epoch().unwrap_or(page.epoch), page.epoch);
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
            self.add(Span { keys, due: now, pace: span.pace, group: None, last_depot: None, is_down: false });
        }
    }

    /// Has the span asked about again if the feed goes on, together with neighbours of the same group.
    fn repeat(&mut self, mut span: Span) {
        if self.until == Until::CaughtUp {
            return;
        }
        let left = self.waiting.range::<Key, _>(..&span.keys.low).next_back().map(|(_, left)| left);
        let left = left.filter(|left| left.keys.high.is(&span.keys.low));
        let right = span.keys.high.key().and_then(|high| self.waiting.get(high));
        let is_alike = |other: &&Span| span.group.is_some() && other.group == span.group;
        let lows = [left, right].map(|other| other.filter(is_alike).map(|other| other.keys.low.clone()));
        for low in lows.into_iter().flatten() {
            let other = self.remove(&low);
            span.keys = Fences { low: span.keys.low.min(low), high: span.keys.high.max(other.keys.high) };
            (span.due, span.pace) = (span.due.min(other.due), span.pace.busier(other.pace));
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
