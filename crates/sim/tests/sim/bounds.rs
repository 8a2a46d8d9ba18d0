//! Things that are larger than any frame, with the real limits. The simulator fails any run in which an envelope is.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::admin::{AdminReply, AdminRequest, Chore, Counters, Move};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_protocol::{Limits, MachineId, Moment, codec};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Injury, Setup, World};
use rightlink_tree::{Fences, GroupId, Key, Level, MAX_KEY_BYTES, MAX_VALUE_BYTES};
use rightlink_wire::{MAX_PEER_FRAME, Op, SessionId, Stamp, Write, WriteId};

const SECOND: Duration = Duration::from_secs(1);
const OTHER_GROUP: GroupId = GroupId(2);
static VALUE: [u8; MAX_VALUE_BYTES] = [7; MAX_VALUE_BYTES];

/// Returns a cluster of three whose nodes stay where they are put, the leader of its first group, and a follower.
fn cluster(setup: Setup) -> Result<(World, MachineId, MachineId), Violation> {
    let mut world = World::new(setup);
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let leader = world.leader_of(FIRST_GROUP).unwrap();
    let follower = world.machines().into_iter().find(|&machine| machine != leader).unwrap();
    Ok((world, leader, follower))
}

fn put(key: impl Into<Bytes>, value_bytes: usize) -> Op {
    Op::Write {
        id: None,
        write: Write::Put { key: key.into(), value: Bytes::from_static(&VALUE[..value_bytes]) },
    }
}

/// Returns a key of the greatest length. Neighbours differ only at the end, so fences are as long.
fn long_key(number: usize) -> String {
    format!("{number:0MAX_KEY_BYTES$}")
}

/// Sends the operations to `machine`, `burst` at a time. Each must succeed.
fn perform(
    world: &mut World,
    machine: MachineId,
    burst: usize,
    mut ops: impl Iterator<Item = Op>,
) -> Result<(), Violation> {
    let client = world.add_client(ClientKind::Simple(machine));
    loop {
        let tickets: Vec<_> =
            ops.by_ref().take(burst).map(|op| world.submit(client, op, 5 * SECOND)).collect();
        if tickets.is_empty() {
            return Ok(());
        }
        for ticket in tickets {
            let ended = world.wait(ticket)?;
            assert!(ended.result.is_ok(), "{:?}", ended.result);
        }
    }
}

fn count(world: &World, moment: Moment) -> u64 {
    world.coverage().reached.get(&moment).copied().unwrap_or(0)
}

fn move_first_leaf() -> AdminRequest {
    AdminRequest::Move(Move { level: Level::LEAF, key: Key::first(), neighbours: 0, to: OTHER_GROUP })
}

#[test]
fn a_leaf_that_is_larger_than_any_frame_moves() -> Result<(), Violation> {
    // A leaf grows like this when writes are queued behind its split. With these settings it does so every time.
    let settings = Settings { leaf_bytes: u32::MAX, ..Settings::default() };
    let (mut world, leader, _) = cluster(Setup { settings, ..Setup::default() })?;
    let records = MAX_PEER_FRAME / MAX_VALUE_BYTES + 10;
    perform(&mut world, leader, 16, (0..records).map(|n| put(format!("k/{n:05}"), MAX_VALUE_BYTES)))?;

    world.tell(leader, &move_first_leaf());
    world.run_for(2 * SECOND)?;
    assert_eq!(world.node_at(Level::LEAF, b"k")?.map(|node| node.fact.group), Some(OTHER_GROUP));
    assert_eq!(world.read_back(false)?, records);
    world.check_history()
}

#[test]
fn half_a_million_sessions_go_with_a_snapshot_and_with_a_leaf() -> Result<(), Violation> {
    const SESSIONS: usize = 520_000;
    // Handoffs can bring a group more sessions than its leader would take from clients.
    let limits = Limits { session_bytes: 64 << 20, tails_for_absentee: 1, ..Limits::default() };
    let (mut world, leader, follower) = cluster(Setup { limits, ..Setup::default() })?;
    world.inject(Fault::Crash(follower, Crash::Kill))?;
    let mut rng = Rng::with_seed(1);
    let writes = (0..SESSIONS).map(|_| {
        let id = WriteId { session: SessionId(rng.u64(..)), number: 1, stamp: Stamp(1), settled_below: 1 };
        Op::Write { id: Some(id), write: Write::Delete { key: "depot-07/1".into() } }
    });
    perform(&mut world, leader, 1000, writes)?;

    world.heal();
    assert!(world.run_until(10 * SECOND, |world| count(world, Moment::SnapshotInstalled) > 0)?);
    world.await_groups()?;

    let giver = world.leader_of(FIRST_GROUP).unwrap();
    world.tell(giver, &move_first_leaf());
    assert!(world.run_until(2 * SECOND, |world| count(world, Moment::TakenOver) > 0)?);
    assert_eq!(world.machine(giver).unwrap().status().counters.handoff_sessions, SESSIONS as u64);
    perform(&mut world, giver, 1, [Op::Get { key: "depot-07/1".into() }].into_iter())
}

#[test]
fn a_snapshot_names_more_unchanged_runs_than_fit_in_a_frame() -> Result<(), Violation> {
    const LEAVES: usize = 1500;
    let settings = Settings { leaf_records: 1, ..Settings::default() };
    let limits = Limits { tail_bytes: 0, ..Limits::default() };
    let (mut world, leader, follower) = cluster(Setup { settings, limits, ..Setup::default() })?;
    perform(&mut world, leader, 100, (0..LEAVES).map(|n| put(long_key(n), 1)))?;
    world.settle()?;
    world.inject(Fault::Crash(follower, Crash::Kill))?;
    // Each of the leaves between these is a run of its own, with two fences of a kilobyte.
    perform(&mut world, leader, 100, (0..LEAVES).step_by(2).map(|n| put(long_key(n), 2)))?;
    world.run_for(SECOND)?;

    world.heal();
    world.settle()?;
    assert!(count(&world, Moment::SnapshotInstalled) > 0);
    assert_eq!(count(&world, Moment::EnvelopeReassembled), 0, "the runs were sent as one message");
    Ok(())
}

#[test]
fn a_replica_that_is_far_behind_does_not_have_its_peers_read_all_that_it_missed() -> Result<(), Violation> {
    const MISSED: usize = 600;
    let limits = Limits { shortest_scrub_rest: SECOND, ..Limits::default() };
    let (mut world, leader, follower) = cluster(Setup { limits, cache_bytes: 0, ..Setup::default() })?;
    perform(&mut world, leader, 1, [put("k/", 10)].into_iter())?;
    world.run_for(limits.checkpoint_interval + SECOND)?;
    world.inject(Fault::Crash(follower, Crash::Kill))?;
    // The follower takes all of these, some 40 MB, to be within the fences of its one leaf.
    perform(&mut world, leader, 16, (0..MISSED).map(|n| put(format!("k/{n:05}"), MAX_VALUE_BYTES)))?;
    world.run_for(limits.checkpoint_interval + SECOND)?;

    let peers: Vec<_> = world.machines().into_iter().filter(|&machine| machine != follower).collect();
    let most_cached = |world: &World| {
        peers.iter().map(|&peer| world.machine(peer).unwrap().status().cache_bytes).max().unwrap()
    };
    world.inject(Fault::Injure(follower, Injury::DamagePages(1.0)))?;
    world.heal();
    let mut peak = 0;
    let has_caught_up = world.run_until(10 * SECOND, |world| {
        peak = peak.max(most_cached(world));
        count(world, Moment::SnapshotInstalled) > 0
    })?;
    assert!(has_caught_up && peak < 1 << 20, "a peer held {peak} bytes of leaves");
    // The repair had begun, and stopped when its first leaves turned out to be from the follower's future.
    assert!((1..20).contains(&count(&world, Moment::RepairInPieces)), "{:?}", world.coverage().reached);
    world.settle().map(drop)
}

#[test]
fn a_snapshot_goes_on_where_it_was_after_the_replicas_store_has_stalled() -> Result<(), Violation> {
    let (mut world, leader, follower) = cluster(Setup::default())?;
    world.inject(Fault::Crash(follower, Crash::Kill))?;
    // These 40 MB are more than twice what the follower lets wait for its store.
    perform(&mut world, leader, 16, (0..600).map(|n| put(format!("k/{n:05}"), MAX_VALUE_BYTES)))?;
    world.run_for(SECOND)?;

    world.heal();
    for _ in 0..6 {
        world.inject(Fault::Disk(follower, DiskHealth::StoreHung))?;
        world.run_for(5 * SECOND)?;
        world.inject(Fault::Disk(follower, DiskHealth::Sound))?;
        world.run_for(SECOND / 20)?;
    }
    assert!(count(&world, Moment::SnapshotInstalled) > 0);
    world.settle().map(drop)
}

#[test]
fn an_operator_gets_nodes_and_copies_with_long_keys_in_small_pages() -> Result<(), Violation> {
    let settings = Settings { leaf_records: 1, fanout: 16, ..Settings::default() };
    let limits = Limits { frame_bytes: 64 << 10, piece_bytes: 32 << 10, ..Limits::default() };
    let (mut world, leader, _) = cluster(Setup { settings, limits, ..Setup::default() })?;
    perform(&mut world, leader, 10, (0..800).map(|n| put(long_key(n), 1)))?;
    // Copies consist of runs, so only moves make them large.
    for key in (400..800).step_by(10).map(|n| Key::from(long_key(n).as_bytes())) {
        let wish = Move { level: Level::LEAF, key, neighbours: 0, to: OTHER_GROUP };
        world.ask(leader, &AdminRequest::Move(wish))?;
        world.run_for(SECOND / 20)?;
    }
    world.settle()?;

    let (group, parents, keys) = (FIRST_GROUP, Level::LEAF.above(), Fences::all());
    for request in [
        AdminRequest::Nodes { group, level: Level::LEAF, keys: keys.clone() },
        AdminRequest::Nodes { group, level: parents, keys: keys.clone() },
        AdminRequest::Summary { group, level: Level::LEAF, keys: keys.clone() },
        AdminRequest::Copies { level: parents, keys },
    ] {
        let reply = world.ask(leader, &request)?.expect("the machine answers");
        assert!(codec::encoded_len(&reply) < 2 * limits.frame_bytes, "{request:?}");
        assert!(matches!(
            reply,
            AdminReply::Nodes { next: Some(_), .. }
                | AdminReply::Summary { next: Some(_), .. }
                | AdminReply::Copies { next: Some(_), .. }
        ));
    }
    Ok(())
}

/// However many leaves move, a machine relays to one neighbour at each of its twenty ticks a second. For thirty machines
/// that is 1,200 messages in two seconds. A tick more may fall within them, and each machine's five digests a second may
/// each draw a repair: 1,530 in all. One message to each machine for each move would be 2,320.
#[test]
fn relays_are_paid_for_by_the_tick_and_not_by_the_move() -> Result<(), Violation> {
    let settings = Settings { leaf_records: 4, ..Settings::default() };
    let (mut world, leader, _) = cluster(Setup { machines: 30, settings, ..Setup::default() })?;
    let key = |n: usize| format!("{n:04}");
    perform(&mut world, leader, 10, (0..800).map(|n| put(key(n), 1)))?;
    world.settle()?;
    let counted = |world: &World, counter: fn(&Counters) -> u64| -> u64 {
        world
            .machines()
            .into_iter()
            .map(|id| counter(&world.machine(id).expect("it is up").status().counters))
            .sum()
    };
    let before = counted(&world, |counters| counters.relays_sent);
    for n in (0..800).step_by(10) {
        let wish =
            Move { level: Level::LEAF, key: Key::from(key(n).as_bytes()), neighbours: 0, to: OTHER_GROUP };
        world.tell(leader, &AdminRequest::Move(wish));
        world.run_for(SECOND / 40)?;
    }
    let relays = counted(&world, |counters| counters.relays_sent) - before;
    world.check_tree()?;
    let moved = world.nodes().filter(|node| node.fact.group == OTHER_GROUP).count();
    assert!(moved == 80 && (300..=1530).contains(&relays), "{moved} moves, {relays} relays");
    Ok(())
}
