//! Everything that machines say to each other.

pub(crate) mod audit;
pub(crate) mod heartbeat;
pub(crate) mod identity;
pub(crate) mod index;
pub(crate) mod leaves;
pub(crate) mod load;
pub(crate) mod query;
pub(crate) mod quorum;
pub(crate) mod receipts;
pub(crate) mod replica;
pub(crate) mod routing;
pub(crate) mod snapshots;

use rightlink_tree::{Fact, GroupId};
use rightlink_wire::{Outcome, Stamp};
use serde::{Deserialize, Serialize};

use crate::base::codec;
use crate::base::deadline::Gaps;
use crate::base::extension::extension;
use crate::base::identity::incarnation::IncarnationDigest;
use crate::message::audit::AuditMessage;
use crate::message::heartbeat::{MachineHeartbeat, ReplicaHeartbeat};
use crate::message::identity::{Comparison, Descent, Seniority};
use crate::message::leaves::HandoffMessage;
use crate::message::load::{Demand, Gossip, Orders};
use crate::message::query::{Answer, Ask, Author, LeaderStatus, Ticket};
use crate::message::quorum::QuorumMessage;
use crate::message::receipts::ReceiptMessage;
use crate::message::replica::ReplicaMessage;
use crate::message::routing::{RelayMessage, SurveyMessage};
use crate::roster::{Change, Roster, RosterDelta, RunId};
use crate::transfer::{Piece, Pull};
use crate::{MachineId, Start};

/// What one machine sends another at one time. It may be lost or overtaken, and see [`Envelope::may_repeat`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Envelope {
    pub from: MachineId,
    pub(crate) from_start: Start,
    /// The start of the receiver that the sender has in mind.
    pub to_start: Option<Start>,
    pub(crate) clock: Stamp,
    /// How late the sender may be with its next message. See [`crate::cluster::lateness`].
    pub(crate) slack_ms: u16,
    /// The recovery from which the sender's roster descends, which says whose numbers the messages use.
    pub(crate) lineage_head: Option<RunId>,
    pub(crate) messages: Vec<Message>,
    #[serde(skip)]
    pub(crate) ext: EnvelopeExt,
}

extension! {
    #[derive(Copy)]
    pub struct EnvelopeExt for Envelope {
        /// How many gaps the sender has noticed. Both fields need format 10.
        1 => pub(crate) gaps: Gaps,
        /// How many the receiver had noticed, by the clock from which the deadlines of these changes were reckoned.
        2 => pub(crate) to_gaps: Gaps,
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Asks the receiving process to show that it is alive, by echoing a fresh number.
    Challenge(u64),
    Echo(u64, Seniority),
    /// The sender listens to another live process of the receiver's machine, so the receiver must stop.
    Refused,
    /// The sender has learned from the receiver that it was replaced, and is about to stop.
    Evicted,
    /// The one heartbeat for all the groups that two machines share.
    Heartbeat(Vec<ReplicaHeartbeat>),
    /// Travels with each pulse, so that the two machines can time and judge each other.
    MachineHeartbeat(MachineHeartbeat),
    /// Between replicas of one group. Like a pulse, it counts only between the starts that it was meant for,
    /// and between replicas that agree on every member's incarnation.
    Replica(GroupId, IncarnationDigest, ReplicaMessage),
    /// Between the leaders of two groups.
    Handoff {
        from: GroupId,
        to: GroupId,
        message: HandoffMessage,
    },
    Query {
        ticket: Ticket,
        group: GroupId,
        ask: Ask,
        followed: Option<Box<Fact>>,
        /// How much longer the client will wait, if the search is for one that has said so. For a change, it is less
        /// by as much as the receiver's clock may lag the envelope's.
        time_left: Option<std::time::Duration>,
        /// Whose write this is, among the sender's callers. For a proxy's write it also holds the number of the proxy's caller.
        party: Author,
    },
    Answer {
        ticket: Ticket,
        answer: Answer,
    },
    WhoLeads(GroupId),
    LeaderStatus(GroupId, LeaderStatus),
    /// From the failure detector, to a machine that is relied on. That answers `Here`.
    Ping,
    Here,
    Survey(SurveyMessage),
    Relay(RelayMessage),
    Gossip(Gossip),
    WantRoster {
        since: u64,
    },
    RosterDelta(Box<RosterDelta>),
    /// To an elder, for the roster.
    LivenessReports(Vec<Change>),
    /// To the roster's leader. The answer echoes a number that the asker has drawn, since only a new one is of use.
    WhichEdition(Start),
    Edition(Start, u64),
    Roster(Box<Roster>),
    /// No machine sends this or the next. They keep their places in the encoding.
    CompareRosters(Start),
    RostersCompared(Box<Comparison>),
    /// The sender knows that it was removed.
    Farewell,
    /// A part of an envelope that is too large for a frame, and the request for the next part.
    Piece(Piece),
    Pull(Pull),
    /// The sender does not know the recovery from which the receiver descends, and asks it to compare lineages.
    Descent(Box<Descent>),
    /// The sender is of a rival history and has run for longer, so the receiver must stop serving.
    StandAside,
    Quorum(Box<QuorumMessage>),
    /// Between a group and its outside witnesses.
    Receipts(GroupId, ReceiptMessage),
    /// To the planner. Any other machine answers with the status of the roster's group.
    Demand(Box<Demand>),
    Orders(Box<Orders>),
    Audit(AuditMessage),
    /// To the machine whose stamp a [deadline](crate::machine::deadlines) was reckoned from. It needs format 10. The answer repeats
    /// the question. Times are in microseconds, each by one process's monotonic clock.
    WhatTime {
        asker: Start,
        asked_at: u64,
    },
    TimeIs {
        asker: Start,
        asked_at: u64,
        answered_at: u64,
    },
    /// It needs format 10.
    Ballast(Box<heartbeat::Ballast>),
    /// Has a member make a search for a machine that cannot reach the group's leader, and answer it as a query. It needs format 11.
    AskLeader {
        ticket: Ticket,
        ask: Ask,
    },
    /// It needs format 11.
    Watermark(index::WatermarkMessage),
}

impl Envelope {
    /// The most that the fields besides the messages can take when they are encoded.
    pub(crate) const HEADER_BYTES: usize = 80;

    pub fn message_count(&self) -> usize {
        self.messages.len()
    }

    /// A refusal promises that the attempt which it answers will never apply, so an attempt at a write must
    /// arrive at most once, as it does over TCP. Everything else may arrive any number of times.
    pub fn may_repeat(&self) -> bool {
        !self.messages.iter().any(|message| match message {
            Message::Query { ask, .. } => ask.is_write(),
            // The large envelope may hold a write, and its first piece decides how often it arrives.
            Message::Piece(piece) => piece.is_first(),
            _ => false,
        })
    }
}

impl Message {
    /// Whether it asks for a change that has a deadline.
    pub fn is_dated_change(&self) -> bool {
        matches!(self, Message::Query { ask, time_left: Some(_), .. } if ask.is_change())
    }

    /// Whether it leaves an idle machine idle. In a large cluster, some move is always being relayed.
    pub fn is_routine(&self) -> bool {
        matches!(
            self,
            Message::Heartbeat(_)
                | Message::MachineHeartbeat(_)
                | Message::Gossip(_)
                | Message::Relay(_)
                | Message::Ping
                | Message::Here
                | Message::WhatTime { .. }
                | Message::TimeIs { .. }
                | Message::Survey(_)
                | Message::WhichEdition(_)
                | Message::Edition(..)
                | Message::Watermark(_)
                | Message::Receipts(..)
                | Message::Audit(AuditMessage::Digest(_))
        )
    }

    /// Whether it may change a replica, which then has something to do at its next tick.
    pub fn may_begin_chores(&self) -> bool {
        match self {
            Message::Replica(.., ReplicaMessage::Confirm(..) | ReplicaMessage::Confirmed(..)) => false,
            Message::Replica(..) | Message::Handoff { .. } | Message::Orders(_) => true,
            _ => false,
        }
    }

    /// Whether it shows that its sender hears the receiver.
    pub fn is_response(&self) -> bool {
        matches!(self, Message::Here | Message::Answer { .. } | Message::LeaderStatus(..))
    }

    /// Returns the encoded size, or for a page of rows a little more.
    pub fn encoded_len(&self) -> usize {
        /// Enough for the ticket, the tags and the lengths.
        const PAGE_OVERHEAD: usize = 48;
        match self {
            // Rows are copied when they are encoded, even if only to be measured.
            Message::Answer { answer: Answer::Done { outcome: Outcome::Page(page), found }, .. } => {
                PAGE_OVERHEAD + page.rows.packed_len() + codec::encoded_len(&(&page.cursor, found))
            }
            Message::Answer {
                answer: Answer::Served { outcome: Outcome::Page(page), found, receipt },
                ..
            } => PAGE_OVERHEAD + page.rows.packed_len() + codec::encoded_len(&(&page.cursor, found, receipt)),
            _ => codec::encoded_len(self),
        }
    }
}
