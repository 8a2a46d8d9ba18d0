//! What two machines spend on the third while it is away (bug 862).

use super::trio::{GROUP, Trio, found, get};
use crate::Limits;
use crate::message::replica::ReplicaMessage;

#[test]
fn no_log_is_kept_for_a_member_that_it_has_outrun() {
    let mut trio = Trio::new();
    trio.set_limits(Limits { tail_bytes: 10_000, tails_for_absentee: 2, ..Limits::default() });
    let [leader, follower, away] = trio.roles();
    trio.suspend(away);
    let mut kept_after = |writes| {
        (0..writes).for_each(|_| trio.write(leader, "scanned"));
        trio.run_ms(500);
        [leader, follower].map(|id| {
            let consensus = &trio.machine(id).replicas.get(GROUP).expect("it is a member").core().consensus;
            consensus.last().index.0 - consensus.base().index.0
        })
    };
    assert!(kept_after(10).into_iter().all(|entries| entries >= 10));
    assert_eq!(kept_after(400), [0, 0]);
}

#[test]
fn a_silent_follower_is_not_asked_to_confirm_reads() {
    let mut trio = Trio::new();
    let [leader, _, away] = trio.roles();
    trio.write(leader, "scanned");
    trio.suspend(away);
    trio.run_ms(500);
    trio.hold(|_| false);
    // Some of so many rounds are races, in which no follower is spared.
    (0..100).for_each(|_| assert_eq!(trio.call(leader, get()), found("scanned")));
    let asked = trio
        .sent(|packet| packet.to == away && matches!(packet.replica(), Some(ReplicaMessage::Confirm(..))));
    assert!(asked.is_none());
}
