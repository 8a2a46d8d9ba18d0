//! A clean stop, in the steps that the server takes.

use std::time::Duration;

use rightlink_protocol::{Machine, MachineId, TOKEN_TIMEOUT};

use super::{Crash, Fault, World, trace};
use crate::Violation;

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);
const DRAIN: Duration = Duration::from_millis(100);

impl World {
    /// Tells the machines to stop, all at once, and runs until they have. Their marks stay.
    pub fn stop(&mut self, machines: &[MachineId]) -> Result<(), Violation> {
        let none = |is_busy: fn(&Machine) -> bool| {
            move |world: &World| !machines.iter().filter_map(|&id| world.machine(id)).any(is_busy)
        };
        machines.iter().try_for_each(|&id| self.inject(Fault::PrepareToStop(id)))?;
        self.run_until(HANDOVER_TIMEOUT, none(Machine::leads_any_group))?;
        self.run_for(DRAIN)?;
        trace!(self, Story, "{machines:?} leave tokens");
        machines.iter().for_each(|&id| self.leave_tokens(id));
        self.run_until(TOKEN_TIMEOUT, none(Machine::is_leaving_tokens))?;
        machines.iter().try_for_each(|&id| self.inject(Fault::Crash(id, Crash::Kill)))
    }
}
