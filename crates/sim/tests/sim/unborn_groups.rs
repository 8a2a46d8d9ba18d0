//! A new group whose founder dies before it has a leader is given up.

use std::time::Duration;

use rightlink_protocol::roster::Stage;
use rightlink_sim::Violation;
use rightlink_sim::world::{Crash, Fault, Setup, World};

const SECOND: Duration = Duration::from_secs(1);

/// Returns how many unborn groups are left 40 s after their founder died.
fn unborn_groups_left(roster_changes_leader: bool) -> Result<usize, Violation> {
    let unborn =
        |world: &World| world.roster().groups.values().filter(|entry| entry.stage == Stage::Unborn).count();
    let mut world = World::new(Setup { machines: 3, ..Setup::default() });
    world.await_groups()?;
    world.inject(Fault::Join)?;
    assert!(world.run_until(10 * SECOND, |world| !world.is_joining())?);
    let newcomer = world.machines().pop().expect("it has joined");
    world.inject(Fault::Crash(newcomer, Crash::Kill))?;
    world.run_for(SECOND)?;
    assert!(unborn(&world) > 0, "every group was born in time");
    for _ in 0..4 {
        world.run_for(8 * SECOND)?;
        let leader = world.leader_of(world.roster().home()).filter(|_| roster_changes_leader);
        leader.into_iter().try_for_each(|leader| world.inject(Fault::Crash(leader, Crash::Kill)))?;
        world.run_for(2 * SECOND)?;
        leader.into_iter().try_for_each(|leader| world.inject(Fault::Restart(leader)))?;
    }
    Ok(unborn(&world))
}

#[test]
fn unborn_groups_are_given_up() {
    assert_eq!(unborn_groups_left(false).unwrap(), 0);
}

/// Each new leader of the roster used to begin the 15 s again (bug 106).
#[test]
fn unborn_groups_are_given_up_although_the_roster_changes_its_leader() {
    assert_eq!(unborn_groups_left(true).unwrap(), 0, "some groups still do not serve");
}
