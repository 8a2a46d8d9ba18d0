//! What a machine refuses as overload: requests that its queue would outlast, and writes while its log is at its
//! limit. Clients soon give up on an overloaded leader, so it must not say that of a burst which its disk is about to absorb.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::admin::Chore;
use rightlink_protocol::client::{Cause, Error};
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_protocol::{Limits, MODEST_REQUESTS, MachineId, RequestQueue};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Setup, World};
use rightlink_wire::{FailureKind, Op, Outcome, Write};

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
    for is_listed in [true, false] {
        let notes = rightlink_census::diagnosis::notes(&world.status(World::run_for)?);
        assert_eq!(notes.iter().any(|note| note.starts_with("Overload")), is_listed, "{notes:?}");
        world.run_for(30 * SECOND)?;
    }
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

/// A follower that took its leader's whole log after each election would fill its memory all the same.
#[test]
fn a_follower_whose_store_has_hung_takes_nothing_from_a_new_leader_that_can_do_without_it()
-> Result<(), Violation> {
    let (mut world, leader) = cluster_without_a_follower()?;
    world.heal();
    world.await_groups()?;
    let hung = world.machines().into_iter().rfind(|&machine| machine != leader).unwrap();
    world.inject(Fault::Disk(hung, DiskHealth::StoreHung))?;
    send_bursts(&mut world, leader)?;
    let records = |world: &World, machine| -> u64 {
        world.machine(machine).unwrap().status().replicas.iter().map(|replica| replica.records).sum()
    };
    let (before, old_leader) = (records(&world, hung), world.leader_of(FIRST_GROUP).unwrap());
    assert!(before + 50 < records(&world, old_leader), "it has been dropping appends");

    let heir = world.machines().into_iter().find(|machine| ![hung, old_leader].contains(machine)).unwrap();
    world.inject(Fault::CloseLink(heir, old_leader))?;
    world.inject(Fault::CloseLink(hung, old_leader))?;
    world.inject(Fault::Pause(old_leader))?;
    assert!(world.run_until(SECOND, |world| world.leader_of(FIRST_GROUP) == Some(heir))?);
    world.inject(Fault::Resume(old_leader))?;
    world.run_for(2 * SECOND)?;
    assert_eq!(records(&world, hung), before);
    Ok(())
}

#[test]
fn a_write_that_began_on_a_slow_disk_ends_soon_after_the_disk_is_healed() -> Result<(), Violation> {
    let mut world = World::new(Setup { machines: 1, ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Simple(MachineId(1)));
    world.inject(Fault::Disk(MachineId(1), DiskHealth::Slow(100_000)))?;
    let put = Op::Write { id: None, write: Write::Put { key: "k".into(), value: "v".into() } };
    let ticket = world.submit(client, put, SECOND);
    world.run_for(SECOND / 10)?;
    assert!(!world.has_ended(ticket));
    world.heal();
    assert!(world.wait(ticket)?.result.is_ok());
    Ok(())
}

/// Each client is new, so it has no route and asks the machine that it was given.
#[test]
fn a_write_that_the_queue_would_outlast_is_refused_whether_or_not_it_is_forwarded() -> Result<(), Violation> {
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let leader = world.leader_of(FIRST_GROUP).unwrap();
    let follower = world.machines().into_iter().find(|&machine| machine != leader).unwrap();
    let get = || Op::Get { key: "k".into() };
    let put = || Op::Write { id: None, write: Write::Put { key: "k".into(), value: "v".into() } };
    for machine in [follower, leader] {
        let client = world.add_client(ClientKind::Smart(vec![machine]));
        world.tell_queue(leader, RequestQueue { delay: 3 * SECOND, is_full: false });
        let result = world.call(client, put(), 2 * SECOND)?.result;
        let Err(Error::Refused(Cause::Failed(failure))) = result else { panic!("{result:?}") };
        assert_eq!(failure.kind, FailureKind::Overloaded);
        assert_eq!(world.call(client, get(), 5 * SECOND)?.result, Ok(Outcome::Value(None)));
    }
    world.check_history()
}

#[test]
fn a_full_queue_refuses_a_flood_of_forwarded_requests_but_not_the_first_few() -> Result<(), Violation> {
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let leader = world.leader_of(FIRST_GROUP).unwrap();
    let follower = world.machines().into_iter().find(|&machine| machine != leader).unwrap();
    let client = world.add_client(ClientKind::Simple(follower));
    world.tell_queue(leader, RequestQueue { delay: Duration::ZERO, is_full: true });
    let tickets: Vec<_> =
        (0..50).map(|_| world.submit(client, Op::Get { key: "k".into() }, SECOND)).collect();
    let ended = tickets.into_iter().map(|ticket| world.wait(ticket)).collect::<Result<Vec<_>, _>>()?;
    assert_eq!(ended.iter().filter(|ended| ended.result.is_ok()).count(), MODEST_REQUESTS);
    Ok(())
}
