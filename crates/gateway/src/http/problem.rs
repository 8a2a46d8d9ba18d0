//! A request that fails gets a status code, and a sentence for whoever reads it.

use std::fmt::Display;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use rightlink_access::Denied;
use rightlink_client::{Error, KeyError};

#[derive(Clone)]
pub struct Problem(StatusCode, String);

impl Problem {
    pub fn unavailable(reason: impl Display) -> Problem {
        Problem(StatusCode::SERVICE_UNAVAILABLE, reason.to_string())
    }
}

impl From<Denied> for Problem {
    fn from(denied: Denied) -> Problem {
        Problem(StatusCode::FORBIDDEN, denied.to_string())
    }
}

impl From<KeyError> for Problem {
    fn from(error: KeyError) -> Problem {
        Problem(StatusCode::BAD_REQUEST, error.to_string())
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Problem {
        match error {
            Error::Invalid { reason } => Problem(StatusCode::BAD_REQUEST, reason.text),
            error => Problem::unavailable(error.reason()),
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.0, self.1 + "\n").into_response()
    }
}
