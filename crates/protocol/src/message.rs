//! Everything that machines say to each other.

use rightlink_tree::{Fact, GroupId, Level};
use rightlink_wire::{Op, Outcome, Stamp, Write};
use serde::{Deserialize, Serialize};

use crate::consensus::Payload;
use crate::gossip::Gossip;
use crate::ops::handoff::HandoffMessage;
use crate::query::{Answer, Ask, Outlook, Ticket};
use crate::replica::{ReplicaMessage, Standing};
use crate::roster::{Amendment, Change, Roster};
use crate::routing::{RelayMessage, SurveyMessage};
use crate::{MachineId, Start};

/// What one machine sends another at one time. It may be lost or overtaken, and see [`Envelope::may_repeat`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub from: MachineId,
    pub(crate) from_start: Start,
    /// The start of the receiver that the sender has in mind.
    pub(crate) to_start: Option<Start>,
    pub(crate) clock: Stamp,
    pub(crate) messages: Vec<Message>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Which start of yours is the present one?
    Challenge(u64),
    Echo(u64),
    /// The one heartbeat for all the groups that two machines share.
    Pulse(Vec<Standing>),
    /// Between replicas of one group. Like a pulse, it counts only between the starts that it was meant for.
    Replica(GroupId, ReplicaMessage),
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
    },
    Answer {
        ticket: Ticket,
        answer: Answer,
    },
    WhoLeads(GroupId),
    Outlook(GroupId, Outlook),
    /// To an elder in the overlay, which answers `Here`.
    Hail,
    Here,
    Survey(SurveyMessage),
    Relay(RelayMessage),
    Gossip(Gossip),
    WantRoster {
        since: u64,
    },
    Amendment(Box<Amendment>),
    /// To an elder, for the roster.
    Petitions(Vec<Change>),
    /// To the roster's leader. The answer echoes the asker's start, since only a new one is of use.
    WhichEdition(Start),
    Edition(Start, u64),
    Roster(Box<Roster>),
    /// The sender knows that it was removed.
    Farewell,
}

impl Envelope {
    /// A refusal promises that the attempt which it answers will never apply, so an attempt at a write must
    /// arrive at most once, as it does over TCP. Everything else may arrive any number of times.
    pub fn may_repeat(&self) -> bool {
        !self.messages.iter().any(|message| matches!(message, Message::Query { ask, .. } if ask.is_write()))
    }
}

impl Message {
    /// Whether it leaves an idle machine idle. In a large cluster, some interior node is always being spoken of.
    pub fn is_routine(&self) -> bool {
        match self {
            Message::Relay(RelayMessage::Facts { facts, .. }) => {
                facts.iter().all(|fact| fact.level > Level::LEAF)
            }
            _ => matches!(
                self,
                Message::Pulse(_)
                    | Message::Gossip(_)
                    | Message::Relay(_)
                    | Message::Hail
                    | Message::Here
                    | Message::Survey(_)
            ),
        }
    }

    /// An estimate of the encoded size, good enough to keep an envelope far below the limit of a frame.
    pub fn weight(&self) -> usize {
        const BULKY: usize = 1 << 20;
        64 + match self {
            Message::Replica(_, ReplicaMessage::Raft(message)) => {
                let weigh =
                    |payload: &Payload| if let Payload::Commands(bytes) = payload { bytes.len() } else { 0 };
                message.entries.iter().map(|entry| weigh(&entry.payload)).sum()
            }
            Message::Query { ask: Ask::Op(Op::Write { write: Write::Put { value, .. }, .. }), .. }
            | Message::Answer { answer: Answer::Done { outcome: Outcome::Value(Some(value)), .. }, .. } => {
                value.len()
            }
            Message::Answer { answer: Answer::Done { outcome: Outcome::Page(page), .. }, .. } => {
                page.rows.packed_len()
            }
            Message::Query { ask: Ask::Post(facts), .. }
            | Message::Relay(RelayMessage::Facts { facts, .. }) => {
                facts.iter().map(|fact| 16 + 2 * fact.fences.low.len()).sum()
            }
            Message::Replica(_, ReplicaMessage::Mend(message)) => message.weight(),
            Message::Survey(message) => message.weight(),
            Message::Replica(_, ReplicaMessage::Snapshot(_))
            | Message::Handoff { message: HandoffMessage::Parcel(_), .. }
            | Message::Amendment(_)
            | Message::Roster(_) => BULKY,
            _ => 0,
        }
    }
}
