//! The giver's leader: it offers a run, lets go of it, and sends the parcel until that is taken.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Level, Point};
use rightlink_wire::{FailureKind, Outcome};

use super::{HandoffMessage, Parcel, Run, send};
use crate::admin::{AdminReply, Move};
use crate::env::Env;
use crate::load::Bid;
use crate::ops::{Command, Proposals};
use crate::persist::Unread;
use crate::state::{Export, GroupState, HandoffNumber, Nodes, Outgoing, Sessions};
use crate::{Moment, Time};

const OFFER_LIFE: Duration = Duration::from_secs(2);
const RESEND_AFTER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Giver {
    /// To whom, and until when.
    offered: Vec<(Run, GroupId, Time)>,
    /// One for each handoff that the replicated state shows as open.
    shipments: BTreeMap<(GroupId, HandoffNumber), Shipment>,
}

enum Shipment {
    Packing(Export),
    Packed { parcel: Box<Parcel>, sent_at: Option<Time> },
    Taken,
}

impl Giver {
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

    pub fn handle_taken(&mut self, receiver: GroupId, number: HandoffNumber, proposals: &mut Proposals) {
        let shipments = self.shipments.range_mut((receiver, HandoffNumber::default())..=(receiver, number));
        let news = shipments.map(|(_, shipment)| std::mem::replace(shipment, Shipment::Taken));
        if news.filter(|before| !matches!(before, Shipment::Taken)).count() > 0 {
            proposals.push(&Command::Arrived { at: receiver, number });
        }
    }

    pub fn poll(&mut self, state: &GroupState, env: &mut Env) {
        self.offered.retain(|(.., until)| env.now < *until);
        let open = state.ledger.handoffs.outgoing();
        let key = |outgoing: &Outgoing| (outgoing.forwarding.group, outgoing.number);
        self.shipments.retain(|shipped, _| open.iter().any(|outgoing| key(outgoing) == *shipped));
        for outgoing in open {
            let shipment =
                self.shipments.entry(key(outgoing)).or_insert_with(|| Shipment::of(outgoing, state));
            match shipment.pack(outgoing, state, env) {
                Ok(()) => shipment.send_if_due(outgoing.forwarding.group, env),
                Err(Unread::Reading(_)) => {}
                // Pack again from the live nodes, which are being mended.
                Err(Unread::Damaged(_)) => drop(self.shipments.remove(&key(outgoing))),
            }
        }
    }
}

impl Shipment {
    fn of(Outgoing { forwarding, .. }: &Outgoing, state: &GroupState) -> Shipment {
        Shipment::Packing(Export::new(state.nodes.overlapping(forwarding.level, &forwarding.fences)))
    }

    fn pack(&mut self, outgoing: &Outgoing, state: &GroupState, env: &mut Env) -> Result<(), Unread> {
        let Shipment::Packing(export) = self else { return Ok(()) };
        let nodes = export.next_batch(usize::MAX, &mut env.pages)?;
        let Outgoing { number, forwarding } = outgoing.clone();
        let sessions = match forwarding.level {
            Level::LEAF => state.ledger.sessions.concerning(&forwarding.fences),
            _ => Sessions::default(),
        };
        env.counters.handoff_bytes += Run::of(&forwarding).bytes_in(&state.nodes) as u64;
        env.counters.handoff_sessions += sessions.stamps().len() as u64;
        let parcel = Box::new(Parcel { giver: state.group(), number, forwarding, nodes, sessions });
        *self = Shipment::Packed { parcel, sent_at: None };
        Ok(())
    }

    fn send_if_due(&mut self, receiver: GroupId, env: &mut Env) {
        let Shipment::Packed { parcel, sent_at } = self else { return };
        if sent_at.take_if(|at| env.now - *at >= RESEND_AFTER).is_some() {
            env.doubt(receiver);
        }
        if sent_at.is_none() && env.leader_of(receiver).is_known() {
            send(parcel.giver, receiver, HandoffMessage::Parcel(parcel.clone()), env);
            env.moments |= Moment::ParcelSent;
            *sent_at = Some(env.now);
        }
    }
}
