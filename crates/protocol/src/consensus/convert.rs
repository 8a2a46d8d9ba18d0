//! Between our types and the library's. Its protobuf parser never sees a byte from the network or the disk.

use bytes::Bytes;
use raft::eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfState, EntryType, MessageType};
use raft::{Changer, ProgressTracker};

use crate::base::codec;
use crate::base::identity::history::Prefix;
use crate::base::raft::{Entry, Exchange, Kind, Membership, Payload, Position, RaftMessage};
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

/// Returns a membership as the library has it. The leaver of an exchange becomes a learner when that ends.
pub fn conf_state(membership: &Membership) -> ConfState {
    let leaver = membership.ext.exchange.map(|exchange| exchange.leaver);
    let outgoing = membership.established_voters().filter(|_| leaver.is_some());
    ConfState {
        voters: membership
            .voters
            .iter()
            .copied()
            .filter(|&voter| Some(voter) != leaver)
            .map(raft_id)
            .collect(),
        learners: membership.learners.iter().copied().map(raft_id).collect(),
        voters_outgoing: outgoing.map(raft_id).collect(),
        learners_next: leaver.into_iter().map(raft_id).collect(),
        ..Default::default()
    }
}

/// Takes the library's tracker from the membership that it has to the `next`. No vote is counted between the steps.
pub fn reconfigure(tracker: &mut ProgressTracker, next: &Membership, last_index: u64) {
    let single = |change_type, node_id| ConfChangeSingle { change_type, node_id, ..Default::default() };
    let apply = |change: raft::Result<_>, tracker: &mut ProgressTracker| {
        let (conf, progress) = change.expect("the membership follows from the last");
        tracker.apply_conf(conf, progress, last_index);
    };
    if let Some(Exchange { leaver, newcomer }) = next.ext.exchange {
        let changes = [
            single(ConfChangeType::AddNode, raft_id(newcomer)),
            single(ConfChangeType::AddLearnerNode, raft_id(leaver)),
        ];
        return apply(Changer::new(tracker).enter_joint(false, &changes), tracker);
    }
    if !tracker.conf().to_conf_state().voters_outgoing.is_empty() {
        apply(Changer::new(tracker).leave_joint(), tracker);
    }
    let (old, new) = (tracker.conf().to_conf_state(), conf_state(next));
    let beyond = |these: &[u64], those: &[u64], change_type| {
        Vec::from_iter(these.iter().filter(|id| !those.contains(id)).map(|&id| single(change_type, id)))
    };
    let [old_members, new_members] = [&old, &new].map(|conf| [&conf.voters[..], &conf.learners].concat());
    let changes = [
        beyond(&new.voters, &old.voters, ConfChangeType::AddNode),
        beyond(&new.learners, &old.learners, ConfChangeType::AddLearnerNode),
        beyond(&old_members, &new_members, ConfChangeType::RemoveNode),
    ];
    for change in changes.concat() {
        apply(Changer::new(tracker).simple(&[change]), tracker);
    }
}
