use rightlink_model::proofs::*;
use rightlink_model::{refute, verify};

const TWO_FAULTS: Proofs = Proofs { faults: 2, rollbacks: 1, imaged: 1, claims: 3, flaw: None };

#[test]
fn two_faults_of_which_one_is_a_rollback() {
    verify(TWO_FAULTS, &[VOUCHED, LAG_HIDES, MENDED, TIED, SPARE_SERVES]);
}

#[test]
fn three_faults_of_which_one_is_a_rollback() {
    verify(Proofs { faults: 3, claims: 2, ..TWO_FAULTS }, &[VOUCHED, LAG_HIDES, MENDED, TIED, SPARE_SERVES]);
}

#[test]
fn every_flaw_is_caught() {
    use Flaw::*;
    for flaw in [
        WatermarkExcusesSilence,
        WatermarkExcusesLostDisk,
        VouchCoversACopy,
        EqualClaimWins,
        ClaimsGoByTheClock,
        LastWriteMayBeTorn,
    ] {
        refute(Proofs { flaw: Some(flaw), ..TWO_FAULTS }, NOTHING_LOST);
    }
}

/// These are the limits that the fault model states.
#[test]
fn two_rollbacks_or_a_false_word_lose_a_write() {
    refute(Proofs { rollbacks: 2, imaged: 2, ..TWO_FAULTS }, NOTHING_LOST);
    refute(Proofs { flaw: Some(Flaw::FalseWord), ..TWO_FAULTS }, NOTHING_LOST);
}
