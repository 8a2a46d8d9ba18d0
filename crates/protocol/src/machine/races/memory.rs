//! A machine's memory: what waits there for a disk that does not keep up, and what its leaves always need.

use bytes::Bytes;
use rightlink_tree::{Fences, GroupId, Key, Level};
use rightlink_wire::{Changes, FailureKind, Op, Outcome, Scan, SessionId, Stamp, Write, WriteId};

use super::trio::{GROUP, Trio, found, put};
use crate::admin::{AdminRequest, Move};
use crate::base::raft::{Entry, Kind, Payload};
use crate::message::Message;
use crate::message::replica::ReplicaMessage;
use crate::roster::{Room, Settings};
use crate::state::{Leaf, Node};
use crate::{ClientId, MachineId};

const MIB: usize = 1 << 20;
/// The cache of these machines, and the 256 MiB beside it.
const BOUND_BYTES: usize = 257 * MIB;
static VALUE: [u8; MIB / 16] = [7; MIB / 16];

/// Puts up to so many mebibytes of new records, and returns how many were taken before the first refusal.
fn fill(trio: &mut Trio, via: MachineId, first: usize, most: usize) -> usize {
    let is_taken = |mebibyte: &usize| {
        let key = |n| format!("{mebibyte:04}/{n:02}").into();
        let puts = (0..16)
            .map(|n| Op::Write { id: None, write: Write::Put { key: key(n), value: VALUE[..].into() } });
        let requests: Vec<_> = puts.map(|put| trio.submit(via, put)).collect();
        requests.into_iter().all(|request| match trio.wait(request) {
            Outcome::Written => true,
            Outcome::Failed(failure)
                if matches!(failure.kind, FailureKind::Busy | FailureKind::Overloaded) =>
            {
                false
            }
            other => panic!("{other:?}"),
        })
    };
    (first..first + most).take_while(is_taken).count()
}

fn hold_writes(trio: &mut Trio, holds: bool) {
    trio.roles().into_iter().for_each(|id| trio.disk(id).holds_writes = holds);
}

/// The disk read far faster than answers were built, so most pages were dropped unused and read again.
#[test]
fn a_burst_of_cold_large_reads_reads_each_page_about_once() {
    let mut trio = Trio::with(Settings::default());
    let [leader, ..] = trio.roles();
    assert_eq!(fill(&mut trio, leader, 0, 40), 40);
    trio.run_ms(6000);
    let [leader, ..] = trio.roles();
    trio.machine_mut(leader).handle_memory(BOUND_BYTES);
    trio.run_ms(100);
    let mut read = |mebibytes: std::ops::Range<usize>| {
        let before = trio.disk(leader).reads;
        let keys = mebibytes.flat_map(|mebibyte| (0..16).map(move |n| format!("{mebibyte:04}/{n:02}")));
        let requests = Vec::from_iter(keys.map(|key| trio.submit(leader, Op::Get { key: key.into() })));
        assert!(requests.into_iter().all(|request| matches!(trio.wait(request), Outcome::Value(Some(_)))));
        trio.disk(leader).reads - before
    };
    read(0..4);
    let reads = read(4..40);
    assert!((30 * 16..40 * 16).contains(&reads), "{} values took {reads} reads", 36 * 16);
}

#[test]
fn a_repair_waits_for_the_disk_and_ends_once_that_goes_on() {
    let mut trio = Trio::with(Settings::default());
    let [leader, hurt, _] = trio.roles();
    assert_eq!(fill(&mut trio, leader, 0, 40), 40);
    trio.run_ms(6000);
    trio.disk(hurt).lose_pages();
    trio.disk(hurt).holds_writes = true;
    trio.restart(hurt);
    trio.run_ms(8000);
    let unstored = trio.machine(hurt).env.storage.pages.unstored_bytes();
    assert!((8 * MIB..20 * MIB).contains(&unstored), "{unstored} bytes wait for the disk");

    trio.disk(hurt).holds_writes = false;
    trio.run_ms(8000);
    let nodes = &trio.machine(hurt).replicas.get(GROUP).unwrap().core().state.nodes;
    let pages: Vec<_> = nodes.iter().filter_map(Node::leaf).flat_map(Leaf::pages).collect();
    assert!(pages.len() >= 40 * 16 && pages.iter().all(|&page| trio.disk(hurt).has_page(page)));
}

/// Each write is in memory twice for a while, as an entry and in a leaf.
#[test]
fn stalled_checkpoints_stop_writes_before_half_of_the_memory_is_needed_to_replay_them() {
    let mut trio = Trio::with(Settings::default());
    let [leader, ..] = trio.roles();
    hold_writes(&mut trio, true);
    let taken = fill(&mut trio, leader, 0, 140);
    assert!((48 * MIB..BOUND_BYTES / 2).contains(&(taken * MIB)), "{taken} MiB were taken");

    hold_writes(&mut trio, false);
    trio.run_ms(2000);
    let [leader, ..] = trio.roles();
    assert_eq!(fill(&mut trio, leader, 140, 4), 4);
}

#[test]
fn a_machine_at_its_bound_lets_little_wait_for_the_disk() {
    let mut trio = Trio::with(Settings::default());
    let [leader, ..] = trio.roles();
    hold_writes(&mut trio, true);
    trio.roles().into_iter().for_each(|id| trio.machine_mut(id).handle_memory(BOUND_BYTES));
    let taken = fill(&mut trio, leader, 0, 40);
    assert!((16..=32).contains(&taken), "{taken} MiB were taken");
}

/// Up to 32 MiB that it accepts are in memory as entries, as leaves and as pages.
#[test]
fn a_machine_lets_little_wait_for_the_disk_while_it_still_has_memory_for_three_copies_of_that() {
    let mut trio = Trio::with(Settings::default());
    let [leader, ..] = trio.roles();
    hold_writes(&mut trio, true);
    trio.roles().into_iter().for_each(|id| trio.machine_mut(id).handle_memory(BOUND_BYTES - 3 * 32 * MIB));
    let taken = fill(&mut trio, leader, 0, 40);
    assert!((16..=32).contains(&taken), "{taken} MiB were taken");
}

#[test]
fn a_machine_at_its_bound_holds_few_large_writes_for_a_leader_that_takes_none() {
    let mut trio = Trio::with(Settings::default());
    let [leader, forwarder, _] = trio.roles();
    trio.machine_mut(forwarder).handle_memory(BOUND_BYTES);
    assert_eq!(fill(&mut trio, forwarder, 0, 2), 2);

    trio.hold(move |packet| packet.to == leader && matches!(packet.message(), Message::Query { .. }));
    let large = || Op::Write { id: None, write: Write::Put { key: "key".into(), value: VALUE[..].into() } };
    let requests: Vec<_> = (0..40 * 16).map(|_| trio.submit(forwarder, large())).collect();
    let small = trio.submit(forwarder, put("small"));
    trio.run_ms(2);
    assert_eq!(requests.into_iter().filter(|&request| !trio.is_answered(request)).count(), 7 * 16);
    assert!(!trio.is_answered(small));
}

#[test]
fn large_writes_that_arrive_between_two_readings_fit_the_memory_that_was_left() {
    const LEFT_BYTES: usize = 128 * MIB;
    let mut trio = Trio::with(Settings::default());
    let [leader, forwarder, _] = trio.roles();
    assert_eq!(fill(&mut trio, forwarder, 0, 2), 2);
    trio.machine_mut(forwarder).handle_memory(BOUND_BYTES - LEFT_BYTES);

    trio.hold(move |packet| packet.to == leader && matches!(packet.message(), Message::Query { .. }));
    let large = || Op::Write { id: None, write: Write::Put { key: "key".into(), value: VALUE[..].into() } };
    let requests: Vec<_> = (0..160 * 16).map(|_| trio.submit(forwarder, large())).collect();
    trio.run_ms(2);
    let held = requests.into_iter().filter(|&request| !trio.is_answered(request)).count() * VALUE.len();
    assert!(held <= LEFT_BYTES, "it holds {} MiB, more than the memory that was left", held / MIB);
}

/// A client that numbers its own writes needs no search.
fn numbered_put(number: u64, value: &'static [u8]) -> Op {
    let id = WriteId { session: SessionId(7), number, stamp: Stamp(1), settled_below: 1 };
    Op::Write { id: Some(id), write: Write::Put { key: format!("{number:04}").into(), value: value.into() } }
}

#[test]
fn a_new_leader_holds_few_large_writes_until_it_has_committed_an_entry() {
    let mut trio = Trio::with(Settings::default());
    let [old, ..] = trio.roles();
    trio.hold(|packet| packet.is(Kind::AppendReply));
    trio.suspend(old);
    trio.run_until(|trio| trio.roles()[0] != old);
    let [leader, ..] = trio.roles();
    let requests: Vec<_> = (1..=160 * 16).map(|n| trio.submit(leader, numbered_put(n, &VALUE))).collect();
    let small = trio.submit(leader, numbered_put(9000, b"small"));
    trio.run_ms(2);
    let (refused, held): (Vec<_>, Vec<_>) =
        requests.into_iter().partition(|&request| trio.is_answered(request));
    assert_eq!(held.len() * VALUE.len() / MIB, 14);
    assert!(!trio.is_answered(small));
    for request in refused {
        assert!(matches!(trio.wait(request), Outcome::Failed(failure) if failure.kind == FailureKind::Busy));
    }

    trio.hold(|_| false);
    trio.release(|packet| packet.to == leader);
    assert_eq!(trio.wait(held[0]), Outcome::Written);
    trio.run_ms(200);
    assert_eq!(trio.call(leader, Op::Get { key: "2560".into() }), Outcome::Value(None));
    assert_eq!(fill(&mut trio, leader, 0, 20), 20, "the memory is free again");
}

/// The values of the writes that a machine's searches and its leaders hold.
fn held_bytes(trio: &Trio, id: MachineId) -> [usize; 2] {
    [trio.machine(id).searches.value_bytes(), trio.machine(id).env.load.held_by_leaders.get()]
}

/// Puts that give way to a record wait beside the proposals, so together they fill the budget before either queue is full.
#[test]
fn a_leader_whose_budget_is_full_refuses_large_writes_and_they_change_nothing() {
    let mut trio = Trio::with(Settings::default());
    let [leader, ..] = trio.roles();
    let if_absent = |number| {
        let Op::Write { id, .. } = numbered_put(number, b"") else { unreachable!() };
        Op::Write { id, write: Write::PutIfAbsent { key: "same".into(), value: VALUE[..].into() } }
    };
    let mut taken: Vec<_> = (1..=7 * 16).map(|n| trio.submit(leader, if_absent(n))).collect();
    taken.extend((1001..=1000 + 7 * 16).map(|n| trio.submit(leader, numbered_put(n, &VALUE))));
    let refused = trio.submit(leader, numbered_put(2000, &VALUE));
    taken.push(trio.submit(leader, numbered_put(2001, b"small")));
    let refusal = trio.wait(refused);
    assert!(
        matches!(&refusal, Outcome::Failed(failure) if failure.kind == FailureKind::Overloaded),
        "{refusal:?}"
    );
    taken
        .into_iter()
        .for_each(|request| assert!(matches!(trio.wait(request), Outcome::Written | Outcome::Kept)));

    trio.run_ms(200);
    assert_eq!(held_bytes(&trio, leader), [0, 0]);
    assert_eq!(trio.call(leader, Op::Get { key: "2000".into() }), Outcome::Value(None));
    assert_eq!(trio.call(leader, numbered_put(2000, &VALUE)), Outcome::Written);
}

#[test]
fn the_budgets_are_free_again_after_a_leader_was_cut_off_with_large_writes() {
    let mut trio = Trio::with(Settings::default());
    let machines @ [leader, forwarder, _] = trio.roles();
    assert_eq!(fill(&mut trio, forwarder, 0, 1), 1);
    trio.hold(move |packet| packet.from == leader);
    let via = |n| if n % 2 == 0 { leader } else { forwarder };
    let requests: Vec<_> = (1..=40 * 16).map(|n| (n, trio.submit(via(n), numbered_put(n, &VALUE)))).collect();
    trio.run_ms(2);
    assert!(held_bytes(&trio, leader)[1] >= 8 * MIB && held_bytes(&trio, forwarder)[0] >= 8 * MIB);
    let outcomes: Vec<_> = requests.into_iter().map(|(n, request)| (n, trio.wait(request))).collect();
    machines.into_iter().for_each(|id| assert_eq!(held_bytes(&trio, id), [0, 0]));

    trio.hold(|_| false);
    trio.run_ms(1000);
    for (n, outcome) in outcomes {
        let is_stored =
            trio.call(forwarder, Op::Get { key: format!("{n:04}").into() }) != Outcome::Value(None);
        match outcome {
            Outcome::Failed(failure) => assert!(!is_stored || failure.kind == FailureKind::Unknown),
            _ => assert!(is_stored),
        }
    }
}

/// No later write comes whose rejection would tell the leader of the gap.
#[test]
fn a_follower_that_has_dropped_appends_soon_catches_up_with_a_quiet_leader() {
    let mut trio = Trio::with(Settings::default());
    let [leader, slow, _] = trio.roles();
    trio.disk(slow).is_stalled = true;
    assert_eq!(fill(&mut trio, leader, 0, 15), 15);
    let began = trio.now(leader);
    trio.disk(slow).is_stalled = false;
    trio.run_until(|trio| trio.last_logged(slow) == trio.last_logged(leader));
    let took = trio.now(leader) - began;
    assert!(took.as_millis() < 50, "it took {took:?}");
}

#[test]
fn a_leader_lets_go_of_a_forwarded_value_as_it_refuses_it() {
    let mut trio = Trio::with(Settings::default());
    let [leader, forwarder, _] = trio.roles();
    assert_eq!(fill(&mut trio, forwarder, 0, 1), 1);
    trio.hold(move |packet| packet.to == leader && matches!(packet.message(), Message::Query { .. }));
    let requests: Vec<_> = (1..=12 * 16).map(|n| trio.submit(forwarder, numbered_put(n, &VALUE))).collect();
    trio.run_ms(1);
    requests.iter().for_each(|_| trio.release(|_| true));
    let answered = &trio.machine(leader).env.answered;
    assert_eq!(answered.iter().map(|(query, _)| query.ask.value_bytes()).sum::<usize>(), 0);
    let last = trio.wait(requests[12 * 16 - 1]);
    assert!(matches!(last, Outcome::Failed(failure) if failure.kind == FailureKind::Overloaded));
}

#[test]
fn a_follower_takes_little_more_than_its_disk_has_synced_and_catches_up_when_that_goes_on() {
    let mut trio = Trio::with(Settings::default());
    let [leader, slow, other] = trio.roles();
    trio.disk(slow).is_stalled = true;
    assert_eq!(fill(&mut trio, leader, 0, 14), 14);
    let unsynced = trio.machine(slow).env.storage.log.unsynced_bytes();
    assert!((8 * MIB..9 * MIB).contains(&unsynced), "{unsynced} bytes wait for the disk");

    trio.suspend(other);
    trio.disk(slow).is_stalled = false;
    trio.run_ms(500);
    assert_eq!(fill(&mut trio, leader, 14, 2), 2);
}

/// Rule 5.
#[test]
fn a_machine_at_its_bound_forwards_large_writes_to_one_group_while_another_takes_none() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    let large = |key: &'static str| Op::Write {
        id: None,
        write: Write::Put { key: key.into(), value: VALUE[..].into() },
    };
    for key in ["a", "b", "c", "d", "e", "f", "g", "h", "z"] {
        assert_eq!(trio.call(leader, large(key)), Outcome::Written);
    }
    let to = GroupId(GROUP.0 + 1);
    let wish = AdminRequest::Move(Move { level: Level::LEAF, key: Key::first(), neighbours: 0, to });
    for _ in 0..2 {
        trio.submit(leader, Op::from(&wish));
        trio.run_ms(500);
    }
    assert!(trio.machine(leader).replicas.get(to).unwrap().core().state.nodes.total().records > 0);
    let [_, forwarder, _] = trio.roles();
    trio.machine_mut(forwarder).handle_memory(BOUND_BYTES);

    trio.hold(|packet| matches!(packet.message(), Message::Query { group: GROUP, .. }));
    let stuck: Vec<_> = (0..40 * 16).map(|_| trio.submit(forwarder, large("z"))).collect();
    let healthy: Vec<_> = (0..8).map(|_| trio.submit(forwarder, large("a"))).collect();
    healthy.into_iter().for_each(|request| assert_eq!(trio.wait(request), Outcome::Written));
    assert!(!trio.is_answered(stuck[0]) && trio.is_answered(stuck[8 * 16]));

    // Each of these parties asks for little.
    (0..40 * 16).for_each(|n| _ = trio.submit_as(ClientId(2 + n), forwarder, large("z")));
    assert_eq!(trio.call(forwarder, large("a")), Outcome::Written);
}

#[test]
fn a_leader_at_its_bound_keeps_no_long_log_for_a_member_that_takes_a_snapshot() {
    let mut trio = Trio::with(Settings::default());
    let [leader, slow, _] = trio.roles();
    trio.machine_mut(leader).env.net.cx.limits.tails_for_absentee = 1;
    trio.suspend(slow);
    assert_eq!(fill(&mut trio, leader, 0, 20), 20);
    trio.run_ms(100);
    trio.disk(slow).holds_writes = true;
    trio.resume(slow);
    trio.run_ms(2000);
    assert!(trio.sent(|packet| matches!(packet.replica(), Some(ReplicaMessage::Snapshot(_)))).is_some());
    assert_eq!(fill(&mut trio, leader, 20, 20), 20);
    let base = |trio: &Trio| trio.machine(leader).replicas.get(GROUP).unwrap().core().consensus.base().index;
    let kept_from = base(&trio);
    trio.run_ms(100);
    assert_eq!(base(&trio), kept_from);

    trio.machine_mut(leader).handle_memory(BOUND_BYTES);
    trio.run_ms(100);
    assert!(base(&trio) > kept_from);
}

/// The cache gives way only at the next reading, so a long log must leave most of the memory beside the cache free.
#[test]
fn a_leader_keeps_at_most_an_eighth_of_its_memory_for_a_member_that_takes_a_snapshot() {
    let mut trio = Trio::with(Settings::default());
    let [leader, slow, _] = trio.roles();
    trio.machine_mut(leader).env.net.cx.limits.tails_for_absentee = 1;
    trio.suspend(slow);
    assert_eq!(fill(&mut trio, leader, 0, 20), 20);
    trio.run_ms(100);
    trio.disk(slow).holds_writes = true;
    trio.resume(slow);
    trio.run_ms(2000);
    assert_eq!(fill(&mut trio, leader, 20, 40), 40);
    trio.run_ms(100);
    let consensus = &trio.machine(leader).replicas.get(GROUP).unwrap().core().consensus;
    let bytes = |entry: Entry| if let Payload::Commands(bytes) = entry.payload { bytes.len() } else { 0 };
    let kept: usize = consensus.entries_after(consensus.base().index).map(bytes).sum();
    assert!((16 * MIB..BOUND_BYTES / 8).contains(&kept), "it keeps {kept} bytes");
}

#[test]
fn a_member_that_was_away_gets_the_log_unless_that_took_an_eighth_of_its_leaders_memory() {
    for (mebibytes, needs_copy) in [(20, false), (BOUND_BYTES / 8 / MIB + 1, true)] {
        let mut trio = Trio::with(Settings::default());
        let [leader, away, _] = trio.roles();
        trio.suspend(away);
        assert_eq!(fill(&mut trio, leader, 0, mebibytes), mebibytes);
        trio.run_ms(100);
        trio.resume(away);
        trio.run_ms(3000);
        let copy = trio.sent(|packet| matches!(packet.replica(), Some(ReplicaMessage::Snapshot(_))));
        assert_eq!(copy.is_some(), needs_copy);
        let applied = |id| trio.machine(id).replicas.get(GROUP).unwrap().core().consensus.applied();
        assert_eq!(applied(away), applied(leader));
    }
}

/// Makes over a thousand small leaves, and waits until they are saved.
fn make_many_leaves(trio: &mut Trio, leader: MachineId) {
    let put =
        |n| Op::Write { id: None, write: Write::Put { key: format!("{n:08}").into(), value: "v".into() } };
    for first in (0..6000).step_by(20) {
        let requests: Vec<_> = (first..first + 20).map(|n| trio.submit(leader, put(n))).collect();
        requests.into_iter().for_each(|request| assert_eq!(trio.wait(request), Outcome::Written));
    }
    trio.run_ms(11_000);
}

/// Copying them all would stop the machine's only thread for a time that grows with their number.
#[test]
fn a_leader_copies_no_leaves_to_send_a_snapshot() {
    let mut trio = Trio::new();
    let [leader, behind, _] = trio.roles();
    trio.machine_mut(leader).env.net.cx.limits.tail_bytes = 0;
    trio.suspend(behind);
    make_many_leaves(&mut trio, leader);
    let shared = |trio: &Trio| {
        let nodes = &trio.machine(leader).replicas.get(GROUP).unwrap().core().state.nodes;
        assert!(nodes.leaf_count() > 1000);
        nodes.iter().filter_map(Node::leaf).filter(|leaf| leaf.shares_a_page()).count()
    };
    let before = shared(&trio);
    assert!(before < 100, "{before} leaves share pages already");

    trio.resume(behind);
    trio.run_until(|trio| {
        // A few may be held by reads.
        assert!(shared(trio) < before + 200, "{} leaves were copied", shared(trio) - before);
        trio.last_logged(behind) == trio.last_logged(leader)
    });
    assert!(trio.sent(|packet| matches!(packet.replica(), Some(ReplicaMessage::Snapshot(_)))).is_some());
}

#[test]
fn in_format_9_a_machine_asks_for_no_seat_beyond_its_limit_unless_it_has_ample_memory_and_disk() {
    let mut trio = Trio::in_format(crate::Format::V9, Settings { leaf_records: 4, ..Settings::default() });
    let [leader, small, _] = trio.roles();
    make_many_leaves(&mut trio, leader);
    let nodes = &trio.machine(small).replicas.get(GROUP).unwrap().core().state.nodes;
    let (in_memory, on_disk) = (nodes.metadata_bytes(), nodes.total().bytes);
    // Each case is the room that is left in memory and on disk, in replicas of that group.
    for (memory, disk, room) in [(2, 4, Room::NoSurplus), (4, 4, Room::Enough), (4, 2, Room::NoSurplus)] {
        let machine = trio.machine_mut(small);
        machine.env.net.cx.limits.metadata_bytes = 0;
        let least = machine.status().metadata;
        machine.env.net.cx.limits.metadata_bytes =
            least.bytes as usize + memory * in_memory - least.limit_bytes as usize;
        machine.note_space(Some(crate::storage::DiskSpace {
            headroom: (disk * on_disk) as u64,
            ..Default::default()
        }));
        trio.run_ms(3000);
        assert_eq!(trio.machine(leader).roster().machines[&small].room, room, "{memory}, {disk}");
    }
}

#[test]
fn a_group_stops_growing_while_any_member_has_no_memory_for_more_leaves() {
    let mut trio = Trio::new();
    let [leader, small, _] = trio.roles();
    trio.machine_mut(small).env.net.cx.limits.metadata_bytes = 0;
    let key = |n: usize| Bytes::from(format!("{n:08}"));
    let write = |write| Op::Write { id: None, write };
    let put = |n| write(Write::Put { key: key(n), value: "value".into() });
    let (mut taken, mut refusal) = (0, None);
    while refusal.is_none() {
        assert!(taken < 10_000, "no put was refused");
        for request in (taken..taken + 20).map(|n| trio.submit(leader, put(n))).collect::<Vec<_>>() {
            refusal = refusal.or(Some(trio.wait(request)).filter(|outcome| *outcome != Outcome::Written));
        }
        taken += 20;
    }
    let Some(Outcome::Failed(failure)) = refusal else { panic!("{refusal:?}") };
    assert!(failure.kind == FailureKind::DiskFull && failure.message.contains("--cache-mb"), "{failure:?}");
    trio.run_ms(1000);
    let metadata = trio.machine(small).status().metadata;
    assert!(metadata.is_at_limit() && metadata.bytes < metadata.limit_bytes / 4 * 5, "{metadata:?}");
    assert!(!trio.machine(leader).status().metadata.is_near_limit());
    let roster = trio.machine(leader).roster();
    assert!(roster.groups[&GROUP].ext.size.memory > roster.machines[&small].ext.capacity.unwrap().memory);

    assert_eq!(trio.call(leader, Op::Get { key: key(0) }), found("value"));
    for first in (0..taken / 2).step_by(100) {
        let deletes = (first..first + 100).map(|n| trio.submit(leader, write(Write::Delete { key: key(n) })));
        deletes
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|request| assert_eq!(trio.wait(request), Outcome::Written));
    }
    trio.run_until(|trio| !trio.machine(small).status().metadata.is_at_limit());
    trio.run_ms(200);
    assert_eq!(trio.call(leader, put(taken)), Outcome::Written);
}

/// A late upload gives a leaf a second page, and the machine keeps track of that too.
#[test]
fn pages_beyond_one_for_each_leaf_count_toward_the_limit_until_they_are_released() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    let counted = |trio: &mut Trio| {
        trio.run_ms(400);
        trio.machine(leader).status().metadata.bytes
    };
    let before = counted(&mut trio);
    let pages: Vec<_> =
        (0..1000).map(|_| trio.machine_mut(leader).env.storage.pages.save(Default::default())).collect();
    assert!(counted(&mut trio) > before + 100_000);
    drop(pages);
    assert_eq!(counted(&mut trio), before);
}

/// Bug 481: each group that a node led kept 16 MiB for the feed, whatever memory was left.
#[test]
fn a_leader_with_no_memory_to_spare_serves_older_changes_from_its_disk() {
    for (bytes_in_use, is_in_memory) in [(0, true), (BOUND_BYTES, false)] {
        let mut trio = Trio::new();
        let [leader, ..] = trio.roles();
        trio.write(leader, "first");
        trio.machine_mut(leader).env.net.cx.limits.checkpoint_interval = std::time::Duration::from_millis(20);
        let since =
            trio.machine(leader).replicas.get(GROUP).unwrap().core().state.ledger.last_revision().next();
        let feed = || Op::Changes(Box::new(Changes::since(Scan::of(&Fences::all()), since)));
        trio.call(leader, feed());
        trio.machine_mut(leader).handle_memory(bytes_in_use);
        assert_eq!(fill(&mut trio, leader, 0, 8), 8);
        trio.run_ms(1500);
        trio.disk(leader).holds_reads = true;
        let request = trio.submit(leader, feed());
        trio.run_ms(20);
        assert_eq!(trio.is_answered(request), is_in_memory);
        trio.disk(leader).holds_reads = false;
        let Outcome::Changes(page) = trio.wait(request) else { panic!("the feed was refused") };
        assert_eq!(page.records.iter().next().map(|record| record.key), Some(&b"0000/00"[..]));
    }
}

/// With this much in use, 40 MiB can still be had before the margin below the bound.
const NEARLY_ALL_BYTES: usize = 160 * MIB;

/// Bug 481: each group could bring 8 MiB between two readings, and each entry is copied several times.
#[test]
fn a_follower_takes_only_the_entries_for_whose_copies_it_has_memory() {
    let mut trio = Trio::with(Settings::default());
    let [leader, slow, other] = trio.roles();
    trio.machine_mut(slow).handle_memory(NEARLY_ALL_BYTES);
    trio.disk(slow).is_stalled = true;
    assert_eq!(fill(&mut trio, leader, 0, 14), 14);
    let unsynced = trio.machine(slow).env.storage.log.unsynced_bytes();
    assert!((4 * MIB..6 * MIB).contains(&unsynced), "{unsynced} bytes wait for the disk");

    trio.machine_mut(slow).handle_memory(BOUND_BYTES);
    trio.suspend(other);
    trio.disk(slow).is_stalled = false;
    trio.run_ms(500);
    assert_eq!(fill(&mut trio, leader, 14, 8), 8);
}

/// Bug 481.
#[test]
fn a_leader_queues_only_the_entries_for_whose_copies_it_has_memory() {
    let mut trio = Trio::with(Settings::default());
    let [leader, ..] = trio.roles();
    trio.machine_mut(leader).handle_memory(BOUND_BYTES);
    assert_eq!(fill(&mut trio, leader, 0, 1), 1);
    let requests: Vec<_> = (1..=8 * 16).map(|n| trio.submit(leader, numbered_put(n, &VALUE))).collect();
    let taken = requests.into_iter().filter(|&request| trio.wait(request) == Outcome::Written).count();
    assert!((24..48).contains(&taken), "{taken} values were taken at once");
}

/// Bug 481: each group kept 8 MiB on every member.
#[test]
fn a_follower_with_no_memory_to_spare_keeps_no_log_for_a_member_that_lags() {
    let mut trio = Trio::with(Settings::default());
    let [leader, follower, absent] = trio.roles();
    trio.suspend(absent);
    assert_eq!(fill(&mut trio, leader, 0, 6), 6);
    let base = |trio: &Trio, id| trio.machine(id).replicas.get(GROUP).unwrap().core().consensus.base().index;
    [leader, follower].into_iter().for_each(|id| trio.machine_mut(id).handle_memory(BOUND_BYTES));
    trio.run_ms(200);
    let needed = trio.last_logged(absent).index;
    assert!(base(&trio, leader) <= needed && base(&trio, follower) > needed);
}

/// Bug 62: a checkpoint wrote them all to both copies of the index, which took the disk's reserves.
#[test]
fn a_follower_with_little_room_keeps_few_entries_unapplied_and_catches_up_later() {
    let mut trio = Trio::with(Default::default());
    let [leader, small, _] = trio.roles();
    let space = crate::storage::DiskSpace { headroom: 8 << 20, total: 64 << 20, ..Default::default() };
    trio.machine_mut(small).note_space(Some(space));
    trio.disk(small).is_stalled = true;
    for _ in 0..64 {
        let write = Write::Put { key: "key".into(), value: Bytes::from_static(&VALUE) };
        assert_eq!(trio.call(leader, Op::Write { id: None, write }), Outcome::Written);
    }
    trio.run_ms(20);
    let unapplied = trio.machine(small).replicas.get(GROUP).unwrap().core().consensus.unapplied_bytes();
    assert!(unapplied < 2 * MIB, "{unapplied} bytes are unapplied");
    trio.disk(small).is_stalled = false;
    trio.run_until(|trio| trio.last_logged(small) == trio.last_logged(leader));
}

/// Bug 818.
#[test]
fn a_group_is_closed_to_cold_data_while_any_member_has_a_nearly_full_disk() {
    let mut trio = Trio::new();
    let [leader, small, _] = trio.roles();
    for (headroom, is_open) in [(10 << 20, false), (30 << 20, true)] {
        let space =
            crate::storage::DiskSpace { used: 90 << 20, headroom, total: 1 << 30, ..Default::default() };
        trio.machine_mut(small).note_space(Some(space));
        trio.run_ms(2000);
        let load = trio.machine(leader).env.load.loads.get(GROUP).unwrap();
        assert_eq!((load.is_open, load.takes_edges), (is_open, true));
    }
}
