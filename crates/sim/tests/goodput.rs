//! What a cluster serves when work takes time, counted in simulated time.

use std::time::Duration;

use rightlink_protocol::admin::Chore;
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{Costs, Fault, Setup, World};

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
