//! `rightlink status`, run on the simulated cluster. Only the asking is simulated: the census and its diagnosis are real.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_census::{Census, Presence, diagnosis};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::{Machine, MachineId};

use super::{World, trace};
use crate::{Broken, Violation};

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
            let presence = match reply {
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
