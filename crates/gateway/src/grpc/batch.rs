//! Many operations in one call.

use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures_util::future::{join_all, ready};
use futures_util::{FutureExt, TryFutureExt};
use rightlink_wire::{Reason, words};
use tonic::Code;

use super::caller::Caller;
use super::operation::Asked;
use super::proto::operation::Request;
use super::proto::{BatchRequest, BatchResponse, Failure, OperationResult};
use super::{operation, receipts};

/// gRPC libraries drop a response beyond 4 MiB, and with it the outcomes of the batch's writes.
pub(super) const MAX_FOUND_BYTES: usize = 3 << 20;
/// A thousand failures fit into what is left.
const MAX_MESSAGE_BYTES: usize = 900;

pub async fn perform(
    caller: Caller,
    request: BatchRequest,
    is_repeat: bool,
) -> Result<BatchResponse, Failure> {
    let shared = receipts::decode(&request.receipts)?;
    let found_bytes = AtomicUsize::new(0);
    let caller = &caller;
    let begin = |operation| {
        let Asked { op, seen, deadline, nonce } = operation::any(operation)?;
        let seen = if seen.is_empty() { shared.clone() } else { seen };
        caller.begin(Asked { op, seen, deadline: deadline.or(request.deadline), nonce })
    };
    let end = |result: Result<OperationResult, Failure>| {
        let result = result?;
        let value = result.value.map(|value| fit(value, &found_bytes, caller)).transpose()?;
        Ok(OperationResult { value, ..result })
    };
    // All at once, so that those for a dead range hold up no others.
    let calls = request.operations.into_iter().map(|operation| {
        let may_have_written = is_repeat && !matches!(operation.request, Some(Request::Get(_)));
        ready(begin(operation)).try_flatten().map(end).unwrap_or_else(move |failure: Failure| {
            let mut failure = if may_have_written { failure.after_earlier_attempts() } else { failure };
            shorten(&mut failure.message);
            OperationResult { failure: Some(failure), ..Default::default() }
        })
    });
    Ok(BatchResponse { results: join_all(calls).await })
}

/// Cuts the middle out of a long message. It is the keys that make one long, and its reason follows them.
pub(super) fn shorten(message: &mut String) {
    if message.len() > MAX_MESSAGE_BYTES {
        let [from, to] = [MAX_MESSAGE_BYTES / 4, message.len() - MAX_MESSAGE_BYTES * 2 / 3]
            .map(|at| (0..=at).rfind(|&at| message.is_char_boundary(at)).unwrap_or(0));
        *message = format!("{}...{}", &message[..from], &message[to..]);
    }
}

fn fit(value: Bytes, found_bytes: &AtomicUsize, caller: &Caller) -> Result<Bytes, Failure> {
    if found_bytes.fetch_add(value.len(), Ordering::Relaxed) < MAX_FOUND_BYTES {
        return caller.keep(value.len()).map(|()| value);
    }
    let message = Reason::OverAllowance.saying(format!("{}. Ask for this key again.", words::BATCH_IS_FULL));
    Err(Failure::refusal(Code::ResourceExhausted, message))
}

#[test]
fn a_full_batch_of_long_failures_fits_beside_the_values() {
    let mut message = format!("refused: {}: the group has no majority", "é".repeat(4000));
    shorten(&mut message);
    assert!(message.starts_with("refused: ") && message.ends_with("the group has no majority"));
    let failure = Some(Failure::refusal(Code::Unavailable, message));
    let response = BatchResponse { results: vec![OperationResult { failure, ..Default::default() }; 1000] };
    assert!(prost::Message::encoded_len(&response) + MAX_FOUND_BYTES + (64 << 10) < 4 << 20);
}
