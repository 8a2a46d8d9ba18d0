//! What a machine reports about itself and its replicas.

use std::time::Duration;

use rightlink_tree::{Fact, Fences, GroupId, Level};
use rightlink_wire::Stamp;
use serde::{Deserialize, Serialize};

use super::traffic::Traffic;
use super::{Counters, Coverage, Ending, Position};
use crate::base::extension::extension;
use crate::base::ids::HandoffNumber;
use crate::base::raft::{Exchange, Membership};
use crate::roster::{ElectorId, RecoveryNumber, Standing, is_roster_group};
use crate::storage::{FileTrouble, WatermarkPlace};
use crate::{Condition, Index, MachineId, Start, Symptom, Term, TimeOfDay};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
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
    /// It has heard too few machines since it started to know that it has missed no recovery.
    pub lacks_roster_proof: bool,
    pub file_trouble: FileTrouble,
    pub metadata: MetadataUse,
    /// The first few machines that it waits for meanwhile. Each is silent, or may have forgotten a recovery.
    pub unheard: Vec<MachineId>,
    #[serde(skip)]
    pub ext: MachineStatusExt,
}

extension! {
    pub struct MachineStatusExt for MachineStatus {
        /// It was started with `--leave-cluster`, and waits for a fork.
        40 => pub is_leaving: bool,
        /// The tables that it knew and a recovery has lost, of which its remains may have records.
        45 => pub lost_tables: Vec<crate::roster::Table>,
        /// What clients have lately shown its groups to lack.
        50 => pub alarms: super::ReceiptAlarms,
        /// The groups that lack receipts which were presented lately, and which their callers may have invented.
        51 => pub unproven_rollbacks: Vec<GroupId>,
        /// Its id as an elector, while its roster has all that its watermark names.
        20 => pub elector: Option<ElectorId>,
        /// Its computer does not count toward the quorum of a restart yet, so no other machine should be replaced.
        21 => pub awaits_enrolment: bool,
        /// It is an elector that has rebooted, and is a [suspect](crate::roster::Standing). Needs format 10.
        22 => pub is_suspect: bool,
        /// Where this start looked for its mark, if it found none.
        30 => pub missing_mark: Option<String>,
        /// Some of its clients' requests have been refused for overload in the last half minute.
        31 => pub has_met_overload: bool,
        /// How much of its capacity for requests it has lately used. This overstates a light load.
        32 => pub utilization_percent: u8,
        /// An operator has suspended its handoffs, merges and expiries.
        59 => pub holds_moves: bool,
        /// It has yet to fetch and sync the audit trail since its start, so no other machine should be replaced.
        64 => pub awaits_trail: bool,
        /// Its disk may have lost entries of the audit trail, and these machines were silent when it asked for them.
        65 => pub trail_passed_over: Vec<MachineId>,
        /// It has been away, and no other node has confirmed since that it has all this machine's entries of the audit trail.
        66 => pub owes_trail: bool,
        /// Its disk has stopped syncing, writing or reading, so its groups could not rely on it.
        88 => pub has_stopped_disk: bool,
        /// How much a rewind may add to its disk, if that can still keep the history of snapshots.
        97 => pub room_for_rewind: Option<u64>,
    }
}

impl MachineStatus {
    /// Whether it cannot pass its restart check, and an operator's word would make it count for more in a quorum.
    pub fn awaits_word_as_elector(&self) -> bool {
        self.ext.is_suspect && self.lacks_roster_proof
    }

    /// Returns what its answer is worth for the elector with this id.
    pub fn standing_as(&self, id: ElectorId) -> Standing {
        if self.ext.elector == Some(id) { Standing::of_answer(self.ext.is_suspect) } else { Standing::Absent }
    }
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
#[serde(remote = "Self")]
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
    /// Only older releases fill in this field and the next.
    pub holds_tokens_of: Vec<MachineId>,
    pub token_holder: Option<MachineId>,
    pub voters: Vec<MachineId>,
    pub learners: Vec<MachineId>,
    pub applied: Index,
    /// The term of the last entry that it has applied.
    pub applied_term: Term,
    /// The last entry of its log.
    pub last_logged: Position,
    /// How its log ends, if its group has been removed. A leader gives the last terms that it has applied.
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
    /// It is [far behind](is_far_behind) what a mate last said that it had applied, has not kept up lately, or is taking a copy.
    pub is_far_behind: bool,
    pub damaged_pages: u64,
    /// The first run of keys that it cannot read until a damaged page is repaired.
    pub unreadable: Option<UnreadableRun>,
    /// Requests a second, if it leads.
    pub load: u64,
    pub repair: RepairStatus,
    #[serde(skip)]
    pub ext: ReplicaStatusExt,
}

extension! {
    pub struct ReplicaStatusExt for ReplicaStatus {
        /// A committed entry that it must get before it is proven, since a machine outside the group has its receipt.
        50 => pub lacks_witnessed: Option<Position>,
        /// The silent machines outside the group for which it waits, since its disk may be an image.
        51 => pub awaited_witnesses: Vec<MachineId>,
        /// How far it has indexed its records, if it leads and the parcel index is on. Needs format 10.
        62 => pub index: Option<IndexStatus>,
        /// Why its machine holds the parcel index back, if it does.
        63 => pub index_brake: Option<IndexBrake>,
        /// Only the release `49cb1986` sets this.
        141 => pub has_only_its_log: bool,
        /// Its counter of revisions, from format 10 on.
        142 => pub last_revision: rightlink_tree::Revision,
        /// The two voters that are changing places, if any are. Needs format 11.
        143 => pub exchange: Option<Exchange>,
    }
}

/// Why a machine holds the parcel index back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum IndexBrake {
    /// It has records to index, and its time goes to clients.
    Requests,
    /// It has a part of the index, and is short of memory or behind with its disk.
    Room,
}

/// How far a group has come with the entries of its own records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexStatus {
    /// About how many records it has yet to index, of those that were there before the build.
    pub records_left: u64,
    /// How long ago it last had the entries of all its records, if it knows.
    pub lag: Option<Duration>,
}

impl ReplicaStatus {
    /// Returns as much of its membership as says who makes a majority.
    pub fn membership(&self) -> Membership {
        let mut membership = Membership { voters: self.voters.clone(), ..Membership::default() };
        membership.ext.exchange = self.ext.exchange;
        membership
    }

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

    /// Says whether it is unproven and `vouch` cannot cover it, because it has lost data or no watermark fits its disk.
    pub fn is_beyond_vouch(&self) -> bool {
        match self.proof {
            ProofStatus::AwaitingWord { forgetful, .. } | ProofStatus::MajorityForgot { forgetful } => {
                forgetful
            }
            _ => self.is_forgetful,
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

/// How far a replica is from taking part. It is `forgetful` if it has lost data, or if no watermark says that it has not.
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
