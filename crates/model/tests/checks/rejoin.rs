use rightlink_model::rejoin::*;
use rightlink_model::{refute, verify};

const ONE_WIPE: Rejoin = Rejoin {
    replicas: 3,
    terms: 2,
    candidates: &[0, 1, 2],
    victims: &[0],
    backups: false,
    amid_elections: true,
    restarts: 1,
    watermarks: Watermarks::Restorable,
    flaw: None,
};
const OLD_DISK: Rejoin = Rejoin { backups: true, ..ONE_WIPE };
const THREE_TERMS: Rejoin = Rejoin { terms: 3, backups: true, restarts: 0, ..ONE_WIPE };
const TWO_WIPES: Rejoin = Rejoin { victims: &[0, 1], restarts: 0, ..ONE_WIPE };
/// An old disk with no watermark, beside one that is wiped or old too.
const TWO_UNMARKED: Rejoin =
    Rejoin { backups: true, watermarks: Watermarks::None, candidates: &[1, 2], ..TWO_WIPES };
const FIVE: Rejoin = Rejoin { replicas: 5, candidates: &[1, 2], restarts: 0, ..ONE_WIPE };
const WATERMARKS: Rejoin = Rejoin { watermarks: Watermarks::Trusted, restarts: 0, ..OLD_DISK };
const WATERMARKS_AND_RESTART: Rejoin = Rejoin { restarts: 1, terms: 1, ..WATERMARKS };

fn with(flaw: Flaw, model: Rejoin) -> Rejoin {
    Rejoin { flaw: Some(flaw), ..model }
}

#[test]
fn an_old_or_empty_disk_and_a_crash_a_reboot_or_a_power_cut() {
    verify(OLD_DISK, &[ONLY_COPY, UNPROVEN_VOTE, RESTARTED_TWICE, RECOVERS]);
}

#[test]
fn an_old_or_empty_disk_over_three_terms() {
    verify(THREE_TERMS, &[ONLY_COPY, UNPROVEN_VOTE, RECOVERS]);
}

#[test]
fn two_wiped_disks_of_three() {
    verify(TWO_WIPES, &[ONLY_COPY, RECOVERS]);
}

#[test]
fn two_disks_of_three_that_nothing_speaks_for() {
    verify(TWO_UNMARKED, &[ONLY_COPY, RECOVERS]);
    refute(with(Flaw::UnmarkedDiskIsSound, TWO_UNMARKED), NOTHING_LOST);
}

/// This is why a watermark does not excuse a lost disk, which the model of the proofs covers.
#[test]
fn an_image_beside_a_lost_disk_loses_an_entry() {
    refute(Rejoin { watermarks: Watermarks::Restorable, ..TWO_UNMARKED }, NOTHING_LOST);
}

#[test]
fn five_replicas_that_ask_all_four() {
    verify(FIVE, &[ONLY_COPY, UNPROVEN_VOTE, RECOVERS]);
}

#[test]
fn three_of_four_may_miss_the_candidate_that_holds_the_forgotten_vote() {
    refute(with(Flaw::OneMayBeSilent, Rejoin { terms: 1, ..FIVE }), ONE_LEADER);
}

#[test]
fn three_of_four_may_miss_the_leader_that_holds_the_forgotten_acknowledgment() {
    refute(with(Flaw::OneMayBeSilent, Rejoin { amid_elections: false, ..FIVE }), NOTHING_LOST);
}

#[test]
fn every_other_flaw_is_caught() {
    for (flaw, model, invariant) in [
        (Flaw::OneRound, ONE_WIPE, NOTHING_LOST),
        (Flaw::NoFence, ONE_WIPE, NOTHING_LOST),
        (Flaw::NoEcho, ONE_WIPE, NOTHING_LOST),
        (Flaw::VotesInReportedTerm, ONE_WIPE, ONE_LEADER),
        (Flaw::VotesForOlderLog, ONE_WIPE, NOTHING_LOST),
        (Flaw::SecondRestartProves, ONE_WIPE, NOTHING_LOST),
        (Flaw::KeepsStaleReport, ONE_WIPE, GOAL_IS_HELD),
        (Flaw::IgnoresForgetful, TWO_WIPES, NOTHING_LOST),
    ] {
        refute(with(flaw, model), invariant);
    }
}

#[test]
fn watermarks_an_old_or_empty_disk_and_a_power_cut() {
    verify(WATERMARKS, &[ONLY_COPY, MAY_TRUST, RECOVERS]);
    verify(WATERMARKS_AND_RESTART, &[ONLY_COPY, MAY_TRUST, RESTARTED_TWICE, RECOVERS]);
}

#[test]
fn watermarks_with_a_restart_over_two_terms() {
    verify(
        Rejoin { terms: 2, candidates: &[1, 2], ..WATERMARKS_AND_RESTART },
        &[ONLY_COPY, MAY_TRUST, RECOVERS],
    );
}

#[test]
fn every_flaw_of_a_watermark_is_caught() {
    for (flaw, model) in [
        (Flaw::SyncsSideBySide, WATERMARKS),
        (Flaw::WatermarkExcusesSilence, Rejoin { restarts: 0, ..OLD_DISK }),
    ] {
        refute(with(flaw, model), NOTHING_LOST);
    }
}
