//! Writes that have no room for all the receipts of their clients.

use rightlink_wire::{Outcome, Reason, Seen};

use super::trio::{GROUP, Trio, found, get, put};
use crate::MachineId;

fn is_made(trio: &mut Trio, to: MachineId, checked_before: u32, value: &'static str) -> bool {
    let mut seen = Seen::default();
    seen.checked_before = checked_before;
    match trio.call_presenting(seen, to, put(value)) {
        Outcome::Failed(failure) if failure.reason == Reason::Unchecked => false,
        outcome => outcome == Outcome::Written || panic!("{outcome:?}"),
    }
}

fn date(trio: &Trio) -> u32 {
    let leader = trio.machine(trio.roles()[0]);
    leader.replicas.current_state(GROUP, &leader.env).ok().unwrap().ledger.ext.givers.date()
}

#[test]
fn a_write_is_refused_unless_its_client_has_checked_the_date_of_a_group_that_may_have_gone_back() {
    let mut trio = Trio::new();
    for machine in trio.roles() {
        trio.disk(machine).reboot();
        trio.restart(machine);
    }
    trio.run_ms(3000);
    let [leader, follower, _] = trio.roles();
    assert!(is_made(&mut trio, leader, 0, "all shown"));
    let first = date(&trio);
    // The group has given nothing away, so it is only now that it raises its date.
    assert!(!is_made(&mut trio, leader, first + 1, "unchecked"));
    let second = date(&trio);
    assert!(second > first && !is_made(&mut trio, follower, second, "unchecked"));
    assert_eq!(trio.call(leader, get()), found("all shown"));
    assert!(
        is_made(&mut trio, leader, second + 1, "checked")
            && is_made(&mut trio, follower, second + 1, "checked")
    );
}
