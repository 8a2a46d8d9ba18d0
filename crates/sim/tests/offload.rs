//! Reads go to followers while their leader is short of time, and only then.

use std::time::Duration;

use rightlink_protocol::admin::Chore;
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{Setup, World};

const SECOND: Duration = Duration::from_secs(1);

/// Offers a load for a second, with the leader's thread so `busy`. Returns the reads that each machine served, the
/// leader's first.
fn reads_served(busy: f32, rate: u32, load: &mut Load, world: &mut World) -> Result<Vec<u64>, Violation> {
    let leader = world.leader_of(FIRST_GROUP).expect("the group has a leader");
    let mut machines = world.machines();
    machines.sort_by_key(|&id| id != leader);
    let reads = |world: &World| -> Vec<u64> {
        machines.iter().map(|&id| world.machine(id).expect("it is up").status().counters.reads).collect()
    };
    (0..50).for_each(|_| world.tell_busy(leader, busy));
    // Each client hears of the change with its next write.
    load.offer(world, rate, SECOND / 2)?;
    let before = reads(world);
    assert_eq!(load.offer(world, rate, SECOND / 2)?.failed, 0);
    Ok(reads(world).iter().zip(before).map(|(after, before)| after - before).collect())
}

fn check_reads_follow_the_leaders_load(clients: usize, rate: u32) -> Result<(), Violation> {
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let mut load = Load::new(&mut world, clients);

    assert_eq!(reads_served(0.7, rate, &mut load, &mut world)?[1..], [0, 0]);
    let saturated = reads_served(1.0, rate, &mut load, &mut world)?;
    let total: u64 = saturated.iter().sum();
    assert!(saturated[1..].iter().all(|&reads| 5 * reads > total), "{saturated:?}");
    assert_eq!(reads_served(0.3, rate, &mut load, &mut world)?[1..], [0, 0]);
    world.check_history()
}

#[test]
fn scanners_with_connections_of_their_own_read_from_followers_when_asked() -> Result<(), Violation> {
    check_reads_follow_the_leaders_load(20, 2000)
}

#[test]
fn a_pipelined_client_reads_from_followers_only_when_asked() -> Result<(), Violation> {
    check_reads_follow_the_leaders_load(1, 12_000)
}
