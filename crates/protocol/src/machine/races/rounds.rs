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

#[test]
fn only_a_machine_that_reaches_a_majority_hears_again_that_its_list_is_current() {
    let mut trio = Trio::new();
    let machines @ [.., alone] = trio.roles();
    machines.iter().for_each(|&machine| trio.machine_mut(machine).confirm_roster());
    let heard_at = |trio: &Trio| machines.map(|machine| trio.machine(machine).majority_heard_at().unwrap().0);
    trio.run_ms(11_000);
    trio.hold(move |packet| packet.involves(alone));
    let before = heard_at(&trio);
    trio.run_ms(12_000);
    let after = heard_at(&trio);
    assert!(after[0] > before[0] && after[1] > before[1] && after[2] == before[2]);
    trio.hold(|_| false);
    trio.run_ms(2000);
    assert!(heard_at(&trio)[2] > before[2]);
}

/// The machine that has rebooted may be an image from before a revocation which the other has missed.
#[test]
fn a_suspect_does_not_tell_a_machine_that_its_list_is_current_until_it_is_vouched_for() {
    let mut trio = Trio::new();
    let [running, rebooted, away] = trio.roles();
    trio.machine_mut(running).confirm_roster();
    trio.run_ms(11_000);
    trio.hold(move |packet| packet.involves(away));
    trio.disk(rebooted).reboot();
    trio.restart(rebooted);
    let before = trio.machine(running).majority_heard_at().unwrap().0;
    trio.run_ms(12_000);
    assert_eq!(trio.machine(running).majority_heard_at().unwrap().0, before);
    trio.ask(rebooted, &AdminRequest::Vouch).unwrap();
    trio.run_ms(2000);
    assert!(trio.machine(running).majority_heard_at().unwrap().0 > before);
}
