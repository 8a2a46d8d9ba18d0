//! Checkpoints: when to take one, and the rows that it consists of.

use std::borrow::Cow;
use std::time::Duration;

use rightlink_tree::GroupId;
use rightlink_wire::Stamp;
use serde::{Deserialize, Serialize};

use crate::consensus::Saved;
use crate::env::Env;
use crate::roster::Roster;
use crate::state::{Body, LeafRow, Ledger, Node, NodeKey, Nodes};
use crate::storage::{DiskRequest, StoreWrite};
use crate::{Moment, Start, Time, codec};

/// Bounds the pause that taking a checkpoint causes, when leaves are tiny or writes are scattered.
const CHANGED_NODES: usize = 4096;
/// Even an idle machine saves the cluster's clock. If a power cut set it back by more than a minute, the
/// stamps that clients hold would be refused as lying in the future.
const IDLE_INTERVAL: Duration = Duration::from_secs(20);
/// In a large cluster the roster is long, and a repair changes it many times in a second.
const ROSTER_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a row lives only until it is encoded")]
pub enum Row<'a> {
    Machine { lineage: Vec<Start>, clock: Stamp },
    Roster(Cow<'a, Roster>),
    Group { group: GroupId, saved: Saved, forgetful: bool, ledger: Cow<'a, Ledger> },
    Node { group: GroupId, node: Node<LeafRow> },
}

/// The changes of one checkpoint, as they are gathered.
#[derive(Default)]
pub struct Checkpoint {
    rows: Vec<(Vec<u8>, Option<Vec<u8>>)>,
}

impl Checkpoint {
    pub fn put(&mut self, row: &Row<'_>) {
        let key = match row {
            Row::Machine { .. } => b"m".to_vec(),
            Row::Roster(_) => b"r".to_vec(),
            Row::Group { group, .. } => group_key(*group),
            Row::Node { group, node } => node_key(*group, &node.key()),
        };
        self.rows.push((key, Some(codec::encode(row))));
    }

    /// Adds the nodes that changed, and returns the leaves that would gain from being written again.
    pub fn put_nodes(&mut self, nodes: &mut Nodes, env: &mut Env) -> Vec<NodeKey> {
        let (group, mut untidy) = (nodes.group(), Vec::new());
        nodes.take_unsaved(|key, node| {
            let Some(node) = node else { return self.rows.push((node_key(group, key), None)) };
            let body = match &mut node.body {
                Body::Interior(children) => Body::Interior(children.clone()),
                Body::Leaf(leaf) => {
                    let row = leaf.save(&mut env.pages);
                    if let Some(memory) = leaf.offer_to_cache() {
                        env.cache.admit(group, key.1.clone(), memory);
                    }
                    untidy.extend(leaf.is_untidy().then(|| key.clone()));
                    Body::Leaf(row)
                }
            };
            let Node { duties, leaving, changed_at, .. } = *node;
            let (header, undated) = (node.header.clone(), node.undated.clone());
            let node = Node { header, duties, leaving, changed_at, undated, body };
            self.put(&Row::Node { group, node });
        });
        untidy
    }

    /// Removes every row of a replica.
    pub fn remove_group(&mut self, mut nodes: Nodes) {
        let group = nodes.group();
        self.rows.push((group_key(group), None));
        self.rows.extend(nodes.iter().map(|node| (node_key(group, &node.key()), None)));
        nodes.take_unsaved(|key, _| self.rows.push((node_key(group, key), None)));
    }
}

fn group_key(group: GroupId) -> Vec<u8> {
    [&b"g"[..], &group.0.to_be_bytes()].concat()
}

fn node_key(group: GroupId, (level, low): &NodeKey) -> Vec<u8> {
    [&b"n"[..], &group.0.to_be_bytes(), &[level.0], low].concat()
}

/// Takes one checkpoint at a time.
pub struct Checkpoints {
    /// The latest starts that wrote to this disk, oldest first.
    lineage: Vec<Start>,
    saved_edition: u64,
    last_at: Time,
    writing: bool,
    /// The rows of dropped replicas, to be removed by the next checkpoint.
    pending: Checkpoint,
}

impl Checkpoints {
    pub fn new(now: Time, lineage: Vec<Start>) -> Checkpoints {
        Checkpoints {
            lineage,
            saved_edition: 0,
            last_at: now,
            writing: false,
            pending: Checkpoint::default(),
        }
    }

    pub fn has_run_as(&self, start: Start) -> bool {
        self.lineage.contains(&start)
    }

    pub fn remove_group(&mut self, nodes: Nodes) {
        self.pending.remove_group(nodes);
    }

    /// `awaited` says that a replica can do nothing until the next checkpoint.
    pub fn is_due(&self, changed_nodes: usize, awaited: bool, env: &Env) -> bool {
        let logged = env.log.bytes_since_checkpoint();
        let pressing = awaited
            || logged >= env.limits.checkpoint_bytes.min(env.limits.backlog_bytes / 4)
            || changed_nodes >= CHANGED_NODES;
        let anything = logged > 0 || changed_nodes > 0 || env.pages.has_released();
        let new_roster = self.saved_edition != env.roster.edition
            && (self.saved_edition == 0 || env.now - self.last_at >= ROSTER_INTERVAL);
        let interval = if anything { env.limits.checkpoint_interval } else { IDLE_INTERVAL };
        !self.writing && (pressing || new_roster || env.now - self.last_at >= interval)
    }

    /// A leader should give way before it has to refuse anything.
    pub fn is_falling_behind(env: &Env) -> bool {
        env.log.bytes_since_checkpoint() > env.limits.backlog_bytes / 2 || Checkpoints::is_backlog(env)
    }

    /// Whether the store has fallen so far behind the log that no more should be taken on.
    pub fn is_backlog(env: &Env) -> bool {
        let limit = env.limits.backlog_bytes;
        env.log.bytes_since_checkpoint() > limit || env.log.unsynced_bytes() > limit / 2
    }

    /// `add_groups` adds each replica's changes.
    pub fn take(&mut self, env: &mut Env, add_groups: impl FnOnce(&mut Checkpoint, &mut Env)) -> DiskRequest {
        let mut checkpoint = std::mem::take(&mut self.pending);
        checkpoint.put(&Row::Machine { lineage: self.lineage.clone(), clock: env.clock.read(env.now) });
        if std::mem::replace(&mut self.saved_edition, env.roster.edition) != env.roster.edition {
            checkpoint.put(&Row::Roster(Cow::Borrowed(&env.roster)));
        }
        add_groups(&mut checkpoint, env);
        (self.writing, self.last_at) = (true, env.now);
        env.counters.checkpoints += 1;
        env.moments |= Moment::CheckpointTaken;
        let covers = Some(env.log.cover());
        env.pages.submit(StoreWrite { rows: checkpoint.rows, covers, ..StoreWrite::default() })
    }

    pub fn handle_durable(&mut self) {
        self.writing = false;
    }
}
