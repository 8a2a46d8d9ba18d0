//! What operators' tools ask of a machine, inside [`Op::Admin`].
//!
//! Most requests concern only the machine that receives them. Tools such as `status` and `check` ask every
//! machine themselves, so that what they report does not depend on any one.

pub(crate) mod recovery;
pub mod traffic;

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_tree::{Fact, Fences, GroupId, Key, Level, Link};
use rightlink_wire::{Address, MAX_PEER_FRAME, Op, Outcome, Stamp};
use serde::{Deserialize, Serialize};

use crate::admin::traffic::Traffic;
use crate::base::codec;
pub use crate::base::coverage::Coverage;
pub use crate::base::identity::history::Ending;
use crate::base::ids::HandoffNumber;
pub use crate::base::raft::Position;
use crate::recovery::{GroupRequest, Listing, RecoveryReply, RecoveryRequest};
pub use crate::roster::change::Setting;
use crate::roster::{Applicant, RecoveryNumber, Roster, is_roster_group};
use crate::storage::{FileTrouble, WatermarkPlace};
use crate::{ClusterId, Condition, Index, MachineId, Start, Symptom, Term, TimeOfDay};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// This machine's copy of the roster, or [`AdminReply::Waiting`] if it is in no cluster yet.
    Roster,
    /// Makes a waiting machine a founder of this cluster.
    Found(Box<Roster>),
    /// Answered with a roster that lists the applicant.
    Join(Applicant),
    /// Changes a setting of the whole cluster.
    Set(Setting),
    Status,
    /// A page of one replica's nodes on one level, of those that overlap `keys`.
    Nodes {
        group: GroupId,
        level: Level,
        keys: Fences,
    },
    /// A page of this machine's copies of the interior nodes on one level, likewise.
    Copies {
        level: Level,
        keys: Fences,
    },
    /// Suspends one kind of background work on this machine for so long. Zero resumes it.
    Hold(Chore, Duration),
    /// The operator's word that this machine's disk has forgotten nothing, for its unproven groups. It does not
    /// cover a replica that knows better. It is also the word that the machine has missed no recovery.
    Vouch,
    /// One step of a recovery from a lost majority.
    Recover(RecoveryRequest),
    /// Begins to move everything off a machine. The roster removes it when that is done.
    Drain(MachineId),
    CancelDrain(MachineId),
    /// Done once the move has been offered. The receiver may still decline it.
    Move(Move),
    /// These keys are about to be loaded in bulk. If they are still within one leaf, they go to a group that has
    /// room for them. Any machine will do, and it is harmless to ask twice.
    Scatter(Fences),
    /// A page of the ranges of keys that one replica's group serves, beginning with the first that reaches `from`.
    Extents {
        group: GroupId,
        from: Key,
    },
    /// Gives up the records of leaves that this group has let go of and cannot read, so that their handoff can end.
    /// Any machine will do.
    EmptyLeaving {
        group: GroupId,
        keys: Fences,
    },
    /// The revoked names, for a proxy that was last given the version `known` of them. Any machine will do.
    Revocations {
        known: Option<RevocationsVersion>,
    },
    /// The machines that a waiting machine was told to join.
    Seeds,
    /// The operator's word that this machine has missed no recovery, and no more than that. The others then take its word.
    VouchForRoster,
    /// Has a waiting machine sync what it would begin with as a founder of this cluster. It stays free to enter another.
    Draft(Box<Roster>),
    /// The machines that have called a waiting machine as a peer, each with its cluster. It lists itself too, if its
    /// computer shows that it has been a member of one.
    Callers,
    /// The clusters for which a waiting machine holds a [draft](AdminRequest::Draft), of those that it may still enter.
    Drafts,
}

/// Orders the lists of revoked names, so that a machine which lags cannot make a proxy forget one. A recovery may go on
/// from an older edition of the roster than a proxy has seen, so recoveries count first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RevocationsVersion {
    pub recoveries: RecoveryNumber,
    pub edition: u64,
}

/// A wish that some nodes live in another group, whatever the loads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub level: Level,
    /// The run begins with the node that covers this key.
    pub key: Key,
    /// So many of its right neighbours go with it, as far as they share its home.
    pub neighbours: u32,
    pub to: GroupId,
}

/// What an operator can suspend: work that no answer depends on, though the number of hops may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Chore {
    /// Sending and taking relays, and anti-entropy.
    Relays,
    Posts,
    /// Beginning handoffs, merges and expiries.
    Moves,
    /// Only the handoffs that leaders begin for the sake of balance. An operator's still go ahead.
    Balance,
    /// Answering a misled search with a right link that leaves the group.
    RightLinks,
    /// Answering a misled search with the forwarding fact of a handoff.
    Forwarding,
    /// The same work as `Moves`. A check holds it under this name, so that it cannot shorten an operator's hold.
    MovesDuringCheck,
}

/// A request that fails is answered with [`Outcome::Failed`](rightlink_wire::Outcome::Failed) instead.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminReply {
    Done,
    /// The machine is in no cluster. It lists itself first, then the waiting machines that asked to join it.
    Waiting(Vec<Applicant>),
    Roster(Box<Roster>),
    Status(Box<MachineStatus>),
    /// Read as of one log index. `next` is where the keys of the next page begin.
    Nodes {
        applied: Index,
        nodes: Vec<NodeReport>,
        next: Option<Key>,
    },
    Copies {
        copy: CopyReport,
        next: Option<Key>,
    },
    Extents {
        extents: Vec<Fences>,
        next: Option<Key>,
    },
    Recovery(RecoveryReply),
    /// In place of a status: the machine has met a rival history, and serves nothing.
    StandsAside,
    /// The names are left out if their version is the one that was known.
    Revocations {
        version: RevocationsVersion,
        names: Option<BTreeSet<String>>,
    },
    Seeds(Vec<Address>),
    Callers(Vec<(Address, ClusterId)>),
    Drafts(Vec<ClusterId>),
}

impl AdminRequest {
    pub fn only_reads(&self) -> bool {
        use AdminRequest::{Copies, Drafts, Extents, Nodes, Revocations, Roster, Status};
        matches!(
            self,
            Roster | Status | Drafts | Nodes { .. } | Copies { .. } | Extents { .. } | Revocations { .. }
        ) || matches!(
            self,
            AdminRequest::Recover(RecoveryRequest::Live(_, GroupRequest::List(Listing::Extents(..))))
        )
    }

    /// A linearizable read that any machine passes on to the group. It succeeds only if the group serves that machine.
    pub fn try_group(group: GroupId) -> AdminRequest {
        let listing = GroupRequest::List(Listing::Extents(Level::LEAF, Fences::all()));
        AdminRequest::Recover(RecoveryRequest::Live(group, listing))
    }
}

impl From<&AdminRequest> for Op {
    fn from(request: &AdminRequest) -> Op {
        Op::Admin(codec::encode(request).into())
    }
}

impl From<AdminReply> for Outcome {
    fn from(reply: AdminReply) -> Outcome {
        let encoded = codec::encode(&reply);
        // The tool would refuse the frame, which harms nobody else. So only tests stop for it.
        debug_assert!(
            encoded.len() < MAX_PEER_FRAME,
            "a reply of {} bytes should come in pages",
            encoded.len()
        );
        Outcome::Admin(encoded.into())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachineStatus {
    pub machine: MachineId,
    pub start: Start,
    pub roster_edition: u64,
    /// The latest recovery from a lost majority of which it has heard.
    pub recoveries: RecoveryNumber,
    pub replicas: Vec<ReplicaStatus>,
    /// The highest level of which this machine has heard.
    pub root_level: Level,
    /// How many runs its copies consist of.
    pub runs: u64,
    pub cache_bytes: u64,
    pub disk_full: bool,
    /// Its disk does not keep up with its log, its checkpoints or its reads.
    pub disk_slow: bool,
    /// How well it can lead.
    pub condition: Condition,
    /// Why it leads nothing that another machine can, and for how much longer if the symptom does not return.
    pub probation: Option<(Symptom, Duration)>,
    /// How long the oldest batch of its log that is not yet synced has waited.
    pub sync_wait: Duration,
    /// The pages that it has failed to read, and has not yet replaced.
    pub damaged_pages: u64,
    /// The first few of the groups whose leaders it has lately needed and could not reach.
    pub unreachable_groups: Vec<GroupId>,
    /// The machines of which it has lately seen a second process, which was told to stop.
    pub twins: Vec<MachineId>,
    pub time_of_day: TimeOfDay,
    /// The cluster's clock at that time of day. A machine that has just started does not know it yet.
    pub clock: Option<Stamp>,
    /// A group that it leads expires nothing, because its clocks disagree. See [`Retention::horizon`].
    pub expiry_stopped: bool,
    /// The share of the time in which its thread has work, and by how much its requests weigh more for that.
    pub busy: f32,
    pub handicap: f32,
    pub free_bytes: Option<u64>,
    pub watermark: WatermarkPlace,
    pub counters: Counters,
    pub traffic: Traffic,
    /// The lost groups of which it holds more than their recovery read. It keeps those replicas for an operator.
    pub unsalvaged: Vec<GroupId>,
    /// It has heard too few machines since it started to know that it has missed no recovery, so it votes in no group.
    pub lacks_roster_proof: bool,
    pub file_trouble: FileTrouble,
    pub metadata: MetadataUse,
    /// The machines that it waits for meanwhile: those that are silent, and those whose disks may have forgotten a recovery.
    pub unheard: Vec<MachineId>,
}

/// The memory that a machine needs for its nodes of the tree even if none is cached, and the most that it can give them
/// within its bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataUse {
    pub bytes: u64,
    pub limit_bytes: u64,
}

impl MetadataUse {
    /// Whether the machine's groups refuse puts.
    pub fn is_at_limit(self) -> bool {
        self.bytes > self.limit_bytes
    }

    pub fn percent_used(self) -> u32 {
        u32::try_from(100 * self.bytes / self.limit_bytes.max(1)).unwrap_or(u32::MAX)
    }

    /// Whether operators should be told.
    pub fn is_near_limit(self) -> bool {
        self.bytes > self.limit_bytes / 5 * 4
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub term: Term,
    pub leader: Option<MachineId>,
    /// It is serving, or is in touch with that leader. A replica that has lost its majority may still name one.
    pub hears_leader: bool,
    /// It leads, hears from a majority, and has applied all that earlier leaders committed.
    pub serving: bool,
    pub proof: ProofStatus,
    /// It knows that it has lost data, and has not caught up since.
    pub is_forgetful: bool,
    /// It is in touch with a replica that has applied other entries.
    pub has_forked_mate: bool,
    /// The other voters that its machine does not hear. `None` if that has only just started, and cannot tell yet.
    pub silent_voters: Option<Vec<MachineId>>,
    /// The members that left their tokens with it as they stopped, and have not come back to it with them.
    pub holds_tokens_of: Vec<MachineId>,
    /// The member with which it left the token that is on its own disk.
    pub token_holder: Option<MachineId>,
    pub voters: Vec<MachineId>,
    pub learners: Vec<MachineId>,
    pub applied: Index,
    /// The term of the last entry that it has applied.
    pub applied_term: Term,
    /// The last entry of its log.
    pub last_logged: Position,
    /// How its log ends, if its group has been removed.
    pub ending: Option<Ending>,
    /// How many nodes it holds on each level, from the leaves up.
    pub nodes: Vec<u64>,
    /// An estimate where a leaf was written without being read.
    pub records: u64,
    pub bytes: u64,
    /// Nodes whose parent or left neighbour is still to be told of them.
    pub unposted: u64,
    /// Handoffs that it has let go of, and that the receiver has not confirmed.
    pub handoffs: u64,
    pub oldest_handoff: Option<OpenHandoff>,
    /// The keys that it serves, if it leads.
    pub served: Coverage,
    /// The keys of its open handoffs, if it leads. Their receivers may or may not serve them yet.
    pub leaving: Coverage,
    /// Its log has entries after `applied`.
    pub has_unapplied: bool,
    /// It is [far behind](is_far_behind) what a mate last said that it had applied.
    pub is_far_behind: bool,
    pub damaged_pages: u64,
    /// The first run of keys that it cannot read until a damaged page is repaired.
    pub unreadable: Option<UnreadableRun>,
    /// Requests a second, if it leads.
    pub load: u64,
    pub repair: RepairStatus,
}

impl ReplicaStatus {
    /// Why its group could not go on at once without one of its mates, as far as this replica knows.
    pub fn unreadiness(&self) -> Option<&'static str> {
        match self.proof {
            ProofStatus::Proven if self.is_far_behind => Some("is far behind its mates"),
            ProofStatus::Proven => (!self.hears_leader).then_some("has no leader"),
            ProofStatus::Forked => Some("has another history than its leader"),
            ProofStatus::CatchingUp => Some("is catching up"),
            _ => Some("has yet to prove that its disk forgot nothing"),
        }
    }

    /// False for a replica of the roster's group, and for one that began empty and has been sent nothing yet.
    pub fn may_hold_nodes(&self) -> bool {
        !is_roster_group(self.group) && !self.voters.is_empty()
    }
}

/// Whether a replica that lacks so many log entries and bytes of a mate's would keep writes waiting if it were needed.
/// Entries differ much in size, and under retention a group's size says nothing. So either measure will do.
pub fn is_far_behind(entries: u64, bytes: u64) -> bool {
    entries >= 5000 || (entries > 0 && bytes >= 32 << 20)
}

/// A handoff that the giver has let go of, and that the receiver has not confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenHandoff {
    pub number: HandoffNumber,
    /// The nodes that move, and their receiver.
    pub to: Fact,
}

/// Neighbouring leaves that a replica cannot read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreadableRun {
    pub keys: Fences,
    /// The members that have some of these leaves, or will get them from the log. Only a leader can tell. The others
    /// wait for a snapshot, which cannot be sent without these leaves.
    pub holders: Vec<MachineId>,
    /// The group has let go of these leaves in a handoff that is still open.
    pub is_leaving: bool,
}

/// What a replica knows of its group's troubles.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RepairStatus {
    /// The members that it has not heard while the group had a majority, and for how long.
    pub silences: Vec<(MachineId, Duration)>,
    /// How much it has fetched of a copy that is under way.
    pub fetched_bytes: u64,
    /// If it sees no majority: how many runs of keys the group holds, and the first of them.
    pub stranded_runs: u64,
    pub stranded: Vec<Fences>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProofStatus {
    Proven,
    /// It needs the word of these machines, or an operator's.
    AwaitingWord {
        from: Vec<MachineId>,
        forgetful: bool,
    },
    /// A majority of the group has lost data, or runs on disks that nothing speaks for. Only an operator can let it serve again.
    MajorityForgot {
        forgetful: bool,
    },
    CatchingUp,
    /// It has applied other entries than its group's leader. Unless it is known to have lost data, it is kept as it is.
    Forked,
    /// Only its watermark speaks for it, and another voter has lost the data that could show whether the two were restored
    /// together. It needs that voter's real disk, or an operator's word. A sole voter is in this state while a seed is silent.
    MayBeImage,
}

/// What has happened on one machine since it started. Changes to the tree are counted by their leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub reads: u64,
    pub writes: u64,
    pub refusals: u64,
    /// Searches that this machine made for its clients.
    pub searches: u64,
    pub forwards: u64,
    /// The steps of those searches. Each is counted once, by the machine that searches. First, the right links that
    /// were followed from one group to another.
    pub moves_right: u64,
    /// Searches for which the last group crossed leaves of its own, since the key was not in the first leaf of the run.
    pub moves_inside: u64,
    /// Forwarding facts that a group answered with.
    pub moves_followed: u64,
    /// Groups that had no lead to give, so that the search went up a level.
    pub moves_up: u64,
    /// Steps down from the primary copy of an interior node.
    pub moves_down: u64,
    /// Pauses for a node that had left one group and not yet reached the next.
    pub waits_for_arrival: u64,
    pub root_restarts: u64,
    /// Last-resort queries that this machine made for the others, each of which asks every group.
    pub surveys: u64,
    pub leaf_splits: u64,
    pub interior_splits: u64,
    pub merges: u64,
    /// Steps of retention, each of which dropped a run of leaves or trimmed one.
    pub expiries: u64,
    pub posts: u64,
    pub handoffs: u64,
    /// The size of the nodes that were handed off.
    pub handoff_bytes: u64,
    /// The sessions whose write ids went with them.
    pub handoff_sessions: u64,
    /// Requests that waited here for a leaf which was on its way to another group.
    pub waits_for_handoff: u64,
    /// Digests of other machines' copies that were compared with what this one has, and those that differed.
    pub copies_compared: u64,
    pub copies_stale: u64,
    pub relays_sent: u64,
    pub envelopes_sent: u64,
    pub elections_won: u64,
    /// Elections that a leader asked for, to hand over its lead.
    pub leads_offered: u64,
    /// How often the machine was put on probation.
    pub probations: u64,
    pub snapshots_installed: u64,
    pub checkpoints: u64,
    pub pages_read: u64,
    pub pages_damaged: u64,
    pub pages_repaired: u64,
}

/// The primary copy of a node, as one replica has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    pub fact: Fact,
    pub right: Option<Link>,
    pub is_root: bool,
    /// Its parent is still to be told of it.
    pub unposted: bool,
    /// Its left neighbour is still to be told where it moved.
    pub unlinked: bool,
    /// The group has let go of it, and keeps it only until the receiver confirms.
    pub leaving: bool,
    /// The log entry that last changed it. Replicas that agree on this must agree on all the rest.
    pub changed_at: Index,
    pub contents: ContentsReport,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ContentsReport {
    /// `keys` are the first and the last.
    Leaf {
        records: u64,
        digest: u64,
        keys: Option<(Key, Key)>,
    },
    Interior {
        children: Vec<Fact>,
    },
    /// A page of the leaf is damaged and not yet repaired.
    Unreadable,
}

/// One machine's copy of the interior nodes of one level, inside some fences. Their children are given as runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    pub fences: Fences,
    pub children: Vec<Fact>,
}
