//! The roster: which machines there are, which of them form each group, and the cluster's settings.
//!
//! It is changed through a replica group of its own, and every machine keeps a copy. No request, split or
//! failover waits for it.
//!
//! The roster only says who *should* hold each group. A group's own leader makes it so, and reports back. All
//! that the roster decides is a pure function of its log:
//!
//! | Module | Decides |
//! |---|---|
//! | `planner` | which machine holds each replica, and which moves come first |
//! | `capacity` | how much each machine can hold, and each group takes |
//! | `shards` | which machines are one node |
//! | `repair` | when a missing machine is given up on |
//! | `growth` | the groups of a new machine, and which member of each group should lead |
//! | `drain` | when a machine is removed, and which groups retire with it |
//! | `tables` | which tables there are |
//! | `drops` | when the name of a dropped table can be used again |
//! | `holds` | for which readers expiry waits |
//! | `electorate` | whose quorums record a recovery and allow a restart |
//! | `loss` | how groups that have lost their majority are given up |
//! | `remains` | which replicas of those groups must be kept |
//! | `findings` | what is remembered of the survivors, and of the keys that may have lost writes |
//! | `era` | how numbers stay unique when the roster's own group is one of them |
//! | `origin` | how a fork makes a new cluster of this one |
//! | `ancestry` | whether two rosters come from histories of its group that have forked |
//! | `endings` | whether a replica of a removed group had that group's history |

mod amendment;
pub mod bounds;
mod capacity;
pub(crate) mod change;
mod domains;
mod drain;
mod drops;
#[cfg(test)]
mod effects;
mod encoding;
mod format;
mod growth;
mod holds;
pub mod identity;
mod parcel_index;
mod planner;
mod repair;
pub(crate) mod retention;
pub mod revision_base;
mod shards;
mod tables;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{GroupId, LeafLimits};
use rightlink_wire::Address;
use serde::{Deserialize, Serialize};

use self::amendment::History;
pub use self::amendment::RosterDelta;
use self::capacity::Capacities;
pub use self::capacity::{LIKE_DISKS, Measurements, ROOMY_PERCENT, Size, Space};
pub use self::change::{Change, Description, Draft};
pub use self::domains::{Domain, Domains};
use self::drops::PendingDrops;
pub use self::drops::{DroppedTables, PendingDrop};
use self::encoding::EncodedGroupEntry;
pub use self::encoding::GroupEntryExt;
use self::holds::Holds;
pub use self::holds::{Hold, HoldExt, Place};
pub(crate) use self::identity::ancestry::Ancestry;
pub use self::identity::electorate::ElectorateChange;
pub use self::identity::electorate::{ElectorId, Electorate, Electors, Epoch, Quorum, Shortfall, Standing};
use self::identity::endings::Endings;
pub use self::identity::era::{STASH_NUMBERS, SpentGroups, is_roster_group, is_stash};
pub use self::identity::findings::{Finding, Ranges, Survivors};
use self::identity::loss::Recoveries;
pub use self::identity::loss::{Lineage, Loss, LossExt, Recovery, RecoveryNumber, RunId};
use self::identity::origin::Origin;
pub use self::identity::receipt_key::ReceiptKey;
use self::identity::receipt_key::ReceiptKeyEntry;
use self::identity::salvages::Salvages;
pub use self::parcel_index::IndexBuild;
pub use self::repair::Outage;
use self::revision_base::RevisionBase;
pub use self::shards::MAX_SHARDS;
pub use self::tables::{Catalogue, Table, TableChange, TableIdentity, check_table_name, no_such_table};
use crate::base::extension::extension;
use crate::base::identity::incarnation::{IncarnationDigest, IncarnationMap};
use crate::base::identity::receipt::CommitReceipt;
use crate::{ClusterId, Format, MachineId, Retention, Start, TimeOfDay};

/// The home of the tree's first leaf.
pub const FIRST_GROUP: GroupId = GroupId(1);
pub(crate) const FIRST_EDITION: u64 = 1;
pub const REPLICAS: usize = 3;
const ROSTER_REPLICAS: usize = 5;
/// With two, the work of a failed leader falls on two machines rather than on one.
const GROUPS_LED_BY_EACH: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Roster {
    pub cluster: ClusterId,
    /// Rises with every change.
    pub edition: u64,
    pub settings: Settings,
    pub machines: BTreeMap<MachineId, MachineEntry>,
    pub groups: BTreeMap<GroupId, GroupEntry>,
    /// No number is used twice, so one that is spent and not listed has been removed for good.
    next_machine: MachineId,
    next_group: GroupId,
    /// How the last few machines to be removed had joined, so that a late copy of that request admits nobody.
    departed: Vec<Start>,
    /// Removed machines that may not know it yet, and where to tell them.
    pub untold: BTreeMap<MachineId, Address>,
    /// What [`Roster::outage`] found in this edition, so that the many leaders which wait need not each work it out.
    in_outage: bool,
    recoveries: Recoveries,
    history: History,
    ancestry: Ancestry,
    endings: Endings,
    /// The incarnations in the roster's own group, as its leader last reported them.
    pub incarnations: IncarnationDigest,
    #[serde(skip)]
    pub ext: RosterExt,
}

extension! {
    #[derive(Eq)]
    pub struct RosterExt for Roster {
        1 => format: Format,
        40 => origin: Option<Origin>,
        /// Needs format 11.
        43 => recoveries_before_fork: RecoveryNumber,
        20 => electorate: Option<Electorate>,
        50 => receipt: Option<CommitReceipt>,
        /// The newest backup that has been reported has every write from before this time.
        60 => pub backed_up: Option<TimeOfDay>,
        61 => parcel_index: IndexBuild,
        41 => salvages: Salvages,
        42 => revision_base: RevisionBase,
        /// How often the retention has changed since the cluster reached format 9.
        62 => pub retention_changes: u64,
        90 => receipt_key: ReceiptKeyEntry,
        63 => holds: Holds,
        64 => max_hold: Option<Duration>,
        80 => tables: Catalogue,
        82 => pending_drops: PendingDrops,
        110 => capacities: Option<Capacities>,
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// A leaf splits when it holds more records than this, or more bytes than `leaf_bytes`.
    pub leaf_records: u32,
    pub leaf_bytes: u32,
    /// An interior node splits when it has more children than this.
    pub fanout: u32,
    /// How long a machine may be down before its replicas are made again elsewhere.
    pub repair_after: Duration,
    /// Which records are removed as they get old. `None` keeps all for ever.
    pub retention: Option<Retention>,
    /// The names of identities that no machine lets in.
    pub revoked: BTreeSet<String>,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            leaf_records: u32::MAX,
            leaf_bytes: 32 * 1024,
            fanout: 512,
            repair_after: Duration::from_secs(300),
            retention: None,
            revoked: BTreeSet::new(),
        }
    }
}

impl Settings {
    pub fn leaf_limits(&self) -> LeafLimits {
        LeafLimits { records: self.leaf_records as usize, bytes: self.leaf_bytes as usize }
    }
}

/// How a machine introduces itself when it founds or joins a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applicant {
    pub address: Address,
    /// Empty if the machine shares its fate with no other.
    pub zone: String,
    pub start: Start,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct MachineEntry {
    pub address: Address,
    pub zone: String,
    /// The leader of one of its groups has not heard it for a while, and it has not spoken up since.
    pub missing: bool,
    /// It is to be removed once it is in no group.
    pub draining: bool,
    pub room: Room,
    joined_as: Start,
    #[serde(skip)]
    pub ext: MachineEntryExt,
}

extension! {
    #[derive(Eq)]
    pub struct MachineEntryExt for MachineEntry {
        /// What its replicas may take together, once it has said. Of a disk that it shares, this is an equal part. Needs format 11.
        110 => pub capacity: Option<Size>,
        /// What it has said. Needs format 11.
        111 => pub space: Option<Space>,
    }
}

/// Whether a machine could hold another replica, by its own account. The first two variants are encoded as `false` and
/// `true` are, so rosters that were written with a flag can be read. From format 11 on, it says only whether its disk is full,
/// and the planner judges the rest by its [capacity](MachineEntryExt::capacity).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Room {
    LittleDisk,
    Enough,
    /// Its disk has room, but a large replica might take it past its limit on leaves, of which it uses about this share.
    LittleMemory {
        percent_used: u32,
    },
    /// It could hold another replica like its own, but is to be given none beyond its share, since it has too little
    /// room for that.
    NoSurplus,
}

impl Room {
    pub fn takes_replicas(self) -> bool {
        matches!(self, Room::Enough | Room::NoSurplus)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedGroupEntry", into = "EncodedGroupEntry")]
pub struct GroupEntry {
    /// Who should hold a replica. The first should lead.
    pub members: Vec<MachineId>,
    /// The first members. Only in the start named here may one of them take an empty replica for a new one.
    pub founders: Vec<(MachineId, Start)>,
    pub stage: Stage,
    /// Set from when `members` changes until the group's leader reports that they are its voters.
    pub reseating: Option<Reseating>,
    /// Missing members that its leader has given up on, and whose seats have yet to be given away.
    pub overdue: Vec<MachineId>,
    /// The claims of the members that an operator's word has let go on without some voter.
    pub vouched: IncarnationMap,
    pub ext: GroupEntryExt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It takes no nodes until it has all its members, so until then it can be given up without loss.
    Unborn,
    Open,
    /// It is handing its nodes to other groups, and will then be removed.
    Retiring,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reseating {
    /// The edition that last changed the members.
    pub edition: u64,
    /// Members that may have no copy yet.
    pub arriving: Vec<MachineId>,
    /// Former members that may still vote.
    pub leaving: Vec<MachineId>,
}

impl GroupEntry {
    pub fn arriving(&self) -> &[MachineId] {
        self.reseating.as_ref().map_or(&[], |reseating| &reseating.arriving)
    }

    pub fn leaving(&self) -> &[MachineId] {
        self.reseating.as_ref().map_or(&[], |reseating| &reseating.leaving)
    }

    /// Every machine on which the group may depend.
    pub fn holders(&self) -> impl Iterator<Item = MachineId> {
        self.members.iter().chain(self.leaving()).copied()
    }
}

impl MachineEntry {
    fn of(applicant: &Applicant) -> MachineEntry {
        let Applicant { address, zone, start } = applicant.clone();
        let (room, ext) = (Room::Enough, MachineEntryExt::default());
        MachineEntry { address, zone, missing: false, draining: false, room, joined_as: start, ext }
    }

    /// Whether it may be given a seat.
    pub fn is_usable(&self) -> bool {
        !self.missing && !self.draining
    }
}

impl Roster {
    /// The roster of a new cluster. Machines are numbered from 1, in the order given.
    pub fn found(cluster: ClusterId, settings: Settings, applicants: &[Applicant]) -> Roster {
        Roster::found_in(Format::NEWEST, cluster, settings, applicants)
    }

    /// Does the same in any format, so that tests can begin as an earlier release would have.
    pub fn found_in(
        format: Format,
        cluster: ClusterId,
        settings: Settings,
        applicants: &[Applicant],
    ) -> Roster {
        let machines: BTreeMap<_, _> =
            (1..).map(MachineId).zip(applicants.iter().map(MachineEntry::of)).collect();
        let entry = |members| GroupEntry {
            members,
            founders: Vec::new(),
            stage: Stage::Open,
            reseating: None,
            overdue: Vec::new(),
            vouched: IncarnationMap::default(),
            ext: GroupEntryExt::founded_in(format),
        };
        let groups: BTreeMap<_, _> =
            (0..).map(GroupId).zip(planner::first_groups(&machines, format).into_iter().map(entry)).collect();
        let mut roster = Roster {
            cluster,
            edition: FIRST_EDITION,
            settings,
            next_machine: MachineId(machines.len() as u32 + 1),
            next_group: GroupId(groups.len() as u32),
            machines,
            groups,
            departed: Vec::new(),
            untold: BTreeMap::new(),
            recoveries: Recoveries::default(),
            in_outage: false,
            history: History::default(),
            ancestry: Ancestry::beginning_at(FIRST_EDITION),
            endings: Endings::default(),
            incarnations: IncarnationDigest::default(),
            ext: RosterExt::default(),
        };
        roster.activate(format).expect("a new cluster has no recovery");
        // No replica exists yet, so the planner's corrections cost nothing.
        roster.finish_moves();
        for GroupEntry { members, founders, .. } in roster.groups.values_mut() {
            founders.extend(members.iter().map(|&member| (member, applicants[member.0 as usize - 1].start)));
        }
        roster
    }

    /// Whether nothing has changed since [`Roster::found`].
    pub fn is_first_edition(&self) -> bool {
        self.edition == FIRST_EDITION
    }

    pub fn machine_at(&self, address: &str) -> Option<MachineId> {
        self.machines.iter().find(|(_, entry)| &*entry.address == address).map(|(&id, _)| id)
    }

    pub fn address_of(&self, machine: MachineId) -> Option<&Address> {
        self.machines.get(&machine).map(|entry| &entry.address)
    }

    pub fn members_of(&self, group: GroupId) -> &[MachineId] {
        self.groups.get(&group).map_or(&[], |entry| &entry.members)
    }

    pub fn stage_of(&self, group: GroupId) -> Option<Stage> {
        self.groups.get(&group).map(|entry| entry.stage)
    }

    /// How many copies every record should have. Machines that are down count, since they are expected back or replaced.
    pub fn copies_due(&self) -> usize {
        self.nodes().take(REPLICAS).count()
    }

    /// Whether the group may be given nodes. One that is short of members may not, because the giver drops its own
    /// copies. Nor may the successor in an open recovery, because the operator is told that all of its keys may have
    /// lost writes.
    pub fn is_open(&self, group: GroupId) -> bool {
        let is_successor = self.recovery().is_some_and(|recovery| recovery.successors.contains(&group));
        let is_ready =
            |entry: &GroupEntry| entry.stage == Stage::Open && entry.members.len() >= self.copies_due();
        !is_roster_group(group) && !is_successor && self.groups.get(&group).is_some_and(is_ready)
    }

    /// False for a group that is only newer than this edition.
    pub fn has_removed_group(&self, group: GroupId) -> bool {
        (self.recoveries.blocks.is_spent(group.0, self.next_group.0) && !self.groups.contains_key(&group))
            || is_stash(group)
    }

    /// True also for a machine that a recovery [overlooked](Roster::has_overlooked_machine).
    pub fn has_removed_machine(&self, machine: MachineId) -> bool {
        self.recoveries.blocks.is_spent(machine.0, self.next_machine.0)
            && !self.machines.contains_key(&machine)
    }

    /// Whether this very start of the machine founded or joined the cluster.
    pub fn has_admitted(&self, machine: MachineId, start: Start) -> bool {
        self.machines.get(&machine).is_some_and(|entry| entry.joined_as == start)
    }

    /// Changes whenever a drained machine is removed.
    pub fn last_departure(&self) -> Option<Start> {
        self.departed.last().copied()
    }

    pub fn is_missing(&self, machine: MachineId) -> bool {
        self.machines.get(&machine).is_some_and(|entry| entry.missing)
    }

    pub fn is_draining(&self, machine: MachineId) -> bool {
        self.machines.get(&machine).is_some_and(|entry| entry.draining)
    }

    /// Whether the machine may be given a seat. A recovery gives none to a machine whose disk it found full.
    fn may_seat(&self, machine: MachineId) -> bool {
        self.machines.get(&machine).is_some_and(MachineEntry::is_usable)
            && !self.recovery().is_some_and(|open| open.full.contains(&machine))
    }

    /// The groups that are home to the tree.
    fn tree_groups(&self) -> impl Iterator<Item = (GroupId, &GroupEntry)> {
        self.groups.iter().map(|(&group, entry)| (group, entry)).filter(|&(group, _)| !is_roster_group(group))
    }

    /// The size of the cluster once every drain has finished.
    fn staying(&self) -> usize {
        self.machines.values().filter(|entry| !entry.draining).count()
    }

    fn staying_nodes(&self) -> usize {
        self.nodes().filter(|(_, entry)| !entry.draining).count()
    }
}
