//! What one group is asked, and what it answers. A search is a series of these.

use bytes::Bytes;
use rightlink_tree::{Fact, Fences, GroupId, High, Key, Level, Point, Revision, prefetch};
use rightlink_wire::{
    Caller, ChangePage, Cost, Explanation, Failure, FailureKind, Forgotten, Nonce, Op, Outcome, Reason,
    Receipt, Removals, Seen, Via, Write, WriteId, words,
};
use serde::{Deserialize, Serialize};

use super::index::IndexAsk;
use super::snapshots::PinAsk;
use crate::admin::Move;
use crate::base::deadline::Deadline;
use crate::base::overload::value_budget::Claim;
use crate::base::places::Holder;
use crate::recovery::{GroupRequest, Listing};
use crate::roster::{Change, Roster};
use crate::{ClientId, Format, MachineId, PartyId, Time};

/// A question on its way through a replica. It passes through a dozen functions and queues, so only a pointer moves.
pub type Query = Box<Question>;

#[derive(Debug)]
pub struct Question {
    pub asker: Origin,
    pub ask: Ask,
    pub arrived: Time,
    pub deadline: Deadline,
    pub claim: Claim,
    /// What its client has presented.
    pub seen: Seen,
    /// Where a range delete was asked to end, if it now ends before the parcel index's range.
    pub asked_end: Option<Box<High>>,
}

#[derive(Debug)]
pub enum Origin {
    /// A client that came straight to the leader. `knows_route` if it named the right group.
    Client { client: ClientId, id: u64, caller: Option<Caller>, knows_route: bool },
    /// A search on some machine, the fact that led it here, and for a write whom it serves there.
    Search { machine: MachineId, ticket: Ticket, followed: Option<Box<Fact>>, party: Author },
}

/// Whose write or receipts a search carries, among the callers of the search's machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Author {
    /// It carries neither.
    Nobody,
    /// It carries the receipts of a lookup by parcel.
    Party(PartyId),
    PartyVia(PartyId, Via),
    /// The same, for a write that has been sent by no other way.
    FirstAttempt(PartyId, Via),
    /// The same, for any attempt that has a nonce. Needs format 10.
    WithNonce(PartyId, Via, Nonce),
}

impl Question {
    /// Begins to fetch it. While it waited for a round or a commit, other requests have pushed it out of the processor's cache.
    #[inline]
    pub fn prefetch(&self) {
        prefetch(self);
    }
}

impl Origin {
    /// Returns the machine that took the request, and the party as that knows it, [with the caller](PartyId::with_caller) that it named.
    pub fn sender(&self, me: MachineId) -> Option<(MachineId, PartyId)> {
        match *self {
            Origin::Client { client, caller, .. } => {
                Some((me, client.party().with_caller(caller.and_then(|caller| caller.number))))
            }
            Origin::Search {
                machine,
                party:
                    Author::Party(party)
                    | Author::PartyVia(party, _)
                    | Author::FirstAttempt(party, _)
                    | Author::WithNonce(party, ..),
                ..
            } => Some((machine, party)),
            Origin::Search { .. } => None,
        }
    }

    /// Returns who is charged for what the query holds. A proxy counts as one party, since it could invent callers.
    #[inline]
    pub fn holder(&self, me: MachineId) -> Option<Holder> {
        self.sender(me).map(|(machine, party)| (machine, party.split().0))
    }

    /// Whether the asker says that it has sent its write by no other way.
    pub fn is_first_attempt(&self) -> bool {
        match self {
            Origin::Client { caller, .. } => caller.is_some_and(|caller| caller.is_first_attempt),
            Origin::Search { party, .. } => matches!(party, Author::FirstAttempt(..)),
        }
    }

    pub fn nonce(&self) -> Nonce {
        match *self {
            Origin::Client { caller, .. } => caller.unwrap_or_default().nonce,
            Origin::Search { party: Author::WithNonce(.., nonce), .. } => nonce,
            Origin::Search { .. } => Nonce::NONE,
        }
    }

    /// Returns the way by which the asker's write has come.
    #[inline]
    pub fn via(&self) -> Via {
        match *self {
            Origin::Client { caller, .. } => caller.unwrap_or_default().via,
            Origin::Search {
                party: Author::PartyVia(_, via) | Author::FirstAttempt(_, via) | Author::WithNonce(_, via, _),
                ..
            } => via,
            Origin::Search { .. } => Via::UNKNOWN,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SearchId(pub u64);

/// Ties an answer to one step of one search.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub search: SearchId,
    pub step: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    Op(Op),
    /// Which child of the interior node on this level covers the point?
    Descend(Level, OwnedPoint),
    /// Facts from left to right, for the level above theirs.
    Post(Vec<Fact>),
    /// A fact for the right link of the node to its left.
    Relink(Fact),
    /// Will the home of the node to the left of this one take it in?
    Adopt(Fact),
    Roster(Change),
    Move(Move),
    Scatter(Fences),
    /// A request of a recovery, for this group whatever keys it has.
    Recover(GroupId, Box<GroupRequest>),
    /// An operator gives up leaves that this group has let go of, and so no longer serves.
    EmptyLeaving(GroupId, Fences),
    /// An operation with what its client has presented. It has this form only between two machines: see [`Ask::unpack`].
    Presenting(Box<(Op, Seen)>),
    Index(Box<IndexAsk>),
    /// Does the group of this receipt, which a client has presented to another, still have what it names?
    CheckReceipt(Receipt),
    /// See [`AdminRequest::RaiseRevisions`](crate::admin::AdminRequest::RaiseRevisions).
    RaiseRevisions(Key, Revision),
    /// The same as `Presenting`, with [`Seen::checked_before`]. It needs format 10.
    PresentingSome(Box<(Op, Seen)>, u32),
    Pin(Box<PinAsk>),
    /// The same as `Presenting`, with [`Seen::needs_table`]. It needs format 11.
    PresentingTable(Box<(Op, Seen)>),
}

/// A [`Point`] that owns its key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnedPoint {
    At(Bytes),
    Below(Option<Bytes>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Done {
        outcome: Outcome,
        found: Option<Box<Found>>,
    },
    /// The facts of a post that are still to be delivered.
    Rest(Vec<Fact>),
    /// The run of the child that covers the point, and the interior node's own fact.
    Child(Vec<Fact>),
    /// The forwarding fact of a handoff.
    Moved(Fact),
    /// The node has split, and its right link leaves the group.
    Right(Fact),
    /// The node is being handed to this group.
    NotYet,
    NotHere,
    NotLeader(LeaderStatus),
    /// The same as `Done`, for a client's operation that has succeeded.
    Served {
        outcome: Outcome,
        found: Option<Box<Found>>,
        receipt: Receipt,
    },
    /// The same, for a page of the feed that has its removals.
    Explained {
        page: Box<ChangePage>,
        removals: Box<Removals>,
        found: Option<Box<Found>>,
        receipt: Option<Receipt>,
    },
    /// The same as `Done`, for a failure. It needs format 10, and has this form only [between two machines](Answer::pack).
    Failed {
        failure: Failure,
        reason: Reason,
        found: Option<Box<Found>>,
    },
    /// The same, with what the group has forgotten. It needs format 10.
    Accounted {
        page: Box<ChangePage>,
        removals: Box<Removals>,
        forgotten: Forgotten,
        found: Option<Box<Found>>,
        receipt: Option<Receipt>,
    },
}

/// What corrects whoever was misled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    pub leaf: Fact,
    pub extent: Fences,
}

/// How one replica sees its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaderStatus {
    Leading,
    Following(MachineId),
    /// It hears from a majority, so there should be a leader soon.
    Electing,
    NoMajority,
}

/// A search that a group's leader wants made.
#[derive(Debug)]
pub struct InternalQuery {
    pub group: GroupId,
    pub id: InternalQueryId,
    pub ask: Ask,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct InternalQueryId(pub u64);

impl Ask {
    /// Returns the form in which it travels to another machine, together with what its client has presented.
    pub fn pack(self, seen: &Seen, format: Format) -> Ask {
        match self {
            Ask::Op(op) if seen.checked_before != 0 && format >= Format::V10 => {
                Ask::PresentingSome(Box::new((op, seen.clone())), seen.checked_before)
            }
            Ask::Op(op) if seen.needs_table && format >= Format::V11 => {
                Ask::PresentingTable(Box::new((op, seen.clone())))
            }
            Ask::Op(op) if !seen.is_empty() => Ask::Presenting(Box::new((op, seen.clone()))),
            ask => ask,
        }
    }

    /// Undoes [`Ask::pack`]. A question about a receipt presents that.
    pub fn unpack(self) -> (Ask, Seen) {
        match self {
            Ask::Presenting(packed) => (Ask::Op(packed.0), packed.1),
            Ask::PresentingSome(mut packed, checked_before) => {
                packed.1.checked_before = checked_before;
                (Ask::Op(packed.0), packed.1)
            }
            Ask::PresentingTable(mut packed) => {
                packed.1.needs_table = true;
                (Ask::Op(packed.0), packed.1)
            }
            Ask::CheckReceipt(receipt) => (self, Seen::new(0, vec![receipt])),
            ask => (ask, Seen::default()),
        }
    }

    /// The client's operation, in either form.
    #[inline]
    fn op(&self) -> Option<&Op> {
        match self {
            Ask::Op(op) => Some(op),
            Ask::Presenting(packed) | Ask::PresentingSome(packed, _) | Ask::PresentingTable(packed) => {
                Some(&packed.0)
            }
            _ => None,
        }
    }

    /// The client's write, if it is one.
    #[inline]
    pub fn write(&self) -> Option<&Write> {
        if let Op::Write { write, .. } = self.op()? { Some(write) } else { None }
    }

    /// Whether the balancer counts it.
    #[inline]
    pub fn is_load(&self) -> bool {
        self.op().is_some_and(|op| op.declaration().is_load)
            || matches!(self, Ask::Index(ask) if matches!(**ask, IndexAsk::Read(..)))
    }

    /// Whether it only reads a node of the tree, for a client.
    pub fn reads_tree(&self) -> bool {
        self.op().is_some_and(Op::is_read) || matches!(self, Ask::Descend(..))
    }

    /// What its client's operation costs. The machines' own questions count as slight.
    #[inline]
    pub fn cost(&self) -> Cost<'_> {
        self.op().map_or(Cost::Slight, |op| op.declaration().cost)
    }

    /// The size of the value that it carries, if it is a put.
    pub fn value_bytes(&self) -> usize {
        self.write().and_then(Write::value).map_or(0, Bytes::len)
    }

    /// The place in the tree whose node must answer. The roster has none.
    pub fn place(&self) -> Option<(Level, Point<'_>)> {
        match self {
            Ask::Op(op) => Some((Level::LEAF, op.point()?)),
            Ask::Presenting(packed) | Ask::PresentingSome(packed, _) | Ask::PresentingTable(packed) => {
                Some((Level::LEAF, packed.0.point()?))
            }
            Ask::Descend(level, aim) => Some((*level, aim.point())),
            Ask::Post(facts) => facts.first().map(|fact| (fact.level.above(), Point::At(&fact.fences.low))),
            Ask::Relink(fact) | Ask::Adopt(fact) => Some((fact.level, Point::Below(&fact.fences.low))),
            Ask::Move(wish) => Some((wish.level, Point::At(&wish.key))),
            Ask::Scatter(keys) => Some((Level::LEAF, Point::At(&keys.low))),
            Ask::RaiseRevisions(key, ..) => Some((Level::LEAF, Point::At(key))),
            Ask::Index(ask) => Some((Level::LEAF, ask.point()?)),
            Ask::Roster(_)
            | Ask::Recover(..)
            | Ask::EmptyLeaving(..)
            | Ask::CheckReceipt(_)
            | Ask::Pin(_) => None,
        }
    }

    /// The group that must answer a question which has no place in the tree.
    pub fn addressee(&self, roster: &Roster) -> GroupId {
        match self {
            Ask::Recover(group, _) | Ask::EmptyLeaving(group, _) => *group,
            Ask::CheckReceipt(receipt) => receipt.group,
            Ask::Pin(ask) => ask.group,
            Ask::Op(Op::Sweep(sweep)) => sweep.group.unwrap_or(roster.home()),
            Ask::Index(ask) => ask.group().unwrap_or(roster.home()),
            _ => roster.home(),
        }
    }

    /// Whether another machine may ask it on this one's behalf. It must be harmless to repeat, and need no deadline.
    pub fn may_go_round(&self) -> bool {
        matches!(self, Ask::Pin(_) | Ask::Index(_) | Ask::Roster(Change::DropLogged(..)))
    }

    /// What a recovery wants read, if this is such a request.
    pub fn listing(&self) -> Option<&Listing> {
        let Ask::Recover(_, request) = self else { return None };
        if let GroupRequest::List(listing) = &**request { Some(listing) } else { None }
    }

    /// Whether it may change something.
    pub fn is_change(&self) -> bool {
        self.is_write()
            || !(matches!(
                self,
                Ask::Op(_)
                    | Ask::Presenting(_)
                    | Ask::PresentingSome(..)
                    | Ask::PresentingTable(_)
                    | Ask::Descend(..)
                    | Ask::CheckReceipt(_)
            ) || self.listing().is_some())
    }

    /// Whether it is a client's write, or a step of a recovery that is logged.
    pub fn may_change_records(&self) -> bool {
        self.is_write() || (matches!(self, Ask::Recover(..)) && self.listing().is_none())
    }

    pub fn is_write(&self) -> bool {
        self.write().is_some()
    }
}

impl OwnedPoint {
    pub fn point(&self) -> Point<'_> {
        match self {
            OwnedPoint::At(key) => Point::At(key),
            OwnedPoint::Below(bound) => Point::below(bound.as_deref()),
        }
    }
}

impl From<Point<'_>> for OwnedPoint {
    fn from(point: Point<'_>) -> OwnedPoint {
        match point {
            Point::At(key) => OwnedPoint::At(Bytes::copy_from_slice(key)),
            Point::Below(key) => OwnedPoint::Below(Some(Bytes::copy_from_slice(key))),
            Point::End => OwnedPoint::Below(None),
        }
    }
}

impl Question {
    /// Returns the id of the write that it carries, if it carries one.
    #[inline]
    pub fn write_id(&self) -> Option<WriteId> {
        if let Ask::Op(Op::Write { id, .. }) = self.ask { id } else { None }
    }

    pub fn followed(&self) -> Option<&Fact> {
        match &self.asker {
            Origin::Search { followed, .. } => followed.as_deref(),
            Origin::Client { .. } => None,
        }
    }
}

impl Answer {
    /// Returns the answer to a query that has been served, with its receipt if it has one.
    #[inline]
    pub fn served(outcome: Outcome, found: Option<Box<Found>>, receipt: Option<Receipt>) -> Answer {
        match (outcome, receipt) {
            (Outcome::Changes(mut page), _) if page.removals.is_some() => {
                let removals = Box::new(page.removals.take().expect("it has them"));
                match removals.forgotten {
                    Some(forgotten) => Answer::Accounted { page, removals, forgotten, found, receipt },
                    None => Answer::Explained { page, removals, found, receipt },
                }
            }
            (outcome, Some(receipt)) => Answer::Served { outcome, found, receipt },
            (outcome, None) => Answer::Done { outcome, found },
        }
    }

    /// Returns the form in which it travels to another machine of a cluster in this format.
    pub fn pack(self, format: Format) -> Answer {
        match self {
            Answer::Done { outcome: Outcome::Failed(failure), found } if format >= Format::V10 => {
                Answer::Failed { reason: failure.reason, failure, found }
            }
            answer => answer,
        }
    }

    /// Undoes [`Answer::pack`].
    pub fn unpack(self) -> Answer {
        let (reason, failure, found) = match self {
            Answer::Failed { failure, reason, found } => (reason, failure, found),
            Answer::Done { outcome: Outcome::Failed(failure), found } => {
                (words::reason_in(&failure.message), failure, found)
            }
            answer => return answer,
        };
        Answer::Done { outcome: Outcome::Failed(Failure { reason, ..failure }), found }
    }

    /// Undoes [`Answer::served`].
    pub fn take_receipt(self) -> (Answer, Option<Receipt>) {
        match self {
            Answer::Served { outcome, found, receipt } => (Answer::Done { outcome, found }, Some(receipt)),
            Answer::Explained { mut page, removals, found, receipt } => {
                page.removals = Some(*removals);
                (Answer::Done { outcome: Outcome::Changes(page), found }, receipt)
            }
            Answer::Accounted { mut page, removals, forgotten, found, receipt } => {
                page.removals = Some(Removals { forgotten: Some(forgotten), ..*removals });
                (Answer::Done { outcome: Outcome::Changes(page), found }, receipt)
            }
            answer => (answer, None),
        }
    }

    pub fn lapsed() -> Answer {
        Answer::Done { outcome: Outcome::Failed(Failure::lapsed()), found: None }
    }

    pub fn failed(kind: FailureKind, explanation: impl Into<Explanation>) -> Answer {
        Answer::Done { outcome: Outcome::failed(kind, explanation), found: None }
    }
}

#[test]
fn a_failure_keeps_its_reason_between_machines_and_only_format_9_needs_its_words() {
    let after_travel = |format, message: &str| {
        let failure = Failure {
            reason: Reason::Expired,
            message: message.into(),
            ..Failure::new(FailureKind::Invalid, "")
        };
        let sent = crate::codec::encode(
            &Answer::Done { outcome: Outcome::Failed(failure), found: None }.pack(format),
        );
        match crate::codec::decode::<Answer>(&sent).unwrap().unpack() {
            Answer::Done { outcome: Outcome::Failed(failure), .. } => failure.reason,
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(after_travel(Format::V9, words::EXPIRED), Reason::Expired);
    assert_eq!(after_travel(Format::V9, "in other words"), Reason::Other);
    assert_eq!(after_travel(Format::V10, "in other words"), Reason::Expired);
}
