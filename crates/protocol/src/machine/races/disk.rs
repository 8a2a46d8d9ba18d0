//! A disk in memory, whose log is synced only when the test allows it.

use std::collections::{BTreeMap, VecDeque};

use rightlink_tree::Records;

use crate::storage::{DiskEvent, DiskRequest, LogBatch, LogSeq, Mark, PageId, Recovered};

#[derive(Clone, Default)]
pub struct Disk {
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    pages: BTreeMap<PageId, Records>,
    covered: LogSeq,
    synced: Vec<LogBatch>,
    unsynced: VecDeque<LogBatch>,
    watermark: Option<Mark>,
    /// While this is set, batches wait for [`Disk::sync_one`].
    pub is_stalled: bool,
    /// An unusable store is kept, and has not been released.
    pub has_set_aside: bool,
}

impl Disk {
    /// Takes a request, and returns its answer unless it has to wait for a sync.
    pub fn submit(&mut self, request: DiskRequest) -> Option<DiskEvent> {
        match request {
            DiskRequest::Append(batch) => {
                self.unsynced.push_back(batch);
                None
            }
            DiskRequest::Read(page) | DiskRequest::Verify(page) => {
                Some(DiskEvent::Read(page, self.pages.get(&page).cloned()))
            }
            DiskRequest::ReleaseSetAside => {
                self.has_set_aside = false;
                None
            }
            DiskRequest::Store(write) => {
                self.pages.extend(write.pages.iter().map(|(id, records)| (*id, Records::clone(records))));
                self.pages.retain(|id, _| !write.free.contains(id));
                for (key, row) in write.rows {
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

    /// Syncs the oldest batch that waits, if there is one.
    pub fn sync_one(&mut self) -> Option<DiskEvent> {
        let batch = self.unsynced.pop_front()?;
        let event = DiskEvent::Logged(batch.seq);
        self.watermark = Some(batch.mark.clone());
        self.synced.push(batch);
        Some(event)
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

    /// Makes every page read as damaged.
    pub fn lose_pages(&mut self) {
        self.pages.clear();
    }

    /// Loses the mark, as a reboot does.
    pub fn lose_mark(&mut self) {
        self.watermark = None;
    }

    /// Loses what was not synced, and returns what a new process finds.
    pub fn recover(&mut self) -> Recovered {
        self.unsynced.clear();
        let log = self.synced.iter().filter(|batch| batch.seq > self.covered);
        Recovered {
            rows: self.rows.clone().into_iter().collect(),
            pages: self.pages.keys().copied().collect(),
            covered: self.covered,
            log: log.map(|batch| batch.bytes.clone()).collect(),
            mark: self.watermark.clone(),
            has_set_aside: self.has_set_aside,
            ..Recovered::default()
        }
    }
}
