//! The state that a group replicates: its nodes of the tree, and the ledger beside them.
//!
//! Every replica that has applied the same log holds the same state, although each lays it out on its own
//! disk in its own way. The operations that change it are in [`crate::ops`].

pub(crate) mod handoffs;
mod incoming;
pub(crate) mod leaves;
mod sessions;

use rightlink_tree::{GroupId, Header, Level};
use serde::{Deserialize, Serialize};

pub use self::handoffs::{Handoffs, Outgoing, Tally};
pub use self::incoming::Incoming;
pub use self::leaves::leaf::{Leaf, LeafRow, Size};
pub use self::leaves::node::{Body, Duties, Node, NodeImage, read_ahead};
pub use self::leaves::nodes::{NodeKey, Nodes};
pub use self::leaves::view::{Source, View};
pub use self::sessions::{Growth, Scope, Sessions, Verdict};
use crate::Index;
use crate::recovery::Reversion;
use crate::roster::{Draft, FIRST_GROUP, Roster, Settings};

pub struct GroupState {
    pub nodes: Nodes,
    pub ledger: GroupMeta,
    /// Empty between log entries.
    pub draft: Draft,
}

/// All that a group replicates besides its nodes. A checkpoint saves it whole.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupMeta {
    pub sessions: Sessions,
    pub handoffs: Handoffs,
    pub incoming: Incoming,
    /// Only the roster group has one.
    pub roster: Option<Roster>,
    /// The first parts of the new records of a damaged leaf that is in a handoff.
    pub partial_reversion: Option<Reversion>,
}

impl GroupState {
    pub fn empty(group: GroupId, settings: &Settings) -> GroupState {
        GroupState {
            nodes: Nodes::new(group, settings),
            ledger: GroupMeta::default(),
            draft: Draft::default(),
        }
    }

    /// All the commands of a log entry have been applied.
    pub fn end_entry(&mut self) {
        self.ledger.roster.iter_mut().for_each(|roster| self.draft.publish(roster));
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
