//! The demand that receipts raise no false alarm, and the runs in which they must raise a true one.

use rightlink_protocol::MachineId;

use super::World;
use crate::{Broken, Violation};

impl World {
    /// Declares that the faults to come are ones that no protocol can mask, so that a group may have two histories. The tree,
    /// its leaders and alarms are no longer judged. What clients are told still is.
    pub fn exceed_fault_model(&mut self) {
        self.watch.allows_two_histories = true;
    }

    pub fn exceeds_fault_model(&self) -> bool {
        self.watch.allows_two_histories
    }

    /// Fails if the machine has called a group rolled back, or if a live group has refused a recovery's number.
    pub(super) fn check_alarms(&self, id: MachineId) -> Result<(), Violation> {
        let Some(machine) = self.machine(id).filter(|_| !self.exceeds_fault_model()) else { return Ok(()) };
        let alarms = machine.receipt_alarms();
        if let Some(group) = alarms.rolled_back.first() {
            return Err(Broken::FalseAlarm.by(format!("{id} says that group {group} was rolled back")));
        }
        match alarms.missed_recovery {
            Some((group, _)) if self.roster().groups.contains_key(&group) && self.has_newest_roster() => {
                Err(Broken::FalseAlarm
                    .by(format!("the live group {group} has refused a recovery's number on {id}")))
            }
            _ => Ok(()),
        }
    }
}
