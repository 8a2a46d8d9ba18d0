//! A client has one session, whatever becomes of its connections.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use rightlink_wire::{FailureKind, Op};

use super::world::*;

/// Each machine fails in turn, in a way that leaves writes in doubt.
#[test]
fn no_write_in_doubt_changes_its_id_and_no_failure_costs_a_session() {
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
        let (mut ids, mut retries) = (BTreeMap::new(), 0);
        for sent in &world.sent {
            let Op::Write { id: Some(id), write } = &sent.request.op else { continue };
            if let Some(earlier) = ids.insert(write.key(), (id.session, id.number, id.stamp)) {
                assert_eq!(earlier, (id.session, id.number, id.stamp), "seed {seed}");
                retries += 1;
            }
            assert!(id.settled_below <= id.number);
        }
        assert!(retries > 0, "seed {seed} retried nothing");
        assert_eq!(ids.values().map(|id| id.0).collect::<BTreeSet<_>>().len(), 1);
    }
}

#[test]
fn refusals_leave_no_number_unsettled() {
    let mut world = World::new(1, 2, 2);
    (world.proxies, world.dead_key) = (vec![0, 1], Some(FailureKind::Unavailable));
    for _ in 0..100 {
        assert!(world.run(put("dead")).is_refused());
        assert!(world.run(put("a")).is_ok());
    }
    assert!(world.sent.iter().filter_map(write_id).all(|id| id.settled_below == id.number));
}
