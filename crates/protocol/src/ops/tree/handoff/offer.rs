//! One offer of a run, up to the decision to let go of it.
//!
//! From `LetGo` on, the run needs its receiver. So the giver does all that takes time before it asks whether the receiver
//! is ready, and acts only on an answer that is fresh.

use std::time::Duration;

use rightlink_tree::GroupId;

use super::send;
use crate::admin::Chore;
use crate::env::Env;
use crate::message::leaves::{HandoffMessage, Run};
use crate::message::load::MoveProposal;
use crate::ops::{Command, Proposals};
use crate::persist::Unread;
use crate::state::Nodes;
use crate::{Moment, Time};

/// How long an offer waits for its pages, and then for its answer.
pub const OFFER_LIFE: Duration = Duration::from_secs(2);
/// How soon after the offer a `Ready` must be acted on. That is time for a few round trips and syncs. A receiver that
/// takes longer is asked again, and given twice the time that it took.
pub const READY_LIFE: Duration = Duration::from_millis(250);

pub struct Offer {
    run: Run,
    receiver: GroupId,
    /// It goes only with the first message, so that the receiver counts it once.
    bid: Option<MoveProposal>,
    sent_at: Option<Time>,
    is_accepted: bool,
    ready_life: Duration,
    until: Time,
}

impl Offer {
    pub fn new(run: Run, receiver: GroupId, bid: Option<MoveProposal>, now: Time) -> Offer {
        let (ready_life, until) = (READY_LIFE, now + OFFER_LIFE);
        Offer { run, receiver, bid, sent_at: None, is_accepted: false, ready_life, until }
    }

    /// Says whether a `Ready` for this run from this group answers the offer.
    pub fn awaits(&self, run: &Run, receiver: GroupId) -> bool {
        self.sent_at.is_some() && self.run == *run && self.receiver == receiver
    }

    pub fn into_accepted(self) -> Offer {
        Offer { is_accepted: true, ..self }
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
    pub fn poll(&mut self, nodes: &Nodes, proposals: &mut Proposals, env: &mut Env) -> bool {
        if env.now >= self.until {
            return false;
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
            Ok(()) if self.is_accepted => {
                env.moments |= Moment::LetGoProposed;
                proposals.push(&Command::LetGo(self.run.clone(), self.receiver));
                false
            }
            Ok(()) | Err(Unread::Reading(_)) => true,
            Err(_) => false,
        }
    }
}
