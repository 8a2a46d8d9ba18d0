//! The state that a group replicates: its nodes of the tree, and the ledger beside them.
//!
//! Every replica that has applied the same log holds the same state, although each lays it out on its own
//! disk in its own way. The operations that change it are in [`crate::ops`].

pub(crate) mod entries;
mod givers;
pub(crate) mod handoffs;
mod incoming;
mod index;
pub(crate) mod leaves;
mod lineage;
mod pins;
mod progress;
mod rebuilt;
mod removals;
mod sessions;
mod staged;

use rightlink_tree::{Fences, GroupId, Header, Level, Revision};
use rightlink_wire::Stamp;
use serde::{Deserialize, Serialize};

pub use self::givers::Givers;
pub use self::handoffs::{Handoffs, Outgoing, Tally};
pub use self::incoming::Incoming;
pub use self::index::{Debt, DebtId, Indexed, SortedPayment};
pub use self::leaves::leaf::{EncodedSegment, HangSearch, Leaf, LeafRow, PendingLayout};
pub use self::leaves::node::{
    Body, Duties, Node, NodeImage, Span, change_leaf, everything, read_ahead, read_ahead_by, span_of,
};
pub use self::leaves::nodes::{NodeKey, Nodes};
pub use self::leaves::past::Past;
pub use self::leaves::redo::RedoBatches;
pub use self::leaves::view::{Source, View};
pub use self::lineage::{Descent, Members};
pub use self::pins::{Pin, PinExt, PinOrder, Pins};
pub use self::progress::Progress;
pub use self::rebuilt::RebuiltRanges;
pub use self::removals::{Cause, PassedNotes, RemovalNotes};
pub use self::sessions::{Attempt, Ending, Growth, Revoked, Scope, Sessions, Verdict, WriteDigest};
pub use self::staged::{Phase, Staged, Staging};
use crate::base::extension::extension;
use crate::recovery::Reversion;
use crate::roster::{Draft, FIRST_GROUP, IndexBuild, Roster, Settings};
pub use crate::storage::Size;
use crate::{Format, Index};

pub struct GroupState {
    pub nodes: Nodes,
    pub ledger: GroupMeta,
    /// Empty between log entries.
    pub draft: Draft,
    /// What this replica alone has copied of a newer state.
    pub staged: Staged,
    /// The runs of leaves whose handoffs have just ended. The replica takes them, and may stash them.
    pub departed_runs: Vec<(Vec<Node>, IndexBuild)>,
    /// The replica takes these too, for the audit trail.
    pub erasures: Vec<Erasure>,
}

/// A step of a range delete that has just been applied.
pub struct Erasure {
    pub keys: Fences,
    pub revision: Revision,
    /// That of its write's id.
    pub stamp: Stamp,
}

/// All that a group replicates besides its nodes. A checkpoint saves it whole, except that each of its `removals` has a row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct GroupMeta {
    pub sessions: Sessions,
    pub handoffs: Handoffs,
    pub incoming: Incoming,
    /// Only the roster group has one.
    pub roster: Option<Roster>,
    /// The first parts of the new records of a damaged leaf that is in a handoff.
    pub partial_reversion: Option<Reversion>,
    #[serde(skip)]
    pub ext: GroupMetaExt,
}

extension! {
    pub struct GroupMetaExt for GroupMeta {
        1 => format: Format,
        8 => last_revision: Revision,
        60 => pub indexed: Indexed,
        /// The latest build of the parcel index that is known here to have lost entries. Only another can bring them back.
        61 => pub entries_lost_in: IndexBuild,
        62 => pub sorted_payment: Option<SortedPayment>,
        /// The least that the group's leaders have found left of the index's build. It needs format 11.
        63 => pub records_to_index: Option<u64>,
        50 => pub givers: Givers,
        70 => pub removals: RemovalNotes,
        80 => pub pins: Pins,
        83 => pub dropped_tables: crate::roster::DroppedTables,
        40 => pub rebuilt: RebuiltRanges,
        /// In a halted replica that has applied its whole log: the last entry that it knew to be committed, and the last revision then.
        41 => pub committed: Option<(Index, Revision)>,
        42 => pub descent: Descent,
    }
}

// A new field does not compile until it is listed here. If it says anything about keys, give it a kind in `ops::travel`.
const _: fn(GroupMeta) = |ledger| {
    let GroupMeta { sessions, handoffs, incoming, roster, partial_reversion, ext } = ledger;
    let GroupMetaExt {
        format,
        last_revision,
        indexed,
        entries_lost_in,
        sorted_payment,
        records_to_index,
        givers,
        removals,
        pins,
        rebuilt,
        committed,
        descent,
        dropped_tables,
    } = ext;
    let _travels =
        (sessions, last_revision, indexed, entries_lost_in, givers, removals, rebuilt, descent, pins);
    let _stays = (
        sorted_payment,
        records_to_index,
        handoffs,
        incoming,
        roster,
        partial_reversion,
        format,
        committed,
        dropped_tables,
    );
};

impl GroupMeta {
    /// Becomes `new`, in such a way that the next checkpoint leaves no row of the old one.
    pub fn replace(&mut self, new: GroupMeta) {
        let old = std::mem::replace(self, new);
        self.ext.removals.supersede(old.ext.removals);
    }

    /// Returns the group's format, which says what its log may hold and what those entries do.
    pub fn format(&self) -> Format {
        self.ext.format
    }

    /// Returns a revision that no key of this group has passed. Every later change of those keys, in any group, has a greater one.
    pub fn last_revision(&self) -> Revision {
        self.ext.last_revision.max(Revision::OF_FORMAT_7)
    }

    /// Takes the revision for a change that is being applied. In format 7 there is none.
    #[inline]
    pub fn next_revision(&mut self) -> Revision {
        self.ext.advance_revisions(self.revision_after(self.last_revision()));
        self.ext.last_revision
    }

    /// Returns the revision of the change that follows the one with `revision`.
    #[inline]
    pub fn revision_after(&self, revision: Revision) -> Revision {
        if self.format() >= Format::V10 { revision.next_of_write() } else { revision.next() }
    }

    /// Takes the revision for what a recovery or a merge stores. It needs format 10.
    pub fn next_revision_of_salvage(&mut self) -> Revision {
        self.ext.advance_revisions(self.last_revision().next_of_salvage());
        self.ext.last_revision
    }

    /// Notes why the change that has just taken a revision may have removed records of these keys. It does nothing before format 9.
    pub fn note_removal(&mut self, cause: Cause, keys: &Fences) {
        if self.format() >= Format::V9 {
            let revision = self.last_revision();
            self.ext.removals.note(cause, keys, revision);
        }
    }
}

impl GroupMetaExt {
    /// Makes every later revision greater than `floor`. In format 7 it does nothing.
    #[inline]
    pub fn advance_revisions(&mut self, floor: Revision) {
        if self.format >= Format::V8 {
            self.last_revision = self.last_revision.max(floor);
        }
    }

    /// Does nothing before format 9.
    pub fn note_lost_entries(&mut self, build: IndexBuild) {
        if self.format >= Format::V9 {
            self.entries_lost_in = self.entries_lost_in.max(build);
        }
    }

    /// Whether the group's build of the parcel index has lost entries.
    pub fn needs_another_build(&self) -> bool {
        self.indexed.build.is_on() && self.entries_lost_in >= self.indexed.build
    }

    /// Raises the group's format to at least `format`.
    pub fn activate(&mut self, format: Format) {
        if self.format < Format::V10 && format >= Format::V10 {
            self.indexed.owe_odd_dates();
        }
        self.format = self.format.max(format);
        if self.format >= Format::V10 {
            self.removals.keep_account(self.last_revision);
        }
    }
}

impl GroupState {
    pub fn empty(group: GroupId, settings: &Settings) -> GroupState {
        GroupState {
            nodes: Nodes::new(group, settings),
            ledger: GroupMeta::default(),
            draft: Draft::default(),
            staged: Staged::default(),
            departed_runs: Vec::new(),
            erasures: Vec::new(),
        }
    }

    /// Says whether the nodes belong with the ledger. They do not while a copy is being installed.
    pub fn is_whole(&self) -> bool {
        !self.staged.is_installing()
    }

    /// All the commands of a log entry have been applied.
    pub fn end_entry(&mut self) {
        let GroupMeta { roster, ext, .. } = &mut self.ledger;
        if let Some(roster) = roster {
            self.draft.publish(roster);
            ext.activate(roster.format());
        }
        assert!(ext.format > Format::V7 || *ext == GroupMetaExt::default(), "format 7 has no tagged fields");
    }

    /// Fills an empty state with what the group begins with. The first group has the whole tree: one leaf.
    pub fn found(&mut self, roster: Option<Roster>) {
        self.ledger.roster = roster;
        if self.group() == FIRST_GROUP {
            self.nodes.insert(Node::new(
                Header::root(Level::LEAF),
                Body::Leaf(Leaf::empty()),
                Index::FOUNDING,
            ));
        }
    }

    pub fn group(&self) -> GroupId {
        self.nodes.group()
    }
}
