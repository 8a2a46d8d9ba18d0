//! The sums over a group's nodes, and the sets of those that need attention. Every change of a node is tracked here.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use rightlink_tree::LeafLimits;

use super::{Excess, NodeKey};
use crate::Index;
use crate::roster::Settings;
use crate::state::leaves::level::Slot;
use crate::state::leaves::redo::RedoLog;
use crate::state::{Body, Leaf, Node, Size};

/// An interior node is sparse when it is down to this part of the fan-out, or to one child.
const SPARSE_DIVISOR: usize = 16;

/// No segment is sealed with more than half of this. So a larger one is crowded, even if a restart has forgotten its late records.
const GIANT_SEGMENT_BYTES: usize = 4 << 20;

pub(super) struct Indexes {
    leaf_limits: LeafLimits,
    pub fanout: usize,
    pub total: Size,
    /// The part of those records that is in leaves which begin in the parcel index's range.
    pub in_index_range: usize,
    pub segments: usize,
    /// The leaves in segments, beyond one in each.
    pub further_leaves: usize,
    pub metadata_bytes: usize,
    pub upper_bytes: usize,
    pub with_most_pages: usize,
    pub deferred_bytes: usize,
    pub overfull: BTreeSet<(Excess, NodeKey)>,
    pub sparse: BTreeSet<NodeKey>,
    pub crowded: BTreeSet<NodeKey>,
    pub with_duties: BTreeSet<NodeKey>,
    pub with_past: BTreeSet<NodeKey>,
    pub edited_at: Index,
    /// Changed or removed since they were last saved, each with `edited_at` as it was when it joined the queue.
    pub unsaved: VecDeque<(NodeKey, Index)>,
    pub redo: RedoLog,
}

/// What the indexes know of one node.
#[derive(Clone, Copy, Default)]
pub(super) struct Entry {
    size: Size,
    further_leaves: usize,
    metadata_bytes: usize,
    upper_bytes: usize,
    has_most_pages: bool,
    deferred_bytes: usize,
    pub needs: Needs,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Needs {
    pub overfull: Option<Excess>,
    sparse: bool,
    crowded: bool,
    has_duties: bool,
    has_past: bool,
}

impl Indexes {
    pub fn new(settings: &Settings) -> Indexes {
        Indexes {
            leaf_limits: settings.leaf_limits(),
            fanout: settings.fanout as usize,
            total: Size::default(),
            in_index_range: 0,
            segments: 0,
            further_leaves: 0,
            metadata_bytes: 0,
            upper_bytes: 0,
            with_most_pages: 0,
            deferred_bytes: 0,
            overfull: BTreeSet::new(),
            sparse: BTreeSet::new(),
            crowded: BTreeSet::new(),
            with_duties: BTreeSet::new(),
            with_past: BTreeSet::new(),
            edited_at: Index::default(),
            unsaved: VecDeque::new(),
            redo: RedoLog::default(),
        }
    }

    #[inline(always)]
    pub fn entry(&self, node: &Node) -> Entry {
        let has_past = node.ext.past.is_kept();
        if node.leaving {
            return Entry { needs: Needs { has_past, ..Needs::default() }, ..Entry::default() };
        }
        let size = node.leaf().map(Leaf::size).unwrap_or_default();
        let overfull = match &node.body {
            Body::Leaf(leaf) => self.excess(size).filter(|_| !node.is_segment() || leaf.is_sealed_in_vain()),
            // It needs no read, so it waits for no leaf.
            Body::Interior(children) => (children.len() > self.fanout).then_some(Reverse(u8::MAX)),
        };
        let sparse = match &node.body {
            Body::Leaf(_) => size.records == 0 && !node.ext.past.has_layers(),
            Body::Interior(_) => node.distinct_children() <= (self.fanout / SPARSE_DIVISOR).max(1),
        } && !node.fences().low.is_empty();
        let crowded = node.is_segment()
            && (size.bytes > GIANT_SEGMENT_BYTES || node.leaf().is_some_and(Leaf::is_crowded));
        let needs = Needs { overfull, sparse, crowded, has_duties: node.duties.any(), has_past };
        let further_leaves = node.further_leaves(size, self.leaf_limits);
        let upper_bytes = node.leaf().map_or(0, Leaf::upper_bytes);
        let has_most_pages = node.leaf().is_some_and(Leaf::has_most_pages);
        let deferred_bytes = node.leaf().filter(|_| node.is_deferred).map_or(0, Leaf::unsaved_bytes);
        Entry {
            size,
            further_leaves,
            metadata_bytes: node.metadata_bytes(),
            upper_bytes,
            has_most_pages,
            deferred_bytes,
            needs,
        }
    }

    #[inline(always)]
    fn excess(&self, Size { records, bytes }: Size) -> Option<Excess> {
        let limits = self.leaf_limits;
        let times = || (records / limits.records.max(1)).max(bytes / limits.bytes.max(1));
        limits.exceeded_by(records, bytes).then(|| Reverse(times().ilog2() as u8))
    }

    pub fn track<R>(&mut self, node: &mut Node, change: impl FnOnce(&mut Node) -> R) -> R {
        let before = self.entry(node);
        let result = change(node);
        self.update(node, before, self.entry(node));
        result
    }

    #[inline(always)]
    pub fn update(&mut self, node: &Node, before: Entry, after: Entry) {
        self.total.records = self.total.records + after.size.records - before.size.records;
        self.total.bytes = self.total.bytes + after.size.bytes - before.size.bytes;
        if rightlink_wire::is_index_key(&node.fences().low) {
            self.in_index_range = self.in_index_range + after.size.records - before.size.records;
        }
        self.further_leaves = self.further_leaves + after.further_leaves - before.further_leaves;
        self.metadata_bytes = self.metadata_bytes + after.metadata_bytes - before.metadata_bytes;
        self.upper_bytes = self.upper_bytes + after.upper_bytes - before.upper_bytes;
        self.with_most_pages =
            self.with_most_pages + usize::from(after.has_most_pages) - usize::from(before.has_most_pages);
        self.deferred_bytes = self.deferred_bytes + after.deferred_bytes - before.deferred_bytes;
        if before.needs != after.needs {
            self.reindex(node, before.needs, after.needs);
        }
    }

    fn reindex(&mut self, node: &Node, before: Needs, after: Needs) {
        if before.overfull != after.overfull {
            assert!(before.overfull.is_none_or(|excess| self.overfull.remove(&(excess, node.key()))));
            assert!(after.overfull.is_none_or(|excess| self.overfull.insert((excess, node.key()))));
        }
        let sets = [
            (&mut self.sparse, before.sparse, after.sparse),
            (&mut self.crowded, before.crowded, after.crowded),
            (&mut self.with_duties, before.has_duties, after.has_duties),
            (&mut self.with_past, before.has_past, after.has_past),
        ];
        for (set, was, is) in sets {
            match (was, is) {
                (false, true) => assert!(set.insert(node.key())),
                (true, false) => assert!(set.remove(&node.key())),
                _ => {}
            }
        }
    }

    pub fn save(&mut self, slot: &mut Slot, save: impl FnOnce(&mut Node)) {
        if slot.node.is_deferred {
            self.redo.release(&slot.node.fences().low);
        }
        // Saving a segment may show that it is crowded.
        self.track(&mut slot.node, |node| {
            (node.is_unsaved, node.is_deferred) = (false, false);
            save(node)
        });
    }

    pub fn mark_unsaved(&mut self, slot: &mut Slot) {
        if !std::mem::replace(&mut slot.node.is_unsaved, true) {
            self.note_unsaved(slot.node.key());
        }
    }

    pub fn note_unsaved(&mut self, key: NodeKey) {
        self.unsaved.push_back((key, self.edited_at));
    }
}
