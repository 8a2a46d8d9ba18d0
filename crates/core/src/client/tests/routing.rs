//! Finding the leader, and finding the next one.

use crate::admin::AdminRequest;
use rightlink_tree::GroupId;
use rightlink_wire::Op;

use super::world::*;
use crate::client::{Cause, Error};

#[test]
fn one_reply_teaches_the_route() {
    let mut world = World::new(1, 5, 1);
    assert_eq!(world.run(get("a")).completion.hops, 2);
    assert_eq!(world.run(get("b")).completion.hops, 1);
    assert_eq!(world.sent.iter().map(|sent| sent.to).collect::<Vec<_>>(), [4, 0]);
}

#[test]
fn a_move_of_the_edge_costs_one_forward() {
    // It has two connections, so it dials only a machine that is in demand.
    let mut world = World::new(1, 5, 1);
    assert!((0..10).all(|_| world.run(get("a")).is_ok()));
    (world.group, world.leader) = (GroupId(2), 1);
    assert_eq!([(); 4].map(|()| world.run(get("a")).completion.hops), [2, 1, 1, 1]);
}

/// Its first machine and its leader are connected, and a third leads the keys just behind its edge.
#[test]
fn a_scanner_dials_a_third_machine_for_its_writes_but_not_for_a_spell_of_reads() {
    for (op, dials) in [(get("0"), 0), (put("0"), 1)] {
        let mut world = World::new(1, 5, 1);
        world.lower_keys = Some(("a", GroupId(2), 1));
        assert!((0..10).all(|_| world.run(put("a")).is_ok()));
        world.dials = 0;
        for _ in 0..10 {
            assert!([put("a"), op.clone(), put("a")].map(|op| world.run(op).is_ok()) == [true; 3]);
            world.pass(150);
        }
        assert_eq!(world.dials, dials);
    }
}

#[test]
fn a_closed_connection_moves_its_requests_at_once() {
    // With either survivor as the new leader, one run learns of it by a route and the other by its absence.
    for leader in [1, 2] {
        let mut world = World::warm(3);
        let tag = world.submit(put("a"));
        world.pass(0);
        world.kill(0);
        world.leader = leader;
        let ended = world.finish(tag);
        assert!(ended.is_ok() && ended.took_ms <= 2);
        for _ in 0..20 {
            assert_eq!(world.run(get("b")).completion.hops, 1);
        }
    }
}

#[test]
fn a_client_that_loses_all_its_connections_dials_once() {
    // Its first request went to another machine, so it has two.
    let mut world = World::new(1, 3, 1);
    assert!(world.run(put("a")).is_ok() && world.run(put("a")).is_ok());
    (0..3).for_each(|machine| world.kill(machine));
    (world.moods, world.dials) = (vec![Mood::Serves(1); 3], 0);
    assert_eq!(world.run(put("a")).completion.hops, 1);
    assert_eq!(world.dials, 1);
}

#[test]
fn a_silent_machine_is_passed_over() {
    let mut world = World::warm(3);
    world.moods[0] = Mood::Frozen;
    assert!((120..150).contains(&world.run(put("a")).took_ms));
    // The others still name it as the leader. No request goes to it again, even after a new dial.
    for _ in 0..100 {
        assert!(world.run(put("a")).is_ok());
        world.pass(100);
    }
    assert_eq!(world.sent.iter().filter(|sent| sent.to == 0).count(), 1);

    world.moods[0] = Mood::Serves(1);
    for _ in 0..30 {
        world.run(get("a"));
        world.pass(100);
    }
    assert_eq!(world.run(get("a")).completion.hops, 1);
}

#[test]
fn a_cluster_that_is_restarting_is_waited_for() {
    let mut world = World::warm(3);
    (0..3).for_each(|machine| world.kill(machine));
    let tag = world.submit(put("a"));
    world.pass(3000);
    assert!(world.dials < 50, "{} dials", world.dials);
    world.moods[2] = Mood::Serves(1);
    let ended = world.finish(tag);
    assert!(ended.is_ok() && ended.took_ms < 3600);
}

#[test]
fn dials_that_fail_or_hang_deliver_nothing() {
    let mut world = World::new(1, 2, 2);
    world.moods = vec![Mood::Dead, Mood::Frozen];
    let ended = world.run(put("a"));
    assert_eq!(
        (ended.completion.result, ended.took_ms),
        (Err(Error::Refused(Cause::Unreachable)), TIMEOUT_MS)
    );
    assert!(world.sent.is_empty());
}

#[test]
fn an_oversized_key_is_never_sent() {
    let mut world = World::warm(3);
    let ended = world.run(Op::Get { key: vec![0; 2000].into() });
    assert!(matches!(ended.completion.result, Err(Error::Invalid(_))) && world.sent.is_empty());
}

#[test]
fn a_machine_that_is_too_old_for_a_request_does_not_speak_for_the_others() {
    for seed in 0..20 {
        let ending = |others: &[Mood], op| {
            let mut world = World::new(seed, others.len() + 1, others.len() + 1);
            world.moods = [others, &[Mood::Outdated]].concat();
            world.run(op)
        };
        assert!(ending(&[Mood::Serves(1), Mood::Outdated], get("a")).is_ok());
        assert!(ending(&[Mood::CutOff, Mood::Dead], get("a")).is_refused());
        for others in [&[][..], &[Mood::Outdated; 6], &[Mood::Outdated, Mood::Dead]] {
            let Ended { took_ms, completion } = ending(others, Op::from(&AdminRequest::Roster));
            assert!(matches!(completion.result, Err(Error::Invalid(_))) && took_ms < 100, "{took_ms} ms");
            assert!(ending(others, get("a")).is_refused());
        }
    }
}

/// Bug 529.
#[test]
fn a_new_client_is_served_although_it_first_asks_three_machines_that_are_too_old() {
    for seed in 0..20 {
        let mut world = World::new(seed, 4, 4);
        world.moods = vec![Mood::Outdated, Mood::Outdated, Mood::Outdated, Mood::Serves(1)];
        assert!(world.run(get("a")).is_ok(), "drained machines spoke for the cluster");
    }
}

#[test]
fn a_frozen_machine_does_not_hold_up_the_refusal_of_a_request_that_is_too_new_for_the_others() {
    for op in [&AdminRequest::Roster, &AdminRequest::Vouch].map(Op::from) {
        let mut world = World::warm(3);
        world.moods = vec![Mood::Outdated, Mood::Outdated, Mood::Frozen];
        world.pass(5000);
        for _ in 0..5 {
            let Ended { took_ms, completion } = world.run(op.clone());
            assert!(matches!(completion.result, Err(Error::Invalid(_))) && took_ms < 600, "{took_ms} ms");
        }
    }
}
