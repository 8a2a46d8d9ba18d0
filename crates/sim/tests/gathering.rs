//! Right edges gather on few leaders, spread as the load grows, and move on without their clients paying for it.

use std::time::Duration;

use rightlink_protocol::roster::Settings;
use rightlink_protocol::{Limits, MachineId};
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{Crash, Fault, Setup, World};

const SECOND: Duration = Duration::from_secs(1);
/// A twenty-fourth of the real one, so that a few thousand requests a second are a heavy load.
const BATCH_RATE: u32 = 1000;

fn cluster(machines: u32, shortest_stay: Duration) -> Result<World, Violation> {
    let limits =
        Limits { batch_rate: BATCH_RATE as f32, shortest_stay, run_bytes: 8000, ..Limits::default() };
    let settings = Settings { leaf_records: 32, ..Settings::default() };
    let mut world = World::new(Setup { machines, settings, limits, ..Setup::default() });
    world.await_groups()?;
    Ok(world)
}

/// Offers `rate` for a second, and returns the machines that served more than a fiftieth of it.
fn leaders(world: &mut World, load: &mut Load, rate: u32) -> Result<Vec<MachineId>, Violation> {
    let writes = |world: &World, id| world.machine(id).map_or(0, |machine| machine.status().counters.writes);
    let before: Vec<_> = world.machines().into_iter().map(|id| (id, writes(world, id))).collect();
    assert_eq!(load.offer(world, rate, SECOND)?.failed, 0);
    let served: Vec<_> = before.into_iter().map(|(id, before)| (id, writes(world, id) - before)).collect();
    let total: u64 = served.iter().map(|(_, writes)| writes).sum();
    Ok(served.into_iter().filter(|(_, writes)| 50 * writes > total).map(|(id, _)| id).collect())
}

#[test]
fn edges_spread_within_seconds_of_a_flood_and_gather_again_when_it_has_passed() -> Result<(), Violation> {
    let mut world = cluster(18, 10 * SECOND)?;
    let (mut load, light, heavy) =
        (Load::new(&mut world, 4).with_depots(20), 4 * BATCH_RATE / 5, 6 * BATCH_RATE);
    load.offer(&mut world, light, 8 * SECOND)?;
    assert_eq!(leaders(&mut world, &mut load, light)?.len(), 1);

    load.offer(&mut world, heavy, 4 * SECOND)?;
    let spread = leaders(&mut world, &mut load, heavy)?;
    assert!((4..=8).contains(&spread.len()), "{spread:?}");

    // A short lull changes nothing, since the load may return.
    load.offer(&mut world, light, 12 * SECOND)?;
    assert!(leaders(&mut world, &mut load, light)?.len() >= 4);
    load.offer(&mut world, light, 32 * SECOND)?;
    assert_eq!(leaders(&mut world, &mut load, light)?.len(), 1);
    load.offer(&mut world, light, 5 * SECOND)?;
    let steady = load.offer(&mut world, light, 20 * SECOND)?;
    assert!(steady.handoffs <= 2 && steady.elections == 0, "{steady:?}");
    world.check_history()
}

#[test]
fn edges_move_on_to_fill_every_disk_and_clients_hear_of_it_first() -> Result<(), Violation> {
    let mut world = cluster(9, SECOND / 4)?;
    let mut load = Load::new(&mut world, 8).with_depots(4);
    load.offer(&mut world, BATCH_RATE, 10 * SECOND)?;
    let report = load.offer(&mut world, BATCH_RATE, 40 * SECOND)?;
    // Unless they are told, each of the eight clients is forwarded once for each edge that moves.
    let forwards = (report.hops - 1.0) * report.goodput * 40.0;
    assert!(
        report.handoffs > 20 && forwards < 2.0 * report.handoffs as f64,
        "{forwards} forwards: {report:?}"
    );

    let statuses: Vec<_> =
        world.machines().into_iter().map(|id| world.machine(id).unwrap().status()).collect();
    let bytes: Vec<u64> =
        statuses.iter().map(|status| status.replicas.iter().map(|replica| replica.bytes).sum()).collect();
    let copied: u64 = statuses.iter().map(|status| status.counters.handoff_bytes).sum();
    let mean = bytes.iter().sum::<u64>() / 9;
    assert!(copied < mean, "{copied} bytes were copied");
    assert!(bytes.iter().all(|&bytes| 2 * bytes > mean && 2 * bytes < 3 * mean), "{bytes:?}");
    world.check_history()
}

#[test]
fn edges_leave_a_group_that_has_lost_a_member() -> Result<(), Violation> {
    let mut world = cluster(9, 10 * SECOND)?;
    let mut load = Load::new(&mut world, 4).with_depots(20);
    load.offer(&mut world, BATCH_RATE, 5 * SECOND)?;
    let [victim] = leaders(&mut world, &mut load, BATCH_RATE)?[..] else {
        panic!("the edges are not gathered")
    };
    let roster = world.machine(victim).unwrap().roster().clone();
    let led = roster.groups.values().filter(|group| group.members.len() == 3 && group.members[0] == victim);
    let mates: Vec<MachineId> = led.flat_map(|group| group.members.clone()).collect();

    world.inject(Fault::Crash(victim, Crash::Kill))?;
    let report = load.offer(&mut world, BATCH_RATE, 10 * SECOND)?;
    assert!(report.failed == 0 && report.slowest < SECOND / 2, "{report:?}");
    let heirs = leaders(&mut world, &mut load, BATCH_RATE)?;
    assert!(heirs.iter().all(|heir| !mates.contains(heir)), "{heirs:?} are among {mates:?}");
    world.check_history()
}

/// Every group lacks a member, so none is a safer place than the one that the edges are in.
#[test]
fn edges_stay_where_they_are_while_a_zone_is_down() -> Result<(), Violation> {
    let mut world = cluster(3, 10 * SECOND)?;
    let mut load = Load::new(&mut world, 4).with_depots(20);
    load.offer(&mut world, BATCH_RATE / 2, 5 * SECOND)?;
    world.inject(Fault::Crash(MachineId(3), Crash::Kill))?;
    load.offer(&mut world, BATCH_RATE / 2, 10 * SECOND)?;
    let report = load.offer(&mut world, BATCH_RATE / 2, 30 * SECOND)?;
    assert!(report.failed == 0 && report.handoffs <= 2, "{report:?}");
    world.check_history()
}
