//! The fetch of the audit trail after a start, and what a trail may hold.

use std::time::Duration;

use rightlink_wire::{Op, TableId, Write};

use super::disk::Disk;
use super::trio::{Packet, Trio};
use crate::admin::{AdminRequest, Setting, UpgradeRequest};
use crate::audit::Act;
use crate::base::compat;
use crate::message::Message;
use crate::message::audit::AuditMessage;
use crate::persist::LogRecord;
use crate::roster::{TableChange, TableIdentity};
use crate::{ClusterId, Format, MachineId};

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

/// Bug 746. The release of that format would not start beside such an entry.
#[test]
fn a_request_that_needs_a_newer_format_leaves_no_entry() {
    let id = TableId::new(Default::default(), 1);
    let restore = TableChange::Restore { identity: TableIdentity { cluster: ClusterId(1), id }, had: None };
    for (format, setting) in [
        (Format::V9, Setting::Table("loads".into(), TableChange::Drop(id))),
        (Format::V9, Setting::MaxHold(Duration::from_secs(3600))),
        (Format::V9, Setting::Release("nightly".into())),
        (Format::V10, Setting::Table("loads".into(), restore)),
    ] {
        let mut trio = Trio::in_format(format, Default::default());
        assert!(trio.ask(MachineId(1), &AdminRequest::Set(setting)).unwrap_err().contains("needs format"));
        trio.run_ms(1000);
        assert!(trio.roles().into_iter().all(|id| trio.machine(id).env.audit.entries().next().is_none()));
    }
}

#[test]
fn a_start_removes_the_entries_that_its_directory_cannot_hold_and_no_machine_takes_them() {
    let mut trio = Trio::in_format(Format::V9, Default::default());
    let [leader, spoilt, _] = trio.roles();
    trio.ask(leader, &AdminRequest::Set(Setting::RepairAfter(Duration::from_secs(600)))).unwrap();
    trio.run_ms(1000);
    let env = &mut trio.machine_mut(spoilt).env;
    let mut entry = env.audit.entries().next().unwrap().clone();
    (entry.id.tick, entry.act) = (entry.id.tick + 1, Act::Set(Setting::MaxHold(Duration::from_secs(3600))));
    env.storage.log.append(&LogRecord::Audit(Box::new(entry.clone())));
    env.audit.insert(entry);
    trio.run_ms(500);
    trio.restart(spoilt);
    trio.run_ms(1000);
    // What a start finds is what the earlier release would.
    trio.suspend(spoilt);
    trio.restart(spoilt);
    assert_eq!(trio.roles().map(|id| trio.machine(id).env.audit.entries().count()), [1; 3]);
}
