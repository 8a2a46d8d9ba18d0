//! Rule 5: a healthy range never depends on a dead group.
//!
//! Under load, with posts and moves half done, a group that others lean on loses its majority. Every leaf of
//! every other group must then serve new clients and split, while the old ones hammer the dead ranges.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::Chore;
use rightlink_tree::{GroupId, Level};

use super::probe::{GRACE, Probe, leaves};
use super::{Workload, millis, pick};
use crate::Violation;
use crate::world::{Crash, Fault, World};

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
        if living.len() <= dead.len() {
            // They are too few to serve. They must still answer nothing wrongly, and go on when the others return.
            workload.run_for(GRACE, world)?;
            world.heal();
            return Ok(());
        }
        living.iter().try_for_each(|&machine| world.await_restart_check(machine))?;
    }
    world.hold(Chore::Moves, Duration::from_secs(3600));
    workload.run_for(GRACE, world)?;
    let (lost, healthy): (Vec<_>, Vec<_>) =
        leaves(world)?.into_iter().partition(|leaf| is_down(leaf.group, &living, world));
    let doors = living.into_iter().map(|machine| vec![machine]).collect();
    let mut probe = Probe { world, workload, doors, rng };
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
    let group = rng
        .choice(candidates.map(|node| node.fact.group).collect::<Vec<_>>())
        .unwrap_or(world.roster().home());
    let mut members = world.roster().members_of(group).to_vec();
    rng.shuffle(&mut members);
    members.truncate(members.len() / 2 + rng.usize(1..=2));
    world.remark(format_args!("group {group} loses its majority"));
    for &member in &members {
        world.inject(Fault::Crash(member, pick(&[Crash::Kill, Crash::PowerCut], rng)))?;
    }
    Ok(members.into_iter().collect())
}

/// By the group's own voters. The roster may list a newcomer that never got to be one.
fn is_down(group: GroupId, living: &[MachineId], world: &World) -> bool {
    let replicas = living.iter().filter_map(|&id| world.machine(id)).flat_map(|up| up.status().replicas);
    let furthest = replicas.filter(|replica| replica.group == group).max_by_key(|replica| replica.applied);
    let voters = furthest.map_or(Vec::new(), |replica| replica.voters);
    voters.iter().filter(|voter| living.contains(voter)).count() <= voters.len() / 2
}
