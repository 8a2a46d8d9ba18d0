//! The change feed. [`Poller`] decides what to ask, and this gives it a client and a clock.

use futures_util::future::{BoxFuture, FutureExt};
use futures_util::stream::{FuturesUnordered, StreamExt};
use rightlink_core::Time;
use rightlink_core::admin::AdminRequest;
use rightlink_core::client::feed::{Cursor, Poll, Poller, Span, Until, WrongEpoch};
use rightlink_core::roster::Place;
use rightlink_tree::{Fences, Revision};
use rightlink_wire::{ChangePage, FailureKind, Op, Outcome, Reason, Receipt, Scan, Seen, words};
use tokio::time::{Instant, sleep, timeout};

use crate::client::mismatch;
use crate::driver::Answer;
use crate::{Client, Error, ScanKey, Table};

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

/// The changes of one range of keys. The cluster keeps nothing for it.
pub struct Feed {
    client: Client,
    poller: Poller,
    /// It began from a cursor, and so its reader may have a copy already.
    is_resumed: bool,
    began: Instant,
    page_bytes: u32,
    passed: Seen,
    last_covered: Fences,
    calls: FuturesUnordered<BoxFuture<'static, (Span, Result<Answer, Error>)>>,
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
        let is_resumed = cursor.is_some();
        let cursor = cursor.map_or(Ok(self.own(Cursor::new(from, to))), decode)?;
        if cursor.table != self.current_table().map(Table::id) {
            let reason = "the cursor is for another table, or for one of this name that has been dropped";
            return Err(Error::Invalid {
                reason: Reason::StaleCursor.saying(format!("{reason}. {BEGIN_AGAIN}")),
            });
        }
        if *cursor.range() != Fences::new(from, to) {
            let reason = format!("the cursor is for another range, {}", ScanKey::show_range(cursor.range()));
            return Err(Error::Invalid { reason: reason.into() });
        }
        let poller = Poller::new(cursor, until);
        Ok(Feed {
            client: self.clone(),
            poller,
            is_resumed,
            began: Instant::now(),
            page_bytes: Scan::MAX_BYTES,
            passed: Seen::default(),
            last_covered: Fences::new(from, Some(from)),
            calls: FuturesUnordered::new(),
        })
    }

    /// Returns a cursor from which [`Client::changes`] reads at least every write and delete in `[from, to)` that is made after this
    /// returns. It reads no records. So a copy can be made by scans, side by side, and then be kept up to date.
    pub async fn present_cursor(&self, from: &[u8], to: Option<&[u8]>) -> Result<Vec<u8>, Error> {
        let mut feed =
            self.changes(from, to, Some(&self.own(Cursor::past_all(from, to)).encode()), Until::CaughtUp)?;
        let mut give_up_at = Instant::now() + self.timeout;
        while let Some(update) = feed.next_update().await? {
            match update {
                Update::Page(_) => give_up_at = Instant::now() + self.timeout,
                // A range that is down may be refused a leaf at a time.
                Update::HeldBack { .. } if Instant::now() >= give_up_at => break,
                Update::HeldBack { .. } => {}
            }
        }
        Ok(feed.poller.cursor().found().encode())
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

fn decode(cursor: &[u8]) -> Result<Cursor, Error> {
    Cursor::decode(cursor).map_err(|damaged| Error::Invalid { reason: damaged.to_string().into() })
}

impl Feed {
    /// Presents these receipts for every page, beside those of the cursor, as [`Client::pass_on`] does.
    pub fn presenting(self, passed: Seen) -> Feed {
        Feed { passed, ..self }
    }

    /// Returns into how many ranges a cursor divides its keys, without decoding them. A feed's memory grows with that number.
    pub fn pieces_in(cursor: &[u8]) -> usize {
        Cursor::count_pieces(cursor)
    }

    /// Waits for the next update, or returns `None` if the feed has ended. Dropping the future loses nothing.
    pub async fn next_update(&mut self) -> Result<Option<Update>, Error> {
        while !self.poller.has_ended() {
            let now = self.now();
            while let Some(Poll { span, mut request, seen }) = self.poller.poll(now) {
                request.scan.max_bytes = self.page_bytes;
                let receipts = [seen.receipts(), self.passed.receipts()].concat();
                let seen = Seen::new(seen.recovery.max(self.passed.recovery), receipts);
                let (client, op) = (self.client.clone(), Op::Changes(Box::new(request)));
                let call = async move { client.call_presenting(op, seen).await };
                self.calls.push(call.map(|answer| (span, answer)).boxed());
            }
            let pause = self.poller.wake_at() - now;
            if self.calls.is_empty() {
                sleep(pause).await;
            } else if let Ok(Some((span, answer))) = timeout(pause, self.calls.next()).await {
                return self.handle_answer(span, answer).map(Some);
            }
        }
        Ok(None)
    }

    /// Returns the place after the updates that have been returned. Store it once you have applied them.
    pub fn cursor(&self) -> Vec<u8> {
        self.poller.cursor().encode()
    }

    /// Returns the keys for which the last page spoke.
    #[doc(hidden)]
    pub fn last_covered(&self) -> &Fences {
        &self.last_covered
    }

    /// Returns the ranges whose last request failed, in order.
    #[doc(hidden)]
    pub fn held_back(&self) -> Vec<Fences> {
        self.poller.held_back()
    }

    /// Tells a new feed what an earlier one found held back, so that no other keys wait for those. The `seed` shuffles them.
    #[doc(hidden)]
    pub fn set_apart(&mut self, held_back: &[Fences], seed: u64) {
        self.poller.set_apart(held_back, seed);
    }

    /// Returns the cursor to store in place of `stored` before `page` is applied, if it differs. A reader that stops after emptying a
    /// range lacks records that have not changed, and a later feed from `stored` might not send those.
    pub fn cursor_while_applying(stored: &[u8], page: &ChangePage) -> Result<Option<Vec<u8>>, Error> {
        if page.refilled().next().is_none() {
            return Ok(None);
        }
        let mut cursor = decode(stored)?;
        // A group replaces each leaf that has ever had a delete for such a reader. One that has seen nothing is told of no delete.
        for keys in page.refilled() {
            cursor.go_back_to(keys, Revision::OF_FORMAT_7);
        }
        Ok(Some(cursor.encode()).filter(|rewound| rewound != stored))
    }

    /// Asks for smaller pages than the largest.
    pub fn with_page_bytes(self, page_bytes: u32) -> Feed {
        Feed { page_bytes, ..self }
    }

    /// Returns about how much the feed comes to hold if no further update is taken.
    pub fn bytes_in_flight(&self) -> usize {
        self.calls.len() * self.page_bytes as usize
    }

    fn now(&self) -> Time {
        Time::ZERO + self.began.elapsed()
    }

    fn handle_answer(&mut self, span: Span, answer: Result<Answer, Error>) -> Result<Update, Error> {
        let (error, refused) = match answer {
            Ok(Answer { outcome: Outcome::Changes(page), receipt, .. }) => {
                return self.handle_page(span, page, receipt);
            }
            Ok(Answer { outcome: Outcome::Failed(failure), .. }) => {
                (Error::from_failure(false, &failure), failure.range)
            }
            Ok(_) => (mismatch(false), None),
            Err(error) => (error, None),
        };
        let keys = self.poller.handle_failure(self.now(), span, refused.as_ref());
        match error {
            Error::Refused { reason, kind: kind @ Some(FailureKind::RolledBack) } => {
                Err(Error::Refused { reason: reason.reworded(|text| format!("{text}. {BEGIN_AGAIN}")), kind })
            }
            Error::Invalid { .. }
            | Error::Refused { kind: Some(FailureKind::Denied | FailureKind::Invalid), .. } => Err(error),
            error => Ok(Update::HeldBack { keys, error }),
        }
    }

    fn handle_page(
        &mut self,
        span: Span,
        mut page: Box<ChangePage>,
        receipt: Option<Receipt>,
    ) -> Result<Update, Error> {
        let keys = span.keys().clone();
        if self.is_resumed {
            self.poller.cursor().replace_unseen(&keys, &mut page);
        }
        match self.poller.handle_page(self.now(), span, &page, receipt) {
            Ok(()) => {
                self.last_covered = page.covered(&keys);
                Ok(Update::Page(page))
            }
            Err(wrong @ WrongEpoch::GroupIsBehind) => {
                let error =
                    Error::Refused { reason: wrong.to_string().into(), kind: Some(FailureKind::Unavailable) };
                Ok(Update::HeldBack { keys, error })
            }
            Err(wrong) => Err(Error::Invalid {
                reason: Reason::StaleCursor
                    .saying(format!("{}: {wrong}. {BEGIN_AGAIN}", words::STALE_CURSOR)),
            }),
        }
    }
}

impl Error {
    /// Whether a feed's cursor was refused, as [`Error::Invalid`], because of a restore, a fork or an accepted loss.
    pub fn is_stale_cursor(&self) -> bool {
        self.why() == Reason::StaleCursor
    }
}
