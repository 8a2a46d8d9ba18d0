//! Segments that pass through the machine in the form in which the disk stores them. Its own thread never looks inside one.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::storage::PageId;
use crate::storage::segment::Layout;

/// The encoded pages that are on their way to the store. None can be read until it is there.
#[derive(Default)]
pub struct EncodedPages {
    /// The memory that each takes, from the request for its layout on, and the sum of that.
    unstored: BTreeMap<PageId, usize>,
    bytes: usize,
    unsubmitted: Vec<(PageId, Bytes)>,
    layouts: BTreeMap<PageId, Layout>,
}

impl EncodedPages {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_unstored(&self, id: PageId) -> bool {
        self.unstored.contains_key(&id)
    }

    pub fn has_unsubmitted(&self) -> bool {
        !self.unsubmitted.is_empty()
    }

    /// Counts a page as taking so much memory until it is stored.
    pub fn expect(&mut self, id: PageId, bytes: usize) {
        self.bytes = self.bytes + bytes - self.unstored.insert(id, bytes).unwrap_or(0);
    }

    /// Queues a page for the store. One that this machine has laid out comes with its `layout`.
    pub fn add(&mut self, id: PageId, page: Bytes, layout: Option<Layout>) {
        self.expect(id, page.len());
        self.unsubmitted.push((id, page));
        self.layouts.extend(layout.map(|layout| (id, layout)));
    }

    pub fn take_unsubmitted(&mut self) -> Vec<(PageId, Bytes)> {
        std::mem::take(&mut self.unsubmitted)
    }

    pub fn handle_stored(&mut self, id: PageId) {
        self.bytes -= self.unstored.remove(&id).unwrap_or(0);
    }

    /// Takes the layout of a page once that is stored.
    pub fn take_layout(&mut self, id: PageId) -> Option<Layout> {
        if self.is_unstored(id) { None } else { self.layouts.remove(&id) }
    }
}
