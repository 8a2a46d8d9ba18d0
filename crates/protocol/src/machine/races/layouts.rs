//! A bulk load with a follower that is short of memory, and slow to lay out its segments.

use rightlink_wire::{Op, Outcome, Write};

use super::trio::{GROUP, Trio};

/// The leader seals about 200 segments within one tick, before it can hear from the follower.
const FEW: usize = 300;

/// Loads records, while a follower reads for its layouts only once in so many milliseconds. Returns how many it has left.
fn backlog_of_a_follower(reads_every_ms: u32, memory_in_use: usize) -> usize {
    load(reads_every_ms, memory_in_use).0
}

/// Does the same, and also returns how many segments the leader has sealed.
fn load(reads_every_ms: u32, memory_in_use: usize) -> (usize, usize) {
    let (mut trio, mut ms) = (Trio::new(), 0);
    let [leader, slow, _] = trio.roles();
    for id in trio.roles() {
        let limits = &mut trio.machine_mut(id).env.net.cx.limits;
        (limits.unsealed_nodes, limits.segment_leaves) = (0, 16);
    }
    trio.machine_mut(leader).env.net.cx.limits.metadata_bytes = 3 << 20;
    trio.machine_mut(slow).handle_memory(memory_in_use);
    let mut batch = 0;
    while batch < 800 {
        let put = |n| Write::Put { key: format!("{batch:04}/{n:03}").into(), value: "value".into() };
        let requests: Vec<_> =
            (0..128).map(|n| trio.submit(leader, Op::Write { id: None, write: put(n) })).collect();
        while !requests.iter().all(|&request| trio.is_answered(request)) {
            ms += 1;
            assert!(ms < 100_000, "the load has stopped");
            trio.disk(slow).holds_background_reads = ms % reads_every_ms != 0;
            trio.run_ms(1);
        }
        // A batch that was refused is sent again.
        batch += u32::from(requests.into_iter().all(|request| trio.wait(request) == Outcome::Written));
    }
    let nodes = |id| trio.machine(id).replicas.get(GROUP).unwrap().core().state.nodes.iter();
    (
        nodes(slow).filter(|node| node.awaits_layout()).count(),
        nodes(leader).filter(|node| node.is_segment()).count(),
    )
}

#[test]
fn a_bulk_load_waits_for_a_follower_that_lags_in_its_layouts() {
    // With longer pauses its disk would count as slow, and no put waits for such a disk.
    let [short_of_memory, at_ease] = [1 << 30, 0].map(|in_use| backlog_of_a_follower(15, in_use));
    assert!(short_of_memory < FEW && at_ease > 2 * FEW, "{short_of_memory} and {at_ease} segments wait");
}

#[test]
fn it_does_not_wait_for_one_that_lays_out_nothing() {
    let (_, sealed) = load(u32::MAX, 1 << 30);
    assert!(sealed > 2 * FEW, "{sealed} segments were sealed");
}

/// Bug 266: no put waits for such a disk, so the follower must hold back by itself.
#[test]
fn few_segments_wait_on_a_follower_whose_disk_is_slow() {
    let backlog = backlog_of_a_follower(100, 1 << 30);
    assert!(backlog < FEW, "{backlog} segments wait");
}
