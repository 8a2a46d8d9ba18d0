//! `rightlink fork`, and what the server does for it.
//!
//! The world follows the operator into the new cluster, and so do its clients. A machine that stays behind is *foreign*. It
//! may run, and serve the old cluster with others like it, but no connection joins the two clusters, and nothing judges it.

use rightlink_census::diagnosis::{self, Advice};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::recovery::{
    Candidate, Failure, ForkRequest, Procedure, RecoveryReply, RecoveryRequest, Waivers,
};
use rightlink_protocol::roster::Applicant;
use rightlink_protocol::{ClusterId, Machine, MachineId};
use rightlink_wire::Address;

use super::host::Host;
use super::{Crash, Fault, Injury, World, trace};
use crate::{Broken, Violation};

impl Host {
    /// Returns the cluster that its data directory belongs to.
    pub fn cluster(&self) -> ClusterId {
        self.disk.image.roster.cluster
    }

    /// Says whether it is neither in the operator's cluster nor taking part in a fork.
    pub fn is_foreign_to(&self, cluster: ClusterId) -> bool {
        self.cluster() != cluster && self.may_leave.is_none()
    }
}

impl World {
    /// Makes a new cluster of these machines and so many empty spares, and runs until that has ended.
    pub fn fork(&mut self, machines: &[MachineId], spares: u32) -> Result<Result<(), Failure>, Violation> {
        self.begin_fork(machines, spares, Waivers::default())?;
        self.finish_run()
    }

    /// Makes the fork that `status` must advise once too many watermarks are lost. It must keep every acknowledged write.
    pub fn fork_without_loss(&mut self) -> Result<(), Violation> {
        let advice = diagnosis::advice(&self.status(World::run_for)?);
        let Some(Advice::Fork { machines, waivers, .. }) =
            advice.iter().find(|advice| matches!(advice, Advice::Fork { .. }))
        else {
            return Err(Broken::Status.by(format!("only a fork can help, and it advises {advice:?}")));
        };
        self.begin_fork(machines, 0, waivers.clone())?;
        self.forbid_loss();
        if let Err(failure) = self.finish_run()? {
            // A wrong answer is the graver finding.
            self.check_history()?;
            return Err(Broken::Status.by(format!("the fork that it advises ends in {failure:?}")));
        }
        self.replace_left_behind()
    }

    /// Restarts the machines with `--leave-cluster`, and begins a run that goes on as the world does. Any earlier one is
    /// interrupted.
    pub fn begin_fork(
        &mut self,
        machines: &[MachineId],
        spares: u32,
        waivers: Waivers,
    ) -> Result<(), Violation> {
        self.interrupt_recovery();
        let old = self.roster().id_to_leave();
        for &machine in machines {
            if self.host(machine).may_leave.replace(old) != Some(old)
                && self.hosts[&machine].process.is_some()
            {
                self.inject(Fault::Crash(machine, Crash::Kill))?;
                self.inject(Fault::Restart(machine))?;
            }
        }
        let numbers = (self.hosts.len() as u32 + 1..).take(spares as usize);
        let spares: Vec<Applicant> = numbers.map(|number| self.applicant(number)).collect();
        trace!(self, Story, "operator: fork {machines:?} with {} spares", spares.len());
        let mut options = self.options(machines, waivers);
        options.seeds.extend(spares.iter().map(|spare| spare.address.clone()));
        self.recovery.spares = spares.into_iter().map(|spare| (spare, old)).collect();
        // A machine that is asking to join has chosen the old cluster.
        self.cancel_join();
        self.begin_run(Procedure::fork(Some(old), ClusterId(options.id.0), options));
        Ok(())
    }

    /// Takes `--leave-cluster` out of every machine's settings, as the operator does once a fork has ended.
    pub(crate) fn remove_leave_flags(&mut self) {
        self.hosts.values_mut().for_each(|host| host.may_leave = None);
    }

    /// Returns the machines that a fork has left behind.
    pub fn left_behind(&self) -> Vec<MachineId> {
        let foreign =
            self.hosts.iter().filter(|(_, host)| host.is_foreign_to(self.cluster) && !host.has_left);
        foreign.map(|(&id, _)| id).collect()
    }

    /// Stops each machine that was left behind, and starts it on an empty directory if the new cluster still counts on it.
    pub fn replace_left_behind(&mut self) -> Result<(), Violation> {
        for machine in self.left_behind() {
            self.inject(Fault::Crash(machine, Crash::Kill))?;
            if self.roster().machines.get(&machine).is_none_or(|entry| entry.draining) {
                self.host(machine).has_left = true;
            } else {
                self.inject(Fault::Injure(machine, Injury::Wipe))?;
                self.inject(Fault::Restart(machine))?;
            }
        }
        Ok(())
    }

    /// Restarts a machine in the cluster that it has been told to enter, as the server does.
    pub(super) fn enter_next_cluster(&mut self, id: MachineId) -> Result<(), Violation> {
        let Some(roster) = self.machine(id).and_then(Machine::next_roster).cloned() else { return Ok(()) };
        self.inject(Fault::Crash(id, Crash::Kill))?;
        // A directory that an unfinished upgrade has sealed stays so.
        self.host(id).disk.image.format = self.directory_format(id).max(roster.format());
        self.host(id).disk.image.roster = roster;
        self.inject(Fault::Restart(id))
    }

    /// Answers for the empty spare at this address, if there is one.
    pub(super) fn answer_as_spare(
        &mut self,
        address: &Address,
        request: &AdminRequest,
    ) -> Option<AdminReply> {
        let position = self.recovery.spares.iter().position(|(spare, _)| spare.address == *address)?;
        let (applicant, old) = self.recovery.spares[position].clone();
        match request {
            AdminRequest::Recover(RecoveryRequest::Fork(ForkRequest::Inspect)) => {
                let candidate = Candidate { applicant, may_leave: Some(old), member: None, edition: 0 };
                Some(AdminReply::Recovery(RecoveryReply::Candidate(Box::new(candidate))))
            }
            AdminRequest::Recover(RecoveryRequest::Fork(ForkRequest::Enter(claim))) => {
                self.recovery.spares.remove(position);
                let machine = self.admit(&applicant, (**claim).clone());
                self.host(machine).allow_leaving(old);
                Some(AdminReply::Done)
            }
            _ => None,
        }
    }
}
