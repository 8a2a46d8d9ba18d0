//! What a machine answers.

use std::time::Duration;

use rightlink_tree::{Fences, GroupId};
use serde::{Deserialize, Serialize};

use crate::{Address, Explanation, Outcome, Reading, Reason, Receipt, Run, Stamp, words};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    pub id: u64,
    /// The cluster's clock, for the ids of later writes. A failure has none, nor has a machine just started.
    pub stamp: Option<Stamp>,
    /// Whose clock gave the stamp.
    pub run: Run,
    /// How many times the machine had to ask another on the client's behalf.
    pub forwards: u32,
    /// How many times its search ran out of leads and began again from the root.
    pub root_restarts: u32,
    /// Where to send such a request next time.
    pub route: Option<Box<Route>>,
    /// The percentage of its clients that the machine asks to read from its followers, because it is short of time.
    pub offload_percent: u8,
    /// The machine is slow, or lately was. Prefer another for whatever it does not lead.
    pub on_probation: bool,
    /// The request was refused because this machine's own queue is full, whatever its key.
    pub queue_is_full: bool,
    /// With a success, how long requests wait in the machine's queues, and at most in the socket before them.
    pub queue_millis: u16,
    /// Comes with a success that a group has served.
    pub receipt: Option<Receipt>,
    /// For an operator's tool, its place in the order of the commands that this machine obeys.
    pub ticket: Option<u64>,
    pub outcome: Outcome,
}

impl Response {
    pub fn reading(&self) -> Option<Reading> {
        self.stamp.map(|stamp| Reading { stamp, run: self.run })
    }

    /// Adds the wait in one more queue to [`Response::queue_millis`].
    #[inline]
    pub fn add_wait(&mut self, wait: Duration) {
        self.queue_millis = self.queue_millis.saturating_add(wait.as_millis().try_into().unwrap_or(u16::MAX));
    }

    /// A response that took no search and teaches nothing.
    #[inline]
    pub fn plain(id: u64, outcome: Outcome) -> Response {
        Response {
            id,
            stamp: None,
            forwards: 0,
            root_restarts: 0,
            route: None,
            offload_percent: 0,
            on_probation: false,
            queue_is_full: false,
            queue_millis: 0,
            receipt: None,
            ticket: None,
            run: Run::UNNAMED,
            outcome,
        }
    }

    /// Says that a request is crossing a slow link, and getting on. It answers no request, and goes only to a client whose
    /// [`Hello`](crate::Hello) asked for it.
    #[inline]
    pub fn progress() -> Response {
        Response::plain(0, Outcome::Pong)
    }

    pub fn is_progress(&self) -> bool {
        self.id == 0 && matches!(self.outcome, Outcome::Pong)
    }
}

/// A run of neighbouring leaves that share a group. Only a hint, and it stays good while those leaves split.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    pub fences: Fences,
    pub group: GroupId,
    pub leader: Address,
    /// The leader is among them.
    pub replicas: Vec<Address>,
    /// Other ranges near it with their groups, if the request asked. They may be older than what the client knows.
    pub neighbours: Vec<(Fences, GroupId)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub kind: FailureKind,
    /// What happened, for a person to read.
    pub message: String,
    /// The keys that are affected, where that is known.
    pub range: Option<Fences>,
    /// None of the machine's own groups has a majority that it can hear, so it is a poor judge of the others.
    pub may_be_cut_off: bool,
    /// Format 9 has no place for it, so between machines it travels beside the failure.
    #[serde(skip)]
    pub reason: Reason,
}

impl Failure {
    pub fn new(kind: FailureKind, explanation: impl Into<Explanation>) -> Failure {
        let Explanation { text: message, reason, may_be_cut_off } = explanation.into();
        // This also finds a failure that was made of another's message, and has lost its reason.
        debug_assert!(
            words::agree(&message, reason),
            "49cb1986 would not take this for {reason:?}: {message}"
        );
        Failure { kind, message, range: None, may_be_cut_off, reason }
    }

    pub fn into_explanation(self) -> Explanation {
        Explanation { text: self.message, reason: self.reason, may_be_cut_off: self.may_be_cut_off }
    }
}

/// Each kind speaks only of the one attempt that it answers. All but `Forgotten` and `Unknown` promise that
/// this attempt changed nothing and never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FailureKind {
    /// The request is malformed or too large. Sending it again will not help.
    Invalid,
    /// As far as this machine can see, the key's group has no majority.
    Unavailable,
    /// An election, a handoff or a start-up is under way. Try again.
    Busy,
    /// The machine has more work than it can queue. Slow down.
    Overloaded,
    /// The group's disks are full, or one of its machines has no memory for more leaves. Reads still work.
    DiskFull,
    /// The write's id is older than the group remembers, so it cannot tell whether the write was applied.
    Forgotten,
    /// The write may have been applied, or may yet be. Sending it again with the same id is safe.
    Unknown,
    /// The caller's role does not allow the request, or its identity is revoked.
    Denied,
    /// The key's group lacks changes for which the request has a [`Receipt`]. Sending it again will not help.
    RolledBack,
}
