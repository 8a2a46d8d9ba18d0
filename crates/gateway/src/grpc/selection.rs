//! Counts and exports as streams. Each response says where to carry on, on any machine.

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use rightlink_client::{Client, Depots, Grouping, ScanError, Selection};
use rightlink_tree::{Fences, Key};
use rightlink_wire::{Op, Scan};
use tonic::Status;

use super::caller::Caller;
use super::proto::count_request::By;
use super::proto::{self, Count, CountRequest, CountResponse, ExportRequest, ExportResponse, Failure};
use super::{receipts, scan, snapshots};

/// What an export reads ahead of its caller.
const EXPORT_BYTES: usize = 4 << 20;
/// What the pieces of a count hold at most.
const COUNT_BYTES: usize = 2 << 20;
/// The ranges of so many entries in a list of depots take under 1 MiB.
const MAX_DEPOT_RUNS: usize = 10_000;

pub type Responses<T> = BoxStream<'static, Result<T, Status>>;

pub async fn count(caller: &Caller, request: CountRequest) -> Result<Responses<CountResponse>, Failure> {
    let grouping = match By::try_from(request.by) {
        Ok(By::Total) => Grouping::Total,
        Ok(By::Depot) => Grouping::Depot,
        Ok(By::Hour) => Grouping::Hour,
        Err(_) => return Err(Failure::invalid(format!("{} is no value of `by`", request.by))),
    };
    let (client, selection) = admit(caller, request.selection, request.consistent, COUNT_BYTES).await?;
    let (client, log) = client.noting_receipts();
    let counter = client.counter(selection, grouping).presenting(receipts::decode(&request.receipts)?);
    let responses = stream::try_unfold(Some((counter, log)), |counter| async move {
        let Some((mut counter, log)) = counter else { return Ok(None) };
        let (counts, end) = counter.next_part().await.map_err(stopped)?.unzip();
        let counts = counts.into_iter().flatten();
        let counts =
            counts.map(|(bucket, records)| Count { depot: bucket.depot, hour: bucket.hour, records });
        let cursor = end.and_then(|end| end.key().cloned()).map(Bytes::from);
        let receipts = receipts::encode(log.take());
        let counter = cursor.is_some().then_some((counter, log));
        Ok(Some((CountResponse { counts: counts.collect(), cursor, receipts, is_opening: false }, counter)))
    });
    Ok(responses.boxed())
}

pub async fn export(caller: &Caller, request: ExportRequest) -> Result<Responses<ExportResponse>, Failure> {
    let (client, selection) = admit(caller, request.selection, request.consistent, EXPORT_BYTES).await?;
    let (client, log) = client.noting_receipts();
    let export = client.export(selection).holding_at_most(EXPORT_BYTES);
    let export = export.presenting(receipts::decode(&request.receipts)?);
    let responses = stream::try_unfold(Some((export, log)), |export| async move {
        let Some((mut export, log)) = export else { return Ok(None) };
        let page = export.next_page().await.map_err(stopped)?;
        let receipts = receipts::encode(log.take());
        let Some(rows) = page else {
            return Ok(Some((ExportResponse { receipts, ..ExportResponse::default() }, None)));
        };
        let rows = scan::rows_of(&rows);
        let cursor = rows.last().map(|row| Key::after(&row.key).into());
        Ok(Some((ExportResponse { rows, cursor, receipts, is_opening: false }, Some((export, log)))))
    });
    Ok(responses.boxed())
}

/// Checks the caller's right to the selection, and charges it for the bytes that its stream will hold.
async fn admit(
    caller: &Caller,
    selection: Option<proto::Selection>,
    is_consistent: bool,
    bytes: usize,
) -> Result<(Client, Selection), Failure> {
    let proto::Selection { start, end, depots, since, until } = selection.unwrap_or_default();
    if depots.split(',').nth(MAX_DEPOT_RUNS).is_some() {
        return Err(Failure::invalid(format!(
            "a selection may list at most {MAX_DEPOT_RUNS} depots or runs of depots"
        )));
    }
    let depots =
        (!depots.is_empty()).then(|| depots.parse::<Depots>()).transpose().map_err(Failure::invalid)?;
    let selection = Selection { keys: Fences::new(&start, end.as_deref()), depots, since, until };
    caller.admit(&mut Op::Ping)?.check_selection(&selection)?;
    let ranges = selection.ranges();
    for keys in &ranges {
        caller.admit(&mut Op::Scan(Scan::of(keys)))?;
    }
    caller.keep(bytes + size_of_val(&ranges[..]))?;
    let client = match selection.hull().filter(|_| is_consistent) {
        Some(keys) => snapshots::admit(caller, &keys)?.0.at_own_snapshot_of(&selection).await?,
        None => caller.admit(&mut Op::Ping)?.clone(),
    };
    Ok((client, selection))
}

fn stopped(stopped: ScanError) -> Status {
    Failure::from(stopped.error).into()
}
