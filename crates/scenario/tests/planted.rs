//! Proof that the tests can fail: with each bug planted, the script that guards against it must.
//!
//! `cargo test -p rightlink-scenario --test planted -- --ignored --nocapture` shows all that catches each bug.

use libtest_mimic::{Arguments, Trial};

fn main() {
    libtest_mimic::run(&Arguments::from_args(), trials()).exit();
}

/// No bug can be planted in this build.
#[cfg(not(debug_assertions))]
fn trials() -> Vec<Trial> {
    Vec::new()
}

#[cfg(debug_assertions)]
fn trials() -> Vec<Trial> {
    // The tests of `rightlink-access` plant that one.
    let bugs = enumset::EnumSet::all() - rightlink_protocol::planted::Bug::LastDepotGrantsTables;
    let trials = bugs.iter().flat_map(|bug| {
        let survey = Trial::test(format!("survey::{bug:?}"), move || hunt::survey(bug));
        [
            Trial::test(format!("caught::{bug:?}"), move || hunt::is_caught(bug)),
            survey.with_ignored_flag(true),
        ]
    });
    trials.chain([Trial::test("the_rules_for_disks_need_no_witnesses", hunt::need_no_witnesses)]).collect()
}

#[cfg(debug_assertions)]
mod hunt {
    use libtest_mimic::Failed;
    use rightlink_protocol::planted::Bug;
    use rightlink_scenario::{Flop, Script};
    use rightlink_sim::seed;
    use rightlink_sim::world::Detail;

    const SURVEY_SEEDS: u64 = 40;

    fn guard(bug: Bug) -> &'static str {
        match bug {
            Bug::AcknowledgeOnOneDisk | Bug::AcknowledgeBeforeSync => "rule6-one-disk-is-not-enough",
            Bug::WriteIgnoresFences => "rule1-write-overtaken-by-move",
            Bug::ReadIgnoresFences => "shipped-read-overtaken-by-move",
            Bug::ReadWithoutRound => "rule7-read-after-suspend",
            Bug::SpareFollowerConfirms => "rule7-spare-follower-is-not-counted",
            Bug::FollowerReadsUnasked => "rule7-follower-after-suspend",
            Bug::FollowerReadsUnapplied => "rule7-follower-behind",
            Bug::ReceiptIgnoresHistory | Bug::FollowerIgnoresReceipt => "receipts-two-images",
            Bug::UnconfirmedLeaderJudgesReceipt => "receipts-at-a-deposed-leader",
            Bug::TrustUncheckedRead => "receipts-key-without-a-route",
            Bug::ForeignReceiptIsCheckedOnce => "receipts-checked-before-the-range-came",
            Bug::ForgetFormerGroup => "receipts-range-leaves-a-rolled-back-group",
            Bug::ForgetGiversOnMove => "receipts-former-group-is-silent",
            Bug::RetiredGroupIsNotChecked => "receipts-rolled-back-group-retires",
            Bug::IgnoreRecoveryNumber => "receipts-majority-that-runs-on",
            Bug::TellRecoveryEarly => "receipts-live-group-before-its-fence",
            Bug::ProofIgnoresWitnesses | Bug::WitnessesAreIgnored | Bug::CheckpointLacksReceipts => {
                "receipts-witnesses-give-images-away"
            }
            Bug::VoteIgnoresWitnesses | Bug::WitnessLogsNothing => "receipts-witnesses-outrank-a-vouch",
            Bug::WitnessesHaveOneSecond => "receipts-witnesses-that-boot-later",
            Bug::WitnessRestartsInSilence => "receipts-witnesses-with-new-disks",
            Bug::CheckpointHasNoReceipt => "receipts-witnesses-of-a-group-that-has-restarted",
            Bug::RosterIsNoWitness => "receipts-roster-keeps-old-members-out",
            Bug::RosterProvenBeforeCheck => "receipts-roster-outranks-an-early-vouch",
            Bug::ReceiptIsSentOnce => "receipts-witnesses-that-missed-the-last-write",
            Bug::DeposedLeaderReportsLoss => "receipts-witnesses-of-a-deposed-leader",
            Bug::LostReceiptIsKept => "receipts-witnesses-that-come-late",
            Bug::ScanRepeatsLastRow => "shipped-splits-disturb-clients",
            Bug::ScanSkipsFenceKey => "brief-split-storm-with-moves",
            Bug::ActsBeforeItIsRecorded => "rule9-vouch-after-power-cut",
            Bug::ForgetPost => "brief-half-done-split",
            Bug::GrowsFromOne => "rule9-cluster-of-one-admits-nobody",
            Bug::DropRestOfFact => "rule2-post-meets-split-parent",
            Bug::LastFactWins => "rule2-post-overtaken",
            Bug::ApplyRetryAgain => "shipped-retry-across-split",
            Bug::ForgetRevisionsOnMove => "revisions-rise-across-a-move",
            Bug::ConditionIgnoresProposals => "conditions-one-claim-wins",
            Bug::ConditionIgnoresAtomic
            | Bug::AtomicJudgesOneStep
            | Bug::AtomicStopsAtLeafEnd
            | Bug::AtomicTakesManyRevisions
            | Bug::FeedShowsPartOfAtomic => "atomic-writes",
            Bug::AtomicIgnoresDivision => "atomic-partition-after-a-recovery",
            Bug::HandoffDividesPartition => "atomic-partition-moves-whole",
            Bug::FeedIgnoresDeletes | Bug::FeedSkipsNextRevision => "feed-across-moves",
            Bug::WatchNeverLooksAgain | Bug::WatchTakesGreatestCounter => "watch-across-moves",
            Bug::WatchIgnoresCoverage | Bug::ReadAheadSkipsGap => "watch-beside-a-dead-group",
            Bug::WatchIgnoresRemovals => "watch-tells-of-expiry",
            Bug::WatchForgetsReceipts => "watch-after-a-rollback",
            Bug::FeedTailOutlastsHandoff => "feed-meets-a-handoff",
            Bug::CountTrustsEstimate => "count-on-cold-leaves",
            Bug::IndexForgetsOnMove => "index-debt-moves-with-its-leaf",
            Bug::IndexForgetsAtElection | Bug::LookupIgnoresBacklog => "index-across-moves",
            Bug::LookupJoinsBegunRound | Bug::ProofForgetsBacklog => "index-lookups-share-rounds",
            Bug::WatermarkIgnoresSilence | Bug::LagIgnoresDebts => "index-stale-lookup-says-how-far",
            Bug::TableKeysAreIndexed => "index-leaves-tables-alone",
            Bug::NameIsFreeAtOnce => "tables-keep-their-names-until-every-group-knows",
            Bug::PartPaysWholeDebt => "index-build-outlasts-its-leaders",
            Bug::FeedIgnoresSteps => "feed-stops-halfway",
            Bug::ExpiryIgnoresHolds | Bug::IdleGroupStopsHolds => "hold-delays-expiry",
            Bug::ExpiryForgetsInSilence | Bug::ForgottenStaysBehind => "hold-missing-is-told",
            Bug::ExpiryOvertakesWrite => "hold-covers-a-write-in-the-log",
            Bug::FeedIgnoresLoss => "feed-after-a-loss",
            Bug::ColdLeafIsEmpty => "conditions-on-a-cold-leaf",
            Bug::RetryIsJudgedAfresh => "rule8-retry-of-a-conditional-write",
            Bug::ForgetWriteIdsOnMove => "rule8-retry-after-split-and-move",
            Bug::TakeAnyHandoff => "rule10-late-parcel",
            Bug::ReceiptCoversEveryHandoff => "rule10-receipt-for-one-of-two",
            Bug::SnapshotLacksWriteIds => "rule8-retry-after-snapshot",
            Bug::PassForgetsItsOldestState => "rule6-write-behind-a-copy",
            Bug::SnapshotSkipsFirstChange => "rule6-snapshot-begins-at-the-gap",
            Bug::CallUnknownRefused => "shipped-committed-write-called-failed",
            Bug::VoteWithoutProof => "rule9-old-disk",
            Bug::VoteForOlderLog => "rule9-witness-falls-silent",
            Bug::VouchCoversACopy => "rule12-vouch-does-not-cover-a-copy",
            Bug::ClaimsGoByTheClock | Bug::EqualClaimWins => "rule12-late-claim-ties-with-its-replacement",
            Bug::StaleMarkCounts => "rule9-stale-mark-speaks-for-nothing",
            Bug::UnmarkedDiskIsSound => "rule9-old-disk-and-late-mount",
            Bug::WatermarkExcusesLostDisk => "rule9-image-and-lost-disk",
            Bug::WatermarkExcusesSilence => "rule9-image-waits-for-every-voter",
            Bug::ClaimBeforeMark => "rule9-power-fails-again-and-again",
            Bug::HeedReplacedProcess => "rule12-replaced-machine-wakes",
            Bug::ActivateEarly => "upgrade-not-yet-finalized",
            Bug::FreePageEarly => "disk-crash-after-mending",
            Bug::ServeDamagedPage => "disk-flipped-bit-met-by-read",
            Bug::SickLeaderStays => "disk-hung-under-reads",
            Bug::TakeBackFromLostGroup => "rule11-stranded-leaf-was-passed-on",
            Bug::RecoveryWithoutQuorum => "rule11-bare-majority-accepts-no-loss-in-format-9",
            Bug::ForkVouchesForLostDisk => "rule11-fork-beside-an-old-disk",
            Bug::ForkMergesHistories => "rule11-fork-takes-in-no-later-history",
            Bug::SeatsIgnoreNodes => "shards-no-repair-within-a-node",
            Bug::HalfIsReadQuorum => "quorum-half-is-no-majority",
            Bug::SuspectsCountInFull => "quorum-one-rollback-hides-no-change",
            Bug::QuorumOfOldListOnly => "quorum-old-electors-of-a-joint-roster",
            Bug::QuorumOfNewListOnly => "quorum-change-needs-a-majority-of-the-old-electors",
            Bug::ElectorateChangesAtOnce => "quorum-change-needs-a-majority-of-the-old-electors",
            Bug::ElectorsAreAddresses => "quorum-bare-computers-do-not-count",
            Bug::ElectorForgetsPledge => "quorum-old-disks-do-not-count",
            Bug::OldAnswersCount => "quorum-old-answers-do-not-count",
            Bug::OneVoterClears => "quorum-one-running-member-is-no-proof",
            Bug::KeepWriteIdsAfterLoss => "rule11-retry-is-the-first-write-after-the-loss",
            Bug::ColdWriteKeepsNothing
            | Bug::SplitLosesHistory
            | Bug::CheckpointLosesHistory
            | Bug::StaleLayerShows
            | Bug::PinLeavesCounter => "snapshot-through-splits-moves-and-restarts",
            Bug::ClearKeepsNothing => "snapshot-keeps-a-range-delete",
            Bug::JoinLosesHistory => "snapshot-of-sealed-leaves",
            Bug::PinsStayBehind | Bug::OneGroupOpensSnapshot => "snapshot-follows-its-leaves",
            Bug::SnapshotIgnoresExpiry => "snapshot-outlasts-expiry",
            Bug::HistoryIsDroppedInSilence | Bug::SnapshotNeedsNoVoucher | Bug::JoinVouchesForAll => {
                "snapshot-gives-way-to-a-full-disk"
            }
            Bug::GapIsRead => "snapshot-with-a-dead-range",
            Bug::UnpinnedKeysAreNoGap => "snapshot-loses-a-group-between-its-rounds",
            Bug::IndexOffErasesTables => "tables-outlast-the-index",
            Bug::OpenRangeEntersNextTable | Bug::OpenRangeEntersIndex => "tables-end-their-open-ranges",
            Bug::BytesTableExpires => "tables-have-their-own-retention",
            Bug::NumberIsReused => "tables-dropped-under-a-late-put",
            Bug::PurgeLooksOnce => "tables-made-again-under-a-late-put",
            Bug::LastDepotGrantsTables => unreachable!("the simulator has no roles"),
            Bug::RaftDuringInstall => "rule6-snapshot-only-in-memory",
        }
    }

    pub fn is_caught(bug: Bug) -> Result<(), Failed> {
        let script = Script::all()?.into_iter().find(|script| script.name == guard(bug));
        let script = script.ok_or("there is no such script")?;
        if let Err((place, flop)) = script.play(0, Detail::Nothing).result {
            return Err(format!("even without the bug, {place}: {flop}").into());
        }
        match bug.plant_during(|| script.play(0, Detail::Nothing)).result {
            // Only harm counts. A script that merely missed its moment has not shown the bug to be one.
            Ok(_) | Err((_, Flop::Malformed(_) | Flop::Unreached(_))) => {
                Err(format!("{} did not notice", script.name).into())
            }
            Err((place, flop)) => {
                println!("{bug:?}: {place}\n    {flop}");
                Ok(())
            }
        }
    }

    /// Plays the scripts about disks and twins without receipts, which could give their refusals for another reason.
    pub fn need_no_witnesses() -> Result<(), Failed> {
        let mut scripts = Script::all()?;
        scripts.retain(|script| script.name.starts_with("rule9-") || script.name.starts_with("rule12-"));
        for script in scripts {
            let performance = Bug::WitnessesAreIgnored.plant_during(|| script.play(0, Detail::Nothing));
            performance.result.map_err(|(place, flop)| format!("{place}: {flop}"))?;
        }
        Ok(())
    }

    pub fn survey(bug: Bug) -> Result<(), Failed> {
        let mut scripts = Script::all()?;
        scripts.retain(|script| script.expected_failure().is_none());
        scripts.retain(|script| bug.plant_during(|| script.play(0, Detail::Nothing)).result.is_err());
        let names: Vec<&str> = scripts.iter().map(|script| &script.name[..]).collect();
        let fails = |seed| seed::run(seed, Detail::Nothing).verdict.is_err();
        let limit = std::env::var("SEEDS").map_or(Ok(SURVEY_SEEDS), |seeds| seeds.parse())?;
        let first = (0..limit).find(|&seed| bug.plant_during(|| fails(seed)) && !fails(seed));
        println!("{bug:?}: first of {limit} seeds {first:?}, {} scripts {names:?}", names.len());
        Ok(())
    }
}
