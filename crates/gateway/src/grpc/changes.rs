//! The change feed as a stream. Any machine can carry on from a cursor that it has sent.

use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use rightlink_client::{Error, Feed, ReceiptLog, Step, Steps, Until, Update};
use rightlink_tree::Fences;
use rightlink_wire::{Op, Scan};
use tonic::Status;

use super::caller::Caller;
use super::proto::{Cause, ChangedRow, ChangesRequest, ChangesResponse, Failure, HeldBack, KeyRange};
use super::receipts;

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
        steps: feed.with_page_bytes(PAGE_BYTES).into_steps(),
        log,
        caller,
        whole,
        charged,
        ending: None,
    };
    // The first is sent even if it is empty, since it tells the caller that its cursor was accepted.
    let first = reader.respond().await?;
    let rest = stream::try_unfold((!first.is_last).then_some(reader), move |reader| async move {
        let Some(mut reader) = reader else { return Ok(None) };
        if let Some(error) = reader.ending.take().filter(|_| follow) {
            return Err(Failure::from(error).into());
        }
        let response = reader.respond().await?;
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
    steps: Steps,
    log: ReceiptLog,
    caller: Caller,
    /// The scan that the caller must have the right to make.
    whole: Op,
    /// The most bytes that the feed has held so far.
    charged: usize,
    /// Why its caller should now ask another machine.
    ending: Option<Error>,
}

impl Reader {
    async fn respond(&mut self) -> Result<ChangesResponse, Failure> {
        let Step { update, has_new_cursor, is_last } = self.steps.next_step().await?;
        let cursor = if has_new_cursor { self.steps.cursor().clone() } else { Bytes::new() };
        let mut response = ChangesResponse { cursor, is_last, ..self.response_of(update) };
        response.receipts = receipts::encode(self.log.take());
        pieces_in(&response.cursor)?;
        // The stream may outlast its caller's certificate.
        self.caller.admit(&mut self.whole)?;
        let held = self.steps.bytes_in_flight() + CURSOR_GROWTH * self.steps.cursor().len();
        if held > self.charged {
            self.caller.keep(held - std::mem::replace(&mut self.charged, held))?;
        }
        Ok(response)
    }

    fn response_of(&mut self, update: Option<Update>) -> ChangesResponse {
        let mut response = ChangesResponse::default();
        match update {
            Some(Update::Page(page)) => {
                response.replaced = page.replaced.iter().map(range).collect();
                response.deleted = page.deleted_keys().map(Bytes::copy_from_slice).collect();
                response.rows.extend(page.entries().map(|(key, value, revision)| ChangedRow {
                    key: Bytes::copy_from_slice(key),
                    value: Bytes::copy_from_slice(value),
                    revision: revision.0,
                }));
            }
            Some(Update::HeldBack { keys, error }) => {
                let (cause, reason) = (Cause::of(&error), error.reason().into());
                response.held_back = Some(HeldBack { keys: Some(range(&keys)), reason, cause: cause.into() });
                if matches!(cause, Cause::MayBeCutOff | Cause::Busy)
                    && self.steps.drought() >= LONGEST_DROUGHT
                {
                    self.ending = Some(error);
                }
            }
            None => {}
        }
        response
    }
}

fn range(keys: &Fences) -> KeyRange {
    KeyRange { start: keys.low.clone().into(), end: keys.high.key().cloned().map(Bytes::from) }
}
