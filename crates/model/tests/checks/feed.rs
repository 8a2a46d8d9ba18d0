use rightlink_model::feed::*;
use rightlink_model::{refute, verify};

#[test]
fn three_writes_and_two_moves() {
    verify(
        Feed { writes: 3, moves: 2, flaw: None },
        &[RECEIVER_IS_BEHIND, UNSEEN_DELETE_MOVES, CURSOR_CUTS_A_LEAF],
    );
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, invariant) in [
        (Flaw::CounterStaysBehind, EXACT_COPY),
        (Flaw::CounterStaysBehind, NEVER_BACKWARD),
        (Flaw::CounterStaysBehind, NO_REPEATS),
        (Flaw::BoundsStayBehind, EXACT_COPY),
        (Flaw::ReadsWhileLeaving, EXACT_COPY),
        (Flaw::MergeDropsNewest, EXACT_COPY),
        (Flaw::MergeDropsErased, EXACT_COPY),
        (Flaw::SplitDropsErased, EXACT_COPY),
        (Flaw::DeleteLeavesNoTrace, EXACT_COPY),
        (Flaw::CounterReadLate, EXACT_COPY),
        (Flaw::OneRevisionForAll, EXACT_COPY),
        (Flaw::FirstRevisionForPage, EXACT_COPY),
        (Flaw::BeginsAboveZero, EXACT_COPY),
    ] {
        refute(Feed { writes: 3, moves: 2, flaw: Some(flaw) }, invariant);
    }
}
