//! The side of the replica that takes a snapshot.

use std::collections::BTreeMap;

use rightlink_tree::{Level, RangeSet};

use super::{SnapshotHeader, SnapshotItem};
use crate::base::planted::planted;
use crate::consensus::Consensus;
use crate::env::Env;
use crate::message::leaves::{Request, SnapshotMessage};
use crate::message::replica::ReplicaMessage;
use crate::persist::LogRecord;
use crate::replica::Core;
use crate::state::{Leaf, Node, Sessions};
use crate::storage::STORE_RESERVE_BYTES;
use crate::transfer::{Decoder, Piece, Receiver};
use crate::{MachineId, Moment};

/// How far a replica has come with a snapshot.
#[derive(Default)]
pub enum Intake {
    #[default]
    Idle,
    Fetching(Box<IncomingSnapshot>),
    /// The new state is in memory only. The replica says nothing until a checkpoint holds it.
    Installing {
        checkpoint_taken: bool,
    },
}

/// A snapshot that is being fetched, and the state that it has brought so far.
pub struct IncomingSnapshot {
    leader: MachineId,
    request: Request,
    receiver: Receiver,
    decoder: Decoder,
    header: Option<Box<SnapshotHeader>>,
    /// Their records are already on their way to disk.
    changed: Vec<Node>,
    unchanged: BTreeMap<Level, RangeSet>,
    sessions: Sessions,
    /// How much of it may be fetched although the disk is full.
    allowance_bytes: u64,
}

impl Intake {
    pub fn is_installing(&self) -> bool {
        matches!(self, Intake::Installing { .. })
    }

    pub fn fetched_bytes(&self) -> u64 {
        if let Intake::Fetching(snapshot) = self { snapshot.receiver.received_bytes() } else { 0 }
    }

    pub fn awaits_checkpoint(&self) -> bool {
        matches!(self, Intake::Installing { checkpoint_taken: false })
    }

    pub fn handle(&mut self, from: MachineId, message: SnapshotMessage, core: &mut Core, env: &mut Env) {
        match (message, &mut *self) {
            (SnapshotMessage::Behind(term, base), Intake::Idle) if term == core.consensus.term() => {
                // An unproven replica acknowledges only what it knows to be committed, and may have far more.
                core.consensus.learn_committed(base);
                if core.consensus.committed() >= base.index {
                    return core.consensus.acknowledge_committed(from);
                }
                *self = Intake::Fetching(Box::new(IncomingSnapshot::new(from, core, env)));
            }
            (SnapshotMessage::Piece(request, piece), Intake::Fetching(snapshot))
                if request == snapshot.request && snapshot.has_room(env) =>
            {
                let pieces = snapshot.receiver.accept(piece, env.now);
                pieces.iter().for_each(|piece| snapshot.take(piece, env));
                let Some(piece) = pieces.last() else { return };
                let committed = core.consensus.committed();
                if snapshot.header.as_ref().is_some_and(|header| header.as_of.index <= committed) {
                    // The log has brought the replica this far after all.
                    *self = Intake::Idle;
                } else if piece.is_last {
                    env.moments |= Moment::SnapshotInMemory;
                    snapshot.install(core, env);
                    *self = Intake::Installing { checkpoint_taken: false };
                } else {
                    env.moments |= Moment::ChunkReceived;
                }
            }
            _ => {}
        }
    }

    /// The disk has no room for the next entries of the log. If later ones have deleted records, a snapshot skips both.
    pub fn skip_ahead(&mut self, leader: MachineId, core: &Core, env: &mut Env) {
        if matches!(self, Intake::Idle) && allowance_when_full(leader, core, env) > 0 {
            *self = Intake::Fetching(Box::new(IncomingSnapshot::new(leader, core, env)));
        }
    }

    pub fn tick(&mut self, core: &Core, env: &Env) {
        if let Intake::Fetching(snapshot) = self
            && (snapshot.receiver.has_timed_out(env.now) || core.consensus.leader() != Some(snapshot.leader))
        {
            *self = Intake::Idle;
        }
    }

    /// Pulls the next window, if the disk keeps up.
    pub fn poll(&mut self, core: &Core, env: &mut Env) {
        let Intake::Fetching(snapshot) = self else { return };
        if !snapshot.has_room(env) {
            // The snapshot will time out, which frees the pages that it has written.
        } else if env.storage.pages.is_store_behind() {
            snapshot.receiver.hold_back(env.now);
        } else if let Some(pull) = snapshot.receiver.poll_pull(env.now, &mut env.wake) {
            let fetch = SnapshotMessage::Fetch(snapshot.request, pull);
            core.send(snapshot.leader, ReplicaMessage::Snapshot(fetch), env);
        }
    }

    pub fn handle_checkpoint_taken(&mut self) {
        if let Intake::Installing { checkpoint_taken } = self {
            *checkpoint_taken = true;
        }
    }

    pub fn handle_checkpoint_durable(&mut self, core: &mut Core, env: &mut Env) {
        if let Intake::Installing { checkpoint_taken: true } = self {
            let record =
                LogRecord::Installed { group: core.state.group(), index: core.consensus.applied().index };
            core.consensus.record(&record, &mut env.storage.log);
            env.counters.snapshots_installed += 1;
            env.moments |= Moment::SnapshotInstalled;
            *self = Intake::Idle;
        }
    }
}

/// A full disk fetches a snapshot only if that will free room, and keeps enough for the checkpoint that installs it.
fn allowance_when_full(leader: MachineId, core: &Core, env: &Env) -> u64 {
    if !env.health.disk_full || !core.mates.is_smaller(leader, core, env) {
        return 0;
    }
    let room = env.storage.log.room.store_bytes().or(env.health.free_bytes).unwrap_or(0);
    room.saturating_sub(env.storage.pages.unstored_bytes() as u64 + STORE_RESERVE_BYTES / 4) / 2
}

impl IncomingSnapshot {
    fn new(leader: MachineId, core: &Core, env: &mut Env) -> IncomingSnapshot {
        IncomingSnapshot {
            leader,
            request: Request { id: env.rng.u64(..), since: core.consensus.applied_prefix() },
            receiver: Receiver::new(env.limits.piece_bytes, env.now),
            decoder: Decoder::default(),
            header: None,
            changed: Vec::new(),
            unchanged: BTreeMap::new(),
            sessions: Sessions::default(),
            allowance_bytes: allowance_when_full(leader, core, env),
        }
    }

    fn has_room(&self, env: &Env) -> bool {
        !env.health.disk_full || self.receiver.received_bytes() < self.allowance_bytes
    }

    /// Takes in the items that `piece` completes, and pays the machine's throttle for it.
    fn take(&mut self, piece: &Piece, env: &mut Env) {
        self.receiver.pause_until(env.load.throttle.spend(env.now, piece.len()));
        for item in self.decoder.decode(piece) {
            match item {
                SnapshotItem::Header(header) => self.header = Some(header),
                SnapshotItem::Changed(image) => {
                    let changed_at = image.changed_at;
                    self.changed.push(
                        image.map_leaf(|records| Leaf::spilled(records, changed_at, &mut env.storage.pages)),
                    );
                }
                SnapshotItem::Unchanged(level, run) => self.unchanged.entry(level).or_default().insert(&run),
                SnapshotItem::Sessions(batch) => self.sessions.extend(batch),
            }
        }
    }

    /// Replaces the replica's state in memory with the snapshot, which must be complete.
    fn install(&mut self, core: &mut Core, env: &mut Env) {
        let SnapshotHeader { as_of, membership, history, mut ledger } =
            *self.header.take().expect("it comes first");
        let is_unchanged = |node: &Node| {
            self.unchanged.get(&node.header.level).is_some_and(|runs| runs.encloses(node.fences()))
        };
        core.state.nodes.retain(is_unchanged);
        self.changed.drain(..).for_each(|node| core.state.nodes.insert(node));
        let sessions = if planted!(SnapshotLacksWriteIds) {
            &mut core.state.ledger.sessions
        } else {
            &mut self.sessions
        };
        ledger.sessions.put_back(std::mem::take(sessions));
        core.state.ledger = ledger;
        // What the old Raft had yet to write must not be lost with it.
        core.consensus.flush(&mut env.storage.log, |_, _| {});
        let saved = core.consensus.save_from(as_of, membership, history);
        core.consensus = Consensus::new(core.state.group(), env.me, env.start, saved, &env.limits);
    }
}
