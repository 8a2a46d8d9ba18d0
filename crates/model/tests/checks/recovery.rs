use rightlink_model::recovery::era::{self, Eras};
use rightlink_model::recovery::*;
use rightlink_model::{refute, verify};

#[test]
fn two_moves_and_one_failure() {
    verify(Recoveries { moves: 2, failures: 1, flaw: None }, &[PASSED_ON, BOTH_WAYS, MEMBERS_RETURN]);
}

#[test]
fn one_move_and_two_failures() {
    verify(Recoveries { moves: 1, failures: 2, flaw: None }, &[TWO_LOST, SUCCESSOR_LOST, ROSTER_REWOUND]);
}

#[test]
fn two_moves_and_two_failures() {
    verify(Recoveries { moves: 2, failures: 2, flaw: None }, &[]);
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, moves, failures) in [
        (Flaw::TrustsSurvivor, 1, 1),
        (Flaw::TakesBackStranded, 2, 1),
        (Flaw::TakesFromLost, 1, 1),
        (Flaw::KeepsMoving, 1, 1),
        (Flaw::IgnoresOpenHandoffs, 1, 1),
        (Flaw::SkipsSilentGroup, 0, 2),
        (Flaw::RosterNotKept, 0, 1),
        (Flaw::OldRunMayAdopt, 0, 1),
    ] {
        refute(Recoveries { moves, failures, flaw: Some(flaw) }, ONE_SERVER);
    }
}

#[test]
fn three_runs_found_the_roster_again() {
    verify(Eras { runs: 3, flaw: None }, &[era::FOUNDED_TWICE]);
}

#[test]
fn every_flaw_in_founding_it_is_caught() {
    for (flaw, invariant) in [
        (era::Flaw::StaysInEra, era::NO_EDITION_TWICE),
        (era::Flaw::EraNotClaimed, era::NO_EDITION_TWICE),
        (era::Flaw::NewestNotSpread, era::LAST_RUN_STANDS),
    ] {
        refute(Eras { runs: 3, flaw: Some(flaw) }, invariant);
    }
}
