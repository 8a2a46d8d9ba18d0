//! A race that seeds seldom stage: a put is in the log, not yet applied, when the leader finds its leaf empty.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::Moment;
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Setup, World};
use rightlink_wire::{Op, SessionId, Stamp, Write, WriteId};

const TIMEOUT: Duration = Duration::from_secs(5);

/// Empties some leaves, and puts a key among them after `delay`. Returns whether that overtook a merge.
fn put_into_emptied_leaf(delay: Duration) -> Result<bool, Violation> {
    let settings = Settings { leaf_records: 2, ..Settings::default() };
    let mut world = World::new(Setup { settings, sync_time: Duration::from_millis(20), ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let write = |world: &mut World, write| {
        world.call(client, Op::Write { id: None, write }, TIMEOUT).map(|ended| assert!(ended.result.is_ok()))
    };
    for key in ["a", "b", "c", "d", "e", "f"] {
        write(&mut world, Write::Put { key: key.into(), value: key.into() })?;
    }
    write(&mut world, Write::Clear { from: "c".into(), to: Some("e".into()) })?;
    world.run_for(delay)?;
    // A smart client would first see that the leader is there, and so wake it before the put has come.
    let simple = world.add_client(ClientKind::Simple(world.leader_of(FIRST_GROUP).expect("it has served")));
    let id = Some(WriteId { session: SessionId(7), number: 1, stamp: Stamp(1), settled_below: 1 });
    let put = Op::Write { id, write: Write::Put { key: "cc".into(), value: Bytes::new() } };
    assert!(world.call(simple, put, TIMEOUT)?.result.is_ok());
    world.run_for(Duration::from_secs(1))?;
    assert_eq!(world.read_back(false)?, 5, "a merge swallowed the put after {delay:?}");
    Ok(world.coverage().reached.contains_key(&Moment::MergeOutdated))
}

#[test]
fn a_put_that_overtakes_a_merge_is_kept() {
    let delays = (1900..3200).step_by(10).map(Duration::from_millis);
    let overtaken = delays.filter(|&delay| put_into_emptied_leaf(delay).unwrap()).count();
    assert!(overtaken > 0, "the race was never reached");
}
