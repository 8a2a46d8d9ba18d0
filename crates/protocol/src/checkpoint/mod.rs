//! Checkpoints: when to take one, and the rows that it consists of.
//!
//! Saving all that has changed at one moment would stop the machine for milliseconds, and then swamp its disk.
//! So a checkpoint is gathered all the time: a node that has gone quiet has its page written and its row put
//! aside. If it changes after all, a later row takes the place of that one. When the checkpoint is due, only
//! the edges are left.

mod redo;
pub mod restart;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Revision};
use rightlink_wire::Stamp;
use serde::{Deserialize, Serialize};

use crate::audit::{AuditEntry, EntryId};
use crate::base::clock::Uptime;
use crate::base::codec;
use crate::base::identity::incarnation::IncarnationMap;
use crate::base::identity::receipt::HeldReceipts;
use crate::base::raft::{Position, Saved};
use crate::env::{Env, Network, Storage};
use crate::persist::identity::Token;
use crate::persist::wal::Witnessed;
use crate::persist::{Lineage, Pages};
use crate::roster::Roster;
use crate::state::{
    Body, Cause, GroupMeta, GroupState, Leaf, LeafRow, Node, NodeKey, Nodes, Phase, RedoBatches, Staging,
    everything,
};
use crate::storage::{DiskRequest, StoreWrite};
use crate::{Moment, Start, Time};

/// Bounds the pause that taking a checkpoint causes. With more nodes left, it is put off for a few polls.
const LAST_NODES: usize = 2048;
/// In each of those polls a group may keep so many fewer unsaved.
const NODES_A_DEFERRAL: usize = 256;
/// A group with this many waiting to be saved is in as much of a hurry as if the checkpoint were due.
const CROWDED: f32 = 2048.0;
/// Those beyond this many are gathered whether or not they are quiet, and as many at once. One entry of a bulk load can make
/// thousands of tiny leaves.
const MOST_UNSAVED: usize = 4096;
/// A checkpoint is due with so many rows, or with fewer if [memory is short](Checkpoints::most_rows).
const ROWS: usize = 32_768;
/// With the log or the rows of so many checkpoints waiting for the store, a machine takes on no more.
const BACKLOG_CHECKPOINTS: usize = 4;
/// A machine with no memory to spare takes only so much for each checkpoint. It may stay so at rest, and must not stop the index.
const LOG_BYTES_WHEN_EXHAUSTED: usize = 256 << 10;
/// Checkpoints come so many times as often while the entries of the parcel index wait for them.
const HASTE_FOR_INDEX: u32 = 50;
/// Saving a row is taken to cost as much time and memory as this many bytes of records.
const ROW_WEIGHT_BYTES: usize = 1024;
/// For each group and poll, so that no request waits long behind them. Between these bounds it is a 32nd of those that wait,
/// or sealing would leave the checkpoint thousands to remove at once.
const QUIET_NODES_A_POLL: (usize, usize) = (16, 1024);
/// Just after a checkpoint there is no hurry, and a node must have been quiet this many times as long.
const LEISURE: f32 = 48.0;
/// Once a checkpoint is this near, interior nodes are gathered too. They are large, and seldom stay quiet.
const NEARLY_DUE: f32 = 0.9;
/// A log that is this far behind is only filling the memory.
const MAX_UNSYNCED_BYTES: usize = 32 << 20;
/// However short of memory a machine is, it lets the log get this far ahead of the store.
const LEAST_BACKLOG_BYTES: usize = 32 << 20;
/// Even an idle machine saves the cluster's clock. If a power cut set it back by more than a minute, the
/// stamps that clients hold would be refused as lying in the future.
const IDLE_INTERVAL: Duration = Duration::from_secs(20);
/// In a large cluster the roster is long, and a repair changes it many times in a second. So it is saved once a
/// second, or if that is less often, once in so much time for each machine that it lists.
const ROSTER_INTERVAL: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(10));

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a row lives only until it is encoded")]
pub enum Row<'a> {
    Machine {
        lineage: Lineage,
        clock: Stamp,
    },
    Roster(Cow<'a, Roster>),
    Group {
        group: GroupId,
        saved: Saved,
        forgetful: bool,
        token: Option<Token>,
        incarnations: IncarnationMap,
        ledger: Cow<'a, GroupMeta>,
        kept_at: Option<Position>,
    },
    Node {
        group: GroupId,
        node: Node<LeafRow>,
    },
    /// This is no field of `Group`, because rows of format 6 must still be read.
    Witnessed {
        group: GroupId,
        witnessed: Witnessed,
    },
    Receipts(HeldReceipts),
    Copy {
        group: GroupId,
        phase: Cow<'a, Phase>,
    },
    Staged {
        group: GroupId,
        key: NodeKey,
        entry: Staging<LeafRow>,
    },
    Audit(Cow<'a, AuditEntry>),
    /// When the cluster's clock showed this reading. It needs format 9.
    Uptime(Stamp, Uptime),
    /// A group's notes of removals can outgrow a full disk's reserve, so only those that change are written. It needs format 9.
    Removal {
        group: GroupId,
        cause: Cause,
        keys: Fences,
        revision: Revision,
    },
    /// See [`LogRecord::TrailLost`](crate::persist::LogRecord::TrailLost).
    TrailLost(bool),
    /// A part of a group's [redo log](crate::state::leaves::redo), which is never empty. It needs format 11.
    Redo {
        group: GroupId,
        batches: Cow<'a, RedoBatches>,
    },
    /// See [`Identity::lost_tables`](crate::env::Identity::lost_tables). It needs format 11.
    LostTables(Cow<'a, [crate::roster::Table]>),
}

/// The changes of one checkpoint, as they are gathered.
#[derive(Default)]
pub struct Checkpoint {
    rows: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl Checkpoint {
    pub fn put(&mut self, row: &Row<'_>) {
        let key = match row {
            Row::Machine { .. } => b"m".to_vec(),
            Row::Uptime(..) => b"u".to_vec(),
            Row::Roster(_) => b"r".to_vec(),
            Row::Group { group, .. } => group_key(*group),
            Row::Node { group, node } => node_key(*group, &node.key()),
            Row::Witnessed { group, .. } => witnessed_key(*group),
            Row::Removal { group, cause, keys, .. } => removal_key(*group, *cause, &keys.low),
            Row::Redo { group, batches } => redo::row_key(*group, batches[0].0),
            Row::Audit(entry) => audit_key(entry.id),
            Row::TrailLost(_) => b"l".to_vec(),
            Row::LostTables(_) => b"lost-tables".to_vec(),
            Row::Receipts(_) => b"c".to_vec(),
            Row::Copy { group, .. } => copy_key(*group),
            Row::Staged { group, key, .. } => staged_key(*group, key),
        };
        self.rows.insert(key, Some(codec::encode(row)));
    }

    /// Adds the nodes that changed, and returns the leaves that would gain from being written again.
    pub fn put_nodes(&mut self, nodes: &mut Nodes, storage: &mut Storage) -> Vec<NodeKey> {
        let (group, mut untidy) = (nodes.group(), Vec::new());
        nodes.take_unsaved(|key, node| self.put_node(group, key, node, &mut untidy, storage));
        self.put_redo(nodes);
        untidy
    }

    /// Adds the notes of removals that changed.
    pub fn put_removals(&mut self, state: &mut GroupState) {
        let group = state.group();
        state.ledger.ext.removals.take_unsaved(|cause, low, note| match note.cloned() {
            Some((high, revision)) => {
                self.put(&Row::Removal { group, cause, keys: Fences { low: low.clone(), high }, revision })
            }
            None => self.remove(removal_key(group, cause, low)),
        });
    }

    fn put_node(
        &mut self,
        group: GroupId,
        key: &NodeKey,
        node: Option<&mut Node>,
        untidy: &mut Vec<NodeKey>,
        storage: &mut Storage,
    ) {
        let Some(node) = node else { return self.remove(node_key(group, key)) };
        self.put(&Row::Node { group, node: save(node, &mut storage.pages) });
        if let Body::Leaf(leaf) = &mut node.body {
            if let Some(memory) = leaf.offer_to_cache() {
                storage.cache.admit(group, key.1.clone(), memory);
            }
            untidy.extend(leaf.is_untidy().then(|| key.clone()));
        }
    }

    /// Adds what has changed in a replica's copy, and returns the weight in bytes of the entries that are new.
    fn put_staged(&mut self, state: &mut GroupState, pages: &mut Pages) -> usize {
        let (group, mut bytes) = (state.group(), 0);
        let phase = state.staged.take_unsaved(|key, entry| {
            let entry = match entry {
                None => return self.remove(staged_key(group, &key)),
                Some(Staging::Gap(end)) => Staging::Gap(end.clone()),
                Some(Staging::Node(node)) => {
                    // An amended segment shares its first page with the old one.
                    let is_fetched = !node.leaf().is_some_and(Leaf::shares_a_page);
                    bytes += ROW_WEIGHT_BYTES + if is_fetched { node.bytes() } else { 0 };
                    Staging::Node(Box::new(save(node, pages)))
                }
            };
            self.put(&Row::Staged { group, key, entry });
        });
        match phase {
            Some(Phase::Unused) => self.remove(copy_key(group)),
            Some(phase) => self.put(&Row::Copy { group, phase: Cow::Borrowed(phase) }),
            None => {}
        }
        bytes
    }

    fn remove(&mut self, key: Vec<u8>) {
        self.rows.insert(key, None);
    }
}

/// Returns the node as its row has it, and puts any records that are only in memory into a page.
fn save(node: &mut Node, pages: &mut Pages) -> Node<LeafRow> {
    let body = match &node.body {
        Body::Interior(children) => Body::Interior(children.clone()),
        Body::Leaf(_) => Body::Leaf(node.save_leaf(pages)),
    };
    let Node { duties, leaving, changed_at, .. } = *node;
    let mut ext = node.ext.clone();
    ext.past = node.ext.past.save(changed_at, pages);
    Node {
        header: node.header.clone(),
        duties,
        leaving,
        is_unsaved: false,
        is_deferred: false,
        changed_at,
        undated: node.undated.clone(),
        body,
        ext,
    }
}

/// Every row of a copy has a key that begins with this one.
fn copy_key(group: GroupId) -> Vec<u8> {
    [&b"s"[..], &group.0.to_be_bytes()].concat()
}

fn staged_key(group: GroupId, (level, low): &NodeKey) -> Vec<u8> {
    [&b"s"[..], &group.0.to_be_bytes(), &[level.0], low].concat()
}

fn group_key(group: GroupId) -> Vec<u8> {
    [&b"g"[..], &group.0.to_be_bytes()].concat()
}

fn audit_key(id: EntryId) -> Vec<u8> {
    [&b"a"[..], &id.tick.to_be_bytes(), &id.origin.0.to_be_bytes()].concat()
}

fn removal_key(group: GroupId, cause: Cause, low: &[u8]) -> Vec<u8> {
    [&b"x"[..], &group.0.to_be_bytes(), &[cause as u8], low].concat()
}

fn witnessed_key(group: GroupId) -> Vec<u8> {
    [&b"w"[..], &group.0.to_be_bytes()].concat()
}

fn node_key(group: GroupId, (level, low): &NodeKey) -> Vec<u8> {
    [&b"n"[..], &group.0.to_be_bytes(), &[level.0], low].concat()
}

/// Takes one checkpoint at a time.
pub struct Checkpoints {
    lineage: Lineage,
    saved_edition: u64,
    last_at: Time,
    writing: bool,
    /// How much of its allowance the next checkpoint uses. It varies, or a group's replicas would all be slow at once.
    share: f32,
    pending: Checkpoint,
    /// How many nodes each group may keep unsaved. It falls from [`MOST_UNSAVED`] while a checkpoint is put off.
    most_unsaved: usize,
    /// How much of what copies have fetched a crash would lose, because its rows are pending.
    staged_bytes: usize,
    /// What is left of the replicas that were dropped.
    dropped: BTreeMap<GroupId, GroupState>,
}

impl Checkpoints {
    pub fn new(now: Time, lineage: Lineage, dropped: BTreeMap<GroupId, GroupState>) -> Checkpoints {
        Checkpoints {
            lineage,
            saved_edition: 0,
            last_at: now,
            writing: false,
            share: 1.0,
            pending: Checkpoint::default(),
            most_unsaved: MOST_UNSAVED,
            staged_bytes: 0,
            dropped,
        }
    }

    pub fn has_run_as(&self, start: Start) -> bool {
        self.lineage.contains(start)
    }

    /// Begins to remove every row of a replica.
    pub fn remove_group(&mut self, mut state: GroupState, env: &mut Env) {
        let group = state.group();
        self.pending.remove(group_key(group));
        self.pending.remove(witnessed_key(group));
        state.ledger.replace(GroupMeta::default());
        self.pending.put_removals(&mut state);
        state.nodes.redo_mut().discard();
        self.pending.put_redo(&mut state.nodes);
        state.staged.begin_dropping();
        self.dropped.insert(group, state);
        self.remove_nodes(group, env.limits.nodes_a_step, env);
    }

    /// Removes at most so many nodes of the dropped replica of `group`, if there is one.
    pub fn remove_nodes(&mut self, group: GroupId, most: usize, env: &mut Env) {
        let Some(state) = self.dropped.get_mut(&group) else { return };
        state.staged.step(&mut state.nodes, most);
        self.pending.put_staged(state, &mut env.storage.pages);
        state.nodes.take_unsaved(|key, _| self.pending.remove(node_key(group, key)));
        if state.staged.is_clear() {
            self.dropped.remove(&group);
        } else {
            env.moments |= Moment::PartlyDropped;
        }
    }

    pub fn is_dropping(&self) -> bool {
        !self.dropped.is_empty()
    }

    /// Takes the next step in removing the replicas that were dropped.
    pub fn gather_dropped(&mut self, env: &mut Env) {
        if let Some(&group) = self.dropped.keys().next().filter(|_| !self.is_full(&env.storage)) {
            self.remove_nodes(group, env.limits.nodes_a_step, env);
            env.net.wake_at(env.now);
        }
    }

    /// Says whether the next checkpoint has so many rows that work which can wait should add none.
    pub fn is_full(&self, storage: &Storage) -> bool {
        self.pending.rows.len() >= Checkpoints::most_rows(storage)
    }

    /// Adds what has changed in a replica's copy to the next checkpoint. This must precede every checkpoint.
    pub fn gather_staged(&mut self, state: &mut GroupState, storage: &mut Storage) {
        self.staged_bytes += self.pending.put_staged(state, &mut storage.pages);
        if !state.is_whole() {
            self.pending.put_nodes(&mut state.nodes, storage);
        }
    }

    /// Says whether copies have fetched so much that their progress should be saved now. Behind a queue it gathers,
    /// since nothing more is fetched until every queued write has had its syncs.
    pub fn are_copies_due(&self, env: &Env) -> bool {
        self.staged_bytes >= env.limits.copy_batch_bytes && !env.storage.pages.has_queued_write()
    }

    /// Saves the copies of these groups without a checkpoint, which would also write every busy leaf of the machine.
    pub fn save_copies(
        &mut self,
        groups: impl Iterator<Item = GroupId>,
        storage: &mut Storage,
    ) -> DiskRequest {
        let mut rows = Vec::new();
        for group in groups {
            let keys = copy_key(group)..staged_key(group, &everything().end);
            let keys: Vec<_> = self.pending.rows.range(keys).map(|(key, _)| key.clone()).collect();
            rows.extend(keys.iter().filter_map(|key| self.pending.rows.remove_entry(key)));
        }
        self.staged_bytes = 0;
        storage.pages.submit(StoreWrite { rows, ..StoreWrite::default() })
    }

    /// Adds some nodes that have gone quiet to the next checkpoint, and returns those that are untidy.
    pub fn gather(&mut self, nodes: &mut Nodes, env: &mut Env) -> Vec<NodeKey> {
        let (group, progress, mut untidy) = (nodes.group(), self.progress(env), Vec::new());
        let hurry = progress.max(nodes.unsaved_count() as f32 / CROWDED).min(1.0);
        let entries = env.limits.quiet_entries as f32 * (1.0 + LEISURE * (1.0 - hurry));
        let is_nearly_due = progress >= NEARLY_DUE || self.most_unsaved < MOST_UNSAVED;
        let is_wanted = |node: &Node| node.leaf().is_some() || is_nearly_due;
        let most = (nodes.unsaved_count() / 32).clamp(QUIET_NODES_A_POLL.0, QUIET_NODES_A_POLL.1);
        let (entries, most) = match nodes.unsaved_count().saturating_sub(self.most_unsaved) {
            0 => (entries as u64, most),
            excess => (0, excess.clamp(most, MOST_UNSAVED)),
        };
        nodes.take_quiet(entries, most, is_wanted, |key, node| {
            env.moments |= Moment::SavedEarly;
            if let Some(Node { body: Body::Leaf(leaf), .. }) = node {
                leaf.tighten();
            }
            self.pending.put_node(group, key, node, &mut untidy, &mut env.storage);
        });
        untidy
    }

    /// How near the next checkpoint is, from 0 to 1, if anything has changed.
    fn progress(&self, env: &Env) -> f32 {
        let by_bytes = env.storage.log.bytes_since_checkpoint() as f32 / env.limits.checkpoint_bytes as f32;
        let by_backlog = env.storage.log.replay_bytes_since_checkpoint() as f32
            / (Checkpoints::backlog_limit(env) / BACKLOG_CHECKPOINTS) as f32;
        let by_log = by_bytes.max(by_backlog);
        let is_awaited = env.roster.parcel_index().is_on() && Checkpoints::is_awaited_by_index(env);
        let interval = env.limits.checkpoint_interval / if is_awaited { HASTE_FOR_INDEX } else { 1 };
        let by_time = (env.now - self.last_at).div_duration_f32(interval);
        by_log.max(by_time).max(self.pending.rows.len() as f32 / Checkpoints::most_rows(&env.storage) as f32)
            / self.share
    }

    /// Notes how far the log and the store are behind, with so many nodes changed and not yet gathered.
    pub fn note_backlog(&self, changed_nodes: usize, storage: &mut Storage) {
        storage.pages.gathered_rows = self.pending.rows.len() + changed_nodes;
        storage.cache.handle_unsynced(storage.log.unsynced_bytes());
    }

    /// `awaited` says that a replica can do nothing until the next checkpoint.
    pub fn is_due(&self, changed_nodes: usize, awaited: bool, env: &Env) -> bool {
        let was_deferred = self.most_unsaved < MOST_UNSAVED;
        let pressing = awaited
            || was_deferred
            || changed_nodes >= Checkpoints::most_rows(&env.storage) / 2
            || env.storage.log.room.wants_checkpoint();
        let anything = env.storage.log.bytes_since_checkpoint() > 0
            || changed_nodes + self.pending.rows.len() > 0
            || env.storage.pages.has_released();
        let roster_interval = ROSTER_INTERVAL.0.max(ROSTER_INTERVAL.1 * env.roster.machines.len() as u32);
        let new_roster = self.saved_edition != env.roster.edition
            && (self.saved_edition == 0 || env.now - self.last_at >= roster_interval);
        let is_time =
            if anything { self.progress(env) >= 1.0 } else { env.now - self.last_at >= IDLE_INTERVAL };
        !self.writing && (pressing || new_roster || is_time)
    }

    /// Says whether a checkpoint that is due should wait for the next poll, which then gathers more of the `changed_nodes`.
    pub fn defers(&mut self, changed_nodes: usize, env: &mut Network) -> bool {
        let defers = changed_nodes > LAST_NODES && self.most_unsaved > 0;
        if defers {
            self.most_unsaved -= NODES_A_DEFERRAL;
            env.wake_at(env.now);
        }
        defers
    }

    /// Returns how far the log may get ahead of the store. That much waits in memory, both now and after a restart,
    /// beside the entries and buffers through which it passes.
    fn backlog_limit(env: &Env) -> usize {
        env.limits.backlog_bytes.min(Checkpoints::backlog_room(&env.storage))
    }

    /// Returns how many rows make a checkpoint due. Tiny leaves take far more memory in rows than in the log.
    fn most_rows(storage: &Storage) -> usize {
        ROWS.min(Checkpoints::backlog_room(storage) / BACKLOG_CHECKPOINTS / ROW_WEIGHT_BYTES)
    }

    fn backlog_room(storage: &Storage) -> usize {
        let cache = &storage.cache;
        (cache.room() / 3).max(cache.buffer_of(LEAST_BACKLOG_BYTES))
    }

    /// A leader should give way before it has to refuse anything.
    pub fn is_falling_behind(env: &Env) -> bool {
        env.storage.log.replay_bytes_since_checkpoint() > Checkpoints::backlog_limit(env) / 2
            || Checkpoints::is_backlog(env)
    }

    /// Whether the store has fallen so far behind the log that no more should be taken on.
    pub fn is_backlog(env: &Env) -> bool {
        let limit = Checkpoints::backlog_limit(env);
        env.storage.log.replay_bytes() > limit
            || env.storage.pages.gathered_rows > BACKLOG_CHECKPOINTS * Checkpoints::most_rows(&env.storage)
            || env.storage.log.unsynced_bytes() > (limit / 2).min(MAX_UNSYNCED_BYTES)
            || env.storage.cache.is_overcommitted()
            // Pages wait for the store in memory, at the cache's expense for as long as it has any to spare.
            || (env.storage.cache.is_squeezed() && env.storage.pages.unstored_bytes() > limit)
    }

    /// Whether this machine has no memory to spare, and takes no more entries of the index until its next checkpoint.
    pub fn is_awaited_by_index(env: &Env) -> bool {
        env.storage.cache.is_exhausted() && env.storage.log.replay_bytes() > LOG_BYTES_WHEN_EXHAUSTED
    }

    /// Whether there is a backlog, and it is more than a burst that the disk is about to absorb.
    pub fn is_lasting_backlog(env: &Env) -> bool {
        Checkpoints::is_backlog(env) && (env.health.is_disk_slow() || env.storage.log.is_swamped(env.now))
    }

    /// `add_groups` adds each replica's changes.
    pub fn take(&mut self, env: &mut Env, add_groups: impl FnOnce(&mut Checkpoint, &mut Env)) -> DiskRequest {
        let mut checkpoint = std::mem::take(&mut self.pending);
        if let Some(held) = env.identity.witness.take_unsaved() {
            checkpoint.put(&Row::Receipts(held));
        }
        // The first checkpoint follows the start at once, and also covers the log that may have such entries.
        let format = env.directory_format();
        env.audit.confine_to(format);
        env.audit.take_unsaved(|id, entry| match entry {
            Some(entry) => checkpoint.put(&Row::Audit(Cow::Borrowed(entry))),
            None => checkpoint.remove(audit_key(id)),
        });
        if env.format() >= crate::Format::V10 {
            checkpoint.put(&Row::TrailLost(env.audit.has_lost_entries));
        }
        if format >= crate::Format::V11 && !env.identity.lost_tables.is_empty() {
            checkpoint.put(&Row::LostTables(Cow::Borrowed(&env.identity.lost_tables)));
        }
        checkpoint.put(&Row::Machine { lineage: self.lineage.clone(), clock: env.clock.read(env.now) });
        if let Some(uptime) = env.clock.uptime(env.now) {
            checkpoint.put(&Row::Uptime(env.clock.read(env.now), uptime));
        }
        if std::mem::replace(&mut self.saved_edition, env.roster.edition) != env.roster.edition {
            checkpoint.put(&Row::Roster(Cow::Borrowed(&env.roster)));
        }
        add_groups(&mut checkpoint, env);
        (self.writing, self.last_at, self.share) = (true, env.now, 1.0 - env.rng.f32() / 4.0);
        (self.staged_bytes, self.most_unsaved) = (0, MOST_UNSAVED);
        env.counters.checkpoints += 1;
        env.moments |= Moment::CheckpointTaken;
        let covers = Some(env.storage.log.cover());
        env.storage.pages.submit(StoreWrite {
            rows: checkpoint.rows.into_iter().collect(),
            covers,
            ..StoreWrite::default()
        })
    }

    pub fn handle_durable(&mut self) {
        self.writing = false;
    }
}
