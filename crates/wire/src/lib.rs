//! What a client and a machine say to each other.

mod request;
mod response;

pub use request::{Address, Op, Request, Scan, SessionId, Stamp, Write, WriteId};
pub use response::{Failure, FailureKind, Outcome, Page, Response, Route};
