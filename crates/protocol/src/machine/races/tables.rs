//! Tables beside machines whose rosters are old, and beside callers that name other tables' keys.

use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{Fences, Rows};
use rightlink_wire::{
    AtSnapshot, Atomic, FailureKind, Op, Outcome, Reason, Request, Scan, Scope, SnapshotWish, Snapshots,
    Step, TableId, Where, Write,
};

use super::trio::{Packet, Trio};
use crate::admin::{AdminReply, AdminRequest, Setting};
use crate::audit::Act;
use crate::base::raft::Kind;
use crate::message::Message;
use crate::message::replica::ReplicaMessage;
use crate::ops::index::entry;
use crate::roster::{Settings, TableChange, is_roster_group};
use crate::{ClientId, Limits, MachineId, codec};

fn set(trio: &mut Trio, through: MachineId, setting: Setting) {
    trio.ask(through, &AdminRequest::Set(setting)).unwrap();
    trio.run_ms(300);
}

fn create(trio: &mut Trio, through: MachineId, name: &str) -> TableId {
    let change = TableChange::Create { is_timed: false, is_atomic: true, retention: None };
    set(trio, through, Setting::Table(name.into(), change));
    id_at(trio, through, name).unwrap()
}

fn make_again(trio: &mut Trio, through: MachineId, name: &str) -> TableId {
    let old = id_at(trio, through, name).unwrap();
    set(trio, through, Setting::Table(name.into(), TableChange::Drop(old)));
    trio.run_until(|trio| trio.machine(through).roster().pending_drop_of(name).is_none());
    create(trio, through, name)
}

fn id_at(trio: &Trio, machine: MachineId, name: &str) -> Option<TableId> {
    trio.machine(machine).roster().tables().named(name).map(|table| table.id)
}

fn put(key: Vec<u8>) -> Op {
    Op::Write { id: None, write: Write::Put { key: key.into(), value: "value".into() } }
}

fn look_up(parcel: &'static str) -> Op {
    Op::Where(Box::new(Where { parcel: parcel.into(), ..Where::default() }))
}

fn failure_of(outcome: Outcome) -> (FailureKind, Reason) {
    let Outcome::Failed(failure) = outcome else { panic!("{outcome:?}") };
    (failure.kind, failure.reason)
}

/// Whether the packet could tell `machine` of a newer roster, or is between the replicas of the roster's group and that machine's.
fn is_news_for(machine: MachineId, packet: &Packet) -> bool {
    match packet.message() {
        Message::Roster(_) | Message::RosterDelta(_) | Message::Edition(..) => packet.to == machine,
        Message::Replica(group, ..) => packet.involves(machine) && is_roster_group(*group),
        _ => false,
    }
}

/// Bug 701.
#[test]
fn a_leader_that_has_not_heard_of_a_drop_finds_it_in_its_log() {
    let mut trio = Trio::new();
    let [leader, stale, other] = trio.roles();
    let old = create(&mut trio, leader, "loads");
    trio.hold(move |packet| packet.involves(stale));
    trio.run_ms(2000);
    make_again(&mut trio, leader, "loads");
    trio.hold(move |packet| is_news_for(stale, packet));
    trio.run_until(|trio| trio.last_logged(stale) == trio.last_logged(leader));
    trio.hold(move |packet| is_news_for(stale, packet) || (packet.from == other && packet.is(Kind::PreVote)));
    trio.suspend(leader);
    trio.run_until(|trio| trio.led_term(stale).is_some());
    trio.run_ms(100);
    assert_eq!(id_at(&trio, stale, "loads"), Some(old));
    for op in [put(old.key(b"a")), Op::Get { key: old.key(b"a").into() }] {
        assert_eq!(failure_of(trio.call(stale, op)), (FailureKind::Invalid, Reason::NoSuchTable));
    }
}

/// Bug 812. The machine that takes the request still has the name for the old table, which was empty at the snapshot.
#[test]
fn a_leader_refuses_to_read_a_dropped_table_at_a_snapshot() {
    let mut trio = Trio::new();
    let [leader, stale, _] = trio.roles();
    let old = create(&mut trio, leader, "loads");
    trio.hold(move |packet| packet.involves(stale));
    trio.run_ms(2000);
    make_again(&mut trio, leader, "loads");
    let opening = Snapshots::of(&Fences::all(), SnapshotWish::Open(Duration::from_secs(60)));
    let Outcome::Snapshots(opened) = trio.call(leader, Op::Snapshots(Box::new(opening))) else { panic!() };
    let scan = Op::Scan(Scan::of(&old.in_tree(&Fences::all())));
    for (op, wants_differences) in [(Op::Get { key: old.key(b"a").into() }, false), (scan, true)] {
        let read = AtSnapshot { snapshot: opened[0].snapshot.id, op, wants_differences };
        trio.hold(move |packet| is_news_for(stale, packet));
        assert_eq!(id_at(&trio, stale, "loads"), Some(old));
        let outcome = trio.call(stale, Op::AtSnapshot(Box::new(read)));
        assert_eq!(failure_of(outcome), (FailureKind::Invalid, Reason::NoSuchTable));
    }
}

/// Bug 835.
#[test]
fn a_machine_that_has_not_heard_of_a_drop_does_not_find_the_table_empty() {
    let mut trio = Trio::new();
    let [leader, stale, _] = trio.roles();
    let old = create(&mut trio, leader, "loads");
    assert_eq!(trio.call(leader, put(old.key(b"a"))), Outcome::Written);
    trio.hold(move |packet| is_news_for(stale, packet));
    set(&mut trio, leader, Setting::Table("loads".into(), TableChange::Drop(old)));
    trio.run_ms(2000);
    assert_eq!(id_at(&trio, stale, "loads"), Some(old));
    let scan = Op::Scan(rightlink_wire::Scan::of(&old.keys()));
    for any_replica in [false, true] {
        for op in [scan.clone(), Op::Get { key: old.key(b"a").into() }] {
            let outcome = trio.call_for_table("loads", any_replica, stale, op);
            assert_eq!(failure_of(outcome), (FailureKind::Invalid, Reason::NoSuchTable));
        }
    }
}

/// Bug 853.
#[test]
fn a_read_that_has_waited_through_a_drop_does_not_find_the_table_empty() {
    let mut trio = Trio::new();
    let leader = trio.roles()[0];
    let old = create(&mut trio, leader, "loads");
    assert_eq!(trio.call(leader, put(old.key(b"a"))), Outcome::Written);
    trio.run_ms(2000);
    trio.hold(|packet| matches!(packet.replica(), Some(ReplicaMessage::Confirmed(..))));
    let read = trio.submit(leader, Op::Get { key: old.key(b"a").into() });
    set(&mut trio, leader, Setting::Table("loads".into(), TableChange::Drop(old)));
    trio.run_ms(1200);
    assert!(!trio.is_answered(read));
    trio.hold(|_| false);
    trio.release(|_| true);
    assert_eq!(failure_of(trio.wait(read)), (FailureKind::Invalid, Reason::NoSuchTable));
}

/// Bug 702.
#[test]
fn a_machine_confirms_a_change_of_the_tables_only_once_a_restart_would_find_it() {
    let mut trio = Trio::new();
    let leader = trio.roles()[0];
    // It has no replica of the roster's group, whose log would have the change.
    trio.add_spare(leader);
    let spare = MachineId(4);
    create(&mut trio, leader, "loads");
    trio.disk(spare).is_stalled = true;
    let id = create(&mut trio, leader, "temps");
    trio.run_until(|trio| id_at(trio, spare, "temps") == Some(id));
    let question = AdminRequest::RosterFor(MachineId(0));
    assert!(trio.ask(spare, &question).is_err());
    trio.disk(spare).is_stalled = false;
    trio.run_ms(2);
    assert!(matches!(trio.ask(spare, &question), Ok(AdminReply::Roster(_))));
    trio.hold(move |packet| packet.involves(spare));
    trio.restart(spare);
    assert_eq!(id_at(&trio, spare, "temps"), Some(id));
}

/// Bug 706. The machine hears a majority of its other groups, and so has no reason to think that it is cut off.
#[test]
fn a_machine_gives_no_final_refusal_by_a_roster_that_it_cannot_confirm() {
    let mut trio = Trio::new();
    let [leader, stale, _] = trio.roles();
    let table = |name: &str| Op::from(&AdminRequest::Tables(Some(name.into())));
    for op in [table("loads"), look_up("P")] {
        assert_eq!(failure_of(trio.call(stale, op)).0, FailureKind::Invalid);
    }
    trio.hold(move |packet| is_news_for(stale, packet));
    trio.run_ms(2000);
    create(&mut trio, leader, "loads");
    set(&mut trio, leader, Setting::ParcelIndex(true));
    for op in [table("loads"), look_up("P")] {
        let Outcome::Failed(failure) = trio.call(stale, op) else { panic!("it has heard") };
        assert!(failure.kind != FailureKind::Invalid && failure.may_be_cut_off, "{failure:?}");
    }
}

/// Bug 706.
#[test]
fn a_machine_that_is_cut_off_does_not_say_what_a_name_means() {
    let mut trio = Trio::new();
    let [leader, stale, _] = trio.roles();
    create(&mut trio, leader, "loads");
    trio.hold(move |packet| packet.involves(stale));
    trio.run_ms(3000);
    make_again(&mut trio, leader, "loads");
    assert!(trio.ask(stale, &AdminRequest::Tables(Some("loads".into()))).unwrap_err().contains("cut off"));
}

/// Bug 704.
#[test]
fn a_forged_proof_reads_nothing_but_scans() {
    let mut trio = Trio::new();
    let leader = trio.roles()[0];
    let table = create(&mut trio, leader, "payroll");
    set(&mut trio, leader, Setting::ParcelIndex(true));
    let keys = [table.key(b"ann"), b"twelve bytesann".to_vec(), rightlink_wire::scan_key(17, 5, b"ann")];
    keys.iter().for_each(|key| assert_eq!(trio.call(leader, put(key.clone())), Outcome::Written));
    trio.run_ms(1000);
    let positions = Vec::from_iter(keys.iter().map(|key| entry::position_of_record(key)));
    let proof = codec::encode(&(trio.machine(leader).roster().parcel_index(), positions)).into();
    let request = Where { parcel: "ann".into(), proof, ..Where::default() };
    let Outcome::Whereabouts(page) = trio.call(leader, Op::Where(Box::new(request))) else { panic!() };
    assert_eq!(keys_of(&page.scans), keys[2..]);
}

fn keys_of(rows: &Rows) -> Vec<Vec<u8>> {
    rows.iter().map(|(key, _)| key.to_vec()).collect()
}

/// Bug 713.
#[test]
fn an_atomic_write_is_refused_if_any_of_its_puts_is_for_a_leaf_that_nobody_can_read() {
    let mut trio = Trio::with(Settings { leaf_records: 2, ..Settings::default() });
    trio.set_limits(Limits {
        checkpoint_interval: Duration::from_millis(100),
        tail_bytes: 0,
        ..Limits::default()
    });
    let machines = trio.roles();
    let table = create(&mut trio, machines[0], "bank");
    let key = |number: u8| Bytes::from(table.key(&[b'a', b'/', number]));
    (0..8).for_each(|number| _ = trio.call(machines[0], put(key(number).into())));
    trio.run_ms(3000);
    for id in machines {
        trio.disk(id).pages.retain(|_, records| records.iter().all(|record| record.key != key(7)));
        trio.restart(id);
    }
    trio.run_ms(5000);
    let leader = trio.roles()[0];
    failure_of(trio.call(leader, Op::Get { key: key(7) }));
    trio.run_ms(2000);
    let mut write_beside = |other| {
        let steps = Atomic::new([key(0), other].map(|key| Step::put(key, "value"))).unwrap();
        trio.call(leader, Op::Write { id: None, write: Write::Atomic(Box::new(steps)) })
    };
    assert!(matches!(write_beside(key(1)), Outcome::Revised(_)));
    failure_of(write_beside(key(7)));
}

/// Bug 714.
#[test]
fn a_range_delete_of_another_table_than_the_one_named_is_not_in_the_trail() {
    let mut trio = Trio::new();
    let leader = trio.roles()[0];
    let [scratch, payroll] = ["scratch", "payroll"].map(|name| create(&mut trio, leader, name));
    for (id, table) in [(1 << 40, payroll), (1 << 41, scratch)] {
        let op = Op::Write { id: None, write: Write::Clear { from: table.key(b"").into(), to: None } };
        let (scope, now) = (Scope::Table("scratch".to_owned().into()), trio.now(leader));
        trio.machine_mut(leader).handle_request(now, ClientId(1), Request { scope, ..Request::new(id, op) });
        trio.run_ms(500);
    }
    let erased = trio.machine(leader).audit_trail().filter_map(|entry| match &entry.act {
        Act::Erase(keys) => Some(keys.clone()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(erased), [scratch.keys()]);
}
