//! Flow control between a machine and the threads that read its disk.
//!
//! Those can read pages faster than a busy machine takes them, and all that they have read is in memory meanwhile. So the
//! disk is given only so many bytes to read at a time. The other requests wait here in order, as they would in its own queue.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::Time;
use crate::storage::{DiskRequest, PageId};

/// A read keeps others waiting for no longer than this, since it may hang.
pub const READ_COUNTS_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct ReadWindow {
    /// Each with about how many bytes it will bring.
    waiting: VecDeque<(PageId, DiskRequest, usize)>,
    /// The reads that the disk has, each with its bytes and the last tick before it was handed over.
    begun: BTreeMap<PageId, (usize, Time)>,
    begun_bytes: usize,
    ticked_at: Time,
}

impl ReadWindow {
    pub fn push(&mut self, id: PageId, request: DiskRequest, bytes: usize) {
        self.waiting.push_back((id, request, bytes));
    }

    /// Returns the next request, unless the disk already has `most_bytes` to read.
    pub fn pop(&mut self, most_bytes: usize) -> Option<DiskRequest> {
        if self.begun_bytes >= most_bytes {
            return None;
        }
        let (id, request, bytes) = self.waiting.pop_front()?;
        // A segment is read again in parts while an earlier read of it hangs.
        self.end(id);
        self.begun.insert(id, (bytes, self.ticked_at));
        self.begun_bytes += bytes;
        Some(request)
    }

    pub fn end(&mut self, id: PageId) {
        self.begun_bytes -= self.begun.remove(&id).map_or(0, |(bytes, _)| bytes);
    }

    pub fn tick(&mut self, now: Time) {
        self.ticked_at = now;
        self.begun.retain(|_, (_, since)| now - *since < READ_COUNTS_FOR);
        self.begun_bytes = self.begun.values().map(|(bytes, _)| bytes).sum();
    }
}
