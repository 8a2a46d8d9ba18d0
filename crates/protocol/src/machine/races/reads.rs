//! Rule 7: a read that begins after a write was acknowledged never returns the value from before it.

use rightlink_wire::{Condition, Conditional, Op, Outcome, Write};

use super::trio::{Packet, Trio, found, get, put};
use crate::MachineId;
use crate::admin::{AdminRequest, ProofStatus};
use crate::base::raft::{Kind, RaftMessage};
use crate::message::replica::ReplicaMessage::{AskCommitted, Committed, Confirm, Confirmed, Rejoin};

/// A quiet cluster in which every replica has applied the value `old`.
fn with_old_value() -> (Trio, [MachineId; 3]) {
    let mut trio = Trio::new();
    let roles = trio.roles();
    trio.write(roles[0], "old");
    trio.run_ms(500);
    (trio, roles)
}

/// The leader sleeps while the other two elect another and write `new`. It wakes sure that it still leads.
fn replace_unawares(trio: &mut Trio, leader: MachineId) {
    trio.suspend(leader);
    trio.run_until(|trio| trio.roles()[0] != leader);
    trio.write(trio.roles()[0], "new");
    trio.resume(leader);
    assert!(trio.led_term(leader).is_some());
}

fn is_confirm(packet: &Packet) -> bool {
    matches!(packet.replica(), Some(Confirm(..)))
}

fn is_confirmed(packet: &Packet) -> bool {
    matches!(packet.replica(), Some(Confirmed(..)))
}

fn is_question(packet: &Packet) -> bool {
    matches!(packet.replica(), Some(AskCommitted(..)))
}

#[test]
fn a_read_does_not_share_a_round_that_began_before_it_arrived() {
    let (mut trio, [leader, ..]) = with_old_value();
    trio.hold(is_confirmed);
    let early = trio.submit(leader, get());
    trio.run_until_sent(is_confirmed);

    trio.hold(move |packet| packet.involves(leader));
    replace_unawares(&mut trio, leader);
    let late = trio.submit(leader, get());
    trio.release(is_confirmed);
    assert_eq!(trio.wait(early), found("old"));
    assert_ne!(trio.wait(late), found("old"));
}

#[test]
fn the_confirmation_of_one_round_does_not_settle_a_later_one_that_is_in_flight() {
    let (mut trio, [leader, ..]) = with_old_value();
    trio.hold(is_confirmed);
    let early = trio.submit(leader, get());
    trio.run_until_sent(is_confirmed);

    trio.hold(move |packet| packet.involves(leader));
    replace_unawares(&mut trio, leader);
    trio.hold(move |packet| packet.involves(leader));
    let late = trio.submit(leader, get());
    trio.run_ms(1);
    assert!(trio.sent(is_confirm).is_some(), "the second round has not begun");
    trio.release(is_confirmed);
    assert_eq!(trio.wait(early), found("old"));
    assert_ne!(trio.wait(late), found("old"));
}

/// Each term numbers its rounds from one.
#[test]
fn a_leader_does_not_count_a_confirmation_that_was_meant_for_its_earlier_term() {
    let (mut trio, [leader, ..]) = with_old_value();
    (0..10).for_each(|_| assert_eq!(trio.call(leader, get()), found("old")));
    let first_term = trio.led_term(leader);
    trio.hold(is_confirmed);
    trio.submit(leader, get());
    trio.run_until_sent(is_confirmed);

    // It loses the lead, and wins it back.
    trio.hold(move |packet| packet.involves(leader));
    trio.run_until(|trio| trio.led_term(leader).is_none());
    trio.run_ms(1000);
    trio.hold(|_| false);
    trio.run_ms(1000);
    let [interim, ..] = trio.roles();
    trio.hold(move |packet| packet.involves(interim) || (packet.from != leader && packet.is(Kind::PreVote)));
    trio.run_until(|trio| trio.led_term(leader).is_some());
    trio.run_ms(10);
    assert!(trio.led_term(leader) > first_term, "the race was not reached");

    trio.hold(move |packet| packet.involves(leader));
    replace_unawares(&mut trio, leader);
    let read = trio.submit(leader, get());
    trio.release(is_confirmed);
    assert_ne!(trio.wait(read), found("old"));
}

#[test]
fn a_follower_does_not_confirm_a_deposed_leader() {
    let (mut trio, [leader, ..]) = with_old_value();
    replace_unawares(&mut trio, leader);
    // Anything else that the followers said would tell the leader of the new term.
    trio.hold(move |packet| packet.to == leader && !is_confirmed(packet));
    assert_ne!(trio.call(leader, get()), found("old"));
    assert!(trio.sent(is_confirm).is_some());
}

#[test]
fn a_replica_on_a_restored_disk_does_not_confirm_a_deposed_leader() {
    let (mut trio, [leader, restored, third]) = with_old_value();
    let backup = trio.disk(restored).clone();
    // A new process is listened to only once the old one has been silent, which the leader's term must outlast.
    trio.hold(move |packet| packet.involves(leader) && packet.involves(restored));
    trio.run_ms(2000);
    replace_unawares(&mut trio, leader);
    // The restored replica is back in the old leader's term, and only the third machine knows better.
    trio.suspend(third);
    trio.disk(restored).restore(backup);
    trio.restart(restored);
    trio.hold(|_| false);
    // The leader's report shows that each of the two listens to the other's present process.
    trio.run_until_sent(|packet| packet.from == leader && matches!(packet.replica(), Some(Rejoin(_))));
    assert!(trio.led_term(leader).is_some(), "the race was not reached");
    assert_ne!(trio.call(leader, get()), found("old"));
    assert!(trio.sent(is_confirm).is_some());
}

#[test]
fn a_follower_does_not_take_a_late_commit_index_for_the_answer_to_a_newer_question() {
    let (mut trio, [leader, follower, _]) = with_old_value();
    let is_answer = |packet: &Packet| matches!(packet.replica(), Some(Committed(..)));
    trio.hold(move |packet| packet.to == follower && packet.replica().is_some());
    let early = trio.submit(follower, get());
    trio.run_until_sent(is_answer);

    trio.write(leader, "new");
    let late = trio.submit(follower, get());
    trio.run_ms(1);
    trio.release(is_answer);
    assert_eq!(trio.wait(late), found("new"));
    assert_eq!(trio.wait(early), found("old"));
}

#[test]
fn a_new_leader_gives_out_no_commit_index_before_it_has_committed_in_its_own_term() {
    let (mut trio, [leader, successor, follower]) = with_old_value();
    // The successor gets the entry, and nobody hears that it is committed.
    let brings_entry =
        move |packet: &Packet, raft: &RaftMessage| packet.to == successor && !raft.entries.is_empty();
    trio.hold(move |packet| {
        packet.from == leader && packet.raft().is_some_and(|raft| !brings_entry(packet, raft))
    });
    trio.write(leader, "new");
    trio.suspend(leader);

    trio.hold(|packet| packet.is(Kind::Append));
    trio.run_until(|trio| trio.led_term(successor).is_some());
    trio.run_ms(10);
    assert_ne!(trio.call(follower, get()), found("old"));
    assert!(trio.sent(|packet| matches!(packet.replica(), Some(AskCommitted(..)))).is_some());
}

/// Rule 9. The question may be older than anything that the new process has had to prove.
#[test]
fn a_message_for_an_earlier_incarnation_is_not_answered() {
    let (mut trio, [leader, follower, _]) = with_old_value();
    trio.hold(move |packet| packet.to == follower && is_confirm(packet));
    assert_eq!(trio.call(leader, get()), found("old"));
    trio.restart(follower);
    trio.run_ms(500);

    trio.hold(|_| false);
    trio.release(is_confirm);
    trio.run_ms(10);
    assert!(trio.sent(is_confirmed).is_none());
    // The new process does answer a question that is meant for it.
    trio.call(leader, get());
    trio.run_until_sent(|packet| packet.from == follower && is_confirmed(packet));
}

/// Rule 9. A follower's question counts as its confirmation of the leader's term.
#[test]
fn a_follower_that_is_not_proven_yet_serves_no_read() {
    let (mut trio, [leader, restored, _]) = with_old_value();
    let backup = trio.disk(restored).clone();
    trio.write(leader, "new");
    trio.run_ms(100);
    trio.disk(restored).restore(backup);
    trio.restart(restored);
    trio.hold(move |packet| packet.to == restored && packet.is(Kind::Append));
    trio.run_ms(1000);
    assert_eq!(trio.proof(restored), ProofStatus::CatchingUp);
    assert_eq!(trio.call(restored, get()), found("new"));
    assert!(trio.sent(is_question).is_none());

    trio.hold(|_| false);
    trio.run_until(|trio| trio.proof(restored) == ProofStatus::Proven);
    trio.run_ms(500);
    assert_eq!(trio.call(restored, get()), found("new"));
    assert!(trio.sent(is_question).is_some());
}

/// Before format 11, a group needs three of four voters in the middle of every move.
#[test]
fn a_follower_serves_no_read_while_it_and_the_leader_are_no_majority() {
    let mut trio = Trio::in_format(crate::Format::V10, Default::default());
    let [leader, follower, leaver] = trio.roles();
    trio.write(leader, "old");
    trio.run_ms(500);
    trio.add_spare(leader);
    let is_removal = move |packet: &Packet| packet.membership().is_some_and(|next| !next.includes(leaver));
    trio.hold(is_removal);
    trio.ask(leader, &AdminRequest::Drain(leaver)).unwrap();
    trio.run_until_sent(is_removal);
    trio.run_ms(20);
    assert_eq!(trio.call(follower, get()), found("old"));
    assert!(trio.sent(is_question).is_some(), "the follower did not try to serve the read");
    assert!(trio.sent(|packet| matches!(packet.replica(), Some(Committed(..)))).is_none());
}

/// A leader applies a change of membership only once its own disk has it. Its followers may meanwhile serve later writes.
#[test]
fn a_condition_does_not_fail_by_a_state_that_a_follower_has_left_behind() {
    let (mut trio, [leader, follower, leaver]) = with_old_value();
    let key = get().key().unwrap().clone();
    trio.add_spare(leader);
    trio.ask(leader, &AdminRequest::Drain(leaver)).unwrap();
    trio.hold(|_| false);
    trio.disk(leader).is_stalled = true;
    trio.run_until_sent(|packet| packet.membership().is_some());
    let write = trio.submit(leader, put("new"));
    trio.run_ms(20);
    let Outcome::Found { value, revision } = trio.call(follower, Op::Lookup { key: key.clone() }) else {
        panic!()
    };
    assert!(value == "new" && !trio.is_answered(write), "the race was not reached");

    let write = Conditional::new(key, Some("newer".into()), Some(Condition::Revision(revision)));
    let write = trio.submit(leader, Op::Write { id: None, write: Write::Conditional(write) });
    trio.run_ms(5);
    trio.disk(leader).is_stalled = false;
    let outcome = trio.wait(write);
    assert!(matches!(outcome, Outcome::Revised(_)), "{outcome:?}");
}
