//! The dangerous moments: steps after which a crash leaves work half done, and races that are seldom lost.
//!
//! A machine notes each as it passes, which costs one bit and changes nothing. The simulator reads them to
//! aim its faults, and to prove that it has been where the bugs would be.

use enumset::{EnumSet, EnumSetType};

pub type Moments = EnumSet<Moment>;

/// Changes to a group's state are noted by its leader, when it applies them.
#[derive(Debug, PartialOrd, Ord, EnumSetType)]
pub enum Moment {
    SplitProposed,
    LeafSplit,
    InteriorSplit,
    RootSplit,
    PostSent,
    PostTaken,
    PostDischarged,
    /// The parent had split since the fact set out, so a part of it went on to the right.
    PostPassedRight,
    Relinked,

    /// The balancer's offers: of an edge or a hot leaf, of a run for its requests or for its bytes, and of an interior node
    /// whose children have left.
    SpotOffered,
    WarmRunOffered,
    ColdRunOffered,
    InteriorOffered,
    CutAhead,
    /// A run of a flooded young tree is offered.
    DealOffered,
    /// A range that a bulk load has named is offered, and has left.
    ScatterOffered,
    Scattered,
    /// A leader hands over because the planner says so.
    LeadShed,
    /// The machine was found slow by its peers, or its disk failed, and it is to lead nothing for a while.
    ProbationBegun,
    OfferAccepted,
    LetGoProposed,
    LetGo,
    ParcelSent,
    /// A piece of a payload has been applied, and more are to come.
    HandoffPieceApplied,
    /// The receiver had lost the beginning of a payload, so it is sent again.
    HandoffStartedOver,
    /// The sessions that go with a run did not fit in one batch.
    SessionsInBatches,
    TakeOverProposed,
    TakenOver,
    HandoffConfirmed,
    InteriorMoved,
    RootMoved,
    /// A piece of a payload came again after it had been taken.
    ParcelRepeated,
    /// Nodes came back before the receipt for their leaving did.
    NodesReturned,

    /// A leader's exchange was late, so it turned to the followers that it had spared.
    Hedged,

    LeafMerged,
    InteriorMerged,
    /// The node changed after the leader had found it sparse.
    MergeOutdated,
    SegmentSealed,
    /// A segment has been split into ordinary leaves.
    SegmentUnsealed,
    /// A copy has fetched only the late changes of a segment.
    SegmentAmended,
    SegmentCopiedUnparsed,
    AdoptionAgreed,
    LeavesExpired,
    KeysExpired,

    RetryAbsorbed,
    /// The first attempt was applied by another group, whose ids came here with a leaf.
    RetryAcrossMove,
    /// A condition held, but a write of its key was still in the log.
    ConditionAwaitedWrite,
    SessionsForgotten,
    WriteTooOld,
    /// The leaf left while the write waited in the log.
    WriteMissedLeaf,
    /// The leaf left while the read waited for its round.
    ReadMissedLeaf,
    ReadByFollower,
    /// A leader refused a query while it had too much proposed and not yet applied.
    QueueFull,
    /// The machine's disk has said that it has no room for more log.
    LogFull,

    RightLinkFollowed,
    ForwardingFollowed,
    SearchWentUp,
    SurveyFollowed,
    /// A group's report to a survey did not fit in one page.
    ReportInPages,

    Elected,
    HandingOver,
    MembershipProposed,
    CheckpointTaken,
    /// A quiet node was saved ahead of its checkpoint.
    SavedEarly,
    ChunkReceived,
    /// A node changed before a snapshot had reached it, so the snapshot read the copy that was kept for it.
    SnapshotReadCopy,
    CopiedFromFollower,
    /// A copy has looked at every key, and goes on to what has changed meanwhile.
    PassOver,
    /// A process has found a copy on its disk that was not fetched or installed to the end.
    CopyResumed,
    SnapshotInMemory,
    PartlyInstalled,
    SnapshotInstalled,
    /// A piece of the answer to a page repair has arrived, and more are to come.
    RepairInPieces,
    PageMended,
    /// An envelope that was too large for a frame has arrived in pieces.
    EnvelopeReassembled,

    ProvenByMark,
    /// An unproven replica has heard enough to know what it must catch up with.
    WordGiven,
    ProvenByWord,
    ProvenAfterLoss,
    Vouched,
    TrustedByWatermark,
    /// A replica has logged its claim to a new incarnation, and another has logged what it heard of one.
    IncarnationClaimed,
    IncarnationRecorded,
    /// A replica that was taking part learns that another process has its place.
    ProcessFenced,
    /// A peer's second process is told to stop.
    TwinRefused,

    /// The roster's leader has found that the old list of electors may be dropped.
    ElectorateChanged,
    /// A machine that has restarted is told of a quorum by another.
    RoundShared,
    /// A replica takes part before its machine has passed its restart check, since every other voter does.
    ClearedByVoters,
    ReplacementAsked,
    ReplicaDropped,
    PartlyDropped,
    GroupAbandoned,
    Sealed,
    GroupForgotten,
    /// A run had been let go of towards a group that was then removed.
    RunTakenBack,
    RemovedGroupPassed,

    /// A group logs the fence of a recovery, and finds a handoff open towards a lost group.
    Fenced,
    HandoffStranded,
    NodeRebuilt,
    RootRebuilt,
    StrandedDropped,

    /// A leaf's history was reduced to what the snapshots need, or dropped although they need it.
    HistoryThinned,
    HistoryGivenUp,
    /// The rounds that open a snapshot began again.
    SnapshotReopened,
}
