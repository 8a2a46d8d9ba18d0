//! The pages of a [segment](crate::ops::tree::seal).
//!
//! A segment that has just been sealed is a stack of its leaves' old pages, each clipped to its leaf. So sealing reads nothing.
//! The compactor then [*lays it out*](super::layout): one page with a directory has all its records, and the pages above it have at least all
//! those that are newer than the seal. Those are its *late* records. A read needs the late pages and one leaf of the first.

use std::sync::Arc;

use rightlink_tree::{Fences, High, Key, Point, Records, Revision};
use smallvec::SmallVec;

use super::{Layer, Layers, Leaf, narrowed};
use crate::Index;
use crate::persist::{Cache, Page, Pages, Unread};
use crate::storage::segment::{self, PagePart, ReadAhead};
use crate::storage::{Size, overlay};

/// Every cold read of a segment reads its late records too. With more of them than this, it is *crowded*.
pub(super) const LATE_BYTES: usize = 16 << 10;
/// A part that has to be combined from several pages holds about this much of any one, at most.
const COMBINED_BYTES: usize = 64 << 10;

/// One part of each layer's page.
type LayerParts<'a> = SmallVec<[(&'a Layer<Page>, PagePart); 2]>;

impl Leaf {
    /// Joins neighbouring leaves, given from left to right with their fences, as the log entry `at`.
    pub fn sealed<'a>(leaves: impl Iterator<Item = (&'a Fences, &'a Leaf)>, at: Index) -> Leaf {
        let (mut layers, mut patch, mut size) = (Layers::new(), Records::default(), Size::default());
        for (fences, leaf) in leaves {
            layers.extend(leaf.layers.iter().filter_map(|layer| layer.clipped_to(fences)));
            // A cached image is dropped. Copying it would keep requests waiting, and the disk's threads can read it again.
            let unsaved = if leaf.layers.is_empty() { leaf.image.as_ref() } else { leaf.patch() };
            for record in unsaved.iter().flat_map(|records| records.iter()) {
                assert!(patch.push(record), "the leaves come from left to right");
            }
            size =
                Size { records: size.records + leaf.size().records, bytes: size.bytes + leaf.size().bytes };
        }
        layers.sort_by_key(|layer| layer.as_of);
        let changes = (!patch.is_empty()).then(|| Arc::new(patch));
        let leaf = Leaf { changes, ..Leaf::stacked(layers, size) };
        let leaf = if leaf.layers.is_empty() { Leaf::new(leaf.combine(Vec::new())) } else { leaf };
        Leaf { merged_at: at, ..leaf }
    }

    pub(crate) fn set_segment(&mut self, is_segment: bool) {
        (self.is_segment, self.is_crowded) = (is_segment, self.is_crowded && is_segment == self.is_segment);
    }

    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    /// Says whether this segment is crowded and only in memory. It can then be split as any leaf is, with nothing to read or to
    /// write again.
    pub fn is_sealed_in_vain(&self) -> bool {
        self.is_crowded && self.layers.is_empty()
    }

    /// Says whether this segment has its own first page, and no longer the pages that it was made from.
    pub fn is_laid_out(&self) -> bool {
        self.layers.first().is_some_and(|first| first.clip.is_none())
    }

    /// Says whether this is a segment that has had the same fences since the entry `since`, and whose later changes are
    /// all among its [late changes](Leaf::late_changes).
    pub fn is_only_amended_after(&self, since: Index) -> bool {
        self.is_segment && self.is_laid_out() && self.layers[0].as_of.max(self.merged_at) <= since
    }

    /// Returns this segment with another replica's late `changes`, which leave it with this `size`.
    pub fn amended(&self, changes: &Records, size: Size) -> Leaf {
        let mut leaf = self.clone().detached();
        changes.iter().for_each(|change| leaf.write(change));
        if leaf.image.is_none() {
            (leaf.records, leaf.bytes) = narrowed(size);
        }
        leaf
    }

    pub(super) fn note_crowding(&mut self) {
        self.is_crowded |= self.is_laid_out() && self.patch().is_some_and(|late| self.is_crowded_by(late));
    }

    /// The number of late records counts as well as their size, since a tombstone or a short value may hide a long one.
    pub(super) fn is_crowded_by(&self, late: &Records) -> bool {
        late.bytes() > LATE_BYTES.min(self.size().bytes / 4) || late.len() > self.size().records / 4
    }

    /// Gives a segment its pages, if it has none and is in memory. No record that it was sealed with is newer than `sealed`.
    pub(crate) fn lay_out(&mut self, sealed: Revision, changed_at: Index, pages: &mut Pages) {
        self.tidy();
        let Some(image) = self.image.as_ref().filter(|image| self.layers.is_empty() && !image.is_empty())
        else {
            return;
        };
        self.layers.push(Layer { page: pages.save_segment(image.clone()), clip: None, as_of: changed_at });
        let late = segment::late(image, sealed);
        (self.changes, self.is_upper) = ((!late.is_empty()).then(|| Arc::new(late)), false);
        self.note_crowding();
    }

    /// Leaves a segment with its first page and a patch of all its late records.
    pub(crate) fn tidy_segment(
        &mut self,
        sealed: Revision,
        changed_at: Index,
        pages: &mut Pages,
    ) -> Result<(), Unread> {
        if self.image.is_some() || !self.is_laid_out() {
            self.fetch(pages)?;
            self.lay_out(sealed, changed_at, pages);
        } else {
            pages.request(self.pages().skip(1))?;
            let upper: Vec<_> = self.pages().skip(1).map(|page| pages.take(page)).collect();
            let late = overlay(upper.iter().chain(self.patch()).map(|page| (&**page, None)), true);
            self.layers.truncate(1);
            (self.changes, self.is_upper) = (Some(Arc::new(late)), false);
        }
        self.note_crowding();
        Ok(())
    }

    /// Returns all that lies above the first page of a segment that is laid out, with its deletions if they are wanted.
    pub fn late_changes(
        &self,
        with_deletions: bool,
        pages: &mut Pages,
        cache: &mut Cache,
    ) -> Result<Records, Unread> {
        // Only the first page has a directory, so any one part of the others is all of them.
        let parts =
            parts_at(self.lower_layers()[1..].iter(), Point::End, ReadAhead::default(), pages, cache)?;
        let stack = parts.iter().map(|(_, part)| &part.records).chain(&self.changes);
        Ok(overlay(stack.map(|page| (&**page, None)), with_deletions))
    }

    /// Returns the records around `point` of a segment with these `fences`, for about one of its leaves. If that has to be
    /// read, so is what lies `ahead`. An ordinary leaf is read like this once it is damaged, since its first page has parts too.
    pub(crate) fn read_part(
        &self,
        fences: &Fences,
        point: Point<'_>,
        ahead: ReadAhead<'_>,
        pages: &mut Pages,
        cache: &mut Cache,
    ) -> Result<PagePart, Unread> {
        let layers = self.lower_layers().iter().filter(|layer| layer.covers(point));
        let parts = parts_at(layers, point, ahead, pages, cache)?;
        let mut fences = self.same_pages_around(point, fences);
        parts.iter().for_each(|(_, part)| narrow(&mut fences, &part.fences));
        let stack = || parts.iter().map(|(_, part)| &part.records).chain(&self.changes);
        if let Some((Layer { clip: None, .. }, first)) = parts.first().filter(|_| self.is_laid_out())
            && (self.is_segment || !first.records.has_deletions())
            && first.records.within(&fences).len() == first.records.len()
            && stack().skip(1).all(|late| late.within(&fences).len() == 0)
        {
            return Ok(PagePart { fences, records: first.records.clone() });
        }
        stack().for_each(|records| narrow(&mut fences, &surroundings(point, records)));
        let records = overlay(stack().map(|records| (&**records, Some(&fences))), false);
        Ok(PagePart { fences, records: Arc::new(records) })
    }

    /// Returns records that hold what this segment does for `key`, and anything for other keys. It reads a late page only if
    /// that may have the key.
    pub(crate) fn read_key(
        &self,
        key: &[u8],
        pages: &mut Pages,
        cache: &mut Cache,
    ) -> Result<Arc<Records>, Unread> {
        let may_hold = |layer: &&Layer<Page>| {
            layer.covers(Point::At(key)) && pages.filter(layer.page.id()).is_none_or(|keys| keys.passes(key))
        };
        let layers: SmallVec<[_; 2]> = self.lower_layers().iter().filter(may_hold).collect();
        let parts = parts_at(layers.into_iter(), Point::At(key), ReadAhead::default(), pages, cache)?;
        let mut stack = parts.iter().map(|(_, part)| &part.records).chain(&self.changes);
        let newest = stack.rfind(|records| records.get(key).is_some());
        Ok(newest
            .filter(|records| records.get(key).is_some_and(|record| record.value.is_some()))
            .cloned()
            .unwrap_or_default())
    }

    /// Returns the first of these keys that have the same pages, and in each of those that is damaged the same part. So the
    /// damage to one part does not cost its neighbours.
    pub fn first_alike(
        &self,
        keys: &Fences,
        search: HangSearch,
        pages: &mut Pages,
    ) -> Result<Fences, Unread> {
        let point = Point::At(&keys.low);
        let mut alike = self.same_pages_around(point, keys);
        for page in self.layers.iter().filter(|layer| layer.covers(point)).map(|layer| layer.page.id()) {
            if pages.damaged().contains(&page) {
                if page == self.layers[0].page.id() {
                    pages.locate_hang(page, if self.is_segment { usize::MAX } else { search as usize })?;
                }
                // The caller goes on to the following leaves.
                match pages.request_part(page, point, ReadAhead::ALL) {
                    Ok(part) => narrow(&mut alike, &part.fences),
                    Err(Unread::Damaged(_)) => {
                        pages.damaged_part(page, point).iter().for_each(|part| narrow(&mut alike, part))
                    }
                    Err(reading) => return Err(reading),
                }
            }
        }
        Ok(alike)
    }

    /// Returns the part of `fences` around `point` in which no page's clip begins or ends.
    pub(super) fn same_pages_around(&self, point: Point<'_>, fences: &Fences) -> Fences {
        let mut fences = fences.clone();
        for bound in self.layers.iter().flat_map(|layer| layer.clip.iter().flat_map(|clip| clip.bounds())) {
            if point.has_reached(bound) && *bound > fences.low {
                fences.low = bound.clone();
            } else if !point.has_reached(bound) && fences.high.is_above(bound) {
                fences.high = High::Key(bound.clone());
            }
        }
        fences
    }
}

/// How many hung reads it is worth to find the sound parts of an ordinary leaf. Each keeps one of the disk's thousand threads.
#[derive(Clone, Copy)]
pub enum HangSearch {
    /// A reader can wait for the repair.
    None = 0,
    /// The replica of a lost group is kept anyway, and its sound pages need the threads first.
    Brief = 16,
    /// The leaf is about to be replaced.
    Thorough = 512,
}

/// Returns the part at `point` of each layer's page, once all are at hand. Those that have just been read enter the cache.
fn parts_at<'a>(
    layers: impl Iterator<Item = &'a Layer<Page>>,
    point: Point<'_>,
    ahead: ReadAhead<'_>,
    pages: &mut Pages,
    cache: &mut Cache,
) -> Result<LayerParts<'a>, Unread> {
    let (mut parts, mut unread) = (LayerParts::new(), None);
    for layer in layers {
        let page = layer.page.id();
        match cache.part(page, point).map_or_else(|| pages.request_part(page, point, ahead), Ok) {
            Ok(part) => parts.push((layer, part)),
            Err(damaged @ Unread::Damaged(_)) => return Err(damaged),
            Err(reading) => unread = Some(reading),
        }
    }
    unread.map_or(Ok(()), Err)?;
    for (layer, part) in &parts {
        if let Some(part) = pages.take_part(layer.page.id(), &part.fences.low) {
            cache.admit_part(layer.page.id(), part);
        }
    }
    Ok(parts)
}

fn narrow(fences: &mut Fences, to: &Fences) {
    *fences = fences.intersect(to).expect("both cover the point");
}

/// Returns fences around `point` that enclose about [`COMBINED_BYTES`] of the records.
fn surroundings(point: Point<'_>, records: &Records) -> Fences {
    let reach = (records.len() * COMBINED_BYTES / 2 / records.bytes().max(1)).max(1);
    let position = match point {
        Point::At(key) | Point::Below(key) => records.position(key),
        Point::End => records.len(),
    };
    let key_at = |position| Key::from(records.at(position).key);
    let low = position.checked_sub(reach).filter(|&start| start > 0).map_or_else(Key::first, key_at);
    let high = Some(position + reach).filter(|&end| end < records.len()).map(key_at);
    Fences { low, high: high.map_or(High::End, High::Key) }
}
