//! Right edges gather on few leaders, spread as the load grows, and move on without their clients paying for it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use rightlink_protocol::admin::{AdminRequest, Chore, Move};
use rightlink_protocol::roster::Settings;
use rightlink_protocol::{Limits, MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{Crash, Fault, Setup, World};
use rightlink_tree::{GroupId, Key, Level};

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

/// Offers a light load, a flood and a light load again. Demands that `gathered` machines serve the light ones and `spread`
/// the flood, and that the edges then come to rest, but for two handoffs in 20 s.
fn flood(
    machines: u32,
    gathered: RangeInclusive<usize>,
    spread: RangeInclusive<usize>,
) -> Result<(), Violation> {
    let mut world = cluster(machines, 10 * SECOND)?;
    let (mut load, light, heavy) =
        (Load::new(&mut world, 4).with_depots(20), 4 * BATCH_RATE / 5, 6 * BATCH_RATE);
    let mut demand = |rate, seconds: u32, expected: &RangeInclusive<usize>| {
        load.offer(&mut world, rate, seconds * SECOND)?;
        let leaders = leaders(&mut world, &mut load, rate)?;
        assert!(expected.contains(&leaders.len()), "{leaders:?} after {seconds} s of {rate}");
        Ok(())
    };
    demand(light, 8, &gathered)?;
    demand(heavy, 4, &spread)?;
    // A short lull changes nothing, since the load may return.
    demand(light, 12, &spread)?;
    demand(light, 32, &gathered)?;

    load.offer(&mut world, light, 5 * SECOND)?;
    let spreads = |world: &World| world.coverage().reached.get(&Moment::SpotOffered).copied();
    let spreads_before = spreads(&world);
    let steady = load.offer(&mut world, light, 20 * SECOND)?;
    assert!(steady.handoffs <= 2 && steady.elections == 0, "{steady:?}");
    assert_eq!(spreads(&world), spreads_before, "edges are gathered and spread by turns");
    world.check_history()
}

/// No leader gathers more than a third of the requests, and whole edges seldom make three equal parts.
#[test]
fn edges_spread_within_seconds_of_a_flood_and_gather_again_when_it_has_passed() -> Result<(), Violation> {
    flood(18, 3..=4, 5..=8)
}

/// All groups have the same machines, so several leaders would be no safer than one.
#[test]
fn edges_gather_on_one_leader_among_three_machines() -> Result<(), Violation> {
    flood(3, 1..=1, 3..=3)
}

/// With the real batch rate, and the load of the test of real processes in `growth.rs`.
#[test]
fn edges_that_were_dealt_to_every_group_gather_on_half_of_six_machines() -> Result<(), Violation> {
    const DEPOTS: usize = 24;
    const RATE: u32 = 4000;
    let settings = Settings { leaf_records: 16, ..Settings::default() };
    let mut world = World::new(Setup { machines: 6, settings, ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 3600 * SECOND);
    let mut load = Load::new(&mut world, 4).with_depots(DEPOTS);
    load.offer(&mut world, RATE, 4 * SECOND)?;
    let homes = |world: &mut World, load: &Load| -> Result<Vec<(Key, GroupId)>, Violation> {
        world.check_tree()?;
        let home = |key: Key| {
            let leaf = world.nodes().find(|it| it.fact.level == Level::LEAF && it.fact.fences.contains(&key));
            Some((key, leaf?.fact.group))
        };
        Ok(load.as_loaded().into_iter().take(DEPOTS).map(|depot| depot.last_key).filter_map(home).collect())
    };
    let roster = world.roster().clone();
    let groups = Vec::from_iter(roster.groups.keys().copied().filter(|&group| roster.is_open(group)));
    for ((key, home), &to) in homes(&mut world, &load)?.into_iter().zip(groups.iter().cycle()) {
        let wish = Move { level: Level::LEAF, key, neighbours: 0, to };
        world.ask(world.leader_of(home).unwrap(), &AdminRequest::Move(wish))?;
        world.run_for(SECOND / 10)?;
    }
    let mut leaders_after = |world: &mut World, span| -> Result<usize, Violation> {
        assert_eq!(load.offer(world, RATE, span)?.failed, 0);
        let homes = homes(world, &load)?;
        assert_eq!(homes.len(), DEPOTS);
        Ok(BTreeSet::from_iter(homes.into_iter().map(|(_, home)| world.leader_of(home).unwrap())).len())
    };
    assert_eq!(leaders_after(&mut world, 2 * SECOND)?, 6);
    world.hold(Chore::Balance, Duration::ZERO);
    let leaders = leaders_after(&mut world, 20 * SECOND)?;
    assert!(leaders <= 3, "{leaders} machines have edges");
    world.check_history()
}

/// Eighteen machines make six sets of three, so some set is always free to take the edges that move on. For each nine
/// machines there are four depots and one batch rate of requests.
#[test]
fn edges_move_on_to_fill_every_disk_and_clients_hear_of_it_first() -> Result<(), Violation> {
    let mut world = cluster(18, SECOND / 4)?;
    let mut load = Load::of_depots(&mut world, 8, 2 * 4);
    load.offer(&mut world, 2 * BATCH_RATE, 10 * SECOND)?;
    let (mut handoffs, mut forwards) = (0, 0.0);
    for _ in 0..2 {
        let report = load.offer(&mut world, 2 * BATCH_RATE, 40 * SECOND)?;
        handoffs += report.handoffs;
        forwards += (report.hops - 1.0) * report.goodput * 40.0;
        // Unless they are told, each of the eight clients is forwarded once for each edge that moves.
        assert!(forwards < 2.0 * handoffs as f64, "{forwards} forwards: {report:?}");
        assert_disks_are_even(&mut world)?;
    }
    assert!(handoffs >= 2 * 4, "{handoffs} handoffs");
    Ok(())
}

/// Each set of three machines has its share of the edges, so these have nowhere to move on to.
#[test]
fn every_disk_fills_where_the_edges_are_already_everywhere() -> Result<(), Violation> {
    let mut world = cluster(9, SECOND / 4)?;
    Load::new(&mut world, 8).with_depots(4).offer(&mut world, BATCH_RATE, 50 * SECOND)?;
    assert_disks_are_even(&mut world)
}

/// Demands that every machine holds about the mean, and that little was copied to bring that about.
fn assert_disks_are_even(world: &mut World) -> Result<(), Violation> {
    let statuses: Vec<_> =
        world.machines().into_iter().map(|id| world.machine(id).unwrap().status()).collect();
    let bytes: Vec<u64> =
        statuses.iter().map(|status| status.replicas.iter().map(|replica| replica.bytes).sum()).collect();
    let copied: u64 = statuses.iter().map(|status| status.counters.handoff_bytes).sum();
    let mean = bytes.iter().sum::<u64>() / bytes.len() as u64;
    assert!(copied < mean, "{copied} bytes were copied");
    assert!(bytes.iter().all(|&bytes| 2 * bytes > mean && 2 * bytes < 3 * mean), "{bytes:?}");
    world.check_history()
}

#[test]
fn edges_leave_a_group_that_has_lost_a_member() -> Result<(), Violation> {
    let mut world = cluster(9, 10 * SECOND)?;
    let mut load = Load::new(&mut world, 4).with_depots(20);
    load.offer(&mut world, BATCH_RATE, 5 * SECOND)?;
    let victim = leaders(&mut world, &mut load, BATCH_RATE)?[0];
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
