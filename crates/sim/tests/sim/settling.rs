//! What `World::settle` makes of a tree that changes while it is being read, if one reading outlasts its patience (bug 90).

use std::time::Duration;

use rightlink_protocol::Limits;
use rightlink_protocol::admin::{AdminRequest, Chore, Move};
use rightlink_protocol::roster::Settings;
use rightlink_sim::world::{ClientKind, Fault, Party, Setup, World};
use rightlink_sim::{Broken, Violation};
use rightlink_tree::{Key, Level};
use rightlink_wire::{Op, Write};

const TIMEOUT: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(30);

/// Returns a settled cluster whose leaves are read one at a time, from slow disks.
fn slow_to_read() -> Result<World, Violation> {
    let mut world = World::new(Setup {
        settings: Settings { leaf_records: 2, ..Settings::default() },
        limits: Limits { frame_bytes: 600, checkpoint_bytes: 1000, ..Limits::default() },
        sync_time: Duration::from_millis(40),
        ..Setup::default()
    });
    world.await_groups()?;
    world.hold(Chore::Moves, Duration::from_secs(3600));
    let client = world.add_client(ClientKind::Smart(world.machines()));
    for n in 0..1200 {
        let write = Write::Put { key: format!("{n:04}").into(), value: "v".into() };
        assert!(world.call(client, Op::Write { id: None, write }, TIMEOUT)?.result.is_ok());
    }
    let began = world.now();
    world.settle()?;
    assert!(world.now() - began > PATIENCE, "a reading took only {:?}", world.now() - began);
    Ok(world)
}

/// Returns a cluster in which one leaf will move and be merged once `delay` has passed, and nothing else happens.
fn with_a_move_after(delay: Duration) -> Result<World, Violation> {
    let mut world = slow_to_read()?;
    // An empty leaf that is alone in its group returns to its left neighbour as soon as moves are allowed.
    let leaf = world.node_at(Level::LEAF, b"0002")?.expect("the tree is settled").fact;
    let giver = world.leader_of(leaf.group).expect("the tree is settled");
    let mut groups = world.roster().groups.keys().copied();
    let to = groups.rfind(|&group| world.leader_of(group) != Some(giver)).expect("several machines lead");
    let wish = Move { level: Level::LEAF, key: leaf.fences.low.clone(), neighbours: 0, to };
    world.hold(Chore::Moves, Duration::ZERO);
    world.tell(giver, &AdminRequest::Move(wish));
    world.run_for(Duration::from_secs(2))?;
    world.hold(Chore::Moves, delay);
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let bytes = |key: &Key| key.to_vec().into();
    let write = Write::Clear { from: bytes(&leaf.fences.low), to: leaf.fences.high.key().map(bytes) };
    assert!(world.call(client, Op::Write { id: None, write }, TIMEOUT)?.result.is_ok());
    Ok(world)
}

#[test]
fn a_leaf_that_moves_during_a_long_reading_is_neither_missed_nor_seen_twice() -> Result<(), Violation> {
    for delay in [5, 15, 22] {
        with_a_move_after(Duration::from_secs(delay))?.settle()?;
    }
    Ok(())
}

#[test]
fn a_second_reading_does_not_excuse_a_move_after_the_deadline() -> Result<(), Violation> {
    let verdict = with_a_move_after(PATIENCE + Duration::from_secs(2))?.settle();
    assert_eq!(verdict.map(drop).map_err(|violation| violation.broken), Err(Broken::Progress));
    Ok(())
}

/// The cut stands for any defect that keeps a follower behind for good. It shows only after the first reading has begun.
#[test]
fn a_second_reading_does_not_excuse_a_follower_that_never_catches_up() -> Result<(), Violation> {
    let mut world = with_a_move_after(Duration::from_secs(15))?;
    world.run_for(Duration::from_secs(2))?;
    let [one, other] = [0, 1].map(|n| vec![Party::Machine(world.machines()[n])]);
    world.inject(Fault::Cut(one, other))?;
    assert_eq!(world.settle().map(drop).map_err(|violation| violation.broken), Err(Broken::Progress));
    Ok(())
}
