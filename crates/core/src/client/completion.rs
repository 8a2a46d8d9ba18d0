//! How an operation ended.

use rightlink_tree::GroupId;
use rightlink_wire::{Explanation, Failure, Outcome, Receipt, Route};

use crate::Time;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completion {
    /// Never `Ok(Outcome::Failed(_))`.
    pub result: Result<Outcome, Error>,
    /// The requests that were sent to a machine, plus the forwards that their answers reported. A direct
    /// hit is 1.
    pub hops: u32,
    pub root_restarts: u32,
    /// The route that came with the successful answer, if one did.
    pub route: Option<Box<Route>>,
    /// The group that has the key, as far as the client knows.
    pub group: Option<GroupId>,
    /// The receipt that came with the successful answer, for a proxy or a gateway to pass on.
    pub receipt: Option<Receipt>,
    /// No attempt that the router has dated can begin after this.
    pub deadline: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The operation is malformed or too large. Nothing was changed.
    #[error("invalid: {0}")]
    Invalid(Explanation),
    /// Nothing was changed, and nothing will be. Every read that fails ends so.
    #[error("refused: {0}")]
    Refused(Cause),
    /// The write may have been applied, or may yet be.
    #[error("outcome unknown: {0}")]
    Unknown(Cause),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    /// The most telling failure that a machine answered with.
    #[error("{}", .0.message)]
    Failed(Box<Failure>),
    #[error("no machine could be reached")]
    Unreachable,
    #[error("no machine answered in time")]
    NoAnswer,
}

impl Cause {
    /// Returns what the failure said, or says that there was none.
    pub fn into_explanation(self) -> Explanation {
        match self {
            Cause::Failed(failure) => failure.into_explanation(),
            silence => silence.to_string().into(),
        }
    }
}
