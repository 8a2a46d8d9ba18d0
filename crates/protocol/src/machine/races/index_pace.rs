//! The parcel index is built no faster than its slowest member can take it, and gives way before users' puts are refused.

use std::time::Duration;

use rightlink_wire::{Op, Outcome, Write};

use super::trio::{FIRST_TIME_OF_DAY, GROUP, Trio};
use crate::MachineId;
use crate::admin::{AdminRequest, Chore, Setting};
use crate::persist::Cache;
use crate::roster::Settings;
use crate::state::{Node, Nodes};

/// Returns a cluster that caches nothing, with scans whose parcels come in no order.
fn cluster_with(scans: usize) -> Trio {
    let mut trio = Trio::with(Settings { leaf_records: 32, ..Settings::default() });
    for id in trio.roles() {
        for chore in [Chore::Moves, Chore::Sealing] {
            trio.ask(id, &AdminRequest::Hold(chore, Duration::from_secs(3600))).unwrap();
        }
        let env = &mut trio.machine_mut(id).env;
        (env.storage.cache, env.limits.checkpoint_interval) = (Cache::new(0), Duration::from_millis(20));
    }
    let ([leader, ..], mut rng) = (trio.roles(), fastrand::Rng::with_seed(1));
    for time in (FIRST_TIME_OF_DAY.0..).take(scans / 100) {
        let requests = [(); 100].map(|()| {
            let key = [&[0, 0, 0, 17][..], &time.to_be_bytes(), &rng.u64(..).to_be_bytes()].concat().into();
            trio.submit(leader, Op::Write { id: None, write: Write::Put { key, value: "scanned".into() } })
        });
        requests.into_iter().for_each(|request| assert_eq!(trio.wait(request), Outcome::Written));
    }
    trio.run_ms(1000);
    trio
}

fn nodes(trio: &Trio, id: MachineId) -> &Nodes {
    &trio.machine(id).replicas.get(GROUP).unwrap().core().state.nodes
}

#[test]
fn the_build_waits_for_a_follower_that_lags_in_tidying() {
    const SCANS: usize = 60_000;
    let mut trio = cluster_with(SCANS);
    let [leader, slow, _] = trio.roles();
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    for _ in 0..40 {
        trio.disk(slow).holds_reads = true;
        trio.run_ms(200);
        trio.disk(slow).holds_reads = false;
        trio.run_ms(1);
    }
    let untidy = nodes(&trio, slow).iter().filter_map(Node::leaf).filter(|leaf| leaf.is_untidy()).count();
    assert!(untidy < 1500, "{untidy} leaves wait to be tidied");
    trio.run_ms(10_000);
    assert_eq!(nodes(&trio, slow).total().records, 2 * SCANS);
}

#[test]
fn the_build_leaves_a_member_the_memory_for_users_puts() {
    const SCANS: usize = 40_000;
    let mut trio = cluster_with(SCANS);
    let [leader, small, _] = trio.roles();
    let used = trio.machine(small).status().metadata.bytes as usize;
    let usual = std::mem::replace(&mut trio.machine_mut(small).env.limits.metadata_bytes, used / 9 * 10);
    trio.run_ms(1000);
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    for _ in 0..100 {
        trio.run_ms(50);
        trio.write(leader, "served");
    }
    trio.machine_mut(small).env.limits.metadata_bytes = usual;
    trio.run_ms(10_000);
    assert_eq!(nodes(&trio, small).total().records, 2 * SCANS + 1);
}
