//! Deadlines that outlast a suspension, and those of a machine that the leader does not know.

use std::time::Duration;

use rightlink_wire::{Condition, Conditional, Op, Outcome, Reading, Stamp, Validity, Write};

use super::trio::{Packet, Trio, found, get, put};
use crate::MachineId;
use crate::message::Message;

/// Returns the deadline of a client that has just had a stamp from `issuer`.
fn deadline_by(trio: &Trio, issuer: MachineId, millis: u64) -> Validity {
    let env = &trio.machine(issuer).env;
    let stamp = Stamp(env.clock.read(trio.now(issuer)).0 + millis);
    Validity::until(Some(Reading { stamp, run: env.run() }))
}

/// Has these machines notice that they were suspended for seven seconds, which their monotonic clocks have not counted.
fn wake(trio: &mut Trio, machines: &[MachineId]) {
    for &machine in machines {
        let now = trio.now(machine);
        trio.machine_mut(machine).handle_gap(now, Duration::from_secs(7));
    }
}

fn is_lapsed(trio: &mut Trio, validity: Validity, to: MachineId, value: &'static str) -> bool {
    let request = trio.submit_valid(validity, to, put(value));
    matches!(trio.wait(request), Outcome::Failed(failure) if failure.is_lapsed())
}

fn is_forwarded_write(packet: &Packet) -> bool {
    matches!(packet.message(), Message::Query { ask, .. } if ask.is_write())
}

#[test]
fn no_machine_takes_a_deadline_from_before_all_were_suspended() {
    let mut trio = Trio::new();
    let all @ [leader, ..] = trio.roles();
    let late = all.map(|issuer| deadline_by(&trio, issuer, 5_000));
    wake(&mut trio, &all);
    // The second round comes after heartbeats have brought new bounds on the clocks.
    for _ in 0..2 {
        trio.write(leader, "confirmed");
        for (validity, to) in late.iter().flat_map(|validity| all.map(|to| (validity.clone(), to))) {
            assert!(is_lapsed(&mut trio, validity, to, "given up"));
        }
        assert_eq!(trio.call(leader, get()), found("confirmed"));
        trio.run_ms(1000);
    }
    for (issuer, to) in all.into_iter().flat_map(|issuer| all.map(|to| (issuer, to))) {
        let validity = deadline_by(&trio, issuer, 5_000);
        assert!(!is_lapsed(&mut trio, validity, to, "new"));
    }
}

#[test]
fn a_write_that_was_forwarded_before_the_leader_woke_has_lapsed() {
    let mut trio = Trio::new();
    let all @ [leader, follower, _] = trio.roles();
    trio.write(follower, "first");
    trio.hold(is_forwarded_write);
    trio.submit_valid(deadline_by(&trio, follower, 5_000), follower, put("given up"));
    trio.run_until_sent(is_forwarded_write);
    wake(&mut trio, &all);
    trio.write(leader, "confirmed");
    trio.release(|_| true);
    trio.run_ms(200);
    assert_eq!(trio.call(leader, get()), found("confirmed"));
}

#[test]
fn a_write_that_waits_in_its_leader_during_a_suspension_lapses() {
    let mut trio = Trio::new();
    let all @ [leader, ..] = trio.roles();
    let Op::Get { key } = get() else { unreachable!() };
    trio.write(leader, "first");
    trio.hold(|packet| packet.raft().is_some());
    trio.submit(leader, Op::Write { id: None, write: Write::Delete { key: key.clone() } });
    trio.run_ms(20);
    let claim = Write::Conditional(Conditional::new(key, Some("given up".into()), Some(Condition::Absent)));
    trio.submit_valid(deadline_by(&trio, leader, 5_000), leader, Op::Write { id: None, write: claim });
    trio.run_ms(20);
    wake(&mut trio, &all);
    trio.hold(|_| false);
    trio.release(|_| true);
    trio.run_ms(200);
    assert_eq!(trio.call(leader, get()), Outcome::Value(None));
}

/// Returns a cluster, its leader, and a machine on whose clock no heartbeat gives that a bound, as if they shared no group.
fn with_stranger() -> (Trio, MachineId, MachineId) {
    let mut trio = Trio::new();
    let [leader, stranger, _] = trio.roles();
    trio.hold(is_heartbeat);
    trio.restart(stranger);
    trio.run_ms(1000);
    assert_eq!(trio.machine(leader).env.peer_clocks.ceiling_taken_at(stranger), None);
    (trio, leader, stranger)
}

fn is_heartbeat(packet: &Packet) -> bool {
    matches!(packet.message(), Message::MachineHeartbeat(_))
}

fn is_question(packet: &Packet) -> bool {
    matches!(packet.message(), Message::WhatTime { .. })
}

#[test]
fn a_leader_asks_once_about_the_deadlines_of_a_machine_that_it_does_not_know() {
    let (mut trio, leader, stranger) = with_stranger();
    let [first, second, short] = [5_000, 5_000, 200].map(|millis| deadline_by(&trio, stranger, millis));
    assert!(!is_lapsed(&mut trio, first, leader, "first"));
    trio.hold(|packet| is_heartbeat(packet) || is_question(packet));
    assert!(!is_lapsed(&mut trio, second, leader, "second"));
    trio.run_ms(200);
    assert!(is_lapsed(&mut trio, short, leader, "late"));
    assert_eq!(trio.call(leader, get()), found("second"));
}

#[test]
fn an_answer_shows_no_deadline_to_lie_ahead_that_is_from_before_a_restart_or_a_suspension() {
    for restarts in [false, true] {
        let (mut trio, leader, stranger) = with_stranger();
        let late = deadline_by(&trio, stranger, 60_000);
        if restarts {
            trio.restart(stranger)
        } else {
            wake(&mut trio, &[stranger])
        }
        trio.run_ms(1000);
        assert!(is_lapsed(&mut trio, late, leader, "late"));
        let validity = deadline_by(&trio, stranger, 5_000);
        assert!(!is_lapsed(&mut trio, validity, leader, "new"));
    }
}

#[test]
fn only_the_first_writes_wait_for_a_machine_that_does_not_answer() {
    let (mut trio, leader, stranger) = with_stranger();
    let validity = deadline_by(&trio, stranger, 60_000);
    trio.hold(|packet| is_heartbeat(packet) || is_question(packet));
    for longest_ms in [510, 5] {
        let began = trio.now(leader);
        assert!(is_lapsed(&mut trio, validity.clone(), leader, "unchecked"));
        assert!(trio.now(leader) - began <= Duration::from_millis(longest_ms));
    }
    trio.release(is_question);
    trio.run_ms(10);
    assert!(!is_lapsed(&mut trio, validity, leader, "checked"));
}
