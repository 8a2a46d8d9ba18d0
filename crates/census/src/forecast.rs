//! What each machine would hold under a roster that is yet to come, such as the one at the end of a drain.

use rightlink_protocol::MachineId;
use rightlink_protocol::admin::MetadataUse;
use rightlink_protocol::roster::Roster;

use crate::{Census, Group};

pub struct Forecast<'a> {
    census: &'a Census,
    after: &'a Roster,
    groups: Vec<Group<'a>>,
}

impl<'a> Forecast<'a> {
    pub fn new(census: &'a Census, after: &'a Roster) -> Forecast<'a> {
        Forecast { census, after, groups: census.tree_groups() }
    }

    /// Returns how much more of its disk would be taken, by this node or by all the machines on that disk.
    pub fn disk_bytes_gained(&self, node: MachineId) -> u64 {
        // The roster has the size of a group's pages, unless the group is small or the format is older.
        let size = |group: &Group| match group.entry.ext.size.disk {
            0 => group.bytes(),
            listed => listed.min(group.bytes()),
        };
        let roster = &self.census.roster;
        let neighbours = roster.sharing_disk_with(node).filter(|&machine| self.census.is_up(machine));
        let own: u64 = roster.shards_of(node).map(|shard| self.gained(&[shard], size)).sum();
        own.max(self.gained(&Vec::from_iter(neighbours), size))
    }

    /// Returns how much more the machines would hold together. Each remaining group takes a part of those that retire.
    fn gained(&self, machines: &[MachineId], size: impl Fn(&Group<'a>) -> u64) -> u64 {
        let retired = self.groups.iter().filter(|group| self.after.has_removed_group(group.id));
        let inherited = retired.map(&size).sum::<u64>() / (self.after.groups.len() as u64 - 1).max(1);
        let held = |roster: &Roster, inherited: u64| -> u64 {
            let copies =
                |group| roster.members_of(group).iter().filter(|id| machines.contains(id)).count() as u64;
            self.groups.iter().map(|group| copies(group.id) * (size(group) + inherited)).sum()
        };
        held(self.after, inherited).saturating_sub(held(&self.census.roster, 0))
    }

    /// Returns a machine whose new records would take it past its limit on leaves, where its groups refuse puts. They are
    /// taken to need as much memory for each byte as the cluster's do on average.
    pub fn short_of_memory(&self) -> Option<MachineId> {
        let replicas = self.census.up().flat_map(|status| &status.replicas);
        let bytes: u64 = replicas.map(|replica| replica.bytes).sum();
        let memory: u64 = self.census.up().map(|status| status.metadata.bytes).sum();
        let memory_a_byte = memory as f64 / bytes.max(1) as f64;
        self.census.up().find_map(|status| {
            let gained = (self.gained(&[status.machine], Group::bytes) as f64 * memory_a_byte) as u64;
            let then = MetadataUse { bytes: status.metadata.bytes + gained, ..status.metadata };
            (gained > 0 && then.is_at_limit()).then_some(status.machine)
        })
    }
}
