//! What each machine would hold under a roster that is yet to come, such as the one at the end of a drain.

use rightlink_protocol::MachineId;
use rightlink_protocol::admin::MetadataUse;
use rightlink_protocol::roster::Roster;

use crate::{Census, Group};

pub struct Forecast<'a> {
    census: &'a Census,
    after: &'a Roster,
    groups: Vec<Group<'a>>,
    /// The bytes that each remaining group takes over from those that retire.
    inherited: u64,
}

impl<'a> Forecast<'a> {
    pub fn new(census: &'a Census, after: &'a Roster) -> Forecast<'a> {
        let groups = census.tree_groups();
        let retired = groups.iter().filter(|group| after.has_removed_group(group.id));
        let inherited = retired.map(Group::bytes).sum::<u64>() / (after.groups.len() as u64 - 1).max(1);
        Forecast { census, after, groups, inherited }
    }

    /// Returns how many more bytes of records the machine would hold.
    pub fn bytes_gained(&self, machine: MachineId) -> u64 {
        let held = |roster: &Roster, inherited: u64| -> u64 {
            let own = self.groups.iter().filter(|group| roster.members_of(group.id).contains(&machine));
            own.map(|group| group.bytes() + inherited).sum()
        };
        held(self.after, self.inherited).saturating_sub(held(&self.census.roster, 0))
    }

    /// Returns a machine whose new records would take it past its limit on leaves, where its groups refuse puts. They are
    /// taken to need as much memory for each byte as the cluster's do on average.
    pub fn short_of_memory(&self) -> Option<MachineId> {
        let replicas = self.census.up().flat_map(|status| &status.replicas);
        let bytes: u64 = replicas.map(|replica| replica.bytes).sum();
        let memory: u64 = self.census.up().map(|status| status.metadata.bytes).sum();
        let memory_a_byte = memory as f64 / bytes.max(1) as f64;
        self.census.up().find_map(|status| {
            let gained = (self.bytes_gained(status.machine) as f64 * memory_a_byte) as u64;
            let then = MetadataUse { bytes: status.metadata.bytes + gained, ..status.metadata };
            (gained > 0 && then.is_at_limit()).then_some(status.machine)
        })
    }
}
