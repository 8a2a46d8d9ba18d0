//! Reads go to followers while their leader is short of time or meets a burst, and only then.

use std::time::Duration;

use rightlink_protocol::admin::Chore;
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{ClientKind, Setup, World};
use rightlink_wire::Op;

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

/// The leader would need a second to ask, and a burst can put it a tenth of a second behind before then.
#[test]
fn a_burst_of_reads_is_shared_with_followers_before_the_leader_asks() -> Result<(), Violation> {
    const BURST: u64 = 2000;
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let get = || Op::Get { key: "key".into() };
    // The first lookup finds the leader, and the second connects to it.
    world.call(client, get(), SECOND)?;
    world.call(client, get(), SECOND)?;
    for _ in 0..BURST {
        world.submit(client, get(), 5 * SECOND);
    }
    world.run_for(SECOND)?;
    for machine in world.machines() {
        let reads = world.machine(machine).expect("it is up").status().counters.reads;
        assert!(10 * reads > BURST, "machine {machine} served {reads}");
    }
    world.check_history()
}
