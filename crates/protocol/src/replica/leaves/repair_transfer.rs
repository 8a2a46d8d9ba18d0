//! Fetching a peer's records for leaves that have a damaged page.
//!
//! The answer to a request is a [stream](crate::transfer), with one item for each leaf that the peer has in the wanted
//! fences. Those may be many: a replica that is behind asks for what it takes to be one leaf, and the peer may have
//! written gigabytes there since. The replica can use a leaf only once it has applied as much as the peer had, and it
//! stops pulling while leaves wait for that.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rightlink_tree::{Fences, Level, Point, Records};
use serde::{Deserialize, Serialize};

use crate::base::identity::history::Prefix;
use crate::env::{Context, Env, Network, Storage};
use crate::message::leaves::{MendMessage, RequestId, Want};
use crate::message::replica::ReplicaMessage;
use crate::persist::Unread;
use crate::replica::Core;
use crate::state::{HangSearch, Node, read_ahead};
use crate::storage::PageId;
use crate::storage::segment::ReadAhead;
use crate::transfer::{Decoder, Piece, Pull, Receiver, Sender};
use crate::{MachineId, Moment, Time, transfer};

/// One of the peer's leaves, clipped to the fences of a [`Want`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Replacement {
    pub page: PageId,
    pub fences: Fences,
    /// The peer had applied the log up to here.
    pub as_of: Prefix,
    pub records: Arc<Records>,
}

/// The asking side of one request.
pub struct Fetch {
    peer: MachineId,
    request: RequestId,
    began: Time,
    receiver: Receiver,
    decoder: Decoder,
    is_over: bool,
}

impl Fetch {
    /// Sends the request, and waits at least `patience` for the answer to begin.
    pub fn begin(
        peer: MachineId,
        wants: Vec<Want>,
        patience: Duration,
        core: &Core,
        env: &mut Network,
    ) -> Fetch {
        let (request, mut receiver) = (env.rng.u64(..), Receiver::new(env.limits.piece_bytes, env.now));
        let pull = receiver.poll_pull(env.now, &mut env.wake).expect("the first pull is due at once");
        receiver.pause_until(env.now + patience);
        core.send(peer, ReplicaMessage::Mend(MendMessage::Request(request, wants, pull)), env);
        Fetch { peer, request, began: env.now, receiver, decoder: Decoder::default(), is_over: false }
    }

    /// Returns the patience for the request after this one. It doubles while none is answered, since the peers may
    /// only be far away or slow.
    pub fn next_patience(&self, now: Time) -> Duration {
        if self.receiver.stream().is_some() { Duration::ZERO } else { 2 * (now - self.began) }
    }

    /// Returns the leaves that `piece` completes.
    pub fn handle_piece(&mut self, request: RequestId, piece: Piece, env: &mut Network) -> Vec<Replacement> {
        if request != self.request || self.is_over {
            return Vec::new();
        }
        let mut leaves = Vec::new();
        for piece in self.receiver.accept(piece, env.now) {
            self.is_over = piece.is_last;
            if !piece.is_last {
                env.moments |= Moment::RepairInPieces;
            }
            leaves.extend(self.decoder.decode::<Replacement>(&piece));
        }
        leaves
    }

    /// Pulls the next window, if the disk keeps up. A request that gets no answer at all is not repeated, so that the next may go to another peer.
    pub fn poll(&mut self, core: &Core, env: &mut Env) {
        // The timeout runs on meanwhile, as the peer's does. Otherwise a long wait would be followed by one for a forgotten stream.
        if env.storage.pages.is_store_behind() && self.receiver.stream().is_some() {
            return;
        }
        match (!self.is_over).then(|| self.receiver.poll_pull(env.now, &mut env.wake)).flatten() {
            Some(pull) if pull.stream.is_none() => self.is_over = true,
            Some(pull) => core.send(self.peer, ReplicaMessage::Mend(MendMessage::Pull(pull)), env),
            None => {}
        }
    }

    /// Says whether the request has been answered in full, or never will be.
    pub fn is_over(&self, core: &Core, env: &Network) -> bool {
        self.is_over || self.receiver.has_timed_out(env.now) || core.mates.live(self.peer, env).is_none()
    }
}

/// The answering side: the latest request of each peer.
#[derive(Default)]
pub struct Supplies(BTreeMap<MachineId, Supply>);

struct Supply {
    request: RequestId,
    /// What is still to be written. The fences of the first shrink as its leaves are.
    wants: VecDeque<Want>,
    sender: Sender<Replacement>,
}

impl Supplies {
    pub fn handle_request(
        &mut self,
        from: MachineId,
        request: RequestId,
        wants: Vec<Want>,
        pull: Pull,
        env: &mut Network,
    ) {
        if self.0.get(&from).is_none_or(|supply| supply.request != request) {
            let sender = Sender::answering(pull, env.limits.piece_bytes, env.now, &mut env.rng);
            self.0.insert(from, Supply { request, wants: wants.into(), sender });
        }
    }

    pub fn handle_pull(&mut self, from: MachineId, pull: Pull, env: &Context) {
        if let Some(supply) = self.0.get_mut(&from) {
            supply.sender.handle_pull(pull, env.now);
        }
    }

    /// Reads on for each request, and sends the pieces that are due.
    pub fn poll(&mut self, core: &Core, env: &mut Env) {
        self.0.retain(|&peer, supply| {
            supply.fill(core, &mut env.storage);
            for piece in supply.sender.poll_pieces(env.now) {
                core.send(peer, ReplicaMessage::Mend(MendMessage::Piece(supply.request, piece)), env);
            }
            supply.sender.idle_for(env.now) < transfer::TIMEOUT
        });
    }
}

impl Supply {
    /// Writes the next leaves to the stream, as far as they are in memory. It leaves out what this replica cannot give.
    fn fill(&mut self, core: &Core, storage: &mut Storage) {
        let as_of = core.consensus.applied_prefix();
        let first_leaf = |want: &Want| {
            core.state
                .nodes
                .covering(Level::LEAF, Point::At(&want.fences.low))
                .filter(|_| as_of.index >= want.since)
        };
        while self.sender.has_room() {
            let Some(want) = self.wants.pop_front() else { return self.sender.close() };
            let Some(node) = first_leaf(&want) else { continue };
            let keys = want.fences.intersect(node.fences()).expect("the leaf covers the low key");
            let Some((fences, records)) = read_first(node, keys, storage) else {
                read_ahead(self.wants.iter().filter_map(first_leaf), &mut storage.pages);
                return self.wants.push_front(want);
            };
            if let Some(rest) = want.fences.without(&fences).next() {
                self.wants.push_front(Want { fences: rest, ..want });
            }
            if let Some(records) = records {
                self.sender.push(&Replacement { page: want.page, fences, as_of, records });
            }
        }
    }
}

/// Returns the first range of the node's `keys`, with its records unless they are damaged, or `None` while they are being read.
/// The range has all the keys, unless a page is damaged. It is then read a part at a time.
fn read_first(node: &Node, keys: Fences, storage: &mut Storage) -> Option<(Fences, Option<Arc<Records>>)> {
    let (pages, cache) = (&mut storage.pages, &mut storage.cache);
    match node.image(pages) {
        Ok(image) => {
            let records = image.leaf().map(|records| Arc::new(records.clip(&keys)));
            Some((keys, records))
        }
        Err(Unread::Reading(_)) => None,
        Err(Unread::Damaged(_)) => {
            let leaf = node.leaf().expect("only a leaf has pages");
            // This finds out which parts of a page make its reads hang.
            let keys = leaf.first_alike(&keys, HangSearch::Thorough, pages).ok()?;
            match leaf.read_part(&keys, Point::At(&keys.low), ReadAhead::ALL, pages, cache) {
                Ok(part) => Some((part.fences, Some(part.records))),
                Err(Unread::Reading(_)) => None,
                Err(Unread::Damaged(page)) => Some((leaf.first_unreadable(page, &keys, pages), None)),
            }
        }
    }
}
