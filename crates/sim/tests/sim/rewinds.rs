//! A rewind does not fill the disks that keep the history which it reads.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Setup, World};
use rightlink_tree::Fences;
use rightlink_wire::{AtSnapshot, Difference, Op, Outcome, Scan, SnapshotWish, Snapshots, Write};

const SECOND: Duration = Duration::from_secs(1);
const RECORDS: u32 = 600;
const SMALL: u64 = 4 << 20;
const LARGE: u64 = 64 << 20;

/// Bug 749. The records take three fifths of a small disk, and the world fails if one is given more than its size.
#[test]
fn differences_are_refused_before_the_leader_or_a_follower_is_full() -> Result<(), Violation> {
    let mut has_led = Vec::new();
    for disk_bytes in [&[SMALL, LARGE, LARGE], &[LARGE, SMALL, LARGE], &[LARGE, LARGE, SMALL], &[LARGE; 3]] {
        let mut world = World::new(Setup { disk_bytes, ..Setup::default() });
        world.await_groups()?;
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let call = |world: &mut World, op| world.call(client, op, 30 * SECOND).map(|ended| ended.result);
        let put = |key, value| Op::Write { id: None, write: Write::Put { key, value } };
        let mut rng = fastrand::Rng::with_seed(0);
        for number in 0..RECORDS {
            let value = Bytes::from_iter(std::iter::repeat_with(|| rng.u8(..)).take(4000));
            call(&mut world, put(format!("key-{number:04}").into(), value))?.expect("it is served");
            world.run_for(SECOND / 10)?;
        }
        let opening = Snapshots::of(&Fences::all(), SnapshotWish::Open(3600 * SECOND));
        let Ok(Outcome::Snapshots(opened)) = call(&mut world, Op::Snapshots(Box::new(opening)))? else {
            panic!("no snapshot was opened")
        };
        let clear = Write::Clear { from: "key-".into(), to: Some("key.".into()) };
        call(&mut world, Op::Write { id: None, write: clear })?.expect("it is served");
        let read = |number: u32, wants_differences| {
            let keys = Fences::new(format!("key-{number:04}").as_bytes(), None);
            let op = Op::Scan(Scan { max_rows: 1, ..Scan::of(&keys) });
            Op::AtSnapshot(Box::new(AtSnapshot { snapshot: opened[0].snapshot.id, op, wants_differences }))
        };

        let mut back = 0;
        while back < RECORDS {
            let page = match call(&mut world, read(back, true))? {
                Ok(Outcome::Page(page)) => page,
                refusal => {
                    assert!(format!("{refusal:?}").contains("nearly out of disk"), "{refusal:?}");
                    break;
                }
            };
            let (key, packed) = page.rows.iter().next().expect("the key was deleted");
            let value = Difference::unpack(packed).and_then(|it| it.then).expect("it had a record");
            call(&mut world, put(key.to_vec().into(), value.to_vec().into()))?.expect("it is served");
            world.run_for(SECOND / 10)?;
            back += 1;
        }
        assert!(back > 0 && (back < RECORDS) == disk_bytes.contains(&SMALL), "{back} of {disk_bytes:?}");
        let last = call(&mut world, read(RECORDS - 1, false))?;
        assert!(matches!(last, Ok(Outcome::Page(page)) if page.rows.len() == 1));
        let leader = world.leader_of(FIRST_GROUP).expect("the group serves");
        has_led.extend((back < RECORDS).then(|| world.disk_bytes(leader) == Some(SMALL)));
    }
    assert!(has_led.contains(&false), "no follower had the small disk");
    Ok(())
}
