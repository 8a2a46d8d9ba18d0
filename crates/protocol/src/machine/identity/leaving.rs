//! A machine's part in a [fork](crate::recovery::fork).
//!
//! An admin's key must not be enough to split a cluster, since a machine that is cut off cannot know that the key has been
//! revoked. So a machine obeys only if its process was started with `--leave-cluster`. Until it enters the new cluster it
//! then hears no machine, speaks to none and serves nothing, so the plan that the operator is shown stays true.

use std::collections::BTreeMap;

use rightlink_tree::GroupId;
use rightlink_wire::{FailureKind, Outcome};

use crate::admin::AdminReply;
use crate::base::planted::planted;
use crate::base::raft::Position;
use crate::cluster::identity::elector::Elector;
use crate::machine::Machine;
use crate::machine::operator::{Sequel, invalid};
use crate::persist::LogRecord;
use crate::recovery::{Candidate, ForkRequest, RecoveryReply};
use crate::roster::{Applicant, Roster};
use crate::{ClusterId, Start};

/// What this process has been told of a fork.
#[derive(Default)]
pub struct Leaving {
    /// The cluster that `--leave-cluster` names.
    may_leave: Option<ClusterId>,
    next_roster: Option<Box<Roster>>,
}

impl Machine {
    /// Lets the machine obey a fork away from this cluster. Call it before the first poll. It has no effect once that fork has
    /// ended.
    pub fn allow_leaving(&mut self, cluster: ClusterId) {
        self.leaving.may_leave = Some(cluster);
    }

    /// Says whether the machine has stopped taking part in its cluster, and waits for `fork`.
    pub fn is_leaving(&self) -> bool {
        self.leaving.may_leave == Some(self.env.roster.cluster)
    }

    /// Says whether `--leave-cluster` names the cluster that a fork would leave now. The machine may not have heard that an
    /// earlier fork has ended, so its present cluster always counts.
    pub fn obeys_fork(&self) -> bool {
        self.is_leaving() || self.leaving.may_leave == Some(self.env.roster.id_to_leave())
    }

    /// Returns the roster of the cluster that the machine is to enter. The driver must then stop it, save that roster as the one
    /// with which it was admitted, and start it again with a new mark and a new watermark.
    pub fn next_roster(&self) -> Option<&Roster> {
        self.leaving.next_roster.as_deref()
    }

    /// Returns the answer to any request that a machine which [is leaving](Machine::is_leaving) does not serve.
    pub(crate) fn refusal_while_leaving(&self) -> Outcome {
        let reason = "this machine was started with --leave-cluster, and serves nothing until `rightlink fork` has run";
        Outcome::failed(FailureKind::Busy, reason)
    }

    pub(crate) fn obey_fork(&mut self, request: ForkRequest) -> Result<Sequel, Outcome> {
        let old = self.env.roster.id_to_leave();
        match request {
            ForkRequest::Inspect => {
                let candidate = RecoveryReply::Candidate(Box::new(self.candidate()));
                return Ok(Sequel::Reply(AdminReply::Recovery(candidate)));
            }
            ForkRequest::ReadClock => {
                return Ok(Sequel::Reply(AdminReply::Recovery(RecoveryReply::Clock(self.env.time_of_day))));
            }
            _ if !self.obeys_fork() => {
                return Err(invalid(format!("this machine was not started with --leave-cluster {old}")));
            }
            ForkRequest::Enter(claim) => self.enter(claim)?,
            ForkRequest::Found { start, roster, newest_logs } => self.found(start, *roster, &newest_logs)?,
        }
        Ok(Sequel::Reply(AdminReply::Done))
    }

    fn candidate(&self) -> Candidate {
        let (env, roster) = (&self.env, &self.env.roster);
        let zone = roster.machines.get(&env.me).map(|entry| entry.zone.clone()).unwrap_or_default();
        Candidate {
            applicant: Applicant { address: env.address.clone().unwrap_or_default(), zone, start: env.start },
            may_leave: self.leaving.may_leave,
            member: Some((roster.cluster, env.me)),
            edition: roster.edition,
        }
    }

    fn enter(&mut self, claim: Box<Roster>) -> Result<(), Outcome> {
        let own = &self.env.roster;
        if claim.cluster == own.cluster {
            return Ok(());
        }
        let has_ancestor = |(cluster, _)| claim.line().iter().any(|ancestor| ancestor.0 == cluster);
        let leaves = |old| claim.begins_fork_of(old) && own.line_from(old).into_iter().all(has_ancestor);
        let follows = self.leaving.may_leave.is_some_and(leaves) && claim.edition > own.edition;
        if !follows || claim.address_of(self.env.me) != self.env.address.as_ref() {
            return Err(invalid("another run of `fork` has taken over from this one"));
        }
        // The mark stays behind, so a loss that it has shown must be in the log by then.
        if !self.env.storage.log.is_start_marked() {
            return Err(Outcome::failed(FailureKind::Busy, "the machine has not synced its log yet"));
        }
        self.leaving.next_roster = Some(claim);
        Ok(())
    }

    /// The request names one start, so that a late copy of it cannot speak for a disk that was put in its place since.
    fn found(
        &mut self,
        start: Start,
        founded: Roster,
        newest_logs: &BTreeMap<GroupId, Position>,
    ) -> Result<(), Outcome> {
        let own = &self.env.roster;
        if start != self.env.start || founded.cluster != own.cluster || !own.is_unfinished_fork() {
            return Err(invalid("this machine has restarted, or another run of `fork` has taken over"));
        }
        for replica in self.replicas.iter_mut() {
            if !replica.is_forgetful() || planted!(ForkVouchesForLostDisk) {
                let goal = newest_logs.get(&replica.core().state.group());
                replica.vouch_in_fork(goal.copied().unwrap_or_default(), &mut self.env);
            }
        }
        // A machine that forks alone has nobody to take the time from.
        let reading = self.env.clock.read(self.env.now);
        if self.env.roster.machines.values().filter(|entry| !entry.missing).count() == 1 {
            self.env.net.cx.clock.hear(self.env.net.cx.now, reading);
        }
        self.adopt_roster(founded);
        self.env.identity.roster_check.pass_as_founder();
        self.env.identity.elector.found(start);
        Elector::end_suspicion(&mut self.env);
        self.env.storage.log.append(&LogRecord::Roster(Box::new((*self.env.roster).clone())));
        Ok(())
    }
}
