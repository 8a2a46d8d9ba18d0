//! Messages that carry leaves: repairs, snapshots and handoffs.

use std::ops::Range;

use rightlink_tree::{Fences, Key, Level};
use serde::{Deserialize, Serialize};

use crate::base::identity::history::Prefix;
use crate::base::ids::{HandoffNumber, Index, Term};
use crate::base::raft::Position;
use crate::message::load::MoveProposal;
use crate::storage::PageId;
use crate::transfer::{Piece, Pull, StreamId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MendMessage {
    Request(RequestId, Vec<Want>, Pull),
    Pull(Pull),
    Piece(RequestId, Piece),
}

/// Names one request, and is drawn at random.
pub(crate) type RequestId = u64;

/// Asks for a peer's records within `fences`, as of the entry `since` or a later one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Want {
    /// The asker's damaged page. The peer only echoes it.
    pub page: PageId,
    pub fences: Fences,
    pub since: Index,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotMessage {
    /// From the leader of this term: the log up to here is gone.
    Behind(Term, Position),
    /// Only releases of format 7 sent it.
    Fetch(Request, Pull),
    Piece(Request, Piece),
    /// Asks for a part of a copy.
    FetchPart(Request, Box<WantedPart>, Pull),
}

/// Those nodes of a part that have changed since an entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WantedPart {
    pub since: Index,
    pub part: Part,
    /// The newest state that the copy has read. Some replica has applied it, so it is committed.
    pub newest: Prefix,
}

/// What one stream of a copy holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Part {
    /// The leader's whole state as of one entry.
    Snapshot,
    /// The nodes between two levels and keys, each as it is when its turn comes.
    Ascending(Range<(Level, Key)>),
    Descending(Range<(Level, Key)>),
}

/// One attempt of a replica to fetch a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Drawn at random for each attempt.
    pub(crate) id: u64,
    /// The replica has applied the log up to here.
    pub(crate) since: Prefix,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HandoffMessage {
    /// An operator's wish needs no bid, and nor does a group that is retiring.
    Offer(Run, Option<MoveProposal>),
    Ready(Run),
    Piece(HandoffNumber, Piece),
    Pull(HandoffNumber, Pull),
    /// The receiver lacks the beginning of this stream, so the payload must be sent afresh.
    StartOver(HandoffNumber, StreamId),
    /// All handoffs up to this one.
    Taken(HandoffNumber),
    /// See [`super::retire`].
    Closing,
    Cleared(HandoffNumber),
    /// Asks for `Taken`, from a giver that no longer has the whole payload to send.
    WantReceipt,
}

/// Neighbouring nodes of one level.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub level: Level,
    pub fences: Fences,
}
