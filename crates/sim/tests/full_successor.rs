//! The roster does not know how full disks are. This is what `docs/operations.md` says comes of that.

use std::time::Duration;

use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_sim::Violation;
use rightlink_sim::world::{Crash, DiskHealth, Fault, Setup, World};

const PATIENCE: Duration = Duration::from_secs(10);

#[test]
fn a_repair_waits_for_a_full_successor_until_that_has_room_or_is_stopped() -> Result<(), Violation> {
    for is_stopped in [false, true] {
        let settings = Settings { repair_after: Duration::from_secs(1), ..Settings::default() };
        let mut world = World::new(Setup { machines: 12, settings, ..Setup::default() });
        world.await_groups()?;
        let dead = world.roster().members_of(FIRST_GROUP)[0];
        let mut others = world.machines();
        others.retain(|machine| !world.roster().members_of(FIRST_GROUP).contains(machine));
        others.iter().try_for_each(|&other| world.inject(Fault::Disk(other, DiskHealth::NearlyFull)))?;
        world.inject(Fault::Crash(dead, Crash::Kill))?;
        assert!(world.run_until(PATIENCE, |world| !world.roster().members_of(FIRST_GROUP).contains(&dead))?);

        let successor = world.roster().groups[&FIRST_GROUP].arriving()[0];
        others.retain(|&other| other != successor);
        others.iter().try_for_each(|&other| world.inject(Fault::Disk(other, DiskHealth::Sound)))?;
        let is_repaired = |world: &World| world.roster().groups[&FIRST_GROUP].reseating.is_none();
        assert!(!world.run_until(PATIENCE, is_repaired)?);

        world.inject(if is_stopped {
            Fault::Crash(successor, Crash::Kill)
        } else {
            Fault::Disk(successor, DiskHealth::Sound)
        })?;
        assert!(world.run_until(PATIENCE, is_repaired)?, "stopped: {is_stopped}");
    }
    Ok(())
}
