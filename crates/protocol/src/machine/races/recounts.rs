//! `status` counts each record once, and the disk gives up the values that were overwritten.

use std::time::Duration;

use rightlink_wire::{Op, Outcome, Write};

use super::trio::{FIRST_TIME_OF_DAY, GROUP, Trio};
use crate::MachineId;
use crate::admin::{AdminReply, AdminRequest, Setting};
use crate::persist::Cache;
use crate::roster::Settings;
use crate::state::{Node, Nodes};

const SCANS: u64 = 1000;

fn cluster(cache_bytes: usize, seals: bool) -> Trio {
    let mut trio = Trio::with(Settings { leaf_records: 32, ..Settings::default() });
    for id in trio.roles() {
        let env = &mut trio.machine_mut(id).env;
        (env.storage.cache, env.net.cx.limits.checkpoint_interval) =
            (Cache::new(cache_bytes), Duration::from_millis(100));
        if seals {
            env.net.cx.limits.segment_leaves = 8;
            (env.net.cx.limits.unsealed_nodes, env.net.cx.limits.cold_after) = (0, Duration::from_secs(1));
        }
    }
    put_all(&mut trio, 0..SCANS, 1000);
    trio.run_ms(10_000);
    assert_eq!(nodes(&trio, trio.roles()[0]).iter().any(Node::is_segment), seals);
    trio
}

fn put_all(trio: &mut Trio, scans: impl Iterator<Item = u64>, value_bytes: usize) {
    for scan in scans {
        let key = [&[0, 0, 0, 17][..], &(FIRST_TIME_OF_DAY.0 + scan).to_be_bytes(), b"P"].concat().into();
        let write = Write::Put { key, value: vec![7; value_bytes].into() };
        assert_eq!(trio.call(trio.roles()[0], Op::Write { id: None, write }), Outcome::Written);
    }
}

fn nodes(trio: &Trio, id: MachineId) -> &Nodes {
    &trio.machine(id).replicas.get(GROUP).unwrap().core().state.nodes
}

fn records_shown(trio: &mut Trio) -> [u64; 3] {
    trio.roles().map(|id| match trio.ask(id, &AdminRequest::Status) {
        Ok(AdminReply::Status(status)) => status.replicas.iter().map(|replica| replica.records).sum(),
        other => panic!("{other:?}"),
    })
}

fn stored_bytes(trio: &mut Trio, id: MachineId) -> usize {
    trio.disk(id).pages.values().map(|page| page.bytes()).sum()
}

/// Too few are overwritten for a segment to count as crowded by their number or their size.
#[test]
fn overwritten_records_count_once_and_their_room_comes_back() {
    for (cache_bytes, seals) in [(0, false), (1 << 30, false), (0, true)] {
        let mut trio = cluster(cache_bytes, seals);
        put_all(&mut trio, (0..SCANS).filter(|scan| scan % 100 % 4 == 0 && scan % 100 != 0), 1);
        trio.run_ms(20_000);
        assert_eq!(records_shown(&mut trio), [SCANS; 3], "{cache_bytes} {seals}");
        for id in trio.roles() {
            let (stored, live) = (stored_bytes(&mut trio, id), nodes(&trio, id).total().bytes);
            assert!(
                live < 800_000 && stored < live + live / 10,
                "{cache_bytes} {seals}: {stored} for {live}"
            );
        }
    }
}

#[test]
fn entries_of_the_parcel_index_are_no_records() {
    for cache_bytes in [0, 1 << 30] {
        let mut trio = cluster(cache_bytes, false);
        let [leader, ..] = trio.roles();
        trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
        trio.run_ms(20_000);
        assert_eq!(nodes(&trio, leader).total().records as u64, 2 * SCANS);
        assert_eq!(records_shown(&mut trio), [SCANS; 3], "{cache_bytes}");
    }
}
