//! Rule 11: a fence may reach a group before the roster that tells of its recovery does.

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
