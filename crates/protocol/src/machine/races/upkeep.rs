//! Sealing and the scrub leave a busy machine's time and disk to its clients.

use std::time::Duration;

use rightlink_wire::{Op, Outcome, Write};

use super::trio::{GROUP, Trio};
use crate::persist::Cache;
use crate::roster::Settings;
use crate::state::{Node, Nodes};
use crate::{MachineId, RequestQueue};

/// Returns a cluster with a megabyte of records, in a few dozen leaves.
fn cluster() -> Trio {
    let mut trio = Trio::with(Settings { leaf_records: 32, ..Settings::default() });
    trio.roles().into_iter().for_each(|id| trio.machine_mut(id).env.storage.cache = Cache::new(1 << 30));
    for number in 0..1000 {
        let write = Write::Put { key: format!("{number:04}").into(), value: vec![7; 1000].into() };
        assert_eq!(trio.call(trio.roles()[0], Op::Write { id: None, write }), Outcome::Written);
    }
    trio
}

fn nodes(trio: &Trio, id: MachineId) -> &Nodes {
    &trio.machine(id).replicas.get(GROUP).unwrap().core().state.nodes
}

#[test]
fn no_run_is_sealed_while_requests_queue_at_a_member() {
    let mut trio = cluster();
    let [leader, follower, _] = trio.roles();
    let run_queueing = |trio: &mut Trio, span_ms| {
        for _ in 0..span_ms {
            let queue = RequestQueue { delay: Duration::from_millis(20), ..RequestQueue::default() };
            trio.machine_mut(follower).handle_queue(queue);
            trio.run_ms(1);
        }
    };
    run_queueing(&mut trio, 500);
    let limits = &mut trio.machine_mut(leader).env.net.cx.limits;
    (limits.unsealed_nodes, limits.segment_leaves, limits.cold_after) = (0, 8, Duration::from_secs(1));
    run_queueing(&mut trio, 4000);
    assert!(!nodes(&trio, leader).iter().any(Node::is_segment));
    trio.run_ms(3000);
    assert!(nodes(&trio, leader).iter().any(Node::is_segment));
}

#[test]
fn a_small_replica_is_scrubbed_slowly_while_it_serves_and_quickly_afterwards() {
    let mut trio = cluster();
    let [leader, ..] = trio.roles();
    trio.run_ms(20_000);
    let at_rest = trio.machine(leader).env.counters.pages_read;
    let scrubbed = |trio: &Trio| (trio.machine(leader).env.counters.pages_read - at_rest) as usize;
    let serve = |trio: &mut Trio| {
        assert!(matches!(trio.call(leader, Op::Get { key: "0000".into() }), Outcome::Value(Some(_))));
        trio.run_ms(20);
    };
    let has_begun = (0..5000).any(|_| {
        serve(&mut trio);
        scrubbed(&trio) > 0
    });
    assert!(has_begun);
    (0..100).for_each(|_| serve(&mut trio));
    let leaves = nodes(&trio, leader).leaf_count();
    assert!((4..leaves / 2).contains(&scrubbed(&trio)), "{} of {leaves}", scrubbed(&trio));
    trio.run_ms(2000);
    assert!(scrubbed(&trio) >= leaves);
}
