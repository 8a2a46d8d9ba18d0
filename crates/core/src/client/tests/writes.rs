//! Ids and stamps, and the line between refused and unknown.

use std::time::Duration;

use fastrand::Rng;
use rightlink_wire::{Failure, FailureKind, Op, SessionId, Stamp, Write, WriteId};

use super::world::*;
use crate::Time;
use crate::client::connections::Peer;
use crate::client::operation::{Attempt, Operation, Purpose};
use crate::client::{Error, Router};

fn locates(world: &World) -> usize {
    world.sent.iter().filter(|sent| matches!(sent.request.op, Op::Locate { .. })).count()
}

#[test]
fn one_locate_fetches_a_stamp_for_all_writes_and_again_after_a_minute() {
    let mut world = World::new(1, 3, 3);
    for round in 1..=2 {
        let tags: Vec<_> = (0..100).map(|_| world.submit(put("a"))).collect();
        assert!(tags.into_iter().all(|tag| world.finish(tag).is_ok()));
        assert_eq!(locates(&world), round);
        world.pass(61_000);
    }
    assert!(write_id(world.sent.last().unwrap()).unwrap().stamp.0 > 61_000);
}

/// Returns a client whose stamp is an hour ahead, since the only machines that are left have been down for so long.
fn after_the_clock_went_back() -> World {
    let mut world = World::new(1, 3, 3);
    world.epoch_ms = 3_600_000;
    assert!(world.run(put("a")).is_ok());
    world.epoch_ms = 0;
    world
}

#[test]
fn a_client_follows_the_clusters_clock_back() {
    let mut world = after_the_clock_went_back();
    assert!(world.run(get("a")).is_ok());
    assert!(world.run(put("a")).is_ok());
}

#[test]
fn a_client_that_only_writes_does_so_after_one_refusal() {
    let mut world = after_the_clock_went_back();
    assert!(world.run(put("a")).is_refused());
    assert!(world.run(put("a")).is_ok());
}

#[test]
fn no_write_is_sent_without_a_stamp() {
    let mut world = World::new(1, 3, 3);
    world.stamps = false;
    assert!(world.run(put("a")).is_refused());
    assert_eq!(locates(&world), world.sent.len());
}

#[test]
fn a_write_does_not_wait_long_for_a_stamp_from_a_dead_range() {
    let mut world = World::new(1, 1, 1);
    world.moods[0] = Mood::Searches;
    world.submit(put("dead"));
    let ended = world.run(put("a"));
    assert!(ended.is_ok() && ended.took_ms < 60);
}

#[test]
fn a_slow_write_holds_back_settled_below() {
    let mut world = World::warm(3);
    world.moods[0] = Mood::Serves(50);
    let slow = world.submit(put("a"));
    world.pass(0);
    world.moods[0] = Mood::Serves(1);
    world.run(put("b"));
    world.run(put("c"));
    world.finish(slow);
    world.run(put("d"));
    let ids: Vec<_> =
        world.sent.iter().filter_map(write_id).map(|id| (id.number, id.settled_below)).collect();
    assert_eq!(ids, [(2, 2), (3, 2), (4, 2), (5, 5)]);
}

/// Bug 772.
#[test]
fn a_write_is_sent_only_once_it_shuts_out_an_abandoned_one_of_its_key() {
    let mut world = World::warm(3);
    world.moods[0] = Mood::Serves(50);
    world.submit(put("another task's"));
    world.pass(1);
    world.submit(Op::Write { id: None, write: Write::Clear { from: "k".into(), to: Some("l".into()) } });
    world.pass(0);
    let router = std::mem::replace(&mut world.router, Router::new(0, &[]));
    world.router = router.abandoning_if(|&(tag, _)| tag == 3);
    world.router.give_up_abandoned(world.now);
    let (same, other) = (world.submit(put("key")), world.submit(put("other")));
    assert!(world.finish(other).is_ok() && world.finish(same).is_ok());
    let ids = Vec::from_iter(world.sent.iter().filter_map(|sent| {
        Some((&sent.request.op.key()?[..], write_id(sent)?.number, write_id(sent)?.settled_below))
    }));
    assert_eq!(ids[1..], [(&b"k"[..], 3, 2), (b"other", 4, 2), (b"key", 5, 4)]);
}

#[test]
fn a_write_whose_answer_was_lost_is_unknown_and_keeps_its_id() {
    let mut world = World::warm(3);
    world.moods.fill(Mood::Fails(FailureKind::Unavailable, 1));
    let tag = world.submit(put("a"));
    world.pass(0);
    world.kill(0);
    let ended = world.finish(tag);
    assert!(ended.is_unknown() && ended.took_ms == TIMEOUT_MS);
    assert!((20..200).contains(&world.sent.len()));
    assert!(world.sent.iter().all(|sent| write_id(sent) == write_id(&world.sent[0])));
}

#[test]
fn with_a_frozen_leader_and_no_majority_reads_are_refused_and_writes_unknown() {
    let mut world = World::warm(3);
    world.moods = vec![Mood::Frozen, Mood::Frozen, Mood::Fails(FailureKind::Unavailable, 1)];
    let (write, read) = (world.submit(put("a")), world.submit(get("a")));
    let (write, read) = (world.finish(write), world.finish(read));
    assert!(read.is_refused() && read.took_ms < 2000);
    assert!(write.is_unknown() && write.took_ms == TIMEOUT_MS);
}

#[test]
fn a_late_answer_to_the_first_attempt_completes_the_write() {
    let mut world = World::warm(3);
    world.moods = vec![Mood::Serves(900), Mood::Fails(FailureKind::Unavailable, 1), Mood::Dead];
    let ended = world.run(put("a"));
    assert!(ended.is_ok() && ended.took_ms == 900);
    // The write went out once. The probes came after 120, 240 and 480 ms.
    assert_eq!((world.sent.len(), locates(&world)), (1 + 3, 3));
}

#[test]
fn only_a_writes_first_attempt_says_that_it_is_the_first() {
    let mut world = World::warm(3);
    world.moods[0] = Mood::Fails(FailureKind::Unknown, 1);
    world.run(put("a"));
    let writes = world.sent.iter().filter(|sent| matches!(sent.request.op, Op::Write { .. }));
    let marks = Vec::from_iter(writes.map(|sent| sent.request.caller.unwrap_or_default().is_first_attempt));
    assert!(marks.len() > 1 && marks[0] && !marks[1..].contains(&true), "{marks:?}");
}

#[test]
fn a_writes_retries_have_one_nonce_and_the_next_write_has_another() {
    let nonces = |world: &mut World| {
        world.sent.clear();
        world.moods.fill(Mood::Fails(FailureKind::Unknown, 1));
        world.run(put("a"));
        let writes = world.sent.iter().filter(|sent| matches!(sent.request.op, Op::Write { .. }));
        Vec::from_iter(writes.map(|sent| u64::from(sent.request.caller.unwrap_or_default().nonce)))
    };
    let mut world = World::warm(3);
    let (first, second) = (nonces(&mut world), nonces(&mut world));
    assert_eq!(first[0], 0, "an attempt that goes straight to its leader needs none");
    assert!(
        first.len() > 2 && first[1] != 0 && first[2..].iter().all(|&nonce| nonce == first[1]),
        "{first:?}"
    );
    assert!(second[1] != 0 && second[1] != first[1]);
}

#[test]
fn final_failures_are_not_retried() {
    for kind in [FailureKind::DiskFull, FailureKind::Invalid, FailureKind::Forgotten] {
        let mut world = World::warm(3);
        world.moods[0] = Mood::Fails(kind, 1);
        let ended = world.run(put("a"));
        assert!(!ended.is_ok() && world.sent.len() == 1);
        assert_eq!(ended.is_unknown(), kind == FailureKind::Forgotten);
    }
}

#[test]
fn an_id_that_came_with_a_write_is_sent_untouched_and_settles_none_of_ours() {
    let mut world = World::warm(3);
    world.moods[0] = Mood::Serves(50);
    let slow = world.submit(put("a"));
    world.pass(0);
    world.moods[0] = Mood::Serves(1);
    let theirs = WriteId { session: SessionId(7), number: 2, stamp: Stamp(1), settled_below: 1 };
    assert!(world.run(Op::Write { id: Some(theirs), write: Write::Delete { key: "b".into() } }).is_ok());
    world.run(put("c"));
    world.finish(slow);
    let ids: Vec<_> = world.sent.iter().filter_map(write_id).collect();
    assert_eq!((ids[0].number, ids[1], ids[2].settled_below), (2, theirs, 2));
}

/// Attempts go unanswered until the first has to be forgotten. Then all that are still remembered are refused.
#[test]
fn an_unanswered_attempt_that_is_forgotten_to_make_room_leaves_the_write_in_doubt() {
    let (now, peer) = (Time::ZERO, Peer(0));
    let mut operation = Operation::new(now, put("a"), Time::NEVER, Purpose::Caller(()));
    let attempt = |request| Attempt {
        group: None,
        names_group: false,
        sent: Time::ZERO,
        request,
        peer,
        awaited_since: now,
        writes: true,
        detour: None,
        led: None,
        seen: Default::default(),
        is_first: false,
        is_charged: false,
    };
    assert!((0..100).any(|request| operation.begin(attempt(request)).is_some()));
    while let Some(request) = operation.open.first().map(|attempt| attempt.request) {
        let attempt = operation.take_attempt(request);
        operation.fail(now, &attempt, Failure::new(FailureKind::Overloaded, ""), &mut Rng::with_seed(0));
    }
    assert!(matches!(operation.verdict(), Error::Unknown(_)));
}

#[test]
fn a_write_that_would_be_answered_too_late_is_refused_unsent() {
    let mut world = World::warm(1);
    world.moods.fill(Mood::Serves(1400));
    for (tag, op) in [(usize::MAX, get("a")), (usize::MAX - 1, put("a"))] {
        world.router.submit(world.now, op, world.now + Duration::from_secs(1), (tag, world.now));
        for _ in 0..2500 {
            world.submit(get("a"));
            world.pass(1);
        }
        assert!(world.finish(tag).is_refused());
    }
    world.pass(1000);
    assert_eq!(world.sent.iter().filter_map(write_id).count(), 0);
}

#[test]
fn a_write_whose_time_runs_out_during_its_only_attempt_is_unknown() {
    let mut world = World::warm(3);
    world.moods[0] = Mood::Serves(50);
    let tag = usize::MAX;
    world.router.submit(world.now, put("a"), world.now + Duration::from_millis(10), (tag, world.now));
    assert!(world.finish(tag).is_unknown());
    assert_eq!(world.sent.len(), 1);
}

#[test]
fn a_write_that_waits_at_a_deposed_leader_is_unknown_although_the_new_leader_refuses_it() {
    let mut world = World::warm(3);
    (world.moods[0], world.leader) = (Mood::Frozen, 2);
    let tag = world.submit(put("a"));
    // The probe is answered, and the write that follows it is not served.
    while locates(&world) == 0 {
        world.pass(1);
    }
    world.moods[1..].fill(Mood::Fails(FailureKind::DiskFull, 1));
    assert!(world.finish(tag).is_unknown());
    assert!(world.sent.iter().any(|sent| sent.to == 2 && write_id(sent).is_some()));
}

#[test]
fn a_new_clients_write_has_a_deadline_even_if_it_comes_with_an_id() {
    let mut world = World::new(1, 3, 3);
    let id = Some(WriteId { session: SessionId(7), number: 1, stamp: Stamp(1), settled_below: 1 });
    assert!(world.run(Op::Write { id, write: Write::Delete { key: "a".into() } }).is_ok());
    let sent = world.sent.iter().find(|sent| write_id(sent) == id).unwrap();
    assert!(sent.request.validity.deadline().is_some());
}
