//! The planner meets a sudden load, leaves busy leads alone, and is not missed while it is down.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_protocol::admin::{AdminReply, AdminRequest, Chore};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_protocol::{Limits, Moment};
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{Costs, Crash, Fault, Setup, World};
use rightlink_tree::{Fences, Level};

const SECOND: Duration = Duration::from_secs(1);
const BATCH_RATE: u32 = 1000;

fn cluster(machines: u32, costs: Option<Costs>) -> Result<World, Violation> {
    let limits = Limits { batch_rate: BATCH_RATE as f32, ..Limits::default() };
    let settings = Settings { leaf_records: 64, ..Settings::default() };
    let mut world = World::new(Setup { machines, settings, limits, costs, ..Setup::default() });
    world.await_groups()?;
    Ok(world)
}

/// Counts the turns in which some leader offered edges.
fn offers(world: &World) -> Option<impl PartialEq + std::fmt::Debug + use<>> {
    world.coverage().reached.get(&Moment::SpotOffered).copied()
}

/// A leader serves about 5,500 requests a second, and the busiest depot comes to have 3,900.
#[test]
fn an_unannounced_tenfold_step_fails_nothing_and_is_settled_in_three_seconds() -> Result<(), Violation> {
    let mut world = cluster(24, Some(Costs::on_cores(24)))?;
    let mut load = Load::of_depots(&mut world, 8, 100);
    load.offer(&mut world, 2000, 20 * SECOND)?;
    let step = load.offer(&mut world, 20_000, 3 * SECOND)?;
    let offers_before = offers(&world);
    let after = load.offer(&mut world, 20_000, 3 * SECOND)?;
    assert!(step.failed + after.failed == 0 && after.p99 < SECOND / 10, "{step:?}, then {after:?}");
    assert_eq!((offers(&world), after.elections), (offers_before, 0), "edges or leads are still moving");
    world.check_history()
}

#[test]
fn without_a_planner_nothing_moves_and_nothing_fails() -> Result<(), Violation> {
    let mut world = cluster(18, None)?;
    let mut load = Load::of_depots(&mut world, 4, 20);
    load.offer(&mut world, BATCH_RATE / 2, 8 * SECOND)?;
    let roster = world.roster().clone();
    let majority = &roster.members_of(roster.home())[..3];
    majority.iter().try_for_each(|&member| world.inject(Fault::Crash(member, Crash::Kill)))?;
    let offers_before = offers(&world);
    assert_eq!(load.offer(&mut world, 4 * BATCH_RATE, 3 * SECOND)?.failed, 0);
    assert_eq!(offers(&world), offers_before);

    majority.iter().try_for_each(|&member| world.inject(Fault::Restart(member)))?;
    assert_eq!(load.offer(&mut world, 4 * BATCH_RATE, 5 * SECOND)?.failed, 0);
    assert_ne!(offers(&world), offers_before, "the next planner has not spread the load");
    world.check_history()
}

#[test]
fn a_lead_goes_home_only_once_it_is_no_longer_busy() -> Result<(), Violation> {
    let mut world = cluster(3, None)?;
    let mut load = Load::of_depots(&mut world, 4, 20);
    let home = world.leader_of(FIRST_GROUP).expect("the group has a leader");
    world.inject(Fault::Crash(home, Crash::Kill))?;
    load.offer(&mut world, BATCH_RATE / 2, 2 * SECOND)?;
    world.inject(Fault::Restart(home))?;
    load.offer(&mut world, BATCH_RATE / 2, 8 * SECOND)?;
    assert_ne!(world.leader_of(FIRST_GROUP), Some(home));
    world.run_for(4 * SECOND)?;
    assert_eq!(world.leader_of(FIRST_GROUP), Some(home));
    world.check_history()
}

#[test]
fn reads_that_followers_serve_count_as_the_groups_demand() -> Result<(), Violation> {
    let mut world = cluster(3, None)?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let leader = world.leader_of(FIRST_GROUP).expect("the group has a leader");
    let mut load = Load::new(&mut world, 20);
    load.offer(&mut world, 2000, SECOND)?;
    (0..50).for_each(|_| world.tell_busy(leader, 1.0));
    load.offer(&mut world, 2000, 4 * SECOND)?;
    let status = world.machine(leader).expect("it is up").status();
    assert!(status.counters.reads < 5000, "the leader served {} of 7,000 reads", status.counters.reads);
    let demand: u64 = status.replicas.iter().map(|replica| replica.load).sum();
    assert!((1800..2200).contains(&demand), "{demand}");
    Ok(())
}

/// A leader serves about 5,500 requests a second, and the busiest depot comes to have 6,600.
#[test]
fn a_depot_that_outgrows_its_leader_is_served_by_three_replicas_with_no_other_work() -> Result<(), Violation>
{
    let mut world = cluster(12, Some(Costs::on_cores(12)))?;
    let mut load = Load::of_depots(&mut world, 8, 3);
    load.offer(&mut world, 3000, 8 * SECOND)?;
    let step = load.offer(&mut world, 12_000, 4 * SECOND)?;
    let served = |world: &World| -> Vec<_> {
        let counters = world.machines().into_iter().map(|id| world.machine(id).unwrap().status().counters);
        counters.map(|counters| (counters.writes, counters.reads)).collect()
    };
    let before = served(&world);
    let after = load.offer(&mut world, 12_000, SECOND)?;
    assert!(step.failed + after.failed == 0 && after.p99 < SECOND / 4, "{step:?}, then {after:?}");

    let growth = served(&world).into_iter().zip(before).map(|(now, then)| (now.0 - then.0, now.1 - then.1));
    let growth: BTreeMap<_, _> = world.machines().into_iter().zip(growth).collect();
    let (&leader, _) = growth.iter().max_by_key(|(_, (writes, _))| writes).unwrap();
    let group = world.roster().groups.values().find(|it| it.members.len() == 3 && it.members[0] == leader);
    for follower in &group.unwrap().members[1..] {
        assert!(matches!(growth[follower], (0, 500..)), "{growth:?}");
    }
    world.check_history()
}

/// The depot needs its followers' help, and has to move because its group has lost a member.
#[test]
fn a_depot_that_outgrows_any_leader_moves_without_a_backlog() -> Result<(), Violation> {
    let mut world = cluster(12, Some(Costs::on_cores(12)))?;
    let mut load = Load::of_depots(&mut world, 8, 1);
    load.offer(&mut world, 2000, 3 * SECOND)?;
    let step = load.offer(&mut world, 6600, 3 * SECOND)?;
    let after = load.offer(&mut world, 6600, 2 * SECOND)?;
    assert!(step.failed + after.failed == 0 && after.slowest < SECOND / 10, "{step:?}, then {after:?}");

    let offers_before = offers(&world);
    let follower = world.roster().members_of(FIRST_GROUP)[2];
    world.inject(Fault::Crash(follower, Crash::Kill))?;
    let moving = load.offer(&mut world, 6600, 9 * SECOND)?;
    assert_ne!(offers(&world), offers_before, "the depot has not moved");
    assert!(moving.failed == 0 && moving.slowest < SECOND / 10, "{moving:?}");
    world.check_history()
}

/// The writes at those edges used to pass for the bulk load's, for as long as they went on.
#[test]
fn edges_in_the_range_of_a_bulk_load_are_placed_once_it_is_over() -> Result<(), Violation> {
    let mut world = cluster(12, None)?;
    let mut load = Load::of_depots(&mut world, 4, 20);
    world.run_for(2 * SECOND)?;
    world.ask(world.machines()[0], &AdminRequest::Scatter(Fences::new(&[0, 0, 0, 0], Some(&[0, 0, 1]))))?;
    assert!(world.coverage().reached.contains_key(&Moment::Scattered));
    load.offer(&mut world, 2 * BATCH_RATE, 2 * SECOND)?;
    assert!(offers(&world).is_some(), "no edge was found");
    world.check_history()
}

fn handoffs(world: &World) -> u64 {
    world.machines().into_iter().map(|id| world.machine(id).unwrap().status().counters.handoffs).sum()
}

/// Returns a cluster whose first group has all the records of 30 depots.
fn loaded(machines: u32) -> Result<(World, Load), Violation> {
    let mut world = cluster(machines, None)?;
    world.hold(Chore::Balance, 4 * SECOND);
    let mut load = Load::of_depots(&mut world, 4, 30);
    load.offer(&mut world, 5000, 4 * SECOND)?;
    Ok((world, load))
}

#[test]
fn edges_that_were_placed_after_a_bulk_load_share_a_sudden_load_at_once_and_stay() -> Result<(), Violation> {
    for (machines, rate, greatest_share) in [(3, 10_000, 0.4), (12, 30_000, 0.3)] {
        let (mut world, mut load) = loaded(machines)?;
        let began = world.now();
        let reply = world.ask(world.machines()[1], &AdminRequest::PlaceEdges(load.as_loaded()))?;
        assert!(reply == Some(AdminReply::Done) && world.now() - began < SECOND, "{reply:?}");
        let writes = |world: &World| -> Vec<u64> {
            world
                .machines()
                .into_iter()
                .map(|id| world.machine(id).unwrap().status().counters.writes)
                .collect()
        };
        let (before, offers_before) = (writes(&world), offers(&world));
        assert_eq!(load.offer(&mut world, rate, SECOND / 4)?.failed, 0);
        let growth: Vec<u64> = writes(&world).iter().zip(before).map(|(now, before)| now - before).collect();
        let most = greatest_share * growth.iter().sum::<u64>() as f64;
        assert!(growth.iter().all(|&writes| (writes as f64) < most), "{growth:?}");
        load.offer(&mut world, rate, 4 * SECOND)?;
        assert_eq!(offers(&world), offers_before, "edges moved under the load on {machines} machines");
        world.check_history()?;
    }
    Ok(())
}

/// A client that waits for its answer asks other machines too.
#[test]
fn every_machine_places_the_edges_of_a_bulk_load_alike() -> Result<(), Violation> {
    for machines in [3, 6] {
        let (mut world, load) = loaded(machines)?;
        let (mut depots, mut layouts) = (load.as_loaded(), Vec::new());
        depots.truncate(6);
        depots.iter_mut().for_each(|depot| depot.records = 20_000);
        for &machine in &world.machines()[..3] {
            let reply = world.ask(machine, &AdminRequest::PlaceEdges(depots.clone()))?;
            assert_eq!(reply, Some(AdminReply::Done));
            let mut homes = Vec::new();
            for depot in &depots {
                homes.push(world.node_at(Level::LEAF, &depot.last_key)?.map(|leaf| leaf.fact.group));
            }
            layouts.push(homes);
        }
        assert!(layouts.iter().all(|homes| *homes == layouts[0]), "{layouts:?}");
    }
    Ok(())
}

#[test]
fn a_bulk_load_of_older_records_moves_no_edge_that_has_gone_on_since() -> Result<(), Violation> {
    let (mut world, load) = loaded(3)?;
    let mut older = load.as_loaded();
    older.truncate(3);
    older.iter_mut().for_each(|depot| depot.last_key = [&depot.last_key[..4], &[0; 8]].concat()[..].into());
    // The planner would move them for their requests.
    world.hold(Chore::Balance, 3 * SECOND);
    world.run_for(3 * SECOND)?;
    assert_eq!(world.ask(world.machines()[1], &AdminRequest::PlaceEdges(older))?, Some(AdminReply::Done));
    assert_eq!(handoffs(&world), 0);
    Ok(())
}

/// The load is three quarters of what the machines can serve, and one group has every key when it begins.
#[test]
fn a_flood_on_six_new_machines_fails_nothing() -> Result<(), Violation> {
    let mut world =
        cluster(6, Some(Costs { queue_limit: 4096, requests_per_turn: 128, ..Costs::on_cores(6) }))?;
    let mut load = Load::of_depots(&mut world, 4, 100);
    load.offer(&mut world, 100, 3 * SECOND)?;
    let flood = load.offer(&mut world, 12_000, 7 * SECOND)?;
    let after = load.offer(&mut world, 12_000, SECOND)?;
    assert!(flood.failed + after.failed == 0 && after.p99 < SECOND / 4, "{flood:?}, then {after:?}");
    world.check_history()
}

/// No edge is known when the flood begins, and the samples are full of other writes, which have just stopped.
#[test]
fn a_flood_that_follows_other_work_is_spread_in_its_first_second() -> Result<(), Violation> {
    let mut world = cluster(6, None)?;
    world.hold(Chore::Balance, 3 * SECOND);
    Load::new(&mut world, 4).with_depots(8).offer(&mut world, 12_000, 3 * SECOND)?;
    let mut load = Load::of_depots(&mut world, 4, 20);
    load.offer(&mut world, 12_000, SECOND)?;
    let writes = |world: &World| -> Vec<u64> {
        world.machines().into_iter().map(|id| world.machine(id).unwrap().status().counters.writes).collect()
    };
    let before = writes(&world);
    assert_eq!(load.offer(&mut world, 12_000, SECOND / 4)?.failed, 0);
    let growth: Vec<u64> = writes(&world).iter().zip(before).map(|(now, before)| now - before).collect();
    // The busiest depot has 28% of them.
    assert!(growth.iter().all(|&writes| writes < growth.iter().sum::<u64>() * 2 / 5), "{growth:?}");
    world.check_history()
}
