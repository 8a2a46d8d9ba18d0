//! The change feed as a stream. Any machine can carry on from a cursor that it has sent.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use rightlink_client::{Error, Feed, ReceiptLog, Until, Update};
use rightlink_tree::Fences;
use rightlink_wire::{Op, Scan};
use tonic::Status;

use super::caller::Caller;
use super::proto::{Cause, ChangedRow, ChangesRequest, ChangesResponse, Failure, HeldBack, KeyRange};
use super::receipts;

/// An empty response is sent after this long, so that a caller is never left waiting in silence.
const HEARTBEAT: Duration = Duration::from_millis(500);
/// A stream reads several pages at once, and holds them while its caller does not read.
const PAGE_BYTES: u32 = 32 * 1024;
/// A feed takes about so many bytes of memory for each byte of its cursor.
const CURSOR_GROWTH: usize = 16;
/// It takes this much for each piece of the cursor that it begins with, however few bytes a caller has written that in.
const PIECE_BYTES: usize = 448;
const MAX_PIECES: usize = 100_000;
pub const MAX_CURSOR_BYTES: usize = 15 << 20;
/// A machine that may be cut off ends a stream that follows, once it has read no page for this long.
const LONGEST_DROUGHT: Duration = Duration::from_secs(5);
/// A cursor grows with the number of extents. A larger one than this is sent once as many bytes of rows have been, and with
/// each heartbeat.
const SMALL_CURSOR_BYTES: usize = 1024;

pub type Responses = BoxStream<'static, Result<ChangesResponse, Status>>;

pub async fn begin(caller: Caller, request: ChangesRequest) -> Result<Responses, Failure> {
    let ChangesRequest { start, end, cursor, follow, receipts } = request;
    let mut whole = Op::Scan(Scan::of(&Fences::new(&start, end.as_deref())));
    let until = if follow { Until::Dropped } else { Until::CaughtUp };
    let charged = PIECE_BYTES * pieces_in(&cursor)?;
    caller.keep(charged)?;
    let cursor = Some(&cursor[..]).filter(|cursor| !cursor.is_empty());
    let (client, log) = caller.admit(&mut whole)?.noting_receipts();
    let feed =
        client.changes(&start, end.as_deref(), cursor, until)?.presenting(receipts::decode(&receipts)?);
    let mut reader = Reader {
        cursor: SentCursor { bytes: feed.cursor().into(), ..SentCursor::default() },
        announced: None,
        feed: feed.with_page_bytes(PAGE_BYTES),
        log,
        caller,
        whole,
        charged,
        drought: Drought { since: Instant::now(), ending: None },
    };
    // The first is sent even if it is empty, since it tells the caller that its cursor was accepted.
    let first = reader.respond(Duration::ZERO).await?;
    let rest = stream::try_unfold((!first.is_last).then_some(reader), move |reader| async move {
        let Some(mut reader) = reader else { return Ok(None) };
        if let Some(error) = reader.drought.ending.take().filter(|_| follow) {
            return Err(Failure::from(error).into());
        }
        let response = reader.respond(HEARTBEAT).await?;
        let reader = (!response.is_last).then_some(reader);
        Ok(Some((response, reader)))
    });
    Ok(stream::iter([Ok(first)]).chain(rest).boxed())
}

/// Returns the number of a cursor's pieces. It refuses one that is too large, whether that is to be taken or given out.
fn pieces_in(cursor: &[u8]) -> Result<usize, Failure> {
    let pieces = Feed::pieces_in(cursor);
    if pieces > MAX_PIECES || cursor.len() > MAX_CURSOR_BYTES {
        return Err(Failure::invalid(format!(
            "the cursor has more than {MAX_PIECES} pieces or {MAX_CURSOR_BYTES} bytes. Follow the keys with several feeds"
        )));
    }
    Ok(pieces)
}

struct Reader {
    feed: Feed,
    log: ReceiptLog,
    caller: Caller,
    /// The scan that the caller must have the right to make.
    whole: Op,
    /// The most bytes that the feed has held so far.
    charged: usize,
    cursor: SentCursor,
    /// A page for which the last response has prepared the caller's cursor.
    announced: Option<Update>,
    drought: Drought,
}

/// The time in which the feed has read no page.
struct Drought {
    since: Instant,
    /// Why its caller should now ask another machine.
    ending: Option<Error>,
}

/// What is known of the cursor that was sent last.
#[derive(Default)]
struct SentCursor {
    bytes: Bytes,
    at: Option<Instant>,
    row_bytes_since: usize,
}

impl SentCursor {
    /// Adds the cursor to a response, if it is due.
    fn attach(&mut self, response: &mut ChangesResponse, cursor: impl FnOnce() -> Vec<u8>) {
        self.row_bytes_since +=
            response.rows.iter().map(|row| row.key.len() + row.value.len()).sum::<usize>();
        let is_cheap = self.bytes.len() <= SMALL_CURSOR_BYTES.max(self.row_bytes_since);
        if is_cheap || response.is_last || self.at.is_none_or(|at| at.elapsed() >= HEARTBEAT) {
            response.cursor = cursor().into();
            *self =
                SentCursor { bytes: response.cursor.clone(), at: Some(Instant::now()), row_bytes_since: 0 };
        }
    }
}

impl Reader {
    async fn respond(&mut self, patience: Duration) -> Result<ChangesResponse, Failure> {
        let update = match self.announced.take() {
            None => next_update(&mut self.feed, &mut self.drought, patience).await?,
            announced => announced,
        };
        let mut response = ChangesResponse::default();
        if let Some(Update::Page(page)) = &update
            && let Some(cursor) = Feed::cursor_while_applying(&self.cursor.bytes, page)?
        {
            response.cursor = cursor.into();
            (self.cursor.bytes, self.announced) = (response.cursor.clone(), update);
        } else {
            response = response_of(update, &mut self.drought);
            self.cursor.attach(&mut response, || self.feed.cursor());
        }
        response.receipts = receipts::encode(self.log.take());
        pieces_in(&response.cursor)?;
        // The stream may outlast its caller's certificate.
        self.caller.admit(&mut self.whole)?;
        let held = self.feed.bytes_in_flight() + CURSOR_GROWTH * self.cursor.bytes.len();
        if held > self.charged {
            self.caller.keep(held - std::mem::replace(&mut self.charged, held))?;
        }
        Ok(response)
    }
}

/// Returns the next update, but passes over empty pages for as long as `patience`.
async fn next_update(
    feed: &mut Feed,
    drought: &mut Drought,
    patience: Duration,
) -> Result<Option<Update>, Error> {
    let began = Instant::now();
    loop {
        let update = feed.next_update().await?;
        if let Some(Update::Page(page)) = &update {
            drought.since = Instant::now();
            if page.is_empty() && began.elapsed() < patience {
                continue;
            }
        }
        return Ok(update);
    }
}

fn response_of(update: Option<Update>, drought: &mut Drought) -> ChangesResponse {
    let mut response = ChangesResponse::default();
    match update {
        Some(Update::Page(page)) => {
            response.replaced = page.replaced.iter().map(range).collect();
            response.rows.extend(page.entries().map(|(key, value, revision)| ChangedRow {
                key: Bytes::copy_from_slice(key),
                value: Bytes::copy_from_slice(value),
                revision: revision.0,
            }));
        }
        Some(Update::HeldBack { keys, error }) => {
            let (cause, reason) = (Cause::of(&error), error.reason().into());
            response.held_back = Some(HeldBack { keys: Some(range(&keys)), reason, cause: cause.into() });
            if matches!(cause, Cause::MayBeCutOff | Cause::Busy) && drought.since.elapsed() >= LONGEST_DROUGHT
            {
                drought.ending = Some(error);
            }
        }
        None => response.is_last = true,
    }
    response
}

fn range(keys: &Fences) -> KeyRange {
    KeyRange { start: keys.low.clone().into(), end: keys.high.key().cloned().map(Bytes::from) }
}

#[test]
fn a_large_cursor_is_sent_first_and_last_and_after_as_many_bytes_of_rows() {
    // No heartbeat comes due, however slowly this runs.
    let (mut sent, far_ahead) = (SentCursor::default(), Instant::now() + Duration::from_secs(3600));
    let has_cursor = (0..10).map(|place| {
        let row = ChangedRow { value: vec![0; 3000].into(), ..ChangedRow::default() };
        let mut response = ChangesResponse { rows: vec![row], is_last: place == 9, ..Default::default() };
        sent.attach(&mut response, || vec![0; 10_000]);
        sent.at = Some(far_ahead);
        u8::from(!response.cursor.is_empty())
    });
    assert_eq!(has_cursor.collect::<Vec<_>>(), [1, 0, 0, 0, 1, 0, 0, 0, 1, 1]);
}
