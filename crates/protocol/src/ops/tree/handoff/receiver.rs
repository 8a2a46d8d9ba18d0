//! The receiver's leader: it accepts an offer, proposes the pieces of each giver's payloads in order, and sends the
//! receipts.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{GroupId, Level, Point};

use super::offer::{MOST_IN_TRANSIT, OFFER_LIFE, READY_LIFE};
use crate::base::ids::HandoffNumber;
use crate::base::planted::planted;
use crate::env::{Context, Network};
use crate::message::Message;
use crate::message::leaves::{HandoffMessage, Run};
use crate::ops::{Command, Probe, Proposals};
use crate::state::GroupState;
use crate::transfer::Piece;
use crate::{MachineId, Moment, Time, transfer};

/// How long a receiver tells searches to wait for what it has said it is ready for. The giver may keep it after all.
const EXPECTATION: Duration = READY_LIFE;
/// The pieces that have come early may take as much memory as so many full ones.
const EARLY_PIECES: usize = 2 * MOST_IN_TRANSIT;
const EARLY_LIFE: Duration = Duration::from_secs(2);
/// No more is pulled while this many full pieces of a payload are proposed and not yet applied.
const PIECES_IN_LOG: usize = 2 * transfer::PIECES_PER_WINDOW;

#[derive(Default)]
pub struct Receiver {
    accepted: Vec<Acceptance>,
    expected: Vec<(Run, Time)>,
    arrivals: BTreeMap<GroupId, Arrivals>,
    /// The first pieces of payloads that overtook an earlier one, as when that had to be read from disk. If they were
    /// dropped, their runs would be out of service until they were sent again.
    early: BTreeMap<(GroupId, HandoffNumber), (Piece, Time)>,
}

/// An offer that the giver will be told is accepted, once the group has committed something since.
struct Acceptance {
    run: Run,
    giver: (MachineId, GroupId),
    probe: Probe,
    until: Time,
}

/// The state of the handoffs from one giver.
struct Arrivals {
    /// The machine that last sent a piece.
    sender: MachineId,
    /// The latest handoff whose last piece has been proposed.
    proposed: HandoffNumber,
    /// The stream of the handoff after that, if it has begun.
    stream: Option<transfer::Receiver>,
    owes_receipt: bool,
}

impl Receiver {
    /// Whether this group has said that it is ready for `point`, which may be on its way.
    pub fn expects(&self, level: Level, point: Point<'_>) -> bool {
        self.expected.iter().any(|(run, _)| run.level == level && run.fences.covers(point))
    }

    /// A giver cannot take back what it has let go of, and nothing short of a commit shows that this group could take
    /// it over: disks that hung while they were idle look sound. So `Ready` waits for one.
    pub fn accept(
        &mut self,
        run: Run,
        giver: (MachineId, GroupId),
        proposals: &mut Proposals,
        env: &Context,
    ) {
        self.accepted.push(Acceptance { run, giver, probe: proposals.probe(), until: env.now + OFFER_LIFE });
    }

    /// Proposes `piece` if it is the next of the next handoff from `giver`.
    pub fn handle_piece(
        &mut self,
        (sender, giver): (MachineId, GroupId),
        number: HandoffNumber,
        piece: Piece,
        state: &GroupState,
        proposals: &mut Proposals,
        env: &mut Network,
    ) {
        let taken = state.ledger.handoffs.taken_from(giver);
        let fresh = Arrivals { sender, proposed: taken, stream: None, owes_receipt: false };
        let arrivals = self.arrivals.entry(giver).or_insert(fresh);
        arrivals.sender = sender;
        if number == arrivals.proposed.next() || planted!(TakeAnyHandoff) {
            if !piece.is_first() && !arrivals.is_receiving(&piece) {
                // An earlier leader of this group received the beginning, or else this one has given up on it.
                let start_over = HandoffMessage::StartOver(number, piece.stream);
                return reply((sender, giver), state.group(), start_over, env);
            }
            arrivals.propose(giver, number, piece, proposals, env);
            while let Some((piece, _)) = self.early.remove(&(giver, arrivals.proposed.next())) {
                arrivals.propose(giver, arrivals.proposed.next(), piece, proposals, env);
            }
        } else if number <= taken {
            env.moments |= Moment::ParcelRepeated;
            arrivals.owes_receipt = true;
        } else if number > arrivals.proposed
            && piece.is_first()
            && self.early.values().map(|(piece, _)| piece.len()).sum::<usize>()
                < EARLY_PIECES * env.limits.piece_bytes
        {
            self.early.insert((giver, number), (piece, env.now + EARLY_LIFE));
        }
    }

    pub fn poll(&mut self, state: &GroupState, proposals: &Proposals, env: &mut Network) {
        self.accepted.retain(|acceptance| env.now < acceptance.until);
        let proven = self.accepted.extract_if(.., |acceptance| proposals.has_applied(acceptance.probe));
        for Acceptance { run, giver, .. } in proven {
            env.moments |= Moment::OfferAccepted;
            self.expected.push((run.clone(), env.now + EXPECTATION));
            reply(giver, state.group(), HandoffMessage::Ready(run), env);
        }
        // A run that has come may leave again at once.
        self.expected.retain(|(run, until)| {
            env.now < *until && !state.nodes.serves(run.level, Point::At(&run.fences.low))
        });
        self.early.retain(|_, (_, until)| env.now < *until);
        self.arrivals.retain(|&giver, arrivals| {
            arrivals.poll(giver, state, env);
            arrivals.owes_receipt || arrivals.stream.is_some()
        });
    }
}

impl Arrivals {
    fn is_receiving(&self, piece: &Piece) -> bool {
        self.stream.as_ref().is_some_and(|stream| stream.stream() == Some(piece.stream))
    }

    /// Proposes what is new in `piece`. The first piece of another stream takes the place of the present one.
    fn propose(
        &mut self,
        giver: GroupId,
        number: HandoffNumber,
        piece: Piece,
        proposals: &mut Proposals,
        env: &mut Network,
    ) {
        if !self.is_receiving(&piece) {
            self.stream = Some(transfer::Receiver::new(env.limits.piece_bytes, env.now));
        }
        for piece in self.stream.as_mut().expect("just ensured").accept(piece, env.now) {
            if piece.is_last {
                env.moments |= Moment::TakeOverProposed;
                (self.proposed, self.stream, self.owes_receipt) = (number, None, true);
            }
            proposals.push(&Command::TakeOver { giver, number, piece });
        }
    }

    /// Sends the receipt once all that was proposed has been taken, and pulls the next piece if the log keeps up.
    fn poll(&mut self, giver: GroupId, state: &GroupState, env: &mut Network) {
        let taken = state.ledger.handoffs.taken_from(giver);
        if taken >= self.proposed && std::mem::take(&mut self.owes_receipt) {
            reply((self.sender, giver), state.group(), HandoffMessage::Taken(taken), env);
        }
        self.stream.take_if(|stream| stream.has_timed_out(env.now));
        let Some(stream) = &mut self.stream else { return };
        let applied = state.ledger.incoming.applied_bytes(giver, stream.stream());
        if stream.received_bytes() < applied + (PIECES_IN_LOG * env.limits.piece_bytes) as u64
            && let Some(pull) = stream.poll_pull(env.now, &mut env.wake)
        {
            let pull = HandoffMessage::Pull(self.proposed.next(), pull);
            reply((self.sender, giver), state.group(), pull, env);
        }
    }
}

fn reply((machine, giver): (MachineId, GroupId), group: GroupId, message: HandoffMessage, env: &mut Network) {
    env.send(machine, Message::Handoff { from: group, to: giver, message });
}
