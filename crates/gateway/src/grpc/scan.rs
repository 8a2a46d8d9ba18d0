//! A scan as a stream of pages. The next is read only when HTTP/2's flow control has room for it.

use futures_util::stream::{self, BoxStream, StreamExt};
use rightlink_client::{Pages, Rows, ScanError, ScanRange};
use rightlink_wire::{Op, Scan};
use tonic::Status;
use tonic::metadata::MetadataValue;

use super::caller::Caller;
use super::proto::{Failure, Row, ScanRequest, ScanResponse};
use super::receipts;

const CURSOR: &str = "rightlink-cursor-bin";

pub type Responses = BoxStream<'static, Result<ScanResponse, Status>>;

pub async fn begin(caller: &Caller, request: ScanRequest) -> Result<Responses, Status> {
    let ScanRequest { start: from, end: to, reverse, limit, max_bytes, receipts } = request;
    // A caller that keeps receipts must also be able to doubt a page that says there is nothing.
    let wants_empty = !receipts.is_empty();
    let whole = Scan { from: from.clone(), to: to.clone(), reverse, max_rows: 0, max_bytes: 0 };
    let client = caller.admit(&mut Op::Scan(whole))?;
    let mut pages = client
        .scan(ScanRange { from, to, reverse, limit: (limit > 0).then_some(limit) })
        .ending_after((max_bytes > 0).then_some(max_bytes))
        .presenting(receipts::decode(&receipts)?);
    // Most scans have one page. With it in hand, the headers, the rows and the trailers leave in one write.
    let first = next_response(&mut pages, wants_empty).await?;
    let row_bytes = |row: &Row| size_of::<Row>() + row.key.len() + row.value.len();
    caller.keep(first.iter().flat_map(|page| &page.rows).map(row_bytes).sum())?;
    let rest = stream::try_unfold(pages, move |mut pages| async move {
        Ok(next_response(&mut pages, wants_empty).await?.map(|response| (response, pages)))
    });
    Ok(stream::iter(first.map(Ok)).chain(rest).boxed())
}

async fn next_response(pages: &mut Pages, wants_empty: bool) -> Result<Option<ScanResponse>, Status> {
    let page = if wants_empty { pages.next_page_even_if_empty().await } else { pages.next_page().await };
    let Some(rows) = page.map_err(stopped)? else { return Ok(None) };
    Ok(Some(ScanResponse {
        rows: rows_of(&rows),
        cursor: pages.rest().and_then(ScanRange::cursor).cloned(),
        receipt: receipts::encode(pages.receipt()),
    }))
}

pub fn rows_of(rows: &Rows) -> Vec<Row> {
    let bytes = rows.packed();
    rows.iter().map(|(key, value)| Row { key: bytes.slice_ref(key), value: bytes.slice_ref(value) }).collect()
}

fn stopped(ScanError { error, rest }: ScanError) -> Status {
    let mut status = Status::from(Failure::from(error));
    if let Some(cursor) = rest.cursor() {
        status.metadata_mut().insert_bin(CURSOR, MetadataValue::from_bytes(cursor));
    }
    status
}
