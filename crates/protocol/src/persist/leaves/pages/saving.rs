//! Pages on their way to the store.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{Records, Revision};

use super::{Page, Pages};
use crate::Time;
use crate::base::planted::planted;
use crate::storage::segment::{Layout, LayoutRequest};
use crate::storage::{DiskRequest, PageId, Stack, StoreWrite};

/// Snapshots and repairs pull no more while this much waits in memory for the store.
const BEHIND_BYTES: usize = 16 << 20;

impl Pages {
    pub fn save(&mut self, records: Arc<Records>) -> Page {
        let page = self.adopt(PageId(self.last_id + 1));
        self.unstored_bytes += records.bytes();
        self.unsubmitted_bytes += records.bytes();
        self.unsubmitted.push(page.id());
        self.large_reads.note_page(page.id(), records.bytes());
        self.unstored.insert(page.id(), records);
        page
    }

    /// Saves a page that is all of a leaf.
    pub fn save_leaf(&mut self, records: Arc<Records>) -> Page {
        let page = self.save(records);
        self.unsubmitted_leaves.insert(page.id());
        page
    }

    /// Saves a page whose leaves can be read one at a time.
    pub fn save_segment(&mut self, records: Arc<Records>) -> Page {
        let page = self.save(records);
        self.unsubmitted_segments.push(page.id());
        page
    }

    /// Has the disk make a segment's page from a stack of about so many `bytes`, and store it.
    pub fn lay_out(&mut self, stack: Stack<Arc<Records>>, bytes: usize, sealed: Revision) -> Page {
        let page = self.adopt(PageId(self.last_id + 1));
        self.encoded.expect(page.id(), bytes);
        let request = LayoutRequest { stack, limits: self.leaf_limits(), sealed };
        self.requests.push(page.id(), DiskRequest::LayOut(page.id(), Box::new(request)), 0);
        page
    }

    pub fn handle_laid_out(&mut self, id: PageId, page: Bytes, layout: Layout) {
        self.encoded.add(id, page, Some(layout));
    }

    /// Takes the outcome of [`Pages::lay_out`], once its page can be read.
    pub fn take_layout(&mut self, page: &Page) -> Option<Layout> {
        self.encoded.take_layout(page.id())
    }

    /// Says whether some segment is being laid out, or is waiting for the store.
    pub fn has_unstored_segment(&self) -> bool {
        self.encoded.bytes() > 0
    }

    /// Saves a page as another replica's disk has encoded it. Reads of it wait until it is stored.
    pub fn save_encoded(&mut self, encoded: Bytes) -> Page {
        let page = self.adopt(PageId(self.last_id + 1));
        self.note_copied(encoded.len());
        self.encoded.add(page.id(), encoded, None);
        page
    }

    /// Notes that so much of what has just been saved is a copy of another replica.
    pub fn note_copied(&mut self, bytes: usize) {
        self.copied_bytes += bytes;
    }

    /// Says whether the disk has the page, so that it can be asked for as it is encoded.
    pub fn is_stored(&self, id: PageId) -> bool {
        !self.unstored.contains_key(&id) && !self.encoded.is_unstored(id)
    }

    pub fn unstored_bytes(&self) -> usize {
        self.unstored_bytes + self.encoded.bytes()
    }

    /// Whether so much waits for the store that nothing should be fetched for it.
    pub fn is_store_behind(&self) -> bool {
        self.unstored_bytes() > BEHIND_BYTES
    }

    /// Says whether some write is waiting for the store to finish another.
    pub fn has_queued_write(&self) -> bool {
        self.submitted.len() > 1
    }

    /// Whether work that can wait should, to leave the store to snapshots and repairs.
    pub fn is_store_busy(&self) -> bool {
        self.unstored_bytes() > BEHIND_BYTES / 2
    }

    /// For how long writes have been outstanding with none finished.
    pub fn store_stall(&self, now: Time) -> Duration {
        now - self.stored_at
    }

    /// Adds to `write` the pages that were saved since the last one.
    pub fn submit(&mut self, mut write: StoreWrite) -> DiskRequest {
        let mut ids = std::mem::take(&mut self.unsubmitted);
        write.is_copied =
            2 * std::mem::take(&mut self.copied_bytes) > std::mem::take(&mut self.unsubmitted_bytes);
        write.pages = ids.iter().map(|id| (*id, self.unstored[id].clone())).collect();
        write.encoded = self.encoded.take_unsubmitted();
        ids.extend(write.encoded.iter().map(|&(id, _)| id));
        let limits = self.leaf_limits();
        write.segments = self.unsubmitted_segments.drain(..).map(|id| (id, limits)).collect();
        write.leaves = std::mem::take(&mut self.unsubmitted_leaves);
        // The disk writes whole blocks, and small pages share them only if they come together.
        write.pages.sort_by_key(|(_, records)| records.bytes());
        if write.covers.is_some() || planted!(FreePageEarly) {
            // Only a checkpoint may free a page: until then, the rows on disk may still name it.
            let mut released = self.released.lock().expect("no holder panics");
            write.free = released.extract_if(.., |id| !self.is_in_use(*id)).collect();
            self.filter_bytes -= write
                .free
                .iter()
                .filter_map(|id| self.filters.remove(id))
                .map(|old| old.memory())
                .sum::<usize>();
            for &id in &write.free {
                self.encoded.take_layout(id);
                self.large_reads.forget_page(id);
            }
            let stuck = released.iter().filter(|id| self.stuck.contains_key(id));
            write.free.iter().chain(stuck).for_each(|id| _ = self.damaged.remove(id));
        }
        self.submitted.push_back((ids, write.covers.is_some()));
        DiskRequest::Store(write)
    }

    /// Returns whether the write that is now durable was a checkpoint.
    pub fn handle_stored(&mut self) -> bool {
        let (ids, was_checkpoint) = self.submitted.pop_front().expect("a write was submitted");
        self.stored_at = self.ticked_at;
        for id in ids {
            match self.unstored.remove(&id) {
                Some(records) => self.unstored_bytes -= records.bytes(),
                None => self.encoded.handle_stored(id),
            }
        }
        was_checkpoint
    }
}
