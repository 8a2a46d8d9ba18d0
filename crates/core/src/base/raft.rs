//! Raft's vocabulary, in our own types, as it is sent and stored.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::extension::extension;
use super::identity::history::{History, Prefix};
use crate::{Index, MachineId, Start, Term};

/// A place in a log. The newer of two logs is the one whose last position compares greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: Term,
    pub index: Index,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    pub term: Term,
    pub vote: Option<MachineId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Membership {
    pub voters: Vec<MachineId>,
    /// They receive the log and count for nothing.
    pub learners: Vec<MachineId>,
    /// Counts the changes, from 1. An empty replica knows of none.
    pub generation: u64,
    /// The roster that the last change followed. A leader with an older one must not undo it.
    pub roster_edition: u64,
    /// It only repeats the one before, to close a move.
    pub is_closing: bool,
    #[serde(skip)]
    pub ext: MembershipExt,
}

extension! {
    pub struct MembershipExt for Membership {
        /// The two voters that are changing places, if the membership is a joint one. It needs format 11.
        1 => pub exchange: Option<Exchange>,
    }
}

/// Makes a membership Raft's *joint consensus*: it takes a majority of the voters without the newcomer, and one of those without
/// the leaver. So the two that stay are enough, and the other two may share a host or a zone that fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exchange {
    pub leaver: MachineId,
    pub newcomer: MachineId,
}

impl Membership {
    pub fn members(&self) -> impl Iterator<Item = MachineId> + Clone {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn includes(&self, machine: MachineId) -> bool {
        self.members().any(|member| member == machine)
    }

    /// Returns how many voters are sure to be a majority, whichever they are.
    pub fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    pub fn has_majority(&self, agrees: impl Fn(MachineId) -> bool) -> bool {
        let ayes = self.voters.iter().filter(|&&voter| agrees(voter)).count();
        match self.ext.exchange {
            None => ayes >= self.majority(),
            Some(Exchange { leaver, newcomer }) => [leaver, newcomer]
                .into_iter()
                .all(|left_out| 2 * (ayes - usize::from(agrees(left_out))) > self.voters.len() - 1),
        }
    }

    /// Returns the voters, but for the newcomer of an exchange. Nothing is decided without a majority of these.
    pub fn established_voters(&self) -> impl Iterator<Item = MachineId> {
        let newcomer = self.ext.exchange.map(|exchange| exchange.newcomer);
        self.voters.iter().copied().filter(move |&voter| Some(voter) != newcomer)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub term: Term,
    pub payload: Payload,
    /// The leader's process, in the first entry of each term. See [`History`].
    pub leader: Option<Start>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payload {
    /// Any number of encoded commands.
    Commands(Bytes),
    /// It differs from the last by one machine or by its exchange, and takes effect when it is applied.
    Membership(Box<Membership>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: Kind,
    pub term: Term,
    /// What the entries follow, what is acknowledged, or a candidate's last position.
    pub position: Position,
    pub committed: Position,
    pub entries: Vec<Entry>,
    /// In a refused append, the index from which to try again.
    pub rejected: Option<Index>,
    /// What the sender has applied.
    pub applied: Prefix,
    /// In an append, that its entries were on the leader's disk before it was sent.
    pub is_synced: bool,
}

impl RaftMessage {
    /// Whether both are acknowledgments in one term, and this one covers all that `earlier` does.
    pub fn supersedes(&self, earlier: &RaftMessage) -> bool {
        [self, earlier].iter().all(|message| message.kind == Kind::AppendReply && message.rejected.is_none())
            && self.term == earlier.term
            && self.position.index >= earlier.position.index
    }

    /// Returns the size of the commands in its entries. A new leader's first entry and a change of membership have none.
    pub fn command_bytes(&self) -> usize {
        let bytes = |entry: &Entry| match &entry.payload {
            Payload::Commands(commands) => commands.len(),
            Payload::Membership(_) => 0,
        };
        self.entries.iter().map(bytes).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Append,
    AppendReply,
    Heartbeat,
    HeartbeatReply,
    PreVote,
    PreVoteReply,
    Vote,
    /// A request for a vote from a candidate to which the leader is handing over.
    SuccessorVote,
    VoteReply,
    /// Tells the successor to campaign.
    TimeoutNow,
}

/// All of Raft's state that survives a restart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Saved {
    pub ballot: Ballot,
    /// The group's state and `membership` reflect the log up to here.
    pub applied: Position,
    pub membership: Membership,
    pub history: History,
    /// The log after `applied`.
    pub entries: Vec<Entry>,
    pub committed: Index,
}

impl Saved {
    pub fn founded(membership: Membership) -> Saved {
        let applied = Position { term: Term(1), index: Index::FOUNDING };
        let ballot = Ballot { term: applied.term, vote: None };
        Saved { ballot, applied, membership, committed: applied.index, ..Saved::default() }
    }

    /// Returns the position of the last entry.
    pub fn last(&self) -> Position {
        let term = self.entries.last().map_or(self.applied.term, |entry| entry.term);
        Position { term, index: Index(self.applied.index.0 + self.entries.len() as u64) }
    }

    /// Returns how many of the entries there are up to `position`, if the log has that very entry.
    fn entries_up_to(&self, position: Position) -> Option<usize> {
        let count = position.index.0.checked_sub(self.applied.index.0)? as usize;
        let term = self.entries.get(..count)?.last().map_or(self.applied.term, |entry| entry.term);
        (term == position.term).then_some(count)
    }

    /// Takes entries from the machine's log, and says whether the entry that they came `after` is here.
    pub fn replay(&mut self, after: Position, entries: Vec<Entry>, committed: Index) -> bool {
        let Some(kept) = self.entries_up_to(after) else { return false };
        self.entries.truncate(kept);
        self.entries.extend(entries);
        self.committed = self.committed.max(committed);
        true
    }

    /// Takes the word of the machine's log that an entry is committed, and says whether that entry is here.
    pub fn replay_commit(&mut self, position: Position) -> bool {
        let fits = position.index < self.applied.index || self.entries_up_to(position).is_some();
        if fits {
            self.committed = self.committed.max(position.index);
        }
        fits
    }
}
