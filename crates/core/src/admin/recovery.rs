//! What a recovery asks of machines and groups, and what they answer. Every request may be sent twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use rightlink_tree::{Fact, Fences, GroupId, Header, High, Key, Level, Records, Revision, Version};
use serde::{Deserialize, Serialize};

use super::merge::{Cutoff, Mending, MergePage, Rebuilt};
use crate::base::dated::TimeOfDay;
use crate::base::extension::extension;
use crate::base::identity::history::{Ending, History};
use crate::base::raft::Position;
use crate::roster::{Applicant, Finding, Loss, RecoveryNumber, Roster, RunId, SpentGroups};
use crate::{ClusterId, Index, MachineId, Start};

/// The endings of so many groups take about a quarter of a frame.
const GROUPS_PER_NOTE: usize = 512;

/// A request of a recovery to one machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryRequest {
    /// Makes the machine hold this roster, or a newer one, on its disk. It answers `Busy` until that is synced.
    KeepRoster(Box<Roster>),
    /// Asks the roster to retire some groups and found their successor.
    Begin(Loss),
    /// Asks the roster to close the recovery, if it is still this run's.
    Conclude(RunId),
    /// Asks the leader of a live group. Any machine passes the request on.
    Live(GroupId, GroupRequest),
    /// Reads a page of the leaves in this machine's own replica of a lost group. It fails unless the replica's log
    /// reaches this position, since the machine may have restarted on another disk.
    Remains(GroupId, Fences, Position),
    /// The same as `SoundPart`, for a replica that is behind. It includes what that has logged and not applied, except
    /// for entries that the group's history has replaced.
    OlderCopy(GroupId, Fences, History),
    /// Tells the roster that the salvage reads no more of these lost groups' logs than this.
    NoteSalvage(BTreeMap<GroupId, Position>, BTreeMap<GroupId, Ending>),
    /// The operator's word that this machine's unsalvaged replica of a lost group may be destroyed.
    Discard(GroupId),
    /// Asks the roster to remember what this run has found out.
    Note(RunId, Finding),
    /// Reads what is sound of the leaf at the start of these keys, in this machine's own replica of a group.
    SoundPart(GroupId, Fences),
    /// Asks which terms this machine's own replica of a group has applied.
    History(GroupId),
    /// One step by which a machine leaves its cluster for a new one.
    Fork(ForkRequest),
    /// Tells the machine that the successor has adopted these keys from leaves of these versions, so it need keep no earlier ones.
    Adopted(Vec<(Fences, Version)>),
    /// The same as `SoundPart`, for a replica that `Remains` has read. It may have another history than its group.
    SoundPartOfRemains(GroupId, Fences),
    /// Reads a page of the [doubts](Doubt) of this machine's own replica of a lost group, from this key on. It is answered in format 9 too.
    Doubts(GroupId, Key),
    /// Has that replica apply the rest of its log, with or without those writes. If it `saves`, it stashes what the other choice would give.
    Settle { group: GroupId, word: Doubtful, saves: bool },
}

/// A key that a survivor's conditional write would change, which the survivor does not know to be committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    pub key: Key,
    /// The value that the write gives it, if it is a put.
    pub written: Option<Bytes>,
    /// The value that it has without, if it has one that can be read.
    pub before: Option<Bytes>,
}

/// What to do with a write that may not be its key's latest, or may not have been committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubtful {
    Keep,
    Drop,
}

/// A request of `rightlink fork`. Its connection names no cluster, since the machines may be in several.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForkRequest {
    /// Asks any node, even one that is in no cluster, for its [`Candidate`].
    Inspect,
    /// Has the machine enter the cluster that this roster begins. It answers before it has done so.
    Enter(Box<Roster>),
    /// Gives this start of a machine that has entered the operator's word for its disk, and the roster with the new electorate.
    /// Each of its replicas must first catch up with the newest log that a survivor has of that group.
    Found { start: Start, roster: Box<Roster>, newest_logs: BTreeMap<GroupId, Position> },
    /// Asks a node that has no status yet for its time of day.
    ReadClock,
}

impl From<ForkRequest> for super::AdminRequest {
    fn from(request: ForkRequest) -> Self {
        Self::Recover(RecoveryRequest::Fork(request))
    }
}

/// What a node tells `fork` of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub applicant: Applicant,
    /// The cluster that its `--leave-cluster` names.
    pub may_leave: Option<ClusterId>,
    /// Its cluster and its number there, unless its directory is empty.
    pub member: Option<(ClusterId, MachineId)>,
    /// The edition of its roster, if it has one.
    pub edition: u64,
}

impl Candidate {
    pub fn cluster(&self) -> Option<ClusterId> {
        self.member.map(|(cluster, _)| cluster)
    }
}

impl RecoveryRequest {
    /// Returns the requests that note this salvage. The endings of a large cluster's groups do not fit in one frame.
    pub fn note_salvage(
        read: &BTreeMap<GroupId, Position>,
        mut endings: BTreeMap<GroupId, Ending>,
    ) -> Vec<RecoveryRequest> {
        let note = |part: &[(GroupId, Position)]| {
            let endings = part.iter().filter_map(|(group, _)| endings.remove_entry(group)).collect();
            RecoveryRequest::NoteSalvage(part.iter().copied().collect(), endings)
        };
        Vec::from_iter(read.clone()).chunks(GROUPS_PER_NOTE).map(note).collect()
    }
}

/// A request of a recovery to a live group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupRequest {
    Fence(Fence),
    Adopt(Adoption),
    /// This is a linearizable read, since a deposed leader might leave out keys that its group has since taken.
    List(Listing),
    /// The leader does this only if it cannot read the leaf.
    Revert(Reversion),
    /// Needs format 10.
    Mend(Mending),
}

/// A log entry that replaces the records of a damaged leaf with those that could be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reversion {
    /// They begin where the leaf does. If they end sooner, the rest is split off and stays as it is. A leaf in a handoff
    /// instead waits for further entries, each of which begins where the last ended.
    pub keys: Fences,
    /// The entry that had last changed the leaf when it was read. If there is a later one, nothing is replaced.
    pub changed_at: Index,
    pub records: Arc<Records>,
}

impl Reversion {
    pub const NOT_WHOLE: &str =
        "only whole leaves can be reverted, so use the range that `rightlink status` gives now";

    /// Puts the earlier parts of the same leaf in front, unless that would leave a gap. A part may come twice.
    pub fn joined_to(self, begun: &Reversion) -> Reversion {
        if begun.keys.high < High::Key(self.keys.low.clone()) {
            return self;
        }
        let mut records = begun.records.clip(&Fences::new(&begun.keys.low, Some(&self.keys.low)));
        self.records.iter().for_each(|record| _ = records.insert(record));
        let keys = Fences { low: begun.keys.low.clone(), high: self.keys.high };
        Reversion { keys, records: records.into(), ..self }
    }
}

/// A log entry after which a group takes nothing from a lost group, and gives nothing to any group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub recovery: RecoveryNumber,
    /// The edition of the roster from which the other fields come.
    pub edition: u64,
    /// The lost groups, and any live ones that are sealed.
    pub barred: BTreeSet<GroupId>,
    /// Every group that is still listed, in ascending order. A roster that was itself lost cannot name all the others.
    pub live: Vec<GroupId>,
    /// Tells the groups that were removed from those that have been founded since.
    pub spent: SpentGroups,
}

/// A group's answer to a [`Fence`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fenced {
    /// How many of its handoffs to live groups are still open. Their keys are in no group's extents yet.
    pub moving: usize,
    /// How many of its handoffs are open towards barred groups. It still has the records of those.
    pub stranded: usize,
    /// It is being drained and takes nothing more, so a handoff that is open towards it will never end.
    pub is_sealed: bool,
    /// The highest level on which it serves a node, and whether that node is the root.
    pub top: Option<(Level, bool)>,
}

/// A log entry that makes the successor the home of new nodes, which are neighbours on one level.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    pub recovery: RecoveryNumber,
    pub nodes: Vec<NewNode>,
}

/// A node that a recovery has built.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct NewNode {
    pub header: Header,
    pub contents: Contents,
    #[serde(skip)]
    pub ext: NewNodeExt,
}

extension! {
    #[derive(Eq)]
    pub struct NewNodeExt for NewNode {
        /// A leaf has this from format 10 on.
        1 => pub rebuilt: Option<Rebuilt>,
    }
}

impl NewNode {
    pub fn new(header: Header, contents: Contents) -> NewNode {
        NewNode { header, contents, ext: NewNodeExt::default() }
    }
}

/// What a new leaf or a new interior node holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    Records(Arc<Records>),
    Children(Vec<Fact>),
}

/// A read of one page of what a group holds among some keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Listing {
    /// One fact for each extent that it serves on this level, with the version of the extent's first node.
    Extents(Level, Fences),
    /// One fact for each node that it serves on this level.
    Nodes(Level, Fences),
    /// Its leaves with their records, including those that it has let go of.
    Leaves(Fences),
    /// A [`MergePage`]. Needs format 10.
    ForMerge { keys: Fences, with_records: bool },
    /// The roster, of the group that keeps it. Needs format 11.
    Roster,
}

/// A leaf, or a part of one, as some replica last had it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Remnant {
    pub fences: Fences,
    /// A key's version rises whenever it changes group, so this orders the remnants of different groups.
    pub version: Version,
    pub records: Arc<Records>,
    #[serde(skip)]
    pub ext: RemnantExt,
}

extension! {
    #[derive(Eq)]
    pub struct RemnantExt for Remnant {
        /// It has this from format 10 on.
        1 => pub cutoff: Option<Cutoff>,
        /// If it is read to be saved: the deletes that clients are known to have made among its keys, each with its revision.
        2 => pub deletes: Vec<(Fences, rightlink_tree::Revision)>,
    }
}

/// The answers that say more than "done". `next` is where the keys of the next page begin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryReply {
    Fenced(Fenced),
    Facts {
        facts: Vec<Fact>,
        next: Option<Key>,
    },
    /// The leaves that are `unreadable` were left out. Their last read failed, or has hung.
    Remnants {
        unreadable: Vec<Fences>,
        remnants: Vec<Remnant>,
        next: Option<Key>,
    },
    /// `keys` are the first of those that were asked for, and `changed_at` is the entry that last changed their leaf.
    SoundPart {
        keys: Fences,
        changed_at: Index,
        part: SoundPart,
    },
    /// The replica has no leaf for the key, or the leaf has changed since it was read.
    Outdated,
    /// The leaf is in a handoff, and is not reverted until the rest of its records have come.
    Incomplete,
    History(History),
    Candidate(Box<Candidate>),
    /// Only the release `49cb1986` sends this, in place of `Done`.
    Adopted {
        first: Revision,
        last: Revision,
    },
    Clock(TimeOfDay),
    Doubts {
        doubts: Vec<Doubt>,
        next: Option<Key>,
    },
    ForMerge(Box<MergePage>),
    /// So many of a [`Mending`]'s changes were made.
    Mended {
        stored: u64,
        removed: u64,
    },
}

/// Roughly how many bytes it takes to encode something that has these fences, apart from its records.
pub fn overhead(fences: &Fences) -> usize {
    48 + fences.bounds().map(|bound| bound.len()).sum::<usize>()
}

/// Twice this, and two of the largest records, fit into one frame.
pub const SOUND_PART_BYTES: usize = 256 << 10;

/// The high key up to which the records inside `fences` fill `room`, which must be above zero.
pub fn end_of_part(records: &Records, fences: &Fences, room: usize) -> High {
    let mut bytes = 0;
    let beyond = records.within(fences).find(|record| {
        let is_full = bytes >= room;
        bytes += record.packed_len();
        is_full
    });
    beyond.map_or(fences.high.clone(), |record| High::Key(Key::from(record.key)))
}

/// What one replica can still read of a leaf.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SoundPart {
    /// One for each run of sound pages, oldest first. The last ends at the leaf's last change, and may be empty. A key is
    /// only in the last delta that changed it.
    pub deltas: Vec<Delta>,
    /// The leaf may have absorbed an empty neighbour at this entry. No delta has the deletes that emptied that neighbour.
    pub merged_at: Index,
}

impl SoundPart {
    /// Whether no page is damaged.
    pub fn is_whole(&self) -> bool {
        self.deltas.iter().all(|delta| delta.after.is_none())
    }

    /// The last put or delete of each key that can be read. A damaged page may have a later one.
    pub fn changes(&self) -> Records {
        let mut all = Records::default();
        self.deltas.iter().flat_map(|delta| delta.changes.iter()).for_each(|change| _ = all.insert(change));
        all
    }
}

/// The puts and deletes that a leaf took in some span of its group's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    /// The span begins after this entry. If there is none, the changes are all that the leaf held.
    pub after: Option<Index>,
    pub up_to: Index,
    pub changes: Records,
}
