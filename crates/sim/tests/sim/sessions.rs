//! What groups remember of their clients' writes: through moves, revocations and the upgrade, and within a machine's memory.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::admin::{AdminRequest, Chore, Move, Setting};
use rightlink_protocol::client::Error;
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_protocol::{Limits, Moment};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, Fault, Setup, World};
use rightlink_tree::{GroupId, Level};
use rightlink_wire::{Op, Outcome, SessionId, Stamp, Write, WriteId};

const SECOND: Duration = Duration::from_secs(1);

/// Returns a cluster whose nodes stay where they are put, and a client of its machines.
fn cluster(setup: Setup) -> Result<(World, ClientNo), Violation> {
    let mut world = World::new(setup);
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let client = world.add_client(ClientKind::Smart(world.machines()));
    Ok((world, client))
}

fn scan(depot: u32) -> Bytes {
    [&depot.to_be_bytes()[..], &[0; 8]].concat().into()
}

fn first_delete(session: u64, depot: u32) -> Op {
    let id = WriteId { session: SessionId(session), number: 1, stamp: Stamp(1), settled_below: 1 };
    Op::Write { id: Some(id), write: Write::Delete { key: scan(depot) } }
}

fn put(depot: u32) -> Op {
    Op::Write { id: None, write: Write::Put { key: scan(depot), value: "scanned".into() } }
}

fn call(world: &mut World, client: ClientNo, op: Op) -> Result<Outcome, Error> {
    world.call(client, op, 5 * SECOND).expect("no invariant is broken").result
}

fn move_leaf(world: &mut World, depot: u32, to: GroupId) -> Result<(), Violation> {
    let wish = Move { level: Level::LEAF, key: scan(depot)[..].into(), neighbours: 0, to };
    world.tell(world.leader_of(FIRST_GROUP).unwrap(), &AdminRequest::Move(wish));
    world.run_for(SECOND)?;
    assert_eq!(world.node_at(Level::LEAF, &scan(depot))?.map(|node| node.fact.group), Some(to));
    Ok(())
}

#[test]
fn one_client_writes_to_more_depots_than_there_is_room_for_sessions() -> Result<(), Violation> {
    let limits = Limits { session_bytes: 9000, ..Limits::default() };
    let (mut world, client) = cluster(Setup { limits, ..Setup::default() })?;
    for depot in (0..1000).map(|n| 131 * n) {
        assert_eq!(call(&mut world, client, put(depot)), Ok(Outcome::Written));
    }
    world.check_history()
}

#[test]
fn a_revoked_proxy_is_doubted_by_a_leader_that_has_its_word_from_a_handoff_and_a_snapshot()
-> Result<(), Violation> {
    let (limits, home) = (Limits { tail_bytes: 0, ..Limits::default() }, GroupId(2));
    let (mut world, direct) = cluster(Setup { limits, ..Setup::default() })?;
    let proxies = [world.add_proxy(), world.add_proxy(), world.add_proxy()];
    for (session, proxy) in (0..).zip(proxies) {
        let client = world.add_client_of(&[proxy]);
        assert_eq!(call(&mut world, client, first_delete(session, 17)), Ok(Outcome::Written));
    }
    move_leaf(&mut world, 17, home)?;
    for thief in &proxies[..2] {
        let revoke = Setting::Revoke(world.proxy_name(*thief).to_string());
        assert!(world.ask(world.machines()[0], &AdminRequest::Set(revoke))?.is_some());
    }
    world.run_for(SECOND)?;
    let assert_doubts = |world: &mut World| {
        let results = [0, 1, 2].map(|session| call(world, direct, first_delete(session, 17)));
        assert!(matches!(results, [Err(Error::Unknown(_)), Err(Error::Unknown(_)), Ok(_)]), "{results:?}");
        let is_doubted = results.each_ref().map(|result| format!("{result:?}").contains("a revoked proxy"));
        assert_eq!(is_doubted, [true, true, false], "{results:?}");
    };
    assert_doubts(&mut world);

    let heir = world.machines().into_iter().find(|&machine| Some(machine) != world.leader_of(home)).unwrap();
    world.inject(Fault::Crash(heir, Crash::Kill))?;
    assert_eq!(call(&mut world, direct, put(17)), Ok(Outcome::Written));
    world.run_for(SECOND)?;
    for _ in 0..20 {
        world.heal();
        world.settle()?;
        let leader = world.leader_of(home).unwrap();
        world.inject(Fault::Crash(leader, Crash::Kill))?;
        world.run_for(SECOND)?;
        if world.leader_of(home) == Some(heir) {
            break;
        }
    }
    assert!(
        world.leader_of(home) == Some(heir)
            && world.coverage().reached.contains_key(&Moment::SnapshotInstalled)
    );
    assert_doubts(&mut world);
    assert_eq!(
        call(&mut world, direct, Op::Get { key: scan(17) }),
        Ok(Outcome::Value(Some("scanned".into())))
    );
    Ok(())
}

/// The second group's leader has no replica of the first, so only its followers can tell it.
#[test]
fn the_groups_of_a_machine_share_its_room_for_sessions() -> Result<(), Violation> {
    // Any depot may have 728 sessions, whatever the limit. So the last eighth of the room must be more than that.
    const ROOM: usize = 10_000;
    let limits = Limits { session_bytes: 90 * ROOM, ..Limits::default() };
    let settings = Settings { leaf_records: 1, ..Settings::default() };
    let (mut world, client) = cluster(Setup { machines: 5, limits, settings, ..Setup::default() })?;
    for depot in [1, 2] {
        assert_eq!(call(&mut world, client, put(depot)), Ok(Outcome::Written));
    }
    world.settle()?;
    let members = |group| world.roster().members_of(group);
    let is_apart = |&group: &GroupId| {
        members(group).iter().any(|member| members(FIRST_GROUP).contains(member))
            && !members(FIRST_GROUP).contains(&world.leader_of(group).unwrap())
    };
    let second = (2..10).map(GroupId).find(is_apart).unwrap();
    move_leaf(&mut world, 2, second)?;

    let mut sessions = 0..;
    let mut flood = |depot| {
        sessions
            .by_ref()
            .take_while(|&session| call(&mut world, client, first_delete(session, depot)).is_ok())
            .count()
    };
    let taken = [flood(1), flood(2)];
    assert!(taken[0] + taken[1] <= ROOM && taken[1] >= ROOM / 20, "{taken:?}");
    Ok(())
}
