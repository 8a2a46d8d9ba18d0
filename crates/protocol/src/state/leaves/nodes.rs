//! The nodes that one group is home to, and the indexes that say which of them need attention.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use rightlink_tree::{Fact, Fences, GroupId, Key, LeafLimits, Level, Point, RangeSet, Records, Visit};

use super::leaf::FirstRows;
use super::level::{LevelNodes, Slot};
use super::redo::RedoLog;
use super::view::{View, Views};
use crate::base::coverage::Coverage;
use crate::persist::{Cache, Pages, Unread};
use crate::roster::Settings;
use crate::state::{Body, Leaf, Node, Past, Size, Span};
use crate::storage::segment::{PagePart, ReadAhead, Share};
use crate::{Index, Moment, Moments};

/// An interior node is sparse when it is down to this part of the fan-out, or to one child.
const SPARSE_DIVISOR: usize = 16;

/// Bounds the work of one poll after a restart or a snapshot, when all of a group's runs are announced at once.
const NEWS_PER_POLL: usize = 256;

/// The most that a scan has read of a segment before it comes to it.
const SCAN_AHEAD_BYTES: usize = 256 << 10;

/// No segment is sealed with more than half of this. So a larger one is crowded, even if a restart has forgotten its late records.
const GIANT_SEGMENT_BYTES: usize = 4 << 20;

/// A node's level and low key. A low key never changes.
pub type NodeKey = (Level, Key);

/// How far a node is beyond its limit: the number of times that it has doubled since. The fullest come first.
pub type Excess = Reverse<u8>;

/// A node, and some of its records with their fences once they have been read.
type FetchedPart<'a> = Option<(&'a Node, Result<(&'a Fences, &'a Arc<Records>), Unread>)>;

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

struct Indexes {
    leaf_limits: LeafLimits,
    fanout: usize,
    total: Size,
    /// The part of those records that is in leaves which begin in the parcel index's range.
    in_index_range: usize,
    segments: usize,
    /// The leaves in segments, beyond one in each.
    further_leaves: usize,
    metadata_bytes: usize,
    upper_bytes: usize,
    with_most_pages: usize,
    deferred_bytes: usize,
    overfull: BTreeSet<(Excess, NodeKey)>,
    sparse: BTreeSet<NodeKey>,
    crowded: BTreeSet<NodeKey>,
    with_duties: BTreeSet<NodeKey>,
    with_past: BTreeSet<NodeKey>,
    edited_at: Index,
    /// Changed or removed since they were last saved, each with `edited_at` as it was when it joined the queue.
    unsaved: VecDeque<(NodeKey, Index)>,
    redo: RedoLog,
}

/// What the indexes know of one node.
#[derive(Clone, Copy, Default)]
struct Entry {
    size: Size,
    further_leaves: usize,
    metadata_bytes: usize,
    upper_bytes: usize,
    has_most_pages: bool,
    deferred_bytes: usize,
    needs: Needs,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Needs {
    overfull: Option<Excess>,
    sparse: bool,
    crowded: bool,
    has_duties: bool,
    has_past: bool,
}

impl Nodes {
    pub fn new(group: GroupId, settings: &Settings) -> Nodes {
        let index = Indexes {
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
        };
        Nodes {
            group,
            levels: Vec::new(),
            extents: Vec::new(),
            coverage: Coverage::default(),
            index,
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

    /// The leaf at `point`, even if it is leaving, and its records once they have been read.
    pub fn fetch(
        &mut self,
        point: Point<'_>,
        pages: &mut Pages,
        cache: &mut Cache,
    ) -> Option<(&Node, Result<&Arc<Records>, Unread>)> {
        let node = &mut covering_slot(&mut self.levels, Level::LEAF, point)?.node;
        let fetched = self.index.fetch(self.group, node, pages, cache);
        let image = node.leaf().and_then(Leaf::image);
        Some((node, fetched.map(|()| image.expect("just fetched"))))
    }

    /// Does as [`Nodes::fetch`], but reads only one leaf of a segment, and returns the fences of what it has read. The disk
    /// also reads ahead for a scan of so many `rows`, `until` the key at which that ends.
    #[inline]
    pub fn fetch_part(
        &mut self,
        point: Point<'_>,
        rows: usize,
        until: Option<&[u8]>,
        pages: &mut Pages,
        cache: &mut Cache,
    ) -> FetchedPart<'_> {
        self.fetch_part_or_excerpt(point, rows, until, false, pages, cache)
    }

    /// Does the same, but if it `may_excerpt`, the part may have only those rows and begin at `point`. That is far cheaper for a
    /// cold leaf. Such a part is at hand only until the end of the poll.
    #[inline]
    pub fn fetch_part_or_excerpt(
        &mut self,
        point: Point<'_>,
        rows: usize,
        until: Option<&[u8]>,
        may_excerpt: bool,
        pages: &mut Pages,
        cache: &mut Cache,
    ) -> FetchedPart<'_> {
        let node = &mut covering_slot(&mut self.levels, Level::LEAF, point)?.node;
        if let (true, Point::At(from)) = (may_excerpt && node.leaf_mut().image().is_none(), point) {
            let rows = FirstRows { from, count: rows, until };
            let excerpt = |node: &mut Node| match &mut node.body {
                Body::Leaf(leaf) => leaf.excerpt_for_rows(&node.header.fences, rows, pages, cache),
                Body::Interior(_) => None,
            };
            if let Some(read) = self.index.track(node, excerpt) {
                let read = read.map(|part| self.opened = part);
                return Some((node, read.map(|()| (&self.opened.fences, &self.opened.records))));
            }
        }
        if let Some(leaf) = node.leaf().filter(|leaf| leaf.image().is_none() && node.is_read_by_parts(pages))
        {
            let Size { records, bytes } = leaf.size();
            let share = Share { records: rows.min(records * SCAN_AHEAD_BYTES / bytes.max(1)), of: records };
            let ahead = ReadAhead { share, until };
            let read =
                leaf.read_part(node.fences(), point, ahead, pages, cache).map(|part| self.opened = part);
            return Some((node, read.map(|()| (&self.opened.fences, &self.opened.records))));
        }
        let fetched = self.index.fetch(self.group, node, pages, cache);
        let image = node.leaf().and_then(Leaf::image);
        Some((node, fetched.map(|()| (node.fences(), image.expect("just fetched")))))
    }

    /// Does as [`Nodes::fetch`] for the sake of one key. What the records hold for any other key is undefined. They may be
    /// an excerpt, which is at hand only until the end of the poll.
    #[inline]
    pub fn fetch_key(
        &mut self,
        key: &[u8],
        pages: &mut Pages,
        cache: &mut Cache,
    ) -> Option<(&Node, Result<&Arc<Records>, Unread>)> {
        let node = &mut covering_slot(&mut self.levels, Level::LEAF, Point::At(key))?.node;
        if node.leaf_mut().image().is_none()
            && let Some(read) =
                self.index.track(node, |node| node.leaf_mut().excerpt_for_key(key, pages, cache))
        {
            let read = read.map(|records| self.opened.records = records);
            return Some((node, read.map(|()| &self.opened.records)));
        }
        if let Some(leaf) = node.leaf().filter(|leaf| leaf.image().is_none() && node.is_read_by_parts(pages))
        {
            let read = leaf.read_key(key, pages, cache).map(|records| self.opened.records = records);
            return Some((node, read.map(|()| &self.opened.records)));
        }
        let fetched = self.index.fetch(self.group, node, pages, cache);
        let image = node.leaf().and_then(Leaf::image);
        Some((node, fetched.map(|()| image.expect("just fetched"))))
    }

    /// Writes the segment at `point` again, or only its late records if that will do. What it reads does not enter the cache.
    pub fn tidy_segment(&mut self, point: Point<'_>, pages: &mut Pages) -> Result<(), Unread> {
        let Some(slot) = covering_slot(&mut self.levels, Level::LEAF, point) else { return Ok(()) };
        let (sealed, changed_at) = (slot.node.ext.sealed, slot.node.changed_at);
        self.index.track(&mut slot.node, |node| node.leaf_mut().tidy_segment(sealed, changed_at, pages))?;
        self.index.mark_unsaved(slot);
        self.index.track(&mut slot.node, |node| {
            node.save_leaf(pages);
            node.leaf_mut().drop_image(pages.keeps_uppers);
        });
        Ok(())
    }

    /// Takes the low keys of the segments that have come to [await their layout](Node::awaits_layout).
    pub fn take_new_segments(&mut self) -> Vec<Key> {
        std::mem::take(&mut self.to_lay_out)
    }

    /// See [`LevelNodes::expect`].
    pub fn prefetch<'a>(&mut self, visits: impl Iterator<Item = (&'a [u8], Visit)>) {
        if let Some(leaves) = self.levels.first_mut() {
            leaves.expect(visits);
        }
    }

    /// The latest log entry that changed a node.
    pub fn edited_at(&self) -> Index {
        self.index.edited_at
    }

    /// See [`Leaf::evict`].
    pub fn evict(&mut self, low: &Key, keeps_upper: bool) -> Option<usize> {
        let node = &mut self.levels.first_mut()?.slots.get_mut(low)?.node;
        self.index.track(node, |node| node.leaf_mut().evict(keeps_upper))
    }

    /// Has at most so many leaves `from` a key on drop the upper pages that they keep, and returns where to go on.
    pub fn forget_uppers(&mut self, from: &Key, most: usize) -> Key {
        let mut leaves = self.overlapping(Level::LEAF, &Fences::new(from, None));
        let keeping =
            leaves.by_ref().take(most).filter(|node| node.leaf().is_some_and(|leaf| leaf.upper_bytes() > 0));
        let lows = Vec::from_iter(keeping.map(|node| node.fences().low.clone()));
        let next = leaves.next().map_or_else(Key::first, |node| node.fences().low.clone());
        drop(leaves);
        for low in lows {
            let node = &mut self.levels[0].slots.get_mut(&low).expect("it was just seen").node;
            self.index.track(node, |node| node.leaf_mut().forget_upper_unless_kept(false));
        }
        next
    }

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

impl Indexes {
    /// Brings all of a leaf or a segment into memory and the cache.
    #[inline]
    fn fetch(
        &mut self,
        group: GroupId,
        node: &mut Node,
        pages: &mut Pages,
        cache: &mut Cache,
    ) -> Result<(), Unread> {
        let mut fetch = |node: &mut Node| node.leaf_mut().fetch(pages).map(drop);
        // Only reading a leaf from disk can correct its size.
        let is_in_memory = node.leaf_mut().image().is_some();
        let fetched = if is_in_memory { fetch(node) } else { self.track(node, fetch) };
        if let Some(memory) = node.leaf_mut().offer_to_cache() {
            cache.admit(group, node.fences().low.clone(), memory);
        }
        fetched
    }

    #[inline(always)]
    fn entry(&self, node: &Node) -> Entry {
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

    fn track<R>(&mut self, node: &mut Node, change: impl FnOnce(&mut Node) -> R) -> R {
        let before = self.entry(node);
        let result = change(node);
        self.update(node, before, self.entry(node));
        result
    }

    #[inline(always)]
    fn update(&mut self, node: &Node, before: Entry, after: Entry) {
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

    fn save(&mut self, slot: &mut Slot, save: impl FnOnce(&mut Node)) {
        if slot.node.is_deferred {
            self.redo.release(&slot.node.fences().low);
        }
        // Saving a segment may show that it is crowded.
        self.track(&mut slot.node, |node| {
            (node.is_unsaved, node.is_deferred) = (false, false);
            save(node)
        });
    }

    fn mark_unsaved(&mut self, slot: &mut Slot) {
        if !std::mem::replace(&mut slot.node.is_unsaved, true) {
            self.note_unsaved(slot.node.key());
        }
    }

    fn note_unsaved(&mut self, key: NodeKey) {
        self.unsaved.push_back((key, self.edited_at));
    }
}
