//! Lookups and scans. The caller has confirmed that this replica's state is current.

use std::sync::Arc;

use bytes::Bytes;
use rightlink_tree::{Key, Point, Record, Records, Rows, RowsBuilder};
use rightlink_wire::{Outcome, Page, Scan};

use crate::persist::{Cache, Pages, Unread};
use crate::planted::planted;
use crate::state::{Node, Nodes};

/// Bounds the work of one page, when leaves are tiny or empty.
const LEAVES_A_PAGE: usize = 256;
/// The processor has only so many fetches under way at once.
const ROWS_WARMED: usize = 32;
/// A write to a leaf that is lent has to copy it. That is unlikely once so many log entries have passed it by.
const QUIET_ENTRIES: u64 = 16;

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
}

impl Reader<'_> {
    pub fn get(&mut self, key: &[u8]) -> Result<Outcome, Miss> {
        let (_, records) = self.leaf(Point::At(key))?;
        Ok(Outcome::Value(records.get(key).and_then(|record| record.value).map(Bytes::copy_from_slice)))
    }

    /// One page, from as many of this group's neighbouring leaves as it takes. If `patient`, a leaf that is
    /// on disk makes the whole page wait; otherwise the page ends before it.
    pub fn scan(&mut self, scan: &Scan, patient: bool) -> Result<Outcome, Miss> {
        let mut page = PageBuilder::new(scan);
        let (mut cursor, edited_at): (Option<Key>, _) = (None, self.nodes.edited_at());
        for _ in 0..LEAVES_A_PAGE {
            let (from, to) = match cursor.as_deref() {
                Some(cursor) if scan.reverse => (&scan.from[..], Some(cursor)),
                cursor => (cursor.unwrap_or(&scan.from), scan.to.as_deref()),
            };
            let (node, records) =
                match self.leaf(if scan.reverse { Point::below(to) } else { Point::At(from) }) {
                    Ok(leaf) => leaf,
                    Err(miss) if cursor.is_none() || (patient && matches!(miss, Miss::Unread(_))) => {
                        return Err(miss);
                    }
                    Err(_) => break,
                };
            let fences = node.fences();
            // Most scans end far beyond the leaf, and need no second search of it.
            let positions = records.positions(from, to.filter(|to| fences.high.is_above(to)));
            let is_quiet = node.changed_at.0 + QUIET_ENTRIES <= edited_at.0;
            if is_quiet && !scan.reverse && page.is_filled_by_rows(positions.len(), records) {
                let rows = positions.start..positions.start + page.max_rows;
                let cursor = Some(cursor_after(records.at(rows.end - 1).key));
                return Ok(page_of(Rows::lent(records.clone(), rows), cursor, scan));
            }
            let first = positions.len().min(page.rows_wanted()).min(ROWS_WARMED);
            let start = if scan.reverse { positions.end - first } else { positions.start };
            records.warm(start..start + first);
            let rows = records.slice(positions);
            cursor = match if scan.reverse { page.fill(rows.rev()) } else { page.fill(rows) } {
                Some(last) if scan.reverse => Some(last.into()),
                Some(last) => Some(cursor_after(last)),
                // The fence was read together with the rows, so no split can slip a key in between.
                None if scan.reverse => Some(fences.low.clone()),
                None if planted!(ScanSkipsFenceKey) => fences.high.key().map(|high| Key::after(high)),
                None => fences.high.key().cloned(),
            };
            if cursor.as_ref().is_none_or(|cursor| !has_keys_beyond(scan, cursor)) || page.is_full() {
                break;
            }
        }
        Ok(page_of(page.rows.finish(), cursor, scan))
    }

    fn leaf(&mut self, point: Point<'_>) -> Result<(&Node, &Arc<Records>), Miss> {
        match self.nodes.fetch(point, self.pages, self.cache) {
            Some((node, records)) if !node.leaving => Ok((node, records.map_err(Miss::Unread)?)),
            _ => Err(Miss::Elsewhere),
        }
    }
}

fn cursor_after(last: &[u8]) -> Key {
    if planted!(ScanRepeatsLastRow) { last.into() } else { Key::after(last) }
}

fn page_of(rows: Rows, cursor: Option<Key>, scan: &Scan) -> Outcome {
    let cursor = cursor.filter(|cursor| has_keys_beyond(scan, cursor));
    Outcome::Page(Page { rows, cursor: cursor.map(Bytes::from) })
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
        let limit = |asked: u32, most: u32| if asked == 0 { most } else { asked.min(most) } as usize;
        let (max_rows, max_bytes) =
            (limit(scan.max_rows, Scan::MAX_ROWS), limit(scan.max_bytes, Scan::MAX_BYTES));
        PageBuilder { rows: RowsBuilder::default(), max_rows, max_bytes }
    }

    fn rows_wanted(&self) -> usize {
        self.max_rows - self.rows.rows()
    }

    /// Whether so many rows of `leaf` would make the whole page, whatever their sizes.
    fn is_filled_by_rows(&self, rows: usize, leaf: &Records) -> bool {
        self.rows.rows() == 0 && rows >= self.max_rows && leaf.bytes() < self.max_bytes
    }

    fn is_full(&self) -> bool {
        self.rows.rows() >= self.max_rows || self.rows.bytes() >= self.max_bytes
    }

    /// Returns the last key taken, if the page filled up.
    fn fill<'a>(&mut self, records: impl Iterator<Item = Record<'a>>) -> Option<&'a [u8]> {
        for record in records {
            if self.rows.rows() == 0 {
                self.rows.reserve((record.packed_len() * self.max_rows.min(64)).min(self.max_bytes));
            }
            self.rows.push(record.key, record.value.expect("an image holds no deletions"));
            if self.is_full() {
                return Some(record.key);
            }
        }
        None
    }
}
