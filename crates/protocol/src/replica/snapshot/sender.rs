//! The side of a replica that another one copies from. Only a leader sends snapshots, and any replica sends live nodes.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

use rightlink_tree::{Fences, Level, Records};

use super::{SnapshotHeader, SnapshotItem, pay_for};
use crate::base::overload::throttle::{LONGEST_PAUSE, Throttle};
use crate::base::planted::planted;
use crate::env::{Env, Network, Storage};
use crate::message::leaves::{Part, Request, SnapshotMessage, WantedPart};
use crate::message::replica::ReplicaMessage;
use crate::persist::Unread;
use crate::replica::Core;
use crate::state::{Leaf, Node, Nodes, Sessions, Source, Span, View};
use crate::transfer::{Pull, Sender};
use crate::{Index, MachineId, Moment, Time, transfer};

/// A replica asks for nothing while its disk takes in a part of a snapshot, or the whole. If the leader gave up
/// meanwhile, the replica would need another.
const LONGEST_SAVING: Duration = Duration::from_secs(30);
/// Bounds the work of one poll, when most nodes are unchanged or tiny.
const NODES_PER_POLL: usize = 256;
/// A stream asks the disk for at most so many nodes before their turn.
const READ_AHEAD: usize = 64;

/// The streams that a replica is sending, at most one to each member.
#[derive(Default)]
pub struct Snapshots {
    outgoing: BTreeMap<MachineId, Outgoing>,
}

struct Outgoing {
    request: Request,
    /// What the replica had applied when the stream was opened.
    as_of: Index,
    writer: Writer,
    rest: Rest,
    /// The next window is due at this time. A stream of live nodes may go sooner.
    send_at: Time,
}

/// What is still to be written to a stream.
enum Rest {
    Snapshot {
        nodes: Option<View>,
        /// A copy of the sessions. Those before this position are still to be written.
        sessions: (Box<Sessions>, usize),
    },
    Live {
        span: Span,
        descends: bool,
        /// The state that the stream has last named.
        named: Option<Index>,
    },
}

/// Turns nodes into items: those that changed in full, and of the others only their runs.
struct Writer {
    sender: Sender<SnapshotItem>,
    /// The receiver has the nodes that last changed at this entry or before.
    since: Index,
    /// The unchanged neighbours that were written last.
    run: Option<(Level, Fences)>,
}

/// Why no more nodes can be written for now.
#[derive(PartialEq, Eq)]
enum Pause {
    StreamIsFull,
    Unread(Unread),
    /// The leaf has a damaged page, and has changed since the view was opened. Only the live leaf will be repaired.
    Unrecoverable,
}

impl Snapshots {
    pub fn is_sending(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// Where the members that are taking a snapshot, or have just taken one, will go on from.
    pub fn needs_log_after(&self, core: &Core) -> Option<Index> {
        let snapshots = self.outgoing.iter().filter(|(_, stream)| stream.is_snapshot());
        snapshots.map(|(&member, snapshot)| snapshot.as_of.max(core.consensus.matched(member))).min()
    }

    /// Drops the snapshots of a replica that no longer leads.
    pub fn handle_resignation(&mut self) {
        self.outgoing.retain(|_, stream| !stream.is_snapshot());
    }

    /// Drops the streams that nobody pulls. A leader also tells each member that needs a snapshot.
    pub fn tick(&mut self, core: &Core, env: &mut Network) {
        let consensus = &core.consensus;
        // One that is finished stays, which gives its member the time to save it and fetch the log that followed.
        self.outgoing.retain(|&member, Outgoing { writer: Writer { sender, .. }, as_of, .. }| {
            let is_in_use = sender.has_sent_last() || core.mates.live(member, env).is_some();
            let is_saving = is_in_use && consensus.matched(member) <= *as_of;
            sender.idle_for(env.now) < if is_saving { LONGEST_SAVING } else { transfer::TIMEOUT }
        });
        for member in consensus.membership().members().filter(|_| consensus.leads()) {
            if consensus.needs_snapshot(member) && core.mates.live(member, env).is_some() {
                let behind = SnapshotMessage::Behind(consensus.term(), consensus.base());
                core.send(member, ReplicaMessage::Snapshot(behind), env);
            }
        }
    }

    /// Answers a pull.
    pub fn handle_fetch(
        &mut self,
        (from, request): (MachineId, Request),
        WantedPart { since, part, newest }: WantedPart,
        pull: Pull,
        core: &mut Core,
        env: &mut Env,
    ) {
        if let Some(stream) = self.outgoing.get_mut(&from).filter(|stream| stream.request == request) {
            return stream.writer.sender.handle_pull(pull, env.now);
        }
        // Bugs 165 and 280: a new leader may be unable to commit as far as the copy has read, until that copy has ended.
        // So it takes the copy's word, and answers the next pull, by when it has applied that much.
        if core.consensus.leads() && core.consensus.learn_applied(newest) {
            return;
        }
        let may_send = core.consensus.leads() || matches!(part, Part::Descending(_));
        // A replica with another history must empty itself first, if it may.
        if may_send && pull.stream.is_none() && !core.consensus.has_forked_from(request.since) {
            self.outgoing.insert(from, Outgoing::new(request, since, part, pull, core, env));
        }
    }

    /// Reads on for each stream, and sends the pieces that are due.
    pub fn poll(&mut self, core: &Core, env: &mut Env) {
        self.outgoing.retain(|&member, stream| {
            if stream.write(core, env) == Break(Pause::Unrecoverable) {
                // The replica will time out, and ask again.
                return false;
            }
            let send_at = stream.next_turn(&env.load.throttle, env.now);
            if env.now < send_at {
                env.wake_at(send_at);
                return true;
            }
            // It goes out of turn, only so that its receiver does not give it up.
            if !stream.is_snapshot() && env.now < env.load.throttle.free_at(env.now) {
                stream.writer.sender.shrink();
            }
            for piece in stream.writer.sender.poll_pieces(env.now) {
                let is_voter = core.consensus.membership().voters.contains(&member);
                let paid_at = pay_for(&piece, stream.is_snapshot(), is_voter, env);
                stream.send_at =
                    if stream.is_snapshot() { paid_at } else { paid_at.max(env.now + LONGEST_PAUSE) };
                core.send(
                    member,
                    ReplicaMessage::Snapshot(SnapshotMessage::Piece(stream.request, piece)),
                    env,
                );
            }
            true
        });
    }
}

impl Outgoing {
    fn new(
        request: Request,
        since: Index,
        part: Part,
        pull: Pull,
        core: &mut Core,
        env: &mut Network,
    ) -> Outgoing {
        let (as_of, history) = (core.consensus.applied(), core.consensus.history().clone());
        let mut sender = Sender::answering(pull, env.limits.piece_bytes, env.now, &mut env.rng);
        let descends = matches!(part, Part::Descending(_));
        let rest = match part {
            Part::Snapshot => {
                let (membership, mut ledger) =
                    (core.consensus.membership().clone(), core.state.ledger.clone());
                let sessions = (Box::new(ledger.sessions.take_for_batches()), usize::MAX);
                sender.push(&SnapshotItem::Header(Box::new(SnapshotHeader {
                    as_of,
                    membership,
                    history,
                    ledger,
                })));
                Rest::Snapshot { nodes: Some(core.state.nodes.view(as_of.index)), sessions }
            }
            Part::Ascending(span) | Part::Descending(span) => {
                sender.push(&SnapshotItem::Origin(as_of, history));
                Rest::Live { span, descends, named: None }
            }
        };
        let since = if planted!(SnapshotSkipsFirstChange) { since.next() } else { since };
        let writer = Writer { sender, since, run: None };
        Outgoing { request, as_of: as_of.index, writer, rest, send_at: env.now }
    }

    fn is_snapshot(&self) -> bool {
        matches!(self.rest, Rest::Snapshot { .. })
    }

    /// Returns when the next window may go. Snapshots queue for the throttle. Live nodes go whenever it is free, and so those of
    /// the first group that is polled go first. Groups then end one after another, and each that has ended relieves this machine.
    fn next_turn(&self, throttle: &Throttle, now: Time) -> Time {
        if self.is_snapshot() { self.send_at } else { self.send_at.min(throttle.free_at(now)) }
    }

    /// Writes the next items, and closes the stream after the last.
    fn write(&mut self, core: &Core, env: &mut Env) -> ControlFlow<Pause> {
        let (writer, nodes) = (&mut self.writer, &core.state.nodes);
        if !writer.sender.has_room() {
            return Break(Pause::StreamIsFull);
        }
        match &mut self.rest {
            Rest::Snapshot { nodes: view, sessions: (sessions, end) } => {
                if let Some(unwritten) = view
                    && writer.write_view(unwritten, nodes, env)?
                {
                    *view = None;
                }
                while view.is_none() && writer.sender.has_room() {
                    let (batch, start) = sessions.batch_before(*end, &Fences::all(), &env.limits);
                    writer.sender.push(&SnapshotItem::Sessions(batch));
                    *end = start;
                    if start == 0 {
                        **sessions = Sessions::default();
                        writer.sender.close();
                    }
                }
            }
            Rest::Live { span, descends, named } => {
                let applied = core.consensus.applied();
                if named.replace(applied.index) != Some(applied.index) {
                    writer.sender.push(&SnapshotItem::At(applied.term, core.consensus.applied_prefix()));
                }
                if writer.write_live(span, *descends, nodes, &mut env.storage)? {
                    writer.sender.close();
                }
            }
        }
        if writer.sender.has_room() {
            env.net.wake_at(env.now);
        }
        Continue(())
    }
}

impl Writer {
    /// Writes the next nodes of a view, and says whether those were the last.
    fn write_view(&mut self, view: &mut View, nodes: &Nodes, env: &mut Env) -> ControlFlow<Pause, bool> {
        let progress = view.advance(nodes, NODES_PER_POLL, |node, source| {
            let written = self.write_node(node, &mut env.storage);
            match (&written, source) {
                (Break(Pause::Unread(Unread::Damaged(_))), Source::Copy) => {
                    return Break(Pause::Unrecoverable);
                }
                (Continue(()), Source::Copy) => env.moments |= Moment::SnapshotReadCopy,
                _ => {}
            }
            written
        });
        if let Break(Pause::Unread(_)) = progress {
            view.look_ahead(nodes, NODES_PER_POLL / 2, |coming| {
                self.read_ahead(coming.iter().copied(), &mut env.storage)
            });
        }
        self.end_run();
        progress
    }

    /// Writes the next nodes from one end of `span` as they are now, and says whether those were the last.
    fn write_live(
        &mut self,
        span: &mut Span,
        descends: bool,
        nodes: &Nodes,
        storage: &mut Storage,
    ) -> ControlFlow<Pause, bool> {
        let mut within = nodes.within(span);
        let mut coming = std::iter::from_fn(|| if descends { within.next_back() } else { within.next() });
        let progress = (0..NODES_PER_POLL).try_for_each(|_| {
            let Some(node) = coming.next() else { return Break(None) };
            let written = self.write_node(node, storage);
            match written {
                Break(Pause::Unread(_)) => self.read_ahead(coming.by_ref(), storage),
                Break(_) => {}
                Continue(()) if descends => span.end = node.key(),
                Continue(()) => span.start = node.span().end,
            }
            written.map_break(Some)
        });
        self.end_run();
        match progress {
            Break(Some(pause)) => Break(pause),
            ended => Continue(ended.is_break()),
        }
    }

    fn write_node(&mut self, node: &Node, storage: &mut Storage) -> ControlFlow<Pause> {
        if !self.sender.has_room() {
            return Break(Pause::StreamIsFull);
        }
        let (level, fences) = (node.header.level, node.fences());
        match &mut self.run {
            _ if node.changed_at > self.since => {
                self.end_run();
                match self.item_for(node, storage) {
                    Ok(item) => self.sender.push(&item),
                    Err(unread) => return Break(Pause::Unread(unread)),
                }
            }
            Some((of, run)) if *of == level && run.high.is(&fences.low) => run.high = fences.high.clone(),
            Some((of, run)) if *of == level && fences.high.is(&run.low) => run.low = fences.low.clone(),
            _ => {
                self.end_run();
                self.run = Some((level, fences.clone()));
            }
        }
        Continue(())
    }

    fn item_for(&self, node: &Node, storage: &mut Storage) -> Result<SnapshotItem, Unread> {
        let (pages, cache) = (&mut storage.pages, &mut storage.cache);
        let with_late = |changes: Records| node.clone().map_leaf(|_| changes.into());
        if node.ext.past.has_layers() {
            node.image_with_past(pages).map(SnapshotItem::Changed)
        } else if let Some(segment) = self.as_amended(node) {
            Ok(SnapshotItem::Amended(with_late(segment.late_changes(true, pages, cache)?), segment.size()))
        } else if let Some(segment) = node.leaf()
            && let Some(first) = segment.encoded_page(pages)
        {
            let late = pages.request_encoded(first).and(segment.late_changes(true, pages, cache))?;
            Ok(SnapshotItem::Encoded(with_late(late), segment.with_encoded(pages.take_encoded(first))))
        } else {
            node.image(pages).map(SnapshotItem::Changed)
        }
    }

    fn as_amended<'a>(&self, node: &'a Node) -> Option<&'a Leaf> {
        node.leaf().filter(|leaf| leaf.is_only_amended_after(self.since))
    }

    fn end_run(&mut self) {
        if let Some((level, run)) = self.run.take() {
            self.sender.push(&SnapshotItem::Unchanged(level, run));
        }
    }

    /// Asks for no more than the stream has room for. Other pages would be dropped before their turn, and read again.
    fn read_ahead<'a>(&self, coming: impl Iterator<Item = &'a Node>, storage: &mut Storage) {
        let changed = coming.take(NODES_PER_POLL / 2).filter(|node| node.changed_at > self.since);
        let (pages, room, mut bytes) = (&mut storage.pages, self.sender.room_bytes(), 0);
        for (node, leaf) in changed.take(READ_AHEAD).filter_map(|node| Some((node, node.leaf()?))) {
            if node.ext.past.has_layers() && bytes < room {
                _ = pages.request_in_background(node.pages_with_past());
                bytes += node.bytes();
                continue;
            }
            if leaf.is_only_amended_after(self.since) {
                _ = pages.request_in_background(leaf.pages().skip(1));
                continue;
            }
            _ = match leaf.encoded_page(pages) {
                Some(first) => {
                    pages.request_encoded(first).and(pages.request_in_background(leaf.pages().skip(1)))
                }
                None if leaf.image().is_some() => Ok(()),
                None => pages.request_in_background(leaf.pages()),
            };
            bytes += leaf.size().bytes;
            if bytes >= room {
                break;
            }
        }
    }
}
