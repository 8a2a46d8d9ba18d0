//! Machines whose disks differ fill in proportion, and none is given what does not fit. The world itself fails a run in which
//! a disk overflows.

use std::time::Duration;

use rightlink_census::diagnosis::activities;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::roster::Settings;
use rightlink_protocol::{Limits, MachineId};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, Fault, Setup, World};
use rightlink_wire::{Op, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const MIB: u64 = 1 << 20;

/// Founds a cluster on the first few of these disks, and stores 12 MiB.
fn cluster(machines: u32, disk_bytes: &'static [u64]) -> Result<(World, ClientNo)> {
    let settings = Settings { repair_after: 2 * SECOND, ..Settings::default() };
    let limits = Limits { run_bytes: 256 << 10, ..Limits::default() };
    let mut world = World::new(Setup { machines, disk_bytes, settings, limits, ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    store(&mut world, client, 0..1500)?;
    world.run_for(20 * SECOND)?;
    Ok((world, client))
}

fn store(world: &mut World, client: ClientNo, numbers: std::ops::Range<u32>) -> Result {
    for n in numbers {
        let write =
            Write::Put { key: format!("{:02}/{n:06}", n % 20).into(), value: vec![7; 8 << 10].into() };
        assert!(world.call(client, Op::Write { id: None, write }, 2 * SECOND)?.result.is_ok(), "put {n}");
        world.run_for(SECOND / 100)?;
    }
    Ok(())
}

fn join(world: &mut World) -> Result {
    let count = world.machines().len();
    world.inject(Fault::Join)?;
    assert!(world.run_until(10 * SECOND, |world| world.machines().len() > count)?);
    Ok(())
}

/// Returns the share of its disk that each running machine uses, once no seat moves any more.
fn fills_at_rest(world: &mut World) -> Result<Vec<f64>> {
    world.run_for(60 * SECOND)?;
    let seats =
        |world: &World| Vec::from_iter(world.roster().groups.values().map(|entry| entry.members.clone()));
    let before = seats(world);
    world.run_for(15 * SECOND)?;
    assert_eq!(seats(world), before, "seats are still moving");
    let running = world.machines().into_iter().filter(|&id| world.machine(id).is_some());
    Ok(running.map(|id| world.page_bytes(id) as f64 / world.disk_bytes(id).unwrap() as f64).collect())
}

fn assert_even(fills: &[f64]) {
    let mean = fills.iter().sum::<f64>() / fills.len() as f64;
    assert!(fills.iter().all(|fill| (0.6 * mean..1.4 * mean).contains(fill)), "{fills:.2?}");
}

#[test]
fn small_machines_that_join_are_not_filled() -> Result {
    let (mut world, client) = cluster(3, &[400 * MIB, 400 * MIB, 400 * MIB, 4 * MIB, 4 * MIB, 4 * MIB])?;
    (0..3).try_for_each(|_| join(&mut world))?;
    store(&mut world, client, 1500..2500)?;
    let fills = fills_at_rest(&mut world)?;
    assert!(fills.iter().all(|&fill| fill < 0.3), "{fills:.2?}");
    world.check_history()
}

/// Stores 12 MiB that do not compress, and 48 MiB that take next to no room, in a range of their own.
fn cluster_with_mixed_records(disk_bytes: &'static [u64]) -> Result<(World, ClientNo)> {
    let limits = Limits { run_bytes: 256 << 10, ..Limits::default() };
    let mut world = World::new(Setup { disk_bytes, compresses: true, limits, ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    for n in 0..3000 {
        let write = Write::Put { key: format!("zeros/{n:06}").into(), value: vec![0; 16 << 10].into() };
        assert!(world.call(client, Op::Write { id: None, write }, 2 * SECOND)?.result.is_ok(), "put {n}");
        world.run_for(SECOND / 100)?;
    }
    store(&mut world, client, 0..1500)?;
    world.run_for(20 * SECOND)?;
    Ok((world, client))
}

/// Bug 818.
#[test]
fn small_machines_that_join_are_not_filled_although_only_some_records_compress() -> Result {
    let (mut world, client) =
        cluster_with_mixed_records(&[30 * MIB, 30 * MIB, 30 * MIB, 7 * MIB, 7 * MIB, 7 * MIB])?;
    (0..3).try_for_each(|_| join(&mut world))?;
    let fills = fills_at_rest(&mut world)?;
    assert!(fills.iter().all(|&fill| fill < 0.6), "{fills:.2?}");
    store(&mut world, client, 1500..1520)?;
    world.check_history()
}

#[test]
fn disks_fill_in_proportion_through_a_join_a_drain_and_a_repair() -> Result {
    const DISKS: &[u64] = &[40 * MIB, 40 * MIB, 20 * MIB, 40 * MIB, 20 * MIB, 10 * MIB, 40 * MIB, 60 * MIB];
    let (mut world, _) = cluster(7, DISKS)?;
    assert_even(&fills_at_rest(&mut world)?);
    join(&mut world)?;
    assert_even(&fills_at_rest(&mut world)?);
    world.tell(MachineId(2), &AdminRequest::Drain(MachineId(1)));
    assert!(world.run_until(90 * SECOND, |world| world.roster().has_removed_machine(MachineId(1)))?);
    assert_even(&fills_at_rest(&mut world)?);
    world.inject(Fault::Crash(MachineId(2), Crash::Kill))?;
    assert_even(&fills_at_rest(&mut world)?);
    world.check_history()
}

/// The small machine is the only one that could take the dead one's place.
#[test]
fn a_repair_begins_no_copy_that_cannot_fit() -> Result {
    let (mut world, client) = cluster(3, &[100 * MIB, 100 * MIB, 100 * MIB, 5 * MIB])?;
    join(&mut world)?;
    world.run_for(20 * SECOND)?;
    world.inject(Fault::Crash(MachineId(1), Crash::Kill))?;
    fills_at_rest(&mut world)?;
    let mut unrepaired =
        world.roster().groups.values().filter(|entry| entry.members.contains(&MachineId(1))).peekable();
    assert!(unrepaired.peek().is_some() && unrepaired.all(|entry| entry.ext.size.disk > 2 * MIB));
    let said = activities(&world.status(World::run_for)?).join(" ");
    assert!(said.contains("no spare machine with the room"), "{said}");
    store(&mut world, client, 1500..1520)?;
    world.check_history()
}
