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

/// Expected to fail (bug 85). Its disk does not say that a member had confirmed the removal.
#[test]
#[should_panic(expected = "the drained machine stays")]
fn known_85_a_machine_that_is_killed_after_its_farewell_leaves_with_nobody_to_ask() {
    let mut trio = Trio::new();
    trio.add_spare(MEMBER);
    trio.run_ms(3000);
    trio.ask(MEMBER, &AdminRequest::Drain(DRAINED)).unwrap();
    trio.run_until(|trio| trio.machine(DRAINED).is_removed());
    trio.run_until(|trio| trio.machine(MEMBER).roster().untold.is_empty());

    [1, 2, 3].map(MachineId).into_iter().for_each(|member| trio.suspend(member));
    trio.restart(DRAINED);
    trio.run_ms(10_000);
    assert!(trio.machine(DRAINED).roster().has_removed_machine(DRAINED));
    assert!(trio.machine(DRAINED).is_removed(), "the drained machine stays");
}
