//! A write that could have been refused is not left in doubt.

use rightlink_wire::FailureKind::{Busy, Forgotten, Unavailable};
use rightlink_wire::Op;

use super::world::*;
use crate::client::{Cause, Error};

/// Returns a client with an open connection to each of three machines.
fn connected_to_all() -> World {
    let mut world = World::warm(3);
    world.moods.fill(Mood::Fails(Unavailable, 1));
    assert!(world.run(get("a")).is_refused());
    world.moods.fill(Mood::Serves(1));
    assert!(world.run(put("a")).is_ok());
    world.pass(10);
    world.sent.clear();
    world
}

#[test]
fn a_write_that_has_failed_is_not_sent_on_to_a_frozen_machine() {
    for kind in [Unavailable, Busy] {
        let mut world = connected_to_all();
        world.moods = vec![Mood::Fails(kind, 1), Mood::Frozen, Mood::Frozen];
        let ended = world.run(put("a"));
        assert!(ended.is_refused() && (kind == Busy || ended.took_ms < 2000), "{:?}", ended.completion);
    }
}

#[test]
fn a_write_is_not_sent_to_a_leader_that_froze_while_the_client_was_idle() {
    let mut world = connected_to_all();
    world.moods = vec![Mood::Frozen, Mood::Frozen, Mood::Fails(Unavailable, 1)];
    world.pass(3000);
    let tags: Vec<_> = (0..10).map(|_| world.submit(put("a"))).collect();
    for tag in tags {
        let ended = world.finish(tag);
        assert!(ended.is_refused() && ended.took_ms < 2500, "{} ms: {:?}", ended.took_ms, ended.completion);
    }
}

#[test]
fn a_burst_of_writes_after_a_rest_costs_one_more_request() {
    let mut world = World::warm(3);
    world.pass(3000);
    let tags: Vec<_> = (0..100).map(|_| world.submit(put("a"))).collect();
    assert!(tags.into_iter().map(|tag| world.finish(tag)).all(|ended| ended.is_ok() && ended.took_ms < 10));
    assert_eq!(world.sent.len(), 101);
}

#[test]
fn no_attempt_begins_that_could_not_be_answered_in_time() {
    for delay_ms in [40, 90, 170, 240] {
        let mut world = World::warm(3);
        world.moods.fill(Mood::Fails(Busy, delay_ms));
        for _ in 0..5 {
            let ended = world.run(put("a"));
            assert!(
                ended.is_refused() && ended.took_ms >= TIMEOUT_MS * 9 / 10,
                "{delay_ms}: {:?}",
                ended.completion
            );
        }
    }
}

#[test]
fn a_forgotten_write_says_so_although_its_first_attempt_is_answered_last() {
    let mut world = connected_to_all();
    world.moods = vec![Mood::Fails(Forgotten, 900), Mood::Serves(5), Mood::Serves(5)];
    let tag = world.submit(put("a"));
    world.pass(1);
    world.moods[0] = Mood::Serves(5);
    // Other requests overtake it, so it seems lost. A `Locate` comes before its second attempt.
    while !world.sent.iter().any(|sent| matches!(sent.request.op, Op::Locate { .. })) {
        assert!(!world.ended.contains_key(&tag));
        world.submit(get("b"));
        world.pass(1);
    }
    world.moods.fill(Mood::Fails(Forgotten, 1));
    let result = world.finish(tag).completion.result;
    assert!(matches!(&result, Err(Error::Unknown(Cause::Failed(it))) if it.kind == Forgotten), "{result:?}");
}
