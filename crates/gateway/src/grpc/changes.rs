//! The change feed as a stream. Each response has the cursor, so any machine can carry on after it.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use rightlink_client::{Error, Feed, Until, Update};
use rightlink_tree::Fences;
use rightlink_wire::{Op, Scan};
use tonic::Status;

use super::caller::Caller;
use super::proto::{ChangedRow, ChangesRequest, ChangesResponse, Failure, HeldBack, KeyRange};

/// An empty response is sent after this long, so that a caller is never left waiting in silence.
const HEARTBEAT: Duration = Duration::from_millis(500);
/// A stream reads several pages at once, and holds them while its caller does not read.
const PAGE_BYTES: u32 = 64 * 1024;
/// A feed takes about so many bytes of memory for each byte of its cursor.
const CURSOR_GROWTH: usize = 16;

pub type Responses = BoxStream<'static, Result<ChangesResponse, Status>>;

pub async fn begin(caller: Caller, request: ChangesRequest) -> Result<Responses, Failure> {
    let ChangesRequest { start, end, cursor, follow } = request;
    let mut whole = Op::Scan(Scan::of(&Fences::new(&start, end.as_deref())));
    let until = if follow { Until::Dropped } else { Until::CaughtUp };
    let cursor = Some(&cursor[..]).filter(|cursor| !cursor.is_empty());
    let feed = caller.admit(&mut whole)?.changes(&start, end.as_deref(), cursor, until)?;
    let mut reader = Reader { feed: feed.with_page_bytes(PAGE_BYTES), caller, whole, charged: 0 };
    // The first is sent even if it is empty, since it tells the caller that its cursor was accepted.
    let first = reader.respond(Duration::ZERO).await?;
    let rest = stream::try_unfold((!first.is_last).then_some(reader), |reader| async move {
        let Some(mut reader) = reader else { return Ok(None) };
        let response = reader.respond(HEARTBEAT).await?;
        let reader = (!response.is_last).then_some(reader);
        Ok(Some((response, reader)))
    });
    Ok(stream::iter([Ok(first)]).chain(rest).boxed())
}

struct Reader {
    feed: Feed,
    caller: Caller,
    /// The scan that the caller must have the right to make.
    whole: Op,
    /// The most bytes that the feed has held so far.
    charged: usize,
}

impl Reader {
    async fn respond(&mut self, patience: Duration) -> Result<ChangesResponse, Failure> {
        let response = next_response(&mut self.feed, patience).await?;
        // The stream may outlast its caller's certificate.
        self.caller.admit(&mut self.whole)?;
        let held = self.feed.bytes_in_flight() + CURSOR_GROWTH * response.cursor.len();
        if held > self.charged {
            self.caller.keep(held - std::mem::replace(&mut self.charged, held))?;
        }
        Ok(response)
    }
}

/// Returns the next update, but passes over empty pages for as long as `patience`.
async fn next_response(feed: &mut Feed, patience: Duration) -> Result<ChangesResponse, Error> {
    let (mut response, began) = (ChangesResponse::default(), Instant::now());
    loop {
        match feed.next_update().await? {
            Some(Update::Page(page)) if page.is_empty() && began.elapsed() < patience => continue,
            Some(Update::Page(page)) => {
                response.replaced = page.replaced.iter().map(range).collect();
                response.rows.extend(page.entries().map(|(key, value, revision)| ChangedRow {
                    key: Bytes::copy_from_slice(key),
                    value: Bytes::copy_from_slice(value),
                    revision: revision.0,
                }));
            }
            Some(Update::HeldBack { keys, error }) => {
                response.held_back =
                    Some(HeldBack { keys: Some(range(&keys)), reason: error.reason().into() });
            }
            None => response.is_last = true,
        }
        return Ok(ChangesResponse { cursor: feed.cursor().into(), ..response });
    }
}

fn range(keys: &Fences) -> KeyRange {
    KeyRange { start: keys.low.clone().into(), end: keys.high.key().cloned().map(Bytes::from) }
}
