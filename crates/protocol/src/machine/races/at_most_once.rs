//! A write takes effect at most once (Rule 8), and never over a record that it promised to keep.

use bytes::Bytes;
use rightlink_tree::Key;
use rightlink_wire::{Op, Outcome, SessionId, Stamp, Via, Write, WriteId};

use super::trio::{Packet, Trio, found, get, put};
use crate::base::raft::Kind;
use crate::message::Message;
use crate::message::query::Ask;
use crate::roster::{Change, Settings};
use crate::{Format, MachineId, proxy_id};

fn id(number: u64) -> WriteId {
    WriteId { session: SessionId(7), number, stamp: Stamp(1), settled_below: 1 }
}

/// Returns the way through a proxy that may write only to some depots.
fn depots_proxy() -> Via {
    Via::DIRECT.through(proxy_id("proxy"), true)
}

fn with_id(id: WriteId, write: Write) -> Op {
    Op::Write { id: Some(id), write }
}

fn put_if_absent(number: u64, value: &'static str) -> Op {
    with_id(id(number), Write::PutIfAbsent { key: "key".into(), value: value.into() })
}

fn delete() -> Op {
    Op::Write { id: None, write: Write::Delete { key: "key".into() } }
}

/// Restarts every machine once all is checkpointed, so that the leaves are only on disk. Returns the new leader.
fn restart_all(trio: &mut Trio) -> MachineId {
    trio.run_ms(12_000);
    trio.roles().into_iter().for_each(|machine| trio.restart(machine));
    trio.run_ms(3000);
    trio.roles()[0]
}

#[test]
fn a_put_if_absent_gives_way_to_a_put_that_is_in_the_log_and_not_yet_applied() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    trio.hold(|packet| packet.is(Kind::AppendReply));
    let newer = trio.submit(leader, put("newer"));
    trio.run_until_sent(|packet| packet.is(Kind::AppendReply));
    let restored = trio.submit(leader, put_if_absent(1, "backup"));
    trio.run_ms(5);
    trio.hold(|_| false);
    assert_eq!([trio.wait(newer), trio.wait(restored)], [Outcome::Written, Outcome::Kept]);
    assert_eq!(trio.call(leader, get()), found("newer"));
}

#[test]
fn of_two_puts_if_absent_that_arrive_together_only_the_first_is_stored() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    let both = [put_if_absent(1, "first"), put_if_absent(2, "second")].map(|op| trio.submit(leader, op));
    assert_eq!(both.map(|request| trio.wait(request)), [Outcome::Written, Outcome::Kept]);
    assert_eq!(trio.call(leader, get()), found("first"));
}

#[test]
fn a_put_if_absent_gives_way_to_a_record_that_is_only_on_disk() {
    let mut trio = Trio::new();
    trio.write(trio.roles()[0], "newer");
    let leader = restart_all(&mut trio);
    assert_eq!(trio.call(leader, put_if_absent(1, "backup")), Outcome::Kept);
    assert_eq!(trio.call(leader, get()), found("newer"));
}

#[test]
fn a_deposed_leaders_finding_that_a_key_is_absent_stores_nothing() {
    let mut trio = Trio::new();
    let [deposed, ..] = trio.roles();
    trio.suspend(deposed);
    trio.run_until(|trio| trio.roles()[0] != deposed);
    let [leader, ..] = trio.roles();
    trio.write(leader, "newer");
    trio.resume(deposed);
    let restored = trio.submit(deposed, put_if_absent(1, "backup"));
    assert_ne!(trio.wait(restored), Outcome::Written);
    trio.run_ms(1000);
    assert_eq!(trio.call(leader, get()), found("newer"));
}

#[test]
fn a_retry_of_a_put_if_absent_gets_the_first_answer_and_stores_nothing() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    let call_both = |trio: &mut Trio| [1, 2].map(|number| trio.call(leader, put_if_absent(number, "backup")));
    assert_eq!(call_both(&mut trio), [Outcome::Written, Outcome::Kept]);
    trio.call(leader, delete());
    assert_eq!(call_both(&mut trio), [Outcome::Written, Outcome::Kept]);
    assert_eq!(trio.call(leader, get()), Outcome::Value(None));
}

/// Told of less progress, the client would clear some keys again under a new id.
#[test]
fn a_retry_of_a_range_deletes_step_gets_the_first_cursor_even_from_another_leader() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    let key = |n: usize| format!("key{n:04}").into();
    let puts =
        (0..2400).map(|n| Op::Write { id: None, write: Write::Put { key: key(n), value: "old".into() } });
    puts.for_each(|op| assert_eq!(trio.call(leader, op), Outcome::Written));
    let step = |number, from| with_id(id(number), Write::Clear { from, to: None });
    let first = trio.call(leader, step(1, "key".into()));
    let Outcome::Cleared { cursor: Some(cursor) } = first.clone() else {
        panic!("one step took all: {first:?}")
    };
    assert_eq!(trio.call(leader, step(2, cursor.clone())), Outcome::Cleared { cursor: None });

    trio.write(leader, "new");
    let leader = restart_all(&mut trio);
    assert_eq!(trio.call(leader, step(1, "key".into())), first);
    assert_eq!(trio.call(leader, step(2, cursor)), Outcome::Cleared { cursor: None });
    assert_eq!(trio.call(leader, get()), found("new"));
}

#[test]
fn a_caller_that_knows_a_machines_write_ids_cannot_use_them_up() {
    let mut trio = Trio::new();
    let [leader, forwarder, _] = trio.roles();
    let id_in = |packet: &Packet| match packet.message() {
        Message::Query { ask: Ask::Op(Op::Write { id, .. }), .. } => *id,
        _ => None,
    };
    trio.write(forwarder, "old");
    let last = trio.sent(|packet| id_in(packet).is_some()).and_then(id_in).unwrap();
    for number in last.number + 1..last.number + 100 {
        trio.call(leader, with_id(WriteId { number, ..last }, Write::Delete { key: "other".into() }));
    }
    trio.write(forwarder, "new");
    assert_eq!(trio.call(leader, get()), found("new"));
}

#[test]
fn the_ids_of_a_high_depots_scans_and_range_deletes_cannot_be_used_up_from_another() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    let bound = |depot: u32| Bytes::copy_from_slice(&depot.to_be_bytes());
    let scan =
        |depot| Bytes::from([&bound(depot)[..], &1_800_000_000_000_000u64.to_be_bytes(), b"P"].concat());
    let clear = |depot| Write::Clear { from: bound(depot), to: Some(bound(depot + 1)) };
    trio.call_via(depots_proxy(), leader, with_id(id(1), Write::Delete { key: scan(70_017) }));
    trio.call_via(depots_proxy(), leader, with_id(id(2), clear(70_017)));

    trio.call(leader, with_id(id(1), Write::Put { key: scan(70_040), value: "scanned".into() }));
    assert_eq!(trio.call(leader, Op::Get { key: scan(70_040) }), found("scanned"));
    trio.call(leader, with_id(id(2), clear(70_040)));
    assert_eq!(trio.call(leader, Op::Get { key: scan(70_040) }), Outcome::Value(None));
}

#[test]
fn a_range_delete_from_a_bound_that_is_shorter_than_a_depot_uses_up_no_id_of_other_keys() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    let next_depot = Bytes::from_static(&[0, 0, 1, 0]);
    for (number, key) in [(1, next_depot.clone()), (2, "some text as a key".into())] {
        let clear = Write::Clear { from: next_depot.slice(..3), to: Some(next_depot.clone()) };
        trio.call_via(depots_proxy(), leader, with_id(id(number), clear));
        trio.call(leader, with_id(id(number), Write::Put { key: key.clone(), value: "scanned".into() }));
        assert_eq!(trio.call(leader, Op::Get { key }), found("scanned"));
    }
}

#[test]
fn the_ids_of_one_depots_writes_cannot_be_used_up_from_another() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    let key = |depot: u32| Key::after(&depot.to_be_bytes()).into();
    for settled_below in [1, u64::MAX] {
        trio.call_via(
            depots_proxy(),
            leader,
            with_id(WriteId { settled_below, ..id(1) }, Write::Delete { key: key(17) }),
        );
    }
    let write = with_id(id(1), Write::Put { key: key(40), value: "scanned".into() });
    assert_eq!(trio.call(leader, write), Outcome::Written);
    assert_eq!(trio.call(leader, Op::Get { key: key(40) }), found("scanned"));
}

#[test]
fn a_write_that_is_retried_across_the_change_of_format_is_applied_once() {
    let key = |number: u64| Bytes::from([&17u32.to_be_bytes()[..], &number.to_be_bytes()].concat());
    let write = |number, value: &'static str| {
        with_id(id(number), Write::Put { key: key(number), value: value.into() })
    };
    let mut trio = Trio::in_format(Format::V9, Settings::default());
    let machines = trio.roles();
    // The writes go on while the roster, each machine and the group change over.
    for (number, machine) in (1..60).zip(machines.into_iter().cycle()) {
        if number == 10 {
            trio.machine_mut(machine).env.hand_in(Change::Activate(Format::V10));
        }
        let via = if number % 2 == 0 { Via::DIRECT } else { depots_proxy() };
        assert_eq!(trio.call_via(via, machine, write(number, "first")), Outcome::Written);
        trio.run_ms(5);
    }
    let leader = restart_all(&mut trio);
    assert_eq!(trio.call(leader, with_id(id(100), Write::Reserve { key: key(0) })), Outcome::Kept);
    for number in 1..60 {
        for via in [Via::DIRECT, depots_proxy()] {
            assert_eq!(trio.call_via(via, leader, write(number, "first")), Outcome::Written);
        }
        // Another value shows whether the id is applied again. It is no true retry, so it need not be confirmed.
        for via in [Via::DIRECT, depots_proxy()] {
            trio.call_via(via, leader, write(number, "again"));
        }
        assert_eq!(trio.call(leader, Op::Get { key: key(number) }), found("first"));
    }
}
