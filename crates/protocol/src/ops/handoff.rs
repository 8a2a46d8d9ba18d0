//! Moving a run of nodes from one group to another, so that at most one serves them at any time (Rule 10).
//!
//! ```text
//! giver                          receiver
//!   ── Offer ───────────────────►
//!   ◄──────────────────── Ready ──
//!   logs LetGo
//!   ── Parcel n ────────────────►  logs TakeOver, if n is the next from this giver
//!   ◄────────────────── Taken n ──
//!   logs Arrived, and drops the nodes
//! ```
//!
//! Only the two log entries matter for safety. After `LetGo` there is no way back: whoever leads the giver
//! sends the parcel until it is taken.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{Fact, Fences, GroupId, Level, Link, Point, Version};
use rightlink_wire::{FailureKind, Outcome};
use serde::{Deserialize, Serialize};

use super::{Applied, Command, Proposals};
use crate::admin::{AdminReply, Move};
use crate::env::Env;
use crate::load::Bid;
use crate::message::Message;
use crate::persist::Unread;
use crate::planted::planted;
use crate::state::{
    Duties, Export, GroupState, HandoffNumber, Leaf, Node, NodeImage, Nodes, Outgoing, Sessions,
};
use crate::{Index, Limits, MachineId, Moment, Time};

const RESEND_AFTER: Duration = Duration::from_millis(200);
const OFFER_LIFE: Duration = Duration::from_secs(2);
/// How long a receiver tells searches to wait for what it has said it is ready for. The giver may keep it after all.
const EXPECTATION: Duration = Duration::from_millis(250);
const MAX_EARLY: usize = 32;

/// Neighbouring nodes of one level.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub level: Level,
    pub fences: Fences,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    giver: GroupId,
    number: HandoffNumber,
    forwarding: Fact,
    nodes: Vec<NodeImage>,
    /// Without these, a retry that followed the leaves would be applied a second time.
    sessions: Sessions,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HandoffMessage {
    /// An operator's wish needs no bid, and nor does a group that is retiring.
    Offer(Run, Option<Bid>),
    Ready(Run),
    Parcel(Box<Parcel>),
    /// All handoffs up to this one.
    Taken(HandoffNumber),
    /// See [`super::retire`].
    Closing,
    Cleared(HandoffNumber),
}

impl Run {
    /// Whether the run is whole nodes that the group serves. They may have split since it was chosen.
    pub fn is_whole_in(&self, nodes: &Nodes) -> bool {
        let served = nodes
            .extent(self.level, Point::At(&self.fences.low))
            .is_some_and(|run| run.encloses(&self.fences));
        served && nodes.overlapping(self.level, &self.fences).all(|node| self.fences.encloses(node.fences()))
    }

    fn bytes_in(&self, nodes: &Nodes) -> usize {
        nodes.overlapping(self.level, &self.fences).map(Node::bytes).sum()
    }

    /// One node may always move, however large.
    fn fits(&self, bytes: usize, nodes: &Nodes) -> bool {
        self.bytes_in(nodes) <= bytes || nodes.overlapping(self.level, &self.fences).count() == 1
    }

    /// Brings the run's leaves into memory, and says whether they all are.
    pub fn load(&self, nodes: &mut Nodes, env: &mut Env) -> bool {
        let unread = nodes
            .overlapping(self.level, &self.fences)
            .filter(|node| node.leaf().is_some_and(|leaf| leaf.image().is_none()));
        let lows: Vec<_> = unread.map(|node| node.fences().low.clone()).collect();
        let mut fetch = |low| {
            nodes.fetch(Point::At(low), &mut env.pages, &mut env.cache).is_some_and(|(_, read)| read.is_ok())
        };
        lows.iter().filter(|low| !fetch(low)).count() == 0
    }
}

pub fn let_go(run: &Run, receiver: GroupId, at: Index, state: &mut GroupState, limits: &Limits) -> Applied {
    if !run.is_whole_in(&state.nodes) || receiver == state.group() {
        return Applied::Nothing;
    }
    let mut newest = Version::default();
    for node in state.nodes.remove_overlapping(run.level, &run.fences) {
        newest = newest.max(node.header.version);
        state.nodes.insert(Node { leaving: true, changed_at: at, ..node });
    }
    let forwarding =
        Fact { level: run.level, fences: run.fences.clone(), version: newest.next(), group: receiver };
    state.ledger.handoffs.give(forwarding, limits.forwarding_facts_kept);
    state.nodes.note(Moment::LetGo);
    Applied::Reshaped(|counters| &mut counters.handoffs)
}

pub fn take_over(parcel: Parcel, at: Index, state: &mut GroupState) -> Applied {
    let Parcel { giver, number, forwarding, nodes, sessions } = parcel;
    if !state.ledger.handoffs.take(giver, number) && !planted!(TakeAnyHandoff) {
        return Applied::Nothing;
    }
    // If these keys left here and have come back, their handoff arrived, even if its receipt did not.
    state.nodes.note(Moment::TakenOver);
    drop_nodes(state, Moment::NodesReturned, |left| {
        left.forwarding.level == forwarding.level && left.forwarding.fences.overlaps(&forwarding.fences)
    });
    state.ledger.sessions.merge(if planted!(ForgetWriteIdsOnMove) { Sessions::default() } else { sessions });
    settle_in(nodes.into_iter().map(|image| image.map_leaf(Leaf::new)), &forwarding, at, &mut state.nodes);
    Applied::Nothing
}

/// Makes this group the home of a run that was let go of with `forwarding`.
pub fn settle_in(run: impl IntoIterator<Item = Node>, forwarding: &Fact, at: Index, nodes: &mut Nodes) {
    let link = Link { version: forwarding.version.next(), group: nodes.group() };
    for Node { mut header, body, undated, .. } in run {
        header.version = link.version;
        if header.fences.high < forwarding.fences.high {
            header.right = Some(link);
        }
        if header.level > Level::LEAF {
            nodes.note(if header.is_root { Moment::RootMoved } else { Moment::InteriorMoved });
        }
        let unlinked = header.fences.low == forwarding.fences.low && !header.fences.low.is_empty();
        let duties = Duties { unposted: !header.is_root, unlinked };
        nodes.insert(Node { duties, undated, ..Node::new(header, body, at) });
    }
}

pub fn drop_arrived(receiver: GroupId, number: HandoffNumber, state: &mut GroupState) -> Applied {
    drop_nodes(state, Moment::HandoffConfirmed, |outgoing| {
        outgoing.forwarding.group == receiver && outgoing.number <= number
    });
    Applied::Nothing
}

fn drop_nodes(state: &mut GroupState, moment: Moment, arrived: impl Fn(&Outgoing) -> bool) {
    for Outgoing { forwarding, .. } in state.ledger.handoffs.confirm(arrived) {
        state.nodes.note(moment);
        let dropped = state.nodes.remove_overlapping(forwarding.level, &forwarding.fences);
        assert!(dropped.iter().all(|node| node.leaving), "a handoff's clean-up met a live node");
    }
}

/// The leader's half, for both sides.
#[derive(Default)]
pub struct Courier {
    offered: Vec<(Run, GroupId, Time)>,
    expected: Vec<(Run, Time)>,
    shipments: BTreeMap<(GroupId, HandoffNumber), Shipment>,
    /// For each giver, the latest handoff that is proposed, and where to send the receipt.
    receiving: BTreeMap<GroupId, (HandoffNumber, MachineId)>,
    /// Parcels that overtook an earlier one, as when that had to be read from disk. If they were dropped,
    /// their runs would be out of service until they were sent again.
    early: BTreeMap<(GroupId, HandoffNumber), (Box<Parcel>, Time)>,
}

enum Shipment {
    Packing(Export),
    Packed { parcel: Box<Parcel>, sent_at: Option<Time> },
    Taken,
}

impl Courier {
    /// Returns whether the offer went out.
    pub fn offer(
        &mut self,
        run: Run,
        receiver: GroupId,
        bid: Option<Bid>,
        nodes: &Nodes,
        env: &mut Env,
    ) -> bool {
        let sent = run.fits(env.limits.run_bytes, nodes)
            && send(nodes.group(), receiver, HandoffMessage::Offer(run.clone(), bid), env);
        self.offered.extend(sent.then_some((run, receiver, env.now + OFFER_LIFE)));
        sent
    }

    /// The group must serve the wish's key.
    pub fn offer_as_wished(&mut self, wish: &Move, nodes: &Nodes, env: &mut Env) -> Outcome {
        let extent = nodes.extent(wish.level, Point::At(&wish.key)).expect("the key is served");
        let onward = Fences { low: wish.key.clone(), high: extent.high };
        let each = nodes.overlapping(wish.level, &onward).take(1 + wish.neighbours as usize);
        let joined =
            each.map(|node| node.fences().clone()).reduce(|run, next| Fences { high: next.high, ..run });
        let run = Run { level: wish.level, fences: joined.expect("the key is served") };
        if !run.fits(env.limits.run_bytes, nodes) {
            Outcome::failed(FailureKind::Invalid, "those nodes are too large to move at once; name fewer")
        } else if wish.to == nodes.group() || self.offer(run, wish.to, None, nodes, env) {
            AdminReply::Done.into()
        } else {
            Outcome::failed(FailureKind::Busy, "the receiving group's leader is not known yet")
        }
    }

    /// Whether this group has said that it is ready for `point`, which may be on its way.
    pub fn expects(&self, level: Level, point: Point<'_>) -> bool {
        self.expected.iter().any(|(run, _)| run.level == level && run.fences.covers(point))
    }

    pub fn accept(&mut self, run: Run, giver: (MachineId, GroupId), group: GroupId, env: &mut Env) {
        env.moments |= Moment::OfferAccepted;
        self.expected.push((run.clone(), env.now + EXPECTATION));
        env.send(giver.0, Message::Handoff { from: group, to: giver.1, message: HandoffMessage::Ready(run) });
    }

    pub fn handle_ready(
        &mut self,
        run: Run,
        receiver: GroupId,
        nodes: &Nodes,
        proposals: &mut Proposals,
        env: &mut Env,
    ) {
        let was_offered =
            self.offered.extract_if(.., |(offered, to, _)| *offered == run && *to == receiver).count() > 0;
        if was_offered && run.fits(2 * env.limits.run_bytes, nodes) {
            env.moments |= Moment::LetGoProposed;
            proposals.push(&Command::LetGo(run, receiver));
        }
    }

    pub fn handle_parcel(
        &mut self,
        parcel: Box<Parcel>,
        from: MachineId,
        state: &GroupState,
        proposals: &mut Proposals,
        env: &mut Env,
    ) {
        let taken = state.ledger.handoffs.taken_from(parcel.giver);
        let (proposed, reply_to) = self.receiving.entry(parcel.giver).or_insert((taken, from));
        *reply_to = from;
        let giver = parcel.giver;
        let mut next = if parcel.number == proposed.next() || planted!(TakeAnyHandoff) {
            Some(parcel)
        } else {
            if parcel.number <= taken {
                env.moments |= Moment::ParcelRepeated;
            } else if parcel.number > *proposed && self.early.len() < MAX_EARLY {
                self.early.insert((giver, parcel.number), (parcel, env.now + OFFER_LIFE));
            }
            None
        };
        while let Some(parcel) = next {
            *proposed = parcel.number;
            env.moments |= Moment::TakeOverProposed;
            proposals.push(&Command::TakeOver(parcel));
            next = self.early.remove(&(giver, proposed.next())).map(|(parcel, _)| parcel);
        }
    }

    pub fn handle_taken(&mut self, receiver: GroupId, number: HandoffNumber, proposals: &mut Proposals) {
        let shipments = self.shipments.range_mut((receiver, HandoffNumber::default())..=(receiver, number));
        let news = shipments.map(|(_, shipment)| std::mem::replace(shipment, Shipment::Taken));
        if news.filter(|before| !matches!(before, Shipment::Taken)).count() > 0 {
            proposals.push(&Command::Arrived { at: receiver, number });
        }
    }

    pub fn poll(&mut self, state: &GroupState, env: &mut Env) {
        self.offered.retain(|(.., until)| env.now < *until);
        // A run that has come may leave again at once.
        self.expected.retain(|(run, until)| {
            env.now < *until && !state.nodes.serves(run.level, Point::At(&run.fences.low))
        });
        self.early.retain(|_, (_, until)| env.now < *until);
        self.receiving.retain(|&giver, &mut (proposed, reply_to)| {
            let taken = state.ledger.handoffs.taken_from(giver);
            if taken >= proposed {
                let message = HandoffMessage::Taken(taken);
                env.send(reply_to, Message::Handoff { from: state.group(), to: giver, message });
            }
            taken < proposed
        });
        let outgoing = state.ledger.handoffs.outgoing();
        let key = |outgoing: &Outgoing| (outgoing.forwarding.group, outgoing.number);
        self.shipments.retain(|shipped, _| outgoing.iter().any(|outgoing| key(outgoing) == *shipped));
        for outgoing in outgoing {
            let Fact { level, fences, .. } = &outgoing.forwarding;
            let pack = || Shipment::Packing(Export::new(state.nodes.overlapping(*level, fences)));
            if self.shipments.entry(key(outgoing)).or_insert_with(pack).advance(outgoing, state, env).is_err()
            {
                // Pack again from the live nodes, which are being mended.
                self.shipments.remove(&key(outgoing));
            }
        }
    }
}

impl Shipment {
    /// Fails if a page is damaged.
    fn advance(&mut self, outgoing: &Outgoing, state: &GroupState, env: &mut Env) -> Result<(), Unread> {
        let (giver, receiver) = (state.group(), outgoing.forwarding.group);
        if let Shipment::Packing(export) = self {
            let nodes = match export.next_batch(usize::MAX, &mut env.pages) {
                Err(Unread::Reading(_)) => return Ok(()),
                batch => batch?,
            };
            let Outgoing { number, forwarding } = outgoing.clone();
            let sessions = match forwarding.level {
                Level::LEAF => state.ledger.sessions.concerning(&forwarding.fences),
                _ => Sessions::default(),
            };
            env.counters.handoff_bytes += Run { level: forwarding.level, fences: forwarding.fences.clone() }
                .bytes_in(&state.nodes) as u64;
            env.counters.handoff_sessions += sessions.stamps().len() as u64;
            *self = Shipment::Packed {
                parcel: Box::new(Parcel { giver, number, forwarding, nodes, sessions }),
                sent_at: None,
            };
        }
        if let Shipment::Packed { parcel, sent_at } = self {
            if sent_at.take_if(|at| env.now - *at >= RESEND_AFTER).is_some() {
                env.doubt(receiver);
            }
            if sent_at.is_none() && env.leader_of(receiver).is_known() {
                send(giver, receiver, HandoffMessage::Parcel(parcel.clone()), env);
                env.moments |= Moment::ParcelSent;
                *sent_at = Some(env.now);
            }
        }
        Ok(())
    }
}

pub fn send(from: GroupId, to: GroupId, message: HandoffMessage, env: &mut Env) -> bool {
    env.send_to_leader(to, Message::Handoff { from, to, message })
}
