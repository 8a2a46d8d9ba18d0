//! One client among thousands that dial at once.

use super::world::*;
use crate::client::Router;

/// Returns a client that had two connections to three machines, and has just lost both.
fn disconnected() -> World {
    let mut world = World::new(1, 3, 1);
    assert!(world.run(put("a")).is_ok() && world.run(put("a")).is_ok());
    (0..3).for_each(|machine| world.kill(machine));
    (world.moods, world.dials) = (vec![Mood::Serves(1); 3], 0);
    world
}

/// Writes at a scanner's rate for five seconds, and returns the longest that a write took.
fn scan_parcels(world: &mut World) -> u64 {
    let mut tags = Vec::new();
    for _ in 0..55 {
        tags.push(world.submit(put("a")));
        world.pass(90);
    }
    let ended: Vec<_> = tags.into_iter().map(|tag| world.finish(tag)).collect();
    let failed = ended.iter().filter(|ended| !ended.is_ok()).count();
    assert_eq!(failed, 0, "after {} dials", world.dials);
    ended.iter().map(|ended| ended.took_ms).max().unwrap()
}

#[test]
fn a_queued_dial_is_the_only_one() {
    for mut world in [disconnected(), World::new(1, 3, 3)] {
        world.handshake_queues = (0..3).map(|machine| (machine, 1500)).collect();
        let ended = world.run(get("a"));
        assert!(ended.is_ok() && ended.took_ms < 1510);
        assert_eq!(world.dials, 1);
        assert!(scan_parcels(&mut world) < 10 && world.dials <= 2);
    }
}

#[test]
fn a_client_that_has_waited_for_one_connection_lets_others_have_theirs_before_it_makes_a_second() {
    let mut world = World::new(1, 3, 1);
    world.handshake_queues = (0..3).map(|machine| (machine, 1000)).collect();
    assert!(world.run(get("a")).is_ok());
    let mut dials_after = |ms| {
        world.pass(ms);
        assert!(world.run(get("a")).is_ok());
        world.dials
    };
    assert_eq!([900, 1200].map(&mut dials_after), [1, 2]);
}

#[test]
fn a_queued_dial_outlives_one_that_hangs() {
    let mut world = disconnected();
    world.handshake_queues = (0..3).map(|machine| (machine, 3000)).collect();
    assert!(scan_parcels(&mut world) < 3010);
    assert_eq!(world.dials, 2);
}

#[test]
fn a_machine_that_freezes_after_queueing_a_dial_fails_no_request() {
    let mut world = disconnected();
    world.handshake_queues.insert(0, 60_000);
    assert!(scan_parcels(&mut world) < 2010);
}

#[test]
fn an_evicted_connection_is_not_made_again_for_a_rare_request() {
    let mut world = World::new(1, 3, 1);
    assert!(world.run(get("a")).is_ok() && world.run(get("a")).is_ok());
    world.disconnect(2, Router::handle_evicted);
    world.dials = 0;
    for leader in [1, 1, 2, 2] {
        world.leader = leader;
        world.pass(1000);
        assert!(world.run(get("a")).is_ok());
    }
    assert_eq!(world.dials, 1);
}
