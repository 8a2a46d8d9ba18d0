//! What the simulator knows of the electorate, from the watermarks of all its computers.

use rightlink_protocol::MachineId;
use rightlink_protocol::roster::{ElectorId, Electors};
use rightlink_protocol::storage::{Pledge, WatermarkPlace};

use super::World;

impl World {
    /// Whether the machine's present computer counts in every list of electors, or has no need or no way to.
    pub fn is_enrolled(&self, id: MachineId) -> bool {
        let roster = self.roster();
        let is_due = roster.machines.get(&id).is_some_and(|entry| !entry.draining);
        let counts_in =
            |list: &Electors| list.get(&id).map_or(!is_due, |&listed| Some(listed) == self.elector_id(id));
        roster.electorate().is_none_or(|electorate| electorate.lists().all(counts_in))
            || self.has_lost_electorate()
            || self.machine(id).is_some_and(|up| up.status().watermark == WatermarkPlace::Nowhere)
    }

    /// Whether faults have taken the watermarks of half the electors or more. Only `fork` can mend that.
    pub fn has_lost_electorate(&self) -> bool {
        let is_intact =
            |machine, id| !self.ever_injured.contains(&machine) || self.elector_id(machine) == Some(id);
        self.roster().electorate().is_some_and(|electorate| !electorate.has_read_quorum(is_intact))
    }

    /// Checks that every member that runs is an elector.
    pub(super) fn check_electorate(&self) -> Result<(), String> {
        let mut members = self.running().map(|(id, _)| id);
        members.find(|&id| !self.is_enrolled(id)).map_or(Ok(()), |id| Err(format!("{id} is no elector yet")))
    }

    fn elector_id(&self, machine: MachineId) -> Option<ElectorId> {
        let disk = &self.hosts.get(&machine)?.disk;
        disk.mark.iter().chain(disk.watermark.iter().flat_map(|kept| &kept.mark)).find_map(|mark| match mark
            .pledge
        {
            Pledge::Elector { id, .. } => Some(id),
            Pledge::Unknown | Pledge::Recovery(_) => None,
        })
    }
}
