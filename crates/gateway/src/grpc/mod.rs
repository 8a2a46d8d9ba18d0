//! The store's operations, for callers in any language: `proto/rightlink/store.proto`.
//!
//! The gateway keeps nothing about its callers. A write's id, a scan's cursor and receipts are theirs to hold, so any
//! machine can carry on where a dead one stopped.

mod batch;
mod caller;
mod changes;
mod codec;
mod failure;
mod health;
mod intake;
mod operation;
mod parcels;
mod receipts;
mod scan;
mod selection;
mod service;
mod snapshots;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{Method, StatusCode, header};
use axum::middleware::{Next, from_fn, map_request};
use axum::response::{IntoResponse, Response};
use tonic::Status;
use tonic::codegen::Service;
use tonic::server::NamedService;
use tonic_health::pb::health_server::HealthServer;
use tonic_reflection::server::Builder;

use crate::gateway::Store;
pub(crate) use failure::{is_repeated_write, withdraw_refusal};
use proto::store_server::StoreServer;

pub mod proto {
    tonic::include_proto!("rightlink.store.v1");
}

const SCHEMA: &[u8] = tonic::include_file_descriptor_set!("schema");
/// A request for health or for a schema holds one name. tonic reserves whatever length a message claims, up to this.
const MAX_NAME_BYTES: usize = 4096;

/// Returns the routes of the services beside the store's own.
pub(crate) fn routes(store: &Store) -> Router {
    let reflection = || {
        Builder::configure()
            .register_encoded_file_descriptor_set(SCHEMA)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let (current, older) = (reflection().build_v1(), reflection().build_v1alpha());
    let (current, older) = (current.expect("the schemas are sound"), older.expect("the schemas are sound"));
    let health = HealthServer::new(store.clone()).max_decoding_message_size(MAX_NAME_BYTES);
    let current = current.max_decoding_message_size(MAX_NAME_BYTES);
    let older = older.max_decoding_message_size(MAX_NAME_BYTES);
    // Not tonic's own router, which would also answer every path that is left for HTTP.
    let reflection = Router::new()
        .route_service(&methods_of(&current), current)
        // Many tools still speak only this version.
        .route_service(&methods_of(&older), older)
        .route_layer(map_request(intake::read_ahead));
    Router::new()
        .route_service(&methods_of(&health), health)
        .merge(reflection)
        .route_layer(from_fn(require_call))
}

pub(crate) fn is_for_store(request: &Request) -> bool {
    let service = request.uri().path().strip_prefix('/').and_then(|path| path.split_once('/'));
    service.is_some_and(|(name, _)| name == proto::store_server::SERVICE_NAME)
}

pub(crate) async fn call_store(request: &mut Request) -> Response {
    match intake::read(request).await {
        Ok(bytes) => {
            let mut server =
                StoreServer::new(service::Service).max_decoding_message_size(bytes.max(intake::MAX_BYTES));
            let Ok(response) = server.call(std::mem::take(request)).await;
            response.map(Body::new)
        }
        Err(failure) => Status::from(failure).into_http(),
    }
}

/// Whether the request is a gRPC call. No page can make a browser send one to another site without first asking
/// that site's leave, which we never give.
pub(crate) fn is_call(request: &Request) -> bool {
    let kind = request.headers().get(header::CONTENT_TYPE).map(|kind| kind.as_bytes());
    request.method() == Method::POST
        && matches!(
            kind.and_then(|kind| kind.strip_prefix(b"application/grpc")),
            Some([] | [b'+' | b';', ..])
        )
}

/// tonic would carry out a request of any method and any content type.
async fn require_call(request: Request, next: Next) -> Response {
    if is_call(&request) { next.run(request).await } else { not_a_call() }
}

pub(crate) fn not_a_call() -> Response {
    (StatusCode::UNSUPPORTED_MEDIA_TYPE, "this path takes only a POST of application/grpc\n").into_response()
}

fn methods_of<S: NamedService>(_: &S) -> String {
    format!("/{}/{{method}}", S::NAME)
}
