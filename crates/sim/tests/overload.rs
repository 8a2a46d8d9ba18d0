//! When a log that has reached its limit counts as overload. Clients soon give up on an overloaded leader, so it
//! must not say that of a burst which its disk is about to absorb.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::admin::Chore;
use rightlink_protocol::client::{Cause, Error};
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_protocol::{Limits, MachineId};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Setup, World};
use rightlink_wire::{FailureKind, Op, Write};

const SECOND: Duration = Duration::from_secs(1);
const BACKLOG_BYTES: usize = 40_000;
/// Two of these are more than the log may have unsynced.
static VALUE: [u8; BACKLOG_BYTES / 3] = [7; BACKLOG_BYTES / 3];

/// Returns a cluster of three in which a follower is dead, so that its leader, also returned, cannot hand over to a
/// healthy majority.
fn cluster_without_a_follower() -> Result<(World, MachineId), Violation> {
    let limits = Limits { backlog_bytes: BACKLOG_BYTES, ..Limits::default() };
    let mut world = World::new(Setup { limits, ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let leader = world.leader_of(FIRST_GROUP).unwrap();
    let follower = world.machines().into_iter().find(|&machine| machine != leader).unwrap();
    world.inject(Fault::Crash(follower, Crash::Kill))?;
    world.run_for(SECOND)?;
    Ok((world, leader))
}

/// Sends a burst of large puts every tenth of a second for three seconds, and returns the errors.
fn send_bursts(world: &mut World, leader: MachineId) -> Result<Vec<Error>, Violation> {
    let client = world.add_client(ClientKind::Smart(vec![leader]));
    let mut tickets = Vec::new();
    for _ in 0..30 {
        for _ in 0..4 {
            let key = format!("k/{:03}", tickets.len()).into();
            let write = Write::Put { key, value: Bytes::from_static(&VALUE) };
            tickets.push(world.submit(client, Op::Write { id: None, write }, 5 * SECOND));
            world.run_for(Duration::from_micros(200))?;
        }
        world.run_for(SECOND / 10)?;
    }
    let results = tickets.into_iter().map(|ticket| Ok(world.wait(ticket)?.result.err()));
    results.filter_map(Result::transpose).collect()
}

#[test]
fn bursts_that_the_disk_absorbs_are_not_refused() -> Result<(), Violation> {
    let (mut world, leader) = cluster_without_a_follower()?;
    let errors = send_bursts(&mut world, leader)?;
    assert!(errors.is_empty(), "{} puts failed, the first with {:?}", errors.len(), errors[0]);
    Ok(())
}

/// The leader hands over as its disk falls behind, so this also demands that its successor can begin to serve.
#[test]
fn a_backlog_that_lasts_is_refused_as_overload() -> Result<(), Violation> {
    let (mut world, leader) = cluster_without_a_follower()?;
    for machine in world.machines() {
        world.inject(Fault::Disk(machine, DiskHealth::StoreHung))?;
    }
    let errors = send_bursts(&mut world, leader)?;
    let is_overload = |error: &&Error| match error {
        Error::Refused(Cause::Failed(failure)) => failure.kind == FailureKind::Overloaded,
        _ => false,
    };
    assert!(errors.iter().filter(is_overload).count() >= 100, "{errors:?}");
    Ok(())
}

/// If it dropped appends in every burst, a group whose bursts always came first could keep another from ever committing.
#[test]
fn a_follower_takes_appends_while_it_syncs_a_burst() -> Result<(), Violation> {
    let (mut world, leader) = cluster_without_a_follower()?;
    let is_follower = |&machine: &MachineId| machine != leader && world.machine(machine).is_some();
    let follower = world.machines().into_iter().find(is_follower).unwrap();
    let client = world.add_client(ClientKind::Simple(leader));
    let put = |key: &'static str| Op::Write {
        id: None,
        write: Write::Put { key: key.into(), value: Bytes::from_static(&VALUE) },
    };
    assert!(world.call(client, put("first"), SECOND)?.result.is_ok());
    let last_logged = |world: &World, machine| {
        let replicas = world.machine(machine).unwrap().status().replicas;
        replicas.iter().find(|replica| replica.group == FIRST_GROUP).unwrap().last_logged.index.0
    };
    let before = last_logged(&world, leader);

    world.inject(Fault::Disk(follower, DiskHealth::Slow(60)))?;
    for key in ["a", "b", "c", "d"] {
        world.submit(client, put(key), SECOND);
        world.run_for(Duration::from_millis(5))?;
    }
    assert!(last_logged(&world, leader) >= before + 4);
    assert_eq!(last_logged(&world, follower), last_logged(&world, leader));
    Ok(())
}
