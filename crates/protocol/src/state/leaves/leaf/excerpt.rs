//! Lookups and short scans in a leaf or a segment that is not in memory.
//!
//! They have the disk read an [`Excerpt`] of the first page, and lay the upper pages over that. Those are small and usually stay
//! in memory, so the read is one trip to the disk. The leaf stays out of the cache unless [that admits it](Cache::admits_cold_leaf).

use std::sync::Arc;

use rightlink_tree::{Fences, Key, Point, Records, prefetch};

use super::Leaf;
use crate::persist::{Cache, Pages, Unread};
use crate::storage::segment::{PagePart, Share};
use crate::storage::{Excerpt, overlay};

/// A scan of more rows than this reads whole leaves.
const MOST_ROWS: usize = 128;

/// The first rows from a key on.
#[derive(Clone, Copy)]
pub struct FirstRows<'a> {
    pub from: &'a [u8],
    pub count: usize,
    /// Where the scan ends, if that comes sooner.
    pub until: Option<&'a [u8]>,
}

impl Leaf {
    /// Returns the records that a visit searches first: the image, or else what lies above the pages.
    #[inline]
    pub(crate) fn in_memory(&self) -> Option<&Records> {
        self.image.as_deref().or(self.changes.as_deref())
    }

    /// Readies the processor's cache for [`Leaf::prefetch_first_page`].
    pub(crate) fn prefetch_layers(&self) {
        self.layers.first().into_iter().for_each(prefetch);
    }

    pub(crate) fn prefetch_first_page(&self) {
        self.layers.first().into_iter().for_each(|layer| layer.page.prefetch());
    }

    /// Returns records that hold what this leaf does for `key`, and anything for other keys. `None` says to read it the usual way.
    pub(crate) fn excerpt_for_key(
        &mut self,
        key: &[u8],
        pages: &mut Pages,
        cache: &mut Cache,
    ) -> Option<Result<Arc<Records>, Unread>> {
        let is_changed = |leaf: &Leaf| leaf.changes.clone().filter(|changes| changes.get(key).is_some());
        let newest = match is_changed(self) {
            Some(changes) => changes,
            None => {
                let may_hold = |page| pages.filter(page).is_none_or(|keys| keys.passes(key));
                let needs_upper = !self.is_upper && self.pages().skip(1).any(may_hold);
                let rows = FirstRows { from: key, count: 1, until: None };
                match self.excerpt_of_first_page(rows, needs_upper, pages, cache)? {
                    Ok(first) => is_changed(self).unwrap_or(first.records),
                    Err(unread) => return Some(Err(unread)),
                }
            }
        };
        self.forget_upper_unless_kept(pages.keeps_uppers);
        let is_deleted = newest.get(key).is_some_and(|record| record.value.is_none());
        Some(Ok(if is_deleted { Arc::default() } else { newest }))
    }

    /// Returns a part of this leaf, which has these `fences`, that begins with the rows. `None` says to read it the usual way.
    pub(crate) fn excerpt_for_rows(
        &mut self,
        fences: &Fences,
        rows: FirstRows<'_>,
        pages: &mut Pages,
        cache: &mut Cache,
    ) -> Option<Result<PagePart, Unread>> {
        let ends_here = !self.is_segment && rows.until.is_some_and(|until| fences.high.is_above(until));
        if rows.count > MOST_ROWS && !ends_here {
            return None;
        }
        let first =
            self.excerpt_of_first_page(rows, !self.is_upper && self.layers.len() > 1, pages, cache)?;
        let part = first.map(|PagePart { fences: Fences { low, high }, mut records }| {
            let fences = Fences { low, high: if fences.high < high { fences.high.clone() } else { high } };
            let changes = self.changes.as_ref().filter(|changes| changes.within(&fences).len() > 0);
            if changes.is_some() || records.has_deletions() {
                let stack = [&records].into_iter().chain(changes);
                records = Arc::new(overlay(stack.map(|records| (&**records, Some(&fences))), false));
            }
            PagePart { fences, records }
        });
        self.forget_upper_unless_kept(pages.keeps_uppers);
        Some(part)
    }

    /// If it `needs_upper` too, that is in `changes` when this succeeds.
    fn excerpt_of_first_page(
        &mut self,
        rows: FirstRows<'_>,
        needs_upper: bool,
        pages: &mut Pages,
        cache: &mut Cache,
    ) -> Option<Result<PagePart, Unread>> {
        // Those are about to be written again, or are read in ways that find out which keys the damage costs.
        if self.is_clipped() || self.is_crowded || pages.is_any_unsound(self.pages()) {
            return None;
        }
        let (page, reads) = (self.layers[0].page.id(), pages.excerpts.reads());
        let first = match pages.excerpts.read(page, rows.from) {
            Some(first) => Ok(first),
            None if pages.has_part(page, Point::At(rows.from)) => return None,
            None if self.is_segment && cache.part(page, Point::At(rows.from)).is_some() => return None,
            None if pages.is_still(Unread::Reading(page)) => Err(Unread::Reading(page)),
            None if cache.admits_cold_leaf() => return None,
            None => {
                let share = Share { records: rows.count.max(1), of: self.size().records };
                let excerpt = Excerpt { from: rows.from.into(), share, until: rows.until.map(Key::from) };
                pages.excerpts.want(page, excerpt);
                Err(Unread::Reading(page))
            }
        };
        if needs_upper {
            if let Err(unread) = pages.request(self.pages().skip(1)) {
                pages.excerpts.keep_after(reads);
                return Some(first.and(Err(unread)));
            }
            if first.is_ok() {
                let upper = Vec::from_iter(self.pages().skip(1).map(|page| pages.take(page)));
                self.gather_upper(&upper);
            }
        }
        Some(first)
    }
}
