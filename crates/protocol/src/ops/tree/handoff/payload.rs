//! What a handoff carries: the giver's leader writes it into a stream, and every replica of the receiver applies it.

use rightlink_tree::{Fact, Fences, GroupId, Header, Key, Level, Revision};
use serde::{Deserialize, Serialize};

use super::settle_in;
use crate::base::ids::HandoffNumber;
use crate::base::planted::planted;
use crate::consensus::Consensus;
use crate::env::Env;
use crate::ops::Applied;
use crate::ops::index::Handed;
use crate::ops::travel::kinds::{
    Histories, Lineages, ParcelIndex, Releases, Removals, Revisions, Salvages, Snapshots, WriteIds,
};
use crate::ops::travel::{self, Arrival, Departure, Travelling};
use crate::roster::IndexBuild;
use crate::state::{
    Body, Givers, GroupState, Leaf, Node, NodeImage, Outgoing, PassedNotes, Pin, RebuiltRanges, Sessions,
    read_ahead,
};
use crate::transfer::{Piece, Sender};
use crate::{Format, Index, Moment};

/// Bounds the work of one poll, when few of a group's sessions concern the run.
const STEPS_PER_POLL: usize = 256;

/// The items of a payload, in the order in which they are sent.
#[derive(Debug, Serialize, Deserialize)]
pub enum PayloadItem {
    Node(NodeImage),
    Sessions(Sessions),
    /// The payload is complete. This is the forwarding fact of its run.
    End(Fact),
    /// The giver's format, which the receiver takes on before it reads the next item. Entries of format 7 have none.
    Format(Format),
    /// The giver's last revision, above which the receiver goes on.
    LastRevision(Revision),
    /// In place of `End`, from a giver that has heard of the parcel index.
    EndWithIndex(Fact, Handed),
    /// This build of the parcel index has lost entries.
    EntriesLost(IndexBuild),
    /// The histories through which the leaves have come. It needs format 9.
    Givers(Givers),
    /// Why records of the run have gone. It needs format 9.
    Removals(PassedNotes),
    /// In place of `EndWithIndex`, if that [covers every date](Handed::covers_every_date). It needs format 10.
    EndWithWholeIndex(Fact, Handed),
    /// What is known of the run's keys that a recovery has rebuilt. It needs format 10.
    Rebuilt(RebuiltRanges),
    /// The giver's lineage, unless that is the first. It needs format 10.
    Lineage(rightlink_wire::Lineage),
    /// The snapshots of the run's keys. It needs format 10.
    Pins(Vec<Pin>),
    /// Those that have lately been released. It needs format 11.
    Releases(Vec<rightlink_wire::SnapshotId>),
}

/// How far the giver's leader has come in writing a payload. Nodes that were let go of change no more, unless an
/// operator [gives one up](super::damage), so it reads them from the group's state as the stream has room.
pub enum PayloadCursor {
    NodesFrom(Key),
    /// See [`Sessions::batch_before`].
    SessionsBefore(usize),
    End,
}

impl PayloadCursor {
    /// Writes the next items of the handoff's run, as far as they are in memory.
    pub fn fill(
        &mut self,
        sender: &mut Sender<PayloadItem>,
        handoff: &Outgoing,
        state: &GroupState,
        log: &Consensus,
        env: &mut Env,
    ) {
        let forwarding = &handoff.forwarding;
        for _ in 0..STEPS_PER_POLL {
            if !sender.has_room() {
                return;
            }
            match self {
                PayloadCursor::NodesFrom(low) => {
                    let rest = Fences { low: low.clone(), high: forwarding.fences.high.clone() };
                    let mut nodes = state.nodes.overlapping(forwarding.level, &rest);
                    let node = nodes.next().expect("a run stays until it has arrived");
                    let Ok(image) = node.image_with_past(&mut env.storage.pages) else {
                        // The page is being read or repaired.
                        return read_ahead(nodes, &mut env.storage.pages);
                    };
                    if node.ext.past.is_unreadable(&env.storage.pages) {
                        // The offer could still read it. Writes are waiting for the run, and none waits for a snapshot.
                        env.moments |= Moment::HistoryGivenUp;
                    }
                    push(sender, state, &PayloadItem::Node(image));
                    env.counters.handoff_bytes += node.bytes() as u64;
                    *self = match node.fences().high.key().filter(|high| rest.contains(high)) {
                        Some(high) => PayloadCursor::NodesFrom(high.clone()),
                        None if forwarding.level == Level::LEAF => PayloadCursor::SessionsBefore(usize::MAX),
                        None => PayloadCursor::End,
                    };
                }
                PayloadCursor::SessionsBefore(end) => {
                    let (batch, start) =
                        state.ledger.sessions.batch_before(*end, &forwarding.fences, &env.limits);
                    env.counters.handoff_sessions += batch.stamps().len() as u64;
                    // The last batch goes even if it is empty, because it has the newest floor.
                    if batch.stamps().len() > 0 || start == 0 {
                        push(sender, state, &PayloadItem::Sessions(batch));
                    }
                    if start > 0 {
                        env.moments |= Moment::SessionsInBatches;
                    }
                    *self = if start > 0 { PayloadCursor::SessionsBefore(start) } else { PayloadCursor::End };
                }
                PayloadCursor::End => {
                    for item in travel::pack(&Departure { run: forwarding, state, log }) {
                        push(sender, state, &item);
                    }
                    let end = match Handed::of(handoff, &state.ledger) {
                        Some(handed) if handed.covers_every_date => {
                            PayloadItem::EndWithWholeIndex(forwarding.clone(), handed)
                        }
                        Some(handed) => PayloadItem::EndWithIndex(forwarding.clone(), handed),
                        None => PayloadItem::End(forwarding.clone()),
                    };
                    push(sender, state, &end);
                    sender.close();
                }
            }
        }
        env.net.wake_at(env.now);
    }
}

/// Writes an item, behind the group's format, which may have risen since the last.
fn push(sender: &mut Sender<PayloadItem>, state: &GroupState, item: &PayloadItem) {
    sender.push(&PayloadItem::Format(state.ledger.format()));
    sender.push(item);
}

/// Applies one piece of the payload of handoff `number`. With the last piece, the group takes the run over.
pub fn take_piece(
    giver: GroupId,
    number: HandoffNumber,
    piece: &Piece,
    at: Index,
    state: &mut GroupState,
) -> Applied {
    let ledger = &mut state.ledger;
    if number != ledger.handoffs.taken_from(giver).next() && !planted!(TakeAnyHandoff) {
        return Applied::Nothing;
    }
    let Some(payload) = ledger.incoming.continued_by(giver, piece) else { return Applied::Nothing };
    for item in payload.decoder.decode(piece) {
        let (item, handed) = match item {
            PayloadItem::EndWithIndex(forwarding, handed) => (PayloadItem::End(forwarding), Some(handed)),
            PayloadItem::EndWithWholeIndex(forwarding, mut handed) => {
                handed.covers_every_date = true;
                (PayloadItem::End(forwarding), Some(handed))
            }
            item => (item, None),
        };
        match item {
            PayloadItem::Format(format) => ledger.ext.activate(format),
            PayloadItem::Node(node) => ledger.incoming.nodes_from(giver).push(node),
            PayloadItem::Sessions(batch) => WriteIds::unpack(batch, ledger),
            PayloadItem::LastRevision(last) => Revisions::unpack(last, ledger),
            PayloadItem::EntriesLost(build) => ParcelIndex::unpack(build, ledger),
            PayloadItem::Givers(givers) => Histories::unpack(givers, ledger),
            PayloadItem::Removals(notes) => Removals::unpack(notes, ledger),
            PayloadItem::Lineage(lineage) => Lineages::unpack(lineage, ledger),
            PayloadItem::Releases(ids) => Releases::unpack(ids, ledger),
            PayloadItem::Pins(pins) => Snapshots::unpack(pins, ledger),
            PayloadItem::Rebuilt(ranges) => Salvages::unpack(ranges, ledger),
            PayloadItem::End(forwarding)
            | PayloadItem::EndWithIndex(forwarding, _)
            | PayloadItem::EndWithWholeIndex(forwarding, _) => {
                let nodes = std::mem::take(ledger.incoming.nodes_from(giver));
                ledger.incoming.forget(giver);
                return take_over(giver, number, &forwarding, nodes, handed, at, state);
            }
        }
    }
    state.nodes.note(Moment::HandoffPieceApplied);
    Applied::Nothing
}

/// Makes this group the home of the run, unless it may not take the handoff.
fn take_over(
    giver: GroupId,
    number: HandoffNumber,
    forwarding: &Fact,
    nodes: Vec<NodeImage>,
    handed: Option<Handed>,
    at: Index,
    state: &mut GroupState,
) -> Applied {
    if !state.ledger.handoffs.take(giver, number) && !planted!(TakeAnyHandoff) {
        return Applied::Nothing;
    }
    state.nodes.note(Moment::TakenOver);
    make_room(forwarding, at, state);
    let range = crate::ops::index::range(&state.ledger);
    let brings_index_keys =
        nodes.iter().filter_map(NodeImage::leaf).any(|records| records.within(&range).len() > 0);
    let index = handed.unwrap_or_default();
    let arrival = Arrival { run: forwarding, at, is_taken_back: false, index, brings_index_keys };
    settle_in(nodes.into_iter().map(|image| image.map_leaf(Leaf::new)), &arrival, state);
    Applied::Nothing
}

/// Drops what the group still keeps of keys that left here and have come back before the receipt of their handoff.
///
/// The other leaves of that handoff stay. Only a receipt shows that their receiver lives, and if it has been lost, these
/// are the copies that a recovery salvages.
fn make_room(returned: &Fact, at: Index, state: &mut GroupState) {
    for Outgoing { forwarding, .. } in state.ledger.handoffs.note_returned(returned) {
        state.nodes.note(Moment::NodesReturned);
        for node in state.nodes.remove_overlapping(forwarding.level, &forwarding.fences) {
            assert!(node.leaving, "a handoff's clean-up met a live node");
            let Some(leaf) = node.leaf() else { continue };
            if !node.fences().overlaps(&returned.fences) {
                state.nodes.insert(node);
                continue;
            }
            // The leaf has split since it left, so it may have come back only in part.
            for fences in node.fences().without(&returned.fences) {
                let body = Body::Leaf(leaf.part(&fences, 2));
                let right = fences.high.key().map(|_| forwarding.link());
                let header = Header { fences, right, is_root: false, ..node.header.clone() };
                let mut ext = node.ext.clone();
                ext.past = ext.past.part(&header.fences, 2);
                state.nodes.insert(Node { leaving: true, ext, ..Node::new(header, body, at) });
            }
        }
    }
}
