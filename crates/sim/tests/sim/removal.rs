//! A group's majority must be enough at every moment of a member's leaving.

use std::time::Duration;

use rightlink_protocol::MachineId;
use rightlink_sim::Violation;
use rightlink_sim::world::{Crash, Fault, Setup, World};
use rightlink_tree::GroupId;

const PATIENCE: Duration = Duration::from_secs(10);

fn holds(world: &World, machine: MachineId, group: GroupId) -> bool {
    let replicas = world.machine(machine).map(|up| up.status().replicas).unwrap_or_default();
    replicas.iter().any(|replica| replica.group == group)
}

/// Followers hear of a commit late, and may forget it. They would then count the leaver as a voter still.
#[test]
fn the_leader_may_die_at_the_instant_that_a_leaver_drops_its_replica() -> Result<(), Violation> {
    for seed in 0..10 {
        let mut world = World::new(Setup { seed, ..Setup::default() });
        world.await_groups()?;
        let founded = world.roster().groups.iter();
        let seats: Vec<_> =
            founded.flat_map(|(&group, entry)| entry.members.iter().map(move |&m| (group, m))).collect();
        let vacated =
            |world: &World| seats.iter().copied().find(|&(group, member)| !holds(world, member, group));
        world.inject(Fault::Join)?;
        assert!(world.run_until(PATIENCE, |world| vacated(world).is_some())?);

        let (group, _) = vacated(&world).expect("just seen");
        let leader = world.leader_of(group).expect("it has just dismissed a member");
        for machine in world.machines() {
            world.inject(Fault::Crash(machine, Crash::Kill))?;
            if machine != leader {
                world.inject(Fault::Restart(machine))?;
            }
        }
        assert!(world.run_until(PATIENCE, |world| world.leader_of(group).is_some())?, "seed {seed}");
    }
    Ok(())
}
