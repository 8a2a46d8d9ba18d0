//! Many operations in one call.

use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures_util::future::{join_all, ready};
use futures_util::{FutureExt, TryFutureExt};
use tonic::Code;

use super::caller::Caller;
use super::proto::{BatchRequest, BatchResponse, Failure, OperationResult};
use super::{operation, receipts};

/// gRPC libraries drop a response beyond 4 MiB, and with it the outcomes of the batch's writes.
const MAX_FOUND_BYTES: usize = 3 << 20;

pub async fn perform(caller: &Caller, request: BatchRequest) -> Result<BatchResponse, Failure> {
    let shared = receipts::decode(&request.receipts)?;
    let found_bytes = AtomicUsize::new(0);
    let begin = |operation| {
        let (op, own) = operation::any(operation)?;
        caller.begin((op, if own.is_empty() { shared.clone() } else { own }))
    };
    let end = |result: Result<OperationResult, Failure>| {
        let result = result?;
        let value = result.value.map(|value| fit(value, &found_bytes, caller)).transpose()?;
        Ok(OperationResult { value, ..result })
    };
    // All at once, so that those for a dead range hold up no others.
    let calls =
        request.operations.into_iter().map(|operation| ready(begin(operation)).try_flatten().map(end));
    let results = join_all(calls).await;
    let results = results.into_iter().map(|result| match result {
        Ok(result) => result,
        Err(failure) => OperationResult { failure: Some(failure), ..Default::default() },
    });
    Ok(BatchResponse { results: results.collect() })
}

fn fit(value: Bytes, found_bytes: &AtomicUsize, caller: &Caller) -> Result<Bytes, Failure> {
    if found_bytes.fetch_add(value.len(), Ordering::Relaxed) < MAX_FOUND_BYTES {
        return caller.keep(value.len()).map(|()| value);
    }
    let message = "the batch's response is full. Ask for this key again.".into();
    Err(Failure { code: Code::ResourceExhausted.into(), message, refused: true })
}
