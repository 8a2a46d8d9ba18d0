use rightlink_model::handoff::*;
use rightlink_model::{refute, verify};

#[test]
fn four_moves_among_three_groups() {
    verify(Handoffs { moves: 4, flaw: None }, &[THERE_AND_BACK, ROUND_TRIP, RETRY_FOLLOWS, LATE_PARCEL]);
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, invariant) in [
        (Flaw::Unnumbered, ONE_SERVER),
        (Flaw::SkipsNumbers, NOTHING_LOST),
        (Flaw::TakesBackOnTimeout, ONE_SERVER),
        (Flaw::WritesWhileLeaving, NOTHING_LOST),
        (Flaw::IdsStayBehind, APPLIED_ONCE),
        (Flaw::ReturnIsNoReceipt, CLEAN_UP_IS_SAFE),
    ] {
        refute(Handoffs { moves: 4, flaw: Some(flaw) }, invariant);
    }
}
