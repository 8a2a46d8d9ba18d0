//! A redo log of the parcel index's entries, which spares a checkpoint the leaves that they land in.
//!
//! New entries land all over the index, so each checkpoint would otherwise write nearly one leaf for each. Instead such a leaf is
//! *deferred*: its row stays as it was, and the checkpoint has the entries, in a few rows of this log. A start stores them again in
//! each leaf whose row is older. Deferred leaves are saved in *passes*, and the end of a pass frees the rows from before it began.
//!
//! This is one replica's way of keeping its state. The entries are in the leaves in memory, so nothing else needs to know of it.

use std::collections::{BTreeMap, VecDeque};

use rightlink_tree::{Key, Level, Point, Record, Revision};

use super::leaf::Claims;
use crate::state::entries::Entries;
use crate::state::{Node, Nodes, Pins, change_leaf};
use crate::{Index, Time};

/// Entries, each with the log entry that stored them, oldest first.
pub type RedoBatches = Vec<(Index, Entries)>;

#[derive(Default)]
pub struct RedoLog {
    /// The deferred leaves that this pass has yet to save, and those for the next, by their low keys. Each has the pages that
    /// its row names, which must not be freed although the leaf may have given them up.
    due: BTreeMap<Key, Claims>,
    later: BTreeMap<Key, Claims>,
    /// The entries that are in no row yet, and their size.
    open: RedoBatches,
    open_bytes: usize,
    /// The first log entry and the size of each row, oldest first.
    rows: VecDeque<(Index, usize)>,
    bytes: usize,
    /// The rows that the next checkpoint must remove.
    obsolete: Vec<Index>,
    pass: Pass,
    /// Passes follow each other at once until nothing up to this log entry is left.
    flush_to: Index,
    /// No more leaves are deferred.
    pub is_closed: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Pass {
    pub began_at: Time,
    /// How many leaves it had to save.
    pub leaves: usize,
    /// The rows that its end frees, and their size.
    rows: usize,
    pub bytes: usize,
}

impl RedoLog {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// Returns the size of its entries.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn open_bytes(&self) -> usize {
        self.open_bytes
    }

    pub fn pass(&self) -> Pass {
        self.pass
    }

    /// Returns how many leaves this pass has yet to save.
    pub fn leaves_due(&self) -> usize {
        self.due.len()
    }

    /// Adds an entry that the log entry `at` has stored in a deferred leaf.
    pub fn push(&mut self, at: Index, entry: &[u8]) {
        if self.open.last().is_none_or(|(last, _)| *last != at) {
            self.open.push((at, Entries::default()));
        }
        self.open.last_mut().expect("there is one").1.push(entry);
        (self.open_bytes, self.bytes) = (self.open_bytes + entry.len(), self.bytes + entry.len());
    }

    pub(super) fn defer(&mut self, low: Key, pages: Claims) {
        self.later.insert(low, pages);
    }

    /// Notes that a deferred leaf has been saved or removed.
    pub(super) fn release(&mut self, low: &Key) {
        self.due.remove(low).or_else(|| self.later.remove(low));
    }

    pub(super) fn next_due(&self) -> Option<&Key> {
        self.due.keys().next()
    }

    /// Takes the entries that are in no row yet, as the next row. It must not be called within a log entry.
    pub fn take_row(&mut self) -> Option<RedoBatches> {
        self.rows.push_back((self.open.first()?.0, std::mem::take(&mut self.open_bytes)));
        Some(std::mem::take(&mut self.open))
    }

    /// Counts a row that a start has read.
    fn restore_row(&mut self, batches: &RedoBatches) {
        let bytes = batches.iter().flat_map(|(_, entries)| entries.iter()).map(<[u8]>::len).sum();
        self.rows.extend(batches.first().map(|&(first, _)| (first, bytes)));
        self.bytes += bytes;
    }

    /// Takes the first log entry of each row that is no longer needed.
    pub fn take_obsolete(&mut self) -> Vec<Index> {
        std::mem::take(&mut self.obsolete)
    }

    /// Ends a pass that has saved all its leaves, and begins the next. All entries must be in rows.
    pub fn next_pass(&mut self, now: Time) {
        assert!(
            self.due.is_empty() && self.open.is_empty(),
            "a pass would free entries that no leaf has saved"
        );
        let freed = if self.later.is_empty() { self.rows.len() } else { self.pass.rows };
        for (first, bytes) in self.rows.drain(..freed) {
            self.obsolete.push(first);
            self.bytes -= bytes;
        }
        self.due = std::mem::take(&mut self.later);
        self.pass = Pass { began_at: now, leaves: self.due.len(), rows: self.rows.len(), bytes: self.bytes };
    }

    /// Gives up all its rows, since the group's leaves are being dropped.
    pub fn discard(&mut self) {
        self.obsolete.extend(self.rows.drain(..).map(|(first, _)| first));
        (self.open, self.open_bytes, self.bytes, self.pass) = Default::default();
    }

    /// Notes that it is still empty, so that no pass is overdue when entries come.
    pub fn idle(&mut self, now: Time) {
        self.pass.began_at = now;
    }

    /// Has it free what the log entries up to `last` have stored as soon as it can.
    pub fn flush_to(&mut self, last: Index) {
        self.flush_to = self.flush_to.max(last);
    }

    pub fn is_flushing(&self) -> bool {
        let oldest =
            self.rows.front().map(|&(first, _)| first).or(self.open.first().map(|&(first, _)| first));
        oldest.is_some_and(|oldest| oldest <= self.flush_to)
    }
}

/// Adds an entry, which takes no revision.
pub fn put_entry(entry: &[u8], leaf: &mut Node) {
    change_leaf(Record::new(entry, Some(&[])), Revision::NONE, leaf, Pins::NONE);
}

/// Stores the entries of a row of the redo log again, as the machine starts, in each leaf that was saved before it took them.
pub fn replay(batches: &RedoBatches, nodes: &mut Nodes) {
    nodes.redo_mut().restore_row(batches);
    for (at, entry) in batches.iter().flat_map(|(at, entries)| entries.iter().map(|entry| (*at, entry))) {
        // A leaf that has needed one entry needs all the later ones.
        let is_behind = |leaf: &Node| leaf.changed_at < at || leaf.is_deferred;
        if let Some(leaf) = nodes.open(Level::LEAF, Point::At(entry)).filter(|leaf| is_behind(leaf.node())) {
            leaf.edit_deferring(at, |leaf| put_entry(entry, leaf));
        }
    }
}
