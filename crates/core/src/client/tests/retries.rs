//! How often, where and for how long an operation is tried.

use std::collections::BTreeSet;

use rightlink_wire::FailureKind::{Busy, Overloaded, Unavailable, Unknown};

use super::world::*;

#[test]
fn busy_is_retried_round_the_machines_until_the_deadline() {
    let mut world = World::warm(3);
    world.moods.fill(Mood::Fails(Busy, 1));
    let tag = world.submit(put("a"));
    world.pass(TIMEOUT_MS - 100);
    assert!(world.ended.is_empty() && world.sent.len() < 130);
    assert!(world.sent.windows(2).all(|pair| pair[0].to != pair[1].to && pair[1].at_ms - pair[0].at_ms < 90));
    world.moods.fill(Mood::Serves(1));
    assert!(world.finish(tag).is_ok());
}

#[test]
fn overload_gets_few_retries_far_apart() {
    let mut world = World::warm(3);
    world.moods[0] = Mood::Fails(Overloaded, 1);
    assert!(world.run(put("a")).is_refused());
    assert_eq!(world.sent.len(), 3);
    assert!(world.sent.windows(2).all(|pair| pair[1].at_ms - pair[0].at_ms >= 50));
}

#[test]
fn a_hiccup_fails_nothing_and_a_lasting_overload_is_refused_at_once() {
    let mut world = World::warm(3);
    world.moods[0] = Mood::Fails(Overloaded, 1);
    let burst: Vec<_> = (0..2000).map(|_| world.submit(get("a"))).collect();
    world.pass(10);
    world.moods[0] = Mood::Serves(1);
    assert!(burst.into_iter().all(|tag| world.finish(tag).is_ok()));

    world.moods[0] = Mood::Fails(Overloaded, 1);
    for _ in 0..150 {
        world.submit(get("a"));
        world.pass(10);
    }
    let ended = world.run(get("a"));
    assert!(ended.is_refused() && ended.took_ms < 10);
}

#[test]
fn one_machine_that_is_cut_off_cannot_refuse_a_range() {
    for delay in [1, 1200] {
        let mut world = World::warm(3);
        world.moods[0] = Mood::Fails(Unavailable, delay);
        assert!(world.run(put("a")).is_ok());
    }
}

#[test]
fn three_machines_can() {
    let mut world = World::warm(9);
    world.moods.fill(Mood::Fails(Unavailable, 1));
    let ended = world.run(put("a"));
    assert!(ended.is_refused() && ended.took_ms < 10 && world.sent.len() == 3);
    assert_eq!(world.sent.iter().map(|sent| sent.to).collect::<BTreeSet<_>>().len(), 3);
}

#[test]
fn but_not_if_they_say_that_they_may_be_cut_off() {
    let mut world = World::warm(9);
    world.moods[..8].fill(Mood::CutOff);
    assert!(world.run(put("a")).is_ok());
}

/// The leader is busy the first time that it is asked, and serves the second time.
fn look_up_at_a_starved_leader(world: &mut World, busy_after_ms: u64, serves_after_ms: u64) -> Ended {
    world.moods[0] = Mood::Fails(Busy, busy_after_ms);
    let tag = world.submit(get("a"));
    world.pass(0);
    world.moods[0] = Mood::Serves(serves_after_ms);
    world.finish(tag)
}

#[test]
fn nor_while_a_machine_that_is_not_cut_off_is_merely_slow() {
    for machines in [3, 30] {
        let mut world = World::warm(machines);
        world.moods.fill(Mood::CutOff);
        assert!(look_up_at_a_starved_leader(&mut world, 1200, 1000).is_ok(), "with {machines} machines");
    }
}

#[test]
fn an_opinion_that_comes_late_leaves_the_others_time_to_contradict_it() {
    let mut world = World::warm(3);
    world.moods[1..].copy_from_slice(&[Mood::Fails(Unavailable, 1), Mood::Dead]);
    assert!(look_up_at_a_starved_leader(&mut world, 1400, 500).is_ok());
}

#[test]
fn a_machine_that_may_be_cut_off_is_believed_once_the_others_have_had_their_time_and_said_nothing() {
    for mut world in [World::warm(3), World::new(1, 3, 3)] {
        world.moods = vec![Mood::Frozen, Mood::Frozen, Mood::CutOff];
        let ended = world.run(get("a"));
        assert!(ended.is_refused() && (1800..2000).contains(&ended.took_ms), "{} ms", ended.took_ms);
    }
}

#[test]
fn unless_all_say_so() {
    for machines in [3, 300] {
        let mut world = World::warm(machines);
        world.moods.fill(Mood::CutOff);
        let ended = world.run(put("a"));
        assert!(ended.is_refused() && ended.took_ms < 2000 && world.sent.len() <= 15);
    }
}

#[test]
fn a_lone_survivor_can() {
    let mut world = World::warm(3);
    world.kill(0);
    world.kill(1);
    world.moods[2] = Mood::Fails(Unavailable, 1200);
    let ended = world.run(put("a"));
    assert!(ended.is_refused() && ended.took_ms < 2000);
}

#[test]
fn a_dead_range_is_refused_within_two_seconds_even_if_every_search_is_slow() {
    for (op, other_traffic) in
        [(put("dead"), false), (put("dead"), true), (get("dead"), false), (get("dead"), true)]
    {
        let mut world = World::warm(9);
        world.moods.fill(Mood::Searches);
        let tag = world.submit(op);
        while other_traffic && !world.ended.contains_key(&tag) {
            assert!(world.run(get("a")).took_ms <= 2);
        }
        let ended = world.finish(tag);
        assert!(ended.is_refused() && ended.took_ms < 2000, "{} ms", ended.took_ms);
    }
}

#[test]
fn a_lost_request_on_an_answering_connection_is_sent_again_later() {
    let mut world = World::warm(3);
    world.moods[0] = Mood::Frozen;
    let tag = world.submit(put("a"));
    world.pass(0);
    world.moods[0] = Mood::Serves(1);
    while !world.ended.contains_key(&tag) {
        assert_eq!(world.run(get("b")).completion.hops, 1);
    }
    let ended = world.finish(tag);
    assert!(ended.is_ok() && (600..610).contains(&ended.took_ms));
    assert_eq!(world.sent.iter().filter_map(write_id).count(), 2);
}

/// A copy that went to a machine which has frozen would leave the write in doubt.
#[test]
fn a_write_that_seems_lost_but_waits_for_a_dead_range_is_still_refused_cleanly() {
    let mut world = World::warm(3);
    world.moods[0] = Mood::Fails(Unavailable, 1);
    assert!(world.run(get("connect to the others")).is_ok());
    world.moods = vec![Mood::Searches, Mood::Frozen, Mood::Frozen];
    let tag = world.submit(put("dead"));
    while !world.ended.contains_key(&tag) {
        assert!(world.run(get("a")).is_ok());
    }
    let ended = world.finish(tag);
    assert!(ended.is_refused() && ended.took_ms < 2000, "{} ms", ended.took_ms);
}

/// As when every write waits for a slow disk, while reads are answered.
#[test]
fn requests_that_are_late_together_are_not_taken_for_lost() {
    let mut world = World::warm(3);
    for _ in 0..200 {
        for (op, delay) in [(put("a"), 1000), (get("b"), 1)] {
            world.moods[0] = Mood::Serves(delay);
            world.submit(op);
            world.pass(5);
        }
    }
    world.pass(1000);
    assert!(world.ended.len() == 400 && world.ended.values().all(Ended::is_ok));
    assert_eq!(world.sent.iter().filter_map(write_id).count(), 200);
}

#[test]
fn a_scanner_stops_asking_twice_once_it_knows_that_the_cluster_is_slow() {
    let mut world = World::warm(3);
    world.moods.fill(Mood::Serves(800));
    assert!((0..20).all(|_| world.run(put("a")).is_ok()));
    assert_eq!(world.sent.len(), 20 + 2);
}

#[test]
fn a_deep_pipeline_on_a_slow_cluster_makes_no_retry_storm() {
    let mut world = World::warm(3);
    // Latency climbs to a second while answers keep coming, as it does when a queue builds.
    for ms in 1..=3000 {
        world.moods.fill(Mood::Serves(ms.min(1000)));
        (0..50).for_each(|_| _ = world.submit(put("a")));
        world.pass(1);
    }
    world.pass(1000);
    assert!(world.ended.len() == 150_000 && world.ended.values().all(Ended::is_ok));
    assert!(world.sent.len() <= 150_000 * 111 / 100, "{} requests", world.sent.len());
}

/// As when every lookup has to read a cold page.
#[test]
fn nor_does_one_of_reads_that_become_slow_all_at_once() {
    let mut world = World::warm(3);
    for ms in 1..=6000 {
        world.moods.fill(Mood::Serves(if ms < 500 { 1 } else { 700 }));
        (0..10).for_each(|_| _ = world.submit(get("a")));
        world.pass(1);
    }
    world.pass(1000);
    assert!(world.ended.len() == 60_000 && world.ended.values().all(Ended::is_ok));
    assert!(world.sent.len() <= 60_000 * 111 / 100, "{} requests", world.sent.len());
}

#[test]
fn a_flood_for_a_dead_range_leaves_retries_for_a_healthy_one() {
    for busy_ms in [2, 30, 200] {
        let mut world = World::warm(9);
        let mut healthy = None;
        for ms in 0..9000 {
            let is_busy = (3000..3000 + busy_ms).contains(&ms);
            world.moods.fill(if is_busy { Mood::Fails(Busy, 1) } else { Mood::Searches });
            world.submit(get("dead"));
            if ms == 3000 {
                healthy = Some(world.submit(put("a")));
            }
            world.pass(1);
        }
        let ended = world.finish(healthy.unwrap());
        assert!(ended.is_ok(), "it failed after {busy_ms} ms of being busy");
    }
}

/// The healthy range has an election, which empties the retry budget, while another range keeps refusing.
#[test]
fn an_overloaded_range_does_not_slow_down_the_retries_for_a_healthy_one() {
    let mut world = World::warm(3);
    world.dead_key = Some(Overloaded);
    let mut healthy = Vec::new();
    for ms in (0..8000).step_by(10) {
        world.moods.fill(if (2000..2300).contains(&ms) { Mood::Fails(Busy, 1) } else { Mood::Serves(50) });
        world.submit(get("dead"));
        if ms == 2000 {
            healthy = (0..10_000).map(|n| world.submit(put(&format!("a{n}")))).collect();
        }
        world.pass(10);
    }
    let ended: Vec<_> = healthy.into_iter().map(|tag| world.finish(tag)).collect();
    let failed = ended.iter().filter(|ended| !ended.is_ok()).count();
    let slowest_ms = ended.iter().map(|ended| ended.took_ms).max().unwrap();
    assert!(failed == 0 && slowest_ms < 1500, "{failed} failed, and the slowest took {slowest_ms} ms");
}

#[test]
fn a_patient_write_in_doubt_outlasts_an_overload_under_one_id_but_not_an_outage() {
    for (kind, lasts_ms, ends_by_ms) in
        [(Overloaded, 20_000, 22_000), (Overloaded, 70_000, 60_010), (Unavailable, 20_000, 5010)]
    {
        let mut world = World::warm(3);
        world.moods.fill(Mood::Fails(Unknown, 1));
        let write = world.submit_patient(put("a"));
        world.pass(10);
        world.moods.fill(Mood::Fails(kind, 1));
        world.pass(lasts_ms);
        world.moods.fill(Mood::Serves(1));
        let ended = world.finish(write);
        assert!(
            if lasts_ms < ends_by_ms { ended.is_ok() } else { ended.is_unknown() },
            "{kind:?} for {lasts_ms} ms"
        );
        assert!(ended.took_ms <= ends_by_ms, "{kind:?} took {} ms", ended.took_ms);
        let mut numbers: Vec<_> =
            world.sent.iter().filter_map(write_id).map(|id| (id.session, id.number)).collect();
        numbers.dedup();
        assert_eq!(numbers.len(), 1);
    }
}
