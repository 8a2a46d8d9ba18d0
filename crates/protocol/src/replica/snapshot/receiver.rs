//! The side of the replica that catches up: when it copies, from whom, and how it installs the result.

use std::ops::ControlFlow;

use super::SnapshotHeader;
use super::incoming::{End, Incoming};
use crate::base::planted::planted;
use crate::checkpoint::Checkpoints;
use crate::consensus::Consensus;
use crate::env::{Context, Env, Network};
use crate::message::heartbeat::RejoinPhase;
use crate::message::leaves::{Part, SnapshotMessage};
use crate::ops::identity::unfinished_copy;
use crate::persist::LogRecord;
use crate::replica::Core;
use crate::replica::identity::witnesses::receipt_of_restored;
use crate::state::{GroupState, Phase, Progress, Sessions, Staged, everything};
use crate::storage::STORE_RESERVE_BYTES;
use crate::{MachineId, Moment, Time};

/// The throttle counts the installing of one node like the copying of so many bytes.
const INSTALL_WEIGHT_BYTES: usize = 256;

/// How far a replica has come with catching up.
pub enum Intake {
    Idle,
    Fetching(Fetch),
    /// The new state is not all on disk. The replica says nothing until a checkpoint holds it.
    Installing {
        next_step_at: Time,
        checkpoint_taken: bool,
    },
}

/// The streams of a copy. They can be lost at any time, since its [`Progress`] says how to go on.
#[derive(Default)]
pub struct Fetch {
    streams: Vec<Incoming>,
    /// A source was unfit, so no stream is opened before the next tick.
    is_resting: bool,
    /// How much more may be fetched although the disk is full.
    allowance_bytes: u64,
}

impl Intake {
    /// Goes on from where the last process left off.
    pub fn resume(staged: &Staged, env: &mut Network) -> Intake {
        match staged.phase() {
            Phase::Unused | Phase::Dropping => Intake::Idle,
            Phase::Copying(_) => {
                env.moments |= Moment::CopyResumed;
                Intake::Fetching(Fetch::default())
            }
            Phase::Installing => {
                env.moments |= Moment::CopyResumed;
                Intake::Installing { next_step_at: env.now, checkpoint_taken: false }
            }
        }
    }

    /// Whether a copy is being fetched or installed.
    pub fn is_copying(&self) -> bool {
        !matches!(self, Intake::Idle)
    }

    pub fn is_installing(&self) -> bool {
        matches!(self, Intake::Installing { .. })
    }

    pub fn awaits_checkpoint(&self, core: &Core) -> bool {
        matches!(self, Intake::Installing { checkpoint_taken: false, .. }) && core.state.is_whole()
    }

    pub fn handle(&mut self, from: MachineId, message: SnapshotMessage, core: &mut Core, env: &mut Env) {
        match (message, &mut *self) {
            (SnapshotMessage::Behind(term, base), Intake::Idle | Intake::Fetching(_))
                if term == core.consensus.term() =>
            {
                // An unproven replica acknowledges only what it knows to be committed, and may have far more.
                core.consensus.learn_committed(base);
                if core.consensus.committed() >= base.index {
                    return core.consensus.acknowledge_committed(from);
                }
                self.begin(from, core, env);
            }
            (SnapshotMessage::Piece(request, piece), Intake::Fetching(fetch)) if fetch.has_room(env) => {
                if let Some(stream) = fetch.streams.iter_mut().find(|stream| stream.request == request) {
                    fetch.allowance_bytes = fetch.allowance_bytes.saturating_sub(stream.accept(piece, env));
                }
            }
            _ => {}
        }
    }

    /// The disk has no room for the next entries of the log. If later ones have deleted records, a snapshot skips both.
    pub fn skip_ahead(&mut self, leader: MachineId, core: &mut Core, env: &mut Env) {
        if allowance_when_full(leader, core, env) > 0 {
            self.begin(leader, core, env);
        }
    }

    /// Begins a copy, unless one is under way or is still being removed.
    fn begin(&mut self, leader: MachineId, core: &mut Core, env: &mut Env) {
        if matches!(self, Intake::Idle) && core.state.staged.is_clear() {
            let base = core.consensus.applied_prefix();
            core.state.staged.begin(Progress::new(base));
            *self = Intake::Fetching(Fetch {
                streams: vec![Incoming::new(leader, Part::Snapshot, base.index, core, env)],
                is_resting: false,
                allowance_bytes: allowance_when_full(leader, core, env),
            });
        }
    }

    fn abandon(&mut self, core: &mut Core) {
        core.state.staged.abandon();
        *self = Intake::Idle;
    }

    /// Ends the copy of a group that is gone. A recovery may read it, so it is kept, or installed at once if it is complete.
    pub fn halt(&mut self, core: &mut Core) {
        match self {
            Intake::Fetching(fetch) => fetch.streams.clear(),
            Intake::Installing { .. } => core.state.staged.step(&mut core.state.nodes, usize::MAX),
            Intake::Idle => {}
        }
    }

    /// Puts the leaves of an unfinished copy in place of the older ones, once a halted replica has applied its whole log. They
    /// also stay staged, so that a restart still knows where they came from.
    ///
    /// A partition that the copy has not fetched whole stays as it was, and its fetched leaves are stashed.
    pub fn salvage(&mut self, core: &mut Core, env: &Context) {
        let GroupState { staged, nodes, ledger, .. } = &mut core.state;
        let (Intake::Fetching(_), Some(copy)) = (&self, staged.progress()) else { return };
        *self = Intake::Idle;
        if core.consensus.has_applied(copy.newest()) {
            return;
        }
        let fetched = Vec::from_iter(staged.fetched_leaves());
        let left_out = unfinished_copy::lay_over(&fetched, copy.first_seen(), nodes);
        if !fetched.is_empty() && env.format() >= crate::Format::V10 {
            ledger.ext.descent.forget();
        }
        core.stash_for_operator(left_out);
    }

    /// Drops the streams that have stalled, or whose source has another role now.
    pub fn tick(&mut self, core: &mut Core, env: &Network) {
        let Intake::Fetching(fetch) = self else { return };
        let (leader, had) = (core.consensus.leader(), fetch.streams.len());
        fetch.streams.retain(|stream| {
            !stream.receiver.has_timed_out(env.now) && stream.descends() != (leader == Some(stream.source))
        });
        fetch.is_resting = false;
        if fetch.streams.len() == had {
            return;
        }
        // A disk that stays full needs the room that the copy takes. But without a leader, it may be the last copy.
        let needs_room = !fetch.has_room(env) && leader.is_some_and(|id| core.mates.live(id, env).is_some());
        if needs_room || !core.state.staged.progress().is_some_and(Progress::has_begun) {
            self.abandon(core);
        }
    }

    /// Stages what has arrived, and asks for more.
    pub fn poll(&mut self, core: &mut Core, env: &mut Env) {
        let Intake::Fetching(fetch) = self else { return };
        let ended = fetch.streams.iter_mut().enumerate().find_map(|(place, stream)| {
            if let ControlFlow::Break(end) = stream.stage(core, env) { Some((place, end)) } else { None }
        });
        if is_overtaken(core) {
            return self.abandon(core);
        }
        match ended {
            Some((_, End::Complete(header, sessions))) => {
                commit(*header, sessions, core, env);
                return *self = Intake::Installing { next_step_at: env.now, checkpoint_taken: false };
            }
            Some((_, End::Forked)) => return self.abandon(core),
            Some((_, End::PassOver)) => {
                core.state.staged.progress_mut().begin_next_pass();
                env.moments |= Moment::PassOver;
                fetch.streams.clear();
            }
            Some((place, End::Unfit)) => {
                fetch.streams.remove(place);
                fetch.is_resting = true;
            }
            None => {}
        }
        fetch.choose_sources(core, env);
        if fetch.has_room(env) {
            fetch.streams.iter_mut().for_each(|stream| stream.pull(core, env));
        }
    }

    /// Installs a part of a complete copy, or removes a part of an abandoned one, if the checkpoints keep up.
    pub fn step(&mut self, state: &mut GroupState, checkpoints: &Checkpoints, env: &mut Env) {
        let GroupState { staged, nodes, .. } = state;
        if staged.is_clear() || staged.progress().is_some() || checkpoints.is_full(&env.storage) {
            return;
        }
        if let Intake::Installing { next_step_at, .. } = *self
            && env.now < next_step_at
        {
            return env.wake_at(next_step_at);
        }
        staged.step(nodes, env.limits.nodes_a_step);
        if let Intake::Installing { next_step_at, .. } = self
            && staged.is_installing()
        {
            *next_step_at =
                env.net.load.throttle.spend(env.now, env.limits.nodes_a_step * INSTALL_WEIGHT_BYTES);
            env.moments |= Moment::PartlyInstalled;
        }
        env.net.wake_at(env.now);
    }

    pub fn handle_checkpoint_taken(&mut self, state: &mut GroupState) {
        state.staged.handle_checkpoint_taken();
        if let Intake::Installing { checkpoint_taken, .. } = self {
            *checkpoint_taken = state.is_whole();
        }
    }

    pub fn handle_checkpoint_durable(&mut self, core: &mut Core, env: &mut Env) {
        if let Intake::Installing { checkpoint_taken: true, .. } = self {
            let record =
                LogRecord::Installed { group: core.state.group(), index: core.consensus.applied().index };
            core.consensus.record(&record, &mut env.storage.log);
            env.counters.snapshots_installed += 1;
            env.moments |= Moment::SnapshotInstalled;
            *self = Intake::Idle;
        }
    }
}

impl Fetch {
    fn has_room(&self, env: &Network) -> bool {
        !env.health.disk_full || self.allowance_bytes > 0
    }

    /// Opens the streams that are missing. Every pass begins as a snapshot, in the hope that it is the last.
    fn choose_sources(&mut self, core: &Core, env: &mut Network) {
        let staged = &core.state.staged;
        let Some(progress) = staged.progress().filter(|_| !self.is_resting) else {
            return;
        };
        if progress.wants_another_pass(env.limits.copy_batch_bytes) {
            self.streams.retain(|stream| !matches!(stream.part, Part::Snapshot));
        }
        let (leader, remaining) = (core.consensus.leader(), &progress.remaining);
        let has_begun = *remaining != everything();
        if let Some(leader) = leader.filter(|_| self.streams.iter().all(Incoming::descends)) {
            let part = if has_begun { Part::Ascending(remaining.clone()) } else { Part::Snapshot };
            self.streams.retain(|stream| stream.source != leader);
            self.streams.push(Incoming::new(leader, part, progress.since(), core, env));
        }
        let can_help = |&voter: &MachineId| {
            let mate = core.mates.live(voter, env).filter(|mate| mate.ability == RejoinPhase::Proven);
            mate.is_some_and(|mate| mate.applied.index >= progress.least_applied())
                && self.streams.iter().all(|stream| stream.source != voter)
        };
        if has_begun
            && self.streams.iter().all(|stream| matches!(stream.part, Part::Ascending(_)))
            && let Some(helper) = (core.mates.all(core, env).into_iter().filter(can_help))
                .max_by_key(|&voter| core.mates.live(voter, env).map(|mate| mate.applied.index))
        {
            let part = Part::Descending(remaining.clone());
            self.streams.push(Incoming::new(helper, part, progress.since(), core, env));
        }
    }
}

/// Says whether the log has brought the replica as far as its copy, which must then stage no more and be given up.
pub(super) fn is_overtaken(core: &Core) -> bool {
    core.state.staged.progress().is_some_and(|copy| copy.is_overtaken_at(core.consensus.committed()))
}

/// A full disk fetches a snapshot only if that will free room, and keeps enough for the checkpoint that installs it.
fn allowance_when_full(leader: MachineId, core: &Core, env: &Env) -> u64 {
    if !env.health.disk_full || !core.mates.is_smaller(leader, core, env) {
        return 0;
    }
    let room = env.storage.log.room.store_bytes().or(env.health.free_bytes).unwrap_or(0);
    room.saturating_sub(env.storage.pages.unstored_bytes() as u64 + STORE_RESERVE_BYTES / 4) / 2
}

/// Replaces all of the replica's state but its nodes with a snapshot's. There is then no way back to the old one.
fn commit(header: SnapshotHeader, sessions: Sessions, core: &mut Core, env: &mut Env) {
    let SnapshotHeader { as_of, membership, history, mut ledger } = header;
    assert!(as_of.index > core.consensus.committed(), "a snapshot must not take a replica back");
    core.stash_before_install(&history, env);
    let sessions = if planted!(SnapshotLacksWriteIds) {
        std::mem::take(&mut core.state.ledger.sessions)
    } else {
        sessions
    };
    ledger.sessions.put_back(sessions);
    core.state.ledger.replace(ledger);
    core.state.staged.set_phase(Phase::Installing);
    // What the old Raft had yet to write must not be lost with it.
    core.consensus.flush(&mut env.storage.log, |_, _| {});
    let saved = core.consensus.save_from(as_of, membership, history);
    core.consensus = Consensus::new(core.state.group(), env.me, env.start, saved, &env.limits);
    core.restored = receipt_of_restored(&core.consensus);
    env.moments |= Moment::SnapshotInMemory;
}
