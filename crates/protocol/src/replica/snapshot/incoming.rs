//! One stream of a copy, from its pieces to staged entries.

use std::collections::VecDeque;
use std::ops::ControlFlow::{self, Break, Continue};

use super::receiver::is_overtaken;
use super::{SnapshotHeader, SnapshotItem, pay_for};
use crate::base::identity::history::{History, Prefix};
use crate::base::raft::Position;
use crate::env::{Env, Network};
use crate::message::leaves::{Part, Request, SnapshotMessage, WantedPart};
use crate::message::replica::ReplicaMessage;
use crate::replica::Core;
use crate::state::{Leaf, Node, Sessions, Span, Staged, Staging, everything, span_of};
use crate::transfer::{Decoder, Piece, Receiver};
use crate::{Index, MachineId, Moment};

pub struct Incoming {
    pub source: MachineId,
    pub part: Part,
    pub request: Request,
    pub receiver: Receiver,
    since: Index,
    /// This machine is the group's first member. It gets the lead once the copy has ended, so that copy goes first.
    is_favoured: bool,
    /// The newest state that the copy had read when this stream was opened.
    newest: Prefix,
    decoder: Decoder,
    /// These have arrived and are not staged yet. No more is pulled until they are.
    pieces: VecDeque<Piece>,
    items: VecDeque<SnapshotItem>,
    /// The last piece has been decoded.
    has_last_piece: bool,
    header: Option<Box<SnapshotHeader>>,
    sessions: Sessions,
}

/// Why a stream has no more to give.
pub enum End {
    /// A snapshot has arrived whole, so the copy is complete.
    Complete(Box<SnapshotHeader>, Sessions),
    /// The pass has looked at every key.
    PassOver,
    /// The source cannot help just now.
    Unfit,
    /// The group's history is not the one that the copy rests on.
    Forked,
}

impl Incoming {
    pub fn new(source: MachineId, part: Part, since: Index, core: &Core, env: &mut Network) -> Incoming {
        Incoming {
            source,
            part,
            request: Request { id: env.rng.u64(..), since: core.consensus.applied_prefix() },
            receiver: Receiver::new(env.limits.piece_bytes, env.now),
            since,
            is_favoured: env.roster.members_of(core.state.group()).first() == Some(&env.me),
            newest: core.state.staged.progress().expect("a stream belongs to a copy").newest(),
            decoder: Decoder::default(),
            pieces: VecDeque::new(),
            items: VecDeque::new(),
            has_last_piece: false,
            header: None,
            sessions: Sessions::default(),
        }
    }

    pub fn descends(&self) -> bool {
        matches!(self.part, Part::Descending(_))
    }

    /// Queues a piece, and pays the machine's throttle. Returns how many bytes were new.
    pub fn accept(&mut self, piece: Piece, env: &mut Network) -> u64 {
        let before = self.receiver.received_bytes();
        for piece in self.receiver.accept(piece, env.now) {
            let is_snapshot = matches!(self.part, Part::Snapshot);
            self.receiver.pause_until(pay_for(&piece, is_snapshot, false, env));
            if !is_snapshot {
                self.receiver.pause_until(env.load.throttle.take_turn(env.cx.now, self.is_favoured));
            }
            if !piece.is_last {
                env.moments |= Moment::ChunkReceived;
            }
            self.pieces.push_back(piece);
        }
        self.receiver.received_bytes() - before
    }

    /// Pulls the next window, if the disk keeps up. That also bounds how much of the progress a crash can take back.
    pub fn pull(&mut self, core: &Core, env: &mut Env) {
        let is_disk_behind = env.storage.pages.is_store_behind() || env.storage.pages.has_queued_write();
        if is_disk_behind || self.has_work() || self.has_last_piece {
            self.receiver.hold_back(env.now);
        } else if let Some(pull) = self.receiver.poll_pull(env.now, &mut env.wake) {
            let wanted = WantedPart { since: self.since, part: self.part.clone(), newest: self.newest };
            let fetch = SnapshotMessage::FetchPart(self.request, Box::new(wanted), pull);
            core.send(self.source, ReplicaMessage::Snapshot(fetch), env);
        }
    }

    fn has_work(&self) -> bool {
        !(self.pieces.is_empty() && self.items.is_empty())
    }

    /// Stages some of what has arrived, and decodes no more than that takes.
    pub fn stage(&mut self, core: &mut Core, env: &mut Env) -> ControlFlow<End> {
        for _ in 0..env.limits.nodes_a_step {
            // Bug 560: the replica's own nodes may then be newer than the stream, and no longer the ones that it amends.
            if is_overtaken(core) {
                return Continue(());
            }
            while self.items.is_empty()
                && let Some(piece) = self.pieces.pop_front()
            {
                (self.items, self.has_last_piece) = (self.decoder.decode(&piece).into(), piece.is_last);
            }
            let staged = &mut core.state.staged;
            let span = match self.items.front() {
                Some(
                    SnapshotItem::Changed(node)
                    | SnapshotItem::Amended(node, _)
                    | SnapshotItem::Encoded(node, _),
                ) => node.span(),
                Some(SnapshotItem::Unchanged(level, run)) => span_of(*level, run),
                Some(_) => {
                    self.take_item(core, env)?;
                    continue;
                }
                // The stream's end is like an empty node beyond all others.
                None if self.has_last_piece && self.descends() => everything().start..everything().start,
                None if self.has_last_piece => everything().end..everything().end,
                None => return Continue(()),
            };
            if staged.progress_mut().remaining.is_empty() {
                let sessions = std::mem::take(&mut self.sessions);
                return Break(
                    self.header.take().map_or(End::PassOver, |header| End::Complete(header, sessions)),
                );
            }
            let is_node =
                matches!(self.items.front(), Some(SnapshotItem::Changed(_) | SnapshotItem::Encoded(..)));
            if !(self.work_on_gap_before(&span, staged) || (is_node && staged.make_room(&span))) {
                self.take_item(core, env)?;
                self.pass_over(span, &mut core.state.staged);
            }
        }
        env.net.wake_at(env.now);
        Continue(())
    }

    /// Takes one step toward staging the gap between the cursor and `next`. Returns false if there is none.
    fn work_on_gap_before(&self, next: &Span, staged: &mut Staged) -> bool {
        let mut gap = staged.progress_mut().remaining.clone();
        match self.descends() {
            true => gap.start = gap.start.max(next.end.clone()),
            false => gap.end = gap.end.min(next.start.clone()),
        }
        if gap.is_empty() {
            return false;
        }
        if !staged.displace(&gap) {
            staged.insert(gap.start.clone(), Staging::Gap(gap.end.clone()));
            self.pass_over(gap, staged);
        }
        true
    }

    /// Moves this stream's cursor past `span`.
    fn pass_over(&self, span: Span, staged: &mut Staged) {
        let remaining = &mut staged.progress_mut().remaining;
        match self.descends() {
            true => remaining.end = span.start.min(remaining.end.clone()),
            false => remaining.start = span.end.max(remaining.start.clone()),
        }
    }

    /// Takes the first item. If that is a node, room must have been made for it.
    fn take_item(&mut self, core: &mut Core, env: &mut Env) -> ControlFlow<End> {
        let staged = &mut core.state.staged;
        match self.items.pop_front().expect("the caller has seen it") {
            SnapshotItem::Header(header) => {
                self.judge_source(header.as_of, &header.history, core)?;
                let state = header.history.up_to(header.as_of.index).expect("the latest term is remembered");
                core.state.staged.progress_mut().see(state);
                self.header = Some(header);
            }
            SnapshotItem::Origin(applied, history) => self.judge_source(applied, &history, core)?,
            // The leader that this replica still follows would seem to have another history.
            SnapshotItem::At(term, _) if term > core.consensus.term() => return Break(End::Unfit),
            SnapshotItem::At(_, state) => staged.progress_mut().see(state),
            SnapshotItem::Changed(image) => {
                let node = Node::spilled(image, &mut env.storage.pages);
                env.storage.pages.note_copied(node.bytes());
                self.stage_whole(node, staged, env);
            }
            SnapshotItem::Encoded(image, segment) => {
                let node = image.map_leaf(|late| Leaf::from_encoded(segment, late, &mut env.storage.pages));
                self.stage_whole(node, staged, env);
                env.moments |= Moment::SegmentCopiedUnparsed;
            }
            SnapshotItem::Amended(image, size) => {
                let own = staged.node_at(&image.span(), &core.state.nodes);
                let Some(own) = own.filter(|own| own.changed_at <= image.changed_at).and_then(Node::leaf)
                else {
                    // Another source was further ahead, so the next pass brings these keys again.
                    assert!(
                        !matches!(self.part, Part::Snapshot),
                        "a snapshot amends a segment that is not here"
                    );
                    return Continue(());
                };
                let bytes = image.leaf().map_or(0, |changes| changes.bytes());
                let node = image.map_leaf(|changes| own.amended(&changes, size));
                staged.progress_mut().count(bytes);
                staged.put_node(node);
                env.moments |= Moment::SegmentAmended;
            }
            SnapshotItem::Unchanged(..) => {}
            SnapshotItem::Sessions(batch) => self.sessions.extend(batch),
        }
        Continue(())
    }

    fn stage_whole(&self, node: Node, staged: &mut Staged, env: &mut Network) {
        staged.progress_mut().count(node.bytes());
        staged.put_node(node);
        if self.descends() {
            env.moments |= Moment::CopiedFromFollower;
        }
    }

    /// Breaks unless a source that has applied this can serve the stream.
    fn judge_source(&self, applied: Position, history: &History, core: &Core) -> ControlFlow<End> {
        let progress = core.state.staged.progress().expect("a stream belongs to a copy");
        let is_fit = match self.part {
            Part::Snapshot => progress.may_finish_from(applied.index, history),
            Part::Ascending(_) | Part::Descending(_) => progress.may_continue_from(applied.index, history),
        };
        let is_current_leader = !self.descends() && applied.term >= core.consensus.term();
        // A leader answers only when it has applied what its log has of the copy's newest state, so waiting would not help.
        if (is_current_leader && !progress.is_of(history)) || !(is_fit || self.descends()) {
            Break(End::Forked)
        } else if is_fit {
            Continue(())
        } else {
            Break(End::Unfit)
        }
    }
}
