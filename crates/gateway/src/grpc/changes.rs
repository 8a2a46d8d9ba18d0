//! The change feed as a stream. Any machine can carry on from a cursor that it has sent.

use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use rightlink_client::{Depots, Error, Feed, ReceiptLog, Selection, Step, Steps, Until, Update};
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
/// Each has its own pages under way.
const MAX_DEPOT_RUNS: usize = 256;
const MAX_PIECES: usize = 100_000;
pub const MAX_CURSOR_BYTES: usize = 15 << 20;
/// A machine that may be cut off ends a stream that follows, once it has read no page for this long.
const LONGEST_DROUGHT: Duration = Duration::from_secs(5);

pub type Responses = BoxStream<'static, Result<ChangesResponse, Status>>;

pub async fn begin(caller: Caller, request: ChangesRequest) -> Result<Responses, Failure> {
    let ChangesRequest { start, end, cursor, follow, depots, from_now, receipts } = request;
    let ranges = ranges_of(Fences::new(&start, end.as_deref()), &depots, &caller)?;
    let mut scans = Vec::from_iter(ranges.iter().map(|keys| Op::Scan(Scan::of(keys))));
    let until = if follow { Until::Dropped } else { Until::CaughtUp };
    // Besides its pieces it has lists of receipts and lineages, which only decoding it would count. With no piece it is damaged.
    let pieces = pieces_in(&cursor)?;
    let charged = if pieces > 0 { (PIECE_BYTES * pieces).max(CURSOR_GROWTH * cursor.len()) } else { 0 };
    caller.keep(charged)?;
    scans.iter_mut().try_for_each(|scan| caller.admit(scan).map(drop))?;
    let (client, log) = caller.admit(&mut Op::Ping)?.noting_receipts();
    let cursor =
        if from_now && cursor.is_empty() { client.cursor_from_now(&ranges).await?.into() } else { cursor };
    let cursor = Some(&cursor[..]).filter(|cursor| !cursor.is_empty());
    let feed = client.changes_in(&ranges, cursor, until)?.presenting(receipts::decode(&receipts)?);
    let mut reader = Reader {
        steps: feed.with_page_bytes(PAGE_BYTES).into_steps(),
        log,
        caller,
        scans,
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

fn ranges_of(keys: Fences, depots: &str, caller: &Caller) -> Result<Vec<Fences>, Failure> {
    if depots.is_empty() {
        return Ok(vec![keys]);
    }
    if depots.split(',').nth(MAX_DEPOT_RUNS).is_some() {
        return Err(Failure::invalid(format!(
            "a feed may list at most {MAX_DEPOT_RUNS} depots or runs of depots"
        )));
    }
    let depots = Some(depots.parse::<Depots>().map_err(Failure::invalid)?);
    let selection = Selection { keys, depots, ..Selection::default() };
    caller.admit(&mut Op::Ping)?.check_selection(&selection)?;
    Ok(selection.ranges())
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
    /// The scans that the caller must have the right to make.
    scans: Vec<Op>,
    /// The most bytes that the feed has held so far.
    charged: usize,
    /// Why its caller should now ask another machine.
    ending: Option<Error>,
}

impl Reader {
    async fn respond(&mut self) -> Result<ChangesResponse, Failure> {
        let Step { update, has_new_cursor, is_last, complete_to } = self.steps.next_step().await?;
        let cursor = if has_new_cursor { self.steps.cursor().clone() } else { Bytes::new() };
        let complete_to =
            complete_to.and_then(|time| Some(time.duration_since(UNIX_EPOCH).ok()?.as_micros() as u64));
        let mut response = ChangesResponse { cursor, is_last, complete_to, ..self.response_of(update) };
        response.receipts = receipts::encode(self.log.take());
        pieces_in(&response.cursor)?;
        // The stream may outlast its caller's certificate.
        self.scans.iter_mut().try_for_each(|scan| self.caller.admit(scan).map(drop))?;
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
