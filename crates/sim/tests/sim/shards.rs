//! Nodes of several shards. The seeds have their faults.

use std::time::Duration;

use rightlink_protocol::MachineId;
use rightlink_sim::world::{Setup, World};

#[test]
fn shards_that_have_joined_ask_nothing_more_of_the_roster() {
    let mut world = World::new(Setup { shards: 3, shards_join: true, ..Setup::default() });
    let mut logged_after = |seconds| {
        world.run_for(Duration::from_secs(seconds)).unwrap();
        assert_eq!((world.machines().len(), world.roster().electorate().unwrap().machines().len()), (9, 3));
        world.machine(MachineId(1)).unwrap().status().replicas[0].applied
    };
    assert_eq!(logged_after(10), logged_after(3));
}
