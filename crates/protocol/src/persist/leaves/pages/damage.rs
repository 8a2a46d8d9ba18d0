//! Pages whose reads fail or hang, and what that says about the disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rightlink_tree::{Fences, Point};

use super::{Pages, READ_HANGS_AFTER, RETRY_INTERVAL, Unread};
use crate::Time;
use crate::persist::leaves::hang::Hang;
use crate::storage::{DiskRequest, PageId};

/// The disk counts as failing its reads once failures outnumber successes by this many. One bad sector causes fewer.
const FAILING_READS: u32 = 8;
pub(super) const RETRIES_PER_INTERVAL: usize = 1024;

impl Pages {
    /// Whether the last read of any of these pages has failed, or hangs.
    pub fn is_any_unsound(&self, mut ids: impl Iterator<Item = PageId>) -> bool {
        !(self.damaged.is_empty() && self.stuck.is_empty())
            && ids.any(|id| self.damaged.contains(&id) || self.stuck.contains_key(&id))
    }

    /// Returns the fences of the part at `point` of a damaged page, if that part is known to be unreadable.
    pub fn damaged_part(&self, id: PageId, point: Point<'_>) -> Option<Fences> {
        let known =
            self.damaged_parts.get(&id).and_then(|parts| parts.iter().find(|part| part.covers(point)));
        known.cloned().or_else(|| match self.hangs.get(&id) {
            Some(hang) => hang.suspect().filter(|suspect| suspect.covers(point)).cloned(),
            None => self.stuck.contains_key(&id).then(Fences::all),
        })
    }

    /// If a read of this page is stuck, [finds out](Hang) which of its parts can still be read. That makes two more reads hang, so it
    /// is not begun once so many may.
    pub fn locate_hang(&mut self, id: PageId, most_hung_reads: usize) -> Result<(), Unread> {
        let is_searched =
            self.stuck.len() + 2 * self.hangs.len() < most_hung_reads || self.hangs.contains_key(&id);
        if self.stuck.contains_key(&id) && is_searched && self.hangs.entry(id).or_default().next().is_some() {
            return Err(Unread::Reading(id));
        }
        Ok(())
    }

    /// Has the page read from the device, to see whether it is damaged. That it was sound a moment ago says nothing.
    pub fn verify(&mut self, id: PageId) {
        self.verify_by(DiskRequest::Verify, id);
    }

    /// Does the same for a page whose records nobody wants.
    pub fn scrub(&mut self, id: PageId) {
        self.verify_by(DiskRequest::Scrub, id);
    }

    fn verify_by(&mut self, read: fn(PageId) -> DiskRequest, id: PageId) {
        if !self.unstored.contains_key(&id) && !self.is_damaged(id) {
            self.begin_read(id, 0, read);
        }
    }

    /// A stuck page that was written off, and that some leaf turns out to need, becomes damaged again.
    pub(super) fn is_damaged(&mut self, id: PageId) -> bool {
        if self.stuck.contains_key(&id) {
            self.damaged.insert(id);
        }
        self.damaged.contains(&id)
    }

    /// Whether the page's last read failed, or its present one seems to hang.
    pub fn is_unreadable(&self, unread: Unread) -> bool {
        match unread {
            Unread::Reading(id) => {
                self.reading.get(&id).is_some_and(|&since| self.ticked_at - since >= READ_HANGS_AFTER)
            }
            Unread::Damaged(_) => true,
        }
    }

    /// Whether the page's read has not ended, and may only be waiting for a disk that serves none. That is so until a
    /// canary has been read whose read began much later.
    pub fn may_be_sound(&self, unread: Unread) -> bool {
        let since = match unread {
            Unread::Reading(id) if self.hangs.contains_key(&id) || self.large_reads.is_deferred(id) => {
                return true;
            }
            Unread::Reading(id) => self.reading.get(&id),
            Unread::Damaged(id) => self.stuck.get(&id),
        };
        since.is_some_and(|&since| since + READ_HANGS_AFTER > self.canary_read_at)
    }

    pub fn damaged(&self) -> &BTreeSet<PageId> {
        &self.damaged
    }

    /// No leaf needs this damaged page any more.
    pub fn write_off(&mut self, id: PageId) {
        self.damaged.remove(&id);
    }

    /// For how long reads have been outstanding with none finished.
    pub fn read_stall(&self, now: Time) -> Duration {
        if self.reading.is_empty() { Duration::ZERO } else { now - self.progress_at }
    }

    /// For how long the oldest of the stuck reads has been outstanding.
    pub fn stuck_for(&self, now: Time) -> Duration {
        self.stuck.values().min().map_or(Duration::ZERO, |&since| now - since)
    }

    /// Whether a stuck read may only be waiting for a device that serves none. The read that overtook it may have come
    /// from the system's cache, and a canary's does not. Until one has finished, no page may be given up.
    pub fn may_have_stalled(&self) -> bool {
        self.stuck.values().any(|&since| since + READ_HANGS_AFTER > self.canary_read_at)
    }

    /// Takes the pages whose reads are stuck for damaged, so that they are fetched from a peer. Returns how many are new.
    pub fn give_up_stuck_reads(&mut self) -> u64 {
        let mut news = 0;
        let overtaken =
            self.reading.iter().filter(|(_, since)| **since + READ_HANGS_AFTER <= self.served_up_to);
        for (id, since) in overtaken.map(|(&id, &since)| (id, since)).collect::<Vec<_>>() {
            self.reading.remove(&id);
            self.stuck.insert(id, since);
            self.hangs.entry(id).and_modify(Hang::handle_hung_read);
            if self.canary.take_if(|canary| canary.id() == id).is_none() {
                news += u64::from(self.damaged.insert(id));
            }
        }
        news
    }

    /// Whether most of the latest reads have failed. Only reads that succeed, such as the canary's, change that.
    pub fn fails_reads(&self) -> bool {
        self.failed_reads >= FAILING_READS
    }

    pub(super) fn note_damage(&mut self, id: PageId) -> bool {
        let is_news = self.damaged.insert(id);
        self.failed_reads = (self.failed_reads + u32::from(is_news)).min(2 * FAILING_READS);
        is_news
    }

    /// While the disk fails its reads or one hangs, writes a canary from time to time, and reads it back once it is stored.
    pub fn test_failing_disk(&mut self, now: Time) {
        let has_hung_read =
            || self.may_have_stalled() || self.reading.values().any(|&since| now - since >= READ_HANGS_AFTER);
        if self.canary.is_none() && (self.fails_reads() || has_hung_read()) && now >= self.next_canary_at {
            self.canary = Some(self.save(Arc::default()));
            self.next_canary_at = now + RETRY_INTERVAL;
        }
        if let Some(canary) = &self.canary {
            self.verify(canary.id());
        }
    }

    /// Reads the next of the damaged pages again. A sound copy in the system's cache must not pass for a cure.
    pub(super) fn retry_damaged(&mut self) {
        let from = PageId(self.retry_from);
        let due = self.damaged.range(from..).chain(self.damaged.range(..from)).take(RETRIES_PER_INTERVAL);
        for id in due.copied().collect::<Vec<_>>() {
            self.retry_from = id.0 + 1;
            self.begin_read(id, 0, DiskRequest::Verify);
        }
    }
}
