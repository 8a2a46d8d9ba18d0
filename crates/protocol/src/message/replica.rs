//! What the replicas of one group say to each other.

use rightlink_wire::{AtSnapshot, Outcome};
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
    /// The leader has [dropped the history](crate::replica::reads::borrowed_history) for this read. This and the next need format 11.
    ReadPast(Box<PastRead>),
    PastAnswer(u64, PastAnswer),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PastRead {
    pub number: u64,
    pub read: AtSnapshot,
    /// The receiver must have applied this much.
    pub committed: (Position, Prefix),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PastAnswer {
    Read(Box<Outcome>),
    /// It waits for the log, or for a page.
    NotYet,
    Lacks,
}

/// Counts the rounds of one term, so no two are ever confused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round(pub(crate) u64);

impl Round {
    pub fn random(rng: &mut fastrand::Rng) -> Round {
        Round(rng.u64(..u64::MAX / 2))
    }
}
