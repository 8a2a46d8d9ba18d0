//! Each write to a leaf that is not in memory adds a page to it, and a read must need no more than five.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rightlink_wire::{Op, Outcome, SessionId, Stamp, Write, WriteId};

use super::trio::{GROUP, RequestId, Trio, found};
use crate::MachineId;
use crate::persist::Cache;
use crate::roster::Settings;
use crate::state::{Node, Nodes};

const MOST_PAGES: usize = 5;
const CHECKPOINT_MS: u32 = 100;

/// A cluster that caches nothing and takes frequent checkpoints, with about so many leaves.
fn cluster_with(leaves: usize) -> Trio {
    let mut trio = Trio::with(Settings { leaf_records: 32, ..Settings::default() });
    trio.roles().into_iter().for_each(|id| cache_nothing(&mut trio, id));
    for leaf in 0..leaves {
        let requests: Vec<_> = (0..32).map(|n| put(&mut trio, leaf, n)).collect();
        requests.into_iter().for_each(|request| assert_eq!(trio.wait(request), Outcome::Written));
    }
    trio.run_ms(10 * CHECKPOINT_MS);
    trio
}

fn cache_nothing(trio: &mut Trio, id: MachineId) {
    let env = &mut trio.machine_mut(id).env;
    env.storage.cache = Cache::new(0);
    env.net.cx.limits.checkpoint_interval = Duration::from_millis(CHECKPOINT_MS.into());
}

fn put(trio: &mut Trio, leaf: usize, n: usize) -> RequestId {
    let write = Write::Put { key: format!("{leaf:04}/{n:02}").into(), value: "value".into() };
    trio.submit(trio.roles()[0], Op::Write { id: None, write })
}

fn nodes(trio: &Trio, id: MachineId) -> &Nodes {
    &trio.machine(id).replicas.get(GROUP).unwrap().core().state.nodes
}

fn most_pages(trio: &Trio, id: MachineId) -> usize {
    nodes(trio, id).iter().filter_map(Node::leaf).map(|leaf| leaf.pages().count()).max().unwrap()
}

/// Writes to each of the leaves once, and lets a checkpoint pass. Returns the requests.
fn scatter(trio: &mut Trio, leaves: usize) -> Vec<RequestId> {
    let requests = (0..leaves).map(|leaf| put(trio, leaf, 16)).collect();
    trio.run_ms(CHECKPOINT_MS + 20);
    requests
}

#[test]
fn followers_tidy_as_fast_as_scattered_writes_come() {
    let mut trio = cluster_with(500);
    for _ in 0..12 {
        scatter(&mut trio, 500);
        trio.roles().into_iter().for_each(|id| assert!(most_pages(&trio, id) <= MOST_PAGES));
    }
}

#[test]
fn a_write_waits_rather_than_add_a_sixth_page() {
    let mut trio = cluster_with(4);
    let [leader, ..] = trio.roles();
    trio.roles().into_iter().for_each(|id| trio.disk(id).holds_reads = true);
    let requests: Vec<_> = (0..6).flat_map(|_| scatter(&mut trio, 4)).collect();
    assert_eq!(most_pages(&trio, leader), MOST_PAGES);

    trio.roles().into_iter().for_each(|id| trio.disk(id).holds_reads = false);
    requests.into_iter().for_each(|request| assert_eq!(trio.wait(request), Outcome::Written));
}

#[test]
fn writes_that_wait_for_their_leaves_leave_room_for_a_cold_read() {
    let mut trio = cluster_with(4);
    let [leader, ..] = trio.roles();
    trio.roles().into_iter().for_each(|id| trio.disk(id).holds_reads = true);
    (0..4).for_each(|_| drop(scatter(&mut trio, 1)));
    assert_eq!(most_pages(&trio, leader), MOST_PAGES);
    for number in 1..=5000 {
        let id = Some(WriteId { session: SessionId(7), number, stamp: Stamp(1), settled_below: 1 });
        trio.submit(leader, Op::Write { id, write: Write::Delete { key: "0000/16".into() } });
    }
    let read = trio.submit(leader, Op::Get { key: "0002/16".into() });
    trio.run_ms(10);

    trio.roles().into_iter().for_each(|id| trio.disk(id).holds_reads = false);
    assert_eq!(trio.wait(read), found("value"));
}

/// The tidier frees pages that the last checkpoint still names, and the leader's waiting writes tidy too.
#[test]
fn no_write_is_lost_when_machines_are_killed_while_they_tidy() {
    const LEAVES: usize = 20;
    let key = |leaf: usize, round: usize| format!("{leaf:04}/{:02}", round % 32);
    let (mut trio, mut rng) = (cluster_with(LEAVES), fastrand::Rng::with_seed(1));
    let mut expected = BTreeMap::new();
    for round in 0..100 {
        let [leader, ..] = trio.roles();
        let requests = (0..LEAVES).map(|leaf| {
            let (key, value) = (key(leaf, round), rng.bool().then(|| Bytes::from(round.to_string())));
            expected.insert(key.clone(), value.clone());
            let write = match value {
                Some(value) => Write::Put { key: key.into(), value },
                None => Write::Delete { key: key.into() },
            };
            trio.submit(leader, Op::Write { id: None, write })
        });
        let requests: Vec<_> = requests.collect();
        requests.into_iter().for_each(|request| assert_eq!(trio.wait(request), Outcome::Written));
        let victim = trio.roles()[rng.usize(..3)];
        trio.disk(victim).holds_writes = true;
        trio.run_ms(rng.u32(..2 * CHECKPOINT_MS));
        let is_killed = round % 7 == 6;
        if is_killed {
            trio.restart(victim);
            cache_nothing(&mut trio, victim);
        }
        trio.disk(victim).holds_writes = false;
        trio.run_ms(if is_killed { 2000 } else { CHECKPOINT_MS });
    }
    for id in trio.roles() {
        for (key, value) in &expected {
            assert_eq!(trio.call(id, Op::Get { key: key.clone().into() }), Outcome::Value(value.clone()));
        }
        assert_eq!(trio.machine(id).env.counters.pages_damaged, 0);
    }
}

#[test]
fn a_start_finds_the_leaves_that_were_left_untidy() {
    let mut trio = cluster_with(4);
    let [_, slow, _] = trio.roles();
    trio.disk(slow).holds_reads = true;
    (0..8).for_each(|_| drop(scatter(&mut trio, 4)));
    trio.run_ms(3 * CHECKPOINT_MS);
    assert!(most_pages(&trio, slow) > MOST_PAGES);

    trio.disk(slow).holds_reads = false;
    trio.restart(slow);
    trio.run_until(|trio| most_pages(trio, slow) <= MOST_PAGES);
}

/// Overwrites every record while no disk reads, so that each leaf seems to hold twice as many as it does.
fn cluster_with_leaves_that_seem_overfull() -> Trio {
    let mut trio = cluster_with(200);
    trio.roles().into_iter().for_each(|id| trio.disk(id).holds_reads = true);
    for leaves in Vec::from_iter(0..200).chunks(20) {
        let keys = leaves.iter().flat_map(|&leaf| (0..32).map(move |n| (leaf, n)));
        let requests: Vec<_> = keys.map(|(leaf, n)| put(&mut trio, leaf, n)).collect();
        requests.into_iter().for_each(|request| assert_eq!(trio.wait(request), Outcome::Written));
    }
    trio
}

/// Bug 481: a new leader read them all at once.
#[test]
fn leaves_that_seem_overfull_are_read_a_few_at_a_time() {
    let mut trio = cluster_with_leaves_that_seem_overfull();
    let [leader, ..] = trio.roles();
    assert!(nodes(&trio, leader).overfull().len() > 150);
    let reads = trio.machine(leader).env.storage.pages.unfinished_reads();
    assert!((1..100).contains(&reads), "{reads} pages are being read");

    trio.disk(leader).holds_reads = false;
    trio.run_ms(20);
    assert!(nodes(&trio, leader).overfull().is_empty());
}

#[test]
fn a_growing_edge_does_not_wait_for_all_the_leaves_that_seem_overfull() {
    let mut trio = cluster_with_leaves_that_seem_overfull();
    let [leader, ..] = trio.roles();
    let requests: Vec<_> = (200..400).map(|leaf| put(&mut trio, leaf, 0)).collect();
    requests.into_iter().for_each(|request| assert_eq!(trio.wait(request), Outcome::Written));
    let nodes = nodes(&trio, leader);
    let (_, next) = nodes.overfull().first().unwrap();
    assert!(nodes.get(next).unwrap().fences().contains(b"0399/00"));
}
