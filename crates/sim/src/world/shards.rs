//! Nodes of several shards. Each shard has a host of its own, so faults can strike one shard or its whole node.

use std::collections::BTreeSet;

use rightlink_protocol::MachineId;
use rightlink_protocol::roster::Applicant;
use rightlink_tree::GroupId;
use rightlink_wire::node_address;

use super::{World, trace};
use crate::{Broken, Violation};

impl World {
    /// Returns this machine, and then the others of its node that have not left.
    pub fn shards_of(&self, id: MachineId) -> Vec<MachineId> {
        let is_sibling = |other: &MachineId| *other != id && self.node_of(*other) == self.node_of(id);
        [id].into_iter().chain(self.machines().into_iter().filter(is_sibling)).collect()
    }

    /// Returns how many nodes there are, up or down, that have not left.
    pub fn node_count(&self) -> usize {
        BTreeSet::from_iter(self.machines().into_iter().map(|id| self.node_of(id))).len()
    }

    fn node_of(&self, id: MachineId) -> Option<&str> {
        Some(node_address(&self.hosts.get(&id)?.address))
    }

    /// Starts the shards that this first shard's roster lists and that have never run, as the server does.
    pub(super) fn start_new_shards(&mut self, id: MachineId) {
        let host = &self.hosts[&id];
        let Some((machine, start)) = self.machine(id).zip(host.start()).filter(|_| self.setup.shards > 1)
        else {
            return;
        };
        let new = machine.roster().shards_at(&host.address).filter(|(id, _)| !self.hosts.contains_key(id));
        let new: Vec<_> = new
            .map(|(_, entry)| {
                let node = Applicant { address: host.address.clone(), zone: entry.zone.clone(), start };
                (node.shard(entry.shard()), machine.roster().clone())
            })
            .collect();
        for (shard, roster) in new {
            trace!(self, Story, "{} is admitted", shard.address);
            let (shard, may_leave) = (self.admit(&shard, roster), self.hosts[&id].may_leave);
            may_leave.into_iter().for_each(|cluster| self.host(shard).allow_leaving(cluster));
        }
    }

    /// Returns the shard to which this one's node hands a request for `group`.
    pub(super) fn shard_for(&self, id: MachineId, group: Option<GroupId>) -> Option<MachineId> {
        let entry = self.machine(id).filter(|_| self.setup.shards > 1)?.roster().groups.get(&group?)?;
        entry
            .holders()
            .find(|&holder| self.node_of(holder) == self.node_of(id) && self.machine(holder).is_some())
    }

    /// Fails if the roster, or any replica, has two members of one group in one node.
    pub(super) fn check_spread(&self) -> Result<(), Violation> {
        if self.setup.shards == 1 {
            return Ok(());
        }
        let listed =
            self.roster().groups.iter().map(|(&group, entry)| (group, Vec::from_iter(entry.holders())));
        let replicas = self.running().flat_map(|(_, machine)| machine.status().replicas);
        let logged = replicas.map(|replica| (replica.group, [replica.voters, replica.learners].concat()));
        for (group, members) in listed.chain(logged) {
            let nodes = Vec::from_iter(members.iter().filter_map(|&member| self.node_of(member)));
            if BTreeSet::from_iter(&nodes).len() < nodes.len() {
                return Err(Broken::Placement.by(format!("group {group} is on {nodes:?}")));
            }
        }
        Ok(())
    }
}
