//! What a leader takes on, and which of its entries a follower takes. Work is refused before anything is done for it,
//! so a refusal always means that nothing changed.

use std::time::Duration;

use rightlink_tree::{Fences, Level, Point};
use rightlink_wire::{FailureKind, Op, Reason, Write, words};

use super::background;
use super::session_reserve::SessionReserve;
use crate::admin::Chore;
use crate::base::overload::value_budget::{LeaderBudget, PETTY_VALUE_BYTES};
use crate::base::raft::{Payload, RaftMessage};
use crate::checkpoint::Checkpoints;
use crate::env::{Context, Env, Network};
use crate::message::index::IndexAsk;
use crate::message::query::{Answer, Ask, Query};
use crate::ops::records::logged;
use crate::ops::{Growth, Proposals};
use crate::persist::Purpose;
use crate::recovery::GroupRequest;
use crate::replica::Core;
use crate::replica::raft::membership;
use crate::replica::reads::read_index::ReadIndex;
use crate::state::{Node, Nodes};
use crate::{Term, Time, VALUE_BUDGET_BYTES, ops};

/// A follower keeps so many bytes of its disk free for each that it has yet to apply, until it could have more than a leader sends.
const FREE_PER_UNAPPLIED: usize = 32;
const AMPLE_UNAPPLIED_BYTES: usize = 16 << 20;
/// In milliseconds. A stamp from further ahead was not issued by this cluster, and would never expire.
const STAMP_LEAD: u64 = 60_000;
/// Bounds a leader's uncommitted deletes while its group's disks are full. If the followers stop logging, the next
/// leader must still fit all of them into the room that those keep for elections.
const PENDING_BYTES_WHEN_FULL: usize = 32 << 10;
/// Just after an election, a member that is alive may not have been heard yet. A follower whose disk is far behind
/// waits this long for that news before it takes a long run of entries.
const NEED_SETTLES: Duration = Duration::from_millis(10);
/// A follower takes no more of its group's commands while this much of them waits for its disk. It is what a leader may have
/// in flight. A checkpoint saves those entries in one row, which is in memory several times while it is written.
const UNSYNCED_BYTES_A_GROUP: usize = VALUE_BUDGET_BYTES / 2;
/// About what a write takes in the log besides its key and its value.
const COMMAND_BYTES: usize = 48;
pub const STALLED: &str =
    "the group can commit nothing, since most of its replicas have stopped writing to their disks";
const MEMORY_FULL: &str = "a machine of the key's group has as many leaves as its memory allows, and needs a larger \
                           --cache-mb or fewer records. `rightlink status` names it";

pub struct Admission {
    /// As of the last tick.
    pub majority_has_room: bool,
    majority_can_log: bool,
    all_have_memory: bool,
    majority_can_store: bool,
    /// The most that a member has of other groups' sessions.
    session_bytes_elsewhere: usize,
    session_reserve: SessionReserve,
    values: LeaderBudget,
}

impl Admission {
    pub fn new(core: &Core, env: &Env) -> Admission {
        Admission {
            majority_has_room: core.mates.majority_has_room(core, env),
            majority_can_log: core.mates.majority_can_log(core, env),
            all_have_memory: core.mates.all_have_memory(core, env),
            majority_can_store: core.mates.majority_can_store(core, env),
            session_bytes_elsewhere: (env
                .load
                .session_memory
                .fullest(env.roster.members_of(core.state.group())))
            .saturating_sub(core.state.ledger.sessions.total_bytes()),
            session_reserve: SessionReserve::default(),
            values: LeaderBudget::default(),
        }
    }

    pub fn tick(&mut self, core: &Core, env: &Env) {
        let session_reserve = std::mem::take(&mut self.session_reserve);
        let values = std::mem::take(&mut self.values);
        *self = Admission { session_reserve, values, ..Admission::new(core, env) };
        self.values.tick();
        self.session_reserve.tick(&core.state.ledger.sessions, &env.limits, env.now);
    }

    /// Counts the query's value, or marks the query as one for which there is no room. Once the queue of `proposals` is filling,
    /// small writes count too, so that it is known whose they are when it is full.
    #[inline]
    pub fn claim_value(&mut self, query: &mut Query, proposals: &Proposals, env: &Network) {
        let Some(write) = query.ask.write() else { return };
        let (bytes, machine) = (query.ask.value_bytes(), &env.load.held_by_leaders);
        if bytes > PETTY_VALUE_BYTES {
            let sender = query.asker.sender(env.me);
            self.values.claim(&mut query.claim, bytes, sender, machine);
        } else if proposals.pending_bytes() > env.limits.queue_bytes / 4 {
            let (bytes, sender) = (bytes + write.key().len() + COMMAND_BYTES, query.asker.sender(env.me));
            self.values.count(&mut query.claim, bytes, sender, machine);
        }
    }

    #[inline]
    pub fn refusal(
        &mut self,
        query: &Query,
        rounds: &ReadIndex,
        proposals: &Proposals,
        core: &Core,
        env: &Env,
    ) -> Option<Answer> {
        if let Ask::Roster(change) = &query.ask
            && let Err(problem) = change.validate()
        {
            return Some(Answer::failed(FailureKind::Invalid, problem));
        }
        let is_overloaded = match &query.ask {
            Ask::Op(Op::Write { write, .. }) => {
                if let Some(refusal) = self.obstacle_to_write(query, write, core, env) {
                    return Some(refusal);
                }
                if !self.majority_has_room && proposals.pending_bytes() > PENDING_BYTES_WHEN_FULL {
                    return Some(Answer::failed(
                        FailureKind::Busy,
                        "the group's disks are full, and take few deletes at once",
                    ));
                }
                let is_full = proposals.is_backlog()
                    && !self.values.lets_pass(
                        query.asker.sender(env.me),
                        proposals.pending_bytes(),
                        env.limits.queue_bytes,
                    );
                query.claim.is_denied() || is_full || Checkpoints::is_backlog(env)
            }
            // A recovery's new nodes are records like any others, and come faster than any client sends them.
            Ask::Recover(_, request)
                if matches!(**request, GroupRequest::Adopt(_) | GroupRequest::Mend(_)) =>
            {
                if !self.majority_has_room {
                    return Some(Answer::failed(FailureKind::DiskFull, "the disks of the group are full"));
                }
                proposals.is_backlog() || Checkpoints::is_backlog(env)
            }
            Ask::Index(ask) if matches!(**ask, IndexAsk::Store(..) | IndexAsk::StorePacked(..)) => {
                let has_room = self.majority_has_room && self.majority_can_store && self.all_have_memory;
                if !has_room || env.storage.log.room.is_low() || env.health.disk_full {
                    return Some(Answer::failed(FailureKind::DiskFull, "the index's group has no room"));
                }
                // Entries give way before the group's own writes would be refused.
                proposals.pending_bytes() > env.limits.queue_bytes / 4 || background::must_wait(core, env)
            }
            Ask::Op(_) | Ask::Index(_) | Ask::CheckReceipt(_) => rounds.is_full(),
            Ask::Pin(_) if core.has_stalled() => {
                return Some(Answer::failed(FailureKind::Unavailable, STALLED));
            }
            Ask::Pin(_) if env.storage.log.room.is_low() => {
                return Some(Answer::failed(FailureKind::DiskFull, "the log of the group's leader is full"));
            }
            Ask::Pin(_) => rounds.is_full() || proposals.is_backlog(),
            // A descent needs no entry, and the key below may be in a healthy group.
            Ask::Descend(..) => false,
            Ask::Post(_) | Ask::Relink(_) | Ask::Roster(_) if core.has_stalled() => {
                return Some(Answer::failed(FailureKind::Unavailable, STALLED));
            }
            Ask::Post(_)
            | Ask::Relink(_)
            | Ask::Adopt(_)
            | Ask::Roster(_)
            | Ask::Move(_)
            | Ask::Scatter(_)
            | Ask::Recover(..)
            | Ask::EmptyLeaving(..)
            | Ask::Presenting(_)
            | Ask::PresentingSome(..)
            | Ask::PresentingTable(_)
            | Ask::RaiseRevisions(..) => proposals.is_backlog(),
        };
        is_overloaded.then(|| {
            Answer::failed(FailureKind::Overloaded, "the group's leader has more work than it can queue")
        })
    }

    /// Clients take `DiskFull` as final, and soon give up on `Overloaded`. So a trouble that only this machine has is
    /// called `Busy`: the others will serve as soon as one of them leads. So is a burst that the disk is about to absorb.
    #[inline]
    fn obstacle_to_write(&mut self, query: &Query, write: &Write, core: &Core, env: &Env) -> Option<Answer> {
        // An atomic write may have more deletes than a full group can have under way.
        let needs_room =
            write.find_put(|_| true).is_some() || query.ask.value_bytes() > PENDING_BYTES_WHEN_FULL;
        let is_log_full = env.storage.log.room.is_low();
        if query.write_id().is_none_or(|id| id.stamp.0 > env.clock.read(env.now).0 + STAMP_LEAD) {
            Some(Answer::failed(FailureKind::Busy, "the write's stamp is ahead of the cluster's clock"))
        } else if membership::has_too_few_voters_to_write(core, env) {
            Some(Answer::failed(
                FailureKind::Busy,
                "the key's group is on one disk until a second machine has copied it",
            ))
        } else if !self.majority_can_log || ((needs_room || is_log_full) && !self.majority_has_room) {
            Some(Answer::failed(FailureKind::DiskFull, "the disks of the key's group are full"))
        } else if needs_room && !self.all_have_memory {
            Some(Answer::failed(FailureKind::DiskFull, MEMORY_FULL))
        } else if !self.majority_can_store && !may_free_room(write, &core.state.nodes) {
            Some(Answer::failed(
                FailureKind::DiskFull,
                "the disks of the key's group are too full for anything but the delete of a large range",
            ))
        } else if core.has_stalled() {
            Some(Answer::failed(FailureKind::Unavailable, STALLED))
        } else if is_log_full || (needs_room && env.health.disk_full) {
            Some(Answer::failed(FailureKind::Busy, "the leader's disk is full, and it is handing over"))
        } else if may_be_lost_with_leaf(write, core, env) {
            Some(Answer::failed(
                FailureKind::Busy,
                "the key's leaf is damaged, and no replica is known to have a sound copy",
            ))
        } else if !self.can_remember(query, write, core, env) {
            Some(Answer::failed(
                FailureKind::Overloaded,
                Reason::NoRoomForSessions.saying(words::NO_ROOM_FOR_SESSIONS),
            ))
        } else if !Checkpoints::is_backlog(env) {
            None
        } else if core.mates.majority_is_well(core, env) {
            Some(Answer::failed(
                FailureKind::Busy,
                "the leader's disk has fallen behind, and it is handing over",
            ))
        } else if !Checkpoints::is_lasting_backlog(env) {
            Some(Answer::failed(FailureKind::Busy, "the leader's disk is writing a burst"))
        } else {
            None
        }
    }

    /// Whether there is room for the write's id, in its depot's allowance or else in its party's share of the reserve.
    #[inline]
    fn can_remember(&mut self, query: &Query, write: &Write, core: &Core, env: &Context) -> bool {
        let (sessions, attempt) = (&core.state.ledger.sessions, logged::attempt_of(query));
        sessions.has_room_for(&attempt, write, self.session_bytes_elsewhere, &env.limits)
            || query.asker.sender(env.me).is_some_and(|sender| {
                self.session_reserve.admits(sender, &attempt, write, sessions, &env.limits)
            })
    }

    /// Whether the group can take nodes from another.
    pub fn is_open(&self, core: &Core, env: &Context) -> bool {
        !env.is_held(Chore::Moves)
            && env.roster.is_open(core.state.group())
            && membership::is_whole(core, env)
            && self.majority_has_room
            && self.all_have_memory
            && !core.has_stalled()
    }
}

/// Decides which appends a follower takes. One that it drops is sent again, like one that the network lost.
#[derive(Default)]
pub struct FollowerAdmission {
    /// The term of the last leader that seemed unable to commit without this follower, and when it first seemed so.
    needed_since: (Term, Time),
    /// How many checkpoints the machine had begun when this follower began to drop every append for a backlog.
    dropping_since: Option<u64>,
}

impl FollowerAdmission {
    /// A follower whose disk has fallen far behind would only fill its memory, and one whose disk is full would use up
    /// the room that it keeps for elections. But a new leader serves nothing, not even reads, until its first entry is
    /// committed. So the follower takes what that needs, unless the other members can commit it without this one.
    pub fn takes(&mut self, append: &RaftMessage, core: &Core, env: &mut Env) -> bool {
        // A mere burst is no reason to drop anything: one group's bursts could come just before each of another's
        // appends, and starve it. But a burst waits in memory, so there must be some to spare.
        let bytes = append.command_bytes();
        let is_behind = Checkpoints::is_lasting_backlog(env)
            || (Checkpoints::is_backlog(env) && env.storage.cache.is_exhausted());
        // This holds for a new leader too. Only the group's own entries count, and they need nothing but the disk to go.
        if bytes > 0 && core.consensus.unsynced_bytes() > UNSYNCED_BYTES_A_GROUP {
            return false;
        }
        if bytes > 0 && is_outrun(env) && core.mates.majority_can_commit(core, env) {
            return false;
        }
        let is_needed =
            core.consensus.last_committed().term < append.term && !core.mates.majority_can_commit(core, env);
        if !is_needed {
            // If a whole checkpoint has not ended the backlog, other groups keep renewing it. A group that cannot commit
            // without this follower then gets a turn too.
            let checkpoints = env.counters.checkpoints;
            let has_waited = self.dropping_since.is_some_and(|since| checkpoints >= since + 2);
            let drops = is_behind && (!has_waited || core.mates.majority_can_commit(core, env));
            self.dropping_since = drops.then(|| self.dropping_since.unwrap_or(checkpoints));
            return !drops && env.storage.log.room.claim(bytes, Purpose::Writes);
        }
        if self.needed_since.0 != append.term {
            self.needed_since = (append.term, env.now);
        }
        let may_be_mistaken = env.now - self.needed_since.1 < NEED_SETTLES;
        !(is_behind && bytes > env.limits.entry_bytes && may_be_mistaken)
            && env.storage.log.room.claim(bytes, Purpose::Election)
    }
}

/// Whether the leaves and segments that wait to be written again are filling this machine's memory, while no leader waits for it
/// because its disk is slow or full. What it misses meanwhile is copied later, and arrives tidy.
fn is_outrun(env: &Env) -> bool {
    let pages = &env.storage.pages;
    env.now < pages.layouts_lag_until.max(pages.tidying_lags_until)
        && env.storage.cache.is_squeezed()
        && (env.health.is_disk_slow() || env.health.disk_full)
}

/// Whether a follower should first apply what it has. A checkpoint writes unapplied entries to both copies of the index, where
/// they stay until a merge has room, so on a small disk one burst could take all the reserves.
pub fn has_too_much_unapplied(append: &RaftMessage, core: &Core, env: &Env) -> bool {
    let most = env.health.space.map(|space| space.headroom as usize / FREE_PER_UNAPPLIED);
    let Some(most) = most.filter(|&most| most < AMPLE_UNAPPLIED_BYTES) else { return false };
    // What is here is applied only once it is committed, which must not wait for this append.
    append.command_bytes() > 0
        && core.consensus.last().term == append.term
        && core.mates.majority_can_commit(core, env)
        && core.consensus.unapplied_bytes() > most.max(env.limits.frame_bytes)
}

/// Whether a follower has room to checkpoint what the append holds. Once its disk is down to its reserves, it keeps them
/// for the checkpoints that free room, and takes records only if its group needs it to.
pub fn store_takes(append: &RaftMessage, core: &Core, env: &Env) -> bool {
    if env.storage.log.room.store_bytes().is_none() {
        return true;
    }
    let commands = append.entries.iter().flat_map(|entry| match &entry.payload {
        Payload::Commands(encoded) => ops::commands(encoded),
        Payload::Membership(_) => ops::commands(&[]),
    });
    let (mut has_records, mut has_tombstones) = (false, false);
    for command in commands {
        match command.growth() {
            Growth::Records => has_records = true,
            Growth::Tombstones => has_tombstones = true,
            Growth::Slight => {}
        }
    }
    // Their leader took these before it knew that the disks were full. No delete can be committed until they are.
    let is_awaited =
        append.committed.index <= append.position.index && !core.mates.majority_has_room(core, env);
    let is_wanted = !has_records || !core.mates.majority_can_commit(core, env);
    !(has_records || has_tombstones)
        || is_awaited
        || (is_wanted && env.storage.log.room.store_takes(append.command_bytes()))
}

/// Whether this is a range delete that may remove a whole leaf, here or in another group. One that only cuts leaves takes room for
/// their parts, and frees none until those are written again.
fn may_free_room(write: &Write, nodes: &Nodes) -> bool {
    let Write::Clear { from, to } = write else { return false };
    let range = Fences::new(from, to.as_deref());
    let is_inside = |extent: Fences| extent.low < range.low && range.high <= extent.high;
    let is_freed = |node: &Node| {
        let (keys, has_records) = (node.fences(), node.leaf().is_some_and(|leaf| leaf.size().bytes > 0));
        has_records && range.low <= keys.low && keys.high <= range.high
    };
    // It leaves at most three leaves in the place of those that it overlaps.
    let mut leaves = nodes.overlapping(Level::LEAF, &range);
    !nodes.extent(Level::LEAF, Point::At(from)).is_some_and(is_inside)
        || leaves.by_ref().take(3).any(is_freed)
        || leaves.next().is_some()
}

/// Whether the leaf of some key that the write puts may be beyond repair. A put needs no page, so the leaf would take it. But the record could
/// not be read back until an operator had given up the damaged page.
#[inline]
fn may_be_lost_with_leaf(write: &Write, core: &Core, env: &Env) -> bool {
    let is_unreadable = |key: &[u8]| {
        let leaf = core.state.nodes.covering(Level::LEAF, Point::At(key));
        leaf.is_some_and(|leaf| leaf.is_unreadable(&env.storage.pages))
    };
    !env.storage.pages.damaged().is_empty()
        && write.find_put(is_unreadable).is_some()
        && !core.mates.has_sound_copy(core, env)
}
