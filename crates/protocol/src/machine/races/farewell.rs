//! A drained machine leaves, whatever the order in which its seeds and the members answer.

use super::trio::Trio;
use crate::MachineId;
use crate::admin::AdminRequest;

const MEMBER: MachineId = MachineId(1);
const DRAINED: MachineId = MachineId(4);

/// The server goes on taking in news while it stops, and only then looks whether it should erase its directory (bug 85).
#[test]
fn a_seed_that_answers_after_the_farewell_does_not_call_off_the_erasure() {
    let mut trio = Trio::new();
    trio.add_spare(MEMBER);
    trio.run_ms(3000);
    trio.suspend(DRAINED);
    trio.ask(MEMBER, &AdminRequest::Drain(DRAINED)).unwrap();
    trio.run_ms(30_000);
    let answer = trio.machine(MEMBER).roster().clone();
    assert!(answer.untold.contains_key(&DRAINED));

    trio.restart(DRAINED);
    trio.run_until(|trio| trio.machine(DRAINED).is_removed());
    let now = trio.now(DRAINED);
    trio.machine_mut(DRAINED).handle_seed_roster(now, answer);
    assert!(trio.machine(DRAINED).is_removed());
}

/// Its disk does not say that a member had confirmed the removal, so only the leader's calls can tell it again (bug 85).
#[test]
fn a_machine_is_called_until_its_erasure_is_certain() {
    let mut trio = Trio::new();
    trio.add_spare(MEMBER);
    trio.run_ms(3000);
    trio.ask(MEMBER, &AdminRequest::Drain(DRAINED)).unwrap();
    trio.run_until(|trio| trio.machine(DRAINED).is_removed());
    trio.run_ms(3000);
    assert!(trio.machine(MEMBER).roster().untold.contains_key(&DRAINED));

    trio.restart(DRAINED);
    trio.run_until(|trio| trio.machine(DRAINED).is_removed());
    trio.machine_mut(DRAINED).allow_farewell();
    trio.run_until(|trio| trio.machine(MEMBER).roster().untold.is_empty());
}

/// Bug 474. A machine that was revoked meanwhile hears as little.
#[test]
fn a_machine_that_knows_of_its_removal_leaves_although_no_member_answers() {
    let mut trio = Trio::new();
    trio.add_spare(MEMBER);
    trio.run_ms(3000);
    trio.ask(MEMBER, &AdminRequest::Drain(DRAINED)).unwrap();
    trio.run_until(|trio| trio.machine(DRAINED).is_removed());
    let answer = trio.machine(MEMBER).roster().clone();
    answer.machines.keys().for_each(|&member| trio.suspend(member));

    trio.restart(DRAINED);
    let now = trio.now(DRAINED);
    trio.machine_mut(DRAINED).handle_seed_roster(now, answer);
    trio.run_ms(60_000);
    assert!(trio.machine(DRAINED).status().replicas.is_empty());
    assert!(trio.machine(DRAINED).is_removed(), "the drained machine runs on");
}
