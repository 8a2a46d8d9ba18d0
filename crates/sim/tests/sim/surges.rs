//! How quickly placement meets a sudden load.

use std::time::Duration;

use rightlink_protocol::roster::Settings;
use rightlink_protocol::{Limits, Moment};
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{Costs, Setup, World};

const SECOND: Duration = Duration::from_secs(1);

/// Expected to fail. It passes with the planner of `journal/one-planner.md`.
#[test]
#[should_panic(expected = "the step was not met")]
fn an_unannounced_tenfold_step_fails_nothing_and_is_settled_in_three_seconds() {
    step().unwrap();
}

/// A leader serves about 5,500 requests a second, and the busiest depot comes to have 3,900.
fn step() -> Result<(), Violation> {
    let limits = Limits { batch_rate: 1000.0, ..Limits::default() };
    let settings = Settings { leaf_records: 64, ..Settings::default() };
    let costs = Some(Costs::on_cores(24));
    let mut world = World::new(Setup { machines: 24, settings, limits, costs, ..Setup::default() });
    world.await_groups()?;
    let offers = |world: &World| world.coverage().reached.get(&Moment::SpotOffered).copied();
    let mut load = Load::of_depots(&mut world, 8, 100);
    load.offer(&mut world, 2000, 20 * SECOND)?;
    let step = load.offer(&mut world, 20_000, 3 * SECOND)?;
    let offers_before = offers(&world);
    let after = load.offer(&mut world, 20_000, 3 * SECOND)?;
    world.check_history()?;
    let is_settled = offers(&world) == offers_before && after.elections == 0 && after.p99 < SECOND / 10;
    assert!(step.failed + after.failed == 0 && is_settled, "the step was not met: {step:?}, then {after:?}");
    Ok(())
}
