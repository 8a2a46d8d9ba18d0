//! What the simulator knows of the electorate, from the watermarks of all its computers.
//!
//! It checks the promise of the restart check in every run. An epoch is *established* once a quorum of suspects would have pledged it, or
//! a machine has said that it is stored. A process that starts after that must not pass its check with a roster that lacks the epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::roster::{ElectorId, Electors, Epoch, Quorum, Roster, Standing};
use rightlink_protocol::storage::{Mark, Pledge, WatermarkPlace};
use rightlink_protocol::{ClusterId, MachineId, Start};

use super::{Fault, Injury, World};
use crate::{Broken, Violation};

const QUORUM_PATIENCE: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_millis(50);

/// See the [module](self).
#[derive(Default)]
pub struct EpochWatch {
    established: Option<(ClusterId, Epoch)>,
    /// What was established when each process started, until it passes its check.
    owed: BTreeMap<Start, (ClusterId, Epoch)>,
    /// The machines whose watermarks may have gone back, and the electors that ran on after they were removed in their absence.
    /// The promise holds for one of these.
    rolled_back: BTreeSet<MachineId>,
}

fn pledge_of(mark: &Mark) -> Option<(ElectorId, Epoch)> {
    match mark.pledge {
        Pledge::Elector { id, epoch } | Pledge::SoundElector { id, epoch } => Some((id, epoch)),
        Pledge::Unknown | Pledge::Recovery(_) => None,
    }
}

fn lists(roster: &Roster, machine: MachineId, id: ElectorId) -> impl Iterator<Item = bool> {
    roster
        .electorate()
        .into_iter()
        .flat_map(|all| all.lists())
        .map(move |list| list.get(&machine) == Some(&id))
}

impl World {
    /// Revokes a name through this machine, as `rightlink cert revoke` does. Returns whether a quorum has stored that.
    pub fn revoke(&mut self, name: &str, through: MachineId) -> Result<bool, Violation> {
        self.tell(through, &AdminRequest::Set(Setting::Revoke(name.into())));
        let deadline = self.now + QUORUM_PATIENCE;
        while self.now < deadline {
            self.run_for(ASK_EVERY)?;
            let roster =
                self.machine(through).map(|up| up.roster()).filter(|it| it.settings.revoked.contains(name));
            if let Some((cluster, epoch)) = roster.map(|roster| (roster.cluster, roster.epoch()))
                && self.ask(through, &AdminRequest::AwaitQuorum(epoch))?.is_some()
            {
                self.epochs.established = Some((cluster, epoch));
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Notes what is established before a fault can hide it.
    pub(super) fn watch_epochs_before(&mut self, fault: &Fault) {
        match *fault {
            Fault::Injure(machine, Injury::RestoreWithWatermark | Injury::SwapWatermark)
            | Fault::Twin(machine, _) => _ = self.epochs.rolled_back.insert(machine),
            Fault::Crash(..) | Fault::CrashNode(..) => self.look_at_pledges(),
            _ => {}
        }
    }

    /// Notes what a process that has just restarted must not miss.
    pub(super) fn watch_restart(&mut self, start: Start) {
        self.look_at_pledges();
        self.epochs.owed.extend(self.epochs.established.map(|established| (start, established)));
    }

    /// Fails if the machine has just passed its restart check, and has missed an epoch.
    pub(super) fn check_restart(&mut self, id: MachineId) -> Result<(), Violation> {
        let host = &self.hosts[&id];
        let passed = host.machine().filter(|machine| machine.has_compared_rosters()).zip(host.start());
        let Some((roster, (cluster, epoch))) =
            passed.and_then(|(machine, start)| Some((machine.roster(), self.epochs.owed.remove(&start)?)))
        else {
            return Ok(());
        };
        // The quorums of one elector cannot share two, which is why a cluster of one may not grow.
        let has_no_quorums = roster.electorate().is_none_or(|electorate| electorate.machines().len() == 1);
        if roster.cluster != cluster || has_no_quorums || roster.has_epoch(epoch) {
            return Ok(());
        }
        let detail =
            format!("{id} has passed its restart check with {:?}, and lacks {epoch:?}", roster.epoch());
        if self.epochs.rolled_back.len() > 1 { Ok(()) } else { Err(Broken::RestartCheck.by(detail)) }
    }

    fn look_at_pledges(&mut self) {
        let roster = self.roster();
        let pledge = |machine| pledge_of(self.hosts.get(&machine)?.disk.watermark.as_ref()?.mark.as_ref()?);
        // Any of them may have gone back before.
        let standing = |machine, id| {
            if pledge(machine) == Some((id, roster.epoch())) { Standing::Suspect } else { Standing::Absent }
        };
        let is_synced = roster.shortfall(Quorum::Write, standing).is_none();
        let is_newest =
            self.epochs.established.is_none_or(|(of, epoch)| of != roster.cluster || roster.has_epoch(epoch));
        let established = (is_synced && is_newest).then(|| (roster.cluster, roster.epoch()));
        let newest =
            self.watch.newest_roster().filter(|seen| seen.edition > roster.edition).unwrap_or(roster);
        let unaware = self.running().filter(|&(machine, up)| {
            self.elector_id(machine).is_some_and(|id| {
                lists(up.roster(), machine, id).all(|is_in| is_in)
                    && !lists(newest, machine, id).any(|is_in| is_in)
            })
        });
        let unaware: Vec<_> = unaware.map(|(machine, _)| machine).collect();
        self.epochs.rolled_back.extend(unaware);
        self.epochs.established = established.or(self.epochs.established);
    }

    /// Whether the machine's present computer counts in every list of electors, or has no need or no way to.
    pub fn is_enrolled(&self, id: MachineId) -> bool {
        let roster = self.roster();
        let is_due = roster.machines.get(&id).is_some_and(|entry| entry.is_first_shard() && !entry.draining);
        let counts_in =
            |list: &Electors| list.get(&id).map_or(!is_due, |&listed| Some(listed) == self.elector_id(id));
        roster.electorate().is_none_or(|electorate| electorate.lists().all(counts_in))
            || self.has_lost_electorate()
            || self.machine(id).is_some_and(|up| up.status().watermark == WatermarkPlace::Nowhere)
    }

    /// Whether faults have taken the watermarks of half the electors or more. Only `fork` can mend that.
    pub fn has_lost_electorate(&self) -> bool {
        let is_intact = |machine, id| self.is_intact(machine, id);
        self.roster()
            .electorate()
            .is_some_and(|electorate| electorate.shortfall_of_majority(is_intact).is_some())
    }

    /// Whether that has happened, and some machine has restarted since and cannot pass its restart check.
    pub(crate) fn refuses_for_lost_electorate(&self) -> bool {
        self.has_lost_electorate() && self.running().any(|(_, machine)| !machine.has_compared_rosters())
    }

    /// Returns the machines that wait for a word because they have rebooted, and faults have left only a bare majority of the electors.
    pub(super) fn suspects_beside_lost_electors(&self) -> Vec<MachineId> {
        let standing =
            |machine, id| if self.is_intact(machine, id) { Standing::Suspect } else { Standing::Absent };
        let is_bare =
            self.roster().shortfall(Quorum::Read, standing).is_some_and(|shortfall| shortfall.has_majority());
        self.running()
            .filter(|(_, machine)| is_bare && machine.status().awaits_word_as_elector())
            .map(|(id, _)| id)
            .collect()
    }

    fn is_intact(&self, machine: MachineId, id: ElectorId) -> bool {
        !self.ever_injured.contains(&machine) || self.elector_id(machine) == Some(id)
    }

    /// Checks that every member that runs is an elector.
    pub(super) fn check_electorate(&self) -> Result<(), String> {
        let mut members = self.running().map(|(id, _)| id);
        members.find(|&id| !self.is_enrolled(id)).map_or(Ok(()), |id| Err(format!("{id} is no elector yet")))
    }

    fn elector_id(&self, machine: MachineId) -> Option<ElectorId> {
        let disk = &self.hosts.get(&machine)?.disk;
        disk.mark
            .iter()
            .chain(disk.watermark.iter().flat_map(|kept| &kept.mark))
            .find_map(pledge_of)
            .map(|(id, _)| id)
    }
}
