//! What the generator needs from a store. [`crate::ClusterDriver`] is Rightlink's.

use std::time::Instant;

use rightlink_client::LoadedDepots;
use rightlink_protocol::client::Room;
use rightlink_tree::{Fences, GroupId};
use rightlink_wire::{Explanation, Op, Outcome, Reason};
use serde::{Deserialize, Serialize};

/// The clients of one thread, numbered from zero.
pub trait Driver: Send {
    /// Starts an operation without waiting for it. It completes exactly once, within the store's timeout.
    fn submit(&mut self, now: Instant, client: usize, ticket: Ticket, op: Op);

    /// Tells the store that these keys are about to be loaded, if it has any use for that. If so, this
    /// completes like an operation.
    fn scatter(&mut self, _now: Instant, _client: usize, _ticket: Ticket, _keys: Fences) -> bool {
        false
    }

    /// Tells the store that a load of these depots has ended, in the same way.
    fn place_edges(&mut self, _now: Instant, _client: usize, _ticket: Ticket, _loaded: LoadedDepots) -> bool {
        false
    }

    /// Whether some of the client's operations would have to wait, in a store whose clients have a window for each group.
    /// A store that has none returns `None`, and gets a fixed number of operations from each client.
    fn is_congested(&self, _client: usize) -> Option<bool> {
        None
    }

    /// Returns the group that has this key, as far as such a client knows.
    fn group_of(&self, _client: usize, _key: &[u8]) -> Option<GroupId> {
        None
    }

    /// Returns what that group's window can take.
    fn room(&self, _now: Instant, _client: usize, _group: Option<GroupId>) -> Option<Room> {
        None
    }

    /// Whether any connection is still being made.
    fn is_dialing(&self) -> bool {
        false
    }

    /// Sends what was submitted, and waits until something happens, or until `deadline`.
    fn wait(&mut self, deadline: Instant, completions: &mut Vec<Completion>);

    /// Breaks every connection, as a restarting switch would.
    fn disconnect(&mut self);
}

/// Names an operation while it is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket(pub usize);

#[derive(Debug)]
pub struct Completion {
    pub ticket: Ticket,
    pub result: Result<Outcome, Failed>,
    /// The client's own attempts, plus the forwards that were made for the one that succeeded.
    pub hops: u32,
    pub root_restarts: u32,
    /// The group that has the key, in a store that has groups.
    pub group: Option<GroupId>,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Failed {
    #[error("refused: {0}")]
    Refused(Explanation, Cause),
    #[error("outcome unknown: {0}")]
    Unknown(String, Cause),
}

/// Why an operation failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    #[error("refused by the client or a proxy, unsent")]
    Shed,
    #[error("waited for their whole timeout, unsent")]
    ExpiredUnsent,
    #[error("refused as overload by a machine or a proxy")]
    Overloaded,
    #[error("found the range unavailable")]
    Unavailable,
    #[error("found the range busy until the deadline")]
    Busy,
    #[error("reached no machine")]
    Unreachable,
    #[error("had no answer in time")]
    NoAnswer,
    #[error("failed otherwise")]
    Other,
}

impl Failed {
    pub fn cause(&self) -> Cause {
        let (Failed::Refused(_, cause) | Failed::Unknown(_, cause)) = self;
        *cause
    }

    /// Whether a put was refused because its key is older than the cluster's retention.
    pub fn is_expired(&self) -> bool {
        matches!(self, Failed::Refused(refusal, _) if refusal.reason == Reason::Expired)
    }
}
