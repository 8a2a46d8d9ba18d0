//! Reading a whole request before any of it is decoded.
//!
//! An empty operation is two bytes on the wire and a hundred in memory. Tonic would decode a batch of them and
//! then wait for the request's end, so a caller that never sent one could fill the machine's memory cheaply.

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use rightlink_wire::MAX_CLIENT_FRAME;
use tonic::Status;

use super::proto::Failure;

pub async fn read_whole(request: Request, next: Next) -> Response {
    let (head, body) = request.into_parts();
    match to_bytes(body, MAX_CLIENT_FRAME).await {
        Ok(body) => next.run(Request::from_parts(head, Body::from(body))).await,
        // Or it broke off, and then nobody is left to read this.
        Err(_) => {
            let reason = format!("the request is beyond the limit of {MAX_CLIENT_FRAME} bytes");
            Status::from(Failure::invalid(reason)).into_http()
        }
    }
}
