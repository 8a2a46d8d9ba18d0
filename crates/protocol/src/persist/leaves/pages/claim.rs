//! Which pages some leaf still needs.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use super::Pages;
use crate::storage::PageId;

/// What a page takes in memory unless it is its leaf's first: a claim, a layer, and an entry in the disk's directory.
const FURTHER_PAGE_BYTES: usize = 144;

/// A claim on a page. When the last one is dropped, the next checkpoint frees the page.
#[derive(Clone, Debug)]
pub struct Page(Arc<Claim>);

#[derive(Debug)]
struct Claim {
    id: PageId,
    released: Arc<Mutex<Vec<PageId>>>,
}

impl Page {
    pub fn id(&self) -> PageId {
        self.0.id
    }

    /// Readies the processor's cache for [`Page::id`].
    pub fn prefetch(&self) {
        rightlink_tree::prefetch(&self.0.id);
    }

    pub fn is_shared(&self) -> bool {
        self.claims() > 1
    }

    pub fn claims(&self) -> usize {
        Arc::strong_count(&self.0)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let Ok(mut released) = self.released.lock() {
            released.push(self.id);
        }
    }
}

impl Pages {
    /// Claims a page that was found in the store.
    pub fn adopt(&mut self, id: PageId) -> Page {
        self.last_id = self.last_id.max(id.0);
        Page(Arc::new(Claim { id, released: self.released.clone() }))
    }

    /// Roughly the memory that keeps track of the pages that are claimed, beyond one for each of so many `leaves`.
    pub fn metadata_bytes_beyond(&self, leaves: usize) -> usize {
        // Each claim holds the list to which it will be released.
        let claimed = Arc::strong_count(&self.released) - 1;
        claimed.saturating_sub(leaves) * FURTHER_PAGE_BYTES + self.filter_bytes
    }

    pub fn has_released(&self) -> bool {
        let needs_checkpoint = |id: &PageId| !self.stuck.contains_key(id) || self.damaged.contains(id);
        self.released.lock().is_ok_and(|released| released.iter().any(needs_checkpoint))
    }

    /// Returns the pages that nothing claims, and that no checkpoint has freed yet.
    pub fn unfreed(&self) -> BTreeSet<PageId> {
        self.released.lock().expect("no holder panics").iter().copied().collect()
    }

    /// Whether the disk is reading or writing the page, so that no checkpoint can free it.
    pub fn is_in_use(&self, id: PageId) -> bool {
        self.reading.contains_key(&id)
            || self.stuck.contains_key(&id)
            || !self.is_stored(id)
            || self.wanted_parts.contains_key(&id)
            || self.excerpts.is_wanted(id)
    }
}
