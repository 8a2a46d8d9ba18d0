//! The pace at which the leaves that a [redo log](crate::state::leaves::redo) has deferred are saved, and that log's rows.

use std::borrow::Cow;

use rightlink_tree::GroupId;

use super::{Checkpoint, Checkpoints, QUIET_NODES_A_POLL, Row};
use crate::Index;
use crate::env::Env;
use crate::state::{NodeKey, Nodes};

/// A row is made of so many bytes of entries, or of fewer for a checkpoint.
const ROW_BYTES: usize = 64 << 10;
/// A pass takes at most as long as so many intervals between checkpoints.
const INTERVALS_A_PASS: u32 = 60;
/// The log holds the entries of two passes. If it has those of so many, the disk is behind, and no more leaves are deferred.
const MOST_PASSES: usize = 3;

impl Checkpoints {
    /// Adds some deferred leaves to the next checkpoint, and returns those that are untidy. So many of the machine's groups have
    /// redo logs, and are `sharers` of the memory and the time of a start.
    pub fn gather_deferred(&mut self, nodes: &mut Nodes, sharers: usize, env: &mut Env) -> Vec<NodeKey> {
        let (group, deferred_bytes, mut untidy) = (nodes.group(), nodes.deferred_bytes(), Vec::new());
        let (redo, pass_bytes) = (nodes.redo_mut(), env.limits.checkpoint_bytes.div_ceil(2 * sharers.max(1)));
        redo.is_closed = redo.bytes() > MOST_PASSES * pass_bytes
            || env.health.disk_full
            || env.storage.cache.is_squeezed();
        if redo.is_empty() {
            redo.idle(env.now);
            return untidy;
        }
        // A damaged page that only a deferred leaf's row names is mended by saving that leaf.
        let is_hurried = redo.is_closed
            || redo.is_flushing()
            || deferred_bytes * sharers > Checkpoints::backlog_limit(env)
            || !env.storage.pages.damaged().is_empty();
        let pass = redo.pass();
        let by_bytes = (redo.bytes() - pass.bytes.min(pass_bytes)) as f32 / pass_bytes as f32;
        let by_time =
            (env.now - pass.began_at).div_duration_f32(INTERVALS_A_PASS * env.limits.checkpoint_interval);
        let progress = if is_hurried { 1.0 } else { by_bytes.max(by_time).min(1.0) };
        let behind =
            redo.leaves_due().saturating_sub(((1.0 - progress) * pass.leaves as f32).ceil() as usize);
        if progress == 1.0 && behind == 0 {
            self.pending.put_redo(nodes);
            nodes.redo_mut().next_pass(env.now);
            self.pending.put_redo(nodes);
        } else if redo.open_bytes() >= ROW_BYTES {
            self.pending.put_redo(nodes);
        }
        if behind > 0
            && !self.is_full(&env.storage)
            && !env.storage.pages.is_store_busy()
            && env.storage.log.room.may_rewrite()
        {
            let most = (behind / 256).clamp(QUIET_NODES_A_POLL.0, QUIET_NODES_A_POLL.1);
            nodes.take_deferred(behind.min(most), |key, node| {
                self.pending.put_node(group, key, node, &mut untidy, &mut env.storage)
            });
            if behind > most {
                env.net.wake_at(env.now);
            }
        }
        untidy
    }
}

impl Checkpoint {
    /// Adds what has changed in a group's redo log.
    pub(super) fn put_redo(&mut self, nodes: &mut Nodes) {
        let (group, redo) = (nodes.group(), nodes.redo_mut());
        redo.take_obsolete().into_iter().for_each(|first| self.remove(row_key(group, first)));
        if let Some(batches) = redo.take_row() {
            self.put(&Row::Redo { group, batches: Cow::Borrowed(&batches) });
        }
    }
}

/// A group's rows are in the order of the `first` log entry of each.
pub(super) fn row_key(group: GroupId, first: Index) -> Vec<u8> {
    [&b"e"[..], &group.0.to_be_bytes(), &first.0.to_be_bytes()].concat()
}
