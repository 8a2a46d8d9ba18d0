//! Full disks must keep room for an election, however late the leader hears that their logs are running out.

use std::time::Duration;

use rightlink_protocol::admin::Chore;
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Setup, World};
use rightlink_wire::{Op, Outcome, Write};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn reads_work_after_a_restart_though_a_burst_of_deletes_met_the_end_of_the_logs() -> Result<(), Violation> {
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let put = Write::Put { key: "kept".into(), value: "x".into() };
    world.call(client, Op::Write { id: None, write: put }, SECOND)?.result.expect("the put is served");
    for machine in world.machines() {
        world.inject(Fault::Disk(machine, DiskHealth::NearlyFull))?;
    }
    world.run_for(SECOND)?;

    // Two megabytes of deletes reach the leader before any word of the logs does.
    let leader = world.leader_of(FIRST_GROUP).expect("it has served");
    let hasty = world.add_client(ClientKind::Simple(leader));
    world.call(hasty, Op::Get { key: "kept".into() }, SECOND)?.result.expect("the lookup is served");
    let last_logged = |world: &World| {
        let replicas = world.machine(leader).expect("it is up").status().replicas;
        replicas.iter().find(|replica| replica.group == FIRST_GROUP).map(|replica| replica.last_logged)
    };
    let before = last_logged(&world);
    world.inject(Fault::Suspend(leader))?;
    for number in 0..2000 {
        let write = Write::Delete { key: format!("{number:01000}").into() };
        world.submit(hasty, Op::Write { id: None, write }, SECOND);
    }
    world.run_for(Duration::from_millis(5))?;
    world.inject(Fault::Resume(leader))?;
    assert!(world.run_until(SECOND, |world| last_logged(world) > before)?);
    let followers: Vec<_> = world.machines().into_iter().filter(|&machine| machine != leader).collect();
    followers.iter().try_for_each(|&follower| world.inject(Fault::Disk(follower, DiskHealth::LogFull)))?;
    world.run_for(2 * SECOND)?;

    // The old leader has the longer log, so it must win, and then have the follower log all of that.
    world.machines().into_iter().try_for_each(|id| world.inject(Fault::Crash(id, Crash::Kill)))?;
    [leader, followers[0]].into_iter().try_for_each(|id| world.inject(Fault::Restart(id)))?;
    world.await_restart_check(leader)?;
    let read = world.call(client, Op::Get { key: "kept".into() }, 5 * SECOND)?.result;
    assert!(matches!(read, Ok(Outcome::Value(Some(_)))), "{read:?}");
    Ok(())
}

/// The follower stops logging after about 500 KiB. The next leader needs it to take the other 250 from its reserve.
#[test]
fn a_full_follower_that_is_a_little_behind_lets_a_new_leader_serve_reads() -> Result<(), Violation> {
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let leader = world.leader_of(FIRST_GROUP).expect("the groups are led");
    let full = world.machines().into_iter().find(|&machine| machine != leader).expect("there are three");
    world.inject(Fault::Disk(full, DiskHealth::LogFull))?;
    world.run_for(SECOND)?;
    for _ in 0..15 {
        let write = Write::Put { key: "kept".into(), value: vec![7; 50 << 10].into() };
        world.call(client, Op::Write { id: None, write }, SECOND)?.result.expect("two disks have room");
    }
    world.inject(Fault::Crash(leader, Crash::Kill))?;
    world.run_for(3 * SECOND)?;
    world.call(client, Op::Get { key: "kept".into() }, 5 * SECOND)?.result.expect("the lookup is served");
    Ok(())
}

/// A client does not retry after it is told that the disks are full.
#[test]
fn puts_are_served_as_soon_as_the_leader_can_have_heard_that_there_is_room() -> Result<(), Violation> {
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let put = Op::Write { id: None, write: Write::Put { key: "kept".into(), value: "x".into() } };
    for moment in 0..5 {
        world
            .machines()
            .into_iter()
            .try_for_each(|id| world.inject(Fault::Disk(id, DiskHealth::NearlyFull)))?;
        world.run_for(SECOND + Duration::from_millis(7 * moment))?;
        assert!(world.call(client, put.clone(), SECOND)?.result.is_err());
        world.heal();
        world.run_for(Duration::from_millis(5))?;
        world.call(client, put.clone(), SECOND)?.result.expect("there is room");
    }
    Ok(())
}
