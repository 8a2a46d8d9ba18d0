//! What the replicas of one group say to each other.

use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

use super::incarnation::{IncarnationDigest, IncarnationMap};
use super::mend_transfer::MendMessage;
use super::read_queue::Round;
use super::rejoin::{RejoinMessage, Report};
use super::snapshot::SnapshotMessage;
use crate::consensus::{Position, Prefix, RaftMessage};
use crate::env::Env;
use crate::message::Message;
use crate::{MachineId, Term};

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

impl ReplicaMessage {
    /// A crash can take a group's voters back to before they applied a member's removal. They then need the word
    /// of a machine that has dropped its replica, and that word is what a wiped disk would give.
    ///
    /// A group that was removed gets no word. It has no successors to name, so an old disk could bring it back.
    pub fn answer_without_replica(
        self,
        from: MachineId,
        group: GroupId,
        digest: IncarnationDigest,
        env: &mut Env,
    ) {
        if let ReplicaMessage::Rejoin(RejoinMessage::Ask { number, .. }) = self
            && !env.roster.has_removed_group(group)
        {
            let report = RejoinMessage::Report(number, Box::new(Report::blank(group, env)));
            env.send(from, Message::Replica(group, digest, ReplicaMessage::Rejoin(report)));
        }
    }
}
