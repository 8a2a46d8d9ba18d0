//! A cluster that has lost half of its electors' watermarks cannot restart, and the fork that `status` advises loses nothing.

use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::MachineId;
use rightlink_sim::Violation;
use rightlink_sim::seed::{Mix, Operator, Workload};
use rightlink_sim::world::{Crash, Fault, Injury, Setup, World};

/// The power fails, and two machines of three return without their watermarks (bug 449).
#[test]
fn a_fork_after_half_of_the_electors_are_lost_keeps_every_write() -> Result<(), Violation> {
    for seed in 0..4 {
        let (mut world, mut rng) = (World::new(Setup { seed, ..Setup::default() }), Rng::with_seed(seed));
        world.await_groups()?;
        let (cluster, mut workload) =
            (world.roster().cluster, Workload::new(Mix::draw(&mut rng), &mut world, rng.fork()));
        workload.run_for(Duration::from_secs(1), &mut world)?;
        for machine in world.machines() {
            world.inject(Fault::Crash(machine, Crash::PowerCut))?;
        }
        for machine in [1, 2].map(MachineId) {
            world.inject(Fault::Injure(machine, Injury::LoseWatermark))?;
        }
        world.heal();
        assert!(world.has_lost_electorate());

        Operator::new(&mut world, &mut workload, rng.fork()).restore_service()?;
        assert_ne!(world.roster().cluster, cluster, "it has served without a fork");
        assert!(world.read_back(false)? > 0);
        world.check_history()?;
    }
    Ok(())
}
