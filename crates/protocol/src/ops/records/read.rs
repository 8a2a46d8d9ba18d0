//! Lookups and scans. The caller has confirmed that this replica's state is current.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rightlink_tree::{Fences, Key, Level, Point, Records, Revision, Rows, RowsBuilder, VISITS};
use rightlink_wire::{Outcome, Page, Scan};

use super::at_snapshot::View;
use crate::Index;
use crate::base::planted::planted;
use crate::env::Env;
use crate::persist::{Cache, Pages, Unread};
use crate::state::{GroupState, Leaf, Node, Nodes};

/// Bounds the work of one page, when leaves are tiny or empty.
const LEAVES_A_PAGE: usize = 256;
/// Leaves that were emptied under a snapshot are not merged away until it ends. Passing one costs no search.
const EMPTIED_LEAVES_A_PAGE: usize = 32_768;

/// Why a read has no outcome.
pub enum Miss {
    /// The leaf may have split and moved while the read waited, so its fences are checked only now.
    Elsewhere,
    Unread(Unread),
}

pub struct Reader<'a> {
    pub nodes: &'a mut Nodes,
    pub pages: &'a mut Pages,
    pub cache: &'a mut Cache,
    /// A leaf that no later entry has changed is unlikely to be changed while a reply refers to it.
    quiet_since: Index,
    /// It is set if the read is at a snapshot.
    pub view: Option<Box<View>>,
}

impl<'a> Reader<'a> {
    #[inline]
    pub fn of(state: &'a mut GroupState, env: &'a mut Env) -> Reader<'a> {
        Reader::of_nodes(&mut state.nodes, env)
    }

    #[inline]
    pub fn of_nodes(nodes: &'a mut Nodes, env: &'a mut Env) -> Reader<'a> {
        let (pages, cache) = (&mut env.storage.pages, &mut env.storage.cache);
        let quiet_since = Index(nodes.edited_at().0.saturating_sub(env.net.cx.limits.quiet_entries));
        Reader { nodes, pages, cache, quiet_since, view: None }
    }

    pub fn get(&mut self, key: &[u8]) -> Result<Outcome, Miss> {
        let records = self.records_for(key)?;
        Ok(Outcome::Value(records.get(key).and_then(|record| record.value).map(Bytes::copy_from_slice)))
    }

    /// Reads a record with its revision.
    pub fn lookup(&mut self, key: &[u8]) -> Result<Outcome, Miss> {
        let Some(record) = self.records_for(key)?.get(key) else { return Ok(Outcome::Value(None)) };
        let value = Bytes::copy_from_slice(record.value.expect("an image holds no deletions"));
        Ok(Outcome::Found { value, revision: record.public_revision() })
    }

    /// One page, from as many of this group's neighbouring leaves as it takes. If `patient`, a leaf that is
    /// on disk makes the whole page wait; otherwise the page ends before it.
    pub fn scan(&mut self, scan: &Scan, patient: bool) -> Result<Outcome, Miss> {
        let (mut page, mut cursor) = (PageBuilder::new(scan), None::<Bytes>);
        let mut leaves_to_skip = EMPTIED_LEAVES_A_PAGE;
        let (quiet_since, excerpts) = (self.quiet_since, self.pages.excerpts.reads());
        for _ in 0..LEAVES_A_PAGE {
            let (from, to) = rest_of(scan, cursor.as_deref());
            let point = if scan.reverse { Point::below(to) } else { Point::At(from) };
            let until = if scan.reverse { Some(from) } else { to };
            let (node, fences, records) =
                match self.part_or_excerpt(point, page.max_rows - page.rows.rows(), until, true) {
                    Ok(part) => part,
                    Err(miss) if cursor.is_none() => return Err(miss),
                    Err(miss @ Miss::Unread(_)) if patient => {
                        self.pages.excerpts.keep_after(excerpts);
                        return Err(miss);
                    }
                    Err(_) => break,
                };
            // Most scans end far beyond the leaf, and need no second search of it.
            let positions = records.positions(from, to.filter(|to| fences.high.is_above(to)));
            if cursor.is_none()
                && !scan.reverse
                && node.changed_at <= quiet_since
                && let Some(lent) = page.all_among(records, &positions)
            {
                let cursor = cursor_after(records.at(lent.end - 1).key);
                return Ok(page_of(Rows::lent(records, lent), Some(cursor), scan));
            }
            cursor = if scan.reverse {
                page.take_leftwards(records, positions, fences)
            } else {
                page.take_rightwards(records, positions, fences)
            };
            if records.is_empty() && node.ext.past.has_layers() && self.view.is_none() {
                cursor = cursor.and_then(|at| self.past_emptied(scan, at, &mut leaves_to_skip));
            }
            if cursor.as_ref().is_none_or(|cursor| !has_keys_beyond(scan, cursor)) || page.is_full() {
                break;
            }
        }
        Ok(page_of(page.rows.finish(), cursor, scan))
    }

    /// Moves the scan's cursor, which is at a fence, over the empty leaves that follow in this group.
    #[cold]
    fn past_emptied(&self, scan: &Scan, cursor: Bytes, most: &mut usize) -> Option<Bytes> {
        let (from, to) = rest_of(scan, Some(&cursor));
        let point = if scan.reverse { Point::below(to) } else { Point::At(from) };
        let rest =
            self.nodes.extent(Level::LEAF, point).and_then(|keys| keys.intersect(&Fences::new(from, to)));
        let mut leaves = rest.iter().flat_map(|rest| self.nodes.overlapping(Level::LEAF, rest));
        let onward = std::iter::from_fn(|| if scan.reverse { leaves.next_back() } else { leaves.next() });
        let is_empty = |node: &&Node| node.leaf().and_then(Leaf::image).is_some_and(|image| image.is_empty());
        match onward.take(*most).take_while(is_empty).inspect(|_| *most -= 1).last().map(Node::fences) {
            None => Some(cursor),
            Some(last) if scan.reverse => Some(last.low.clone().into()),
            Some(last) => last.high.key().cloned().map(Bytes::from),
        }
    }

    /// See [`Nodes::fetch_key`].
    #[inline]
    pub(super) fn records_for(&mut self, key: &[u8]) -> Result<&Arc<Records>, Miss> {
        match self.nodes.fetch_key(key, self.pages, self.cache) {
            Some((node, records)) if !node.leaving => records.map_err(Miss::Unread),
            _ => Err(Miss::Elsewhere),
        }
    }

    /// Returns the leaf at `point`, with its fences. In a segment, that is one of its leaves. See [`Nodes::fetch_part`].
    #[inline]
    pub fn part(
        &mut self,
        point: Point<'_>,
        rows: usize,
        until: Option<&[u8]>,
    ) -> Result<(&Node, &Fences, &Arc<Records>), Miss> {
        self.part_or_excerpt(point, rows, until, false)
    }

    #[inline]
    fn part_or_excerpt(
        &mut self,
        point: Point<'_>,
        rows: usize,
        until: Option<&[u8]>,
        may_excerpt: bool,
    ) -> Result<(&Node, &Fences, &Arc<Records>), Miss> {
        if self.view.is_some() {
            return self.part_at_snapshot(point, rows, until);
        }
        match self.nodes.fetch_part_or_excerpt(point, rows, until, may_excerpt, self.pages, self.cache) {
            Some((node, read)) if !node.leaving => {
                read.map(|(fences, records)| (node, fences, records)).map_err(Miss::Unread)
            }
            _ => Err(Miss::Elsewhere),
        }
    }

    /// Returns at least those records of the node at `point` whose revisions are `since` or greater.
    pub(super) fn changed_since(&mut self, point: Point<'_>, since: Revision) -> Result<Arc<Records>, Miss> {
        let node = self
            .nodes
            .serving(Level::LEAF, point)
            .filter(|node| node.is_segment() && node.ext.sealed < since);
        match node.and_then(Node::leaf).filter(|leaf| leaf.is_laid_out()) {
            Some(leaf) => {
                leaf.late_changes(false, self.pages, self.cache).map(Arc::new).map_err(Miss::Unread)
            }
            None => Ok(self.leaf(point)?.1.clone()),
        }
    }

    /// Returns the node at `point` with all its records, even if it is a segment.
    pub(super) fn leaf(&mut self, point: Point<'_>) -> Result<(&Node, &Arc<Records>), Miss> {
        match self.nodes.fetch(point, self.pages, self.cache) {
            Some((node, records)) if !node.leaving => Ok((node, records.map_err(Miss::Unread)?)),
            _ => Err(Miss::Elsewhere),
        }
    }
}

/// The bounds of what the scan has yet to cover.
fn rest_of<'a>(scan: &'a Scan, cursor: Option<&'a [u8]>) -> (&'a [u8], Option<&'a [u8]>) {
    if scan.reverse {
        (&scan.from, cursor.or(scan.to.as_deref()))
    } else {
        (cursor.unwrap_or(&scan.from), scan.to.as_deref())
    }
}

fn cursor_after(last: &[u8]) -> Bytes {
    if planted!(ScanRepeatsLastRow) { Bytes::copy_from_slice(last) } else { [last, &[0]].concat().into() }
}

fn page_of(rows: Rows, cursor: Option<Bytes>, scan: &Scan) -> Outcome {
    Outcome::Page(Page { rows, cursor: cursor.filter(|cursor| has_keys_beyond(scan, cursor)) })
}

fn has_keys_beyond(scan: &Scan, cursor: &[u8]) -> bool {
    if scan.reverse { cursor > &scan.from[..] } else { scan.to.as_deref().is_none_or(|to| cursor < to) }
}

struct PageBuilder {
    rows: RowsBuilder,
    max_rows: usize,
    max_bytes: usize,
}

impl PageBuilder {
    fn new(scan: &Scan) -> PageBuilder {
        let (max_rows, max_bytes) = (scan.row_limit(), scan.byte_limit());
        PageBuilder { rows: RowsBuilder::default(), max_rows, max_bytes }
    }

    fn is_full(&self) -> bool {
        self.rows.rows() >= self.max_rows || self.rows.bytes() >= self.max_bytes
    }

    /// Returns the positions of the whole page, if the first rows at `positions` fill it by their number and not by their size.
    fn all_among(&self, leaf: &Records, positions: &Range<usize>) -> Option<Range<usize>> {
        (positions.len() >= self.max_rows && leaf.most_row_bytes(self.max_rows) <= self.max_bytes)
            .then(|| positions.start..positions.start + self.max_rows)
    }

    /// Takes the rows at `positions` until it is full, and returns the cursor.
    fn take_rightwards(&mut self, leaf: &Records, positions: Range<usize>, fences: &Fences) -> Option<Bytes> {
        leaf.prefetch(positions.start..positions.start + self.rows_to_prefetch(&positions));
        match self.rows.fill(leaf, positions, self.max_rows, self.max_bytes) {
            Some(last) => Some(cursor_after(last)),
            None if planted!(ScanSkipsFenceKey) => fences.high.key().map(|high| Key::after(high).into()),
            // The fence was read together with the rows, so no split can slip a key in between.
            None => fences.high.key().map(|high| Bytes::copy_from_slice(high)),
        }
    }

    /// The same, for a reverse scan.
    fn take_leftwards(&mut self, leaf: &Records, positions: Range<usize>, fences: &Fences) -> Option<Bytes> {
        leaf.prefetch(positions.end - self.rows_to_prefetch(&positions)..positions.end);
        let last = self.rows.fill(leaf, positions.rev(), self.max_rows, self.max_bytes);
        Some(Bytes::copy_from_slice(last.unwrap_or(&fences.low)))
    }

    fn rows_to_prefetch(&self, positions: &Range<usize>) -> usize {
        positions.len().min(self.max_rows - self.rows.rows()).min(VISITS)
    }
}
