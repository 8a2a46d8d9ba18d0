//! Whenever `may-reboot` agrees, every group serves without the machine, whatever else is wrong.

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_census::diagnosis::{TIME_TO_SYNC, obstacles_to_reboot};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::AdminRequest;
use rightlink_sim::Violation;
use rightlink_sim::world::{Crash, DiskHealth, Fault, Party, Setup, World};

const SECOND: Duration = Duration::from_secs(1);

fn cut(world: &mut World, from: MachineId, to: MachineId) -> Result<(), Violation> {
    world.inject(Fault::CutOneWay(vec![Party::Machine(from)], vec![Party::Machine(to)]))
}

fn may_reboot(world: &mut World, machine: MachineId) -> Result<bool, Violation> {
    world.machines().into_iter().for_each(|id| world.tell(id, &AdminRequest::TryDisk));
    world.run_for(TIME_TO_SYNC)?;
    Ok(obstacles_to_reboot(&BTreeSet::from([machine]), &world.status(World::run_for)?).is_empty())
}

/// The two that would be left each hear the third, so each takes itself for ready.
#[test]
fn a_cut_link_between_the_others_forbids_a_reboot_in_either_direction() -> Result<(), Violation> {
    let [a, b, c] = [1, 2, 3].map(MachineId);
    for (from, to) in [(b, c), (c, b)] {
        let mut world = World::new(Setup::default());
        world.await_groups()?;
        world.run_for(3 * SECOND)?;
        assert!(may_reboot(&mut world, a)?);
        cut(&mut world, from, to)?;
        world.run_for(3 * SECOND)?;
        assert!(!may_reboot(&mut world, a)?);
    }
    Ok(())
}

#[test]
fn a_reboot_that_is_allowed_stops_no_group() -> Result<(), Violation> {
    let mut answers = Vec::new();
    for seed in 0..40 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut world = World::new(Setup { seed, machines: rng.u32(3..10), ..Setup::default() });
        world.await_groups()?;
        let mut machines = world.machines();
        rng.shuffle(&mut machines);
        let [rebooted, one, other, ..] = machines[..] else { unreachable!("there are three") };
        match seed % 5 {
            0 => world.inject(Fault::Crash(one, Crash::Vanish))?,
            1 => cut(&mut world, one, other)?,
            2 => cut(&mut world, one, rebooted)?,
            3 => world.inject(Fault::Disk(one, DiskHealth::Hung))?,
            _ => world.inject(Fault::Join)?,
        }
        world.run_for(rng.u32(2..6) * SECOND)?;
        answers.push(may_reboot(&mut world, rebooted)?);
        if answers.last() == Some(&true) {
            for fault in [Fault::Crash(rebooted, Crash::PowerCut), Fault::Restart(rebooted)] {
                world.inject(fault)?;
                world.run_for(3 * SECOND)?;
                let census = world.status(World::run_for)?;
                assert!(!census.groups().iter().any(|group| group.is_unavailable()), "seed {seed}");
            }
        }
    }
    assert!(answers.contains(&true) && answers.contains(&false), "{answers:?}");
    Ok(())
}
