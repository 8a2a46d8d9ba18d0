//! One poll of a replica: it settles its role, applies what is committed, and then serves and sends.
//!
//! A follower's entries change only its own state. So between the first part and the last, it can be taken away as a [`Backlog`],
//! and apply them on another thread.

use super::Replica;
use super::apply::{Pace, Stint};
use super::reads::follower_reads::Guide;
use crate::MachineId;
use crate::cluster::load::phases::Phase;
use crate::env::Env;
use crate::message::query::LeaderStatus;

/// What the first part of a poll has decided.
struct Plan {
    followed: Option<MachineId>,
    stint: Option<Stint>,
}

/// A replica in the middle of a poll, which has entries to apply.
pub struct Backlog {
    replica: Box<Replica>,
    plan: Option<Plan>,
}

impl Backlog {
    pub(crate) fn begin_poll(mut replica: Box<Replica>, env: &mut Env) -> Backlog {
        Backlog { plan: replica.begin_poll(env), replica }
    }

    /// Applies as many of the entries as concern only the replica. It touches nothing else, so any thread may call it.
    pub fn apply(&mut self) {
        // A leader answers each write as it applies it.
        if let Some(Plan { stint: Some(stint), .. }) = &mut self.plan
            && !self.replica.leads()
        {
            stint.begin_alone(&mut self.replica.core);
        }
    }

    pub(crate) fn end_poll(mut self, env: &mut Env) -> Box<Replica> {
        self.plan.into_iter().for_each(|plan| self.replica.end_poll(plan, env));
        self.replica
    }
}

impl Replica {
    pub fn poll(&mut self, env: &mut Env) {
        if let Some(plan) = self.begin_poll(env) {
            self.end_poll(plan, env);
        }
    }

    /// Returns the size of the entries that it could apply now, if it is a follower. It stops counting at `enough`.
    pub fn backlog_bytes(&self, enough: usize) -> usize {
        if self.leads() || self.is_halted { 0 } else { self.core.consensus.applicable_bytes(enough) }
    }

    /// Returns nothing if that was the whole poll.
    fn begin_poll(&mut self, env: &mut Env) -> Option<Plan> {
        if let Some(check) = &mut self.owner_check {
            check.poll(&self.core.state.nodes, env);
        }
        if self.is_halted {
            self.poll_halted(env);
            return None;
        }
        // A leader that has just been deposed must learn of it first, or it would campaign against its heir.
        self.change_role(env);
        self.poll_incarnations(env);
        self.poll_clearance(env);
        if !self.intake.is_installing() {
            if !self.is_proven() && self.receipt_check.allows_proof(self.is_cleared(env), &self.core, env) {
                self.proof.poll(&mut self.core, env);
            }
            if self.is_proven() && self.is_cleared(env) {
                self.election.poll(&mut self.core, env);
            }
        }
        self.change_role(env);
        let followed = self.followed(env).filter(|_| self.is_proven() && !self.intake.is_installing());
        if followed.is_some() {
            self.proxy.hasten(&mut self.core);
        }
        let serves = self.core.is_current() || followed.is_some();
        let pace = match serves {
            true => Pace::Steady,
            // No request waits for the machine's first poll, and this group's all wait for a new leader.
            false if env.polls == 1 || self.leads() => Pace::AtOnce,
            false => Pace::Brisk,
        };
        let applies = self.core.state.is_whole() && (!serves || env.load.phases.present() != Phase::Messages);
        Some(Plan { followed, stint: applies.then(|| Stint::new(pace, &self.core, env)) })
    }

    fn end_poll(&mut self, Plan { followed, stint }: Plan, env: &mut Env) {
        if let Some(stint) = stint {
            stint.finish(&mut self.core, self.leader.as_mut(), &self.snapshots, env);
        }
        self.change_role(env);
        if !self.proxy.is_idle() {
            let awaits_leader = self.is_proven() && self.outlook(env) == LeaderStatus::Electing;
            let guide =
                followed.map_or(if awaits_leader { Guide::Awaited } else { Guide::Nobody }, Guide::Leader);
            self.proxy.poll(guide, &mut self.core, env);
        }
        if let Some(leader) = &mut self.leader {
            leader.poll(&mut self.core, env);
        }
        if self.may_copy() {
            self.intake.poll(&mut self.core, env);
        }
        if self.core.state.is_whole() {
            self.snapshots.poll(&self.core, env);
            self.mender.poll(&mut self.core, env);
        }
        self.flush(env);
        if env.health.stopping {
            self.keep_commit(&mut env.storage);
        }
    }
}
