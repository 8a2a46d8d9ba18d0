//! A group with more sessions than fit in one frame, as when a program draws a new one for every write.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::admin::{AdminRequest, Chore, Move};
use rightlink_protocol::roster::{FIRST_GROUP, ROSTER_GROUP};
use rightlink_protocol::{Limits, Moment};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Setup, World};
use rightlink_tree::{Key, Level};
use rightlink_wire::{Op, SessionId, Stamp, Write, WriteId};

const SECOND: Duration = Duration::from_secs(1);
const SESSIONS: usize = 520_000;
const BURST: usize = 1000;
const KEY: Bytes = Bytes::from_static(b"depot-07/1");

#[test]
fn a_leaf_with_too_many_sessions_to_move_serves_on_and_moves_once_they_are_forgotten() -> Result<(), Violation>
{
    let limits = Limits { session_life: 8 * SECOND, ..Limits::default() };
    let mut world = World::new(Setup { limits, ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let (leader, mut rng) = (world.leader_of(FIRST_GROUP).unwrap(), Rng::with_seed(1));
    let client = world.add_client(ClientKind::Simple(leader));
    for _ in 0..SESSIONS / BURST {
        let mut write = || {
            let id =
                WriteId { session: SessionId(rng.u64(..)), number: 1, stamp: Stamp(1), settled_below: 1 };
            world.submit(client, Op::Write { id: Some(id), write: Write::Delete { key: KEY } }, SECOND)
        };
        for ticket in [(); BURST].map(|()| write()) {
            let ended = world.wait(ticket)?;
            assert!(ended.result.is_ok(), "{ended:?}");
        }
    }

    let to =
        *world.roster().groups.keys().find(|&&group| group != FIRST_GROUP && group != ROSTER_GROUP).unwrap();
    let wish = AdminRequest::Move(Move { level: Level::LEAF, key: Key::first(), neighbours: 0, to });
    for is_forgotten in [false, true] {
        let has_reached = |world: &World, moment| world.coverage().reached.contains_key(&moment);
        if is_forgotten {
            assert!(world.run_until(10 * SECOND, |world| has_reached(world, Moment::SessionsForgotten))?);
        }
        world.tell(leader, &wish);
        world.run_for(SECOND / 2)?;
        assert!(has_reached(&world, Moment::OfferAccepted));
        let ended = world.call(client, Op::Get { key: KEY }, 2 * SECOND)?;
        assert!(ended.result.is_ok(), "{ended:?}");
        assert_eq!(has_reached(&world, Moment::TakenOver), is_forgotten);
    }
    Ok(())
}
