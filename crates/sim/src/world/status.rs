//! `rightlink status`, run on the simulated cluster. Only the asking is simulated: the census and its diagnosis are real.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_census::diagnosis::{self, Advice};
use rightlink_census::{Census, Presence};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::{Machine, MachineId};

use super::{World, trace};
use crate::{Broken, Violation};

const PATIENCE: Duration = Duration::from_secs(4);
/// Time for machines to ask each other again, and then to ask after the groups that they found down.
const TIME_TO_SPREAD: Duration = Duration::from_millis(600);

impl World {
    /// Takes a confirmed census, as `rightlink status` does. At least one machine must answer.
    ///
    /// It calls `pass` to let time go by: between its looks, and between one machine's answer and the next, so that
    /// the answers are no more consistent than real ones.
    pub fn status(
        &mut self,
        mut pass: impl FnMut(&mut World, Duration) -> Result<(), Violation>,
    ) -> Result<Census, Violation> {
        let mut census = self.take_census(&mut pass)?;
        while census.needs_another_look() {
            pass(self, Census::PAUSE)?;
            census = self.take_census(&mut pass)?.after(&census);
        }
        trace!(self, Story, "status: {:?}", diagnosis::problems(&census));
        Ok(census)
    }

    /// Fails unless `status` says that all is well. The cluster must have settled.
    pub fn demand_all_is_well(&mut self) -> Result<(), Violation> {
        let problems = diagnosis::problems(&self.status(World::run_for)?);
        problems.first().map_or(Ok(()), |problem| Err(Broken::Status.by(format!("a false alarm: {problem}"))))
    }

    /// Demands that a cluster which has restarted without some of its machines elects nobody, and that `status` asks for the
    /// word for one machine's roster. Then gives that word.
    pub fn vouch_for_roster_as_advised(&mut self) -> Result<(), Violation> {
        let running: Vec<_> = self.running().map(|(id, _)| id).collect();
        running.into_iter().try_for_each(|machine| self.demand_lack_of_proof(machine))?;
        // Replicas wait a while for a silent voter, and `status` asks for the word for their disks until then.
        let deadline = self.now + PATIENCE;
        loop {
            let census = self.status(World::run_for)?;
            match diagnosis::advice(&census).first() {
                Some(&Advice::VouchForRoster { machine }) => return self.vouch_for_roster(machine),
                _ if self.now < deadline => self.run_for(Census::PAUSE)?,
                other => return Err(Broken::Status.by(format!("a restarted cluster is advised {other:?}"))),
            }
        }
    }

    /// Gives the word of `rightlink vouch --roster-only`, which must be needed, and lets it spread as that command does.
    pub fn vouch_for_roster(&mut self, machine: MachineId) -> Result<(), Violation> {
        self.demand_lack_of_proof(machine)?;
        self.tell(machine, &AdminRequest::VouchForRoster);
        self.run_for(TIME_TO_SPREAD)
    }

    /// Gives the word for a roster in the one case in which a cluster needs it with all its machines up: all have restarted,
    /// and those that are waited for have lost their marks and their watermarks.
    ///
    /// The word is given only if `status` asks for it, and only to the machine that it names.
    pub fn vouch_for_bare_machines(&mut self) -> Result<(), Violation> {
        let is_bare = |id: &MachineId| {
            self.hosts.get(id).is_some_and(|host| {
                host.has_started_bare && host.began_as_no_witness && host.machine().is_some()
            })
        };
        let waits_only_for_those = |machine: &Machine| {
            let status = machine.status();
            status.lacks_roster_proof && status.unheard.iter().all(is_bare)
        };
        let can_ask = self.machines().into_iter().any(|id| self.answering(id).is_some());
        if can_ask && self.running().all(|(_, machine)| waits_only_for_those(machine)) {
            let advice = diagnosis::advice(&self.status(World::run_for)?);
            if let Some(&Advice::VouchForRoster { machine }) = advice.first() {
                self.tell(machine, &AdminRequest::VouchForRoster);
            }
        }
        Ok(())
    }

    fn demand_lack_of_proof(&mut self, id: MachineId) -> Result<(), Violation> {
        let waits = |world: &World| {
            world
                .machine(id)
                .is_some_and(|up| up.status().lacks_roster_proof && up.leaderships().next().is_none())
        };
        match waits(self) || self.run_until(PATIENCE, waits)? {
            true => Ok(()),
            false => Err(Broken::Status.by(format!("{id} does not wait for proof of its roster"))),
        }
    }

    fn take_census(
        &mut self,
        pass: &mut impl FnMut(&mut World, Duration) -> Result<(), Violation>,
    ) -> Result<Census, Violation> {
        let rosters = self.machines().into_iter().filter_map(|id| self.answering(id)).map(Machine::roster);
        let roster = rosters.max_by_key(|roster| roster.edition).expect("a machine answers").clone();
        let (mut machines, mut keepers) = (BTreeMap::new(), BTreeMap::new());
        for &id in roster.machines.keys().chain(roster.keepers().keys()) {
            let reply =
                if self.answering(id).is_some() { self.ask(id, &AdminRequest::Status)? } else { None };
            let cluster = self.hosts.get(&id).map_or(roster.cluster, |host| host.cluster());
            let presence = match reply {
                Some(_) if cluster != roster.cluster => Presence::Displaced(cluster),
                Some(AdminReply::Status(status)) => Presence::Up(status),
                Some(AdminReply::StandsAside) => Presence::StandsAside,
                _ => Presence::Down,
            };
            if roster.machines.contains_key(&id) { &mut machines } else { &mut keepers }.insert(id, presence);
            pass(self, self.setup.latency)?;
        }
        let mut census = Census::new(roster, machines);
        census.keepers = keepers;
        Ok(census)
    }

    fn answering(&self, id: MachineId) -> Option<&Machine> {
        self.machine(id).filter(|_| !self.is_paused(id))
    }
}
