//! Disks that have a size.

use rightlink_protocol::MachineId;
use rightlink_protocol::storage::DiskSpace;

use super::World;
use crate::{Broken, Violation};

impl World {
    /// Returns the size of the machine's disk, if [the setup](super::Setup::disk_bytes) gives it one.
    pub fn disk_bytes(&self, id: MachineId) -> Option<u64> {
        let sizes = self.setup.disk_bytes;
        Some(sizes[(id.0 as usize - 1).checked_rem(sizes.len())?])
    }

    pub(super) fn space_of(&self, id: MachineId) -> Option<DiskSpace> {
        let (size, disk) = (self.disk_bytes(id)?, &self.hosts[&id].disk);
        let used = disk.image.page_bytes(self.setup.compresses) + disk.live_log_bytes();
        let headroom = if disk.health.is_full() { 0 } else { size.saturating_sub(used) };
        let log = disk.live_log_bytes();
        Some(DiskSpace { used, log, headroom, shortfall: size / 8, total: size, ..DiskSpace::default() })
    }

    /// Tells every machine how full its disk is. The sizes are chosen so that all records fit, if they are placed well.
    pub(super) fn tell_space(&mut self) -> Result<(), Violation> {
        for id in self.machines() {
            if let Some(size) = self.disk_bytes(id).filter(|&size| self.page_bytes(id) > size) {
                return Err(Broken::Placement.by(format!("{id} was given more than its {size} bytes")));
            }
            let space = self.space_of(id);
            self.host(id).note_space(space);
            if space.is_some() {
                let compresses = self.setup.compresses;
                self.host(id).weigh_replicas(compresses);
            }
        }
        Ok(())
    }
}
