//! A lone machine takes over from a lost zone only as far as its limit on seats and its memory allow (bug 70).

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
fn lose_a_zone(limits: Limits) -> Result<(usize, u64), Violation> {
    let settings = Settings { leaf_records: 2, repair_after: SECOND, ..Settings::default() };
    let setup = Setup { machines: 7, zones: 4, settings, limits, cache_bytes: 4000, ..Setup::default() };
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

/// Bug 100. Only what the machine says of its room keeps the planner from giving it every group.
#[test]
fn a_lone_machine_is_not_given_every_group_after_the_loss_of_a_zone() -> Result<(), Violation> {
    let settings = Settings { repair_after: SECOND, ..Settings::default() };
    let mut world = World::new(Setup { machines: 7, zones: 4, settings, ..Setup::default() });
    world.await_groups()?;
    world.run_for(10 * SECOND)?;
    let in_zone = |zone: &str| -> Vec<_> {
        world.roster().machines.iter().filter(|(_, entry)| entry.zone == zone).map(|(&id, _)| id).collect()
    };
    let (dead, zones) = (in_zone("z1"), ["z0", "z2", "z3"].map(in_zone));
    let lone = zones.iter().find(|zone| zone.len() == 1).expect("one zone has one machine")[0];
    dead.iter().try_for_each(|&id| world.inject(Fault::Crash(id, Crash::Kill)))?;
    world.run_for(30 * SECOND)?;
    let roster = world.roster().clone();
    assert!(roster.groups.values().all(|entry| entry.holders().all(|id| !dead.contains(&id))));
    let groups = || roster.groups.iter().filter(|&(&group, _)| !is_roster_group(group));
    let seats = groups().filter(|(_, entry)| entry.members.contains(&lone)).count();
    assert_eq!((seats, groups().count()), (12, 14));
    world.run_for(10 * SECOND)?;
    assert_eq!(world.roster().edition, roster.edition, "the roster is still changing");
    Ok(())
}

/// Expected to fail (bug 70). The machine has the memory for a copy of everything, but is not given one (bug 100).
#[test]
#[should_panic(expected = "groups have a majority in one zone")]
fn known_70_no_zone_holds_a_majority_although_the_smallest_has_one_machine() {
    let (doubled_up, _) = lose_a_zone(Limits::default()).unwrap();
    assert!(doubled_up == 0, "{doubled_up} groups have a majority in one zone");
}

/// Expected to fail (bug 70). Even its share of the seats would take the machine past its limit on leaves. The groups
/// must still be repaired and come to rest, or else the test fails with another message.
#[test]
#[should_panic(expected = "groups have a majority in one zone")]
fn known_70_no_zone_holds_a_majority_although_the_smallest_is_short_of_memory() {
    let (_, everything) = lose_a_zone(Limits::default()).unwrap();
    let metadata_bytes = (everything - everything / 16) as usize;
    let (doubled_up, _) = lose_a_zone(Limits { metadata_bytes, ..Limits::default() }).unwrap();
    assert!(doubled_up == 0, "{doubled_up} groups have a majority in one zone");
}
