//! How a [segment](super::segment) comes by its first page without the machine's thread touching its records: the disk makes that
//! page from the old ones, or another replica sends its own as it is stored.

use std::sync::Arc;

use bytes::Bytes;
use rightlink_tree::{Records, Revision};
use serde::{Deserialize, Serialize};

use super::{Layer, Leaf, narrowed, take_pages};
use crate::Index;
use crate::persist::{KeyFilter, Page, Pages, Unread};
use crate::storage::segment::Layout;
use crate::storage::{PageId, Size};

/// A page that the disk is making. The segment goes on serving reads and taking writes on its old pages meanwhile.
pub struct PendingLayout {
    pub page: Page,
    /// The layers that it is made from. Their ids are not used again, so it need not keep their pages.
    replaces: Vec<Layer<PageId>>,
    as_of: Index,
    /// What the segment's size was taken to be.
    estimate: Size,
}

/// A segment's first page as a disk has encoded it, and what another replica must know to use it.
#[derive(Debug, Serialize, Deserialize)]
pub struct EncodedSegment {
    page: Bytes,
    as_of: Index,
    merged_at: Index,
    /// That of the whole segment, with its late changes.
    size: Size,
}

impl Leaf {
    /// Returns an upper bound on the size of its records. Its pages must be at hand, and stay so.
    pub(crate) fn most_bytes(&self, pages: &Pages) -> usize {
        let of_layer = |layer: &Layer<Page>| match (pages.share(layer.page.id()), &layer.clip) {
            (page, Some(clip)) => page.within(clip).map(|record| record.packed_len()).sum(),
            (page, None) => page.bytes(),
        };
        match &self.image {
            Some(image) => image.bytes(),
            None => self.layers.iter().map(of_layer).chain(self.patch().map(|patch| patch.bytes())).sum(),
        }
    }

    /// Begins to lay out a segment whose changes are all in pages, once those have been read.
    pub(crate) fn begin_layout(
        &self,
        sealed: Revision,
        changed_at: Index,
        pages: &mut Pages,
    ) -> Result<PendingLayout, Unread> {
        assert!(self.patch().is_none(), "a patch would stay above the new page");
        pages.request(self.pages())?;
        let stack = self.stack_of(take_pages(&self.layers, pages));
        Ok(PendingLayout {
            page: pages.lay_out(stack, self.size().bytes, sealed),
            replaces: self.layers.iter().map(|layer| layer.map_page(Page::id)).collect(),
            as_of: changed_at,
            estimate: self.size(),
        })
    }

    /// Puts the new page in the place of those that it was made from. The node must still have the same version. If some of
    /// those pages have been replaced since, the work was in vain.
    pub(crate) fn finish_layout(&mut self, pending: PendingLayout, layout: Layout, pages: &mut Pages) {
        let PendingLayout { page, replaces, as_of, estimate } = pending;
        let lowest = self.layers.iter().take(replaces.len()).map(|layer| (layer.page.id(), &layer.clip));
        if lowest.ne(replaces.iter().map(|layer| (layer.page, &layer.clip))) {
            return;
        }
        let is_unchanged = self.layers.len() == replaces.len() && self.patch().is_none();
        self.is_crowded |= self.is_crowded_by(&layout.late);
        let late = (!layout.late.is_empty()).then(|| {
            let (filter, page) = (KeyFilter::of(&layout.late), pages.save(layout.late));
            pages.set_filter(page.id(), filter);
            page
        });
        let new = [page].into_iter().chain(late).map(|page| Layer { page, clip: None, as_of });
        self.forget_upper();
        self.layers = new.chain(self.layers.drain(replaces.len()..)).collect();
        if self.image.is_none() && is_unchanged {
            // Counts rely on this being exact. A read may have corrected the estimate since the layout began.
            (self.records, self.bytes) = narrowed(layout.size);
        } else if self.image.is_none() {
            (self.records, self.bytes) = narrowed(Size {
                records: (self.size().records + layout.size.records).saturating_sub(estimate.records),
                bytes: (self.size().bytes + layout.size.bytes).saturating_sub(estimate.bytes),
            });
        }
    }

    /// Returns the first page of a segment that is laid out and stored, and not in memory.
    pub fn encoded_page(&self, pages: &Pages) -> Option<PageId> {
        let is_on_disk = self.is_segment && self.is_laid_out() && self.image.is_none();
        self.pages().next().filter(|&first| is_on_disk && pages.is_stored(first))
    }

    /// Describes this segment to a replica that is sent its encoded first `page`.
    pub fn with_encoded(&self, page: Bytes) -> EncodedSegment {
        EncodedSegment { page, as_of: self.layers[0].as_of, merged_at: self.merged_at, size: self.size() }
    }

    /// Returns a copy of another replica's segment, which has these [late changes](Leaf::late_changes).
    pub fn from_encoded(segment: EncodedSegment, late: Arc<Records>, pages: &mut Pages) -> Leaf {
        let EncodedSegment { page, as_of, merged_at, size } = segment;
        let first = Layer { page: pages.save_encoded(page), clip: None, as_of };
        let changes = (!late.is_empty()).then_some(late);
        let mut leaf = Leaf { changes, merged_at, is_segment: true, ..Leaf::stacked([first].into(), size) };
        leaf.note_crowding();
        leaf
    }
}

/// Bug 304: the read and the layout each corrected the same wrong estimate.
#[test]
fn a_segment_that_is_read_during_its_layout_is_counted_exactly() {
    use rightlink_tree::Record;
    let (mut leaf, mut pages, at) = (Leaf::empty(), Pages::default(), Index::FOUNDING);
    for change in [Record::new(b"kept", Some(b"value")), Record::new(b"absent", None)] {
        leaf.write(change);
        leaf.save(at, &mut pages);
        leaf.uncache();
    }
    let pending = leaf.begin_layout(Revision::NONE, at, &mut pages).expect("the pages are at hand");
    let size = Size::of(leaf.fetch(&mut pages).expect("the pages are at hand"));
    leaf.uncache();
    leaf.finish_layout(pending, Layout { size, late: Arc::default() }, &mut pages);
    assert_eq!(leaf.exact_records(), Some(1));
}
