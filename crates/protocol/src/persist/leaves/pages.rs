//! Pages on their way to and from the store. This file asks for them, and hands out those that are at hand.

mod arrivals;
mod claim;
mod damage;
mod saving;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{Fences, Key, LeafLimits, Point, Records};
use smallvec::SmallVec;

pub use self::claim::Page;
use super::encoded::EncodedPages;
use super::excerpts::Excerpts;
use super::filter::KeyFilter;
use super::hang::Hang;
use super::large_reads::{LARGE_BYTES, LargeReads};
use super::parts::ArrivedParts;
use super::read_window::ReadWindow;
use crate::Time;
use crate::roster::Settings;
use crate::storage::segment::{PagePart, PartRequest, ReadAhead, Share};
use crate::storage::{DiskRequest, PageId, StoreWrite};

/// A page that was read for somebody who has not come back for it is dropped after this long.
const UNCLAIMED: Duration = Duration::from_secs(1);
/// A machine that has no memory to spare keeps only this much of such pages. That is a few segments.
const LEAST_UNCLAIMED_BYTES: usize = 8 << 20;
/// A failed read may have had a passing cause. So some of the damaged pages are read again at this interval.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A read that has taken this long is taken to hang. It may still finish.
const READ_HANGS_AFTER: Duration = Duration::from_secs(2);

/// Why a page is not at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unread {
    Reading(PageId),
    /// The last read of it failed. It is read again from time to time, until that works or no leaf needs it.
    Damaged(PageId),
}

#[derive(Default)]
pub struct Pages {
    /// How many rows the next checkpoint has so far.
    pub gathered_rows: usize,
    /// Until this time, the machine asks its leaders to seal no segments.
    pub layouts_lag_until: Time,
    /// Until then, some replica counts as having a long queue of leaves to tidy.
    pub tidying_lags_until: Time,
    /// Whether the cache has room for more leaves' upper pages.
    pub keeps_uppers: bool,
    pub excerpts: Excerpts,
    last_id: u64,
    released: Arc<Mutex<Vec<PageId>>>,
    /// Saved and not yet durable, with their sizes in `unstored_bytes`.
    unstored: BTreeMap<PageId, Arc<Records>>,
    unstored_bytes: usize,
    unsubmitted: Vec<PageId>,
    unsubmitted_bytes: usize,
    unsubmitted_segments: Vec<PageId>,
    unsubmitted_leaves: BTreeSet<PageId>,
    encoded: EncodedPages,
    /// How much of all that is unsubmitted was copied from another replica.
    copied_bytes: usize,
    /// The limits of the cluster's leaves, unless they are the default ones.
    leaf_limits: Option<LeafLimits>,
    /// For each write that the store has not reported, its pages, and whether it is a checkpoint.
    submitted: VecDeque<(Vec<PageId>, bool)>,
    /// The reads that are outstanding, each with the last tick before it began.
    reading: BTreeMap<PageId, Time>,
    large_reads: LargeReads,
    /// The memory that the machine had to spare at the last tick.
    spare_bytes: usize,
    /// When the latest of the reads that have finished began. The disk takes reads in turn, so one that is much older
    /// than this is stuck, and not just waiting in a long queue.
    served_up_to: Time,
    /// The reads that are stuck, which are no longer in `reading`. Their pages count as damaged, and are not read again.
    stuck: BTreeMap<PageId, Time>,
    /// The exception: stuck pages of which the sound parts are wanted.
    hangs: BTreeMap<PageId, Hang>,
    /// When a read last finished, or none was outstanding.
    progress_at: Time,
    /// The last tick by which a write had finished, or none was outstanding.
    stored_at: Time,
    /// Rises with each page that is found damaged and falls with each that is read, between zero and a small bound.
    failed_reads: u32,
    /// While the disk fails its reads, a page that is written only to be read back. It shows when the disk has
    /// recovered, even if the machine has been replaced and holds no other page. While a read hangs, it shows whether
    /// only that one does.
    canary: Option<Page>,
    next_canary_at: Time,
    /// When the latest read of a canary that has finished began.
    canary_read_at: Time,
    ticked_at: Time,
    requests: ReadWindow,
    arrived: BTreeMap<PageId, (Arc<Records>, Time)>,
    /// By how much `arrived` has grown since it was last shed.
    arrived_growth_bytes: usize,
    arrived_encoded: BTreeMap<PageId, (Bytes, Time)>,
    /// A page has one read at a time, so the parts that one poll wants of it are asked for together.
    wanted_parts: BTreeMap<PageId, BTreeSet<PartRequest>>,
    /// What the outstanding reads of parts are for.
    asked_parts: BTreeMap<PageId, BTreeSet<PartRequest>>,
    arrived_parts: ArrivedParts,
    /// The keys of segments' late pages, and the memory that those filters take.
    filters: BTreeMap<PageId, KeyFilter>,
    filter_bytes: usize,
    /// The parts of damaged pages that have failed since the whole page last did. The others may be sound.
    damaged_parts: BTreeMap<PageId, Vec<Fences>>,
    damaged: BTreeSet<PageId>,
    /// When the next of the damaged pages are read again, and the id from which they are taken.
    retry_at: Time,
    retry_from: u64,
}

impl Pages {
    pub fn set_leaf_limits(&mut self, limits: LeafLimits) {
        self.leaf_limits = Some(limits);
    }

    /// Begins to read a stored page as it is encoded, unless it is at hand like that.
    pub fn request_encoded(&mut self, id: PageId) -> Result<(), Unread> {
        if let Some((_, at)) = self.arrived_encoded.get_mut(&id) {
            *at = self.ticked_at.max(*at);
            Ok(())
        } else if self.is_damaged(id) {
            Err(Unread::Damaged(id))
        } else {
            self.begin_read(id, 0, DiskRequest::ReadEncoded);
            Err(Unread::Reading(id))
        }
    }

    /// Takes a page that [`Pages::request_encoded`] has just found at hand.
    pub fn take_encoded(&mut self, id: PageId) -> Bytes {
        self.arrived_encoded.remove(&id).expect("the page is at hand").0
    }

    fn leaf_limits(&self) -> LeafLimits {
        self.leaf_limits.unwrap_or_else(|| Settings::default().leaf_limits())
    }

    /// Keeps a filter of the page's keys until the page is freed.
    pub fn set_filter(&mut self, id: PageId, filter: KeyFilter) {
        self.filter_bytes += filter.memory();
        self.filter_bytes -= self.filters.insert(id, filter).map_or(0, |old| old.memory());
    }

    pub fn filter(&self, id: PageId) -> Option<&KeyFilter> {
        self.filters.get(&id)
    }

    /// Returns the part of a page that covers `point`, or asks for it and for what lies `ahead`.
    pub fn request_part(
        &mut self,
        id: PageId,
        point: Point<'_>,
        ahead: ReadAhead<'_>,
    ) -> Result<PagePart, Unread> {
        // What is at hand stays so, since the caller may still be waiting for another page.
        if let Some(part) = self.arrived_parts.renew(id, point, self.ticked_at) {
            return Ok(part);
        }
        if let Some(records) = self.arrived.get(&id).map(|(records, _)| records).or(self.unstored.get(&id)) {
            return Ok(PagePart::whole(records.clone()));
        }
        if self.is_damaged(id) && self.damaged_part(id, point).is_some() {
            return Err(Unread::Damaged(id));
        }
        if !self.reading.contains_key(&id) {
            let ahead = if self.hangs.contains_key(&id) { ReadAhead::default() } else { ahead };
            self.wanted_parts
                .entry(id)
                .or_default()
                .insert(PartRequest::new(point, ahead.share).until(ahead.until));
        }
        Err(Unread::Reading(id))
    }

    /// Whether the part of a page that covers `point` is at hand, or some part of it is about to be asked for.
    pub fn has_part(&mut self, id: PageId, point: Point<'_>) -> bool {
        self.arrived.contains_key(&id)
            || self.unstored.contains_key(&id)
            || self.wanted_parts.contains_key(&id)
            || self.arrived_parts.covers(id, point)
    }

    /// Takes the part that begins at `low`, if it has been read and is still here.
    pub fn take_part(&mut self, id: PageId, low: &Key) -> Option<PagePart> {
        self.arrived_parts.take(id, low)
    }

    /// Begins to read those of the pages that are not at hand, and says whether all are.
    pub fn request(&mut self, ids: impl Iterator<Item = PageId> + Clone) -> Result<(), Unread> {
        self.request_sized(ids, 0)
    }

    /// Does the same for pages that are known to hold at least so many `bytes`.
    pub fn request_sized(
        &mut self,
        ids: impl Iterator<Item = PageId> + Clone,
        bytes: usize,
    ) -> Result<(), Unread> {
        self.request_by(DiskRequest::Read, ids, bytes)
    }

    /// Does the same for work that no client is waiting for.
    pub fn request_in_background(&mut self, ids: impl Iterator<Item = PageId> + Clone) -> Result<(), Unread> {
        self.request_by(DiskRequest::ReadInBackground, ids, 0)
    }

    fn request_by(
        &mut self,
        read: fn(PageId) -> DiskRequest,
        ids: impl Iterator<Item = PageId> + Clone,
        least_bytes: usize,
    ) -> Result<(), Unread> {
        let missing: SmallVec<[PageId; 4]> = ids.clone().filter(|&id| !self.is_at_hand(id)).collect();
        let Some(&last) = missing.last() else { return Ok(()) };
        if let Some(&damaged) = missing.iter().find(|&&id| self.is_damaged(id)) {
            return Err(Unread::Damaged(damaged));
        }
        let bytes = least_bytes.max(missing.iter().filter_map(|&id| self.large_reads.size_of(id)).sum());
        let unasked =
            missing.iter().rfind(|&&id| !self.reading.contains_key(&id) && !self.encoded.is_unstored(id));
        if let Some(&unasked) = unasked.filter(|_| bytes >= LARGE_BYTES)
            && !self.large_reads.admit(unasked, bytes, self.read_allowance(), self.ticked_at)
        {
            return Err(Unread::Reading(unasked));
        }
        missing.iter().for_each(|&id| self.begin_read(id, bytes / missing.len(), read));
        // Those at hand wait for the rest. If they lapsed in turn, there might never be all of them at once.
        for id in ids {
            self.arrived.entry(id).and_modify(|(_, at)| *at = self.ticked_at.max(*at));
        }
        Err(Unread::Reading(last))
    }

    /// Whether the page's records are in memory. They may be although the disk has since been found to have lost them.
    pub fn is_at_hand(&self, id: PageId) -> bool {
        self.unstored.contains_key(&id) || self.arrived.contains_key(&id)
    }

    /// Returns how many bytes may be read at a time. They are copied a few times as they are decoded and used.
    fn read_allowance(&self) -> usize {
        LEAST_UNCLAIMED_BYTES.max(self.spare_bytes / 8)
    }

    /// Asks the disk for a page of at least so many `bytes`, unless it has been asked already.
    fn begin_read(&mut self, id: PageId, bytes: usize, request: impl FnOnce(PageId) -> DiskRequest) {
        if !self.stuck.contains_key(&id) {
            self.begin_read_even_if_stuck(id, bytes, request);
        }
    }

    /// Returns whether the read has begun.
    fn begin_read_even_if_stuck(
        &mut self,
        id: PageId,
        bytes: usize,
        request: impl FnOnce(PageId) -> DiskRequest,
    ) -> bool {
        let begins = !self.reading.contains_key(&id) && !self.encoded.is_unstored(id);
        if begins {
            self.reading.insert(id, self.ticked_at);
            self.requests.push(id, request(id), bytes.max(self.leaf_limits().bytes));
        }
        begins
    }

    /// A page that [`Pages::request`] has just found at hand.
    pub fn take(&mut self, id: PageId) -> Arc<Records> {
        let records = self.share(id);
        if self.arrived.remove(&id).is_some() {
            self.arrived_growth_bytes = self.arrived_growth_bytes.saturating_sub(records.memory());
        }
        records
    }

    /// The same, but the page stays at hand for a while. The other leaves that share it tend to be read next.
    pub fn share(&self, id: PageId) -> Arc<Records> {
        let arrived = self.arrived.get(&id).map(|(records, _)| records);
        arrived.or_else(|| self.unstored.get(&id)).expect("the page is at hand").clone()
    }

    /// Whether there is still no point in asking again.
    pub fn is_still(&self, unread: Unread) -> bool {
        match unread {
            Unread::Reading(id) => {
                self.reading.contains_key(&id)
                    || self.encoded.is_unstored(id)
                    || self.large_reads.is_deferred(id)
            }
            Unread::Damaged(id) => self.damaged.contains(&id),
        }
    }

    /// How many reads have been asked for and have not ended.
    pub fn unfinished_reads(&self) -> usize {
        self.reading.len() + self.stuck.len()
    }

    pub fn tick(&mut self, now: Time) {
        self.ticked_at = now;
        self.requests.tick(now);
        self.large_reads.tick(now, self.read_allowance(), |id| self.reading.get(&id).copied());
        if self.reading.is_empty() {
            self.progress_at = now;
        }
        if self.submitted.is_empty() {
            self.stored_at = now;
        }
        self.arrived.retain(|_, (_, at)| now - *at < UNCLAIMED);
        self.arrived_encoded.retain(|_, (_, at)| now - *at < UNCLAIMED);
        self.damaged_parts.retain(|id, _| self.damaged.contains(id));
        self.arrived_parts.retain(|at| now - at < UNCLAIMED);
        self.excerpts.retain(|at| now - at < UNCLAIMED);
        if now >= self.retry_at {
            self.retry_at = now + RETRY_INTERVAL;
            self.retry_damaged();
        }
    }

    pub fn poll(&mut self, stage_bytes: usize, mut request: impl FnMut(DiskRequest)) {
        for (&id, point) in self.hangs.iter().filter_map(|(id, hang)| Some((id, hang.next()?))) {
            self.wanted_parts.insert(id, [PartRequest::new(point, Share::default())].into());
        }
        while let Some((id, parts)) = self.wanted_parts.pop_first() {
            if !self.stuck.contains_key(&id) || self.hangs.contains_key(&id) {
                let is_stuck = self.stuck.contains_key(&id);
                let request = |id| {
                    DiskRequest::ReadParts(
                        id,
                        parts.iter().map(|it| it.clone().narrow_if(is_stuck)).collect(),
                    )
                };
                if self.begin_read_even_if_stuck(id, parts.len() * self.leaf_limits().bytes, request) {
                    self.asked_parts.insert(id, parts);
                }
            }
        }
        while let Some((id, excerpts)) = self.excerpts.pop_wanted() {
            let bytes = excerpts.len() * self.leaf_limits().bytes;
            self.begin_read(id, bytes, |id| DiskRequest::ReadExcerpts(id, excerpts));
        }
        self.excerpts.end_poll(self.read_allowance());
        // Large reads are limited by the tick. Small ones are not, so their pages cannot wait for it to be dropped.
        if self.arrived_growth_bytes > self.read_allowance() {
            self.shed(self.spare_bytes / 4, |page, _| page.bytes() < LARGE_BYTES);
        }
        while let Some(next) = self.requests.pop(self.read_allowance()) {
            request(next);
        }
        // Each write costs several syncs, so behind a slow one they gather. A checkpoint would wait for them all.
        let has_canary = self.canary.as_ref().is_some_and(|canary| self.unstored.contains_key(&canary.id()));
        let is_due = self.unsubmitted_bytes >= stage_bytes || has_canary || self.encoded.has_unsubmitted();
        if is_due && self.submitted.is_empty() {
            request(self.submit(StoreWrite::default()));
        }
    }
}
