//! Rule 11: a recovery's roster may be late in reaching a group, or a disk.

use rightlink_wire::{Op, Outcome};

use super::trio::{GROUP, Trio};
use crate::admin::AdminRequest;
use crate::recovery::{Fence, GroupRequest, RecoveryRequest};
use crate::roster::{RecoveryNumber, SpentGroups};

/// A group that had resumed its handoffs would refuse the second fence, as that of a run which is over.
#[test]
fn a_roster_that_has_not_heard_of_a_recovery_does_not_lift_its_fence() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    let recovery = RecoveryNumber::default().next();
    let spent = SpentGroups::below(GROUP);
    let fence = Fence { recovery, edition: 0, barred: Default::default(), live: vec![GROUP], spent };
    let request = AdminRequest::Recover(RecoveryRequest::Live(GROUP, GroupRequest::Fence(fence)));
    for _ in 0..2 {
        let outcome = trio.call(leader, Op::from(&request));
        assert!(matches!(outcome, Outcome::Admin(_)), "{outcome:?}");
        trio.run_ms(1000);
    }
}

/// After a power cut, a machine that had the roster only in memory would serve the groups that it retires again.
#[test]
fn a_machine_says_that_it_keeps_a_recoverys_roster_only_once_that_is_synced() {
    let mut trio = Trio::new();
    let [_, keeper, _] = trio.roles();
    let roster = trio.machine(keeper).roster().clone();
    let keep = AdminRequest::Recover(RecoveryRequest::KeepRoster(roster.into()));
    trio.disk(keeper).is_stalled = true;
    for _ in 0..2 {
        assert!(trio.ask(keeper, &keep).is_err_and(|reason| reason.contains("not synced")));
        trio.run_ms(100);
    }
    trio.disk(keeper).is_stalled = false;
    trio.run_ms(1);
    assert!(trio.ask(keeper, &keep).is_ok());
}
