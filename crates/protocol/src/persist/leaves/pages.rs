//! Pages on their way to and from the store.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{Fences, Key, LeafLimits, Point, Records, Revision};
use smallvec::SmallVec;

use super::encoded::EncodedPages;
use super::excerpts::Excerpts;
use super::filter::KeyFilter;
use super::hang::Hang;
use super::parts::ArrivedParts;
use super::read_window::{READ_COUNTS_FOR, ReadWindow};
use crate::Time;
use crate::base::planted::planted;
use crate::roster::Settings;
use crate::storage::segment::{Layout, LayoutRequest, PagePart, PartRequest, PartsRead, ReadAhead, Share};
use crate::storage::{DiskRequest, PageId, Stack, StoreWrite};

/// A page that was read for somebody who has not come back for it is dropped after this long.
const UNCLAIMED: Duration = Duration::from_secs(1);
/// A machine that has no memory to spare keeps only this much of such pages. That is a few segments.
const LEAST_UNCLAIMED_BYTES: usize = 8 << 20;
/// Reads of less than this are bounded well enough by the [`ReadWindow`].
const LARGE_BYTES: usize = 256 << 10;
/// A large read that nobody has asked for in this long loses its place in the queue.
const PLACE_LASTS: Duration = Duration::from_secs(5);
/// The disk counts as failing its reads once failures outnumber successes by this many. One bad sector causes fewer.
const FAILING_READS: u32 = 8;
/// A failed read may have had a passing cause. So some of the damaged pages are read again at this interval.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const RETRIES_PER_INTERVAL: usize = 1024;
/// A read that has taken this long is taken to hang. It may still finish.
const READ_HANGS_AFTER: Duration = Duration::from_secs(2);
/// Snapshots and repairs pull no more while this much waits in memory for the store.
const BEHIND_BYTES: usize = 16 << 20;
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

/// Why a page is not at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unread {
    Reading(PageId),
    /// The last read of it failed. It is read again from time to time, until that works or no leaf needs it.
    Damaged(PageId),
}

/// A large read that waits for memory.
struct Deferred {
    /// Its place in the queue.
    turn: u64,
    bytes: usize,
    asked_at: Time,
    /// It has been asked for since the last tick.
    is_awaited: bool,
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
    /// The sizes of the large pages that this process has saved. Small leaves may share them.
    large_pages: BTreeMap<PageId, usize>,
    /// How much is reserved, being read, or read since the last tick, for each large leaf. The key is its last page.
    large_reads: BTreeMap<PageId, usize>,
    deferred: BTreeMap<PageId, Deferred>,
    /// The last turn that was given out, and the last for which memory was reserved.
    last_turn: u64,
    called_turn: u64,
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

    pub fn save(&mut self, records: Arc<Records>) -> Page {
        let page = self.adopt(PageId(self.last_id + 1));
        self.unstored_bytes += records.bytes();
        self.unsubmitted_bytes += records.bytes();
        self.unsubmitted.push(page.id());
        if records.bytes() >= LARGE_BYTES {
            self.large_pages.insert(page.id(), records.bytes());
        }
        self.unstored.insert(page.id(), records);
        page
    }

    pub fn set_leaf_limits(&mut self, limits: LeafLimits) {
        self.leaf_limits = Some(limits);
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
        let is_missing = |id: &PageId| !self.unstored.contains_key(id) && !self.arrived.contains_key(id);
        let missing: SmallVec<[PageId; 4]> = ids.clone().filter(is_missing).collect();
        let Some(&last) = missing.last() else { return Ok(()) };
        if let Some(&damaged) = missing.iter().find(|&&id| self.is_damaged(id)) {
            return Err(Unread::Damaged(damaged));
        }
        let bytes = least_bytes.max(missing.iter().filter_map(|id| self.large_pages.get(id)).sum());
        let unasked =
            missing.iter().rfind(|&&id| !self.reading.contains_key(&id) && !self.encoded.is_unstored(id));
        if let Some(&unasked) = unasked.filter(|_| bytes >= LARGE_BYTES) {
            let turn = self.deferred.remove(&unasked).map_or(self.last_turn + 1, |read| read.turn);
            // Work that asks less often than each tick misses its reservation, so it may draw on a second allowance.
            let allowances = if turn <= self.called_turn { 2 } else { 1 };
            if !self.large_reads.contains_key(&unasked) && !self.has_room_to_read(allowances) {
                self.last_turn = self.last_turn.max(turn);
                self.deferred
                    .insert(unasked, Deferred { turn, bytes, asked_at: self.ticked_at, is_awaited: true });
                return Err(Unread::Reading(unasked));
            }
            self.large_reads.insert(unasked, bytes);
        }
        missing.iter().for_each(|&id| self.begin_read(id, bytes / missing.len(), read));
        // Those at hand wait for the rest. If they lapsed in turn, there might never be all of them at once.
        for id in ids {
            self.arrived.entry(id).and_modify(|(_, at)| *at = self.ticked_at.max(*at));
        }
        Err(Unread::Reading(last))
    }

    /// Whether another large read may begin.
    fn has_room_to_read(&self, allowances: usize) -> bool {
        self.large_reads.values().sum::<usize>() < allowances * self.read_allowance()
    }

    /// Returns how many bytes may be read at a time. They are copied a few times as they are decoded and used.
    fn read_allowance(&self) -> usize {
        LEAST_UNCLAIMED_BYTES.max(self.spare_bytes / 8)
    }

    /// Reserves this tick's allowance for the reads that have waited longest, whichever group asks first.
    fn reserve_for_deferred(&mut self) {
        self.deferred.retain(|_, read| self.ticked_at - read.asked_at < PLACE_LASTS);
        let awaited = self.deferred.iter_mut().filter_map(|(&id, read)| {
            std::mem::take(&mut read.is_awaited).then_some((read.turn, id, read.bytes))
        });
        for (turn, id, bytes) in BTreeSet::from_iter(awaited) {
            if !self.has_room_to_read(1) {
                break;
            }
            self.large_reads.insert(id, bytes);
            self.called_turn = self.called_turn.max(turn);
        }
    }

    /// Whether the page is not read before the next tick, for want of memory.
    fn is_deferred(&self, id: PageId) -> bool {
        self.deferred.get(&id).is_some_and(|read| read.is_awaited)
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
    fn is_damaged(&mut self, id: PageId) -> bool {
        if self.stuck.contains_key(&id) {
            self.damaged.insert(id);
        }
        self.damaged.contains(&id)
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
                self.reading.contains_key(&id) || self.encoded.is_unstored(id) || self.is_deferred(id)
            }
            Unread::Damaged(id) => self.damaged.contains(&id),
        }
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
            Unread::Reading(id) if self.hangs.contains_key(&id) || self.is_deferred(id) => {
                return true;
            }
            Unread::Reading(id) => self.reading.get(&id),
            Unread::Damaged(id) => self.stuck.get(&id),
        };
        since.is_some_and(|&since| since + READ_HANGS_AFTER > self.canary_read_at)
    }

    /// How many reads have been asked for and have not ended.
    pub fn unfinished_reads(&self) -> usize {
        self.reading.len() + self.stuck.len()
    }

    pub fn damaged(&self) -> &BTreeSet<PageId> {
        &self.damaged
    }

    /// No leaf needs this damaged page any more.
    pub fn write_off(&mut self, id: PageId) {
        self.damaged.remove(&id);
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

    /// For how long writes have been outstanding with none finished.
    pub fn store_stall(&self, now: Time) -> Duration {
        now - self.stored_at
    }

    /// Whether most of the latest reads have failed. Only reads that succeed, such as the canary's, change that.
    pub fn fails_reads(&self) -> bool {
        self.failed_reads >= FAILING_READS
    }

    pub fn has_released(&self) -> bool {
        let needs_checkpoint = |id: &PageId| !self.stuck.contains_key(id) || self.damaged.contains(id);
        self.released.lock().is_ok_and(|released| released.iter().any(needs_checkpoint))
    }

    /// Takes in the outcome of a read. Returns whether it has found damage that was not yet known.
    pub fn handle_read(&mut self, now: Time, id: PageId, records: Option<Records>) -> bool {
        let began = self.end_read(now, id);
        self.damaged_parts.remove(&id);
        if self.canary.take_if(|canary| canary.id() == id).is_some() {
            self.canary_read_at = began;
            self.failed_reads = if records.is_some() { 0 } else { self.failed_reads };
            return false;
        }
        let Some(records) = records.or_else(|| planted!(ServeDamagedPage).then(Records::default)) else {
            return self.note_damage(id);
        };
        self.failed_reads = self.failed_reads.saturating_sub(1);
        self.damaged.remove(&id);
        self.arrived_growth_bytes += records.memory();
        self.arrived.insert(id, (Arc::new(records), now));
        false
    }

    /// Does the same for a page that was read as it is encoded.
    pub fn handle_encoded(&mut self, now: Time, id: PageId, page: Option<Bytes>) -> bool {
        let is_sound = page.is_some();
        self.arrived_encoded.extend(page.map(|page| (id, (page, now))));
        self.handle_checked(now, id, is_sound)
    }

    /// Does the same for excerpts.
    pub fn handle_excerpts(&mut self, now: Time, id: PageId, parts: Option<Vec<PagePart>>) -> bool {
        let is_sound = parts.is_some();
        parts.into_iter().for_each(|parts| self.excerpts.handle_read(id, parts, now));
        self.handle_checked(now, id, is_sound)
    }

    /// Does the same for a page that was scrubbed.
    pub fn handle_scrubbed(&mut self, now: Time, id: PageId, is_sound: bool) -> bool {
        if is_sound {
            self.damaged.remove(&id);
        }
        self.handle_checked(now, id, is_sound)
    }

    fn handle_checked(&mut self, now: Time, id: PageId, is_sound: bool) -> bool {
        self.end_read(now, id);
        self.failed_reads = self.failed_reads.saturating_sub(is_sound.into());
        !is_sound && self.note_damage(id)
    }

    /// Does the same for a read of some parts. That those are sound does not show that the page is.
    pub fn handle_parts(&mut self, now: Time, id: PageId, parts: PartsRead) -> bool {
        self.end_read(now, id);
        if let Some(hang) = self.hangs.get_mut(&id) {
            parts
                .sound
                .iter()
                .map(|part| &part.fences)
                .chain(&parts.damaged)
                .for_each(|leaf| hang.handle_read(leaf));
        }
        let asked = self.asked_parts.remove(&id).unwrap_or_default();
        for part in parts.sound {
            if self.arrived_parts.has_room() || asked.iter().any(|asked| part.fences.covers(asked.point())) {
                self.arrived_parts.insert(id, part, now);
            }
        }
        if parts.damaged.is_empty() {
            self.failed_reads = self.failed_reads.saturating_sub(1);
            return false;
        }
        self.damaged_parts.entry(id).or_default().extend(parts.damaged);
        self.note_damage(id)
    }

    /// Returns when the read began.
    fn end_read(&mut self, now: Time, id: PageId) -> Time {
        self.requests.end(id);
        let began = self.reading.remove(&id).or_else(|| self.stuck.remove(&id)).unwrap_or_default();
        if !self.stuck.contains_key(&id) {
            self.hangs.remove(&id);
        }
        (self.served_up_to, self.progress_at) = (self.served_up_to.max(began), now);
        began
    }

    fn note_damage(&mut self, id: PageId) -> bool {
        let is_news = self.damaged.insert(id);
        self.failed_reads = (self.failed_reads + u32::from(is_news)).min(2 * FAILING_READS);
        is_news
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

    pub fn tick(&mut self, now: Time) {
        self.ticked_at = now;
        self.requests.tick(now);
        self.large_reads
            .retain(|id, _| self.reading.get(id).is_some_and(|&since| now - since < READ_COUNTS_FOR));
        self.reserve_for_deferred();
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

    /// Drops the oldest of the pages that are at hand, until they take no more than the machine has to spare. A second of reading
    /// can leave a hundred megabytes of them. Large reads then keep to that memory too.
    pub fn fit_into(&mut self, spare_bytes: usize) {
        self.spare_bytes = spare_bytes;
        // Whoever is waiting for the others may not have had a turn yet.
        let ticked_at = self.ticked_at;
        self.shed(spare_bytes, |_, at| at < ticked_at);
    }

    /// Keeps about `most_bytes` of the pages that are unclaimed, to judge by when each came or was last asked for.
    fn shed(&mut self, most_bytes: usize, is_unclaimed: impl Fn(&Records, Time) -> bool) {
        self.arrived_growth_bytes = 0;
        let most_bytes = most_bytes.max(LEAST_UNCLAIMED_BYTES);
        if self.arrived.values().map(|(page, _)| page.memory()).sum::<usize>() <= most_bytes {
            return;
        }
        let unclaimed = self.arrived.iter().filter(|(_, (page, at))| is_unclaimed(page, *at));
        let mut by_age = Vec::from_iter(unclaimed.map(|(&id, (page, at))| (*at, id, page.memory())));
        by_age.sort_unstable();
        let mut kept_bytes = 0;
        for (_, id, bytes) in by_age.into_iter().rev() {
            if kept_bytes >= most_bytes {
                self.arrived.remove(&id);
            }
            kept_bytes += bytes;
        }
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
    fn retry_damaged(&mut self) {
        let from = PageId(self.retry_from);
        let due = self.damaged.range(from..).chain(self.damaged.range(..from)).take(RETRIES_PER_INTERVAL);
        for id in due.copied().collect::<Vec<_>>() {
            self.retry_from = id.0 + 1;
            self.begin_read(id, 0, DiskRequest::Verify);
        }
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
                self.large_pages.remove(&id);
            }
            let stuck = released.iter().filter(|id| self.stuck.contains_key(id));
            write.free.iter().chain(stuck).for_each(|id| _ = self.damaged.remove(id));
        }
        self.submitted.push_back((ids, write.covers.is_some()));
        DiskRequest::Store(write)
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

#[cfg(test)]
mod tests {
    use rightlink_tree::Record;

    use super::*;
    use crate::storage::segment;

    /// Reads the leaf at `point` of so many segments, each with 32 leaves of 8 KiB. Returns how many leaves are then held.
    fn leaves_held(segments: u64, point: Point<'_>, ahead: ReadAhead<'_>) -> usize {
        let (mut pages, mut records, mut read) = (Pages::default(), Records::default(), Vec::new());
        (0..32).for_each(|key| _ = records.push(Record::new(&[key], Some(&[0; 8 << 10]))));
        let limits = LeafLimits { records: 1, ..pages.leaf_limits() };
        for id in (1..=segments).map(PageId) {
            assert!(pages.request_part(id, point, ahead).is_err());
            let mut requests = Vec::new();
            pages.poll(usize::MAX, |request| requests.push(request));
            let [DiskRequest::ReadParts(_, wanted)] = &requests[..] else { panic!("{requests:?}") };
            let parts = segment::parts(&records, Some(limits), wanted);
            read.extend(parts.sound.iter().map(|part| Arc::downgrade(&part.records)));
            pages.handle_parts(Time::ZERO, id, parts);
            assert!(pages.request_part(id, point, ahead).is_ok(), "the leaf that is waited for is kept");
        }
        read.iter().filter(|part| part.strong_count() > 0).count()
    }

    /// Bug 399.
    #[test]
    fn a_scan_has_no_leaf_read_beyond_its_end() {
        let until = |key| ReadAhead { until: Some(key), ..ReadAhead::ALL };
        assert_eq!(leaves_held(1, Point::At(&[10]), until(&[12])), 3);
        assert_eq!(leaves_held(1, Point::Below(&[13]), until(&[10])), 3);
    }

    /// Bug 399.
    #[test]
    fn leaves_that_were_read_ahead_in_vain_take_bounded_memory() {
        let held = leaves_held(200, Point::At(&[0]), ReadAhead::ALL);
        assert!(held < 1300, "{held} leaves are held");
    }

    /// Bug 481.
    #[test]
    fn shedding_keeps_the_newest_pages_and_all_that_have_just_arrived() {
        let (mut pages, mut page) = (Pages::default(), Records::default());
        page.push(Record::new(b"key", Some(&[0; 64 << 10])));
        let at = |millis| Time::ZERO + Duration::from_millis(millis);
        (1..=900).for_each(|id| _ = pages.handle_read(at(id), PageId(id), Some(page.clone())));
        pages.tick(at(600));
        pages.fit_into(32 << 20);
        assert_eq!(pages.request((200..=900).map(PageId)), Ok(()));
        assert!(pages.request([PageId(1)].into_iter()).is_err());
        pages.fit_into(0);
        assert_eq!(pages.request((550..=900).map(PageId)), Ok(()));
        assert!((1..450).all(|id| pages.request([PageId(id)].into_iter()).is_err()));
    }

    /// Bugs 481 and 506: the parts of a flooded leaf share its large pages, and expiry asks for many segments at once.
    #[test]
    fn large_reads_take_turns_while_memory_is_short_unless_they_hang() {
        let (mut pages, mut records) = (Pages::default(), Records::default());
        (0..32).for_each(|key| _ = records.push(Record::new(&[key], Some(&[0; 64 << 10]))));
        let saved: Vec<_> = (0..16).map(|_| pages.save(Arc::new(records.clone()))).collect();
        pages.submit(StoreWrite::default());
        pages.handle_stored();
        let reads_once_all_have_asked = |pages: &mut Pages| {
            saved.iter().for_each(|page| _ = pages.request([page.id()].into_iter()));
            (100..116).for_each(|segment| _ = pages.request_sized([PageId(segment)].into_iter(), 2 << 20));
            pages.unfinished_reads()
        };
        assert_eq!(reads_once_all_have_asked(&mut pages), 4);
        let waiting = Unread::Reading(saved[4].id());
        assert!(pages.is_still(waiting) && pages.may_be_sound(waiting) && !pages.is_unreadable(waiting));

        pages.handle_read(Time::ZERO, saved[0].id(), Some(records));
        assert_eq!(reads_once_all_have_asked(&mut pages), 3);
        pages.tick(Time::ZERO);
        assert!(!pages.is_still(waiting));
        assert_eq!(reads_once_all_have_asked(&mut pages), 4);
        pages.tick(Time::ZERO + READ_COUNTS_FOR);
        assert_eq!(reads_once_all_have_asked(&mut pages), 8);
        pages.fit_into(usize::MAX);
        assert_eq!(reads_once_all_have_asked(&mut pages), 31);
    }

    /// Bug 481: a burst of conditional writes had thousands of leaves read at once.
    #[test]
    fn the_disk_is_given_small_reads_in_order_and_only_as_others_end_or_hang() {
        let mut pages = Pages::default();
        (1..=1000).for_each(|id| _ = pages.request_sized([PageId(id)].into_iter(), 64 << 10));
        let handed_over = |pages: &mut Pages| {
            let mut ids = Vec::new();
            pages.poll(usize::MAX, |request| match request {
                DiskRequest::Read(id) => ids.push(id.0),
                other => panic!("{other:?}"),
            });
            ids
        };
        assert_eq!(handed_over(&mut pages), Vec::from_iter(1..=128));
        pages.handle_read(Time::ZERO, PageId(7), Some(Records::default()));
        assert_eq!(handed_over(&mut pages), [129]);
        assert!(pages.is_still(Unread::Reading(PageId(1000))));
        pages.tick(Time::ZERO + READ_COUNTS_FOR);
        assert_eq!(handed_over(&mut pages), Vec::from_iter(130..=257));
    }

    /// Bug 481: a burst of counts had pages read much faster than it could use them.
    #[test]
    fn small_pages_that_nobody_takes_do_not_pile_up_between_two_ticks() {
        let (mut pages, mut page) = (Pages::default(), Records::default());
        page.push(Record::new(b"key", Some(&[0; 64 << 10])));
        for id in 1..=1000 {
            pages.handle_read(Time::ZERO, PageId(id), Some(page.clone()));
            pages.poll(usize::MAX, drop);
        }
        assert_eq!(pages.request((950..=1000).map(PageId)), Ok(()));
        assert!((1..700).all(|id| pages.request([PageId(id)].into_iter()).is_err()));
    }

    /// Bug 506: groups are polled in order, and the first took each tick's whole allowance.
    #[test]
    fn a_large_read_gets_its_turn_behind_a_flood_that_always_asks_first() {
        for asks_every in [1, 7] {
            let (mut pages, mut flood) = (Pages::default(), Vec::from_iter(100..164));
            let is_served = (0..30).any(|tick| {
                let now = Time::ZERO + Duration::from_millis(50 * tick);
                pages.tick(now);
                let mut read = |id| {
                    _ = pages.request_sized([id].into_iter(), 2 << 20);
                    let has_begun = pages.unfinished_reads() == 1;
                    if has_begun {
                        pages.handle_read(now, id, Some(Records::default()));
                    }
                    has_begun
                };
                let served = Vec::from_iter(flood.extract_if(.., |id| read(PageId(*id))));
                assert!(served.len() <= 4);
                flood.extend(served.iter().map(|id| id + 64));
                tick % asks_every == 0 && read(PageId(1))
            });
            assert!(is_served, "a read that is asked for every {asks_every} ticks starves");
        }
    }

    #[test]
    fn a_page_that_is_still_at_hand_is_verified_on_the_disk() {
        let (mut pages, mut reads) = (Pages::default(), 0);
        let page = pages.adopt(PageId(1));
        for _ in 0..2 {
            pages.verify(page.id());
            pages.poll(usize::MAX, |request| reads += usize::from(matches!(request, DiskRequest::Verify(_))));
            pages.handle_read(Time::ZERO, page.id(), Some(Records::default()));
        }
        assert_eq!(reads, 2);
    }

    #[test]
    fn a_read_is_stuck_once_a_much_later_one_has_finished_and_not_while_it_waits_its_turn() {
        let (mut pages, late) = (Pages::default(), Time::ZERO + 10 * READ_HANGS_AFTER);
        let [first, stuck, later] = [1, 2, 3].map(PageId);
        [first, stuck].into_iter().for_each(|id| pages.verify(id));
        pages.tick(late);
        pages.verify(later);
        pages.handle_read(late, first, Some(Records::default()));
        assert_eq!(pages.give_up_stuck_reads(), 0);
        pages.handle_read(late, later, Some(Records::default()));
        assert_eq!(pages.give_up_stuck_reads(), 1);
        pages.write_off(stuck);
        assert_eq!(pages.request([stuck].into_iter()), Err(Unread::Damaged(stuck)));

        pages.handle_read(late, stuck, Some(Records::default()));
        assert_eq!(pages.request([stuck].into_iter()), Ok(()));
        assert_eq!(pages.stuck_for(late), Duration::ZERO);
    }

    #[test]
    fn only_a_canary_shows_that_a_read_is_stuck_on_a_device_that_works() {
        let (mut pages, late) = (Pages::default(), Time::ZERO + 10 * READ_HANGS_AFTER);
        let [cold, cached] = [1, 2].map(|id| pages.adopt(PageId(id)));
        pages.verify(cold.id());
        pages.tick(late);
        assert!(pages.request([cached.id()].into_iter()).is_err());
        pages.handle_read(late, cached.id(), Some(Records::default()));
        assert_eq!(pages.give_up_stuck_reads(), 1);
        assert!(pages.may_have_stalled());

        pages.test_failing_disk(late);
        let canary = pages.canary.as_ref().expect("the device is put to the test").id();
        pages.poll(usize::MAX, drop);
        pages.handle_stored();
        pages.test_failing_disk(late);
        assert!(pages.may_have_stalled());
        pages.handle_read(late, canary, Some(Records::default()));
        assert!(!pages.may_have_stalled());
    }

    #[test]
    fn every_damaged_page_is_read_again_though_many_before_it_stay_damaged() {
        let (mut pages, mut now) = (Pages::default(), Time::ZERO);
        pages.fit_into(usize::MAX);
        let last = PageId(3 * RETRIES_PER_INTERVAL as u64);
        (1..=last.0).for_each(|id| assert!(pages.handle_read(now, PageId(id), None)));
        for _ in 0..3 {
            now = now + RETRY_INTERVAL;
            pages.tick(now);
            let mut requests = Vec::new();
            pages.poll(usize::MAX, |request| requests.push(request));
            assert_eq!(requests.len(), RETRIES_PER_INTERVAL);
            for request in requests {
                let DiskRequest::Verify(id) = request else {
                    panic!("{request:?} may be served from the cache")
                };
                assert!(!pages.handle_read(now, id, (id == last).then(Records::default)));
            }
        }
        assert_eq!(pages.request([last].into_iter()), Ok(()));
        assert_eq!(pages.request([PageId(1)].into_iter()), Err(Unread::Damaged(PageId(1))));
    }
}
