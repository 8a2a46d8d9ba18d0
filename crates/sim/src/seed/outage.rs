//! Rule 5: a healthy range never depends on a dead group.
//!
//! Under load, with posts and moves half done, a group that others lean on loses its majority. Every leaf of
//! every other group must then serve new clients and split, while the old ones hammer the dead ranges.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::Chore;
use rightlink_protocol::client::Error;
use rightlink_protocol::roster::ROSTER_GROUP;
use rightlink_tree::{Fact, GroupId, Level};
use rightlink_wire::Op;

use super::{Workload, millis, pick};
use crate::world::{ClientKind, Crash, Ended, Fault, Ticket, World};
use crate::{Broken, Violation};

/// For elections, and for the handoffs that were under way.
const GRACE: Duration = Duration::from_millis(1500);
const TIMEOUT: Duration = Duration::from_secs(5);
const PROBES: usize = 12;

pub fn stage(world: &mut World, workload: &mut Workload, rng: &mut Rng) -> Result<(), Violation> {
    world.await_groups()?;
    for chore in [Chore::Posts, Chore::Relays] {
        world.hold(chore, if rng.bool() { millis(&[300, 1000], rng) } else { Duration::ZERO });
    }
    workload.run_for(millis(&[300, 1000], rng), world)?;
    let dead = kill_a_majority(world, rng)?;
    let living: Vec<MachineId> = world.machines().into_iter().filter(|id| !dead.contains(id)).collect();
    if rng.u8(..3) == 0 {
        // All copies are lost, so the way has to be found from nothing.
        for &machine in &living {
            world.inject(Fault::Crash(machine, Crash::Kill))?;
            world.inject(Fault::Restart(machine))?;
        }
    }
    world.hold(Chore::Moves, Duration::from_secs(3600));
    workload.run_for(GRACE, world)?;
    world.check_tree()?;
    let leaves: Vec<Fact> =
        world.nodes().map(|node| node.fact.clone()).filter(|fact| fact.level == Level::LEAF).collect();
    let (lost, healthy): (Vec<_>, Vec<_>) =
        leaves.into_iter().partition(|leaf| is_down(leaf.group, &dead, world));
    let mut probe = Probe { world, workload, living, rng };
    probe.demand_service(&healthy, &lost)?;
    probe.demand_split(&healthy)?;
    world.heal();
    Ok(())
}

/// Of the home of the root, of a parent, of a leaf (which is some other's left neighbour), or of the roster.
fn kill_a_majority(world: &mut World, rng: &mut Rng) -> Result<BTreeSet<MachineId>, Violation> {
    world.check_tree()?;
    let role = rng.u8(..7);
    let candidates = world.nodes().filter(|node| match role {
        0 | 1 => node.is_root,
        2 | 3 => node.fact.level > Level::LEAF,
        4 | 5 => node.fact.level == Level::LEAF,
        _ => false,
    });
    let group =
        rng.choice(candidates.map(|node| node.fact.group).collect::<Vec<_>>()).unwrap_or(ROSTER_GROUP);
    let mut members = world.roster().members_of(group).to_vec();
    rng.shuffle(&mut members);
    members.truncate(members.len() / 2 + rng.usize(1..=2));
    world.remark(format_args!("group {group} loses its majority"));
    for &member in &members {
        world.inject(Fault::Crash(member, pick(&[Crash::Kill, Crash::PowerCut], rng)))?;
    }
    Ok(members.into_iter().collect())
}

fn is_down(group: GroupId, dead: &BTreeSet<MachineId>, world: &World) -> bool {
    let members = world.roster().members_of(group);
    members.iter().filter(|member| !dead.contains(member)).count() <= members.len() / 2
}

struct Probe<'a> {
    world: &'a mut World,
    workload: &'a mut Workload,
    living: Vec<MachineId>,
    rng: &'a mut Rng,
}

impl Probe<'_> {
    /// As a new client that knows of one machine only.
    fn submit(&mut self, op: Op) -> Ticket {
        let client = self.world.add_client(ClientKind::Smart(vec![pick(&self.living, self.rng)]));
        self.world.submit(client, op, TIMEOUT)
    }

    /// The workload goes on meanwhile.
    fn wait(&mut self, ticket: Ticket) -> Result<Ended, Violation> {
        loop {
            match self.world.take_ended(ticket) {
                Some(ended) => return Ok(ended),
                None => self.workload.step(self.world)?,
            }
        }
    }

    fn demand_service(&mut self, healthy: &[Fact], lost: &[Fact]) -> Result<(), Violation> {
        let mut probes = Vec::new();
        for (leaves, count, should_serve) in [(healthy, PROBES, true), (lost, 1, false)] {
            for leaf in self.rng.choose_multiple(leaves.iter(), count) {
                let key = Bytes::copy_from_slice(&leaf.fences.low);
                let op = if self.rng.bool() { self.workload.put(key) } else { Op::Get { key } };
                probes.push((leaf, should_serve, self.submit(op)));
            }
        }
        for (leaf, should_serve, ticket) in probes {
            match (should_serve, self.wait(ticket)?.result) {
                (true, Ok(_)) | (false, Err(Error::Refused(_))) => {}
                (_, result) => {
                    let state = if should_serve { "healthy" } else { "dead" };
                    return Err(Broken::Availability
                        .by(format!("a {state} leaf gave {result:?}: {ticket:?}, {leaf:?}")));
                }
            }
        }
        Ok(())
    }

    /// Overfills one leaf. All of it must still serve, and its version must rise.
    fn demand_split(&mut self, healthy: &[Fact]) -> Result<(), Violation> {
        let key = |leaf: &Fact, n: u32| [&leaf.fences.low[..], &[0, n as u8]].concat();
        let roomy: Vec<_> = healthy.iter().filter(|leaf| leaf.fences.contains(&key(leaf, 255))).collect();
        let Some(leaf) = self.rng.choice(roomy) else { return Ok(()) };
        let puts: Vec<Op> = (0..=self.world.setup().settings.leaf_records)
            .map(|n| self.workload.put(key(leaf, n).into()))
            .collect();
        for ticket in puts.into_iter().map(|put| self.submit(put)).collect::<Vec<_>>() {
            let failed =
                |error| Broken::Availability.by(format!("filling a healthy leaf was {error}: {ticket:?}"));
            self.wait(ticket)?.result.map_err(failed)?;
        }
        let deadline = self.world.now() + TIMEOUT;
        while self
            .world
            .node_at(Level::LEAF, &key(leaf, 0))?
            .is_none_or(|now| now.fact.version == leaf.version)
        {
            if self.world.now() >= deadline {
                return Err(Broken::Availability.by(format!("a healthy leaf did not split: {leaf:?}")));
            }
            self.workload.run_for(Duration::from_millis(50), self.world)?;
        }
        Ok(())
    }
}
