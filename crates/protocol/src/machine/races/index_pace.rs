//! The parcel index is built no faster than its slowest member can take it, and gives way before users' puts are refused.
//! Later entries are saved without their leaves.

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_tree::{Level, Records};
use rightlink_wire::{Op, Outcome, Write, index_keys};

use super::trio::{FIRST_TIME_OF_DAY, GROUP, Trio};
use crate::admin::{AdminRequest, Chore, IndexBrake, Setting};
use crate::message::index::IndexAsk;
use crate::message::query::{InternalQuery, InternalQueryId};
use crate::ops::index::entry;
use crate::persist::Cache;
use crate::roster::Settings;
use crate::state::{Node, Nodes};
use crate::{Limits, MachineId, RequestQueue, Retention};

/// Returns a cluster that caches nothing, with scans whose parcels come in no order.
fn cluster_with(scans: usize) -> Trio {
    let mut trio = Trio::with(Settings { leaf_records: 32, ..Settings::default() });
    for id in trio.roles() {
        for chore in [Chore::Moves, Chore::Sealing] {
            trio.ask(id, &AdminRequest::Hold(chore, Duration::from_secs(3600))).unwrap();
        }
        let env = &mut trio.machine_mut(id).env;
        (env.storage.cache, env.net.cx.limits.checkpoint_interval) =
            (Cache::new(0), Duration::from_millis(20));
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
    let usual =
        std::mem::replace(&mut trio.machine_mut(small).env.net.cx.limits.metadata_bytes, used / 9 * 10);
    trio.run_ms(1000);
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    for _ in 0..100 {
        trio.run_ms(50);
        trio.write(leader, "served");
    }
    trio.machine_mut(small).env.net.cx.limits.metadata_bytes = usual;
    trio.run_ms(10_000);
    assert_eq!(nodes(&trio, small).total().records, 2 * SCANS + 1);
}

/// Begins a build beside a follower that uses so much memory, and returns how many percent of it are done within ten seconds.
/// The rest must follow once that memory is free.
fn percent_built_beside_a_follower(bytes_in_use: usize, takes_checkpoints: bool) -> usize {
    const SCANS: usize = 40_000;
    let mut trio = cluster_with(SCANS);
    let [leader, follower, _] = trio.roles();
    trio.machine_mut(follower).handle_memory(bytes_in_use);
    if !takes_checkpoints {
        trio.machine_mut(follower).env.net.cx.limits.checkpoint_interval = Duration::from_secs(3600);
    }
    trio.run_ms(1000);
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    trio.run_ms(10_000);
    let entries = nodes(&trio, leader).total().records - SCANS;
    trio.machine_mut(follower).handle_memory(0);
    trio.machine_mut(follower).env.net.cx.limits.checkpoint_interval = Duration::from_millis(20);
    trio.run_ms(10_000);
    assert_eq!(nodes(&trio, follower).total().records, 2 * SCANS);
    100 * entries / SCANS
}

/// Bug 398. With no cache, a machine may use 200 MiB.
#[test]
fn the_build_waits_for_the_checkpoint_of_a_follower_that_has_no_memory_to_spare() {
    let percent = percent_built_beside_a_follower(200 << 20, false);
    assert!(percent < 50, "{percent}% were built");
}

/// Bug 480.
#[test]
fn the_build_goes_on_beside_a_follower_that_is_short_of_memory_at_rest() {
    assert_eq!(percent_built_beside_a_follower(150 << 20, false), 100);
    assert_eq!(percent_built_beside_a_follower(200 << 20, true), 100);
}

/// Bug 395.
#[test]
fn the_sweep_removes_few_entries_at_a_time_and_all_in_one_pass() {
    const SCANS: usize = 30_000;
    let mut trio = cluster_with(SCANS);
    let [leader, ..] = trio.roles();
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    trio.run_ms(10_000);
    assert_eq!(nodes(&trio, leader).total().records, 2 * SCANS);
    let mut rest = Some("".into());
    while let Some(from) = rest {
        let write = Write::Clear { from, to: Some("a".into()) };
        let Outcome::Cleared { cursor } = trio.call(leader, Op::Write { id: None, write }) else { panic!() };
        rest = cursor;
    }
    // The leaf in which the index begins has been cut unread, and its parts are only estimated until they are tidied.
    trio.run_ms(1000);
    let mut left = nodes(&trio, leader).total().records;
    assert_eq!(left, SCANS);

    let span = Duration::from_secs(200);
    trio.run_ms(span.as_millis() as u32);
    let retention = Retention::new(span, "17".parse().unwrap(), trio.machine(leader).env.clocks());
    trio.ask(leader, &AdminRequest::Set(Setting::Retention(Some(retention)))).unwrap();
    trio.ask(leader, &AdminRequest::Hold(Chore::Balance, Duration::from_secs(3600))).unwrap();
    trio.ask(leader, &AdminRequest::Hold(Chore::Moves, Duration::ZERO)).unwrap();
    // The next pass begins after an eighth of the span.
    for _ in 0..2400 {
        trio.run_ms(10);
        let removed = std::mem::replace(&mut left, nodes(&trio, leader).total().records).saturating_sub(left);
        assert!(removed <= 512, "{removed} entries went at once");
    }
    assert_eq!(left, 0);
}

/// Has the index take scans whose parcels come in no order, ten every `pause_ms`, and tells `observe` of each ten.
fn scatter_scans(trio: &mut Trio, tens: u64, pause_ms: u32, mut observe: impl FnMut(&mut Trio, u64)) {
    let mut rng = fastrand::Rng::with_seed(2);
    for ten in 0..tens {
        let ([leader, ..], time) = (trio.roles(), FIRST_TIME_OF_DAY.0 + ten);
        let requests = [(); 10].map(|()| {
            let key = [&[0, 0, 0, 18][..], &time.to_be_bytes(), &rng.u64(..).to_be_bytes()].concat().into();
            trio.submit(leader, Op::Write { id: None, write: Write::Put { key, value: "scanned".into() } })
        });
        requests.into_iter().for_each(|request| assert_eq!(trio.wait(request), Outcome::Written));
        trio.run_ms(pause_ms);
        observe(trio, ten);
    }
}

fn indexed_cluster(scans: usize, limits: Limits) -> Trio {
    let mut trio = cluster_with(scans);
    trio.ask(trio.roles()[0], &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    trio.run_ms(5000);
    for id in trio.roles() {
        let env = &mut trio.machine_mut(id).env;
        (env.storage.cache, env.net.cx.limits) = (Cache::new(1 << 30), limits);
    }
    trio
}

/// Returns all the records of a machine's leaves, read from its disk where need be.
fn records(trio: &mut Trio, id: MachineId) -> Vec<Records> {
    let leaves = Vec::from_iter(nodes(trio, id).iter().filter(|node| node.leaf().is_some()).cloned());
    let read = |node: Node| loop {
        match node.image(&mut trio.machine_mut(id).env.storage.pages) {
            Ok(image) => return Records::clone(image.leaf().unwrap()),
            Err(_) => trio.run_ms(1),
        }
    };
    leaves.into_iter().map(read).collect()
}

#[test]
fn checkpoints_save_scattered_entries_without_their_leaves() {
    let mut trio =
        indexed_cluster(10_000, Limits { checkpoint_interval: Duration::from_secs(1), ..Limits::default() });
    let [_, follower, _] = trio.roles();
    let pages = |trio: &Trio| {
        let leaves = nodes(trio, follower).overlapping(Level::LEAF, &index_keys());
        BTreeSet::from_iter(leaves.flat_map(|node| node.leaf().unwrap().pages()))
    };
    let (before, checkpoints) = (pages(&trio), trio.machine(follower).env.counters.checkpoints);
    scatter_scans(&mut trio, 40, 100, |_, _| {});
    trio.run_ms(1500);
    let written = pages(&trio).difference(&before).count();
    assert!(trio.machine(follower).env.counters.checkpoints > checkpoints + 4);
    assert!(written < 100, "{written} pages for 400 entries");
    trio.run_ms(125_000);
    assert!(nodes(&trio, follower).redo().is_empty() && nodes(&trio, follower).deferred_bytes() == 0);
}

#[test]
fn a_start_finds_every_entry_whichever_leaves_a_pass_has_saved() {
    let limits = Limits {
        checkpoint_bytes: 20_000,
        checkpoint_interval: Duration::from_millis(300),
        ..Limits::default()
    };
    let (mut trio, mut redone) = (indexed_cluster(3000, limits), 0);
    scatter_scans(&mut trio, 300, 50, |trio, ten| {
        if ten % 43 == 42 {
            let [leader, follower, _] = trio.roles();
            trio.run_ms(1000);
            trio.restart(follower);
            redone += usize::from(!nodes(trio, follower).redo().is_empty());
            trio.machine_mut(follower).env.net.cx.limits = limits;
            trio.run_ms(1000);
            assert_eq!(trio.nodes(follower), trio.nodes(leader));
            assert!(records(trio, follower) == records(trio, leader), "the replicas differ");
            assert!(nodes(trio, follower).redo().bytes() <= limits.checkpoint_bytes * 3 / 2);
        }
    });
    assert_eq!(redone, 6);
}

#[test]
fn entries_give_way_while_requests_queue_at_a_member_but_never_stop() {
    const SCANS: usize = 30_000;
    let mut trio = cluster_with(SCANS);
    let [leader, follower, _] = trio.roles();
    let run_queueing = |trio: &mut Trio, span_ms| {
        for _ in 0..span_ms {
            let queue = RequestQueue { delay: Duration::from_millis(20), ..RequestQueue::default() };
            trio.machine_mut(follower).handle_queue(queue);
            trio.run_ms(1);
        }
    };
    run_queueing(&mut trio, 300);
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    run_queueing(&mut trio, 1000);
    let entries = nodes(&trio, leader).total().records - SCANS;
    assert!((2000..SCANS * 2 / 3).contains(&entries), "{entries} entries");
    trio.run_ms(2000);
    assert_eq!(nodes(&trio, leader).total().records, 2 * SCANS);
}

fn records_left(trio: &Trio, leader: MachineId) -> Option<u64> {
    let status = trio.machine(leader).status();
    Some(status.replicas.iter().find(|replica| replica.group == GROUP)?.ext.index?.records_left)
}

/// Bug 796. No request queues here: the machine that suffers is another one on the same cores.
#[test]
fn a_build_gives_way_on_contended_cores_never_stops_and_only_goes_forward() {
    const SCANS: u64 = 60_000;
    let mut trio = cluster_with(SCANS as usize);
    let [leader, ..] = trio.roles();
    trio.machine_mut(leader).handle_cpu_use(0.05, 0.2);
    scatter_scans(&mut trio, 300, 10, |_, _| {});
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    trio.run_ms(200);
    let mut figures = Vec::new();
    scatter_scans(&mut trio, 300, 10, |trio, _| figures.extend(records_left(trio, leader)));
    let left = *figures.last().unwrap();
    assert!((SCANS / 4..SCANS * 3 / 4).contains(&left), "{left} records are left");
    let status = trio.machine(leader).status();
    assert!(status.replicas.iter().any(|replica| replica.ext.index_brake == Some(IndexBrake::Requests)));

    trio.machine_mut(leader).handle_cpu_use(0.05, 0.0);
    let mut figures = vec![left];
    scatter_scans(&mut trio, 3000, 1, |trio, _| figures.extend(records_left(trio, leader)));
    assert!(figures.is_sorted_by(|earlier, later| earlier >= later), "the figure has risen");
    assert_eq!(figures.last(), Some(&0));
}

/// Bug 798. With no cache, a machine may use 200 MiB.
#[test]
fn a_leader_that_has_no_memory_to_spare_goes_on_sorting() {
    const SCANS: u64 = 40_000;
    let mut trio = cluster_with(SCANS as usize);
    let [leader, ..] = trio.roles();
    trio.machine_mut(leader).env.net.cx.limits.checkpoint_interval = Duration::from_secs(3600);
    trio.machine_mut(leader).env.net.cx.limits.run_bytes = 64 << 10;
    scatter_scans(&mut trio, 1000, 0, |_, _| {});
    trio.machine_mut(leader).handle_memory(200 << 20);
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    trio.run_ms(5000);
    let left = records_left(&trio, leader).unwrap();
    assert!(left <= (SCANS + 10_000) * 3 / 4, "{left} records are left");
}

/// Bug 799.
#[test]
fn a_shard_with_little_memory_sorts_in_short_runs() {
    let mut trio = cluster_with(40_000);
    let [leader, follower, _] = trio.roles();
    let env = &mut trio.machine_mut(leader).env;
    env.storage.cache.divide(16, Limits::default());
    // So no entry is stored, and whatever the leader writes is a run.
    trio.machine_mut(follower).env.net.cx.limits.metadata_bytes = 1;
    trio.run_ms(1000);
    let pages = |trio: &mut Trio| trio.disk(leader).pages.len();
    let before = pages(&mut trio);
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    trio.run_ms(2000);
    assert!(pages(&mut trio) > before + 50, "a megabyte of entries is still in memory");
}

/// Bug 801. The new leader has none of the records in memory, and a page holds four of them.
#[test]
fn a_debt_of_large_cold_records_is_paid_at_the_pace_of_the_disk() {
    const SCANS: u64 = 600;
    let mut trio = cluster_with(0);
    let [leader, follower, _] = trio.roles();
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    trio.run_ms(1000);
    trio.write(leader, "first");
    trio.run_ms(1000);
    let usual = std::mem::replace(
        &mut trio.machine_mut(follower).env.storage.pages.tidying_lags_until,
        crate::Time::NEVER,
    );
    trio.run_ms(500);
    for number in 0..SCANS {
        let key = rightlink_wire::scan_key(17, FIRST_TIME_OF_DAY.0 + number, &number.to_be_bytes()).into();
        let write = Write::Put { key, value: vec![7; 60_000].into() };
        assert_eq!(trio.call(leader, Op::Write { id: None, write }), Outcome::Written);
    }
    trio.run_ms(500);
    trio.restart(leader);
    trio.run_ms(1000);
    trio.machine_mut(follower).env.storage.pages.tidying_lags_until = usual;
    trio.run_ms(1000);
    let state = &trio.machine(follower).replicas.get(GROUP).unwrap().core().state;
    assert!(state.ledger.ext.indexed.debts.is_empty(), "{:?}", state.ledger.ext.indexed.debts);
    assert_eq!(state.nodes.total().records as u64, 2 * SCANS + 1);
}

/// Bug 800. A page holds four of these scans, and each page read all that were left.
#[test]
fn a_lookup_of_large_scans_reads_each_about_once() {
    const SCANS: u64 = 64;
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    for depot in 0..SCANS as u32 {
        let key = rightlink_wire::scan_key(1 + depot, FIRST_TIME_OF_DAY.0, b"parcel").into();
        let write = Write::Put { key, value: vec![7; if depot % 16 == 9 { 10 } else { 60_000 }].into() };
        assert_eq!(trio.call(leader, Op::Write { id: None, write }), Outcome::Written);
    }
    trio.run_ms(2000);
    let before = trio.machine(leader).env.counters.reads;
    let (mut cursor, mut found) = (Some(Default::default()), BTreeSet::new());
    while let Some(from) = cursor {
        let request = rightlink_wire::Where { parcel: "parcel".into(), cursor: from, ..Default::default() };
        let Outcome::Whereabouts(page) = trio.call(leader, Op::Where(Box::new(request))) else { panic!() };
        assert!(page.gap.is_none() && page.scans.iter().all(|(key, _)| found.insert(key.to_vec())));
        cursor = page.cursor;
    }
    let reads = trio.machine(leader).env.counters.reads - before;
    assert!(found.len() as u64 == SCANS && reads < 2 * SCANS, "{} scans took {reads} reads", found.len());
}

/// Bug 798. At 256 KiB for each of the usual checkpoints, this would take a minute.
#[test]
fn a_member_that_has_no_memory_to_spare_hastens_its_checkpoints_for_the_build() {
    const SCANS: usize = 100_000;
    let mut trio = cluster_with(SCANS);
    let [leader, follower, _] = trio.roles();
    trio.machine_mut(follower).handle_memory(200 << 20);
    trio.machine_mut(follower).env.net.cx.limits.checkpoint_interval = Limits::default().checkpoint_interval;
    trio.run_ms(1000);
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    trio.run_ms(4000);
    assert_eq!(nodes(&trio, leader).total().records, 2 * SCANS);
}

/// Bug 796. The new leader must sort again.
#[test]
fn the_records_that_a_build_has_left_do_not_rise_at_an_election() {
    const SCANS: u64 = 60_000;
    let mut trio = cluster_with(SCANS as usize);
    let [leader, ..] = trio.roles();
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    trio.run_until(|trio| records_left(trio, leader).is_some_and(|left| left < SCANS * 2 / 3));
    let mut figures = Vec::from_iter(records_left(&trio, leader));
    assert!(figures[0] > SCANS / 3, "the build is too far on");
    trio.suspend(leader);
    let others = Vec::from_iter(trio.roles().into_iter().filter(|&id| id != leader));
    for _ in 0..10_000 {
        trio.run_ms(1);
        figures.extend(others.iter().filter_map(|&id| records_left(&trio, id)));
    }
    assert!(figures.is_sorted_by(|earlier, later| earlier >= later), "the figure has risen");
    assert_eq!(figures.last(), Some(&0));
}

/// Bug 796. The groups of a large cluster all send their sorted entries to the same few, and each keeps to its own budget.
#[test]
fn a_machine_that_has_clients_takes_the_sorted_entries_of_many_senders_within_its_budget() {
    const SENDERS: u64 = 50;
    const ENTRIES: u64 = 1000;
    let mut trio = cluster_with(0);
    let [leader, follower, _] = trio.roles();
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    scatter_scans(&mut trio, 300, 10, |_, _| {});
    let before = nodes(&trio, leader).total().records;
    let env = &mut trio.machine_mut(follower).env;
    for sender in 0..SENDERS {
        let keys = (0..ENTRIES).map(|number| entry::at(&(sender * ENTRIES + number).to_be_bytes(), &[1; 12]));
        let entries = Vec::from_iter(keys).iter().map(|entry| &entry[..]).collect();
        let ask = IndexAsk::StorePacked(env.roster.parcel_index(), entries).into();
        env.errands.push(InternalQuery { group: GROUP, id: InternalQueryId(sender), ask });
    }
    trio.run_ms(30);
    let stored = (nodes(&trio, leader).total().records - before) as u64;
    assert!((ENTRIES..SENDERS * ENTRIES / 2).contains(&stored), "{stored} entries were taken at once");
}

/// Bug 799. A segment takes megabytes when it is read whole, and each of a node's leaders read one and the next.
#[test]
fn a_build_holds_no_whole_segment_in_memory() {
    const SCANS: usize = 20_000;
    let mut trio = cluster_with(SCANS);
    let [leader, ..] = trio.roles();
    let usual = trio.machine(leader).env.limits;
    let limits = &mut trio.machine_mut(leader).env.net.cx.limits;
    (limits.unsealed_nodes, limits.cold_after) = (0, Duration::from_secs(1));
    for span in [Duration::ZERO, Duration::from_secs(3600)] {
        for chore in [Chore::Moves, Chore::Sealing] {
            trio.ask(leader, &AdminRequest::Hold(chore, span)).unwrap();
        }
        trio.run_ms(3000);
    }
    let env = &mut trio.machine_mut(leader).env;
    (env.net.cx.limits, env.storage.cache) = (usual, Cache::new(1 << 30));
    let segments = |trio: &Trio| {
        let leaves = nodes(trio, leader).iter().filter_map(Node::leaf).filter(|leaf| leaf.is_segment());
        Vec::from_iter(leaves.map(|leaf| leaf.image().is_some()))
    };
    assert!(segments(&trio).len() >= 2 && !segments(&trio).contains(&true), "{:?}", segments(&trio));
    trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(true))).unwrap();
    trio.run_until(|trio| nodes(trio, leader).total().records == 2 * SCANS);
    assert!(!segments(&trio).contains(&true), "{:?}", segments(&trio));
}
