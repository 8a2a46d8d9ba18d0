//! Faults in the middle of a move, while the leaver and the newcomer both vote.

use rightlink_wire::Outcome;

use super::disk::Disk;
use super::trio::{GROUP, Packet, Trio, found, get, put};
use crate::MachineId;
use crate::admin::AdminRequest;
use crate::base::raft::{Kind, Membership};
use crate::message::replica::ReplicaMessage::{AskCommitted, Committed};

const NEWCOMER: MachineId = MachineId(4);

fn membership(trio: &Trio, id: MachineId) -> &Membership {
    trio.machine(id).replicas.get(GROUP).unwrap().core().consensus.membership()
}

/// Drains a follower, and runs until its removal has been held back. Returns the leader, the other follower and the leaver.
fn in_mid_move() -> (Trio, [MachineId; 3]) {
    let mut trio = Trio::new();
    let roles @ [leader, _, leaver] = trio.roles();
    trio.write(leader, "old");
    trio.add_spare(leader);
    let is_removal = move |packet: &Packet| packet.membership().is_some_and(|next| !next.includes(leaver));
    trio.hold(is_removal);
    trio.ask(leader, &AdminRequest::Drain(leaver)).unwrap();
    trio.run_until_sent(is_removal);
    assert_eq!(membership(&trio, leader).voters.len(), 4);
    (trio, roles)
}

/// Bug 787: the two are on one host, or in one zone.
#[test]
fn the_two_that_stay_serve_without_the_leaver_and_the_newcomer() {
    for is_restarted in [false, true] {
        let (mut trio, [leader, follower, leaver]) = in_mid_move();
        [leaver, NEWCOMER].into_iter().for_each(|id| trio.suspend(id));
        [leader, follower].into_iter().filter(|_| is_restarted).for_each(|id| trio.restart(id));
        trio.hold(|_| false);
        trio.run_ms(5000);
        assert_eq!(trio.call(follower, get()), found("old"));
        assert_eq!(trio.call(follower, put("new")), Outcome::Written);
        assert!(!membership(&trio, follower).includes(leaver));
    }
}

/// Bug 848. The newcomer's computer is back with an empty disk, so a majority of the machines is up.
#[test]
fn the_two_that_stay_report_the_exchange_after_a_reboot_and_serve_once_they_are_vouched_for() {
    let (mut trio, [leader, follower, leaver]) = in_mid_move();
    trio.run_ms(100);
    trio.suspend(leaver);
    trio.disk(NEWCOMER).restore(Disk::default());
    [leader, follower].into_iter().for_each(|id| trio.disk(id).reboot());
    [leader, follower, NEWCOMER].into_iter().for_each(|id| trio.restart(id));
    trio.run_ms(3000);
    let replicas = trio.machine(leader).status().replicas;
    let replica = replicas.iter().find(|replica| replica.group == GROUP).unwrap();
    assert!(replica.voters.len() == 4 && replica.leader.is_none(), "{replica:?}");
    assert!(replica.membership().has_majority(|voter| voter == leader || voter == follower));
    trio.hold(|_| false);
    [leader, follower].into_iter().for_each(|id| drop(trio.ask(id, &AdminRequest::Vouch).unwrap()));
    trio.run_ms(5000);
    assert_eq!(trio.call(follower, get()), found("old"));
    assert_eq!(trio.call(follower, put("new")), Outcome::Written);
}

/// They would be a majority of the voters before the move, or of those after it, but not of both.
#[test]
fn the_leader_commits_nothing_with_only_the_leaver_or_only_the_newcomer() {
    for hears_leaver in [false, true] {
        let (mut trio, [leader, _, leaver]) = in_mid_move();
        let heard = if hears_leaver { leaver } else { NEWCOMER };
        trio.hold(move |packet| packet.to != heard && packet.is(Kind::Append));
        trio.run_ms(300);
        assert_eq!(trio.last_logged(heard), trio.last_logged(leader), "the race was not reached");
        assert!(membership(&trio, leader).includes(leaver), "the removal was committed");
    }
}

/// The other follower and the leaver could have elected another leader.
#[test]
fn the_newcomer_serves_no_read_on_the_word_of_the_leader_alone() {
    let (mut trio, _) = in_mid_move();
    trio.run_ms(20);
    assert_eq!(trio.call(NEWCOMER, get()), found("old"));
    let is_question = |packet: &Packet| matches!(packet.replica(), Some(AskCommitted(..)));
    assert!(trio.sent(is_question).is_some(), "the newcomer did not try to serve the read");
    assert!(trio.sent(|packet| matches!(packet.replica(), Some(Committed(..)))).is_none());
}

/// Bug 794.
#[test]
fn reads_that_any_replica_may_serve_do_not_keep_a_leaver_from_dropping_its_replica() {
    let (mut trio, [.., leaver]) = in_mid_move();
    trio.hold(|_| false);
    let is_dropped = (0..1000).any(|_| {
        trio.submit(leaver, get());
        trio.run_ms(5);
        trio.machine(leaver).replicas.get(GROUP).is_none()
    });
    assert!(is_dropped);
}
