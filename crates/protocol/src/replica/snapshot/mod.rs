//! Catching up a replica that needs more of the log than its leader has kept. Repairs, growth and drains all do this.
//!
//! Every node knows the entry that last changed it, so only those that changed since the replica's own last
//! entry are sent. With keys that arrive in time order that is a small part of a group, and a machine that
//! was down for a minute does not copy gigabytes. That takes proof that the replica has applied the same entries as
//! the source, and not merely as many: see [`History`].
//!
//! The replica asks its leader for a *snapshot*, which is a [stream](crate::transfer) of [`SnapshotItem`]s, written from a
//! copy-on-write view. If that turns out to be large, or is interrupted, the replica keeps what it has and completes the
//! [pass](crate::state::Progress) from the live nodes of two replicas: the leader ascends, and another voter descends until
//! they meet. It then asks for a snapshot of what has changed meanwhile, as in the pre-copy migration of a virtual machine.
//!
//! All that arrives is [staged](crate::state::Staged) on disk. The old state stays whole until one snapshot has arrived to its
//! end. From then on the replica installs the staged nodes in steps, and says nothing until a checkpoint holds them all.

mod incoming;
mod receiver;
mod sender;

use rightlink_tree::{Fences, Level};
use serde::{Deserialize, Serialize};

pub use self::receiver::Intake;
pub use self::sender::Snapshots;
use crate::base::identity::history::{History, Prefix};
use crate::base::raft::{Membership, Position};
use crate::env::Network;
use crate::state::{EncodedSegment, GroupMeta, NodeImage, Sessions, Size};
use crate::transfer::Piece;
use crate::{Term, Time};

/// Pays the machine's throttle for a piece that was sent or received, and returns when its stream may go on.
///
/// Only the passes over live nodes give way to clients. A snapshot is either short, and then puts a member back to work for less than
/// sending it the log would have cost, or else its passes have stopped shrinking. A piece that is sent to a voter `brings_relief`.
fn pay_for(piece: &Piece, is_of_snapshot: bool, brings_relief: bool, env: &mut Network) -> Time {
    let (throttle, now) = (&mut env.load.throttle, env.cx.now);
    if is_of_snapshot {
        throttle.spend_urgently(now, piece.len())
    } else if brings_relief {
        throttle.spend_on_relief(now, piece.len())
    } else {
        throttle.spend(now, piece.len())
    }
}

/// The items of a stream. The group has no node between two that follow each other.
#[derive(Debug, Serialize, Deserialize)]
enum SnapshotItem {
    /// Opens a snapshot.
    Header(Box<SnapshotHeader>),
    /// A node that has changed since the entry that the replica named.
    Changed(NodeImage),
    /// A run of nodes that the replica already has as they are.
    Unchanged(Level, Fences),
    Sessions(Sessions),
    /// Opens a stream of live nodes, and says what their replica has applied.
    Origin(Position, History),
    /// The next live nodes are of this state, whose last entry is of this term.
    At(Term, Prefix),
    /// A segment that has only been written to since that entry. It comes with its late changes alone, and its whole size.
    Amended(NodeImage, Size),
    /// A segment that has changed in other ways. It comes with its late changes, and its first page as that is stored.
    Encoded(NodeImage, EncodedSegment),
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
