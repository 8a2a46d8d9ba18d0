//! Why a request failed, for a program and for a person.

use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

/// Tells a program more than a failure's [kind](crate::FailureKind) does. Only the kind says whether anything was changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reason {
    /// None of those below. It also stands for any that only a later release knows.
    #[default]
    Other,
    /// The write's deadline had passed, or could not be checked. It may be sent again with a new one.
    Lapsed,
    /// The put's key is older than its depot's retention.
    Expired,
    /// The request does not say which cluster it is for.
    NamesNoCluster,
    /// The machine's release, or the format that it knows the cluster to have, is too old for the request.
    TooNew,
    /// The write's id has been settled, or is older than its group remembers.
    IdTooOld,
    /// A proxy has used the write's id, and the records do not show the write.
    IdUsedByProxy,
    /// The group can remember no more sessions of this depot until old ones are forgotten, which takes minutes.
    NoRoomForSessions,
    /// The caller has more under way than its share of the machine's memory allows, or asks for too much at once.
    OverAllowance,
    /// A client or a proxy did not send the request, because its own queue was full.
    Shed,
    /// The feed cannot go on from this cursor, and must begin again.
    StaleCursor,
    /// A lookup by parcel could not reach the index, and so has no scan to give.
    EntriesUnread,
    /// An operator's request was overtaken by another, or by an election.
    Overtaken,
    /// The write has left out receipts that its client must first have checked. See [`Seen`](crate::Seen).
    Unchecked,
    /// The snapshot has run out or been released, or some of its history has been dropped. Open another.
    SnapshotTooOld,
    /// The snapshot never had these keys, which were down when it was opened or lie outside its range.
    SnapshotGap,
    /// No table has that name, or the one that had it has been dropped.
    NoSuchTable,
}

impl Reason {
    /// Returns an explanation with this reason. A reason that has [frozen words](crate::words) needs them in its `text`.
    pub fn saying(self, text: impl Into<String>) -> Explanation {
        Explanation { text: text.into(), reason: self, may_be_cut_off: false }
    }
}

/// What went wrong, in words and as a [`Reason`]. It reads as its text, and any text converts to one with no special reason.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Explanation {
    /// For a person to read. It may change between releases.
    pub text: String,
    pub reason: Reason,
    /// See [`Failure::may_be_cut_off`](crate::Failure::may_be_cut_off).
    pub may_be_cut_off: bool,
}

impl Explanation {
    /// Returns the same explanation with the text that `reword` makes of its present one.
    pub fn reworded(self, reword: impl FnOnce(String) -> String) -> Explanation {
        Explanation { text: reword(self.text), ..self }
    }
}

impl From<String> for Explanation {
    fn from(text: String) -> Explanation {
        Reason::Other.saying(text)
    }
}

impl From<&str> for Explanation {
    fn from(text: &str) -> Explanation {
        Reason::Other.saying(text)
    }
}

impl From<Explanation> for String {
    fn from(explanation: Explanation) -> String {
        explanation.text
    }
}

impl Deref for Explanation {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

impl fmt::Display for Explanation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.text.fmt(f)
    }
}
