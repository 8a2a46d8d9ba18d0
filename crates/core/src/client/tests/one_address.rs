//! A client that can reach only the address that it was given, as through a forwarded port or a firewall.

use super::world::*;
use crate::client::Router;

const MACHINES: usize = 300;
const GIVEN: usize = MACHINES - 1;

/// Returns a client that has been told of every machine, of which all but one are in this mood for it.
fn confined(others: Mood) -> World {
    let mut world = World::new(1, MACHINES, 1);
    world.moods[..GIVEN].fill(others);
    for leader in 0..GIVEN {
        world.leader = leader;
        assert!(world.run(get("a")).is_ok());
    }
    world
}

#[test]
fn no_call_waits_for_a_machine_that_it_cannot_reach() {
    for others in [Mood::Frozen, Mood::Dead] {
        let mut world = confined(others);
        for leader in 0..20 {
            world.leader = leader;
            for op in [get("a"), put("a")] {
                let ended = world.run(op);
                assert!(ended.is_ok() && ended.took_ms < 5, "it took {} ms", ended.took_ms);
            }
            world.pass(500);
        }
    }
}

#[test]
fn its_one_connection_is_made_again_at_once() {
    for others in [Mood::Frozen, Mood::Dead] {
        let mut world = confined(others);
        world.pass(10_000);
        world.disconnect(GIVEN, Router::handle_closed);
        let ended = world.run(put("a"));
        assert!(ended.is_ok() && ended.took_ms < 50, "it took {} ms", ended.took_ms);

        world.kill(GIVEN);
        let tag = world.submit(put("a"));
        world.pass(2000);
        world.moods[GIVEN] = Mood::Serves(1);
        let ended = world.finish(tag);
        assert!(ended.is_ok() && ended.took_ms < 2600, "it took {} ms", ended.took_ms);
    }
}

#[test]
fn it_goes_to_the_leaders_once_it_can() {
    let mut world = confined(Mood::Frozen);
    world.moods.fill(Mood::Serves(1));
    world.pass(10_000);
    assert!((0..10).all(|_| world.run(get("a")).is_ok()));
    assert_eq!(world.sent.last().unwrap().to, world.leader);
}

#[test]
fn it_still_tries_the_others_if_its_address_is_gone() {
    let mut world = World::new(1, 4, 1);
    world.moods[0] = Mood::Dead;
    assert!((0..3).all(|_| world.run(get("a")).is_ok()));
    world.kill(3);
    world.leader = 1;
    let ended = world.run(put("a"));
    assert!(ended.is_ok() && ended.took_ms < 50, "it took {} ms", ended.took_ms);
}
