//! Nodes as operators see them: the shards of each count as one machine.

use std::collections::BTreeMap;

use rightlink_protocol::MachineId;
use rightlink_protocol::admin::MachineStatus;

use crate::{Census, Presence, counters_by_name};

impl Census {
    /// Returns each node by its first shard. It is up only if all its shards are.
    pub fn nodes(&self) -> BTreeMap<MachineId, Presence> {
        let mut shards: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (machine, presence) in &self.machines {
            shards.entry(self.roster.machines[machine].node()).or_default().push(presence);
        }
        let presence = |shards: &[&Presence]| match shards.iter().find(|shard| shard.status().is_none()) {
            Some(&absent) => absent.clone(),
            None => Presence::Up(merge(shards.iter().filter_map(|shard| shard.status())).into()),
        };
        self.roster
            .nodes()
            .filter_map(|(first, entry)| Some((first, presence(shards.get(entry.node())?))))
            .collect()
    }

    pub fn nodes_up(&self) -> usize {
        self.nodes().values().filter_map(Presence::status).count()
    }

    /// Returns the shards of this machine's node, whether that is a member or a keeper.
    pub fn shards_of(&self, machine: MachineId) -> impl Iterator<Item = MachineId> {
        let (among, node) = (
            if self.keepers.contains_key(&machine) { &self.keepers } else { &self.machines },
            self.address(machine),
        );
        among.keys().copied().filter(move |&other| self.address(other) == node)
    }
}

/// Returns the status of a node, from those of its shards. Amounts are added up, and of troubles the worst is taken. The rest
/// is what the first says, so the node's counters need [`sum_counters`].
pub fn merge<'a>(shards: impl IntoIterator<Item = &'a MachineStatus>) -> MachineStatus {
    let mut shards = shards.into_iter();
    let mut node = shards.next().expect("a node has a shard").clone();
    let mut utilization = (usize::from(node.ext.utilization_percent), 1);
    for shard in shards {
        utilization = (utilization.0 + usize::from(shard.ext.utilization_percent), utilization.1 + 1);
        node.replicas.extend(shard.replicas.iter().cloned());
        node.unsalvaged.extend(&shard.unsalvaged);
        node.cache_bytes += shard.cache_bytes;
        node.damaged_pages += shard.damaged_pages;
        // Each shard refuses puts at its own part of the limit, so the node is as near to its limit as the fullest.
        let fullest = [node.metadata, shard.metadata].into_iter().max_by_key(|used| used.percent_used());
        let limit_bytes = node.metadata.limit_bytes + shard.metadata.limit_bytes;
        node.metadata.bytes += shard.metadata.bytes;
        node.metadata.limit_bytes = fullest
            .filter(|fullest| fullest.is_near_limit())
            .map_or(limit_bytes, |fullest| node.metadata.bytes * 100 / u64::from(fullest.percent_used()));
        node.disk_full |= shard.disk_full;
        node.disk_slow |= shard.disk_slow;
        node.expiry_stopped |= shard.expiry_stopped;
        node.lacks_roster_proof |= shard.lacks_roster_proof;
        node.ext.awaits_trail |= shard.ext.awaits_trail;
        node.ext.has_stopped_disk |= shard.ext.has_stopped_disk;
        node.ext.owes_trail |= shard.ext.owes_trail;
        node.condition = node.condition.max(shard.condition);
        node.probation = node.probation.into_iter().chain(shard.probation).max_by_key(|&(_, left)| left);
        node.sync_wait = node.sync_wait.max(shard.sync_wait);
        (node.busy, node.handicap) = (node.busy.max(shard.busy), node.handicap.max(shard.handicap));
        node.ext.unproven_rollbacks.extend(&shard.ext.unproven_rollbacks);
        let alarms = &mut node.ext.alarms;
        alarms.rolled_back.extend(&shard.ext.alarms.rolled_back);
        alarms.missed_recovery = alarms.missed_recovery.or(shard.ext.alarms.missed_recovery);
    }
    node.ext.utilization_percent = (utilization.0 / utilization.1) as u8;
    node
}

/// Returns each counter by name, summed over these machines.
pub fn sum_counters<'a>(machines: impl IntoIterator<Item = &'a MachineStatus>) -> BTreeMap<String, u64> {
    let mut sums = BTreeMap::new();
    for (name, count) in machines.into_iter().flat_map(|status| counters_by_name(&status.counters)) {
        *sums.entry(name).or_default() += count;
    }
    sums
}
