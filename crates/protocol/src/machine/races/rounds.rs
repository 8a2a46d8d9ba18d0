//! The rounds in which the electors say that they have stored a change.

use super::trio::{Packet, Trio};
use crate::admin::{AdminRequest, Setting};
use crate::message::Message;
use crate::message::quorum::QuorumMessage;

fn is_answer(packet: &Packet) -> bool {
    matches!(packet.message(), Message::Quorum(message) if matches!(**message, QuorumMessage::Answer(_)))
}

/// An elector that has answered may go back, and pass its restart check, before the others have synced (bug 322).
#[test]
fn a_change_is_stored_only_once_a_quorum_has_answered_a_second_round() {
    let mut trio = Trio::new();
    let [collector, ..] = trio.roles();
    trio.ask(collector, &AdminRequest::Set(Setting::Revoke("thief".into()))).unwrap();
    trio.run_ms(1000);
    let request = AdminRequest::AwaitQuorum(trio.machine(collector).roster().epoch());
    trio.hold(is_answer);
    assert!(trio.ask(collector, &request).is_err());
    trio.run_ms(200);
    trio.release(is_answer);
    trio.run_ms(200);
    assert!(trio.ask(collector, &request).is_err(), "one round was enough");
    trio.hold(|_| false);
    trio.run_ms(200);
    trio.ask(collector, &request).unwrap();
}
