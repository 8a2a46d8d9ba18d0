//! Catching up a replica that needs more of the log than its leader has kept.
//!
//! Every node knows the entry that last changed it, so only those that changed since the replica's own last
//! entry are sent. With keys that arrive in time order that is a small part of a group, and a machine that
//! was down for a minute does not copy gigabytes. That takes proof that the replica has applied the same entries as
//! the leader, and not merely as many: see [`History`].
//!
//! A snapshot is a [stream](crate::transfer) of [`SnapshotItem`]s. The leader writes it from a copy-on-write view of
//! its nodes ([`sender`]). The replica writes the leaves to its disk as they come. Its old state stays whole until
//! the last piece has arrived, and a checkpoint then makes the change in one step ([`receiver`]).

mod receiver;
mod sender;

use rightlink_tree::{Fences, Level};
use serde::{Deserialize, Serialize};

pub use self::receiver::Intake;
pub use self::sender::Snapshots;
use crate::base::identity::history::History;
use crate::base::raft::{Membership, Position};
use crate::state::{GroupMeta, NodeImage, Sessions};

/// The items of a snapshot. The header comes first.
#[derive(Debug, Serialize, Deserialize)]
enum SnapshotItem {
    Header(Box<SnapshotHeader>),
    /// A node that has changed since the replica's last entry.
    Changed(NodeImage),
    /// A run of nodes that the replica already has as they are.
    Unchanged(Level, Fences),
    Sessions(Sessions),
}

/// All of a snapshot that grows neither with the nodes nor with the clients.
#[derive(Debug, Serialize, Deserialize)]
struct SnapshotHeader {
    /// The snapshot reflects the log up to here.
    as_of: Position,
    membership: Membership,
    history: History,
    /// Its sessions are left out, and follow in batches.
    ledger: GroupMeta,
}
