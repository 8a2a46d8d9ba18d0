//! A founder leaves its group, and is given its seat back before the move has ended.

use super::trio::{GROUP, Trio};
use crate::MachineId;

const FOUNDER: MachineId = MachineId(3);
const OTHERS: [MachineId; 2] = [MachineId(1), MachineId(2)];

/// Gives the founder a roster in which the group has these members, and has yet to report that.
fn reseat(members: &[MachineId], trio: &mut Trio) {
    let machine = trio.machine_mut(FOUNDER);
    let mut roster = machine.roster().clone();
    roster.edition += 1;
    let entry = roster.groups.get_mut(&GROUP).unwrap();
    assert!(entry.founders.iter().any(|&(founder, _)| founder == FOUNDER));
    (entry.members, entry.reseating) = (members.to_vec(), Some(Default::default()));
    machine.adopt_roster(roster);
}

/// A fork would count it as a sound member, and `vouch` would cover it (bug 181).
#[test]
fn a_founder_that_has_dropped_its_replica_and_restarted_is_known_to_have_lost_data() {
    let mut trio = Trio::new();
    trio.write(FOUNDER, "acknowledged");
    OTHERS.into_iter().for_each(|other| trio.suspend(other));
    reseat(&OTHERS, &mut trio);
    let machine = trio.machine_mut(FOUNDER);
    machine.replicas.drop_replica(GROUP, &mut machine.env);
    trio.run_ms(30_000);
    trio.restart(FOUNDER);
    trio.run_ms(100);

    reseat(&[OTHERS[0], OTHERS[1], FOUNDER], &mut trio);
    assert!(trio.machine(FOUNDER).replicas.get(GROUP).unwrap().is_forgetful());
}
