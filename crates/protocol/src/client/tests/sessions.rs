//! Which session a write gets, so that a proxy cannot use up the ids of later ones.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use rightlink_wire::{FailureKind, Op};

use super::world::*;

fn sessions(world: &World) -> usize {
    world.sent.iter().filter_map(write_id).map(|id| id.session.0).collect::<BTreeSet<_>>().len()
}

/// Machines 0 and 1 are proxies, and 2 and 3 are not. Each fails in turn, in a way that leaves writes in doubt.
#[test]
fn no_new_write_gets_a_session_that_another_route_has_seen_and_none_in_doubt_changes_its_id() {
    for seed in 0..50 {
        let (mut world, mut rng) = (World::new(seed, 4, 4), Rng::with_seed(seed));
        world.proxies = vec![0, 1];
        for n in 0..200 {
            let moods =
                [Mood::Serves(1), Mood::Serves(300), Mood::Frozen, Mood::Fails(FailureKind::Unknown, 1)];
            world.moods[rng.usize(..4)] = moods[rng.usize(..4)];
            world.submit(put(&n.to_string()));
            world.pass(rng.u64(..100));
        }
        let (mut ids, mut routes) = (BTreeMap::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for sent in &world.sent {
            let Op::Write { id: Some(id), write } = &sent.request.op else { continue };
            let seen_by = routes.entry(id.session.0).or_default();
            seen_by.insert(sent.to.min(2));
            match ids.insert(write.key(), (id.session, id.number, id.stamp)) {
                Some(earlier) => assert_eq!(earlier, (id.session, id.number, id.stamp), "seed {seed}"),
                None => assert_eq!(seen_by.len(), 1, "seed {seed}"),
            }
            assert!(id.settled_below <= id.number);
        }
        assert!(routes.values().any(|seen_by| seen_by.len() > 1), "seed {seed} retried nothing");
    }
}

#[test]
fn refusals_cost_no_sessions_and_leave_no_number_unsettled() {
    let mut world = World::new(1, 2, 2);
    (world.proxies, world.dead_key) = (vec![0, 1], Some(FailureKind::Unavailable));
    for _ in 0..100 {
        assert!(world.run(put("dead")).is_refused());
        assert!(world.run(put("a")).is_ok());
    }
    assert_eq!(sessions(&world), 2);
    assert!(world.sent.iter().filter_map(write_id).all(|id| id.settled_below == id.number));
}

#[test]
fn a_proxy_that_flaps_costs_one_session_for_each_connection() {
    let mut world = World::new(1, 1, 1);
    world.proxies = vec![0];
    for _ in 0..10 {
        let tags: Vec<_> = (0..20).map(|_| world.submit(put("a"))).collect();
        assert!(tags.into_iter().all(|tag| world.finish(tag).is_ok()));
        world.kill(0);
        world.moods[0] = Mood::Serves(1);
    }
    assert_eq!(sessions(&world), 10);
}

#[test]
fn a_client_of_machines_keeps_its_session() {
    let mut world = World::warm(3);
    assert!(world.run(put("a")).is_ok());
    world.moods[0] = Mood::Fails(FailureKind::Unknown, 1);
    assert!(world.run(put("a")).is_ok() && world.run(put("a")).is_ok());
    assert_eq!(sessions(&world), 1);
}
