//! The leader's side of a snapshot.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use rightlink_tree::{Fences, Level};

use super::{SnapshotHeader, SnapshotItem};
use crate::base::planted::planted;
use crate::env::Env;
use crate::message::leaves::{Request, SnapshotMessage};
use crate::message::replica::ReplicaMessage;
use crate::persist::Unread;
use crate::replica::Core;
use crate::state::{Node, Nodes, Sessions, Source, View, read_ahead};
use crate::transfer::{Pull, Sender};
use crate::{Index, MachineId, Moment, Time, transfer};

/// A replica asks for nothing while its disk takes in a part of a snapshot, or the whole. If the leader gave up
/// meanwhile, the replica would have to begin again.
const LONGEST_SAVING: Duration = Duration::from_secs(30);
/// Bounds the work of one poll, when most nodes are unchanged or tiny.
const NODES_PER_POLL: usize = 1024;

/// The snapshots that a leader is sending, at most one to each member.
#[derive(Default)]
pub struct Snapshots {
    outgoing: BTreeMap<MachineId, OutgoingSnapshot>,
}

struct OutgoingSnapshot {
    request: Request,
    /// The replica has the nodes that last changed at this entry or before.
    since: Index,
    as_of: Index,
    sender: Sender<SnapshotItem>,
    /// The nodes that are still to be written.
    nodes: Option<View>,
    /// A copy of the sessions as of `as_of`. Those before this position are still to be written.
    sessions: (Sessions, usize),
    /// The machine's throttle allows the next window at this time.
    send_at: Time,
}

/// Why no more nodes can be written for now.
enum Pause {
    StreamIsFull,
    /// The leaf is being read or repaired.
    Unread,
    /// The leaf has a damaged page, and has changed since the view was opened. Only the live leaf will be repaired.
    Unrecoverable,
}

impl Snapshots {
    /// Where the members that are taking a snapshot, or have just taken one, will go on from.
    pub fn needs_log_after(&self, core: &Core) -> Option<Index> {
        self.outgoing
            .iter()
            .map(|(&member, snapshot)| snapshot.as_of.max(core.consensus.matched(member)))
            .min()
    }

    /// Drops the snapshots that nobody pulls, and tells each member that needs one.
    pub fn tick(&mut self, core: &Core, env: &mut Env) {
        let consensus = &core.consensus;
        // One that is finished stays, which gives its member the time to save it and fetch the log that followed.
        self.outgoing.retain(|&member, snapshot| {
            let is_in_use = snapshot.sender.has_sent_last() || core.mates.live(member, env).is_some();
            let is_saving = is_in_use && consensus.matched(member) <= snapshot.as_of;
            snapshot.sender.idle_for(env.now) < if is_saving { LONGEST_SAVING } else { transfer::TIMEOUT }
        });
        for member in consensus.membership().members() {
            if consensus.needs_snapshot(member) && core.mates.live(member, env).is_some() {
                let behind = SnapshotMessage::Behind(consensus.term(), consensus.base());
                core.send(member, ReplicaMessage::Snapshot(behind), env);
            }
        }
    }

    pub fn handle_fetch(
        &mut self,
        from: MachineId,
        request: Request,
        pull: Pull,
        core: &mut Core,
        env: &mut Env,
    ) {
        match self.outgoing.get_mut(&from).filter(|snapshot| snapshot.request == request) {
            Some(snapshot) => snapshot.sender.handle_pull(pull, env.now),
            // A replica with another history must empty itself first, if it may.
            None if pull.stream.is_none() && !core.consensus.has_forked_from(request.since) => {
                self.outgoing.insert(from, OutgoingSnapshot::new(request, pull, core, env));
            }
            None => {}
        }
    }

    /// Reads on for each snapshot, and sends the pieces that are due.
    pub fn poll(&mut self, core: &Core, env: &mut Env) {
        self.outgoing.retain(|&member, snapshot| {
            if let ControlFlow::Break(Pause::Unrecoverable) = snapshot.write_nodes(&core.state.nodes, env) {
                // The replica will time out, and begin again.
                return false;
            }
            snapshot.write_sessions(env);
            if env.now < snapshot.send_at {
                env.wake_at(snapshot.send_at);
                return true;
            }
            for piece in snapshot.sender.poll_pieces(env.now) {
                snapshot.send_at = env.load.throttle.spend(env.now, piece.len());
                core.send(
                    member,
                    ReplicaMessage::Snapshot(SnapshotMessage::Piece(snapshot.request, piece)),
                    env,
                );
            }
            true
        });
    }
}

impl OutgoingSnapshot {
    fn new(request: Request, pull: Pull, core: &mut Core, env: &mut Env) -> OutgoingSnapshot {
        let (as_of, membership) = (core.consensus.applied(), core.consensus.membership().clone());
        let mut ledger = core.state.ledger.clone();
        let sessions = (ledger.sessions.take_for_batches(), usize::MAX);
        let mut sender = Sender::answering(pull, env.limits.piece_bytes, env.now, &mut env.rng);
        let history = core.consensus.history().clone();
        sender.push(&SnapshotItem::Header(Box::new(SnapshotHeader { as_of, membership, history, ledger })));
        let since = if core.consensus.has_applied(request.since) { request.since.index } else { Index(0) };
        let nodes = Some(core.state.nodes.view(as_of.index));
        OutgoingSnapshot { request, since, as_of: as_of.index, sender, nodes, sessions, send_at: env.now }
    }

    /// Writes the next nodes to the stream: those that changed in full, and of the others only their runs.
    fn write_nodes(&mut self, nodes: &Nodes, env: &mut Env) -> ControlFlow<Pause> {
        let OutgoingSnapshot { nodes: Some(view), sender, since, .. } = self else {
            return ControlFlow::Continue(());
        };
        let since = if planted!(SnapshotSkipsFirstChange) { since.next() } else { *since };
        let mut unchanged = UnchangedRun::default();
        let progress = view.advance(nodes, NODES_PER_POLL, |node, source| {
            if !sender.has_room() {
                return ControlFlow::Break(Pause::StreamIsFull);
            }
            if node.changed_at <= since {
                unchanged.extend(node, sender);
            } else {
                match node.image(&mut env.storage.pages) {
                    Ok(image) => sender.push(&SnapshotItem::Changed(image)),
                    Err(Unread::Damaged(_)) if source == Source::Copy => {
                        return ControlFlow::Break(Pause::Unrecoverable);
                    }
                    Err(_) => {
                        let coming = nodes.iter_from(&node.key()).take(NODES_PER_POLL / 8);
                        read_ahead(coming.filter(|node| node.changed_at > since), &mut env.storage.pages);
                        return ControlFlow::Break(Pause::Unread);
                    }
                }
            }
            if source == Source::Copy {
                env.moments |= Moment::SnapshotReadCopy;
            }
            ControlFlow::Continue(())
        });
        unchanged.finish(sender);
        match progress? {
            true => self.nodes = None,
            false => env.wake_at(env.now),
        }
        ControlFlow::Continue(())
    }

    /// Writes the next sessions once the nodes are done, and closes the stream after the last.
    fn write_sessions(&mut self, env: &Env) {
        while self.nodes.is_none() && self.sender.has_room() {
            let (sessions, end) = &mut self.sessions;
            let (batch, start) = sessions.batch_before(*end, &Fences::all(), &env.limits);
            self.sender.push(&SnapshotItem::Sessions(batch));
            *end = start;
            if start == 0 {
                *sessions = Sessions::default();
                self.sender.close();
            }
        }
    }
}

/// Joins neighbouring nodes that are unchanged into one item.
#[derive(Default)]
struct UnchangedRun(Option<(Level, Fences)>);

impl UnchangedRun {
    fn extend(&mut self, node: &Node, sender: &mut Sender<SnapshotItem>) {
        match &mut self.0 {
            Some((level, run)) if *level == node.header.level && run.high.is(&node.fences().low) => {
                run.high = node.fences().high.clone();
            }
            _ => {
                self.finish(sender);
                self.0 = Some((node.header.level, node.fences().clone()));
            }
        }
    }

    fn finish(&mut self, sender: &mut Sender<SnapshotItem>) {
        if let Some((level, run)) = self.0.take() {
            sender.push(&SnapshotItem::Unchanged(level, run));
        }
    }
}
