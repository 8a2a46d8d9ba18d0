//! A clean stop, in the steps that the server takes.

use std::time::Duration;

use rightlink_protocol::{Machine, MachineId};

use super::{Crash, Fault, World};
use crate::Violation;

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);
const DRAIN: Duration = Duration::from_millis(100);

impl World {
    /// Tells the machines to stop, all at once, and runs until they have. Their marks stay.
    pub fn stop(&mut self, machines: &[MachineId]) -> Result<(), Violation> {
        let none_leads = |world: &World| {
            !machines.iter().filter_map(|&id| world.machine(id)).any(Machine::leads_any_group)
        };
        machines.iter().try_for_each(|&id| self.inject(Fault::PrepareToStop(id)))?;
        self.run_until(HANDOVER_TIMEOUT, none_leads)?;
        self.run_for(DRAIN)?;
        machines.iter().try_for_each(|&id| self.inject(Fault::Crash(id, Crash::Kill)))
    }
}
