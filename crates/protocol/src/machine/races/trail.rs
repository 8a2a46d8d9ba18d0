//! The fetch of the audit trail after a start.

use rightlink_wire::{Op, Write};

use super::disk::Disk;
use super::trio::{Packet, Trio};
use crate::admin::{AdminRequest, UpgradeRequest};
use crate::base::compat;
use crate::message::Message;
use crate::message::audit::AuditMessage;
use crate::{Format, MachineId};

/// Bug 528: the answer leaves out all that the earlier start had on its disk.
#[test]
fn an_answer_for_an_earlier_start_does_not_end_the_fetch_of_the_trail() {
    let mut trio = Trio::new();
    let [.., machine] = trio.roles();
    let entries = |trio: &Trio| trio.machine(machine).audit_trail().count();
    let is_fetching = |trio: &Trio| trio.machine(machine).status().ext.awaits_trail;
    let is_answer = move |packet: &Packet| {
        packet.to == machine && matches!(packet.message(), Message::Audit(AuditMessage::Entries(_)))
    };
    trio.call(
        machine,
        Op::Write { id: None, write: Write::Clear { from: "a".into(), to: Some("b".into()) } },
    );
    trio.run_ms(1000);
    let before = entries(&trio);
    assert!(before > 0);
    trio.hold(is_answer);
    trio.restart(machine);
    trio.run_until_sent(is_answer);

    *trio.disk(machine) = Disk::default();
    trio.restart(machine);
    trio.hold(move |packet| packet.involves(machine));
    trio.release(is_answer);
    trio.run_ms(5000);
    assert!(entries(&trio) < before);
    assert!(is_fetching(&trio), "it takes an empty trail for the whole");

    trio.hold(|_| false);
    trio.run_until(|trio| !is_fetching(trio));
    assert_eq!(entries(&trio), before);
}

/// Bug 566: it recorded the act before it refused, and an earlier release cannot read the name of a later format.
#[test]
fn a_machine_that_is_not_sealed_records_no_activation() {
    let mut trio = Trio::in_format(Format::V9, Default::default());
    trio.hold(|_| false);
    let activate = AdminRequest::Upgrade(UpgradeRequest::Activate(Format::V10));
    assert!(trio.ask(MachineId(1), &activate).unwrap_err().contains("has not sealed"));
    trio.run_ms(1000);
    assert!(trio.sent(|packet| compat::find_addition(Format::V9, packet.message()).is_some()).is_none());
}
