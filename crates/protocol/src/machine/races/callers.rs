//! A revoked caller stays out, and a greedy one takes only its share.

use bytes::Bytes;
use rightlink_tree::MAX_KEY_BYTES;
use rightlink_wire::{FailureKind, Op, Outcome, Scan, SessionId, Stamp, Write, WriteId};

use super::trio::{RequestId, Trio, found, get, put};
use crate::admin::{AdminRequest, Setting};
use crate::roster::Settings;
use crate::{ClientId, Limits, MachineId};

const OTHER_PARTY: ClientId = ClientId(2);
/// The most that a machine may build for a burst of reads before any of it is sent.
const BYTES_AT_ONCE: usize = 5 << 20;
const PAGE_BYTES: usize = 60_000;

/// A quiet cluster in which a scan of everything brings [`PAGE_BYTES`].
fn with_large_page() -> (Trio, [MachineId; 3]) {
    let mut trio = Trio::new();
    let roles = trio.roles();
    let write = Write::Put { key: "large".into(), value: vec![7; PAGE_BYTES].into() };
    assert_eq!(trio.call(roles[0], Op::Write { id: None, write }), Outcome::Written);
    trio.write(roles[0], "value");
    trio.run_ms(500);
    (trio, roles)
}

fn scan_of_everything() -> Op {
    Op::Scan(Scan { from: "".into(), to: None, reverse: false, max_rows: 0, max_bytes: 0 })
}

fn burst_of_scans(trio: &mut Trio, to: MachineId) -> Vec<RequestId> {
    (0..1000).map(|_| trio.submit(to, scan_of_everything())).collect()
}

#[test]
fn the_pages_of_a_burst_of_scans_are_built_a_few_at_a_time() {
    for role in 0..2 {
        let (mut trio, roles) = with_large_page();
        let scans = burst_of_scans(&mut trio, roles[role]);
        for _ in 0..200 {
            let before = trio.answered_bytes(&scans);
            trio.run_ms(1);
            let built = trio.answered_bytes(&scans) - before;
            assert!(built <= BYTES_AT_ONCE, "one poll built {built} bytes");
        }
        assert!(trio.answered_bytes(&scans) >= scans.len() * PAGE_BYTES, "some scan was not served");
    }
}

#[test]
fn a_burst_of_scans_does_not_keep_another_party_waiting() {
    let (mut trio, [leader, ..]) = with_large_page();
    let scans = burst_of_scans(&mut trio, leader);
    let scan = Scan { from: "key".into(), to: Some("l".into()), reverse: false, max_rows: 0, max_bytes: 0 };
    let others = [get(), Op::Scan(scan)].map(|op| trio.submit_as(OTHER_PARTY, leader, op));
    assert_eq!(trio.wait(others[0]), found("value"));
    assert!(matches!(trio.wait(others[1]), Outcome::Page(_)));
    assert!(trio.answered_bytes(&scans) <= BYTES_AT_ONCE);
}

#[test]
fn no_pages_are_built_for_a_machine_whose_link_is_congested() {
    let (mut trio, [leader, follower, _]) = with_large_page();
    trio.machine_mut(leader).handle_congestion([follower].into_iter());
    let forwarded = |_| trio.submit_for_leader(Default::default(), follower, scan_of_everything());
    let scans = Vec::from_iter((0..1000).map(forwarded));
    trio.run_ms(100);
    assert_eq!(trio.answered_bytes(&scans), 0);
    assert_eq!(trio.call(leader, get()), found("value"));
    trio.machine_mut(leader).handle_congestion([].into_iter());
    assert!(scans.into_iter().all(|scan| matches!(trio.wait(scan), Outcome::Page(_))));
}

#[test]
fn a_follower_serves_a_burst_of_scans_itself() {
    let (mut trio, [leader, follower, _]) = with_large_page();
    let reads = |trio: &Trio| [leader, follower].map(|id| trio.machine(id).status().counters.reads);
    let before = reads(&trio);
    let scans = burst_of_scans(&mut trio, follower);
    assert!(scans.into_iter().all(|scan| matches!(trio.wait(scan), Outcome::Page(_))));
    assert_eq!(reads(&trio), [before[0], before[1] + 1000]);
}

#[test]
fn a_burst_of_reports_is_refused_to_its_party_alone() {
    let (mut trio, [leader, ..]) = with_large_page();
    for name in 0..500 {
        let revoke = AdminRequest::Set(Setting::Revoke(format!("{name:060}")));
        trio.submit(leader, Op::from(&revoke));
    }
    trio.run_ms(500);
    let reports: Vec<_> = (0..1000).map(|_| trio.submit(leader, Op::from(&AdminRequest::Roster))).collect();
    let other = trio.submit_as(OTHER_PARTY, leader, Op::from(&AdminRequest::Roster));
    assert!(matches!(trio.wait(other), Outcome::Admin(_)));
    let last = trio.wait(reports[999]);
    assert!(matches!(last, Outcome::Failed(failure) if failure.kind == FailureKind::Overloaded));
    assert!(trio.answered_bytes(&reports) <= 2 * BYTES_AT_ONCE);
}

#[test]
fn a_revocation_is_on_every_disk_long_before_the_next_checkpoint() {
    let mut trio = Trio::new();
    let machines = trio.roles();
    let knows = |trio: &Trio, id, name: &str| trio.machine(id).roster().settings.revoked.contains(name);
    // The first change brings a checkpoint at once, and the next would have to wait for a second.
    for name in ["earlier", "stolen"] {
        let revoke = AdminRequest::Set(Setting::Revoke(name.into()));
        assert!(matches!(trio.call(machines[0], Op::from(&revoke)), Outcome::Admin(_)));
        trio.run_until(|trio| machines.iter().all(|&id| knows(trio, id, name)));
        trio.run_ms(2);
    }
    for id in machines {
        trio.restart(id);
        assert!(knows(&trio, id, "stolen"), "{id} has forgotten");
    }
}

#[test]
fn writes_that_are_stamped_in_the_future_leave_searches_for_another_party() {
    let mut trio = Trio::new();
    let [_, follower, _] = trio.roles();
    let id = Some(WriteId { session: SessionId(7), number: 1, stamp: Stamp(1 << 40), settled_below: 1 });
    for _ in 0..5000 {
        trio.submit(follower, Op::Write { id, write: Write::Delete { key: "other".into() } });
    }
    let other = trio.submit_as(OTHER_PARTY, follower, put("value"));
    assert_eq!(trio.wait(other), Outcome::Written);
}

#[test]
fn large_writes_that_are_stamped_in_the_future_leave_memory_for_another_party() {
    static VALUE: [u8; 64 << 10] = [7; 64 << 10];
    let large = |id| Op::Write { id, write: Write::Put { key: "key".into(), value: VALUE[..].into() } };
    let mut trio = Trio::new();
    let [_, follower, _] = trio.roles();
    trio.write(follower, "value");
    let id = Some(WriteId { session: SessionId(7), number: 1, stamp: Stamp(1 << 40), settled_below: 1 });
    for _ in 0..1000 {
        trio.submit(follower, large(id));
    }
    let others: Vec<_> = (0..4).map(|_| trio.submit_as(OTHER_PARTY, follower, large(None))).collect();
    others.into_iter().for_each(|other| assert_eq!(trio.wait(other), Outcome::Written));
}

#[test]
fn a_leader_refuses_invented_sessions_and_serves_another_depot() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    let delete = |depot: u32, session| Op::Write {
        id: Some(WriteId { session: SessionId(session), number: 1, stamp: Stamp(1), settled_below: 1 }),
        write: Write::Delete { key: depot.to_be_bytes().to_vec().into() },
    };
    let is_refused = (0..30).any(|burst| {
        let sessions = burst * 10_000..(burst + 1) * 10_000;
        let last =
            sessions.map(|session| trio.submit(leader, delete(17, session))).fold(None, |_, last| Some(last));
        matches!(trio.wait(last.unwrap()), Outcome::Failed(failure) if failure.message.contains("sessions"))
    });
    assert!(is_refused);
    assert_eq!(trio.call(leader, delete(40, 1)), Outcome::Written);
}

/// Text keys share one allowance. The flood comes through a follower as well, which forwards for both parties.
#[test]
fn a_party_that_invents_sessions_leaves_room_for_another_that_writes_the_same_keys() {
    let mut trio = Trio::new();
    let [leader, follower, _] = trio.roles();
    let delete = |session, number| Op::Write {
        id: Some(WriteId { session: SessionId(session), number, stamp: Stamp(1), settled_below: number }),
        write: Write::Delete { key: "text".into() },
    };
    let mut sessions = 1..;
    for (machine, burst) in [(leader, 10_000), (follower, 100)] {
        let is_refused = (0..30).any(|_| {
            let requests = sessions.by_ref().take(burst).map(|session| trio.submit(machine, delete(session, 1)));
            let last = requests.fold(None, |_, last| Some(last));
            matches!(trio.wait(last.unwrap()), Outcome::Failed(failure) if failure.message.contains("sessions"))
        });
        assert!(is_refused);
    }
    for (machine, session) in [leader, follower].into_iter().zip(sessions) {
        for number in [1, 2, 100, 1000] {
            let request = trio.submit_as(OTHER_PARTY, machine, delete(session, number));
            assert_eq!(trio.wait(request), Outcome::Written);
        }
    }
}

/// The proxy asks a follower as well, which forwards for both its callers.
#[test]
fn a_caller_that_invents_sessions_leaves_room_for_another_behind_the_same_proxy() {
    const PROXY: ClientId = ClientId(7 << (u64::BITS - ClientId::PARTY_BITS) | 1);
    let mut trio = Trio::new();
    let [leader, follower, _] = trio.roles();
    let delete = |session| Op::Write {
        id: Some(WriteId { session: SessionId(session), number: 1, stamp: Stamp(1), settled_below: 1 }),
        write: Write::Delete { key: "text".into() },
    };
    let mut sessions = 1..;
    for (machine, burst) in [(leader, 10_000), (follower, 100)] {
        let is_refused = (0..30).any(|_| {
            let requests = sessions.by_ref().take(burst).map(|n| trio.submit_for(PROXY, 1, machine, delete(n)));
            let last = requests.fold(None, |_, last| Some(last));
            matches!(trio.wait(last.unwrap()), Outcome::Failed(failure) if failure.message.contains("sessions"))
        });
        assert!(is_refused);
    }
    for (machine, session) in [leader, follower].into_iter().zip(sessions) {
        let request = trio.submit_for(PROXY, 2, machine, delete(session));
        assert_eq!(trio.wait(request), Outcome::Written);
    }
}

fn numbered(number: u32) -> Bytes {
    format!("{number:05}").into()
}

fn put_numbered(number: u32) -> Op {
    Op::Write { id: None, write: Write::Put { key: numbered(number), value: "v".into() } }
}

fn clear(from: Bytes, to: Bytes) -> Op {
    Op::Write { id: None, write: Write::Clear { from, to: Some(to) } }
}

/// A leader judges the sessions by what it has applied, and each of these could leave a cursor as long as a key.
#[test]
fn a_burst_of_range_deletes_cannot_add_more_cursors_than_a_group_has_room_for() {
    let mut trio = Trio::with(Settings::default());
    let [leader, ..] = trio.roles();
    let step = |session| Op::Write {
        id: Some(WriteId { session: SessionId(session), number: 1, stamp: Stamp(1), settled_below: 1 }),
        write: Write::Clear { from: "".into(), to: None },
    };
    let steps: Vec<_> = (1..=30_000).map(|session| trio.submit(leader, step(session))).collect();
    let other = trio.submit_as(OTHER_PARTY, leader, put("value"));
    assert_eq!(trio.wait(other), Outcome::Written);
    let mut taken = 0;
    for step in steps {
        match trio.wait(step) {
            Outcome::Cleared { .. } => taken += 1,
            Outcome::Failed(failure) if failure.kind == FailureKind::Overloaded => {}
            outcome => panic!("{outcome:?}"),
        }
    }
    assert!(taken * MAX_KEY_BYTES <= Limits::default().session_bytes / 2, "{taken} were taken at once");
    assert_eq!(trio.call(leader, step(30_001)), Outcome::Cleared { cursor: None });
}

#[test]
fn a_burst_of_range_deletes_leaves_room_for_another_partys() {
    // Through many machines' audit trails, a burst meets the leader's queue and not that of one trail.
    for submit in [Trio::submit_as, Trio::submit_past_trail] {
        let mut trio = Trio::with(Settings::default());
        let [leader, ..] = trio.roles();
        let step = |session| Op::Write {
            id: Some(WriteId { session: SessionId(session), number: 1, stamp: Stamp(1), settled_below: 1 }),
            write: Write::Clear { from: "".into(), to: None },
        };
        (1..=9000).for_each(|session| _ = submit(&mut trio, ClientId(1), leader, step(session)));
        let other = submit(&mut trio, OTHER_PARTY, leader, step(9001));
        assert_eq!(trio.wait(other), Outcome::Cleared { cursor: None });
    }
}

#[test]
fn a_flood_of_large_values_leaves_room_at_the_leader_for_another_party() {
    static VALUE: [u8; 64 << 10] = [7; 64 << 10];
    // Plain puts fill the leader's queue. Those that give way to a record wait beside it, so both together fill its budget.
    for conditional in [0, 112] {
        let mut trio = Trio::with(Settings::default());
        let [leader, ..] = trio.roles();
        let write = |session, bytes: usize| {
            let (key, value) = (format!("{session}").into(), Bytes::from_static(&VALUE[..bytes]));
            Op::Write {
                id: Some(WriteId {
                    session: SessionId(session),
                    number: 1,
                    stamp: Stamp(1),
                    settled_below: 1,
                }),
                write: match session <= conditional {
                    true => Write::PutIfAbsent { key: "same".into(), value },
                    false => Write::Put { key, value },
                },
            }
        };
        let flood = Vec::from_iter((1..=400).map(|session| trio.submit(leader, write(session, VALUE.len()))));
        let others =
            [write(401, 10), write(402, VALUE.len())].map(|op| trio.submit_as(OTHER_PARTY, leader, op));
        assert_eq!(others.map(|request| trio.wait(request)), [Outcome::Written, Outcome::Written]);
        assert!(
            matches!(trio.wait(flood[399]), Outcome::Failed(failure) if failure.kind == FailureKind::Overloaded)
        );
    }
}

/// Bug 383.
#[test]
fn so_does_a_flood_of_small_writes() {
    let mut trio = Trio::with(Settings::default());
    let [leader, ..] = trio.roles();
    let flood = Vec::from_iter((1..=40_000).map(|session| trio.submit(leader, put_of_size(session, 250))));
    let other = trio.submit_as(OTHER_PARTY, leader, put_of_size(40_001, 250));
    assert_eq!(trio.wait(other), Outcome::Written);
    let last = trio.wait(flood[39_999]);
    assert!(matches!(last, Outcome::Failed(failure) if failure.kind == FailureKind::Overloaded));
}

fn put_of_size(session: u64, bytes: usize) -> Op {
    let id = WriteId { session: SessionId(session), number: 1, stamp: Stamp(1), settled_below: 1 };
    Op::Write {
        id: Some(id),
        write: Write::Put { key: format!("{session}").into(), value: vec![7; bytes].into() },
    }
}

#[test]
fn a_flood_through_a_proxy_leaves_room_for_its_other_callers_and_invented_ones_leave_room_for_another_party()
{
    let (mut trio, proxy) = (Trio::with(Settings::default()), ClientId(9 << 48));
    let [leader, ..] = trio.roles();
    (1..=400).for_each(|session| _ = trio.submit_for(proxy, 1, leader, put_of_size(session, 64 << 10)));
    let neighbour = trio.submit_for(proxy, 2, leader, put_of_size(401, 64 << 10));
    (500..900)
        .for_each(|caller| _ = trio.submit_for(proxy, caller, leader, put_of_size(caller.into(), 64 << 10)));
    let stranger = trio.submit_as(OTHER_PARTY, leader, put_of_size(402, 64 << 10));
    assert_eq!([neighbour, stranger].map(|request| trio.wait(request)), [Outcome::Written, Outcome::Written]);
}

/// Leaves of the usual size, after a range delete and a put for each of the even numbers below 1,000.
fn after_small_range_deletes() -> (Trio, MachineId) {
    let mut trio = Trio::with(Settings::default());
    let [leader, ..] = trio.roles();
    for number in (0..1000).step_by(2) {
        let only = clear(numbered(number), numbered(number + 1));
        assert_eq!(trio.call(leader, only), Outcome::Cleared { cursor: None });
        assert_eq!(trio.call(leader, put_numbered(number)), Outcome::Written);
    }
    (trio, leader)
}

fn keys_left(trio: &mut Trio, leader: MachineId) -> Vec<Bytes> {
    let mut scan = Scan { from: "".into(), to: None, reverse: false, max_rows: 0, max_bytes: 0 };
    let mut keys = Vec::new();
    loop {
        let Outcome::Page(page) = trio.call(leader, Op::Scan(scan.clone())) else {
            panic!("the scan failed")
        };
        keys.extend(page.rows.iter().map(|(key, _)| Bytes::copy_from_slice(key)));
        let Some(cursor) = page.cursor else { return keys };
        scan.resume(cursor);
    }
}

#[test]
fn small_range_deletes_do_not_leave_a_leaf_for_each_record() {
    let (trio, leader) = after_small_range_deletes();
    let nodes: usize = trio.machine(leader).inspect().iter().map(|(.., nodes)| nodes.len()).sum();
    assert!(nodes < 250, "{nodes} nodes");
}

#[test]
fn a_range_delete_that_cuts_no_leaf_removes_exactly_its_keys() {
    let (mut trio, leader) = after_small_range_deletes();
    let mut expected: Vec<_> = (0..1000).step_by(2).map(numbered).collect();
    for (from, to) in (121..990).step_by(20).map(|from| (from, from + 9)) {
        // This put is ahead of the range delete in the log, and not yet in the leaf that the leader looks at.
        trio.submit(leader, put_numbered(from + 2));
        trio.run_ms(1);
        let mut cursor = Some(numbered(from));
        while let Some(from) = cursor {
            let Outcome::Cleared { cursor: next } = trio.call(leader, clear(from, numbered(to))) else {
                panic!("the range delete failed")
            };
            cursor = next;
        }
        expected.retain(|key| !(numbered(from)..numbered(to)).contains(key));
    }
    assert_eq!(keys_left(&mut trio, leader), expected);
}

#[test]
fn a_range_delete_that_cuts_no_leaf_is_not_starved_by_puts_to_that_leaf() {
    let (mut trio, leader) = after_small_range_deletes();
    let (from, to) = (991, 995);
    let mut step = None;
    for ms in 0..200 {
        // So some put is always ahead of it in the log.
        trio.submit(leader, put_numbered(to + 1));
        if ms == 5 {
            trio.submit(leader, put_numbered(from + 2));
            step = Some(trio.submit(leader, clear(numbered(from), numbered(to))));
        }
        trio.run_ms(1);
    }
    assert!(step.is_some_and(|step| trio.is_answered(step)), "it is still being tried");
    assert_eq!(trio.wait(step.unwrap()), Outcome::Cleared { cursor: None });
    assert!(keys_left(&mut trio, leader).ends_with(&[990, 996, 998].map(numbered)));
}
