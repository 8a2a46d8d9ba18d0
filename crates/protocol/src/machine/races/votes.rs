//! A replica votes at most once in a term, whatever happens to its process and its disk.

use super::disk::Disk;
use super::trio::{Packet, Trio};
use crate::base::raft::Kind;
use crate::message::Message;
use crate::{MachineId, Term};

fn is_granted_vote(packet: &Packet) -> bool {
    packet.is(Kind::VoteReply) && packet.raft().is_some_and(|vote| vote.rejected.is_none())
}

/// Runs until `voter` grants its vote to `candidate`, and returns the term.
fn await_vote(trio: &mut Trio, voter: MachineId, candidate: MachineId) -> Term {
    let is_the_vote =
        |packet: &Packet| (packet.from, packet.to) == (voter, candidate) && is_granted_vote(packet);
    trio.run_until_sent(is_the_vote);
    trio.sent(is_the_vote).and_then(Packet::raft).expect("it was sent").term
}

#[test]
fn a_vote_is_synced_before_it_is_sent() {
    let mut trio = Trio::new();
    let [leader, candidate, voter] = trio.roles();
    trio.suspend(leader);
    trio.disk(voter).is_stalled = true;
    trio.hold(move |packet| packet.from == voter && packet.is(Kind::PreVote));
    trio.run_until_sent(|packet| packet.from == candidate && packet.is(Kind::Vote));
    trio.run_ms(1000);
    assert!(trio.sent(is_granted_vote).is_none());

    trio.disk(voter).is_stalled = false;
    await_vote(&mut trio, voter, candidate);
}

/// One machine votes for a candidate and restarts. A rival that has heard nothing of that term then asks it.
/// `tamper` gets the voter's disk while it is down, and a copy from before the vote.
fn assert_votes_once(tamper: impl FnOnce(&mut Disk, Disk)) {
    let mut trio = Trio::new();
    let [voter, first, rival] = trio.roles();
    let only_candidate = move |candidate: MachineId| {
        move |packet: &Packet| match packet.raft().map(|message| message.kind) {
            Some(Kind::PreVote | Kind::Vote) => (packet.from, packet.to) != (candidate, voter),
            // Nobody wins, so all the logs stay equally new.
            Some(Kind::VoteReply) => true,
            // A heartbeat would tell the rival of the new term.
            _ => matches!(packet.message(), Message::Heartbeat(groups) if !groups.is_empty()),
        }
    };
    trio.hold(only_candidate(first));
    let backup = trio.disk(voter).clone();
    trio.restart(voter);
    let term = await_vote(&mut trio, voter, first);

    tamper(trio.disk(voter), backup);
    trio.restart(voter);
    trio.hold(only_candidate(rival));
    assert!(await_vote(&mut trio, voter, rival) > term, "it voted twice in term {}", term.0);
}

#[test]
fn a_vote_outlasts_a_restart() {
    assert_votes_once(|_, _| {});
}

/// Rule 9: the replica cannot know whether it voted in the newest term that the others report.
#[test]
fn a_replica_on_a_restored_disk_does_not_vote_again_in_the_newest_term() {
    assert_votes_once(Disk::restore);
}
