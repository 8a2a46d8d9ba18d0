//! A disk that keeps the contract of [`rightlink_protocol::storage`], and takes every liberty that it allows.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::roster::Roster;
use rightlink_protocol::storage::segment::{self, LayoutRequest, PartRequest, PartsRead};
use rightlink_protocol::storage::{
    Digest, DigestId, DiskEvent, DiskRequest, Excerpt, LOG_RESERVE_BYTES, LOG_SECTOR_BYTES, LogBatch, LogSeq,
    Mark, PageId, Recovered, STORE_RESERVE_BYTES, Stack, StoreWrite, WatermarkPlace,
};
use rightlink_protocol::{Format, Start, codec};
use rightlink_tree::{LeafLimits, Records};

use super::around;
use crate::{Broken, Violation};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskHealth {
    #[default]
    Sound,
    /// Everything takes so many times as long.
    Slow(u32),
    Hung,
    /// The log and reads go on, but the store does not.
    StoreHung,
    /// Every read of a page fails, though nothing is damaged.
    FailingReads,
    /// Every third read of a page fails, though nothing is damaged.
    FlakyReads,
    /// It says so, and still has room for what it is given.
    NearlyFull,
    /// It says so, the store waits, and the log has only its reserve left. Once that is spent, the log waits too.
    LogFull,
    /// It says so, and writes wait.
    Full,
    /// It says so, and has only its reserves. A checkpoint gives the log's back, and freed pages add to the store's.
    Exhausted,
}

impl DiskHealth {
    pub fn is_full(self) -> bool {
        matches!(
            self,
            DiskHealth::NearlyFull | DiskHealth::LogFull | DiskHealth::Full | DiskHealth::Exhausted
        )
    }

    /// Whether the disk reports the room that it has left.
    pub fn is_limited(self) -> bool {
        matches!(self, DiskHealth::LogFull | DiskHealth::Exhausted)
    }
}

/// What a power cut leaves, and what a backup copies.
#[derive(Clone)]
pub struct Image {
    /// The roster with which the machine was admitted.
    pub roster: Roster,
    /// The format with which the directory is sealed.
    pub format: Format,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    /// `None` for a damaged page.
    pages: BTreeMap<PageId, Option<Bytes>>,
    /// Those that were written as segments.
    segments: BTreeMap<PageId, LeafLimits>,
    /// What some of the damaged segments held. Only one of their leaves is unreadable.
    partly_sound: BTreeMap<PageId, Bytes>,
    damaged_position: usize,
    /// The pages whose reads never finish.
    hung: BTreeSet<PageId>,
    covered: LogSeq,
    log: VecDeque<Bytes>,
    pub damaged: bool,
    /// `None` until a start on this disk has kept a watermark.
    link: Option<Link>,
    /// What the last checkpoint replaced.
    replaced: Option<Replaced>,
}

/// All that it takes to undo a checkpoint.
#[derive(Clone, Default)]
struct Replaced {
    rows: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    pages: Vec<(PageId, Option<Bytes>)>,
    covered: LogSeq,
    /// The batches after `covered` that the log had by then.
    log: Vec<Bytes>,
}

/// Names the watermark that the last start kept, by the start that began it, and counts the starts.
#[derive(Clone, Copy, Default)]
struct Link {
    id: Option<Start>,
    epoch: u64,
}

/// The file of a watermark.
#[derive(Clone)]
pub struct Watermark {
    link: Link,
    pub mark: Option<Mark>,
}

/// Returns what a page takes of a disk. If that compresses, a stretch which begins with a zero takes one byte.
fn stored_bytes(page: &[u8], compresses: bool) -> u64 {
    let stored = |stretch: &[u8]| if stretch[0] == 0 { 1 } else { stretch.len() };
    (if compresses { page.chunks(509).map(stored).sum() } else { page.len() }) as u64
}

impl Image {
    /// Says whether a row or the log holds this encoded entry of the audit trail.
    pub fn has_audit_entry(&self, entry: &[u8]) -> bool {
        self.rows.range(b"a".to_vec()..b"b".to_vec()).any(|(_, row)| row.ends_with(entry))
            || self.log.iter().rev().any(|batch| memchr::memmem::find(batch, entry).is_some())
    }

    /// Says whether a page has these bytes, and whether a row or the log does.
    pub fn has_bytes(&self, bytes: &[u8]) -> [bool; 2] {
        let has = |stored: &[u8]| memchr::memmem::find(stored, bytes).is_some();
        [
            self.pages.values().flatten().any(|page| has(page)),
            self.rows.values().any(|row| has(row)) || self.log.iter().any(|batch| has(batch)),
        ]
    }

    pub fn blank(roster: Roster) -> Image {
        let (rows, pages, hung, covered, log) = Default::default();
        Image {
            format: roster.format(),
            roster,
            rows,
            pages,
            segments: BTreeMap::new(),
            partly_sound: BTreeMap::new(),
            damaged_position: 1,
            hung,
            covered,
            log,
            damaged: false,
            replaced: None,
            link: None,
        }
    }

    fn last(&self) -> LogSeq {
        LogSeq(self.covered.0 + self.log.len() as u64)
    }

    /// Returns the size of all the pages.
    pub fn page_bytes(&self, compresses: bool) -> u64 {
        self.pages.values().flatten().map(|page| stored_bytes(page, compresses)).sum()
    }

    pub fn bytes_of(&self, id: PageId, compresses: bool) -> Option<u64> {
        Some(stored_bytes(self.pages.get(&id)?.as_ref()?, compresses))
    }

    fn append(&mut self, batch: &LogBatch) -> Result<(), Violation> {
        // A checkpoint may have overtaken the log.
        if batch.seq > self.covered {
            if batch.seq != self.last().next() {
                return Err(Broken::Storage.by(format!(
                    "batch {:?} came after {:?}",
                    batch.seq,
                    self.last()
                )));
            }
            self.log.push_back(batch.bytes.clone());
        }
        Ok(())
    }

    fn store(&mut self, mut write: StoreWrite) -> Result<(), Violation> {
        for (id, page) in write.encoded {
            let (records, bytes, page) = codec::decode(&page).expect("a disk encoded it");
            write.segments.insert(id, LeafLimits { records, bytes });
            write.pages.push((id, Arc::new(page)));
        }
        for (id, records) in write.pages {
            self.partly_sound.remove(&id);
            match write.segments.get(&id) {
                Some(&limits) => self.segments.insert(id, limits),
                None => self.segments.remove(&id),
            };
            if self.pages.insert(id, Some(Records::clone(&records).into())).is_some() {
                return Err(Broken::Storage.by(format!("{id:?} was written while the store held it")));
            }
        }
        let pages = write.free.iter().filter_map(|id| self.pages.remove_entry(id)).collect();
        let mut replaced = Replaced { pages, covered: self.covered, ..Replaced::default() };
        for (key, row) in write.rows {
            let old = match row {
                Some(row) => self.rows.insert(key.clone(), row),
                None => self.rows.remove(&key),
            };
            replaced.rows.push((key, old));
        }
        if let Some(covers) = write.covers {
            replaced.log =
                self.log.drain(..self.log.len().min((covers.0 - self.covered.0) as usize)).collect();
            (self.covered, self.replaced) = (covers, Some(replaced));
        } else if let Some(earlier) = &mut self.replaced {
            // A store that goes back loses all that followed the checkpoint too.
            earlier.rows.splice(..0, replaced.rows);
        }
        Ok(())
    }

    /// Undoes the last checkpoint, and keeps the log. If that checkpoint had overtaken the log, the log has a gap.
    pub fn take_store_back(&mut self) {
        let Some(Replaced { rows, pages, covered, log }) = self.replaced.take() else { return };
        for (key, row) in rows {
            match row {
                Some(row) => self.rows.insert(key, row),
                None => self.rows.remove(&key),
            };
        }
        self.pages.extend(pages);
        if covered.0 + (log.len() as u64) < self.covered.0 {
            self.damaged |= !self.log.is_empty();
            self.log.clear();
        }
        self.log = log.into_iter().chain(self.log.drain(..)).collect();
        self.covered = covered;
    }

    pub fn has_damaged_pages(&self) -> bool {
        self.pages.values().any(Option::is_none)
    }

    pub fn damage_pages(&mut self, share: f64, rng: &mut Rng) {
        for (&id, page) in self.pages.iter_mut().filter(|_| rng.f64() < share) {
            let sound = page.take().filter(|_| id.0 % 2 == 0 && self.segments.contains_key(&id));
            self.partly_sound.extend(sound.map(|bytes| (id, bytes)));
        }
    }

    /// Damages one leaf of every segment: that with the record at this position, counted round and round.
    pub fn damage_a_leaf_of_each_segment(&mut self, position: usize) {
        self.damaged_position = position;
        for (&id, page) in self.pages.iter_mut().filter(|(id, _)| self.segments.contains_key(id)) {
            self.partly_sound.extend(page.take().map(|bytes| (id, bytes)));
        }
    }

    /// `page` is `None` if it cannot be read whole.
    fn read_parts(&self, id: PageId, page: Option<Records>, requests: &[PartRequest]) -> PartsRead {
        let limits = self.segments.get(&id).copied();
        let Some(bytes) = self.partly_sound.get(&id).filter(|_| self.pages[&id].is_none()) else {
            return page.map_or_else(PartsRead::failed, |page| segment::parts(&page, limits, requests));
        };
        let records = Records::try_from(bytes.clone()).expect("it was written whole");
        // A segment without records has one leaf, so that is the damaged one.
        let Some(position) = self.damaged_position.checked_rem(records.len()) else {
            return PartsRead::failed();
        };
        let lost = records.at(position).key;
        let (damaged, sound): (Vec<_>, _) = segment::parts(&records, limits, requests)
            .sound
            .into_iter()
            .partition(|part| part.fences.contains(lost));
        PartsRead { sound, damaged: damaged.into_iter().map(|part| part.fences).collect() }
    }

    pub fn damage_newest_page(&mut self) {
        self.pages.values_mut().next_back().into_iter().for_each(|page| *page = None);
    }

    pub fn hang_pages(&mut self, share: f64, rng: &mut Rng) {
        self.hung.extend(self.pages.keys().filter(|_| rng.f64() < share));
    }

    pub fn hang_a_leaf_of_each_segment(&mut self, position: usize) {
        self.damage_a_leaf_of_each_segment(position);
        self.hung.extend(self.partly_sound.keys());
    }

    /// Whether these parts of a page that hangs lie beside the leaf which makes it do so.
    fn avoids_hang(&self, id: PageId, requests: &[PartRequest]) -> bool {
        self.hung.contains(&id)
            && self.partly_sound.contains_key(&id)
            && self.read_parts(id, None, requests).damaged.is_empty()
    }

    pub fn release_hung_pages(&mut self) {
        self.hung.clear();
    }

    /// Spoils one batch, and with it all that follow. Only a later batch can show that it had been synced.
    pub fn damage_log(&mut self, rng: &mut Rng) {
        if let Some(spoilt) = rng.choice(0..self.log.len()) {
            self.damaged |= spoilt + 1 < self.log.len();
            self.log.truncate(spoilt);
        }
    }
}

/// Work that the disk has begun.
#[derive(Clone, Copy, Debug)]
pub enum Job {
    Wipe(u64),
    /// So many of the queued batches share it.
    Sync(usize),
    Store,
    Read(PageId),
    /// The oldest of the queued batches.
    Digest,
    Layout,
}

pub struct Disk {
    pub image: Image,
    pub mark: Option<Mark>,
    pub watermark: Option<Watermark>,
    /// The watermark as it was when the last backup of the image was made.
    pub old_watermark: Option<Watermark>,
    /// What is kept on the other computer to which the disk may move.
    pub elsewhere: (Option<Mark>, Option<Watermark>),
    pub health: DiskHealth,
    /// Once so many reads hang, no other is begun until the process ends.
    pub most_hung_reads: usize,
    finished_reads: u64,
    hung_reads: usize,
    /// What is left of the log's reserve, while that is all that it has.
    log_room_bytes: u64,
    /// The most that the pages may take, while the disk is exhausted.
    most_page_bytes: u64,
    sync_time: Duration,
    appends: VecDeque<LogBatch>,
    stores: VecDeque<StoreWrite>,
    reads: Vec<PageId>,
    digests: VecDeque<(DigestId, Vec<Stack<PageId>>)>,
    digesting: bool,
    layouts: VecDeque<(PageId, Box<LayoutRequest>)>,
    laying_out: bool,
    /// The last wipe that has yet to begin. The image keeps no free space, so that only waits for the stores.
    wipe: Option<u64>,
    /// The pages that are being read as they are encoded.
    wanted_encoded: BTreeSet<PageId>,
    /// The parts that are wanted of those pages which are not being read whole.
    wanted_parts: BTreeMap<PageId, Vec<PartRequest>>,
    /// The excerpts that are to be cut from those parts.
    wanted_excerpts: BTreeMap<PageId, Vec<Excerpt>>,
    scrubbed: BTreeSet<PageId>,
    syncing: bool,
    storing: bool,
}

impl Disk {
    pub fn new(image: Image, sync_time: Duration) -> Disk {
        let (mark, health, appends, stores, reads, syncing, storing) = Default::default();
        let (watermark, old_watermark) = Default::default();
        Disk {
            image,
            mark,
            watermark,
            old_watermark,
            elsewhere: (None, None),
            health,
            most_hung_reads: usize::MAX,
            finished_reads: 0,
            hung_reads: 0,
            log_room_bytes: 0,
            most_page_bytes: 0,
            sync_time,
            appends,
            stores,
            reads,
            digests: VecDeque::new(),
            wipe: None,
            digesting: false,
            layouts: VecDeque::new(),
            laying_out: false,
            wanted_encoded: BTreeSet::new(),
            wanted_parts: BTreeMap::new(),
            wanted_excerpts: BTreeMap::new(),
            scrubbed: BTreeSet::new(),
            syncing,
            storing,
        }
    }

    /// Does what the real disk does with the watermark and its link at each start.
    fn open_watermark(&mut self, start: Start) {
        let link = self.image.link;
        let blank = Watermark { link: Link { id: Some(start), epoch: 0 }, mark: None };
        let kept = self.watermark.get_or_insert(blank);
        let Link { id, epoch } = link.unwrap_or_default();
        if link.is_some() && !(kept.link.id == id && kept.link.epoch >= epoch) {
            self.mark = self.mark.take().map(Mark::without_proofs);
            kept.mark = kept.mark.take().filter(|_| kept.link.epoch > epoch).map(Mark::without_proofs);
        }
        kept.link.epoch = kept.link.epoch.max(epoch) + 1;
        self.image.link = Some(kept.link);
    }

    pub fn recover(&mut self, start: Start) -> Recovered {
        self.open_watermark(start);
        let image = &self.image;
        Recovered {
            rows: image.rows.clone().into_iter().collect(),
            pages: image.pages.keys().copied().collect(),
            covered: image.covered,
            log: image.log.iter().cloned().collect(),
            mark: self.mark.clone(),
            watermark: self.watermark.as_ref().and_then(|kept| kept.mark.clone()),
            watermark_place: WatermarkPlace::OtherFileSystem,
            damaged: image.damaged,
            has_set_aside: false,
        }
    }

    /// Changes how the disk behaves, and returns how it did.
    pub fn set_health(&mut self, health: DiskHealth) -> DiskHealth {
        if self.health != DiskHealth::LogFull {
            self.log_room_bytes = LOG_RESERVE_BYTES - LOG_SECTOR_BYTES;
        }
        if health == DiskHealth::Exhausted && self.health != health {
            self.most_page_bytes = self.image.page_bytes(false) + 2 * STORE_RESERVE_BYTES;
        }
        std::mem::replace(&mut self.health, health)
    }

    /// Returns the report of the log's room, if that is limited.
    pub fn log_room(&self) -> Option<DiskEvent> {
        let (bytes, store_bytes) = match self.health {
            // Nothing warns that its store will wait.
            DiskHealth::LogFull => (self.log_room_bytes, 2 * STORE_RESERVE_BYTES),
            DiskHealth::Exhausted => {
                (self.exhausted_log_room(), self.exhausted_store_room().saturating_sub(self.live_log_bytes()))
            }
            _ => return None,
        };
        Some(DiskEvent::LogRoom { after: self.image.last(), bytes, store_bytes })
    }

    pub fn live_log_bytes(&self) -> u64 {
        self.image.log.iter().map(|batch| (batch.len() as u64).next_multiple_of(LOG_SECTOR_BYTES)).sum()
    }

    fn exhausted_log_room(&self) -> u64 {
        (LOG_RESERVE_BYTES * 3 / 2).saturating_sub(self.live_log_bytes())
    }

    fn exhausted_store_room(&self) -> u64 {
        self.most_page_bytes.saturating_sub(self.image.page_bytes(false))
    }

    fn read_parts(&mut self, page: PageId, parts: Vec<PartRequest>) {
        self.scrubbed.remove(&page);
        if self.image.avoids_hang(page, &parts) {
            self.reads.push(page);
        } else {
            self.submit(DiskRequest::Read(page));
        }
        self.wanted_parts.insert(page, parts);
    }

    pub fn submit(&mut self, request: DiskRequest) {
        match request {
            DiskRequest::Append(batch) => self.appends.push_back(batch),
            DiskRequest::Store(write) => self.stores.push_back(write),
            DiskRequest::ReadParts(page, parts) => {
                // A segment is read again in parts while an earlier read of it hangs.
                self.wanted_excerpts.remove(&page);
                self.read_parts(page, parts);
            }
            DiskRequest::ReadExcerpts(page, excerpts) => {
                self.read_parts(page, excerpts.iter().map(Excerpt::first_part).collect());
                self.wanted_excerpts.insert(page, excerpts);
            }
            DiskRequest::Scrub(page) => {
                self.scrubbed.insert(page);
                self.submit(DiskRequest::Verify(page));
            }
            DiskRequest::ReadInBackground(page) => self.submit(DiskRequest::Read(page)),
            DiskRequest::ReadEncoded(page) => {
                self.wanted_encoded.insert(page);
                self.submit(DiskRequest::Read(page));
            }
            DiskRequest::LayOut(page, request) => self.layouts.push_back((page, request)),
            DiskRequest::Read(_) | DiskRequest::Verify(_) if self.hung_reads >= self.most_hung_reads => {}
            DiskRequest::Read(page) | DiskRequest::Verify(page) if self.image.hung.contains(&page) => {
                self.hung_reads += 1
            }
            DiskRequest::Read(page) | DiskRequest::Verify(page) => self.reads.push(page),
            DiskRequest::Digest(id, nodes) => {
                if !nodes.iter().flat_map(|node| &node.pages).any(|(page, _)| self.image.hung.contains(page))
                {
                    self.digests.push_back((id, nodes));
                }
            }
            DiskRequest::Wipe(number) => self.wipe = Some(number),
            DiskRequest::ReleaseSetAside => {}
        }
    }

    /// Whether the disk is sound and at work, and yet more than `backlog_bytes` of log wait for the checkpoint that it is
    /// writing, or more than half as much for a sync.
    pub fn is_overrun(&self, backlog_bytes: usize) -> bool {
        let unsynced: usize = self.appends.iter().map(|batch| batch.bytes.len()).sum();
        let uncovered = || unsynced + self.image.log.iter().map(Bytes::len).sum::<usize>();
        let is_checkpointing = self.stores.iter().any(|write| write.covers.is_some());
        self.health == DiskHealth::Sound
            && (unsynced > backlog_bytes / 2 || (is_checkpointing && uncovered() > backlog_bytes))
    }

    /// Returns a time within which a sound disk finishes any job.
    pub fn longest_job(&self) -> Duration {
        6 * self.sync_time
    }

    /// The next job that can begin, and how long it takes.
    pub fn begin(&mut self, rng: &mut Rng) -> Option<(Duration, Job)> {
        let (factor, logs, stores) = match self.health {
            DiskHealth::Hung => return None,
            DiskHealth::Sound
            | DiskHealth::FailingReads
            | DiskHealth::FlakyReads
            | DiskHealth::NearlyFull => (1, true, true),
            DiskHealth::Slow(factor) => (factor, true, true),
            DiskHealth::StoreHung => (1, true, false),
            DiskHealth::LogFull => (1, frame_bytes(&self.appends) <= self.log_room_bytes, false),
            DiskHealth::Full => (1, false, false),
            DiskHealth::Exhausted => {
                let pages = self.stores.front().into_iter().flat_map(|write| &write.pages);
                let page_bytes: u64 = pages.map(|(_, records)| records.bytes() as u64).sum();
                let encoded = self.stores.front().into_iter().flat_map(|write| &write.encoded);
                let encoded_bytes: u64 = encoded.map(|(_, page)| page.len() as u64).sum();
                let logs = frame_bytes(&self.appends) <= self.exhausted_log_room();
                (1, logs, page_bytes + encoded_bytes <= self.exhausted_store_room())
            }
        };
        let usual = self.sync_time * factor;
        let (usual, job) = if let Some(page) = self.reads.pop() {
            (usual / 2, Job::Read(page))
        } else if !self.digests.is_empty() && !std::mem::replace(&mut self.digesting, true) {
            (usual, Job::Digest)
        } else if !self.layouts.is_empty() && !std::mem::replace(&mut self.laying_out, true) {
            (usual * rng.u32(1..4), Job::Layout)
        } else if logs && !self.appends.is_empty() && !std::mem::replace(&mut self.syncing, true) {
            (usual, Job::Sync(self.appends.len()))
        } else if stores && !self.stores.is_empty() && !std::mem::replace(&mut self.storing, true) {
            // Now the store is the faster of the two, and now the log.
            (usual * rng.u32(1..12) / 3, Job::Store)
        } else if let Some(number) = self.wipe.take_if(|_| stores && self.stores.is_empty()) {
            (usual, Job::Wipe(number))
        } else {
            return None;
        };
        Some((around(usual, rng), job))
    }

    pub fn finish(&mut self, job: Job) -> Result<DiskEvent, Violation> {
        match job {
            Job::Sync(batches) => {
                let written = frame_bytes(self.appends.iter().take(batches));
                self.log_room_bytes = self.log_room_bytes.saturating_sub(written);
                for batch in self.appends.drain(..batches) {
                    self.image.append(&batch)?;
                    self.mark = Some(batch.mark);
                }
                self.watermark.iter_mut().for_each(|kept| kept.mark = self.mark.clone());
                // The machine's first batch records what it made of the damage.
                (self.syncing, self.image.damaged) = (false, false);
                Ok(DiskEvent::Logged(self.mark.as_ref().expect("there was a batch").synced))
            }
            Job::Store => {
                self.storing = false;
                self.image.store(self.stores.pop_front().expect("it was queued"))?;
                Ok(DiskEvent::Stored)
            }
            Job::Wipe(number) => Ok(DiskEvent::Wiped(number)),
            Job::Digest => {
                self.digesting = false;
                let (id, nodes) = self.digests.pop_front().expect("it was queued");
                let read = |id: &PageId| {
                    let page = self
                        .image
                        .pages
                        .get(id)?
                        .clone()
                        .filter(|_| self.health != DiskHealth::FailingReads)?;
                    Some(Arc::new(page.try_into().expect("it was written whole")))
                };
                let digest = |node: &Stack<PageId>| Some(Digest::of(&node.try_map(read)?.combine()));
                Ok(DiskEvent::Digested(id, nodes.iter().map(digest).collect()))
            }
            Job::Layout => {
                self.laying_out = false;
                let (id, request) = self.layouts.pop_front().expect("it was queued");
                let (page, layout) = request.carry_out(encode_segment);
                Ok(DiskEvent::LaidOut(id, page, layout))
            }
            Job::Read(id) => {
                let missing = || Broken::Storage.by(format!("{id:?} was read, and is not in the store"));
                let page = self.image.pages.get(&id).ok_or_else(missing)?.clone();
                self.finished_reads += 1;
                let fails = self.health == DiskHealth::FailingReads
                    || (self.health == DiskHealth::FlakyReads && self.finished_reads.is_multiple_of(3));
                let page = page.filter(|_| !fails);
                let page: Option<Records> = page.map(|bytes| bytes.try_into().expect("it was written whole"));
                if self.wanted_encoded.remove(&id) {
                    let limits = *self.image.segments.get(&id).ok_or_else(missing)?;
                    return Ok(DiskEvent::Encoded(id, page.map(|page| encode_segment(&page, limits))));
                }
                if self.scrubbed.remove(&id) {
                    return Ok(DiskEvent::Scrubbed(id, page.is_some()));
                }
                let Some(requests) = self.wanted_parts.remove(&id) else {
                    return Ok(DiskEvent::Read(id, page));
                };
                let parts =
                    if fails { PartsRead::failed() } else { self.image.read_parts(id, page, &requests) };
                let Some(excerpts) = self.wanted_excerpts.remove(&id) else {
                    return Ok(DiskEvent::Parts(id, parts));
                };
                let cut = |excerpt: &Excerpt| {
                    Some(
                        excerpt
                            .cut_from(parts.sound.iter().find(|part| part.fences.contains(&excerpt.from))?),
                    )
                };
                Ok(DiskEvent::Excerpts(id, excerpts.iter().map(cut).collect()))
            }
        }
    }

    /// Makes sure that no write which is under way lands in the crash that must follow.
    pub fn drop_pending_writes(&mut self) {
        (self.appends, self.stores) = Default::default();
    }

    /// The process is gone. Of the writes that it had not been told of, the first few may have landed.
    pub fn crash(&mut self, rng: &mut Rng) -> Result<(), Violation> {
        let (appends, stores) = (std::mem::take(&mut self.appends), std::mem::take(&mut self.stores));
        (self.reads, self.wanted_parts, self.hung_reads, self.syncing, self.storing) = Default::default();
        (self.digests, self.digesting, self.layouts, self.laying_out, self.wanted_encoded) =
            Default::default();
        self.wipe = None;
        (self.wanted_excerpts, self.scrubbed) = Default::default();
        let landed = (rng.usize(..=appends.len()), rng.usize(..=stores.len()));
        let fits = self.health != DiskHealth::LogFull || frame_bytes(&appends) <= self.log_room_bytes;
        let landed_batches = || appends.iter().take(if fits { landed.0 } else { 0 });
        landed_batches().try_for_each(|batch| self.image.append(batch))?;
        // The watermark is written beside the log, so it can be ahead of the mark. The log is then completed from its copy.
        if let Some(batch) = landed_batches().next_back().filter(|batch| batch.seq.0.is_multiple_of(2)) {
            self.watermark.iter_mut().for_each(|kept| kept.mark = Some(batch.mark.clone()));
        }
        stores.into_iter().take(landed.1).try_for_each(|write| self.image.store(write))
    }
}

fn encode_segment(records: &Records, limits: LeafLimits) -> Bytes {
    codec::encode(&(limits.records, limits.bytes, records)).into()
}

/// Returns the room that these batches take in the log, if they share a sync.
fn frame_bytes<'a>(batches: impl IntoIterator<Item = &'a LogBatch>) -> u64 {
    batches.into_iter().map(|batch| batch.bytes.len() as u64).sum::<u64>().next_multiple_of(LOG_SECTOR_BYTES)
}
