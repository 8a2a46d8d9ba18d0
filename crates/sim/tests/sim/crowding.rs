//! Many machines on few cores (bug 202). What they do in the background must leave the cores to the requests.

use std::time::Duration;

use rightlink_protocol::Time;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::roster::Settings;
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{Costs, Fault, Setup, World};

const SECOND: Duration = Duration::from_secs(1);
const MACHINES: usize = 48;
const RATE: u32 = 500;

/// The cores are full throughout, so the time shows the work. Machines that are not told of the crowding need 23 s or more.
#[test]
fn a_crowded_cluster_grows_by_half_and_drains_a_tenth_in_good_time_and_fails_no_request()
-> Result<(), Violation> {
    let mut world = World::new(Setup {
        machines: MACHINES as u32,
        settings: Settings { leaf_records: 64, ..Settings::default() },
        costs: Some(Costs::on_cores(3)),
        is_crowded: true,
        ..Setup::default()
    });
    world.await_groups()?;
    let mut load = Load::new(&mut world, 4);
    load.offer(&mut world, RATE, 10 * SECOND)?;
    let deadline: Time = world.now() + 20 * SECOND;
    let mut serve = |world: &mut World| {
        let report = load.offer(world, RATE, SECOND / 3)?;
        assert!(report.failed == 0 && world.now() < deadline, "{report:?} at {:?}", world.now());
        Ok::<_, Violation>(())
    };

    while world.machines().len() < MACHINES * 3 / 2 {
        world.inject(Fault::Join)?;
        serve(&mut world)?;
    }
    let machines = world.machines();
    let leaving = Vec::from_iter(machines.iter().copied().skip(5).step_by(10));
    leaving.iter().for_each(|&machine| world.tell(machines[0], &AdminRequest::Drain(machine)));
    while world.machines().iter().any(|machine| leaving.contains(machine)) {
        serve(&mut world)?;
    }
    world.check_history()
}
