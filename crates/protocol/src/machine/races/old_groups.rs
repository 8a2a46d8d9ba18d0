//! A group that is still in an old format when its cluster has moved on, as after a finalization during which it had no leader.

use rightlink_wire::{Conditional, Op, Outcome, Revision, Write};

use super::trio::{GROUP, Trio};
use crate::roster::Settings;
use crate::{Format, MachineId};

/// In format 7 the write would be given no revision.
#[test]
fn a_write_that_meets_a_new_leader_waits_for_the_clusters_format() {
    let mut trio = Trio::just_founded(Format::V9, Settings::default(), |roster| {
        roster.groups.get_mut(&GROUP).unwrap().ext.first_format = Format::V7;
    });
    let machines = [1, 2, 3].map(MachineId);
    trio.run_until(|trio| machines.iter().any(|&machine| trio.led_term(machine).is_some()));
    let [leader, ..] = trio.roles();
    let format = |trio: &Trio| trio.machine(leader).replicas.get(GROUP).unwrap().core().state.ledger.format();
    assert_eq!(format(&trio), Format::V7);

    let write = Write::Conditional(Conditional::new("key".into(), Some("value".into()), None));
    let outcome = trio.call(leader, Op::Write { id: None, write });
    let Outcome::Revised(revision) = outcome else { panic!("{outcome:?}") };
    assert!(revision > Revision::OF_FORMAT_7);
    assert_eq!(format(&trio), Format::V9);
    let found = trio.call(leader, Op::Lookup { key: "key".into() });
    assert_eq!(found, Outcome::Found { value: "value".into(), revision });
}
