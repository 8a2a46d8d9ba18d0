//! Handing a checkpoint the nodes that have changed since they were last saved.

use rightlink_tree::Level;

use super::{NodeKey, Nodes};
use crate::Index;
use crate::state::Node;
use crate::state::leaves::redo::RedoLog;

impl Nodes {
    /// Visits each node that changed since it was last visited, with `None` for one that was removed.
    pub fn take_unsaved(&mut self, mut visit: impl FnMut(&NodeKey, Option<&mut Node>)) {
        while let Some((key, _)) = self.index.unsaved.pop_front() {
            self.visit_if_unsaved(&key, &mut visit);
        }
    }

    /// The same, for at most `most` of those that the last `entries` log entries have left alone.
    pub fn take_quiet(
        &mut self,
        entries: u64,
        most: usize,
        is_wanted: impl Fn(&Node) -> bool,
        mut visit: impl FnMut(&NodeKey, Option<&mut Node>),
    ) {
        let Some(horizon) = self.index.edited_at.0.checked_sub(entries).map(Index) else { return };
        for _ in 0..most {
            if self.index.unsaved.front().is_none_or(|(_, since)| *since > horizon) {
                break;
            }
            let (key, _) = self.index.unsaved.pop_front().expect("just seen");
            if self.get(&key).is_none_or(|node| node.changed_at <= horizon && is_wanted(node)) {
                self.visit_if_unsaved(&key, &mut visit);
            } else {
                self.index.note_unsaved(key);
            }
        }
    }

    /// A node that was replaced is in the queue twice.
    fn visit_if_unsaved(&mut self, key: &NodeKey, visit: impl FnOnce(&NodeKey, Option<&mut Node>)) {
        match self.levels[key.0.index()].slots.get_mut(&key.1) {
            Some(slot) if !slot.node.is_unsaved => {}
            Some(slot) => self.index.save(slot, |node| visit(key, Some(node))),
            None => visit(key, None),
        }
    }

    /// Visits at most so many of the deferred leaves that the redo log's pass has yet to save.
    pub fn take_deferred(&mut self, most: usize, mut visit: impl FnMut(&NodeKey, Option<&mut Node>)) {
        for _ in 0..most {
            let Some(low) = self.index.redo.next_due().cloned() else { return };
            let slot = self.levels[0].slots.get_mut(&low).expect("a leaf that is removed is released");
            self.index.save(slot, |node| visit(&(Level::LEAF, low), Some(node)));
        }
    }

    pub fn redo(&self) -> &RedoLog {
        &self.index.redo
    }

    pub fn redo_mut(&mut self) -> &mut RedoLog {
        &mut self.index.redo
    }

    /// Returns the memory that saving the deferred leaves would free.
    pub fn deferred_bytes(&self) -> usize {
        self.index.deferred_bytes
    }

    pub fn unsaved_count(&self) -> usize {
        self.index.unsaved.len()
    }
}
