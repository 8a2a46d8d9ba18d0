//! The contract of [`rightlink_protocol::storage`], as a model of what a start may find.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rightlink_protocol::storage::{PageId, Recovered, StoreWrite};

/// What the store holds. The contents of a page follow from its id.
#[derive(Clone, Default, PartialEq)]
pub struct Contents {
    pub rows: BTreeMap<Vec<u8>, Vec<u8>>,
    pub pages: BTreeSet<PageId>,
    pub covered: u64,
}

/// Follows what the disk was given and what it confirmed.
#[derive(Default)]
pub struct Oracle {
    /// Every batch that was submitted and that no start has cut off, by number.
    batches: BTreeMap<u64, Bytes>,
    /// The number of the newest of those.
    pub submitted: u64,
    /// The newest batch that must survive.
    pub logged: u64,
    /// The newest batch that the disk has reported, which the marks must cover. A start may find later ones.
    pub reported: u64,
    /// The oldest contents that a start may find.
    pub durable: Contents,
    /// The contents after each later write, and whether its confirmation makes it durable.
    later: Vec<(Contents, bool)>,
    /// How many of the later writes have been confirmed.
    confirmed: usize,
}

impl Oracle {
    /// Returns the batch's number.
    pub fn submit_batch(&mut self, bytes: Bytes) -> u64 {
        self.submitted += 1;
        self.batches.insert(self.submitted, bytes);
        self.submitted
    }

    /// Notes that the disk has reported all batches up to this one.
    pub fn confirm_batches(&mut self, seq: u64) {
        (self.logged, self.reported) = (seq, seq);
    }

    /// Returns the contents once every write that was submitted is done.
    pub fn newest(&self) -> &Contents {
        self.later.last().map_or(&self.durable, |(contents, _)| contents)
    }

    /// Returns the pages that may be asked for: they are stored, and no write that was submitted frees them.
    pub fn readable_pages(&self) -> Vec<PageId> {
        let stored = self.later[..self.confirmed].last().map_or(&self.durable, |(contents, _)| contents);
        stored.pages.intersection(&self.newest().pages).copied().collect()
    }

    pub fn submit_write(&mut self, write: &StoreWrite) {
        let mut next = self.newest().clone();
        next.pages.extend(write.pages.iter().map(|(id, _)| id));
        next.pages.retain(|id| !write.free.contains(id));
        for (name, row) in write.rows.iter().cloned() {
            match row {
                Some(row) => next.rows.insert(name, row),
                None => next.rows.remove(&name),
            };
        }
        next.covered = write.covers.map_or(next.covered, |covers| covers.0);
        self.later.push((next, !write.is_only_pages()));
    }

    pub fn confirm_write(&mut self) {
        self.confirmed += 1;
        if self.later[self.confirmed - 1].1 {
            self.durable = self.later.drain(..std::mem::take(&mut self.confirmed)).next_back().unwrap().0;
        }
    }

    pub fn is_storing(&self) -> bool {
        self.confirmed < self.later.len()
    }

    /// Checks what a start found. The machine may act on all of it, so from now on all of it must survive.
    pub fn check_start(&mut self, found: Recovered) {
        let covered = found.covered.0;
        let last = covered + found.log.len() as u64;
        assert!(
            last >= self.logged,
            "confirmed batches were lost: the log ends at {last}, not {}",
            self.logged
        );
        for (seq, batch) in (covered + 1..).zip(&found.log) {
            assert!(
                self.batches.get(&seq) == Some(batch),
                "a batch is not the one that was submitted: {seq}"
            );
        }
        let contents = Contents {
            rows: found.rows.into_iter().collect(),
            pages: found.pages.into_iter().collect(),
            covered,
        };
        let is_possible = contents == self.durable || self.later.iter().any(|(later, _)| *later == contents);
        assert!(is_possible, "the store is neither as confirmed nor as after a later write");
        assert!(!found.damaged, "damage was reported, though nothing was lost");
        self.batches.split_off(&(last + 1));
        (self.submitted, self.logged, self.durable, self.confirmed) = (last, last, contents, 0);
        self.later.clear();
    }
}
