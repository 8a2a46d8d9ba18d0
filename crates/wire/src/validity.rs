//! What keeps a request from taking effect once its sender has given up on it.

use crate::{Attribution, Author, Failure, FailureKind, Stamp};

const LAPSED: &str = "the request's time ran out on its way";
const OVERTAKEN: &str = "the request was overtaken by another operator's, or by an election";

/// The terms on which a change may begin: its limits, and who answers for it. By default there are none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Validity {
    /// The last reading of the cluster's clock at which the sender is sure to be waiting.
    pub not_after: Option<Stamp>,
    /// For an operator's request, a [ticket](crate::Response::ticket) from the machine that it is sent to.
    pub ticket: Option<u64>,
    /// Only range deletes and operators' requests have one.
    pub attribution: Option<Box<Attribution>>,
}

impl Validity {
    pub fn author(&self) -> Option<&Author> {
        self.attribution.as_ref()?.author.as_ref()
    }
}

impl Failure {
    /// Returns the refusal of a request that is past its [`Validity::not_after`]. The response also has a stamp.
    pub fn lapsed() -> Failure {
        Failure::new(FailureKind::Busy, LAPSED)
    }

    pub fn is_lapsed(&self) -> bool {
        self.kind == FailureKind::Busy && self.message == LAPSED
    }

    /// Returns the refusal of a request whose [`Validity::ticket`] is void.
    pub fn overtaken() -> Failure {
        Failure::new(FailureKind::Busy, OVERTAKEN)
    }

    pub fn is_overtaken(&self) -> bool {
        self.kind == FailureKind::Busy && self.message == OVERTAKEN
    }
}
