//! Thrifty replication: a leader spares one follower, and loses next to no time when the other fails.

use rightlink_wire::{Op, Outcome};

use super::trio::{Packet, Trio, found, get, put};
use crate::MachineId;
use crate::base::raft::Kind;
use crate::message::replica::ReplicaMessage::{Confirm, Confirmed};

fn is_confirm(packet: &Packet) -> bool {
    matches!(packet.replica(), Some(Confirm(..)))
}

/// Returns a cluster in steady work, with its leader, the follower that it asks, and the one that it spares.
fn in_steady_work() -> (Trio, [MachineId; 3]) {
    let mut trio = Trio::new();
    let [leader, a, b] = trio.roles();
    (0..8).for_each(|_| trio.write(leader, "old"));
    trio.run_ms(20);
    trio.hold(|_| false);
    assert_eq!(trio.call(leader, get()), found("old"));
    let was_asked = [a, b].map(|id| trio.sent(|packet| packet.to == id && is_confirm(packet)).is_some());
    assert_ne!(was_asked[0], was_asked[1], "exactly one follower is asked");
    (trio, if was_asked[0] { [leader, a, b] } else { [leader, b, a] })
}

/// Returns how many milliseconds of simulated time the request takes.
fn time_ms(trio: &mut Trio, leader: MachineId, op: Op) -> u32 {
    let request = trio.submit(leader, op);
    let mut elapsed = 0;
    while !trio.is_answered(request) {
        trio.run_ms(1);
        elapsed += 1;
    }
    assert!(!matches!(trio.wait(request), Outcome::Failed(_)));
    elapsed
}

#[test]
fn a_write_is_acknowledged_before_the_spare_follower_is_sent_it() {
    let (mut trio, [leader, _, spare]) = in_steady_work();
    let brings_entry = move |packet: &Packet| {
        packet.to == spare && packet.raft().is_some_and(|raft| !raft.entries.is_empty())
    };
    trio.write(leader, "new");
    assert!(trio.sent(brings_entry).is_none());
    trio.run_ms(10);
    assert!(trio.sent(brings_entry).is_some());
}

#[test]
fn a_frozen_follower_delays_one_request_a_little_and_is_then_spared() {
    for op in [get(), put("new")] {
        let (mut trio, [leader, asked, _]) = in_steady_work();
        let usual = time_ms(&mut trio, leader, op.clone());
        trio.suspend(asked);
        assert!((usual + 1..=3 * usual + 1).contains(&time_ms(&mut trio, leader, op.clone())));
        for _ in 0..20 {
            assert_eq!(time_ms(&mut trio, leader, op.clone()), usual);
        }
    }
}

#[test]
fn a_confirmation_waits_for_an_acknowledgment_but_not_for_a_hung_disk() {
    let (mut trio, [leader, asked, spare]) = in_steady_work();
    let is_confirmed = |packet: &Packet| matches!(packet.replica(), Some(Confirmed(..)));
    trio.suspend(spare);
    trio.disk(asked).is_stalled = true;
    trio.hold(|_| false);
    trio.submit(leader, put("new"));
    trio.run_ms(1);
    let read = trio.submit(leader, get());
    trio.run_ms(2);
    assert!(trio.sent(is_confirmed).is_none());
    trio.run_ms(3);
    assert!(trio.is_answered(read));
}

/// The spare follower usually lacks the last entries, and may well be the first in line to campaign.
#[test]
fn a_candidate_with_an_older_log_makes_the_other_follower_stand_at_once() {
    let mut trio = Trio::new();
    let [leader, behind, ahead] = trio.roles();
    trio.hold(move |packet| packet.to == behind && packet.is(Kind::Append));
    trio.write(leader, "new");
    trio.run_ms(3000);
    trio.suspend(leader);
    trio.run_until_sent(|packet| packet.is(Kind::PreVote));
    assert!(trio.sent(|packet| packet.from == ahead && packet.is(Kind::PreVote)).is_none());
    trio.run_ms(1);
    assert!(trio.sent(|packet| packet.from == ahead && packet.is(Kind::PreVote)).is_some());
}

#[test]
fn a_follower_does_not_answer_the_news_of_a_commit() {
    let (mut trio, [leader, asked, spare]) = in_steady_work();
    trio.run_ms(200);
    trio.write(leader, "new");
    trio.run_ms(15);
    trio.hold(|_| false);
    trio.run_until_sent(|packet| packet.is(Kind::Heartbeat));
    trio.run_ms(10);
    assert!(trio.sent(|packet| packet.is(Kind::HeartbeatReply)).is_none());
    assert!([asked, spare].iter().all(|&follower| trio.nodes(follower) == trio.nodes(leader)));
}
