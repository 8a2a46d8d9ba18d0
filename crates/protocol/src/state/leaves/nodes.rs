//! The nodes that one group is home to: finding them, and changing them.

mod fetch;
mod indexes;
mod unsaved;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use rightlink_tree::{Fact, Fences, GroupId, Key, Level, Point, RangeSet};

use self::indexes::{Entry, Indexes};
use super::level::{LevelNodes, Slot};
use super::view::{View, Views};
use crate::base::coverage::Coverage;
use crate::roster::Settings;
use crate::state::{Body, Leaf, Node, Past, Size, Span};
use crate::storage::segment::PagePart;
use crate::{Index, Moment, Moments};

/// Bounds the work of one poll after a restart or a snapshot, when all of a group's runs are announced at once.
const NEWS_PER_POLL: usize = 256;

/// A node's level and low key. A low key never changes.
pub type NodeKey = (Level, Key);

/// How far a node is beyond its limit: the number of times that it has doubled since. The fullest come first.
pub type Excess = Reverse<u8>;

pub struct Nodes {
    group: GroupId,
    levels: Vec<LevelNodes>,
    /// For each level, the keys that this group serves: maximal runs of nodes that are not leaving.
    extents: Vec<RangeSet>,
    /// The checksum of the leaves that this group serves.
    coverage: Coverage,
    index: Indexes,
    views: Views,
    /// Runs that copies should hear of: of interior nodes, and of their children.
    news: Vec<Fact>,
    /// The low keys of the segments that the compactor has yet to hear of.
    to_lay_out: Vec<Key>,
    /// The part of a segment that was read last.
    opened: PagePart,
    moments: Moments,
    /// Whether this replica's disk is full. That decides how the parts of a leaf are stored, and never what they hold.
    pub is_disk_full: bool,
    /// Where this replica would have a leaf split, whose past has grown large.
    pub wanted_cut: Option<Key>,
    /// Whether its machine is short of memory, which does the same for a segment.
    pub is_memory_short: bool,
}

impl Nodes {
    pub fn new(group: GroupId, settings: &Settings) -> Nodes {
        Nodes {
            group,
            levels: Vec::new(),
            extents: Vec::new(),
            coverage: Coverage::default(),
            index: Indexes::new(settings),
            views: Views::default(),
            news: Vec::new(),
            to_lay_out: Vec::new(),
            opened: PagePart::whole(Arc::default()),
            moments: Moments::new(),
            is_disk_full: false,
            wanted_cut: None,
            is_memory_short: false,
        }
    }

    pub fn group(&self) -> GroupId {
        self.group
    }

    /// The most children that an interior node may have before it splits.
    pub fn fanout(&self) -> usize {
        self.index.fanout
    }

    /// The node whose fences cover `point`, even if it is leaving.
    pub fn covering(&self, level: Level, point: Point<'_>) -> Option<&Node> {
        self.nearest_left(level, point).filter(|node| node.fences().covers(point))
    }

    /// The node that has authority over `point`, if it is here.
    pub fn serving(&self, level: Level, point: Point<'_>) -> Option<&Node> {
        self.covering(level, point).filter(|node| !node.leaving)
    }

    /// The last node that begins at or before `point`.
    pub fn nearest_left(&self, level: Level, point: Point<'_>) -> Option<&Node> {
        self.levels.get(level.index())?.slots.floor(point).map(|(_, slot)| &slot.node)
    }

    pub fn get(&self, (level, low): &NodeKey) -> Option<&Node> {
        self.levels.get(level.index())?.slots.get(low).map(|slot| &slot.node)
    }

    pub fn overlapping<'a>(
        &'a self,
        level: Level,
        fences: &Fences,
    ) -> impl DoubleEndedIterator<Item = &'a Node> + use<'a> {
        let slots = self
            .levels
            .get(level.index())
            .map(|shelf| shelf.slots.overlapping(fences, |s| &s.node.fences().high));
        slots.into_iter().flatten().map(|(_, slot)| &slot.node)
    }

    /// Returns the nodes that overlap `span`, in order.
    pub fn within<'a>(&'a self, span: &Span) -> impl DoubleEndedIterator<Item = &'a Node> + use<'a> {
        let Span { start: (first, low), end: (last, high) } = span.clone();
        let levels = (first.0..self.levels.len() as u8).map(Level).filter(move |&level| level <= last);
        let parts = levels.map(move |level| {
            (level, Fences::new(if level == first { &low } else { &[] }, (level == last).then_some(&high)))
        });
        parts.filter(|(_, keys)| !keys.is_empty()).flat_map(|(level, keys)| self.overlapping(level, &keys))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Node> {
        self.levels.iter().flat_map(|shelf| shelf.slots.values()).map(|slot| &slot.node)
    }

    /// The nodes from `key` on, in the order of their levels and low keys.
    pub fn iter_from<'a>(&'a self, key: &NodeKey) -> impl Iterator<Item = &'a Node> + use<'a> {
        let (level, low) = key.clone();
        let same_level = self.overlapping(level, &Fences::new(&low, None));
        let above = self.levels.iter().skip(level.above().index()).flat_map(|shelf| shelf.slots.values());
        same_level.skip_while(move |node| node.fences().low < low).chain(above.map(|slot| &slot.node))
    }

    /// Opens a view of the nodes as they are now. The group must have applied its log exactly up to `as_of`.
    pub fn view(&mut self, as_of: Index) -> View {
        self.views.open(as_of)
    }

    /// The run of neighbouring nodes around `point` that this group serves.
    pub fn extent(&self, level: Level, point: Point<'_>) -> Option<Fences> {
        self.extents.get(level.index())?.covering(point)
    }

    pub fn serves(&self, level: Level, point: Point<'_>) -> bool {
        self.extents.get(level.index()).is_some_and(|extents| extents.covers(point))
    }

    pub fn extents(&self) -> impl Iterator<Item = (Level, Fences)> {
        (0..).map(Level).zip(&self.extents).flat_map(|(level, set)| set.iter().map(move |run| (level, run)))
    }

    /// The runs of leaves that this group serves, of those that overlap `keys`.
    pub fn leaf_extents<'a>(&'a self, keys: &Fences) -> impl Iterator<Item = Fences> + use<'a> {
        self.extents.get(Level::LEAF.index()).map(|extents| extents.overlapping(keys)).into_iter().flatten()
    }

    /// The checksum of the keys that this group serves.
    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    /// The extents of one level, clipped to `keys`.
    pub fn extents_within<'a>(&'a self, level: Level, keys: &'a Fences) -> impl Iterator<Item = Fences> + 'a {
        let extents = self.extents.get(level.index()).into_iter().flat_map(|set| set.overlapping(keys));
        extents.filter_map(|extent| extent.intersect(keys))
    }

    /// The same as [`Nodes::extents`], from the extent that covers or follows `low` on `level`.
    pub fn extents_from(&self, (level, low): NodeKey) -> impl Iterator<Item = (Level, Fences)> {
        (0..).map(Level).zip(&self.extents).skip(level.index()).flat_map(move |(of, set)| {
            let onward = if of == level { Fences::new(&low, None) } else { Fences::all() };
            set.overlapping(&onward).map(move |run| (of, run))
        })
    }

    /// Returns how many nodes each level has. The leaves of a segment are estimated from its size.
    pub fn count_by_level(&self) -> Vec<u64> {
        let mut counts: Vec<_> = self.levels.iter().map(|shelf| shelf.slots.len() as u64).collect();
        counts.iter_mut().take(1).for_each(|leaves| *leaves += self.index.further_leaves as u64);
        counts
    }

    /// Returns how many nodes the lowest level has, with each segment counted once.
    pub fn leaf_count(&self) -> usize {
        self.levels.first().map_or(0, |leaves| leaves.slots.len())
    }

    /// Returns how many leaves are in no segment.
    pub fn unsealed_count(&self) -> usize {
        self.leaf_count() - self.index.segments
    }

    /// The size of all the leaves that are not leaving.
    pub fn total(&self) -> Size {
        self.index.total
    }

    /// How many of those records are in leaves that begin in the parcel index's range.
    pub fn records_in_index_range(&self) -> usize {
        self.index.in_index_range
    }

    /// The sum of [`Node::metadata_bytes`] over the nodes that are not leaving.
    pub fn metadata_bytes(&self) -> usize {
        self.index.metadata_bytes
    }

    /// The sum of [`Leaf::upper_bytes`] over the same.
    pub fn upper_bytes(&self) -> usize {
        self.index.upper_bytes
    }

    /// Whether any of the same [has the most pages](Leaf::has_most_pages). Usually none has.
    pub fn has_any_most_pages(&self) -> bool {
        self.index.with_most_pages > 0
    }

    /// The nodes that seem too large. The size of a leaf on disk is only an estimate.
    pub fn overfull(&self) -> &BTreeSet<(Excess, NodeKey)> {
        &self.index.overfull
    }

    pub fn is_overfull(&self, key: &NodeKey) -> bool {
        self.get(key).is_some_and(|node| self.index.entry(node).needs.overfull.is_some())
    }

    /// The nodes that seem to hold next to nothing, and that have a left neighbour somewhere.
    pub fn sparse(&self) -> &BTreeSet<NodeKey> {
        &self.index.sparse
    }

    /// The segments that have too many late records.
    pub fn crowded(&self) -> &BTreeSet<NodeKey> {
        &self.index.crowded
    }

    pub fn with_duties(&self) -> &BTreeSet<NodeKey> {
        &self.index.with_duties
    }

    /// The leaves that keep something for a snapshot, even if they are leaving.
    pub fn with_past(&self) -> &BTreeSet<NodeKey> {
        &self.index.with_past
    }

    /// Changes what this replica keeps of a leaf's past.
    pub fn set_past(&mut self, (_, low): &NodeKey, past: Past) {
        if let Some(slot) = covering_slot(&mut self.levels, Level::LEAF, Point::At(low)) {
            self.index.mark_unsaved(slot);
            self.index.track(&mut slot.node, |node| node.ext.past = past);
        }
    }

    pub fn insert(&mut self, mut node: Node) {
        let ((level, low), is_segment) = (node.key(), node.is_segment());
        if let Body::Leaf(leaf) = &mut node.body {
            leaf.set_segment(is_segment);
        }
        self.index.segments += usize::from(is_segment);
        self.to_lay_out.extend(node.awaits_layout().then(|| low.clone()));
        (node.is_unsaved, node.is_deferred) = (true, false);
        while self.levels.len() <= level.index() {
            self.levels.push(LevelNodes::default());
            self.extents.push(RangeSet::default());
        }
        assert!(
            self.overlapping(level, node.fences()).next().is_none(),
            "two nodes cover {:?}",
            node.fences()
        );
        if !node.leaving {
            self.extents[level.index()].insert(node.fences());
        }
        if level == Level::LEAF && !node.leaving {
            self.coverage.insert(node.fences());
        }
        if let Body::Interior(children) = &node.body {
            self.announce(&node.header.fact(self.group));
            children.iter().for_each(|child| self.announce(child));
        }
        self.index.update(&node, Entry::default(), self.index.entry(&node));
        self.index.edited_at = self.index.edited_at.max(node.changed_at);
        self.index.note_unsaved(node.key());
        self.levels[level.index()].slots.insert(low, Box::new(Slot { node }));
    }

    pub fn remove(&mut self, key: &NodeKey) -> Node {
        let Slot { node } = *self.levels[key.0.index()].slots.remove(&key.1).expect("the node is here");
        self.views.preserve(&node);
        self.index.segments -= usize::from(node.is_segment());
        self.extents[key.0.index()].remove(node.fences());
        if key.0 == Level::LEAF && !node.leaving {
            self.coverage.remove(node.fences());
        }
        self.index.update(&node, self.index.entry(&node), Entry::default());
        self.index.note_unsaved(key.clone());
        if node.is_deferred {
            self.index.redo.release(&key.1);
        }
        node
    }

    /// Removes every node that overlaps `fences`, and returns them from left to right.
    pub fn remove_overlapping(&mut self, level: Level, fences: &Fences) -> Vec<Node> {
        let keys: Vec<NodeKey> = self.overlapping(level, fences).map(Node::key).collect();
        keys.iter().map(|key| self.remove(key)).collect()
    }

    pub fn retain(&mut self, keep: impl Fn(&Node) -> bool) {
        for key in self.iter().filter(|node| !keep(node)).map(Node::key).collect::<Vec<_>>() {
            self.remove(&key);
        }
    }

    /// The node that has authority over `point`, ready to be changed.
    #[inline]
    pub fn open(&mut self, level: Level, point: Point<'_>) -> Option<Opened<'_>> {
        let slot = covering_slot(&mut self.levels, level, point).filter(|slot| !slot.node.leaving)?;
        self.views.preserve(&slot.node);
        Some(Opened { slot, index: &mut self.index })
    }

    /// See [`Opened::edit`].
    pub fn edit<R>(
        &mut self,
        level: Level,
        point: Point<'_>,
        at: Index,
        change: impl FnOnce(&mut Node) -> R,
    ) -> Option<R> {
        Some(self.open(level, point)?.edit(at, change))
    }

    /// Changes how the leaf at `point` is stored, but not what it holds.
    pub fn rearrange(&mut self, point: Point<'_>, change: impl FnOnce(&mut Leaf)) {
        if let Some(slot) = covering_slot(&mut self.levels, Level::LEAF, point) {
            self.index.mark_unsaved(slot);
            self.index.track(&mut slot.node, |node| change(node.leaf_mut()));
        }
    }

    /// Takes the low keys of the segments that have come to [await their layout](Node::awaits_layout).
    pub fn take_new_segments(&mut self) -> Vec<Key> {
        std::mem::take(&mut self.to_lay_out)
    }

    /// The latest log entry that changed a node.
    pub fn edited_at(&self) -> Index {
        self.index.edited_at
    }

    /// Keeps a fact for this machine's copies. A group announces its own interior nodes too, so they become known even
    /// while the home of their parent is down (Rule 5).
    pub fn announce(&mut self, fact: &Fact) {
        if !self.news.last_mut().is_some_and(|run| run.extend_run(fact)) {
            self.news.push(fact.as_run());
        }
    }

    pub fn note(&mut self, moment: Moment) {
        self.moments |= moment;
    }

    pub fn take_moments(&mut self) -> Moments {
        std::mem::take(&mut self.moments)
    }

    pub fn has_news(&self) -> bool {
        !self.news.is_empty()
    }

    /// Takes some of the announced runs. The order does not matter to copies.
    pub fn take_news(&mut self) -> Vec<Fact> {
        let taken = self.news.split_off(self.news.len().saturating_sub(NEWS_PER_POLL));
        self.news.shrink_to(2 * self.news.len());
        taken
    }
}

pub struct Opened<'a> {
    slot: &'a mut Slot,
    index: &'a mut Indexes,
}

impl Opened<'_> {
    /// Changes the node, as the log entry `at`. Its fences must stay.
    #[inline]
    pub fn edit<R>(self, at: Index, change: impl FnOnce(&mut Node) -> R) -> R {
        (self.slot.node.changed_at, self.index.edited_at) = (at, at);
        self.index.mark_unsaved(self.slot);
        self.index.track(&mut self.slot.node, change)
    }

    /// Does the same for a change that only adds entries of the parcel index to a leaf. Returns whether the leaf is left for later, in
    /// which case the caller must put those entries into the [redo log](super::redo).
    pub fn edit_deferring(self, at: Index, change: impl FnOnce(&mut Node)) -> bool {
        let Opened { slot, index } = self;
        if slot.node.is_unsaved || index.redo.is_closed {
            Opened { slot, index }.edit(at, change);
            return false;
        }
        if !slot.node.is_deferred {
            index.redo.defer(slot.node.fences().low.clone(), slot.node.leaf_mut().claims());
        }
        index.edited_at = at;
        index.track(&mut slot.node, |node| {
            (node.changed_at, node.is_deferred) = (at, true);
            change(node)
        });
        // One that must be written whole has taken enough to be worth that, and cannot leave the cache until it is.
        if slot.node.leaf_mut().pages().next().is_none() {
            index.mark_unsaved(slot);
        }
        !slot.node.is_unsaved
    }

    pub fn node(&self) -> &Node {
        &self.slot.node
    }
}

#[inline]
fn covering_slot<'a>(levels: &'a mut [LevelNodes], level: Level, point: Point<'_>) -> Option<&'a mut Slot> {
    levels.get_mut(level.index())?.covering(point)
}
