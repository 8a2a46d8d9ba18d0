//! What the operations for a range that is down leave to the others.

use rightlink_wire::FailureKind::{self, Busy, Overloaded, Unavailable, Unknown};

use super::world::*;
use crate::client::Stuck;
use crate::client::stuck::MAX_OPERATIONS;

/// Returns a client with so many puts under way, each of which has failed once in this way.
fn after_failures(puts: usize, kind: FailureKind) -> World {
    let mut world = World::warm(3);
    world.dead_key = Some(kind);
    (0..puts).for_each(|_| _ = world.submit(put("dead")));
    world.pass(0);
    world
}

#[test]
fn puts_that_wait_for_a_dead_range_give_up_their_places_and_go_on() {
    for first_answer in [Unknown, Busy] {
        let mut world = after_failures(3000, first_answer);
        world.pass(900);
        assert_eq!(world.router.stuck().operations, 0, "it may be only an election");
        world.pass(200);
        assert_eq!((world.router.stuck().operations, world.router.in_flight()), (3000, 3000));
        world.dead_key = None;
        world.pass(500);
        assert!(world.ended.len() == 3000 && world.ended.values().all(Ended::is_ok));
        assert_eq!(world.router.stuck(), Stuck::default());
    }
}

#[test]
fn those_that_meet_an_overload_keep_them() {
    // These refusals are too far apart for a lasting overload, so the puts go on.
    let mut world = World::warm(3);
    world.moods[0] = Mood::Fails(Overloaded, 800);
    (0..3).for_each(|_| _ = world.submit(put("a")));
    world.pass(2000);
    assert_eq!((world.router.in_flight(), world.router.stuck().operations), (3, 0));
}

#[test]
fn until_it_has_lasted_and_they_are_refused() {
    let mut world = after_failures(3000, Overloaded);
    for _ in 0..2000 {
        world.pass(1);
        assert_eq!(world.router.stuck().operations, 0);
    }
    assert!(world.ended.len() == 3000 && world.ended.values().all(Ended::is_refused));
}

#[test]
fn too_many_end_early_and_those_in_doubt_are_not_called_refused() {
    let mut world = after_failures(MAX_OPERATIONS + 100, Unavailable);
    world.dead_key = Some(Unknown);
    world.pass(10);
    assert!(world.ended.len() == 100 && world.ended.values().all(Ended::is_refused));
    world.ended.clear();

    let tag = world.submit(put("dead"));
    world.pass(0);
    world.dead_key = Some(Unavailable);
    let ended = world.finish(tag);
    assert!(ended.is_unknown() && ended.took_ms < 1000, "{} ms", ended.took_ms);
    assert_eq!(world.router.stuck().operations, MAX_OPERATIONS);
}

#[test]
fn writes_in_doubt_leave_the_retry_budget_to_healthy_ranges() {
    let mut world = after_failures(3000, Unknown);
    world.dead_key = Some(Unavailable);
    for _ in 0..2000 {
        world.submit(get("a"));
        world.pass(1);
    }
    world.moods[0] = Mood::Fails(Busy, 1);
    let tags: Vec<_> = (0..10).map(|_| world.submit(get("a"))).collect();
    world.pass(0);
    world.moods[0] = Mood::Serves(1);
    for tag in tags {
        let ended = world.finish(tag);
        assert!(ended.is_ok() && ended.took_ms <= 4, "{} ms", ended.took_ms);
    }
}

/// Sends puts to as many ranges that stay busy, 400 a second in all. Each range's keys ascend, like a depot's.
fn flood_busy_ranges(world: &mut World, ranges: u64, span_ms: u64) {
    world.dead_key = Some(Busy);
    for _ in 0..span_ms / 5 {
        for turn in 0..2 {
            let number = world.now.as_micros() / 2500 + turn;
            world.submit(put(&format!("{:02}/{number:06}/dead", 2 * (number % ranges))));
        }
        world.pass(5);
    }
}

/// The healthy keys lie beside those of a busy range, and the routes do not tell them apart.
#[test]
fn ranges_that_stay_busy_leave_retries_to_a_healthy_one() {
    for (ranges, healthy_puts, election_ms) in
        [(1, 1, 5), (1, 500, 5), (8, 1, 5), (8, 500, 300), (1, 500, 1500)]
    {
        let mut world = World::warm(3);
        flood_busy_ranges(&mut world, ranges, 200);
        for round in 0..5 {
            world.moods.fill(Mood::Fails(Busy, 1));
            let tags: Vec<_> =
                (0..healthy_puts).map(|n| world.submit(put(&format!("01/{round}/{n}")))).collect();
            flood_busy_ranges(&mut world, ranges, election_ms);
            world.moods.fill(Mood::Serves(1));
            flood_busy_ranges(&mut world, ranges, 1000);
            let served = tags.iter().filter(|tag| world.ended.get(tag).is_some_and(Ended::is_ok)).count();
            assert_eq!(
                served, healthy_puts,
                "beside {ranges} ranges, a second after {election_ms} ms, in round {round}"
            );
        }
    }
}
