//! One offer of a run, up to the decision to let go of it.
//!
//! From `LetGo` on, the run needs its receiver. So the giver does all that takes time before it asks whether the receiver
//! is ready, and acts only on an answer that is fresh. A receiver takes one giver's payloads in turn, so a run also waits for
//! its turn before it is let go, while it is still served.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{GroupId, Key, Level};

use super::send;
use crate::admin::Chore;
use crate::env::Env;
use crate::message::leaves::{HandoffMessage, Run};
use crate::message::load::MoveProposal;
use crate::ops::{Command, Probe, Proposals};
use crate::persist::Unread;
use crate::state::Nodes;
use crate::{Limits, Moment, Time};

/// How long an offer waits for its pages, and then for its answer.
pub const OFFER_LIFE: Duration = Duration::from_secs(2);
/// How soon after the offer a `Ready` must be acted on. That is time for a few round trips and syncs. A receiver that
/// takes longer is asked again, and given twice the time that it took.
pub const READY_LIFE: Duration = Duration::from_millis(250);
/// No more runs than this are on their way to one receiver, however small they are.
pub const MOST_IN_TRANSIT: usize = 32;

/// Together they may be as large as so many pieces.
const PIECES_IN_TRANSIT: usize = 4;

/// The bytes that each receiver has yet to take. A run that may need several pieces travels alone, since those are pulled.
#[derive(Default)]
pub struct InTransit(BTreeMap<GroupId, usize>);

impl InTransit {
    pub fn add(&mut self, run: &Run, receiver: GroupId, nodes: &Nodes, limits: &Limits) {
        *self.0.entry(receiver).or_default() += weight(run, nodes, limits);
    }

    fn has_room(&self, run: &Run, receiver: GroupId, nodes: &Nodes, limits: &Limits) -> bool {
        self.0
            .get(&receiver)
            .is_none_or(|ahead| ahead + weight(run, nodes, limits) <= PIECES_IN_TRANSIT * limits.piece_bytes)
    }
}

fn weight(run: &Run, nodes: &Nodes, limits: &Limits) -> usize {
    let (bytes, all) = (run.bytes_in(nodes), PIECES_IN_TRANSIT * limits.piece_bytes);
    if bytes > limits.piece_bytes { all } else { bytes.max(all.div_ceil(MOST_IN_TRANSIT)) }
}

pub struct Offer {
    pub run: Run,
    receiver: GroupId,
    /// It goes only with the first message, so that the receiver counts it once.
    bid: Option<MoveProposal>,
    /// The cuts that the run needs, until they are proposed.
    cuts: Vec<Key>,
    /// Shows when those have been made.
    cutting: Option<Probe>,
    sent_at: Option<Time>,
    is_accepted: bool,
    /// `LetGo` is proposed, and not yet applied.
    is_letting_go: bool,
    ready_life: Duration,
    until: Time,
}

impl Offer {
    pub fn new(run: Run, receiver: GroupId, bid: Option<MoveProposal>, nodes: &Nodes, now: Time) -> Offer {
        let (ready_life, until) = (READY_LIFE, now + OFFER_LIFE);
        Offer {
            cuts: run.missing_cuts(nodes).filter(|_| run.level == Level::LEAF).cloned().collect(),
            cutting: None,
            run,
            receiver,
            bid,
            sent_at: None,
            is_accepted: false,
            is_letting_go: false,
            ready_life,
            until,
        }
    }

    /// Says whether a `Ready` for this run from this group answers the offer.
    pub fn awaits(&self, run: &Run, receiver: GroupId) -> bool {
        self.sent_at.is_some() && !self.is_letting_go && self.run == *run && self.receiver == receiver
    }

    pub fn receiver(&self) -> GroupId {
        self.receiver
    }

    pub fn into_accepted(self) -> Offer {
        Offer { is_accepted: true, ..self }
    }

    /// Returns whether the run may be let go as soon as it is its turn.
    pub fn awaits_turn(&self) -> bool {
        self.is_accepted && !self.is_letting_go
    }

    /// Returns the run and its receiver, if the entry that lets go of it is on its way through the log.
    pub fn letting_go(&self, nodes: &Nodes) -> Option<(Run, GroupId)> {
        (self.is_letting_go && self.run.is_whole_in(nodes)).then(|| (self.run.clone(), self.receiver))
    }

    /// Reads the run, and then sends the offer unless that is out. If no replica could read one of its pages, the run would
    /// never arrive, nor would any later one, and no group could even delete its keys.
    pub fn read_and_send(&mut self, nodes: &Nodes, env: &mut Env) -> Result<(), Unread> {
        self.run.request_pages(nodes, &mut env.storage.pages)?;
        if self.sent_at.is_none()
            && send(nodes.group(), self.receiver, HandoffMessage::Offer(self.run.clone(), self.bid), env)
        {
            (self.sent_at, self.bid, self.until) = (Some(env.now), None, env.now + OFFER_LIFE);
        }
        Ok(())
    }

    /// Takes the next step, and returns whether the offer is still open.
    pub fn poll(
        &mut self,
        in_transit: &mut InTransit,
        nodes: &Nodes,
        proposals: &mut Proposals,
        env: &mut Env,
    ) -> bool {
        if env.now >= self.until {
            return false;
        }
        if self.is_letting_go {
            return self.run.is_whole_in(nodes);
        }
        for key in self.cuts.drain(..) {
            proposals.push(&Command::Cut(key));
            self.cutting = Some(proposals.probe());
        }
        if self.cutting.is_some_and(|cutting| !proposals.has_applied(cutting)) {
            return true;
        }
        match self.sent_at.map(|at| env.now - at) {
            Some(_) if !self.is_accepted => return true,
            Some(age) if age > self.ready_life => {
                (self.sent_at, self.is_accepted, self.ready_life) = (None, false, 2 * age);
            }
            _ => {}
        }
        if env.is_held(Chore::Moves) || !self.run.fits(2 * env.limits.run_bytes, nodes) {
            return false;
        }
        match self.read_and_send(nodes, env) {
            Ok(())
                if self.is_accepted && in_transit.has_room(&self.run, self.receiver, nodes, &env.limits) =>
            {
                in_transit.add(&self.run, self.receiver, nodes, &env.limits);
                env.moments |= Moment::LetGoProposed;
                proposals.push(&Command::LetGo(self.run.clone(), self.receiver));
                self.is_letting_go = true;
                true
            }
            Ok(()) | Err(Unread::Reading(_)) => true,
            Err(_) => false,
        }
    }
}
