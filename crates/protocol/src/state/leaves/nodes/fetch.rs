//! Bringing the records of a group's leaves into memory, and letting go of them.

use std::sync::Arc;

use rightlink_tree::{Fences, GroupId, Key, Level, Point, Records, Visit};

use super::indexes::Indexes;
use super::{Nodes, covering_slot};
use crate::persist::{Cache, Pages, Unread};
use crate::state::leaves::leaf::FirstRows;
use crate::state::{Body, Leaf, Node, Size};
use crate::storage::segment::{ReadAhead, Share};

/// The most that a scan has read of a segment before it comes to it.
const SCAN_AHEAD_BYTES: usize = 256 << 10;

/// A node, and some of its records with their fences once they have been read.
type FetchedPart<'a> = Option<(&'a Node, Result<(&'a Fences, &'a Arc<Records>), Unread>)>;

impl Nodes {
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

    /// See [`LevelNodes::expect`](super::LevelNodes::expect).
    pub fn prefetch<'a>(&mut self, visits: impl Iterator<Item = (&'a [u8], Visit)>) {
        if let Some(leaves) = self.levels.first_mut() {
            leaves.expect(visits);
        }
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
}
