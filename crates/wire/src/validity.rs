//! What keeps a request from taking effect once its sender has given up on it.

use serde::{Deserialize, Serialize};

use crate::{Attribution, Author, Failure, FailureKind, Reason, words};

/// A reading of the cluster's own clock, in milliseconds since its founding. It owes nothing to the time of
/// day. Deadlines are stated in it, and it decides when the ids of old writes may be forgotten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp(pub u64);

/// Names the process whose copy of the cluster's clock gave a stamp, and how far that copy had jumped. Copies lag one another
/// and a restart sets one back, so a deadline means something only to a machine that has compared its clock with that process's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Run(pub u64);

impl Run {
    pub const UNNAMED: Run = Run(0);
}

/// A moment by the cluster's clock, as one process keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    pub stamp: Stamp,
    pub run: Run,
}

/// The terms on which a change may begin: its limits, and who answers for it. By default there are none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Validity {
    /// The reading of the cluster's clock until which the sender is sure to be waiting.
    pub not_after: Option<Stamp>,
    /// The run of the stamp from which `not_after` was reckoned.
    pub run: Run,
    /// For an operator's request, a [ticket](crate::Response::ticket) from the machine that it is sent to.
    pub ticket: Option<u64>,
    /// Only range deletes and operators' requests have one.
    pub attribution: Option<Box<Attribution>>,
}

impl Validity {
    /// Returns the terms of a change that must not begin after `deadline`, if there is one.
    pub fn until(deadline: Option<Reading>) -> Validity {
        let (not_after, run) = deadline.map(|Reading { stamp, run }| (stamp, run)).unzip();
        Validity { not_after, run: run.unwrap_or_default(), ..Validity::default() }
    }

    pub fn deadline(&self) -> Option<Reading> {
        self.not_after.map(|stamp| Reading { stamp, run: self.run })
    }

    pub fn author(&self) -> Option<&Author> {
        self.attribution.as_ref()?.author.as_ref()
    }
}

impl Failure {
    /// Returns the refusal of a request that is past its [`Validity::not_after`]. The response also has a stamp.
    pub fn lapsed() -> Failure {
        Failure::new(FailureKind::Busy, Reason::Lapsed.saying(words::LAPSED))
    }

    pub fn is_lapsed(&self) -> bool {
        self.kind == FailureKind::Busy && self.reason == Reason::Lapsed
    }

    /// Returns the refusal of a request whose [`Validity::ticket`] is void.
    pub fn overtaken() -> Failure {
        Failure::new(FailureKind::Busy, Reason::Overtaken.saying(words::OVERTAKEN))
    }

    pub fn is_overtaken(&self) -> bool {
        self.kind == FailureKind::Busy && self.reason == Reason::Overtaken
    }
}
