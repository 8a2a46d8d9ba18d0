//! What the replicas of one group say to each other.

use serde::{Deserialize, Serialize};

use crate::Term;
use crate::base::identity::history::Prefix;
use crate::base::identity::incarnation::IncarnationMap;
use crate::base::raft::{Position, RaftMessage};
use crate::message::identity::RejoinMessage;
use crate::message::leaves::{MendMessage, SnapshotMessage};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicaMessage {
    Raft(RaftMessage),
    /// Is this still the newest term that you know?
    Confirm(Term, Round),
    Confirmed(Term, Round),
    /// This is the newest term that I know. If you lead in it, what is committed?
    AskCommitted(Term, Round),
    Committed(Round, Position, Prefix),
    Rejoin(RejoinMessage),
    /// All that the sender knows of the members' incarnations.
    Incarnations(IncarnationMap),
    Snapshot(SnapshotMessage),
    Mend(MendMessage),
}

/// Counts the rounds of one term, so no two are ever confused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round(pub(crate) u64);

impl Round {
    pub fn random(rng: &mut fastrand::Rng) -> Round {
        Round(rng.u64(..u64::MAX / 2))
    }
}
