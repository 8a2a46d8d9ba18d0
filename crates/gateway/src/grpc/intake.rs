//! A request's limits, checked before tonic decodes it.
//!
//! An empty operation is two bytes on the wire and a hundred in memory. A batch that was counted only once it had
//! been decoded would let a caller fill the machine's memory cheaply.

use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use futures_util::stream::{self, StreamExt};
use prost::Message;
use tokio::sync::mpsc;

use super::changes::MAX_CURSOR_BYTES;
use super::proto::Failure;
use crate::visitor::Visitor;

/// What gRPC's libraries take by default.
pub const MAX_BYTES: usize = 4 << 20;
/// A feed's request has room for the largest cursor.
const MAX_FEED_BYTES: usize = MAX_CURSOR_BYTES + (1 << 20);
const MAX_OPERATIONS: usize = 1000;
/// What an operation takes while it waits: its future, its timer, and its places in the lane and the router.
const OPERATION_BYTES: usize = 2048;
/// gRPC puts a flag and a length before each message.
const HEADER_BYTES: usize = 5;

/// A `BatchRequest`, a `WhereManyRequest` or an `AtomicRequest` whose operations or steps take no memory.
#[derive(Message)]
struct Outline {
    #[prost(message, repeated, tag = "1")]
    operations: Vec<()>,
}

/// Takes the messages of a streaming call as they come, so that they are charged for. Its handler reads no more of them while
/// the caller reads no answers, and HTTP/2 would keep them, each with the buffer in which it arrived.
pub async fn read_ahead(request: Request) -> Request {
    request.map(|body| {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let mut pieces = body.into_data_stream();
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    piece = pieces.next() => {
                        let Some(piece) = piece else { return };
                        let has_failed = piece.is_err();
                        if sender.send(piece).is_err() || has_failed {
                            return;
                        }
                    }
                    () = sender.closed() => return,
                }
            }
        });
        Body::from_stream(stream::poll_fn(move |cx| receiver.poll_recv(cx)))
    })
}

/// Reads the whole request, and refuses it if it is beyond the limits. Returns its size.
pub async fn read(request: &mut Request) -> Result<usize, Failure> {
    let limit = if request.uri().path().ends_with("/Changes") { MAX_FEED_BYTES } else { MAX_BYTES };
    let body = std::mem::take(request.body_mut());
    // Or it broke off, and then nobody is left to read the reason.
    let too_large = |_| Failure::invalid(format!("the request is beyond the limit of {limit} bytes"));
    let body = to_bytes(body, limit).await.map_err(too_large)?;
    let is_batch = ["/Batch", "/WhereMany"].iter().any(|method| request.uri().path().ends_with(method));
    if is_batch || request.uri().path().ends_with("/Atomic") {
        let (name, parts) = if is_batch { ("batch", "operations") } else { ("atomic write", "steps") };
        let outline = Outline::decode(body.get(HEADER_BYTES..).unwrap_or_default());
        let count = outline
            .map_err(|_| Failure::invalid(format!("the request is not one uncompressed {name}")))?
            .operations
            .len();
        if count > MAX_OPERATIONS {
            return Err(Failure::invalid(format!(
                "the {name} has {count} {parts}, and the limit is {MAX_OPERATIONS}"
            )));
        }
        let visitor: &Arc<Visitor> = request.extensions().get().expect("every request has its visitor");
        if is_batch && !visitor.bill.admit(count * OPERATION_BYTES) {
            return Err(Failure::over_allowance());
        }
    }
    let bytes = body.len();
    *request.body_mut() = Body::from(body);
    Ok(bytes)
}
