//! The change feed. [`Poller`] decides what to ask, and this gives it a client and a clock.

use std::time::{Duration, SystemTime};

use futures_util::future::{BoxFuture, FutureExt};
use futures_util::stream::{FuturesUnordered, StreamExt};
use rightlink_core::Time;
use rightlink_core::admin::AdminRequest;
use rightlink_core::client::feed::{
    Cursor, News, Poll, Poller, Span, SweepPoll, SweepTicket, Sweeping, Until, WrongEpoch,
};
use rightlink_core::roster::Place;
use rightlink_tree::{Fences, Revision};
use rightlink_wire::{ChangePage, FailureKind, Op, Outcome, Reason, Receipt, Scan, Seen, words};
use tokio::time::{Instant, sleep, timeout};

use crate::client::mismatch;
use crate::driver::Answer;
use crate::feed_clock::FeedClock;
use crate::feed_cursors::{decode, encode, pieces_in};
use crate::{Client, Error, Table};

/// Pages that have been read ahead come at once, so the thread's other tasks get a turn after so many.
const PAGES_A_TURN: usize = 128;
/// A feed with small pages holds about so many of them that it has read ahead.
const PAGES_AHEAD: usize = 64;
/// A feed of several ranges waits for so many pages at once, since it holds them all if its reader then stops.
const PAGES_AWAITED: usize = 32;
/// Once none of them has come for this long, it asks for more. Ranges that are down must hold back no others.
const OVERDUE_AFTER: Duration = Duration::from_millis(100);
/// A page takes up to so many times its size in memory, since it keeps the buffers into which it was read.
const PAGE_GROWTH: usize = 3;
const BEGIN_AGAIN: &str = "Discard your copy, and begin again without a cursor";

/// What a feed has learnt of some of its keys.
#[derive(Clone, Debug)]
pub enum Update {
    /// Remove your copy of the page's `replaced` ranges, and then store its `entries`. It may have neither.
    /// Unless that is one transaction, first store [`Feed::cursor_while_applying`].
    Page(Box<ChangePage>),
    /// These keys could not be read. The cursor stays where it was for them, and the others go on.
    HeldBack { keys: Fences, error: Error },
}

/// The changes of some ranges of keys. The cluster keeps nothing for it.
pub struct Feed {
    client: Client,
    /// One for each range, in order.
    pollers: Vec<Poller>,
    /// It began from a cursor, and so its reader may have a copy already.
    is_resumed: bool,
    clock: FeedClock,
    page_bytes: u32,
    passed: Seen,
    last_covered: Fences,
    calls: FuturesUnordered<BoxFuture<'static, Answered>>,
    pages_under_way: usize,
    /// So many of those are no longer awaited.
    pages_overdue: usize,
    /// When a page was last asked for.
    asked_at: Time,
    /// The size of the largest page so far. A page ends with the row that passes its limit.
    largest_page_bytes: usize,
    /// The pollers take turns, beginning with this one.
    next_place: usize,
    pages_in_turn: usize,
    /// Why a group last failed to say where it has changed.
    watch_failure: Option<Error>,
}

/// An answer, after the place of its poller.
type Answered = (usize, Asked, Result<Answer, Error>);

enum Asked {
    Page(Span),
    Sweep(SweepTicket),
}

impl Client {
    /// Reads the latest state of every key in `[from, to)` that was written or deleted after `cursor`, which an earlier
    /// feed of the same range gave. Without one, it reads every record.
    pub fn changes(
        &self,
        from: &[u8],
        to: Option<&[u8]>,
        cursor: Option<&[u8]>,
        until: Until,
    ) -> Result<Feed, Error> {
        self.changes_in(&[Fences::new(from, to)], cursor, until)
    }

    /// Does the same for several ranges, which ascend and do not overlap. [`Selection::ranges`](crate::Selection::ranges) gives
    /// those of some depots.
    pub fn changes_in(&self, ranges: &[Fences], cursor: Option<&[u8]>, until: Until) -> Result<Feed, Error> {
        let is_resumed = cursor.is_some();
        let cursors = cursor.map_or_else(|| Ok(self.cursors_of(ranges, Cursor::new)), decode)?;
        if cursors.iter().any(|cursor| cursor.table != self.current_table().map(Table::id)) {
            let reason = "the cursor is for another table, or for one of this name that has been dropped";
            return Err(Error::Invalid {
                reason: Reason::StaleCursor.saying(format!("{reason}. {BEGIN_AGAIN}")),
            });
        }
        if !ranges.is_sorted_by(|left, right| !left.high.is_above(&right.low)) || ranges.is_empty() {
            return Err(Error::invalid("a feed needs at least one range, and its ranges must ascend".into()));
        }
        if !cursors.iter().map(Cursor::range).eq(ranges) {
            let shown = Vec::from_iter(cursors.iter().take(3).map(|it| self.show_range(it.range())));
            let more = if cursors.len() > shown.len() { " and more" } else { "" };
            return Err(Error::invalid(format!(
                "the cursor is for another range, {}{more}",
                shown.join(", ")
            )));
        }
        Ok(Feed { is_resumed, ..self.feed_of(cursors, until, Sweeping::USUAL) })
    }

    /// Reads every record of these keys as pages of a feed, which come in key order until one is held back. It exists for
    /// `rightlink backup`.
    #[doc(hidden)]
    pub fn changes_in_order(&self, keys: &Fences) -> Feed {
        let sweeping = Sweeping { many_pieces: usize::MAX, ahead_bytes: 4 << 20, ..Sweeping::USUAL };
        self.feed_of(self.cursors_of(std::slice::from_ref(keys), Cursor::new), Until::CaughtUp, sweeping)
    }

    fn feed_of(&self, cursors: Vec<Cursor>, until: Until, sweeping: Sweeping) -> Feed {
        let sweeping =
            Sweeping { ahead_bytes: sweeping.ahead_bytes / cursors.len().min(PAGES_AHEAD), ..sweeping };
        Feed {
            client: self.clone(),
            last_covered: Fences::new(&[], Some(&[])),
            pollers: cursors.into_iter().map(|cursor| Poller::sweeping(cursor, until, sweeping)).collect(),
            is_resumed: false,
            clock: FeedClock::new(SystemTime::now),
            page_bytes: Scan::MAX_BYTES,
            passed: Seen::default(),
            calls: FuturesUnordered::new(),
            pages_under_way: 0,
            pages_overdue: 0,
            asked_at: Time::ZERO,
            largest_page_bytes: 0,
            next_place: 0,
            pages_in_turn: 0,
            watch_failure: None,
        }
    }

    /// Returns a cursor from which [`Client::changes_in`] reads every write and delete in these ranges that is made after this
    /// returns. It reads no records, and fails if some of the keys are down.
    pub async fn cursor_from_now(&self, ranges: &[Fences]) -> Result<Vec<u8>, Error> {
        let mut feed = self.feed_past_all(ranges)?;
        while let Some(update) = feed.next_update().await? {
            if let Update::HeldBack { error, .. } = update {
                return Err(error);
            }
        }
        Ok(feed.found())
    }

    /// Does the same for one range, but does not fail. For the keys that are down, a feed from the cursor reads what was written
    /// before too. So a copy can be made by scans, side by side, and then be kept up to date.
    pub async fn present_cursor(&self, from: &[u8], to: Option<&[u8]>) -> Result<Vec<u8>, Error> {
        let mut feed = self.feed_past_all(&[Fences::new(from, to)])?;
        let mut give_up_at = Instant::now() + self.timeout;
        while let Some(update) = feed.next_update().await? {
            match update {
                Update::Page(_) => give_up_at = Instant::now() + self.timeout,
                // A range that is down may be refused a leaf at a time.
                Update::HeldBack { .. } if Instant::now() >= give_up_at => break,
                Update::HeldBack { .. } => {}
            }
        }
        Ok(feed.found())
    }

    fn feed_past_all(&self, ranges: &[Fences]) -> Result<Feed, Error> {
        let cursor = encode(&self.cursors_of(ranges, Cursor::past_all));
        self.changes_in(ranges, Some(&cursor), Until::CaughtUp)
    }

    fn cursors_of(&self, ranges: &[Fences], new: fn(&[u8], Option<&[u8]>) -> Cursor) -> Vec<Cursor> {
        ranges.iter().map(|keys| self.own(new(&keys.low, keys.high.key().map(|high| &high[..])))).collect()
    }

    fn own(&self, mut cursor: Cursor) -> Cursor {
        cursor.table = self.current_table().map(Table::id);
        cursor
    }

    /// Has expiry wait for a reader that has got to this place, or with none no longer. It exists for `rightlink backup`.
    #[doc(hidden)]
    pub async fn place_hold(&self, name: &str, place: Option<Place>) -> Result<(), Error> {
        self.call(Op::from(&AdminRequest::PlaceHold { name: name.into(), place })).await.map(drop)
    }
}

impl Feed {
    /// Presents these receipts for every page, beside those of the cursor, as [`Client::pass_on`] does.
    pub fn presenting(self, passed: Seen) -> Feed {
        Feed { passed, ..self }
    }

    /// Returns into how many ranges a cursor divides its keys, without decoding them. A feed's memory grows with that number.
    pub fn pieces_in(cursor: &[u8]) -> usize {
        pieces_in(cursor)
    }

    /// Waits for the next update, or returns `None` if the feed has ended. Dropping the future loses nothing.
    pub async fn next_update(&mut self) -> Result<Option<Update>, Error> {
        loop {
            if self.pages_in_turn >= PAGES_A_TURN {
                self.pages_in_turn = 0;
                tokio::task::yield_now().await;
            }
            let now = self.now();
            for _ in 0..self.pollers.len() {
                if self.awaits_enough() {
                    break;
                }
                if let Some(update) = self.poll(self.next_place, now)? {
                    return Ok(Some(update));
                }
                self.next_place = (self.next_place + 1) % self.pollers.len();
            }
            if self.pollers.iter().all(Poller::has_ended) {
                return Ok(None);
            }
            let going = self.pollers.iter().filter(|poller| !poller.has_ended());
            let pause = going.map(Poller::wake_at).fold(Time::NEVER, Time::min).max(now) - now;
            let pause =
                if self.awaits_enough() { (self.asked_at + OVERDUE_AFTER).max(now) - now } else { pause };
            if self.calls.is_empty() {
                sleep(pause).await;
            } else if let Ok(Some((place, asked, answer))) = timeout(pause, self.calls.next()).await {
                match asked {
                    Asked::Sweep(ticket) => self.handle_swept(place, ticket, answer)?,
                    Asked::Page(span) => {
                        self.pages_under_way -= 1;
                        self.pages_overdue = self.pages_overdue.min(self.pages_under_way);
                        return self.handle_answer(place, span, answer).map(Some);
                    }
                }
            } else if self.awaits_enough() {
                self.pages_overdue = self.pages_under_way;
            }
        }
    }

    /// Whether no further range should be asked just now. Each poller bounds its own requests.
    fn awaits_enough(&self) -> bool {
        self.pollers.len() > 1 && self.pages_under_way - self.pages_overdue >= PAGES_AWAITED
    }

    /// Begins a poller's requests that are due, and returns an update if it has one without those.
    fn poll(&mut self, place: usize, now: Time) -> Result<Option<Update>, Error> {
        while !self.pollers[place].has_ended() {
            if let Some(SweepPoll { ticket, request, seen }) = self.pollers[place].poll_sweep(now) {
                self.call(place, Asked::Sweep(ticket), Op::Sweep(Box::new(request)), seen);
                continue;
            }
            if let Some(news) = self.pollers[place].take_news() {
                return Ok(Some(self.tell(place, news)));
            }
            let Some(Poll { span, mut request, seen, answer }) = self.pollers[place].poll(now) else { break };
            if let Some((page, receipt)) = answer {
                self.pages_in_turn += 1;
                return self.handle_page(place, span, page, receipt).map(Some);
            }
            request.scan.max_bytes = self.page_bytes;
            (self.pages_under_way, self.asked_at) = (self.pages_under_way + 1, now);
            self.call(place, Asked::Page(span), Op::Changes(Box::new(request)), seen);
        }
        Ok(None)
    }

    fn call(&mut self, place: usize, asked: Asked, op: Op, seen: Seen) {
        let receipts = [seen.receipts(), self.passed.receipts()].concat();
        let seen = Seen::new(seen.recovery.max(self.passed.recovery), receipts);
        self.calls
            .push(self.client.call_presenting(op, seen).map(move |answer| (place, asked, answer)).boxed());
    }

    fn tell(&mut self, place: usize, news: News) -> Update {
        let cursor = self.pollers[place].cursor();
        match news {
            News::Answered => {
                self.last_covered = Fences::new(&[], Some(&[]));
                Update::Page(Box::new(cursor.page_of_no_keys()))
            }
            News::HeldBack => {
                let error = match self.watch_failure.clone().unwrap_or_else(|| mismatch(false)) {
                    Error::Refused { reason, kind } => {
                        let reason = reason
                            .reworded(|text| format!("some of these keys cannot be asked about: {text}"));
                        Error::Refused { reason, kind }
                    }
                    error => error,
                };
                Update::HeldBack { keys: cursor.range().clone(), error }
            }
        }
    }

    /// Returns the place after the updates that have been returned. Store it once you have applied them.
    pub fn cursor(&self) -> Vec<u8> {
        encode(self.pollers.iter().map(Poller::cursor))
    }

    fn found(&self) -> Vec<u8> {
        encode(&Vec::from_iter(self.pollers.iter().map(|poller| poller.cursor().found())))
    }

    /// Returns a time, by this computer's clock, such that the updates so far have every write and delete that was acknowledged
    /// before it. There is none until each key has been asked about, or at a snapshot. It stands still while some are held back.
    pub fn complete_to(&self) -> Option<SystemTime> {
        let time =
            self.pollers.iter().map(Poller::complete_to).min()?.filter(|_| self.client.reads_at.is_none())?;
        self.clock.time_of_day_at(time)
    }

    /// Returns into how many ranges its cursor divides its keys.
    pub fn pieces(&self) -> usize {
        self.pollers.iter().map(|poller| poller.cursor().pieces()).sum()
    }

    /// Returns the keys for which the last page spoke.
    #[doc(hidden)]
    pub fn last_covered(&self) -> &Fences {
        &self.last_covered
    }

    /// Returns the ranges whose last request failed, in order.
    #[doc(hidden)]
    pub fn held_back(&self) -> Vec<Fences> {
        self.pollers.iter().flat_map(Poller::held_back).collect()
    }

    /// Tells a new feed what an earlier one found held back, so that no other keys wait for those. The `seed` shuffles them.
    #[doc(hidden)]
    pub fn set_apart(&mut self, held_back: &[Fences], seed: u64) {
        self.pollers.iter_mut().for_each(|poller| poller.set_apart(held_back, seed));
    }

    /// Returns the cursor to store in place of `stored` before `page` is applied, if it differs. A reader that stops after emptying a
    /// range lacks records that have not changed, and a later feed from `stored` might not send those.
    pub fn cursor_while_applying(stored: &[u8], page: &ChangePage) -> Result<Option<Vec<u8>>, Error> {
        if page.refilled().next().is_none() {
            return Ok(None);
        }
        let mut cursors = decode(stored)?;
        // A group replaces each leaf that has ever had a delete for such a reader. One that has seen nothing is told of no delete.
        for keys in page.refilled() {
            cursors.iter_mut().for_each(|cursor| cursor.go_back_to(keys, Revision::OF_FORMAT_7));
        }
        Ok(Some(encode(&cursors)).filter(|rewound| rewound != stored))
    }

    /// Asks for smaller pages than the largest.
    pub fn with_page_bytes(mut self, page_bytes: u32) -> Feed {
        let ahead_bytes = page_bytes as usize * PAGES_AHEAD.div_ceil(self.pollers.len());
        self.pollers.iter_mut().for_each(|poller| poller.limit_reading_ahead(ahead_bytes));
        Feed { page_bytes, ..self }
    }

    /// Returns about how much the feed comes to hold if no further update is taken.
    pub fn bytes_in_flight(&self) -> usize {
        self.pages_under_way * (self.page_bytes as usize).max(PAGE_GROWTH * self.largest_page_bytes)
            + self.pollers.iter().map(Poller::bytes_ahead).sum::<usize>()
    }

    fn now(&self) -> Time {
        self.clock.now()
    }

    fn handle_answer(
        &mut self,
        place: usize,
        span: Span,
        answer: Result<Answer, Error>,
    ) -> Result<Update, Error> {
        let bytes = answer.as_ref().map_or(0, |answer| answer.outcome.payload_bytes());
        self.largest_page_bytes = self.largest_page_bytes.max(bytes);
        let (error, refused) = match answer {
            Ok(Answer { outcome: Outcome::Changes(page), receipt, .. }) => {
                return self.handle_page(place, span, page, receipt);
            }
            Ok(Answer { outcome: Outcome::Failed(failure), .. }) => {
                (Error::from_failure(false, &failure), failure.range)
            }
            Ok(_) => (mismatch(false), None),
            Err(error) => (error, None),
        };
        let now = self.now();
        let keys = self.pollers[place].handle_failure(now, span, refused.as_ref());
        Ok(Update::HeldBack { keys, error: unless_final(error)? })
    }

    fn handle_page(
        &mut self,
        place: usize,
        span: Span,
        mut page: Box<ChangePage>,
        receipt: Option<Receipt>,
    ) -> Result<Update, Error> {
        let (keys, now, poller) = (span.keys().clone(), self.now(), &mut self.pollers[place]);
        if self.is_resumed {
            poller.cursor().replace_unseen(&keys, &mut page);
        }
        match poller.handle_page(now, span, &page, receipt) {
            Ok(()) => {
                self.last_covered = page.covered(&keys);
                Ok(Update::Page(page))
            }
            Err(wrong) => Ok(Update::HeldBack { keys, error: unless_stale(wrong)? }),
        }
    }

    fn handle_swept(
        &mut self,
        place: usize,
        ticket: SweepTicket,
        answer: Result<Answer, Error>,
    ) -> Result<(), Error> {
        let (now, poller) = (self.now(), &mut self.pollers[place]);
        let error = match answer {
            Ok(Answer { outcome: Outcome::Swept(swept), receipt, .. }) => {
                let Err(wrong) = poller.handle_swept(now, ticket, *swept, receipt) else { return Ok(()) };
                unless_stale(wrong)?
            }
            other => {
                let error = other.err().unwrap_or_else(|| mismatch(false));
                poller.handle_sweep_failure(now, ticket, is_invalid(&error));
                // A cluster of an earlier format knows no sweeps, and the feed then goes from key to key.
                if ticket.is_for_group() { unless_final(error)? } else { error }
            }
        };
        self.watch_failure = Some(error).filter(|_| ticket.is_for_watch()).or(self.watch_failure.take());
        Ok(())
    }
}

fn is_invalid(error: &Error) -> bool {
    matches!(
        error,
        Error::Invalid { .. } | Error::Refused { kind: Some(FailureKind::Denied | FailureKind::Invalid), .. }
    )
}

/// Fails with the error if asking again cannot help, and otherwise returns it.
fn unless_final(error: Error) -> Result<Error, Error> {
    match error {
        Error::Refused { reason, kind: kind @ Some(FailureKind::RolledBack) } => {
            Err(Error::Refused { reason: reason.reworded(|text| format!("{text}. {BEGIN_AGAIN}")), kind })
        }
        error if is_invalid(&error) => Err(error),
        error => Ok(error),
    }
}

/// Does the same for an answer of another epoch.
fn unless_stale(wrong: WrongEpoch) -> Result<Error, Error> {
    match wrong {
        WrongEpoch::GroupIsBehind => {
            Ok(Error::Refused { reason: wrong.to_string().into(), kind: Some(FailureKind::Unavailable) })
        }
        _ => Err(Error::Invalid {
            reason: Reason::StaleCursor.saying(format!("{}: {wrong}. {BEGIN_AGAIN}", words::STALE_CURSOR)),
        }),
    }
}

impl Error {
    /// Whether a feed's cursor was refused, as [`Error::Invalid`], because of a restore, a fork or an accepted loss.
    pub fn is_stale_cursor(&self) -> bool {
        self.why() == Reason::StaleCursor
    }
}
