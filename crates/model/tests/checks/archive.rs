use rightlink_model::archive::*;
use rightlink_model::{refute, verify};

const PRUNES: Archive = Archive { copiers: 0, writers: 1, pruners: 3, links: 2, flaw: None };
const WRITERS: Archive = Archive { copiers: 0, writers: 3, pruners: 2, links: 0, flaw: None };
const COPIES: Archive = Archive { copiers: 2, writers: 2, pruners: 2, links: 0, flaw: None };

#[test]
fn commands_may_overlap_in_any_way() {
    verify(PRUNES, &[PRUNE_IS_OVERTAKEN]);
    verify(WRITERS, &[NAME_IS_TAKEN_AGAIN]);
    verify(COPIES, &[NAME_IS_TAKEN_AGAIN, PRUNE_IS_OVERTAKEN]);
}

#[test]
fn every_flaw_is_caught() {
    for (model, flaw, invariant) in [
        (PRUNES, Flaw::HighestBaseHolds, WHOLE),
        (PRUNES, Flaw::RemovesLaterParts, WHOLE),
        (COPIES, Flaw::LastManifestHolds, WHOLE),
        (WRITERS, Flaw::TrustsWhatItRead, ONE_HISTORY),
        (WRITERS, Flaw::TrustsWhatItWrote, TRUTHFUL),
    ] {
        refute(Archive { flaw: Some(flaw), ..model }, invariant);
    }
}
