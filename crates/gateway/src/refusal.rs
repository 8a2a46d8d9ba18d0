//! Turning a request away before it is routed, in whichever of gRPC and HTTP it was made.

use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use rightlink_wire::Reason;
use tonic::{Code, Status};

use crate::grpc::{self, proto::Failure};

/// Why a request is turned away, with a clause that explains it to a person.
pub enum Refusal {
    /// A header cannot be read.
    Malformed(String),
    /// The request names a cluster that the machine is not in, or names none where it must.
    WrongCluster(String),
    NamesNoCluster(String),
    /// The request may have been made by another site's web page.
    CrossSite(String),
}

impl Refusal {
    /// Returns the response to `request`, which promises that nothing was changed.
    pub fn answer(self, request: &Request) -> Response {
        let why =
            if matches!(self, Refusal::NamesNoCluster(_)) { Reason::NamesNoCluster } else { Reason::Other };
        let (code, status, reason) = match self {
            Refusal::Malformed(reason) => (Code::InvalidArgument, StatusCode::BAD_REQUEST, reason),
            Refusal::WrongCluster(reason) | Refusal::NamesNoCluster(reason) => {
                (Code::FailedPrecondition, StatusCode::PRECONDITION_FAILED, reason)
            }
            Refusal::CrossSite(reason) => (Code::PermissionDenied, StatusCode::FORBIDDEN, reason),
        };
        let message = format!("refused: {reason}. Nothing was changed.");
        if grpc::is_call(request) {
            Status::from(Failure::refusal(code, why.saying(message))).into_http()
        } else {
            (status, message + "\n").into_response()
        }
    }
}
