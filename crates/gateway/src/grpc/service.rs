//! The methods of `Store`.

use futures_util::stream::{self, StreamExt};
use rightlink_client::AtomicOutcome;
use rightlink_wire::{Op, Reading};
use tonic::{Request, Response, Status};

use super::caller::Caller;
use super::failure::EARLIER_ATTEMPTS;
use super::proto::*;
use super::{batch, changes, operation, parcels, receipts, scan, selection, snapshots};

type Reply<T> = Result<Response<T>, Status>;

pub struct Service;

#[tonic::async_trait]
impl store_server::Store for Service {
    type ScanStream = scan::Responses;
    type ChangesStream = changes::Responses;
    type CountStream = selection::Responses<CountResponse>;
    type ExportStream = selection::Responses<ExportResponse>;

    async fn get(&self, request: Request<GetRequest>) -> Reply<GetResponse> {
        let (caller, get) = Caller::of(request).await?;
        let call = caller.begin(operation::get(get)?)?;
        let OperationResult { value, revision, receipt, .. } = call.await?;
        value.iter().try_for_each(|value| caller.keep(value.len()))?;
        Ok(Response::new(GetResponse { value, revision, receipt }))
    }

    async fn put(&self, request: Request<PutRequest>) -> Reply<PutResponse> {
        let (caller, put) = Caller::of(request).await?;
        let call = caller.begin(operation::put(PutRequest { wants_revision: true, ..put })?)?;
        let OperationResult { revision, receipt, .. } = call.await?;
        Ok(Response::new(PutResponse { revision, receipt }))
    }

    async fn delete(&self, request: Request<DeleteRequest>) -> Reply<DeleteResponse> {
        let (caller, delete) = Caller::of(request).await?;
        let call = caller.begin(operation::delete(delete)?)?;
        let OperationResult { receipt, .. } = call.await?;
        Ok(Response::new(DeleteResponse { receipt }))
    }

    async fn put_if(&self, request: Request<PutIfRequest>) -> Reply<PutIfResponse> {
        let (caller, put) = Caller::of(request).await?;
        let call = caller.begin(operation::put_if(put)?)?;
        let OperationResult { written, revision, receipt, .. } = call.await?;
        Ok(Response::new(PutIfResponse { written, revision, receipt }))
    }

    async fn delete_if(&self, request: Request<DeleteIfRequest>) -> Reply<DeleteIfResponse> {
        let (caller, delete) = Caller::of(request).await?;
        let call = caller.begin(operation::delete_if(delete)?)?;
        let OperationResult { written, receipt, .. } = call.await?;
        Ok(Response::new(DeleteIfResponse { written, receipt }))
    }

    async fn atomic(&self, request: Request<AtomicRequest>) -> Reply<AtomicResponse> {
        let (caller, request) = Caller::of(request).await?;
        let (asked, atomic) = operation::atomic(request)?;
        let answer = caller.pass_on(asked)?.await?;
        let (revision, failed_key) = match AtomicOutcome::of(&atomic, &answer).map_err(Failure::from)? {
            AtomicOutcome::Written(revision) => (revision.0, Default::default()),
            AtomicOutcome::ConditionFailed { key, .. } => (0, key),
        };
        let receipt = receipts::encode(answer.receipt);
        Ok(Response::new(AtomicResponse { written: answer.is_written, revision, failed_key, receipt }))
    }

    async fn scan(&self, request: Request<ScanRequest>) -> Reply<scan::Responses> {
        let (caller, request) = Caller::of(request).await?;
        scan::begin(&caller, request).await.map(Response::new)
    }

    async fn changes(&self, request: Request<ChangesRequest>) -> Reply<changes::Responses> {
        let (caller, request) = Caller::of(request).await?;
        let opening =
            caller.wants_opening.then(|| ChangesResponse { is_opening: true, ..Default::default() });
        Ok(Response::new(opened(changes::begin(caller, request).await?, opening)))
    }

    async fn count(&self, request: Request<CountRequest>) -> Reply<Self::CountStream> {
        let (caller, request) = Caller::of(request).await?;
        let opening = caller.wants_opening.then(|| CountResponse { is_opening: true, ..Default::default() });
        Ok(Response::new(opened(selection::count(&caller, request).await?, opening)))
    }

    async fn export(&self, request: Request<ExportRequest>) -> Reply<Self::ExportStream> {
        let (caller, request) = Caller::of(request).await?;
        let opening = caller.wants_opening.then(|| ExportResponse { is_opening: true, ..Default::default() });
        Ok(Response::new(opened(selection::export(&caller, request).await?, opening)))
    }

    async fn r#where(&self, request: Request<WhereRequest>) -> Reply<WhereResponse> {
        let (caller, request) = Caller::of(request).await?;
        Ok(Response::new(parcels::find(&caller, request).await?))
    }

    async fn where_many(&self, request: Request<WhereManyRequest>) -> Reply<WhereManyResponse> {
        let (caller, request) = Caller::of(request).await?;
        Ok(Response::new(parcels::find_many(&caller, request).await?))
    }

    async fn open_snapshot(&self, request: Request<OpenSnapshotRequest>) -> Reply<OpenSnapshotResponse> {
        let (caller, request) = Caller::of(request).await?;
        Ok(Response::new(snapshots::open(&caller, request).await?))
    }

    async fn keep_snapshot(&self, request: Request<KeepSnapshotRequest>) -> Reply<KeepSnapshotResponse> {
        let (caller, request) = Caller::of(request).await?;
        Ok(Response::new(snapshots::keep(&caller, request).await?))
    }

    async fn batch(&self, request: Request<BatchRequest>) -> Reply<BatchResponse> {
        let is_repeat = request.metadata().contains_key(EARLIER_ATTEMPTS);
        let (caller, request) = Caller::of(request).await?;
        Ok(Response::new(batch::perform(caller, request, is_repeat).await?))
    }

    async fn get_stamp(&self, request: Request<GetStampRequest>) -> Reply<GetStampResponse> {
        let (caller, GetStampRequest { key }) = Caller::of(request).await?;
        let client = caller.admit(&mut Op::Locate { key: key.clone() })?;
        let Reading { stamp, run } = client.reading(key).await.map_err(Failure::from)?;
        // Zero is what a caller sends who forgot the stamp.
        Ok(Response::new(GetStampResponse { stamp: stamp.0.max(1), run: run.0 }))
    }
}

/// Puts the response first by which a caller tells a stream that is at work from one that has not begun.
fn opened<T: Send + 'static>(
    responses: selection::Responses<T>,
    opening: Option<T>,
) -> selection::Responses<T> {
    stream::iter(opening.map(Ok)).chain(responses).boxed()
}
