//! A deadline for the writes of the Python client of earlier releases, which names none.
//!
//! Its timeout is counted from the [earliest time](crate::echo) at which it can have sent the call. After a quiet spell
//! that leaves too little, and the writes are refused as outdated. A client that still waits then sends them again, and
//! one that has given up does not. Other callers may take that refusal as final, so they are left as they are.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use axum::extract::Request;
use axum::http::{Version, header};
use tonic::Code;

use super::proto::operation::Request::{Delete, DeleteIf, Get, Put, PutIf};
use super::proto::{BatchRequest, Failure, Operation};
use crate::echo::Echo;

/// A busy caller is pinged whenever its calls have lost this part of their timeout.
const PINGS_A_TIMEOUT: u32 = 50;

/// What one connection knows of when its calls were sent, and by whom.
pub struct Dating {
    pub echo: Arc<Echo>,
    has_probed: AtomicBool,
}

/// Whether gRPC's library for Python has made the request.
pub fn is_of_python(request: &Request) -> bool {
    let agent = request.headers().get(header::USER_AGENT);
    request.version() == Version::HTTP_2
        && agent.is_some_and(|agent| agent.as_bytes().starts_with(b"grpc-python"))
}

impl Dating {
    pub fn new() -> Dating {
        Dating { echo: Arc::new(Echo::new()), has_probed: AtomicBool::new(false) }
    }

    /// Notes a call from Python, and returns whether a ping should go with its response. The client checks a machine's health
    /// before each retry, and gets a stamp before it sends an outdated write again.
    pub fn note_call(&self, path: &str) -> bool {
        let is_probe = path.ends_with("/Check");
        self.has_probed.fetch_or(is_probe, Relaxed);
        is_probe || path.ends_with("/GetStamp")
    }

    /// Whether a batch from Python is one of that client's writes. It presents receipts from its first answer on.
    pub fn applies_to(&self, batch: &BatchRequest) -> bool {
        batch.deadline.is_none()
            && (self.has_probed.load(Relaxed) || !batch.receipts.is_empty())
            && !batch.operations.is_empty()
            && batch.operations.iter().all(is_undated_write_with_id)
    }

    /// Call this just before such a batch is answered.
    pub fn prepare_for_next(&self, timeout: Duration) {
        if self.echo.sent_after().elapsed() > timeout / PINGS_A_TIMEOUT {
            self.echo.refresh();
        }
    }
}

/// Returns until when the caller is sure to wait, or the refusal of its writes if that may be too soon for them.
pub fn deadline(sent_after: Instant, timeout: Duration) -> Result<Instant, Failure> {
    if sent_after.elapsed() <= timeout / 2 {
        return Ok(sent_after + timeout);
    }
    let message = "refused: the write names no deadline, and its timeout may have passed. Nothing was changed. \
                   Send it again.";
    Err(Failure::refusal(Code::Aborted, message.into()))
}

fn is_undated_write_with_id(operation: &Operation) -> bool {
    let (id, deadline) = match &operation.request {
        Some(Put(put)) => (put.id, put.deadline),
        Some(Delete(delete)) => (delete.id, delete.deadline),
        Some(PutIf(put)) => (put.id, put.deadline),
        Some(DeleteIf(delete)) => (delete.id, delete.deadline),
        Some(Get(_)) | None => return false,
    };
    id.is_some() && deadline.is_none()
}
