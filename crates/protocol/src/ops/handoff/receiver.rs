//! The receiver's leader: it accepts an offer, proposes each giver's parcels in order, and sends the receipts.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{GroupId, Level, Point};

use super::{HandoffMessage, Parcel, Run};
use crate::env::Env;
use crate::message::Message;
use crate::ops::{Command, Proposals};
use crate::planted::planted;
use crate::state::{GroupState, HandoffNumber};
use crate::{MachineId, Moment, Time};

/// How long a receiver tells searches to wait for what it has said it is ready for. The giver may keep it after all.
const EXPECTATION: Duration = Duration::from_millis(250);
const MAX_EARLY: usize = 32;
const EARLY_LIFE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Receiver {
    expected: Vec<(Run, Time)>,
    /// For each giver, the latest handoff that is proposed, and where to send the receipt.
    receiving: BTreeMap<GroupId, (HandoffNumber, MachineId)>,
    /// Parcels that overtook an earlier one, as when that had to be read from disk. If they were dropped,
    /// their runs would be out of service until they were sent again.
    early: BTreeMap<(GroupId, HandoffNumber), (Box<Parcel>, Time)>,
}

impl Receiver {
    /// Whether this group has said that it is ready for `point`, which may be on its way.
    pub fn expects(&self, level: Level, point: Point<'_>) -> bool {
        self.expected.iter().any(|(run, _)| run.level == level && run.fences.covers(point))
    }

    pub fn accept(&mut self, run: Run, giver: (MachineId, GroupId), group: GroupId, env: &mut Env) {
        env.moments |= Moment::OfferAccepted;
        self.expected.push((run.clone(), env.now + EXPECTATION));
        env.send(giver.0, Message::Handoff { from: group, to: giver.1, message: HandoffMessage::Ready(run) });
    }

    pub fn handle_parcel(
        &mut self,
        parcel: Box<Parcel>,
        from: MachineId,
        state: &GroupState,
        proposals: &mut Proposals,
        env: &mut Env,
    ) {
        let (giver, taken) = (parcel.giver, state.ledger.handoffs.taken_from(parcel.giver));
        let (proposed, reply_to) = self.receiving.entry(giver).or_insert((taken, from));
        *reply_to = from;
        if parcel.number == proposed.next() || planted!(TakeAnyHandoff) {
            env.moments |= Moment::TakeOverProposed;
            *proposed = parcel.number;
            proposals.push(&Command::TakeOver(parcel));
            while let Some((parcel, _)) = self.early.remove(&(giver, proposed.next())) {
                *proposed = parcel.number;
                proposals.push(&Command::TakeOver(parcel));
            }
        } else if parcel.number <= taken {
            env.moments |= Moment::ParcelRepeated;
        } else if parcel.number > *proposed && self.early.len() < MAX_EARLY {
            self.early.insert((giver, parcel.number), (parcel, env.now + EARLY_LIFE));
        }
    }

    pub fn poll(&mut self, state: &GroupState, env: &mut Env) {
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
    }
}
