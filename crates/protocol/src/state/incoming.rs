//! The handoffs whose payload a group has logged only in part.
//!
//! A payload is a [stream](crate::transfer), and each of its pieces is one command in the receiving group's log, so that
//! no log entry is large. What has arrived waits here, in the replicated state, until the last piece is applied. These
//! nodes belong to no group yet, and nothing reads them.

use std::collections::BTreeMap;

use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

use super::NodeImage;
use crate::transfer::{Decoder, Piece, StreamId};

/// At most one partial payload for each giver, since a giver's handoffs are taken in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Incoming(BTreeMap<GroupId, PartialPayload>);

/// What the pieces of one payload have brought so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartialPayload {
    stream: StreamId,
    /// How many bytes of the stream have been applied.
    offset: u64,
    pub decoder: Decoder,
    nodes: Vec<NodeImage>,
}

impl Incoming {
    /// Returns the payload that `piece` continues, and counts the piece as applied. A first piece begins a new
    /// payload, as when either group has a new leader.
    pub fn continued_by(&mut self, giver: GroupId, piece: &Piece) -> Option<&mut PartialPayload> {
        if piece.is_first() {
            let (decoder, nodes) = Default::default();
            self.0.insert(giver, PartialPayload { stream: piece.stream, offset: 0, decoder, nodes });
        }
        let follows =
            |payload: &&mut PartialPayload| (payload.stream, payload.offset) == (piece.stream, piece.offset);
        let payload = self.0.get_mut(&giver).filter(follows)?;
        payload.offset = piece.end();
        Some(payload)
    }

    /// Returns the nodes of a payload that a piece has [continued](Incoming::continued_by).
    pub fn nodes_from(&mut self, giver: GroupId) -> &mut Vec<NodeImage> {
        &mut self.0.get_mut(&giver).expect("a payload has begun").nodes
    }

    /// Returns how many bytes of `stream` have been applied.
    pub fn applied_bytes(&self, giver: GroupId, stream: Option<StreamId>) -> u64 {
        self.0
            .get(&giver)
            .filter(|payload| Some(payload.stream) == stream)
            .map_or(0, |payload| payload.offset)
    }

    pub fn givers(&self) -> impl Iterator<Item = GroupId> {
        self.0.keys().copied()
    }

    /// Drops whatever has arrived from `giver`.
    pub fn forget(&mut self, giver: GroupId) {
        self.0.remove(&giver);
    }
}
