//! A deadline for the writes of the Python client of earlier releases, which names none.
//!
//! Its timeout is counted from the [earliest time](crate::echo) at which it can have sent the call. After a quiet spell
//! that leaves too little, and the writes are refused as outdated. A client that still waits then sends them again, and
//! one that has given up does not. Other callers may take that refusal as final, so they are left as they are.
//!
//! Time that the link takes is no reason for that refusal. The writes would lose as much again, and those that are in
//! doubt could not be sent anew. They are tried in whatever time is left.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::extract::Request;
use axum::http::{Version, header};
use tonic::Code;

use super::proto::operation::Request::{Delete, DeleteIf, Get, Put, PutIf};
use super::proto::{BatchRequest, Failure, Operation};
use crate::echo::{Echo, RoundTrip};
use crate::preface::Preface;

/// A busy caller is pinged whenever its calls have lost this part of their timeout.
const PINGS_A_TIMEOUT: u32 = 50;
const INITIAL_WINDOW_SIZE: u16 = 4;
/// Every release of the client asks for this window. gRPC's own choice is 64 KiB or 4 MiB.
const WINDOW_OF_THE_CLIENT: u32 = 1 << 20;
/// A setting of gRPC's own, which the library for Python always sends.
const ALLOW_TRUE_BINARY_METADATA: u16 = 0xfe03;

/// What one connection knows of when its calls were sent, and by whom.
pub struct Dating {
    pub echo: Echo,
    pub preface: Preface,
    has_probed: AtomicBool,
    /// When the last batch was complete that followed no quiet spell. The next may have waited behind it.
    uploaded_at: Mutex<Instant>,
}

/// What was known of a call when its headers came.
pub struct Arrival {
    dating: Arc<Dating>,
    sent_after: Instant,
    /// For how long the connection had carried neither a ping's answer nor such a batch.
    quiet: Duration,
}

/// A batch of that client's writes, which has just arrived in full.
pub struct Undated {
    dating: Arc<Dating>,
    sent_after: Instant,
    timeout: Duration,
    /// The part of the timeout that may have passed already.
    lost: Duration,
    follows_quiet: bool,
}

/// Whether gRPC's library for Python has made the request.
pub fn is_of_python(request: &Request) -> bool {
    let agent = request.headers().get(header::USER_AGENT);
    request.version() == Version::HTTP_2
        && agent.is_some_and(|agent| agent.as_bytes().starts_with(b"grpc-python"))
}

impl Dating {
    pub fn new() -> Dating {
        Dating {
            echo: Echo::new(),
            preface: Preface::default(),
            has_probed: AtomicBool::new(false),
            uploaded_at: Mutex::new(Instant::now()),
        }
    }

    /// Notes a call from Python, and returns whether a ping should go with its response. The client checks a machine's health
    /// before each retry, and gets a stamp before it sends an outdated write again.
    pub fn note_call(&self, path: &str) -> bool {
        let is_probe = path.ends_with("/Check");
        self.has_probed.fetch_or(is_probe, Relaxed);
        is_probe || path.ends_with("/GetStamp")
    }

    /// Call this when the headers of a call from Python are taken up.
    pub fn arrival(self: &Arc<Dating>) -> Arrival {
        let RoundTrip { began, ended } = self.echo.latest();
        Arrival { dating: self.clone(), sent_after: began, quiet: ended.max(*self.uploaded_at()).elapsed() }
    }

    /// Whether a batch from Python is one of that client's writes.
    fn applies_to(&self, batch: &BatchRequest) -> bool {
        batch.deadline.is_none()
            && !batch.operations.is_empty()
            && batch.operations.iter().all(is_undated_write_with_id)
            && self.is_from_the_client(batch)
    }

    /// The client does not name itself, but its settings show it on every connection, even one that gRPC has made unasked.
    fn is_from_the_client(&self, batch: &BatchRequest) -> bool {
        if self.preface.setting(ALLOW_TRUE_BINARY_METADATA).is_some() {
            return self.preface.setting(INITIAL_WINDOW_SIZE) == Some(WINDOW_OF_THE_CLIENT);
        }
        // The settings are a balancer's, so only the client's habits are left to go by.
        self.has_probed.load(Relaxed) || !batch.receipts.is_empty()
    }

    fn uploaded_at(&self) -> MutexGuard<'_, Instant> {
        self.uploaded_at.lock().expect("a panic stops the process")
    }
}

impl Arrival {
    /// Returns `None` unless the call's batch is one of that client's writes.
    pub fn date(&self, batch: &BatchRequest, timeout: Duration) -> Option<Undated> {
        let Arrival { ref dating, sent_after, quiet } = *self;
        if !dating.applies_to(batch) {
            return None;
        }
        let (lost, follows_quiet) = (sent_after.elapsed(), quiet > timeout / 2);
        if !follows_quiet {
            *dating.uploaded_at() = Instant::now();
        }
        Some(Undated { dating: dating.clone(), sent_after, timeout, lost, follows_quiet })
    }
}

impl Undated {
    /// Returns until when the caller is sure to wait.
    pub fn deadline(&self) -> Instant {
        self.sent_after + self.timeout
    }

    /// Returns the refusal of each write, if they are not to be tried. After `UNAVAILABLE`, the client allows more time.
    pub fn admit(&self) -> Result<(), Failure> {
        if !self.follows_quiet && self.lost < self.timeout {
            return Ok(());
        }
        let code = if self.follows_quiet { Code::Aborted } else { Code::Unavailable };
        let message = "refused: the write names no deadline, and its timeout may have passed. Nothing was changed. \
                       Send it again.";
        Err(Failure::refusal(code, message.into()))
    }

    /// Almost any queue is too long for a write that has little time left, and the client would take that refusal as final.
    pub fn amend(&self, failure: Failure) -> Failure {
        match failure.code == Code::ResourceExhausted as i32 && self.lost > self.timeout / 2 {
            true => Failure::refusal(Code::Unavailable, failure.message),
            false => failure,
        }
    }

    /// Call this just before the batch is answered.
    pub fn prepare_for_next(&self) {
        if self.dating.echo.pinged_at().elapsed() > self.timeout / PINGS_A_TIMEOUT {
            self.dating.echo.refresh();
        }
    }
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

#[cfg(test)]
mod tests {
    use super::super::proto::{PutRequest, WriteId};
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    /// Dates a batch with a timeout of 100 minutes, of which so many have passed, and so many of those in quiet.
    fn date(dating: &Arc<Dating>, lost: u32, quiet: u32) -> Undated {
        let put = PutRequest { id: Some(WriteId::default()), ..Default::default() };
        let operations = vec![Operation { request: Some(Put(put)) }];
        let batch = BatchRequest { operations, ..Default::default() };
        dating.note_call("/grpc.health.v1.Health/Check");
        let sent_after = Instant::now() - MINUTE * lost;
        let arrival = Arrival { dating: dating.clone(), sent_after, quiet: MINUTE * quiet };
        arrival.date(&batch, MINUTE * 100).unwrap()
    }

    #[test]
    fn only_a_quiet_spell_outdates_a_write_but_none_is_tried_after_its_timeout() {
        let dating = Arc::new(Dating::new());
        let refusal = |lost, quiet| date(&dating, lost, quiet).admit().err().map(|it| Code::from(it.code));
        assert_eq!([refusal(40, 40), refusal(90, 40)], [None, None]);
        assert_eq!([refusal(60, 60), refusal(110, 60)], [Some(Code::Aborted); 2]);
        assert_eq!(refusal(110, 40), Some(Code::Unavailable));
        assert!(date(&dating, 90, 0).deadline() <= Instant::now() + MINUTE * 10);
    }

    #[test]
    fn an_upload_ends_the_quiet_unless_it_is_refused_for_that() {
        let dating = Arc::new(Dating::new());
        let long_ago = Instant::now() - MINUTE * 60;
        *dating.uploaded_at() = long_ago;
        date(&dating, 60, 60);
        assert_eq!(*dating.uploaded_at(), long_ago);
        date(&dating, 60, 0);
        assert!(*dating.uploaded_at() >= long_ago + MINUTE * 60);
    }

    #[test]
    fn overload_is_not_final_for_a_write_that_had_little_time() {
        let dating = Arc::new(Dating::new());
        let code = |lost| Code::from(date(&dating, lost, 0).amend(Failure::over_allowance()).code);
        assert_eq!([code(40), code(60)], [Code::ResourceExhausted, Code::Unavailable]);
    }
}
