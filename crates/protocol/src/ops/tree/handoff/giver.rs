//! The giver's leader: it offers a run, lets go of it, and sends its payload until that is taken.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Point};
use rightlink_wire::{FailureKind, Outcome};

use super::offer::{InTransit, Offer};
use super::payload::{PayloadCursor, PayloadItem};
use super::send;
use crate::admin::{AdminReply, Move};
use crate::base::identity::incarnation::IncarnationDigest;
use crate::base::ids::HandoffNumber;
use crate::consensus::Consensus;
use crate::env::{Context, Env, Network};
use crate::message::leaves::{HandoffMessage, Run};
use crate::message::load::MoveProposal;
use crate::ops::{Command, Probe, Proposals};
use crate::state::{GroupState, Nodes, Outgoing};
use crate::transfer::{Pull, Sender, StreamId};
use crate::{Moment, Time};

/// With neither a pull nor a receipt for this long, a piece was lost or the receiver has a new leader.
const PROBE_AFTER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Giver {
    offers: Vec<Offer>,
    /// One for each handoff that the replicated state shows as open.
    shipments: BTreeMap<(GroupId, HandoffNumber), Shipment>,
    dating: Dating,
    is_date_wanted: bool,
}

/// A group may have gone back before it elected this leader, which must then raise its date before any leaf goes.
#[derive(Default)]
enum Dating {
    #[default]
    Due,
    Proposed(Probe),
    Done,
}

enum Shipment {
    Sending(PayloadStream),
    /// The receiver is known to have the run, and is next asked for its receipt at this time.
    AwaitingReceipt(Time),
    /// The receipt has come, and `Arrived` is proposed.
    Taken,
}

/// One attempt to send a payload.
struct PayloadStream {
    sender: Sender<PayloadItem>,
    cursor: PayloadCursor,
    /// When the latest piece was sent, unless a probe has been made due since.
    sent_at: Option<Time>,
}

impl Giver {
    /// Offers the [whole partitions](Run::of_whole_partitions) that go with the run. Returns whether the offer has gone out, or
    /// will once the run has been read.
    pub fn offer(
        &mut self,
        run: Run,
        receiver: GroupId,
        bid: Option<MoveProposal>,
        nodes: &Nodes,
        env: &mut Env,
    ) -> bool {
        let run = run.of_whole_partitions(env.limits.run_bytes, nodes);
        run.is_some_and(|run| self.offer_as_it_is(run, receiver, bid, nodes, env))
    }

    /// Does the same for a run that must make no new border within a partition, unless that partition is divided already.
    pub(in crate::ops::tree) fn offer_as_it_is(
        &mut self,
        run: Run,
        receiver: GroupId,
        bid: Option<MoveProposal>,
        nodes: &Nodes,
        env: &mut Env,
    ) -> bool {
        if !env.leader_of(receiver).is_known() {
            return false;
        }
        let mut offer = Offer::new(run, receiver, bid, nodes, env.now);
        // The next poll meets the same error.
        let _ = offer.read_and_send(nodes, env);
        self.offers.push(offer);
        true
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
        } else if run.clone().of_whole_partitions(env.limits.run_bytes, nodes).is_none() {
            Outcome::failed(
                FailureKind::Invalid,
                "those leaves are part of a partition that is too large to move",
            )
        } else if wish.to == nodes.group() || self.offer(run, wish.to, None, nodes, env) {
            AdminReply::Done.into()
        } else {
            Outcome::failed(FailureKind::Busy, "the receiving group's leader is not known yet")
        }
    }

    pub fn handle_ready(&mut self, run: Run, receiver: GroupId) {
        let latest = self.offers.extract_if(.., |offer| offer.awaits(&run, receiver)).last();
        self.offers.extend(latest.map(Offer::into_accepted));
    }

    pub fn handle_pull(&mut self, receiver: GroupId, number: HandoffNumber, pull: Pull, env: &Context) {
        if let Some(Shipment::Sending(stream)) = self.shipments.get_mut(&(receiver, number)) {
            stream.sender.handle_pull(pull, env.now);
        }
    }

    /// Abandons `stream` if it is still being sent. The next poll opens another for the same handoff.
    pub fn start_over(
        &mut self,
        receiver: GroupId,
        number: HandoffNumber,
        stream: StreamId,
        env: &mut Network,
    ) {
        let key = (receiver, number);
        if matches!(self.shipments.get(&key), Some(Shipment::Sending(open)) if open.sender.stream() == stream)
        {
            env.moments |= Moment::HandoffStartedOver;
            self.shipments.remove(&key);
        }
    }

    pub fn handle_taken(&mut self, receiver: GroupId, number: HandoffNumber, proposals: &mut Proposals) {
        let shipments = self.shipments.range_mut((receiver, HandoffNumber::default())..=(receiver, number));
        let news = shipments.map(|(_, shipment)| std::mem::replace(shipment, Shipment::Taken));
        if news.filter(|before| !matches!(before, Shipment::Taken)).count() > 0 {
            proposals.push(&Command::Arrived { at: receiver, number });
        }
    }

    /// Whether it may be about to let go of some keys.
    pub fn has_offers(&self) -> bool {
        !self.offers.is_empty()
    }

    /// Says whether the group's date has risen since it could last have gone back. If not, it soon will.
    pub fn require_date(&mut self, state: &GroupState, incarnations: IncarnationDigest) -> bool {
        self.is_date_wanted = true;
        matches!(self.dating, Dating::Done) || state.ledger.ext.givers.is_dated_in(incarnations)
    }

    /// Has the group's [date](rightlink_wire::Receipt::date) raised, if that is wanted or it has something to give, and it has other `incarnations` than
    /// when it last did. Call it before [`Giver::poll`].
    pub fn poll_date(
        &mut self,
        state: &GroupState,
        incarnations: IncarnationDigest,
        proposals: &mut Proposals,
        env: &Context,
    ) {
        let gives = !self.offers.is_empty() || !state.ledger.handoffs.outgoing().is_empty();
        match self.dating {
            Dating::Due if !gives && !self.is_date_wanted => {}
            Dating::Due if state.ledger.ext.givers.is_dated_in(incarnations) => self.dating = Dating::Done,
            Dating::Due => {
                let now = Duration::from_micros(env.time_of_day.0).as_secs();
                // Later dates must be able to pass that of a wild clock.
                proposals.push(&Command::RaiseDate(now.try_into().unwrap_or(0), incarnations));
                self.dating = Dating::Proposed(proposals.probe());
            }
            Dating::Proposed(probe) if proposals.has_applied(probe) => self.dating = Dating::Done,
            Dating::Proposed(_) | Dating::Done => {}
        }
    }

    pub fn poll(&mut self, state: &GroupState, log: &Consensus, proposals: &mut Proposals, env: &mut Env) {
        let (nodes, open) = (&state.nodes, state.ledger.handoffs.outgoing());
        // Bug 283: during a recovery `LetGo` does nothing, so its run would keep its turn while offers pile up behind it.
        self.offers.retain(|offer| state.ledger.handoffs.may_give(offer.receiver()));
        let mut in_transit = InTransit::default();
        if self.offers.iter().any(Offer::awaits_turn) {
            let untaken = open.iter().filter(|open| !open.was_taken);
            let let_go = untaken.map(|open| (Run::of(&open.forwarding), open.forwarding.group));
            let all = let_go.chain(self.offers.iter().filter_map(|offer| offer.letting_go(nodes)));
            all.for_each(|(run, receiver)| in_transit.add(&run, receiver, nodes, &env.limits));
        }
        self.offers.retain_mut(|offer| offer.poll(&mut in_transit, nodes, proposals, env));
        let key = |outgoing: &Outgoing| (outgoing.forwarding.group, outgoing.number);
        self.shipments.retain(|shipped, _| open.iter().any(|outgoing| key(outgoing) == *shipped));
        for outgoing in open {
            let open = || Shipment::Sending(PayloadStream::new(outgoing, env));
            let shipment = self.shipments.entry(key(outgoing)).or_insert_with(open);
            match shipment {
                Shipment::Sending(_) if outgoing.was_taken => *shipment = Shipment::AwaitingReceipt(env.now),
                Shipment::Sending(_) if matches!(self.dating, Dating::Proposed(_)) => {}
                Shipment::Sending(stream) => stream.poll(outgoing, state, log, env),
                Shipment::AwaitingReceipt(ask_at) if env.now >= *ask_at => {
                    *ask_at = env.now + PROBE_AFTER;
                    send(state.group(), outgoing.forwarding.group, HandoffMessage::WantReceipt, env);
                }
                Shipment::AwaitingReceipt(_) | Shipment::Taken => {}
            }
        }
    }
}

impl PayloadStream {
    /// Opens a stream whose first piece is of the full size, because requests are waiting for the run.
    fn new(outgoing: &Outgoing, env: &mut Network) -> PayloadStream {
        let sender = Sender::new(env.limits.piece_bytes, env.now, &mut env.rng);
        let cursor = PayloadCursor::NodesFrom(outgoing.forwarding.fences.low.clone());
        PayloadStream { sender, cursor, sent_at: None }
    }

    fn poll(&mut self, handoff: &Outgoing, state: &GroupState, log: &Consensus, env: &mut Env) {
        let Outgoing { number, forwarding, .. } = handoff;
        let receiver = forwarding.group;
        self.cursor.fill(&mut self.sender, handoff, state, log, env);
        if self.sent_at.take_if(|at| env.now - *at >= PROBE_AFTER).is_some() {
            env.doubt(receiver);
            self.sender.probe(env.now);
        }
        if !env.leader_of(receiver).is_known() {
            return;
        }
        for piece in self.sender.poll_pieces(env.now) {
            send(state.group(), receiver, HandoffMessage::Piece(*number, piece), env);
            env.moments |= Moment::ParcelSent;
            self.sent_at = Some(env.now);
        }
    }
}
