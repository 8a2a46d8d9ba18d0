//! Between our types and the library's. Its protobuf parser never sees a byte from the network or the disk.

use bytes::Bytes;
use raft::eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2, EntryType, MessageType};

use crate::base::codec;
use crate::base::identity::history::Prefix;
use crate::base::raft::{Entry, Kind, Membership, Payload, Position, RaftMessage};
use crate::{Index, MachineId, Start, Term};

const KINDS: [(Kind, MessageType); 10] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::AppendReply, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::HeartbeatReply, MessageType::MsgHeartbeatResponse),
    (Kind::PreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVoteReply, MessageType::MsgRequestPreVoteResponse),
    (Kind::Vote, MessageType::MsgRequestVote),
    (Kind::SuccessorVote, MessageType::MsgRequestVote),
    (Kind::VoteReply, MessageType::MsgRequestVoteResponse),
    (Kind::TimeoutNow, MessageType::MsgTimeoutNow),
];

pub fn raft_id(machine: MachineId) -> u64 {
    machine.0.into()
}

pub fn machine_id(id: u64) -> Option<MachineId> {
    (id != raft::INVALID_ID).then_some(MachineId(id as u32))
}

pub fn entry_in(index: u64, entry: Entry) -> eraftpb::Entry {
    let blank = eraftpb::Entry { term: entry.term.0, index, ..Default::default() };
    match entry.payload {
        Payload::Commands(data) => {
            eraftpb::Entry { data, context: entry.leader.map(signature).unwrap_or_default(), ..blank }
        }
        // The type makes the library allow one change at a time. What the change is, only we read.
        Payload::Membership(membership) => {
            let context = codec::encode(&membership).into();
            eraftpb::Entry { entry_type: EntryType::EntryConfChange, context, ..blank }
        }
    }
}

pub fn entry_out(entry: &eraftpb::Entry) -> Entry {
    let (payload, leader) = match entry.entry_type {
        EntryType::EntryNormal => {
            let leader = entry.context.first_chunk().map(|bytes| Start(u64::from_le_bytes(*bytes)));
            (Payload::Commands(entry.data.clone()), leader)
        }
        _ => (Payload::Membership(codec::decode(&entry.context).expect("encoded by entry_in")), None),
    };
    Entry { term: Term(entry.term), payload, leader }
}

/// Returns the context of the entry with which `leader` begins a term.
pub fn signature(leader: Start) -> Bytes {
    Bytes::copy_from_slice(&leader.0.to_le_bytes())
}

pub fn message_in(from: MachineId, to: u64, message: RaftMessage) -> eraftpb::Message {
    let RaftMessage { kind, term, position, committed, entries, rejected, .. } = message;
    let (_, msg_type) = *KINDS.iter().find(|(ours, _)| *ours == kind).expect("every kind is listed");
    eraftpb::Message {
        msg_type,
        from: raft_id(from),
        to,
        term: term.0,
        log_term: position.term.0,
        index: position.index.0,
        commit: committed.index.0,
        commit_term: committed.term.0,
        entries: (position.index.next().0..)
            .zip(entries)
            .map(|(index, entry)| entry_in(index, entry))
            .collect(),
        reject: rejected.is_some(),
        reject_hint: rejected.unwrap_or_default().0,
        context: Bytes::from_static(if kind == Kind::SuccessorVote { raft::CAMPAIGN_TRANSFER } else { b"" }),
        ..Default::default()
    }
}

/// `None` for the messages that we have no use for, such as a follower's forwarded proposal.
pub fn message_out(message: &eraftpb::Message, applied: Prefix) -> Option<(MachineId, RaftMessage)> {
    let (kind, _) = *KINDS.iter().find(|(_, theirs)| *theirs == message.msg_type)?;
    let succeeds = kind == Kind::Vote && message.context == raft::CAMPAIGN_TRANSFER;
    let ours = RaftMessage {
        kind: if succeeds { Kind::SuccessorVote } else { kind },
        term: Term(message.term),
        position: Position { term: Term(message.log_term), index: Index(message.index) },
        committed: Position { term: Term(message.commit_term), index: Index(message.commit) },
        entries: message.entries.iter().map(entry_out).collect(),
        rejected: message.reject.then_some(Index(message.reject_hint)),
        applied,
        is_synced: false,
    };
    Some((machine_id(message.to)?, ours))
}

/// The library's steps from one membership to the next.
pub fn changes(old: &Membership, new: &Membership) -> Vec<ConfChangeV2> {
    let added = |machines: &[MachineId], before: &[MachineId], change| -> Vec<_> {
        machines
            .iter()
            .filter(|machine| !before.contains(machine))
            .map(|&machine| (machine, change))
            .collect()
    };
    let removed = old.members().filter(|&machine| !new.includes(machine));
    added(&new.voters, &old.voters, ConfChangeType::AddNode)
        .into_iter()
        .chain(added(&new.learners, &old.learners, ConfChangeType::AddLearnerNode))
        .chain(removed.map(|machine| (machine, ConfChangeType::RemoveNode)))
        .map(|(machine, change_type)| ConfChangeSingle {
            change_type,
            node_id: raft_id(machine),
            ..Default::default()
        })
        .map(|change| ConfChangeV2 { changes: vec![change].into(), ..Default::default() })
        .collect()
}
