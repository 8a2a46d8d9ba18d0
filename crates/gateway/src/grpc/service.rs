//! The methods of `Store`.

use rightlink_wire::Op;
use tonic::{Request, Response, Status};

use super::caller::Caller;
use super::proto::*;
use super::{batch, operation, scan};

type Reply<T> = Result<Response<T>, Status>;

pub struct Service;

#[tonic::async_trait]
impl store_server::Store for Service {
    type ScanStream = scan::Responses;

    async fn get(&self, request: Request<GetRequest>) -> Reply<GetResponse> {
        let (caller, get) = Caller::of(request);
        let (op, seen) = operation::get(get)?;
        let (value, receipt) = caller.perform(op, seen).await?;
        value.iter().try_for_each(|value| caller.keep(value.len()))?;
        Ok(Response::new(GetResponse { value, receipt }))
    }

    async fn put(&self, request: Request<PutRequest>) -> Reply<PutResponse> {
        let (caller, put) = Caller::of(request);
        let (op, seen) = operation::put(put)?;
        let (_, receipt) = caller.perform(op, seen).await?;
        Ok(Response::new(PutResponse { receipt }))
    }

    async fn delete(&self, request: Request<DeleteRequest>) -> Reply<DeleteResponse> {
        let (caller, delete) = Caller::of(request);
        let (op, seen) = operation::delete(delete)?;
        let (_, receipt) = caller.perform(op, seen).await?;
        Ok(Response::new(DeleteResponse { receipt }))
    }

    async fn scan(&self, request: Request<ScanRequest>) -> Reply<scan::Responses> {
        let (caller, request) = Caller::of(request);
        scan::begin(&caller, request).await.map(Response::new)
    }

    async fn batch(&self, request: Request<BatchRequest>) -> Reply<BatchResponse> {
        let (caller, request) = Caller::of(request);
        Ok(Response::new(batch::perform(&caller, request).await?))
    }

    async fn get_stamp(&self, request: Request<GetStampRequest>) -> Reply<GetStampResponse> {
        let (caller, GetStampRequest { key }) = Caller::of(request);
        let client = caller.admit(&mut Op::Locate { key: key.clone() })?;
        let stamp = client.stamp(key).await.map_err(Failure::from)?;
        // Zero is what a caller sends who forgot the stamp.
        Ok(Response::new(GetStampResponse { stamp: stamp.0.max(1) }))
    }
}
