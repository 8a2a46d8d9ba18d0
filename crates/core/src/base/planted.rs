//! Bugs that the tests plant on purpose, to prove that they would notice.
//!
//! Each is one `planted!(Name)` at the line where the mistake would be made. Without `debug_assertions` that
//! is the constant `false`, and the rest of this module does not exist. It is not a cargo feature, since a
//! feature that one crate of a workspace asks for is built into all of them.

#[cfg(debug_assertions)]
pub use self::switch::Bug;

#[cfg(debug_assertions)]
#[macro_export]
macro_rules! planted {
    ($bug:ident) => {
        $crate::base::planted::Bug::$bug.is_planted()
    };
}

#[cfg(not(debug_assertions))]
#[macro_export]
macro_rules! planted {
    ($bug:ident) => {
        false
    };
}

pub use planted;

/// Whether this thread has some bug planted.
#[inline]
pub fn is_any() -> bool {
    #[cfg(debug_assertions)]
    return switch::PLANTED.get().is_some();
    #[cfg(not(debug_assertions))]
    false
}

#[cfg(debug_assertions)]
mod switch {
    use std::cell::Cell;

    #[derive(Debug, enumset::EnumSetType)]
    pub enum Bug {
        AcknowledgeOnOneDisk,
        AcknowledgeBeforeSync,
        WriteIgnoresFences,
        ReadIgnoresFences,
        ReadWithoutRound,
        SpareFollowerConfirms,
        FollowerReadsUnasked,
        FollowerReadsUnapplied,
        ReceiptIgnoresHistory,
        FollowerIgnoresReceipt,
        UnconfirmedLeaderJudgesReceipt,
        TrustUncheckedRead,
        ForeignReceiptIsCheckedOnce,
        ForgetFormerGroup,
        ForgetGiversOnMove,
        RetiredGroupIsNotChecked,
        IgnoreRecoveryNumber,
        TellRecoveryEarly,
        ProofIgnoresWitnesses,
        WitnessesAreIgnored,
        WitnessesHaveOneSecond,
        VoteIgnoresWitnesses,
        WitnessLogsNothing,
        RosterIsNoWitness,
        RosterProvenBeforeCheck,
        CheckpointLacksReceipts,
        LostReceiptIsKept,
        ReceiptIsSentOnce,
        WitnessRestartsInSilence,
        CheckpointHasNoReceipt,
        DeposedLeaderReportsLoss,
        ScanRepeatsLastRow,
        ScanSkipsFenceKey,
        ForgetPost,
        ActsBeforeItIsRecorded,
        GrowsFromOne,
        SeatsIgnoreNodes,
        DropRestOfFact,
        LastFactWins,
        ApplyRetryAgain,
        ForgetWriteIdsOnMove,
        ForgetRevisionsOnMove,
        ConditionIgnoresProposals,
        ConditionIgnoresAtomic,
        AtomicJudgesOneStep,
        AtomicIgnoresDivision,
        AtomicStopsAtLeafEnd,
        AtomicTakesManyRevisions,
        FeedShowsPartOfAtomic,
        HandoffDividesPartition,
        ColdLeafIsEmpty,
        FeedIgnoresDeletes,
        FeedIgnoresSteps,
        FeedSkipsNextRevision,
        FeedIgnoresLoss,
        ExpiryIgnoresHolds,
        ExpiryForgetsInSilence,
        ExpiryOvertakesWrite,
        ForgottenStaysBehind,
        IdleGroupStopsHolds,
        CountTrustsEstimate,
        IndexForgetsAtElection,
        IndexForgetsOnMove,
        LookupIgnoresBacklog,
        LookupJoinsBegunRound,
        ProofForgetsBacklog,
        TableKeysAreIndexed,
        NameIsFreeAtOnce,
        WatermarkIgnoresSilence,
        LagIgnoresDebts,
        PartPaysWholeDebt,
        FeedTailOutlastsHandoff,
        WatchNeverLooksAgain,
        WatchIgnoresRemovals,
        WatchIgnoresCoverage,
        WatchTakesGreatestCounter,
        WatchForgetsReceipts,
        ReadAheadSkipsGap,
        RetryIsJudgedAfresh,
        TakeAnyHandoff,
        ReceiptCoversEveryHandoff,
        SnapshotLacksWriteIds,
        SnapshotSkipsFirstChange,
        PassForgetsItsOldestState,
        CallUnknownRefused,
        VoteWithoutProof,
        VoteForOlderLog,
        VouchCoversACopy,
        ClaimsGoByTheClock,
        EqualClaimWins,
        StaleMarkCounts,
        UnmarkedDiskIsSound,
        WatermarkExcusesLostDisk,
        WatermarkExcusesSilence,
        ClaimBeforeMark,
        HeedReplacedProcess,
        ActivateEarly,
        FreePageEarly,
        ServeDamagedPage,
        SickLeaderStays,
        RaftDuringInstall,
        TakeBackFromLostGroup,
        RecoveryWithoutQuorum,
        ForkVouchesForLostDisk,
        ForkMergesHistories,
        HalfIsReadQuorum,
        SuspectsCountInFull,
        QuorumOfOldListOnly,
        QuorumOfNewListOnly,
        ElectorateChangesAtOnce,
        ElectorsAreAddresses,
        ElectorForgetsPledge,
        OldAnswersCount,
        OneVoterClears,
        KeepWriteIdsAfterLoss,
        IndexOffErasesTables,
        OpenRangeEntersNextTable,
        OpenRangeEntersIndex,
        BytesTableExpires,
        NumberIsReused,
        PurgeLooksOnce,
        LastDepotGrantsTables,
        ColdWriteKeepsNothing,
        ClearKeepsNothing,
        SplitLosesHistory,
        JoinLosesHistory,
        JoinVouchesForAll,
        CheckpointLosesHistory,
        HistoryIsDroppedInSilence,
        StaleLayerShows,
        SnapshotIgnoresExpiry,
        SnapshotNeedsNoVoucher,
        PinLeavesCounter,
        PinsStayBehind,
        OneGroupOpensSnapshot,
        UnpinnedKeysAreNoGap,
        GapIsRead,
    }

    thread_local! {
        pub(super) static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
    }

    impl Bug {
        /// Every machine and client that `work` runs on this thread has the bug.
        pub fn plant_during<T>(self, work: impl FnOnce() -> T) -> T {
            let before = PLANTED.replace(Some(self));
            let result = work();
            PLANTED.set(before);
            result
        }

        pub fn is_planted(self) -> bool {
            PLANTED.get() == Some(self)
        }
    }
}
