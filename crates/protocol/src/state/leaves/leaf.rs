//! A leaf's records, wherever they are.
//!
//! On disk a leaf is a stack of immutable pages, each holding changes to those beneath it. That lets every
//! log entry be applied without reading the disk: a write to a cold leaf joins its patch, and the parts of a
//! cold leaf that splits share its pages. So a slow or damaged page never holds up a group's log, and a late
//! upload costs a small page rather than a rewritten leaf.

mod excerpt;
mod layout;
mod mend;
mod recount;
mod segment;

use std::sync::Arc;

use rightlink_tree::{Fences, Key, Point, Record, Records};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::excerpt::FirstRows;
pub use self::layout::{EncodedSegment, PendingLayout};
pub use self::segment::HangSearch;
use crate::Index;
use crate::admin::recovery::{Delta, SoundPart};
use crate::base::extension::extension;
use crate::persist::{KeyFilter, Page, Pages, Unread};
use crate::storage::segment::ReadAhead;
use crate::storage::{PageId, Size, Stack};

/// A leaf with more pages than this is read, so that those above the first can be written again as one.
const MAX_LAYERS: usize = 4;
/// A disk frees only whole sectors, so no leaf is written again for less than this of deleted records.
const HOLLOW_BYTES: usize = 4 << 10;
/// A leaf that is not in memory keeps its upper pages there while they hold no more than this. Each save writes them again.
const KEPT_UPPER_BYTES: usize = 4 << 10;
/// No leaf stays whole once it has taken in this much.
const SPLITTING_BYTES: usize = 96 << 10;
/// A busy edge takes in several leaves' worth while its split is being committed, and a bulk load over a megabyte.
const EDGE_ROOM: usize = 2 << 20;

#[derive(Clone, Debug)]
pub struct Leaf {
    /// Oldest first. If there are none, `image` is the only copy.
    layers: Layers,
    /// The *patch*: changes that are in no layer yet.
    ///
    /// If `is_upper`, there is no patch, and this is what all the layers above the first hold. The next patch starts from it and
    /// replaces them, so that late uploads do not pile up. It outlasts the image if it is small, and a read then needs only the
    /// first page.
    changes: Option<Arc<Records>>,
    is_upper: bool,
    /// The layers and the patch, combined.
    image: Option<Arc<Records>>,
    /// Its [`Size`], in half the memory.
    records: u32,
    bytes: u32,
    /// See [`SoundPart::merged_at`].
    merged_at: Index,
    /// Read since the cache last looked.
    used: bool,
    /// Whether its node is a [segment].
    is_segment: bool,
    /// Whether too much lies above its first page: late records in a segment, or changes that hide much of that page.
    is_crowded: bool,
    /// How many bytes of the image the cache has counted.
    cached: u32,
}

/// Most leaves have one page, which then needs no allocation of its own.
type Layers = SmallVec<[Layer<Page>; 1]>;
pub(super) type Claims = SmallVec<[Page; 2]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Layer<P> {
    page: P,
    /// Set if only a part of the page belongs to this leaf, or soon will.
    clip: Option<Box<Fences>>,
    /// The entry that had last changed the leaf when the page was made.
    as_of: Index,
}

/// A leaf as a checkpoint names it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct LeafRow {
    layers: Vec<Layer<PageId>>,
    size: Size,
    merged_at: Index,
    #[serde(skip)]
    ext: LeafRowExt,
}

extension! {
    pub struct LeafRowExt for LeafRow {
        /// The keys of a segment's last page, if that has its late records.
        1 => late_keys: KeyFilter,
    }
}

impl LeafRow {
    /// Gives `pages` the filter that was saved with the row.
    pub fn restore_filter(&mut self, pages: &mut Pages) {
        if let Some(last) = self.layers.last().filter(|_| self.ext != LeafRowExt::default()) {
            pages.set_filter(last.page, std::mem::take(&mut self.ext.late_keys));
        }
    }
}

impl<P> Layer<P> {
    fn map_page<Q>(&self, convert: impl FnOnce(&P) -> Q) -> Layer<Q> {
        Layer { page: convert(&self.page), clip: self.clip.clone(), as_of: self.as_of }
    }
}

impl Layer<Page> {
    /// Returns the same page for only those of its keys that are within `fences`, if there are any.
    fn clipped_to(&self, fences: &Fences) -> Option<Layer<Page>> {
        let clip = self.clip.as_ref().map_or(Some(fences.clone()), |clip| clip.intersect(fences))?;
        Some(Layer { page: self.page.clone(), clip: Some(Box::new(clip)), as_of: self.as_of })
    }

    fn covers(&self, point: Point<'_>) -> bool {
        self.clip.as_ref().is_none_or(|clip| clip.covers(point))
    }
}

/// Returns the records of these layers' pages, which must be at hand.
fn take_pages(layers: &[Layer<Page>], pages: &mut Pages) -> Vec<Arc<Records>> {
    let read = |layer: &Layer<Page>| match layer.clip {
        Some(_) if layer.page.is_shared() => pages.share(layer.page.id()),
        _ => pages.take(layer.page.id()),
    };
    layers.iter().map(read).collect()
}

/// Returns the records and the bytes as a leaf keeps them.
fn narrowed(size: Size) -> (u32, u32) {
    [size.records, size.bytes].map(|number| u32::try_from(number).unwrap_or(u32::MAX)).into()
}

impl Leaf {
    pub fn empty() -> Leaf {
        Leaf::new(Arc::default())
    }

    pub fn new(image: Arc<Records>) -> Leaf {
        let leaf = Leaf::stacked(Layers::new(), Size::of(&image));
        Leaf { image: Some(image), ..leaf }
    }

    pub fn from_row(row: LeafRow, mut adopt: impl FnMut(PageId) -> Page) -> Leaf {
        if row.layers.is_empty() {
            return Leaf::empty();
        }
        let layers = row.layers.iter().map(|layer| layer.map_page(|&id| adopt(id)));
        Leaf { merged_at: row.merged_at, ..Leaf::stacked(layers.collect(), row.size) }
    }

    fn stacked(layers: Layers, size: Size) -> Leaf {
        let (merged_at, (records, bytes)) = (Index::default(), narrowed(size));
        Leaf {
            layers,
            changes: None,
            is_upper: false,
            image: None,
            records,
            bytes,
            merged_at,
            used: false,
            is_segment: false,
            is_crowded: false,
            cached: 0,
        }
    }

    /// This is exact while the leaf is in memory. Otherwise each write is taken for a new key, until a [recount](Leaf::recount).
    pub fn size(&self) -> Size {
        Size { records: self.records as usize, bytes: self.bytes as usize }
    }

    /// Returns the number of its records, if that is known without reading it. A leaf's only page was written from its image.
    pub fn exact_records(&self) -> Option<usize> {
        let is_one_page = self.layers.len() == 1 && self.changes.is_none() && !self.is_clipped();
        (self.image.is_some() || is_one_page).then_some(self.records as usize)
    }

    fn patch(&self) -> Option<&Arc<Records>> {
        self.changes.as_ref().filter(|_| !self.is_upper)
    }

    fn forget_upper(&mut self) {
        if std::mem::take(&mut self.is_upper) {
            self.changes = None;
        }
    }

    /// Says whether these changes are few enough to stay in memory as all that lies above the first page.
    fn is_small_upper(&self, changes: &Records) -> bool {
        changes.bytes() <= if self.is_segment { segment::LATE_BYTES } else { KEPT_UPPER_BYTES }
    }

    /// Drops the upper pages from the memory of a leaf that has no image, unless they are small and there `is_room`.
    pub(crate) fn forget_upper_unless_kept(&mut self, is_room: bool) {
        let is_kept = is_room && self.changes.as_ref().is_some_and(|upper| self.is_small_upper(upper));
        if self.image.is_none() && !is_kept {
            self.forget_upper();
        }
    }

    /// Returns the memory of the upper pages that it keeps.
    #[inline]
    pub fn upper_bytes(&self) -> usize {
        self.changes.as_ref().filter(|_| self.is_upper).map_or(0, |upper| upper.memory())
    }

    /// Returns the memory that only a save can free.
    pub fn unsaved_bytes(&self) -> usize {
        let unsaved = if self.layers.is_empty() { self.image.as_ref() } else { self.patch() };
        unsaved.map_or(0, |records| records.memory())
    }

    /// Returns claims that keep its pages from being freed.
    pub(super) fn claims(&self) -> Claims {
        self.layers.iter().map(|layer| layer.page.clone()).collect()
    }

    /// Returns the layers that lie beneath `changes`.
    fn lower_layers(&self) -> &[Layer<Page>] {
        if self.is_upper { &self.layers[..1] } else { &self.layers }
    }

    /// Whether something else holds one of its pages, as a clone of the leaf does.
    pub fn shares_a_page(&self) -> bool {
        self.layers.iter().any(|layer| layer.page.is_shared())
    }

    pub fn is_segment(&self) -> bool {
        self.is_segment
    }

    pub fn image(&self) -> Option<&Arc<Records>> {
        self.image.as_ref()
    }

    pub fn pages(&self) -> impl Iterator<Item = PageId> + Clone {
        self.layers.iter().map(|layer| layer.page.id())
    }

    /// Returns roughly what it takes of the disk, given the sizes of the stored pages. What is yet to be stored counts in full.
    pub fn disk_bytes(&self, page_bytes: impl Fn(PageId) -> Option<u64>) -> u64 {
        let share = |layer: &Layer<Page>| {
            let sharers = if layer.clip.is_some() { layer.page.claims() } else { 1 };
            Some(page_bytes(layer.page.id())? / sharers as u64)
        };
        let stored = self.layers.iter().map(share).sum::<Option<u64>>().filter(|_| !self.layers.is_empty());
        stored.map_or(self.bytes.into(), |bytes| bytes + self.patch().map_or(0, |patch| patch.bytes() as u64))
    }

    /// Returns its pages and its patch, unless it is only in memory.
    pub fn stack(&self) -> Option<Stack<PageId>> {
        (!self.layers.is_empty()).then(|| self.stack_of(self.pages()))
    }

    /// `pages` stand for those of the layers.
    fn stack_of<P>(&self, pages: impl IntoIterator<Item = P>) -> Stack<P> {
        let clips = self.layers.iter().map(|layer| layer.clip.clone());
        Stack { pages: pages.into_iter().zip(clips).collect(), patch: self.patch().cloned() }
    }

    pub fn write(&mut self, change: Record<'_>) {
        // A bulk load cuts an empty part out of a segment. That has no patch to tell by, but all that it takes is late.
        self.is_crowded |= self.is_segment && self.records == 0 && change.value.is_some();
        match &mut self.image {
            Some(image) => {
                Arc::make_mut(image).apply(change);
                (self.records, self.bytes) = narrowed(Size::of(image));
            }
            None if change.value.is_some() => {
                self.records = self.records.saturating_add(1);
                self.bytes = self.bytes.saturating_add(change.packed_len() as u32);
            }
            None => self.records = self.records.saturating_sub(1),
        }
        if !self.layers.is_empty() {
            self.reopen_upper();
            let patch = Arc::make_mut(self.changes.get_or_insert_default());
            patch.insert(change);
            let is_large = patch.bytes() > self.size().bytes / 4;
            if self.is_segment {
                self.note_crowding();
            }
            if is_large {
                self.flatten();
            }
        }
    }

    /// Notes that the entry `at` has given the leaf the keys of an empty neighbour.
    pub fn note_merge(&mut self, at: Index) {
        self.merged_at = at;
    }

    pub fn merged_at(&self) -> Index {
        self.merged_at
    }

    fn reopen_upper(&mut self) {
        if std::mem::take(&mut self.is_upper) {
            self.layers.truncate(1);
        }
    }

    /// The part of this leaf inside `fences`, which is one of `parts`.
    pub fn part(&self, fences: &Fences, parts: usize) -> Leaf {
        if let Some(image) = &self.image {
            // The last part is usually an edge, and will be as large as the whole within moments.
            let room = if image.iter().next_back().is_some_and(|last| fences.contains(last.key)) {
                (self.size().bytes + self.size().bytes / 8).min(EDGE_ROOM)
            } else {
                0
            };
            return Leaf::new(Arc::new(image.clip_with_room(fences, room)));
        }
        let size = Size { records: self.size().records / parts, bytes: self.size().bytes / parts };
        let mut part =
            Leaf::stacked(self.layers.iter().filter_map(|layer| layer.clipped_to(fences)).collect(), size);
        part.merged_at = self.merged_at;
        part.changes = self.patch().map(|patch| Arc::new(patch.clip(fences)));
        if part.layers.is_empty() { Leaf::new(part.combine(Vec::new())) } else { part }
    }

    /// The same leaf, without the records that its pages can bring back.
    pub fn uncached(mut self) -> Leaf {
        self.uncache();
        self
    }

    /// Makes a clone fit to be a leaf of its own, of which the cache knows nothing yet.
    pub fn detached(self) -> Leaf {
        Leaf { cached: 0, ..self.uncached() }
    }

    pub fn uncache(&mut self) {
        self.drop_image(false);
    }

    /// Does the same, but keeps small upper pages if there `is_room`.
    pub(crate) fn drop_image(&mut self, is_room: bool) {
        if !self.layers.is_empty() {
            self.image = None;
            self.forget_upper_unless_kept(is_room);
        }
    }

    /// Asks for the pages that [`Leaf::fetch`] needs, and says whether they are all at hand.
    pub fn request_pages(&self, pages: &mut Pages) -> Result<(), Unread> {
        if self.image.is_some() {
            return Ok(());
        }
        pages.request_sized(self.lower_layers().iter().map(|layer| layer.page.id()), self.size().bytes)
    }

    /// The leaf's records, or what they are waiting for.
    pub fn fetch(&mut self, pages: &mut Pages) -> Result<&Arc<Records>, Unread> {
        self.request_pages(pages)?;
        if self.image.is_none() {
            let mut pages = take_pages(self.lower_layers(), pages);
            if pages.len() > 1 && !self.is_clipped() {
                self.gather_upper(&pages.split_off(1));
            }
            let image = self.combine(pages);
            (self.records, self.bytes) = narrowed(Size::of(&image));
            self.image = Some(image);
        } else {
            self.used = true;
        }
        Ok(self.image.as_ref().expect("just set"))
    }

    fn gather_upper(&mut self, pages: &[Arc<Records>]) {
        let mut upper = pages[0].clone();
        for changes in pages[1..].iter().chain(self.patch()) {
            changes.iter().for_each(|change| _ = Arc::make_mut(&mut upper).insert(change));
        }
        let has_patch = self.patch().is_some();
        (self.changes, self.is_upper) = (Some(upper), true);
        if has_patch {
            self.reopen_upper();
            if self.is_segment {
                self.note_crowding();
            }
        }
    }

    /// Lays the changes over `pages`, which are those of the lower layers.
    fn combine(&self, pages: Vec<Arc<Records>>) -> Arc<Records> {
        if self.is_segment && !self.is_laid_out() {
            return self.stack_of(pages).combine();
        }
        let clipped = pages.into_iter().zip(&self.layers).map(|(page, layer)| match &layer.clip {
            Some(clip) => Arc::new(page.clip(clip)),
            None => page,
        });
        let mut stack = clipped.chain(self.changes.clone()).peekable();
        // A patch can end up at the bottom, when a split leaves it nothing to lie on.
        let mut image = stack.next_if(|page| !page.has_deletions()).unwrap_or_default();
        for changes in stack {
            let image = Arc::make_mut(&mut image);
            changes.iter().for_each(|change| image.apply(change));
        }
        image
    }

    /// Reads the pages that are not damaged, and returns what they and the patch hold within `keys`. If those are all
    /// [alike](Leaf::first_alike), it also has what is sound of the damaged pages.
    pub fn sound_part(
        &self,
        keys: &Fences,
        changed_at: Index,
        pages: &mut Pages,
    ) -> Result<SoundPart, Unread> {
        let begin = |after| Delta { after, up_to: changed_at, changes: Records::default() };
        if let Some(image) = &self.image {
            let deltas = vec![Delta { changes: image.clip(keys), ..begin(None) }];
            return Ok(SoundPart { deltas, merged_at: self.merged_at });
        }
        let layers =
            || self.layers.iter().filter(|layer| layer.clip.as_ref().is_none_or(|clip| clip.overlaps(keys)));
        let sound: Vec<_> =
            layers().map(|layer| layer.page.id()).filter(|page| !pages.damaged().contains(page)).collect();
        pages.request(sound.iter().copied())?;
        let (mut deltas, mut top, mut beneath) = (Vec::<Delta>::new(), begin(None), None);
        let add = |change: Record<'_>, top: &mut Delta, earlier: &mut Vec<Delta>| {
            earlier.iter_mut().for_each(|delta| delta.changes.remove(change.key));
            top.changes.insert(change);
        };
        for layer in layers() {
            let page = layer.page.id();
            let records = match sound.contains(&page) {
                true => Some(pages.share(page)),
                false => pages
                    .request_part(page, Point::At(&keys.low), ReadAhead::default())
                    .ok()
                    .filter(|part| part.fences.encloses(keys))
                    .map(|part| part.records),
            };
            let Some(records) = records else {
                let ended = std::mem::replace(&mut top, begin(Some(layer.as_of)));
                deltas.extend(beneath.take().map(|up_to| Delta { up_to, ..ended }));
                continue;
            };
            beneath = Some(layer.as_of);
            if let Some(clip) = keys.intersect(layer.clip.as_deref().unwrap_or(keys)) {
                records.within(&clip).for_each(|change| add(change, &mut top, &mut deltas));
            }
        }
        let patch = self.patch().into_iter().flat_map(|patch| patch.within(keys));
        patch.for_each(|change| add(change, &mut top, &mut deltas));
        deltas.push(top);
        Ok(SoundPart { deltas, merged_at: self.merged_at })
    }

    /// Whether reading the leaf and writing it again would save reads or free room.
    pub fn is_untidy(&self) -> bool {
        self.has_untidy_pages() || self.is_hollow()
    }

    /// Whether it is no segment, and its pages hold many records that have been deleted or overwritten. Only the compactor writes it again
    /// for that, since a full disk has room for only a few such leaves at a time.
    pub fn is_hollow(&self) -> bool {
        self.is_crowded && !self.is_segment
    }

    fn has_untidy_pages(&self) -> bool {
        self.has_most_pages() || self.is_clipped() || (self.is_segment && self.layers.len() > 2)
    }

    /// Whether it has as many pages as a read may need, so that it should be tidied before it is changed again.
    #[inline]
    pub fn has_most_pages(&self) -> bool {
        // The pages that a segment was sealed from lie side by side.
        let is_stacked = |layer: &&Layer<Page>| !self.is_segment || layer.clip.is_none();
        self.layers.len() > MAX_LAYERS && self.layers.iter().filter(is_stacked).count() > MAX_LAYERS
    }

    /// Whether one of its pages may have records that are not its own.
    pub fn is_clipped(&self) -> bool {
        self.layers.iter().any(|layer| layer.clip.is_some())
    }

    /// Gives up the pages that make it untidy, if it has been read. The next save makes up for them.
    pub fn tidy(&mut self) {
        if self.has_untidy_pages() {
            self.reopen_upper();
        }
        if self.has_untidy_pages() {
            self.flatten();
        }
    }

    /// Gives up the pages if the image can stand in for them, so that the next save writes it whole.
    pub fn flatten(&mut self) {
        if self.image.is_some() {
            self.layers = Layers::new();
            self.is_crowded &= self.is_segment;
            (self.changes, self.is_upper) = (None, false);
        }
    }

    /// Gives back the room that was kept for an edge, once the edge has passed.
    pub fn tighten(&mut self) {
        if let Some(image) = self.image.as_mut().filter(|image| image.is_loose()) {
            *image = Arc::new(image.clip(&Fences::all()));
        }
    }

    /// Puts whatever is only in memory into a page. `changed_at` is the entry that last changed the leaf.
    pub fn save(&mut self, changed_at: Index, pages: &mut Pages) -> LeafRow {
        self.tidy();
        let unsaved = if self.layers.is_empty() {
            self.image.clone()
        } else {
            self.changes.take_if(|_| !self.is_upper)
        };
        if let Some(records) = unsaved.filter(|records| !records.is_empty()) {
            if !self.is_segment && records.has_deletions() {
                let tombstones = records.iter().filter(|record| record.value.is_none()).count();
                let Size { records: left, bytes } = self.size();
                self.is_crowded |= tombstones > left / 4 && tombstones * bytes / left.max(1) >= HOLLOW_BYTES;
            }
            let is_small = pages.keeps_uppers && self.is_small_upper(&records);
            self.is_upper =
                self.layers.len() == 1 && !self.is_clipped() && (is_small || self.image.is_some());
            // A patch has room to grow, which a small one would keep for long.
            let kept = || if is_small { Arc::new(records.clip(&Fences::all())) } else { records.clone() };
            self.changes = self.is_upper.then(kept);
            // The parts of a leaf on disk inherit every page that may have keys of theirs. A busy edge would gather all that it
            // has ever written, and pass them on at each split.
            let will_be_shared =
                !self.is_segment && self.image.is_none() && records.bytes() > SPLITTING_BYTES;
            let clip = will_be_shared.then(|| {
                let (first, last) = (records.at(0), records.at(records.len() - 1));
                Box::new(Fences::new(first.key, Some(&Key::after(last.key))))
            });
            let filter = self.is_segment.then(|| KeyFilter::of(&records));
            let page = if self.layers.is_empty() { pages.save_leaf(records) } else { pages.save(records) };
            filter.into_iter().for_each(|filter| pages.set_filter(page.id(), filter));
            self.layers.push(Layer { page, clip, as_of: changed_at });
        }
        let layers = self.layers.iter().map(|layer| layer.map_page(Page::id));
        let late_keys = self.pages().last().filter(|_| self.is_segment).and_then(|page| pages.filter(page));
        let ext = LeafRowExt { late_keys: late_keys.cloned().unwrap_or_default() };
        LeafRow { layers: layers.collect(), size: self.size(), merged_at: self.merged_at, ext }
    }

    /// The memory that the cache could win back from this leaf, and has not counted yet. Growth is offered only once it
    /// comes to an eighth, since each offer takes an entry in the cache's queue.
    pub fn offer_to_cache(&mut self) -> Option<usize> {
        let memory = self.image.as_ref().filter(|_| !self.layers.is_empty())?.memory();
        let counted = self.cached as usize;
        (memory > counted + counted / 8).then(|| {
            self.cached = u32::try_from(memory).unwrap_or(u32::MAX);
            memory - counted
        })
    }

    /// Drops the image unless it was read lately or is the only copy. Returns its memory if it stays cached.
    pub fn evict(&mut self, keeps_upper: bool) -> Option<usize> {
        self.cached = 0;
        if !std::mem::take(&mut self.used) {
            self.drop_image(keeps_upper);
        }
        self.offer_to_cache()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 481.
    #[test]
    fn an_edge_that_is_not_cached_keeps_no_pages_of_the_leaves_that_it_has_left_behind() {
        let (mut edge, mut pages) = (Leaf::empty(), Pages::default());
        for first in (0..80).step_by(4) {
            (first..first + 4).for_each(|key| edge.write(Record::new(&[key], Some(&[0; 64 << 10]))));
            edge.save(Index::FOUNDING, &mut pages);
            edge.uncache();
            let mut left = edge.part(&Fences::new(&[first], Some(&[first + 3])), 2);
            assert_eq!(left.fetch(&mut pages).unwrap().len(), 3);
            edge = edge.part(&Fences::new(&[first + 3], None), 2);
        }
        assert_eq!((edge.pages().count(), edge.fetch(&mut pages).unwrap().len()), (2, 1));
    }

    #[test]
    fn the_cache_counts_what_a_leaf_has_grown_by_since_it_was_admitted() {
        let (mut leaf, mut pages, mut counted) = (Leaf::empty(), Pages::default(), 0);
        for value_bytes in [1, 100, 10_000, 30_000] {
            leaf.write(Record::new(b"key", Some(&vec![0; value_bytes])));
            leaf.save(Index::FOUNDING, &mut pages);
            counted += leaf.offer_to_cache().unwrap_or(0);
            assert!(counted >= value_bytes, "{counted} bytes are counted of {value_bytes}");
            assert_eq!(leaf.offer_to_cache(), None);
        }
        assert_eq!(Some(counted), leaf.image().map(|image| image.memory()));
    }
}
