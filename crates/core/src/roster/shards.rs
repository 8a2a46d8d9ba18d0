//! Nodes and their shards.
//!
//! A *node* here is one `rightlink node` process. It runs one or more *shards*, each of which is a whole machine of the
//! roster, with a thread and a log of its own. A shard's [address](rightlink_wire::shard_address) says which node runs it.
//!
//! The shards of a node fail together. So no group has two holders in one node, even while a seat changes hands, and
//! whatever counts failures counts nodes. The first shard stands for its node: it alone is an elector or a member of the
//! roster's group, and it asks for the admission of the others.

use rightlink_wire::{Address, node_address, shard_address, split_shard};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Applicant, MachineEntry, Roster};
use crate::{Format, MachineId, Start};

/// The most shards that a node can run.
pub const MAX_SHARDS: usize = 32;

impl Applicant {
    /// Returns one of the shards of this node. Its start follows from the node's, so that others can name it before it runs.
    pub fn shard(&self, shard: usize) -> Applicant {
        let further = || Start(xxh3_64_with_seed(&self.start.0.to_le_bytes(), shard as u64));
        let start = if shard == 0 { self.start } else { further() };
        Applicant { address: shard_address(&self.address, shard), zone: self.zone.clone(), start }
    }

    /// Returns the founders of a cluster whose nodes have so many shards each. The first shards come first.
    pub fn with_shards(nodes: &[(Applicant, usize)]) -> Vec<Applicant> {
        let of_rank =
            |shard| nodes.iter().filter(move |node| shard < node.1).map(move |node| node.0.shard(shard));
        (0..MAX_SHARDS).flat_map(of_rank).collect()
    }
}

impl MachineEntry {
    /// Returns the address of its node.
    pub fn node(&self) -> &str {
        node_address(&self.address)
    }

    /// Returns its number within its node, from 0.
    pub fn shard(&self) -> usize {
        split_shard(&self.address).1
    }

    pub fn is_first_shard(&self) -> bool {
        self.shard() == 0
    }
}

impl Roster {
    /// Returns the first shard of each node.
    pub fn nodes(&self) -> impl Iterator<Item = (MachineId, &MachineEntry)> {
        self.machines.iter().map(|(&id, entry)| (id, entry)).filter(|(_, entry)| entry.is_first_shard())
    }

    pub fn node_count(&self) -> usize {
        self.nodes().count()
    }

    /// Returns the shards of the node at this address.
    pub fn shards_at<'a>(&'a self, node: &'a str) -> impl Iterator<Item = (MachineId, &'a MachineEntry)> {
        self.machines.iter().map(|(&id, entry)| (id, entry)).filter(move |(_, entry)| entry.node() == node)
    }

    /// Returns all the shards of this machine's node, itself included, if it is listed.
    pub fn shards_of(&self, machine: MachineId) -> impl Iterator<Item = MachineId> {
        let shards = self.machines.get(&machine).into_iter().flat_map(|entry| self.shards_at(entry.node()));
        shards.map(|(id, _)| id)
    }

    /// Returns the shard that stands for this machine's node.
    pub fn first_shard_of(&self, machine: MachineId) -> Option<MachineId> {
        let entry = self.machines.get(&machine)?;
        if entry.is_first_shard() { Some(machine) } else { self.machine_at(entry.node()) }
    }

    /// Whether the machine is listed, and stands for its node.
    pub fn is_first_shard(&self, machine: MachineId) -> bool {
        self.machines.get(&machine).is_some_and(MachineEntry::is_first_shard)
    }

    pub fn share_a_node(&self, one: MachineId, other: MachineId) -> bool {
        let node = |machine| self.machines.get(&machine).map(MachineEntry::node);
        one == other || node(one).is_some_and(|ours| Some(ours) == node(other))
    }

    /// Returns the address by which clients and operators know this machine.
    pub fn node_address_of(&self, machine: MachineId) -> Option<Address> {
        let entry = self.machines.get(&machine)?;
        Some(if entry.is_first_shard() { entry.address.clone() } else { entry.node().into() })
    }

    /// Returns the median number of shards among the nodes other than this machine's.
    pub fn usual_shards(&self, besides: MachineId) -> usize {
        let others = self.machines.iter().filter(|&(&id, _)| !self.share_a_node(id, besides));
        let mut nodes_with = [0; MAX_SHARDS];
        others.for_each(|(_, entry)| nodes_with[entry.shard().min(MAX_SHARDS - 1)] += 1);
        nodes_with.iter().filter(|&&nodes| 2 * nodes > nodes_with[0]).count()
    }

    /// Whether the node of this first shard may be given another.
    pub fn may_add_shard_to(&self, first: MachineId) -> bool {
        self.format() >= Format::V8
            && self.is_first_shard(first)
            && !self.is_draining(first)
            && self.recovery().is_none()
            && self.copies_due() > 1
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use super::*;
    use crate::ClusterId;
    use crate::roster::{Change, Draft, Settings};

    fn node(number: usize) -> Applicant {
        Applicant { address: format!("n{number}:1").into(), zone: String::new(), start: Start(number as u64) }
    }

    fn cluster(shards: &[usize]) -> Roster {
        let nodes: Vec<_> = (1..).map(node).zip(shards.iter().copied()).collect();
        Roster::found(ClusterId(1), Settings::default(), &Applicant::with_shards(&nodes))
    }

    fn apply(roster: &mut Roster, change: Change) {
        let mut draft = Draft::default();
        draft.apply(change, roster);
        draft.publish(roster);
        assert_spread(roster);
    }

    fn assert_spread(roster: &Roster) {
        for entry in roster.groups.values() {
            let nodes: BTreeSet<_> = entry.holders().map(|holder| roster.machines[&holder].node()).collect();
            assert_eq!(nodes.len(), entry.holders().count(), "{entry:?}");
        }
        let electors = roster.electorate().unwrap().machines();
        assert!(electors.iter().chain(roster.members_of(roster.home())).all(|&id| roster.is_first_shard(id)));
    }

    #[test]
    fn a_new_cluster_has_each_group_on_different_nodes_whatever_their_shards() {
        for shards in [&[4][..], &[4, 4, 4], &[8, 1, 1], &[3, 2, 1, 5], &[2; 7]] {
            let roster = cluster(shards);
            assert_spread(&roster);
            assert_eq!(roster.electorate().unwrap().machines().len(), shards.len());
            assert_eq!(roster.tree_groups().count(), 2 * shards.iter().sum::<usize>());
            assert!(roster.tree_groups().all(|(_, entry)| entry.members.len() == shards.len().min(3)));
        }
    }

    #[test]
    fn no_change_puts_two_holders_of_a_group_in_one_node() {
        for seed in 0..40 {
            let (mut rng, mut roster) = (fastrand::Rng::with_seed(seed), cluster(&[3, 2, 3, 1]));
            for _ in 0..200 {
                let machine = *rng.choice(roster.machines.keys()).unwrap();
                let group = *rng.choice(roster.groups.keys()).unwrap();
                let member = *rng.choice(roster.members_of(group)).unwrap();
                let change = match rng.u8(..10) {
                    0 | 1 => Change::Join(node(rng.usize(1..8)).shard(rng.usize(..4))),
                    2 => Change::Drain(machine),
                    3 => Change::CancelDrain(machine),
                    4 => Change::Missing(machine),
                    5 => Change::Present(machine, Start(0)),
                    6 | 7 => Change::Replace { group, member, silent_for: Duration::MAX },
                    _ => Change::Settled { group, edition: roster.edition },
                };
                apply(&mut roster, change);
            }
            roster.finish_moves();
            assert_spread(&roster);
        }
    }

    /// Bug 569. Groups ask for repairs and finish their moves in any order.
    #[test]
    fn every_shard_gets_its_seats_back_although_its_node_is_in_all_groups_of_a_fuller_one() {
        let settle = |roster: &mut Roster, rng: &mut fastrand::Rng| {
            while let Some((&group, entry)) = rng
                .choice(Vec::from_iter(roster.groups.iter().filter(|(_, entry)| entry.reseating.is_some())))
            {
                let edition = entry.reseating.as_ref().unwrap().edition;
                apply(roster, Change::Settled { group, edition });
            }
        };
        let mut uneven = Vec::new();
        for seed in 0..100 {
            let (mut rng, mut roster) = (fastrand::Rng::with_seed(seed), cluster(&[3; 7]));
            let mut dead = Vec::new();
            for first in [1, 2, 3, 5] {
                let shards = Vec::from_iter(roster.shards_of(MachineId(first)));
                shards.iter().for_each(|&shard| apply(&mut roster, Change::Missing(shard)));
                let seats = roster.groups.iter().flat_map(|(&group, entry)| {
                    entry.members.iter().filter(|id| shards.contains(id)).map(move |&id| (group, id))
                });
                let mut seats = Vec::from_iter(seats);
                rng.shuffle(&mut seats);
                for (group, member) in seats {
                    apply(&mut roster, Change::Replace { group, member, silent_for: Duration::MAX });
                }
                settle(&mut roster, &mut rng);
                dead.extend(shards);
            }
            rng.shuffle(&mut dead);
            dead.into_iter().for_each(|shard| apply(&mut roster, Change::Present(shard, Start(0))));
            settle(&mut roster, &mut rng);
            let seats = |id| roster.tree_groups().filter(|(_, entry)| entry.members.contains(id)).count();
            uneven.extend(roster.machines.keys().any(|id| seats(id) != 6).then_some(seed));
        }
        assert!(uneven.is_empty(), "{uneven:?}");
    }

    #[test]
    fn a_drain_removes_a_whole_node_and_leaves_three() {
        let roster = cluster(&[4; 4]).after_draining([MachineId(2)]);
        assert_eq!((roster.node_count(), roster.machines.len()), (3, 12));
        assert_eq!(roster.after_draining([MachineId(1)]).machines.len(), 12);
    }

    #[test]
    fn one_dead_node_is_no_outage() {
        let mut roster = cluster(&[4; 5]);
        for (first, is_outage) in [(1, false), (2, true)] {
            for shard in Vec::from_iter(roster.shards_of(MachineId(first))) {
                apply(&mut roster, Change::Missing(shard));
            }
            assert_eq!(roster.outage().is_some(), is_outage);
        }
    }

    #[test]
    fn a_shard_is_admitted_only_beside_its_first_and_in_a_cluster_that_may_grow() {
        let founders = [1, 2, 3].map(node);
        let in_format_7 = Roster::found_in(Format::V7, ClusterId(1), Settings::default(), &founders);
        let cases = [(cluster(&[1; 3]), 1, true), (cluster(&[1; 3]), 4, false), (cluster(&[2]), 1, false)];
        for (mut roster, number, is_admitted) in cases.into_iter().chain([(in_format_7, 1, false)]) {
            let shard = node(number).shard(2);
            Draft::default().apply(Change::Join(shard.clone()), &mut roster);
            assert_eq!(roster.machine_at(&shard.address).is_some(), is_admitted);
        }
    }
}
