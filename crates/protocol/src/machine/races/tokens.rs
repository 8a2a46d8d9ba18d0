//! Rule 9: the report that a replica leaves with its token stays true, and the token is not void from the start.

use rightlink_wire::Outcome;

use super::trio::{Packet, Trio, put};
use crate::MachineId;
use crate::admin::AdminRequest;
use crate::consensus::Kind;
use crate::replica::ReplicaMessage;

/// The holder has asked nothing, so the only message of Rule 9 that it can be sent is a token.
fn is_token_for(holder: MachineId, packet: &Packet) -> bool {
    packet.to == holder && matches!(packet.replica(), Some(ReplicaMessage::Rejoin(_)))
}

/// The holder speaks for the replica from then on, which it must not do for one that a crash would set free.
#[test]
fn a_token_is_synced_before_it_goes_to_its_holder() {
    let mut trio = Trio::new();
    let [leader, stopping, absent] = trio.roles();
    trio.suspend(absent);
    trio.run_ms(1000);
    trio.disk(stopping).is_stalled = true;
    trio.hold(|_| false);
    trio.leave_tokens(stopping);
    trio.run_ms(1000);
    assert!(trio.sent(|packet| is_token_for(leader, packet)).is_none());

    trio.disk(stopping).is_stalled = false;
    trio.run_until_sent(|packet| is_token_for(leader, packet));
}

#[test]
fn a_replica_that_has_left_its_token_takes_no_more_entries() {
    let mut trio = Trio::new();
    let [leader, stopping, absent] = trio.roles();
    trio.suspend(absent);
    trio.run_ms(1000);
    let is_append = move |packet: &Packet| packet.to == stopping && packet.is(Kind::Append);
    trio.hold(is_append);
    let write = trio.submit(leader, put("new"));
    trio.run_until_sent(is_append);
    trio.leave_tokens(stopping);
    trio.run_until_sent(|packet| is_token_for(leader, packet));
    let last_report = trio.last_logged(stopping);

    trio.hold(|_| false);
    trio.release(is_append);
    trio.run_ms(1000);
    assert_eq!(trio.last_logged(stopping), last_report);
    assert!(trio.sent(|packet| packet.from == stopping && packet.raft().is_some()).is_none());
    assert_ne!(trio.wait(write), Outcome::Written);
}

/// The change would void the token, and until then the replica would be of no help in committing it.
#[test]
fn no_token_is_left_while_a_change_of_membership_is_in_the_log() {
    for is_changing in [false, true] {
        let mut trio = Trio::new();
        let [leader, stopping, absent] = trio.roles();
        trio.add_spare(leader);
        if is_changing {
            trio.hold(|packet| packet.is(Kind::AppendReply));
            trio.ask(leader, &AdminRequest::Drain(absent)).unwrap();
            trio.run_until_sent(|packet| packet.to == stopping && packet.membership().is_some());
        }
        trio.suspend(absent);
        trio.hold(|packet| packet.is(Kind::AppendReply));
        trio.leave_tokens(stopping);
        trio.run_ms(1000);
        assert_eq!(
            trio.sent(|packet| packet.from == stopping && is_token_for(leader, packet)).is_some(),
            !is_changing
        );
    }
}
