//! A lone machine takes over from a lost zone as far as its memory allows.

use std::time::Duration;

use rightlink_protocol::roster::{Settings, is_roster_group};
use rightlink_protocol::{Limits, MachineId};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, Fault, Setup, World};
use rightlink_wire::{Op, Write};

const SECOND: Duration = Duration::from_secs(1);

/// Fills seven machines in zones of 2, 2, 2 and 1, and kills a zone of two. Returns how many groups are
/// then in fewer than three zones, once the planner has come to rest, and the most memory that a machine
/// then needs for its leaves.
fn lose_a_zone(seed: u64, limits: Limits) -> Result<(usize, u64), Violation> {
    let settings = Settings { leaf_records: 2, repair_after: SECOND, ..Settings::default() };
    let setup =
        Setup { seed, machines: 7, zones: 4, settings, limits, cache_bytes: 4000, ..Setup::default() };
    let mut world = World::new(setup);
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    for n in 0..2000 {
        let write = Write::Put { key: format!("{:04}", n * 37 % 2000).into(), value: "v".into() };
        world.call(client, Op::Write { id: None, write }, SECOND)?;
        world.run_for(SECOND / 50)?;
    }
    let zone_of = |world: &World, id: MachineId| world.roster().machines[&id].zone.clone();
    let dead: Vec<_> = world.machines().into_iter().filter(|&id| zone_of(&world, id) == "z1").collect();
    dead.iter().try_for_each(|&id| world.inject(Fault::Crash(id, Crash::Kill)))?;
    world.run_for(30 * SECOND)?;
    assert!(world.roster().groups.values().all(|entry| entry.holders().all(|id| !dead.contains(&id))));
    let groups = world.roster().groups.clone();
    world.run_for(10 * SECOND)?;
    assert_eq!(world.roster().groups, groups, "seats are still moving");
    let is_doubled_up = |members: &[MachineId]| {
        members.iter().any(|&one| {
            members.iter().any(|&other| one < other && zone_of(&world, one) == zone_of(&world, other))
        })
    };
    let doubled_up =
        groups.iter().filter(|&(&group, entry)| !is_roster_group(group) && is_doubled_up(&entry.members));
    let needs =
        world.machines().into_iter().filter_map(|id| Some(world.machine(id)?.status().metadata.bytes));
    Ok((doubled_up.count(), needs.max().unwrap_or(0)))
}

/// Bug 70.
#[test]
fn no_zone_holds_a_majority_although_the_smallest_has_one_machine() -> Result<(), Violation> {
    assert_eq!(lose_a_zone(0, Limits::default())?.0, 0);
    Ok(())
}

/// A copy of everything would take the machine past its limit on leaves.
#[test]
fn groups_are_repaired_and_come_to_rest_although_the_smallest_zone_is_short_of_memory()
-> Result<(), Violation> {
    let (_, everything) = lose_a_zone(0, Limits::default())?;
    let metadata_bytes = everything - everything / 16;
    let (doubled_up, _) =
        lose_a_zone(0, Limits { metadata_bytes: metadata_bytes as usize, ..Limits::default() })?;
    assert!(doubled_up > 0, "the machine was given every group");
    Ok(())
}

/// Bug 572. It depends on the sizes of the groups, so several layouts are tried.
#[test]
fn a_repair_takes_no_machine_past_its_limit_on_leaves() {
    for seed in 0..8 {
        let (_, everything) = lose_a_zone(seed, Limits::default()).unwrap();
        let most = everything - everything / 16;
        let (_, needed) =
            lose_a_zone(seed, Limits { metadata_bytes: most as usize, ..Limits::default() }).unwrap();
        assert!(needed <= most, "a machine is past its limit on leaves: {needed} of {most} bytes");
    }
}
