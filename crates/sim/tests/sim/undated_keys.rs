//! Retention drops a leaf without reading it, unless the leaf is marked as holding a key that has no date.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::Moment;
use rightlink_protocol::admin::{AdminRequest, Chore, Move};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Setup, World};
use rightlink_tree::{GroupId, Key, Level};
use rightlink_wire::{Op, Outcome, Write};

const SECOND: Duration = Duration::from_secs(1);

/// A key of depot 7. Without a parcel it is too short to have a date, although it sorts among the dated keys.
fn key(micros: u64, parcel: &[u8]) -> Bytes {
    [&7_u32.to_be_bytes()[..], &micros.to_be_bytes(), parcel].concat().into()
}

#[test]
fn a_key_without_a_date_outlives_its_neighbours_after_its_leaf_has_moved() -> Result<(), Violation> {
    let settings = Settings { leaf_records: 4, ..Settings::default() };
    let mut world = World::new(Setup { settings, ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let scanned = World::time_of_day(world.now()).earlier_by(3600 * SECOND).0;
    let undated = key(scanned + 10, b"");
    for key in (0..20).map(|n| key(scanned + n, b"parcel")).chain([undated.clone()]) {
        let put = Op::Write { id: None, write: Write::Put { key, value: "kept".into() } };
        world.call(client, put, SECOND)?.result.expect("the put is served");
    }

    let to = GroupId(2);
    let wish = Move { level: Level::LEAF, key: Key::first(), neighbours: 100, to };
    world.tell(world.leader_of(FIRST_GROUP).unwrap(), &AdminRequest::Move(wish));
    world.run_for(SECOND)?;
    assert_eq!(world.node_at(Level::LEAF, &undated)?.unwrap().fact.group, to);

    let retention = world.retention(60 * SECOND, "7");
    world.ask(world.leader_of(world.roster().home()).unwrap(), &retention)?.expect("the roster takes it");
    world.run_for(30 * SECOND)?;
    assert!(world.coverage().reached.contains_key(&Moment::LeavesExpired));
    let mut get = |key| world.call(client, Op::Get { key }, SECOND).map(|ended| ended.result.unwrap());
    assert_eq!(get(key(scanned + 10, b"parcel"))?, Outcome::Value(None));
    assert_eq!(get(undated)?, Outcome::Value(Some("kept".into())));
    Ok(())
}
