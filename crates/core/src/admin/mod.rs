//! What operators' tools ask of a machine, inside [`Op::Admin`].
//!
//! Most requests concern only the machine that receives them. Tools such as `status` and `check` ask every
//! machine themselves, so that what they report does not depend on any one.

mod counters;
mod loaded;
pub mod merge;
mod naming;
mod nodes;
mod purge;
mod receipts;
pub mod recovery;
mod shards;
mod status;
pub mod traffic;
mod upgrade;

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Key, Level, Revision};
use rightlink_wire::{Address, MAX_PEER_FRAME, Op, Outcome};
use serde::{Deserialize, Serialize};

pub use self::counters::{Counters, CountersExt};
pub use self::loaded::{LoadedDepot, LoadedDepots, MOST_LOADED_BYTES, MOST_LOADED_DEPOTS};
pub use self::naming::{NamingReply, NamingRequest, UnnamedCaller};
pub use self::nodes::{
    ContentsReport, CopyReport, FactSum, NodeCounts, NodeCountsExt, NodeReport, NodeReportExt, Stretch,
    Summary, count_entries, has_stray_entries,
};
pub use self::purge::{Purge, PurgeProgress};
pub use self::receipts::ReceiptAlarms;
pub use self::shards::ShardOffer;
pub use self::status::*;
pub use self::upgrade::{UpgradeRequest, UpgradeStatus};
use crate::admin::recovery::{GroupRequest, Listing, RecoveryReply, RecoveryRequest};
use crate::audit::{Announcement, AuditPage, EntryId};
use crate::base::codec;
pub use crate::base::coverage::Coverage;
pub use crate::base::identity::history::Ending;
pub use crate::base::raft::Position;
pub use crate::roster::change::Setting;
use crate::roster::{Applicant, Epoch, RecoveryNumber, Roster};
use crate::{ClusterId, Index, MachineId, TimeOfDay};

pub const MAX_RUN_DIGESTS: usize = 128;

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
    /// cover a replica that knows better. It also makes a suspect count as a sound elector.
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
    /// No machine obeys this. It keeps its place in the encoding.
    VouchForRoster,
    /// Has a waiting machine sync what it would begin with as a founder of this cluster. It stays free to enter another.
    Draft(Box<Roster>),
    /// No machine answers this. It keeps its place in the encoding.
    Callers,
    /// The clusters for which a waiting machine holds a [draft](AdminRequest::Draft), of those that it may still enter.
    Drafts,
    /// Done once a quorum of the electorate has stored this epoch of the roster, or a later one of its era. Until then
    /// it fails as busy, and must be repeated. Any machine will do.
    AwaitQuorum(Epoch),
    /// One step of an upgrade.
    Upgrade(UpgradeRequest),
    Naming(NamingRequest),
    /// A backup has every write that is older than this. Any machine will do.
    NoteBackup(Duration),
    /// Has the machine verify a page of the nodes that [`AdminRequest::Nodes`] would report, and summarise them.
    Summary {
        group: GroupId,
        level: Level,
        keys: Fences,
    },
    /// The digests of this machine's runs of the nodes on `level`, within each of at most [`MAX_RUN_DIGESTS`] ranges.
    RunDigests {
        level: Level,
        pages: Vec<Fences>,
    },
    /// How many shards a waiting node wants, or could use.
    Shards,
    /// At most so many of the newest entries in this machine's audit trail that are older than `before`.
    Audit {
        before: Option<EntryId>,
        most: u32,
    },
    /// Done once the act is in the audit trail. `command` is a random number. Any machine will do.
    Announce {
        command: u64,
        act: Announcement,
    },
    /// Drains the machine, unless one of those that are to stay is leaving too. It needs format 9.
    DrainOnto {
        machine: MachineId,
        staying: Vec<MachineId>,
    },
    /// Has later writes of `key` take revisions above `past`, and above the roster's base, or in format 9 the time of day. It is
    /// answered with [`AdminReply::Revisions`]. Any machine will do.
    RaiseRevisions {
        key: Key,
        past: Revision,
    },
    /// Raises the [base of revisions](crate::roster::revision_base) to `past`, and to the earliest of `time` and the clocks of the
    /// roster's group. Any machine will do. Needs format 10.
    RaiseRevisionBase {
        past: Revision,
        time: crate::TimeOfDay,
    },
    /// Adds or moves a reader's [hold](crate::roster::Hold), or with no place ends it. Any machine will do. Needs format 10.
    PlaceHold {
        name: String,
        place: Option<crate::roster::Place>,
    },
    /// The names in the `revoked.txt` of a waiting machine. A cluster that it founds begins with those revoked.
    RevokedAtFounding,
    /// The operator's word that a removed machine is gone for good. It stands in for that machine's farewell.
    Forget(MachineId),
    /// The table of this name or else all tables, by this machine's copy of the roster. Any machine will do.
    Tables(Option<String>),
    /// It is answered at once. Needs format 10.
    Purge(Purge),
    /// Has the parcel index drop its entry for this key, unless the key has a record. It is `Done` once the entry has gone.
    /// Any machine will do. Needs format 10.
    Unindex(Key),
    /// A bulk load has ended, and the right edges of its depots are to be spread by their sizes. It is `Done` once they have moved,
    /// or after a second or two. Any machine will do. It does nothing before format 11.
    PlaceEdges(Vec<LoadedDepot>),
    /// The roster, for a machine that has restarted. It fails as busy while that machine's removal is not on the disk. Needs format 11.
    RosterFor(MachineId),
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
    /// The same work as `Moves`. The `check` of format 7 holds it under this name, so that it cannot shorten an operator's hold.
    MovesDuringCheck,
    /// Sealing leaves into segments, unless memory is short. A check holds it.
    Sealing,
}

impl Chore {
    /// Returns the word by which `rightlink hold` knows it.
    pub fn name(self) -> &'static str {
        match self {
            Chore::Relays => "relays",
            Chore::Posts => "posts",
            Chore::Moves | Chore::MovesDuringCheck => "moves",
            Chore::Balance => "balance",
            Chore::RightLinks => "right-links",
            Chore::Forwarding => "forwarding",
            Chore::Sealing => "sealing",
        }
    }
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
    Upgrade(UpgradeStatus),
    Naming(NamingReply),
    /// No node was read before the log index `applied`.
    Summary {
        applied: Index,
        summary: Summary,
        next: Option<Key>,
    },
    RunDigests(Vec<u64>),
    Shards(ShardOffer),
    Audit(AuditPage),
    Revisions(RevisionCounter),
    RevokedAtFounding(BTreeSet<String>),
    Tables(Vec<crate::roster::Table>),
    Purge(PurgeProgress),
}

/// Where a group's revisions stand.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisionCounter {
    /// All later writes of these keys take revisions above `last`, even after a handoff.
    pub keys: Fences,
    pub last: Revision,
    /// The earliest and the latest of the members' clocks.
    pub clocks: [TimeOfDay; 2],
}

/// What an operator's request may do. [`Act::of`](crate::audit::Act::of) says which are audited.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Effect {
    Reads,
    /// It is as good late as early, or is for a machine that is in no cluster. A fork's steps are ordered by their eras.
    Timeless,
    /// It must not take effect once its sender has given up, or after a later one.
    Command,
}

impl AdminRequest {
    /// No arm is a wildcard, so that whoever adds a request has to decide.
    #[deny(clippy::wildcard_enum_match_arm)]
    fn effect(&self) -> Effect {
        use AdminRequest::*;
        match self {
            Roster
            | Status
            | Drafts
            | Nodes { .. }
            | Copies { .. }
            | Extents { .. }
            | Revocations { .. }
            | Recover(RecoveryRequest::Live(_, GroupRequest::List(Listing::Extents(..) | Listing::Roster)))
            | AwaitQuorum(_)
            | Shards
            | Tables(_)
            | RosterFor(_)
            | RevokedAtFounding
            | Summary { .. }
            | RunDigests { .. }
            | Audit { .. }
            | Upgrade(UpgradeRequest::Status)
            | Naming(NamingRequest::ListUnnamed) => Effect::Reads,
            Found(_)
            | Draft(_)
            | Seeds
            | Callers
            | Join(_)
            | Scatter(_)
            | PlaceEdges(_)
            | NoteBackup(_)
            | PlaceHold { .. }
            | Announce { .. }
            | Purge(_)
            | Unindex(_)
            | RaiseRevisions { .. }
            | RaiseRevisionBase { .. }
            | Recover(RecoveryRequest::Fork(_)) => Effect::Timeless,
            Set(_)
            | Hold(..)
            | Vouch
            | VouchForRoster
            | Recover(_)
            | Drain(_)
            | DrainOnto { .. }
            | CancelDrain(_)
            | Forget(_)
            | Move(_)
            | EmptyLeaving { .. }
            | Upgrade(UpgradeRequest::Seal(_) | UpgradeRequest::Activate(_))
            | Naming(NamingRequest::ReportUnnamed(_)) => Effect::Command,
        }
    }

    pub fn only_reads(&self) -> bool {
        self.effect() == Effect::Reads
    }

    /// Whether it is a change that must not take effect once its sender has given up, or after a later one.
    pub fn is_command(&self) -> bool {
        self.effect() == Effect::Command
    }

    /// Says whether `fork` makes this request before the machines are all in one cluster.
    pub fn is_for_fork(&self) -> bool {
        matches!(
            self,
            AdminRequest::Roster | AdminRequest::Status | AdminRequest::Recover(RecoveryRequest::Fork(_))
        )
    }

    /// A linearizable read of the roster, which any machine passes on to the roster's group. Needs format 11.
    pub fn confirmed_roster(home: GroupId) -> AdminRequest {
        AdminRequest::Recover(RecoveryRequest::Live(home, GroupRequest::List(Listing::Roster)))
    }

    pub fn is_confirmed_roster(&self) -> bool {
        matches!(self, AdminRequest::Recover(RecoveryRequest::Live(_, GroupRequest::List(Listing::Roster))))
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
