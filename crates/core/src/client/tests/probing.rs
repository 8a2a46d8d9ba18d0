//! What silence makes a client send, and what the retry budget lets it send again.

use rightlink_tree::GroupId;
use rightlink_wire::FailureKind::{Busy, Invalid, Overloaded};
use rightlink_wire::{Op, Outcome};

use super::world::*;

/// So many requests wait for the leader, which is far more than the budget would move in one step.
const QUEUE: usize = 4000;

fn queue_writes(world: &mut World) -> Vec<usize> {
    (0..QUEUE).map(|_| world.submit(put("a"))).collect()
}

/// Waits for the operations to succeed, and returns how long the slowest took.
fn slowest_ms(world: &mut World, tags: Vec<usize>) -> u64 {
    let ended = tags.into_iter().map(|tag| world.finish(tag));
    ended.inspect(|ended| assert!(ended.is_ok())).map(|ended| ended.took_ms).max().unwrap()
}

fn writes_to(machine: usize, world: &World) -> usize {
    world.sent.iter().filter(|sent| sent.to == machine && write_id(sent).is_some()).count()
}

fn probes(world: &World) -> usize {
    world.sent.iter().filter(|sent| matches!(sent.request.op, Op::Locate { .. })).count()
}

/// Writes to a leader that takes a second over each answer, and returns how long the slowest write took.
fn write_to_slow_leader(mut world: World) -> u64 {
    world.moods[0] = Mood::Serves(1000);
    let mut tags = queue_writes(&mut world);
    for _ in 0..900 {
        world.pass(1);
        tags.push(world.submit(put("a")));
    }
    let slowest = slowest_ms(&mut world, tags);
    assert_eq!(writes_to(0, &world), QUEUE + 900);
    // It asks again whenever the silence has doubled: after 120, 240, 480 and 960 ms.
    assert_eq!((world.sent.len() - QUEUE - 900, probes(&world), world.pings), (4, 4, 4));
    slowest
}

#[test]
fn a_slow_leader_keeps_its_queue_and_gets_new_requests_too() {
    assert_eq!(write_to_slow_leader(World::warm(3)), 1000);
}

/// The second kind of leader is cut off from its followers. It answers pings, and can commit nothing.
#[test]
fn one_probe_moves_the_queue_straight_to_a_new_leader() {
    for mood in [Mood::Frozen, Mood::Serves(60_000)] {
        let mut world = World::warm(3);
        (world.moods[0], world.leader) = (mood, 2);
        let tags = queue_writes(&mut world);
        assert!((120..126).contains(&slowest_ms(&mut world, tags)));
        assert_eq!((probes(&world), writes_to(1, &world), writes_to(2, &world)), (1, 0, QUEUE));
    }
}

/// The other machines hold what they are sent until the election is over.
#[test]
fn a_dead_leaders_queue_waits_for_a_few_scouts_and_then_goes_straight_to_its_heir_in_order() {
    let mut world = World::warm(3);
    // Operations that have ended leave their slots to be used again in reverse.
    let earlier = queue_writes(&mut world);
    slowest_ms(&mut world, earlier);
    (world.moods, world.leader) = (vec![Mood::Frozen, Mood::Serves(30), Mood::Serves(30)], 2);
    let mut tags = Vec::new();
    for _ in 0..100 {
        tags.push(world.submit(put("a")));
        world.pass(1);
    }
    world.sent.clear();
    world.kill(0);
    world.pass(25);
    assert_eq!(world.sent.len(), 4);
    assert!(slowest_ms(&mut world, tags) < 165);
    assert!(world.sent.len() == 100 && world.sent[4..].iter().all(|sent| sent.to == 2));
    assert!(world.sent.is_sorted_by_key(|sent| write_id(sent).unwrap().number));
}

/// The followers of a leader that ran late wait for up to three seconds. Searches fail meanwhile, probes run out of time,
/// and overdue requests use up the retry budget (bug 503).
#[test]
fn a_busy_client_finds_the_new_leader_as_soon_as_a_long_election_is_over() {
    for election_ms in (1000..3600).step_by(100) {
        let mut world = World::warm(3);
        // A leader that has been slow is given longer before its connection is closed.
        world.moods[0] = Mood::Serves(800);
        assert!(world.run(get("a")).is_ok());
        world.moods = vec![Mood::Frozen, Mood::Fails(Busy, 100), Mood::Fails(Busy, 100)];
        let mut tags = Vec::new();
        for number in 0..election_ms {
            tags.push(world.submit(Op::Get { key: format!("{number:04}").into() }));
            world.pass(1);
        }
        (world.moods, world.leader) = (vec![Mood::Frozen, Mood::Serves(1), Mood::Serves(1)], 2);
        world.pass(700);
        assert!(world.ended.len() == tags.len(), "an election of {election_ms} ms went unnoticed");
        slowest_ms(&mut world, tags);
    }
}

/// Only one request waits, so the budget has enough for the probes (bug 503).
#[test]
fn a_probe_that_runs_out_of_time_is_followed_by_another() {
    for election_ms in (1000..4500).step_by(100) {
        let mut world = World::warm(3);
        world.moods = vec![Mood::Serves(60_000), Mood::Fails(Busy, 100), Mood::Fails(Busy, 100)];
        let tag = world.submit(get("a"));
        world.pass(election_ms);
        (world.moods[1], world.moods[2], world.leader) = (Mood::Serves(1), Mood::Serves(1), 2);
        let took = slowest_ms(&mut world, vec![tag]);
        assert!(took < election_ms + 250, "{took} ms after an election of {election_ms} ms");
    }
}

/// A new leader's queue overflows with what has waited for the election, and then has room again (bug 503).
#[test]
fn old_requests_that_a_new_leader_turned_away_take_the_room_of_those_that_it_serves() {
    let mut world = World::warm(3);
    world.moods = vec![Mood::Serves(60_000), Mood::Fails(Busy, 100), Mood::Fails(Busy, 100)];
    let tags = (0..2000).map(|nth| world.submit(put(if nth < 1000 { "a" } else { "dead" }))).collect();
    world.pass(2600);
    (world.moods[1], world.moods[2], world.leader) = (Mood::Serves(1), Mood::Serves(500), 2);
    world.dead_key = Some(Overloaded);
    while writes_to(2, &world) == 0 && world.ended.is_empty() {
        world.pass(1);
    }
    world.dead_key = None;
    slowest_ms(&mut world, tags);
}

#[test]
fn retries_that_wait_for_the_budget_go_to_a_new_leader_at_once() {
    let mut world = World::warm(3);
    world.moods = vec![Mood::Fails(Busy, 1); 3];
    let tags = queue_writes(&mut world);
    world.pass(200);
    (world.moods, world.leader) = (vec![Mood::Serves(50); 3], 2);
    let slowest = slowest_ms(&mut world, tags);
    assert!(slowest < 400, "{slowest}");
}

#[test]
fn the_queue_of_a_leader_that_only_others_can_reach_goes_by_way_of_them() {
    let mut world = World::warm(3);
    world.moods[0] = Mood::Frozen;
    let tags = queue_writes(&mut world);
    assert!((120..150).contains(&slowest_ms(&mut world, tags)));
    assert_eq!(writes_to(1, &world) + writes_to(2, &world), QUEUE);
}

#[test]
fn retries_add_a_tenth_to_the_load_at_most() {
    let mut world = World::warm(3);
    world.moods.fill(Mood::Fails(Busy, 1));
    for _ in 0..2000 {
        (0..5).for_each(|_| _ = world.submit(get("a")));
        world.pass(1);
    }
    // The reserve of ten, and one retry in every 50 ms, come on top.
    assert!(world.sent.len() <= 10_000 + 1000 + 10 + 41, "{} requests", world.sent.len());
}

#[test]
fn operations_that_keep_failing_do_not_starve_a_first_retry() {
    let mut world = World::warm(3);
    world.moods.fill(Mood::Fails(Busy, 1));
    (0..30).for_each(|_| _ = world.submit(get("a")));
    world.pass(2000);
    world.submit(get("b"));
    world.pass(60);
    // Its second retry goes ahead of theirs too, since they have been set aside.
    assert_eq!(world.sent.iter().filter(|sent| sent.request.op == get("b")).count(), 3);
}

#[test]
fn a_client_with_no_route_gets_past_several_busy_machines() {
    for seed in 0..20 {
        let mut world = World::new(seed, 5, 5);
        world.moods[..4].fill(Mood::Fails(Busy, 1));
        world.leader = 4;
        assert!(world.run(get("a")).is_ok(), "seed {seed}");
    }
}

/// Without a route the requests go to a machine that has to forward them.
#[test]
fn a_silent_forwarder_is_bypassed_only_if_others_are_quicker() {
    for (others, is_bypassed) in [(Mood::Serves(1), true), (Mood::Serves(300), false)] {
        let mut world = World::new(1, 3, 3);
        world.moods.fill(Mood::Serves(300));
        let tags: Vec<_> = (0..100).map(|_| world.submit(get("a"))).collect();
        world.pass(10);
        let forwarder = world.sent[0].to;
        (world.moods, world.leader) = (vec![others; 3], (forwarder + 1) % 3);
        assert_eq!(slowest_ms(&mut world, tags) < 150, is_bypassed);
        let lookups = world.sent.iter().filter(|sent| sent.request.op == get("a")).count();
        assert_eq!(lookups, if is_bypassed { 200 } else { 100 });
    }
}

/// The answer to the probe then says nothing about the group that was asked after.
#[test]
fn a_key_that_has_left_the_silent_leaders_group_does_not_wait_for_the_next_probe() {
    let mut world = World::warm(3);
    (world.moods[0], world.group, world.leader) = (Mood::Serves(60_000), GroupId(2), 1);
    let ended = world.run(put("a"));
    assert!(ended.is_ok() && ended.took_ms < 150, "{} ms", ended.took_ms);
}

#[test]
fn a_forwarder_that_does_not_know_pings_is_bypassed_all_the_same() {
    let mut world = World::new(1, 3, 3);
    world.answer_to_pings = Outcome::failed(Invalid, "unknown operation");
    world.moods.fill(Mood::Serves(60_000));
    let tag = world.submit(get("a"));
    world.pass(10);
    (world.moods, world.leader) = (vec![Mood::Serves(1); 3], (world.sent[0].to + 1) % 3);
    assert!(slowest_ms(&mut world, vec![tag]) < 150);
}

/// Failed retries have emptied the budget, and no new request comes to refill it.
#[test]
fn a_queue_that_was_told_to_wait_is_worked_off_soon_after_service_returns() {
    let mut world = World::warm(3);
    world.moods.fill(Mood::Fails(Busy, 1));
    let tags = queue_writes(&mut world);
    world.pass(200);
    world.moods.fill(Mood::Serves(10));
    let slowest = slowest_ms(&mut world, tags);
    assert!(slowest < 500, "{slowest} ms");
}

/// Submits a burst of reads, and returns how many of them go to `machine` as a follower.
fn follower_reads_of(machine: usize, world: &mut World) -> usize {
    world.sent.clear();
    (0..QUEUE).for_each(|_| _ = world.submit(get("a")));
    world.pass(20);
    world.sent.iter().filter(|sent| sent.to == machine && sent.request.any_replica).count()
}

#[test]
fn a_follower_gets_no_reads_while_its_leader_is_gone() {
    let mut world = World::warm(3);
    world.moods = vec![Mood::Frozen, Mood::Serves(100), Mood::Serves(100)];
    assert!(follower_reads_of(1, &mut world) > 0);
    world.kill(0);
    assert_eq!(follower_reads_of(1, &mut world), 0);
}

/// A machine that has started greets its clients while it replays its log.
#[test]
fn no_read_waits_for_a_follower_that_has_returned_until_that_has_served_a_trial() {
    let mut world = World::warm(3);
    let burst = |world: &mut World| {
        world.sent.clear();
        let tags = (0..QUEUE).map(|_| world.submit(get("a"))).collect();
        (slowest_ms(world, tags), world.sent.iter().filter(|sent| sent.to == 1).count())
    };
    let shares_reads = |world: &mut World| (0..3).map(|_| burst(world).1).last() > Some(QUEUE / 10);
    assert!(shares_reads(&mut world));
    for mood in [Mood::Serves(500), Mood::Fails(Busy, 1)] {
        world.kill(1);
        world.moods[1] = mood;
        for _ in 0..20 {
            let (slowest, sent) = burst(&mut world);
            assert!(slowest < 10 && sent <= 1, "{slowest} ms, with {sent} sent to it");
            world.pass(10);
        }
        world.moods[1] = Mood::Serves(1);
        world.pass(1000);
        assert!(shares_reads(&mut world));
    }
}

#[test]
fn a_follower_gets_reads_again_once_it_has_answered_without_being_on_probation() {
    let mut world = World::warm(3);
    world.on_probation = Some(0);
    assert!(world.run(get("a")).is_ok());
    let reads_after_its_lead = |world: &mut World| {
        for leader in [0, 1] {
            world.leader = leader;
            assert!((0..2).all(|_| world.run(put("a")).is_ok()));
        }
        follower_reads_of(0, world)
    };
    assert_eq!(reads_after_its_lead(&mut world), 0);
    world.on_probation = None;
    assert!(reads_after_its_lead(&mut world) > 0);
}
