//! A disk in memory, whose log is synced only when the test allows it.

use std::collections::{BTreeMap, VecDeque};

use rightlink_tree::{LeafLimits, Records};

use crate::base::codec;
use crate::persist::LogRecord;
use crate::storage::{DiskEvent, DiskRequest, LogBatch, LogSeq, Mark, PageId, Recovered, segment};

const PARTS: LeafLimits = LeafLimits { records: 1, bytes: usize::MAX };

#[derive(Clone, Default)]
pub struct Disk {
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    pub pages: BTreeMap<PageId, Records>,
    /// The pages of which only the part with this key is damaged. Each of their records is a part.
    partly_sound: BTreeMap<PageId, (Records, &'static [u8])>,
    covered: LogSeq,
    synced: Vec<LogBatch>,
    unsynced: VecDeque<LogBatch>,
    watermark: Option<Mark>,
    /// The next start finds the mark only as a watermark.
    has_rebooted: bool,
    /// While this is set, batches wait for [`Disk::sync_one`].
    pub is_stalled: bool,
    /// While these are set, writes to the store, or reads of it, wait for [`Disk::resume_one`].
    pub holds_writes: bool,
    pub holds_reads: bool,
    pub holds_background_reads: bool,
    /// A read that touches a damaged part never ends.
    pub hangs_at_damage: bool,
    held: VecDeque<DiskRequest>,
    /// An unusable store is kept, and has not been released.
    pub has_set_aside: bool,
    pub written_row_bytes: usize,
    /// How many whole pages and excerpts it has read.
    pub reads: usize,
}

impl Disk {
    /// Takes a request, and returns its answer unless it has to wait.
    pub fn submit(&mut self, request: DiskRequest) -> Option<DiskEvent> {
        match request {
            _ if self.holds(&request) => {
                self.held.push_back(request);
                None
            }
            DiskRequest::Append(batch) => {
                self.unsynced.push_back(batch);
                None
            }
            DiskRequest::Read(page) | DiskRequest::Verify(page) => {
                self.reads += 1;
                Some(DiskEvent::Read(page, self.pages.get(&page).cloned()))
            }
            DiskRequest::Digest(id, pages) => Some(DiskEvent::Digested(id, vec![None; pages.len()])),
            DiskRequest::ReadInBackground(page) => self.submit(DiskRequest::Read(page)),
            DiskRequest::ReadEncoded(page) => {
                Some(DiskEvent::Encoded(page, self.pages.get(&page).cloned().map(Into::into)))
            }
            DiskRequest::LayOut(id, request) => {
                let (page, layout) = request.carry_out(|records, _| records.clone().into());
                Some(DiskEvent::LaidOut(id, page, layout))
            }
            DiskRequest::ReadParts(page, requests) if self.partly_sound.contains_key(&page) => {
                let (records, lost) = &self.partly_sound[&page];
                let parts = segment::parts(records, Some(PARTS), &requests);
                let (damaged, sound): (Vec<_>, _) =
                    parts.sound.into_iter().partition(|part| part.fences.contains(lost));
                let damaged = damaged.into_iter().map(|part| part.fences).collect();
                Some(DiskEvent::Parts(page, segment::PartsRead { sound, damaged }))
            }
            DiskRequest::ReadParts(page, requests) => {
                let parts = self.pages.get(&page).map(|records| segment::parts(records, None, &requests));
                Some(DiskEvent::Parts(page, parts.unwrap_or_else(segment::PartsRead::failed)))
            }
            DiskRequest::Wipe(number) => Some(DiskEvent::Wiped(number)),
            DiskRequest::ReadExcerpts(page, excerpts) => {
                self.reads += excerpts.len();
                let whole =
                    self.pages.get(&page).map(|records| segment::PagePart::whole(records.clone().into()));
                let cut = |whole| excerpts.iter().map(|excerpt| excerpt.cut_from(&whole)).collect();
                Some(DiskEvent::Excerpts(page, whole.map(cut)))
            }
            DiskRequest::Scrub(page) => Some(DiskEvent::Scrubbed(page, self.pages.contains_key(&page))),
            DiskRequest::ReleaseSetAside => {
                self.has_set_aside = false;
                None
            }
            DiskRequest::Store(write) => {
                self.pages.extend(write.pages.iter().map(|(id, records)| (*id, Records::clone(records))));
                self.pages.extend(write.encoded.into_iter().map(|(id, page)| (id, page.try_into().unwrap())));
                self.pages.retain(|id, _| !write.free.contains(id));
                for (key, row) in write.rows {
                    self.written_row_bytes += key.len() + row.as_ref().map_or(0, Vec::len);
                    match row {
                        Some(row) => self.rows.insert(key, row),
                        None => self.rows.remove(&key),
                    };
                }
                self.covered = write.covers.unwrap_or(self.covered);
                Some(DiskEvent::Stored)
            }
        }
    }

    fn touches_damage(&self, request: &DiskRequest) -> bool {
        match request {
            DiskRequest::ReadParts(page, requests) => {
                self.partly_sound.get(page).is_some_and(|(records, lost)| {
                    let parts = segment::parts(records, Some(PARTS), requests).sound;
                    requests.iter().any(|it| !it.is_narrow)
                        || parts.iter().any(|part| part.fences.contains(lost))
                })
            }
            DiskRequest::Read(page)
            | DiskRequest::ReadInBackground(page)
            | DiskRequest::ReadExcerpts(page, _)
            | DiskRequest::Scrub(page)
            | DiskRequest::Verify(page) => self.partly_sound.contains_key(page),
            _ => false,
        }
    }

    fn holds(&self, request: &DiskRequest) -> bool {
        match request {
            _ if self.hangs_at_damage && self.touches_damage(request) => true,
            DiskRequest::Store(_) => self.holds_writes,
            DiskRequest::Read(_) | DiskRequest::ReadParts(..) | DiskRequest::Verify(_) => self.holds_reads,
            DiskRequest::ReadExcerpts(..) | DiskRequest::Scrub(_) => self.holds_reads,
            DiskRequest::ReadInBackground(_) => self.holds_background_reads,
            _ => false,
        }
    }

    /// Carries out the oldest request that was held, if its kind no longer is.
    pub fn resume_one(&mut self) -> Option<DiskEvent> {
        let position = self.held.iter().position(|request| !self.holds(request))?;
        let request = self.held.remove(position)?;
        self.submit(request)
    }

    /// Syncs the oldest batch that waits, if there is one.
    pub fn sync_one(&mut self) -> Option<DiskEvent> {
        let batch = self.unsynced.pop_front()?;
        let event = DiskEvent::Logged(batch.seq);
        (self.watermark, self.has_rebooted) = (Some(batch.mark.clone()), false);
        self.synced.push(batch);
        Some(event)
    }

    /// Adds a record to what is synced, as an older release may have written it.
    pub fn extend_last_batch(&mut self, record: &LogRecord<'_>) {
        let batch = self.synced.last_mut().expect("every start logs a batch");
        assert!(batch.seq > self.covered, "no start would read the record");
        batch.bytes = [&batch.bytes[..], &codec::encode(record)].concat().into();
    }

    /// Puts an older copy in this disk's place. The watermark is kept elsewhere, so it stays.
    pub fn restore(&mut self, backup: Disk) {
        *self = Disk { watermark: self.watermark.take(), ..backup };
    }

    /// Puts the store of an older copy in place of this disk's own, and keeps the log.
    pub fn restore_store(&mut self, backup: Disk) {
        (self.rows, self.pages, self.covered) = (backup.rows, backup.pages, backup.covered);
    }

    /// Sets the whole store aside, as a start does that finds it unusable.
    pub fn set_aside(&mut self) {
        self.restore(Disk { has_set_aside: true, ..Disk::default() });
    }

    pub fn has_page(&self, page: PageId) -> bool {
        self.pages.contains_key(&page)
    }

    pub fn lose_page(&mut self, page: PageId) {
        self.pages.remove(&page);
    }

    pub fn lose_part(&mut self, page: PageId, key: &'static [u8]) {
        self.partly_sound.extend(self.pages.remove(&page).map(|records| (page, (records, key))));
    }

    /// Makes every page read as damaged.
    pub fn lose_pages(&mut self) {
        self.pages.clear();
    }

    /// Loses the mark and keeps the watermark.
    pub fn reboot(&mut self) {
        self.has_rebooted = true;
    }

    /// Loses the mark, as a reboot does.
    pub fn lose_mark(&mut self) {
        self.watermark = None;
    }

    /// Loses what was not synced, and returns what a new process finds.
    pub fn recover(&mut self) -> Recovered {
        self.unsynced.clear();
        self.held.clear();
        let log = self.synced.iter().filter(|batch| batch.seq > self.covered);
        Recovered {
            rows: self.rows.clone().into_iter().collect(),
            pages: self.pages.keys().copied().collect(),
            covered: self.covered,
            log: log.map(|batch| batch.bytes.clone()).collect(),
            mark: self.watermark.clone().filter(|_| !self.has_rebooted),
            watermark: self.watermark.clone().filter(|_| self.has_rebooted),
            has_set_aside: self.has_set_aside,
            ..Recovered::default()
        }
    }
}
