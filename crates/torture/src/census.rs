//! What the nodes say of themselves: whom to aim at, and whether the last fault has been repaired.

use anyhow::{Context, Result, bail, ensure};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{
    AdminReply, AdminRequest, ContentsReport, MachineStatus, NodeReport, ProofStatus, ReplicaStatus,
};
use rightlink_tree::{Fences, GroupId, Key, Level};
use rightlink_wire::shard_address;

use crate::cluster::Cluster;

const REPLICAS: usize = 3;

/// A group, by the numbers of its nodes.
pub struct Group {
    pub id: GroupId,
    pub leader: usize,
    pub followers: Vec<usize>,
    pub load: u64,
    pub records: u64,
}

impl Group {
    pub fn members(&self) -> impl Iterator<Item = usize> {
        [self.leader].into_iter().chain(self.followers.iter().copied())
    }
}

pub struct Census {
    /// By node, and then by shard.
    statuses: Vec<Result<Vec<MachineStatus>>>,
}

impl Census {
    pub fn take(cluster: &Cluster) -> Census {
        Census { statuses: cluster.nodes().into_iter().map(|node| status(cluster, node)).collect() }
    }

    /// The groups that serve.
    pub fn groups(&self) -> Vec<Group> {
        let group = |(leader, replica): (usize, &ReplicaStatus)| {
            let members = replica.voters.iter().filter_map(|&voter| self.node_of(voter));
            let followers = members.filter(|&node| node != leader).collect();
            Group { id: replica.group, leader, followers, load: replica.load, records: replica.records }
        };
        self.replicas().filter(|(_, replica)| replica.serving).map(group).collect()
    }

    /// How many of these nodes have ever asked every group what it holds.
    pub fn surveyors_among(&self, nodes: &[usize]) -> usize {
        let statuses = nodes.iter().flat_map(|&node| &self.statuses[node]);
        statuses.filter(|shards| shards.iter().any(|status| status.counters.surveys > 0)).count()
    }

    /// Says what is amiss, unless every group serves and has all its replicas, each on a disk that it trusts.
    pub fn require_whole(&self, cluster: &Cluster) -> Result<()> {
        if let Some(Err(error)) = self.statuses.iter().find(|status| status.is_err()) {
            bail!("{error:#}");
        }
        for (node, ReplicaStatus { group, proof, damaged_pages, .. }) in self.replicas() {
            ensure!(*proof == ProofStatus::Proven, "node {node} is not proven in {group:?}: {proof:?}");
            ensure!(*damaged_pages == 0, "node {node} has {damaged_pages} damaged pages of {group:?}");
        }
        // A wiped node lists no replicas, and would pass the tests above.
        for (group, entry) in cluster.roster(0)?.groups {
            ensure!(entry.reseating.is_none(), "{group:?} is changing its members");
            let replicas = || self.replicas().filter(move |(_, replica)| replica.group == group);
            let (_, leader) = replicas()
                .find(|(_, replica)| replica.serving)
                .with_context(|| format!("{group:?} does not serve"))?;
            let is_present =
                |voter: &&MachineId| replicas().any(|(node, _)| Some(node) == self.node_of(**voter));
            let present = leader.voters.iter().filter(is_present).count();
            ensure!(present >= REPLICAS.max(leader.voters.len()), "{group:?} has only {present} replicas");
        }
        Ok(())
    }

    fn replicas(&self) -> impl Iterator<Item = (usize, &ReplicaStatus)> {
        let statuses = self.statuses.iter().enumerate();
        statuses.flat_map(|(node, status)| {
            status.iter().flatten().flat_map(|status| &status.replicas).map(move |replica| (node, replica))
        })
    }

    fn node_of(&self, machine: MachineId) -> Option<usize> {
        self.statuses
            .iter()
            .position(|status| status.iter().flatten().any(|status| status.machine == machine))
    }
}

/// Makes the node read all its leaves, since a page counts as damaged only once it has been read.
pub fn require_readable(cluster: &Cluster, node: usize) -> Result<()> {
    for ReplicaStatus { group, .. } in status(cluster, node)?.into_iter().flat_map(|shard| shard.replicas) {
        ensure!(
            leaves(cluster, node, group)?.iter().all(|leaf| leaf.contents != ContentsReport::Unreadable),
            "node {node} cannot read a leaf of {group:?}"
        );
    }
    Ok(())
}

/// All that the node's replica of the group has.
pub fn leaves(cluster: &Cluster, node: usize, group: GroupId) -> Result<Vec<NodeReport>> {
    let holds = |shard: &MachineStatus| shard.replicas.iter().any(|replica| replica.group == group);
    let shard = status(cluster, node)?.iter().position(holds).context("the node has no such replica")?;
    let address = shard_address(&cluster.local.address(node), shard);
    let (mut leaves, mut cursor) = (Vec::new(), Some(Key::first()));
    while let Some(from) = cursor {
        let request = AdminRequest::Nodes { group, level: Level::LEAF, keys: Fences::new(&from, None) };
        let AdminReply::Nodes { nodes, next, .. } = cluster.ask_at(&address, request)? else {
            bail!("node {node} does not list its leaves");
        };
        leaves.extend(nodes);
        cursor = next;
    }
    Ok(leaves)
}

fn status(cluster: &Cluster, node: usize) -> Result<Vec<MachineStatus>> {
    let ask = |shard| {
        let reply = cluster.ask_at(&shard_address(&cluster.local.address(node), shard), AdminRequest::Status);
        match reply.with_context(|| format!("node {node}"))? {
            AdminReply::Status(status) => Ok(*status),
            _ => bail!("node {node} is in no cluster"),
        }
    };
    (0..cluster.local.settings().shards.map_or(1, usize::from)).map(ask).collect()
}
