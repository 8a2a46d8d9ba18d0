//! What a cluster serves when work takes time, counted in simulated time.

use std::time::Duration;

use rightlink_protocol::admin::Chore;
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{Costs, Crash, DiskHealth, Fault, Setup, World};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn the_cost_model_limits_what_a_leader_serves() -> Result<(), Violation> {
    let costs = Costs::on_cores(3);
    let mut world = World::new(Setup { costs: Some(costs), ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let mut load = Load::new(&mut world, 2);
    let report = load.offer(&mut world, 3000, SECOND)?;
    assert!(report.goodput > 2900.0 && report.p99 > costs.turn, "{report:?}");

    world.leader_of(FIRST_GROUP).expect("the load has cost it no leader");
    for machine in world.machines() {
        world.inject(Fault::Starve(machine, 10))?;
    }
    let capacity = 3.0 * SECOND.div_duration_f64(10 * costs.message);
    let report = load.offer(&mut world, 3000, SECOND)?;
    assert!(report.goodput < capacity, "{report:?}");
    world.check_history()
}

#[test]
fn overload_does_not_feed_itself() -> Result<(), Violation> {
    /// The core could handle 26,667 requests a second if nothing else cost anything.
    const NEAR_PEAK: u32 = 16_000;
    let (settings, costs) =
        (Settings { leaf_records: 64, ..Settings::default() }, Costs::on_cores(1).divided_by(4));
    let mut world = World::new(Setup { machines: 12, settings, costs: Some(costs), ..Setup::default() });
    world.await_groups()?;
    let mut load = Load::new(&mut world, 8);
    load.offer(&mut world, 1000, 6 * SECOND)?;
    load.offer(&mut world, NEAR_PEAK, 2 * SECOND)?;
    let peak = load.offer(&mut world, NEAR_PEAK, 3 * SECOND)?.goodput;
    assert!(peak > 0.85 * f64::from(NEAR_PEAK), "the peak is only {peak}");
    for factor in [2, 4, 10] {
        let report = load.offer(&mut world, factor * NEAR_PEAK, 3 * SECOND)?;
        assert!(report.goodput >= 0.85 * peak, "at {factor} times the peak of {peak}: {report:?}");
        assert!(report.hops <= 1.2 && report.elections == 0, "at {factor} times the peak: {report:?}");
    }
    world.check_history()
}

/// The followers run on time, and the leader's turns grow until they take most of a second. Full disks keep the
/// followers from being given the lead, so that any election would have come from a timeout.
#[test]
fn a_leader_that_runs_ever_later_is_not_deposed() -> Result<(), Violation> {
    let mut world = World::new(Setup { costs: Some(Costs::on_cores(3)), ..Setup::default() });
    world.await_groups()?;
    let leader = world.leader_of(FIRST_GROUP).unwrap();
    for follower in world.machines().into_iter().filter(|&machine| machine != leader) {
        world.inject(Fault::Disk(follower, DiskHealth::NearlyFull))?;
    }
    let mut load = Load::new(&mut world, 1);
    load.offer(&mut world, 0, 3 * SECOND)?;
    for slowdown in [40, 80, 160, 320, 480] {
        world.inject(Fault::Starve(leader, slowdown))?;
        let report = load.offer(&mut world, 0, 2 * SECOND)?;
        assert_eq!(report.elections, 0, "at a slowdown of {slowdown}");
    }
    Ok(())
}

/// As when the host of several virtual machines stalls. The leader wakes last, so its followers find nothing from it.
#[test]
fn a_pause_of_every_machine_starts_no_election() -> Result<(), Violation> {
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    let mut load = Load::new(&mut world, 1);
    load.offer(&mut world, 200, 3 * SECOND)?;
    let leader = world.leader_of(FIRST_GROUP).unwrap();
    world.machines().into_iter().try_for_each(|machine| world.inject(Fault::Pause(machine)))?;
    world.run_for(SECOND)?;
    for follower in world.machines().into_iter().filter(|&machine| machine != leader) {
        world.inject(Fault::Resume(follower))?;
    }
    let before = load.offer(&mut world, 0, SECOND / 20)?;
    world.inject(Fault::Resume(leader))?;
    let after = load.offer(&mut world, 200, SECOND)?;
    assert_eq!((before.elections, after.elections, after.failed), (0, 0, 0));
    world.check_history()
}

#[test]
fn a_calm_cluster_replaces_a_silent_leader_within_a_quarter_of_a_second() -> Result<(), Violation> {
    for fault in [Fault::Pause, Fault::Isolate, |machine| Fault::Crash(machine, Crash::PowerCut)] {
        let mut world = World::new(Setup { machines: 6, ..Setup::default() });
        world.await_groups()?;
        world.hold(Chore::Balance, 1000 * SECOND);
        let mut load = Load::new(&mut world, 8);
        load.offer(&mut world, 4000, SECOND)?;
        world.inject(fault(world.leader_of(FIRST_GROUP).unwrap()))?;
        let report = load.offer(&mut world, 4000, SECOND)?;
        assert!(report.failed == 0 && report.slowest < SECOND / 4, "{report:?}");
        world.check_history()?;
    }
    Ok(())
}
