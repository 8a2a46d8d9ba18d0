//! The roster hears late that a disk is full, so a repair may pick a machine that has no room. This is what
//! `docs/operations.md` says comes of that.

use std::time::Duration;

use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_sim::Violation;
use rightlink_sim::world::{Crash, DiskHealth, Fault, Setup, World};

const PATIENCE: Duration = Duration::from_secs(10);

/// What happens to the successor after it was chosen.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sequel {
    StaysFull,
    GetsRoom,
    IsStopped,
}

#[test]
fn a_repair_ends_whatever_becomes_of_a_full_successor() -> Result<(), Violation> {
    for sequel in [Sequel::StaysFull, Sequel::GetsRoom, Sequel::IsStopped] {
        let settings = Settings { repair_after: Duration::from_secs(1), ..Settings::default() };
        let mut world = World::new(Setup { machines: 12, settings, ..Setup::default() });
        world.await_groups()?;
        let dead = world.roster().members_of(FIRST_GROUP)[0];
        let mut others = world.machines();
        others.retain(|machine| !world.roster().members_of(FIRST_GROUP).contains(machine));
        world.inject(Fault::Crash(dead, Crash::Kill))?;
        assert!(world.run_until(PATIENCE, |world| !world.roster().members_of(FIRST_GROUP).contains(&dead))?);

        let successor = world.roster().groups[&FIRST_GROUP].arriving()[0];
        others.iter().try_for_each(|&other| world.inject(Fault::Disk(other, DiskHealth::NearlyFull)))?;
        world.run_for(Duration::from_millis(20))?;
        assert!(world.roster().groups[&FIRST_GROUP].reseating.is_some(), "a full disk takes no copy");
        others.retain(|&other| other != successor);
        others.iter().try_for_each(|&other| world.inject(Fault::Disk(other, DiskHealth::Sound)))?;
        match sequel {
            Sequel::StaysFull => {}
            Sequel::GetsRoom => world.inject(Fault::Disk(successor, DiskHealth::Sound))?,
            Sequel::IsStopped => world.inject(Fault::Crash(successor, Crash::Kill))?,
        }
        let is_repaired = |world: &World| world.roster().groups[&FIRST_GROUP].reseating.is_none();
        assert!(world.run_until(PATIENCE, is_repaired)?, "{sequel:?}");
        let is_member = world.roster().members_of(FIRST_GROUP).contains(&successor);
        assert!(!is_member || sequel == Sequel::GetsRoom, "{sequel:?}");
    }
    Ok(())
}

#[test]
fn a_repair_waits_for_room_if_every_other_machine_is_known_to_be_full() -> Result<(), Violation> {
    let settings = Settings { repair_after: Duration::from_secs(1), ..Settings::default() };
    let mut world = World::new(Setup { machines: 12, settings, ..Setup::default() });
    world.await_groups()?;
    let members = world.roster().members_of(FIRST_GROUP).to_vec();
    let mut others = world.machines();
    others.retain(|machine| !members.contains(machine));
    others.iter().try_for_each(|&other| world.inject(Fault::Disk(other, DiskHealth::NearlyFull)))?;
    world.inject(Fault::Crash(members[0], Crash::Kill))?;
    assert!(!world.run_until(PATIENCE, |world| world.roster().members_of(FIRST_GROUP) != members)?);

    world.inject(Fault::Disk(others[0], DiskHealth::Sound))?;
    let is_repaired = |world: &World| {
        let entry = &world.roster().groups[&FIRST_GROUP];
        entry.members.contains(&others[0]) && entry.reseating.is_none()
    };
    assert!(world.run_until(PATIENCE, is_repaired)?);
    Ok(())
}
