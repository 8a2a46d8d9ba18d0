//! `rightlink status`, run on the simulated cluster. Only the asking is simulated: the census and its diagnosis are real.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_census::diagnosis;
use rightlink_census::{Census, Presence};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::{ClusterId, Machine, MachineId};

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

    /// Does the same, unless a restart waits for electors that are lost. `status` must then say that, and advise a fork.
    pub(crate) fn demand_true_status(&mut self) -> Result<(), Violation> {
        if !self.refuses_for_lost_electorate() {
            return self.demand_all_is_well();
        }
        match &diagnosis::problems(&self.status(World::run_for)?)[..] {
            [wait, advice]
                if wait.starts_with("Restarted, and waiting") && advice.contains("rightlink fork") =>
            {
                Ok(())
            }
            problems => Err(Broken::Status.by(format!("the electors are lost, and it says {problems:?}"))),
        }
    }

    /// Waits until the machine has passed its restart check, which it must, so that a refusal which follows is the disks'.
    pub fn await_restart_check(&mut self, id: MachineId) -> Result<(), Violation> {
        let has_passed = |world: &World| world.machine(id).is_some_and(Machine::has_compared_rosters);
        match has_passed(self) || self.run_until(PATIENCE, has_passed)? {
            true => self.run_for(TIME_TO_SPREAD),
            false => Err(Broken::Status.by(format!("{id} does not pass its restart check"))),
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
            let presence = self.presence_of(id, roster.cluster)?;
            if roster.machines.contains_key(&id) { &mut machines } else { &mut keepers }.insert(id, presence);
            pass(self, self.setup.latency)?;
        }
        let mut census = Census::new(roster, machines);
        census.keepers = keepers;
        for _ in 0..Census::MOST_UPDATES {
            for id in census.outdated() {
                let presence = self.presence_of(id, census.roster.cluster)?;
                census = census.updated([(id, presence)]);
                pass(self, self.setup.latency)?;
            }
        }
        Ok(census)
    }

    fn presence_of(&mut self, id: MachineId, expected: ClusterId) -> Result<Presence, Violation> {
        let reply = if self.answering(id).is_some() { self.ask(id, &AdminRequest::Status)? } else { None };
        let cluster = self.hosts.get(&id).map_or(expected, |host| host.cluster());
        Ok(match reply {
            Some(_) if cluster != expected => Presence::Displaced(cluster),
            Some(AdminReply::Status(status)) => Presence::Up(status),
            Some(AdminReply::StandsAside) => Presence::StandsAside,
            _ => Presence::Down,
        })
    }

    fn answering(&self, id: MachineId) -> Option<&Machine> {
        self.machine(id).filter(|_| !self.is_paused(id))
    }
}
