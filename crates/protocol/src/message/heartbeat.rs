//! What a heartbeat carries.

use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

use crate::Time;
use crate::base::condition::Condition;
use crate::base::dated::TimeOfDay;
use crate::base::extension::extension;
use crate::base::identity::history::Prefix;
use crate::base::identity::incarnation::IncarnationDigest;
use crate::base::ids::{Index, MachineId, Term};
use crate::message::load::MachineLoad;

/// One replica's line in its machine's pulse.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ReplicaHeartbeat {
    pub group: GroupId,
    pub(crate) incarnations: IncarnationDigest,
    pub(crate) term: Term,
    pub(crate) leads: bool,
    pub(crate) ability: RejoinPhase,
    pub(crate) committed: Index,
    pub(crate) applied: Prefix,
    /// The size of its nodes.
    pub(crate) bytes: u64,
    /// What the receiver last said that it had applied, if the sender has applied other entries. See [`crate::replica::identity::fork`].
    pub(crate) refutes: Option<Prefix>,
    pub(crate) condition: Condition,
    /// It would answer a vote or an append soon.
    pub(crate) is_prompt: bool,
    pub(crate) disk_slow: bool,
    pub(crate) disk_full: bool,
    pub(crate) log_full: bool,
    pub(crate) has_damaged_pages: bool,
    pub(crate) sync_time: Duration,
    pub(crate) time_of_day: TimeOfDay,
    pub(crate) burden: MachineLoad,
    /// The generation of the sender's membership, and whether the receiver is in it.
    pub(crate) generation: u64,
    pub(crate) counts_you: bool,
    /// The sender would still have that membership after a restart.
    pub(crate) has_kept: bool,
    /// It leads, and the group will never need the receiver's vote again.
    pub(crate) dismisses_you: bool,
    pub(crate) has_hung_log: bool,
    /// It has won an election and serves nothing, and there is no telling when it will.
    pub(crate) leads_in_vain: bool,
    /// It has no memory for more leaves.
    pub(crate) memory_full: bool,
    /// This is always set. An older release that is stopping would otherwise try to leave a token.
    pub(crate) has_tried_disk: bool,
    /// Its store has room only for checkpoints that free pages.
    pub(crate) store_full: bool,
    #[serde(skip)]
    pub ext: ReplicaHeartbeatExt,
}

extension! {
    #[derive(Copy)]
    pub struct ReplicaHeartbeatExt for ReplicaHeartbeat {
        /// How many reads clients have sent to this replica in place of its leader.
        70 => pub follower_reads: u64,
        /// How much of its computer's processor time a hypervisor has lately withheld.
        75 => pub steal_percent: u8,
        /// It is short of memory, and lays out segments more slowly than they are sealed.
        79 => pub lags_in_layouts: bool,
        /// It [needs a pause](crate::replica::overload::background) in the entries of the parcel index.
        94 => pub needs_pause: bool,
        /// Clients' requests wait for its machine's thread. It needs format 11.
        96 => pub is_queueing: bool,
        /// Its machine is [about to drop](crate::replica::leaves::history_room) the history of snapshots. It needs format 11.
        97 => pub is_history_at_risk: bool,
        /// How often its log has gone on by an operator's word, or zero if it has lost data.
        99 => pub leaps_logged: u64,
        /// Its disk should be given no more records for the sake of balance. It needs format 11.
        110 => pub is_nearly_full: bool,
    }
}

/// How far a replica has got with proving its disk. See [`crate::replica::identity::rejoin`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RejoinPhase {
    Asking,
    CatchingUp,
    Proven,
}

/// What each heartbeat carries for the sake of judging. Times are in microseconds, each by one machine's own clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct MachineHeartbeat {
    pub(crate) sent_at: u64,
    /// The `sent_at` of a heartbeat from the receiver, and the time for which the sender has held it. The receiver
    /// subtracts both from its clock to get the round trip, which so costs no packet of its own.
    pub(crate) echo: Option<(u64, u64)>,
    pub(crate) report: SelfReport,
    /// The sender finds the receiver much slower than its other peers.
    pub(crate) accuses_you: bool,
    #[serde(skip)]
    pub ext: MachineHeartbeatExt,
}

impl MachineHeartbeat {
    /// Returns when the heartbeat that this one echoes reached the sender, by its clock, and when it had left, by the receiver's.
    pub fn echoed_times(&self) -> Option<(Time, Time)> {
        let (echoed, held) = self.echo?;
        Some((Time::from_micros(self.sent_at.saturating_sub(held)), Time::from_micros(echoed)))
    }
}

extension! {
    #[derive(Copy)]
    pub struct MachineHeartbeatExt for MachineHeartbeat {
        /// The size of the sessions of all the sender's groups, or zero if that is small.
        60 => pub session_bytes: usize,
        /// The sender is [quiescent](crate::machine::beat), and so is content with fewer heartbeats.
        61 => pub is_quiescent: bool,
        /// What the sender's end of their link has lately sent and lost. This and the next need format 10.
        62 => pub segments: Segments,
        /// Their link loses packets, and the sender's others do not.
        63 => pub finds_you_lossy: bool,
    }
}

/// Bytes that travel only to be timed. See [`crate::cluster::health`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ballast {
    pub number: u64,
    /// The machines that it has yet to reach, each with the size that it has on its way there. The last one sent it.
    pub way: Vec<(MachineId, usize)>,
    pub padding: Bytes,
}

/// How many segments one end of a link has sent since its last report, and how many of those it had to send again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segments {
    pub sent: u32,
    pub lost: u32,
}

/// What a machine has measured of itself.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SelfReport {
    /// How long work is waiting for its disk now. It is accused only for this, so the accusation ends with the trouble.
    pub disk_delay: Duration,
    /// The part of that in which the disk has finished nothing. Checkpoints that are merely behind do not count.
    pub disk_stall: Duration,
    /// How long work would wait if there were some. This is the yardstick for others. Otherwise, where all disks are
    /// slow, the machines that have something to write would stand out from those that do not.
    pub expected_disk_delay: Duration,
    pub cpu: CpuUse,
}

/// The shares of a recent interval in which a machine's thread ran, and in which it waited for a core.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CpuUse {
    pub running: f32,
    pub waiting: f32,
}
