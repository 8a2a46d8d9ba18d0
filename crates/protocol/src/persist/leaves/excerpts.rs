//! [Excerpts](Excerpt) on their way from the disk to the reads that wait for them. None enters the cache.

use std::collections::BTreeMap;

use rightlink_tree::Key;
use smallvec::SmallVec;

use crate::Time;
use crate::storage::segment::PagePart;
use crate::storage::{Excerpt, PageId};

/// One read of a page answers no more than these. The others are asked for when it has ended.
const MOST_OF_A_PAGE: usize = 64;

#[derive(Default)]
pub struct Excerpts {
    /// A page has one read at a time, so all that one poll wants of it is asked for together.
    wanted: BTreeMap<PageId, Vec<Excerpt>>,
    arrived: BTreeMap<PageId, SmallVec<[(PagePart, Time); 1]>>,
    arrived_bytes: usize,
    /// Those that this poll has read, by their low keys. Other reads may want the same, so they stay until it ends.
    used: Vec<(PageId, Key)>,
}

impl Excerpts {
    pub fn is_wanted(&self, page: PageId) -> bool {
        self.wanted.contains_key(&page)
    }

    pub fn want(&mut self, page: PageId, excerpt: Excerpt) {
        let wanted = self.wanted.entry(page).or_insert_with(|| Vec::with_capacity(1));
        if wanted.len() < MOST_OF_A_PAGE && !wanted.contains(&excerpt) {
            wanted.push(excerpt);
        }
    }

    pub fn pop_wanted(&mut self) -> Option<(PageId, Vec<Excerpt>)> {
        self.wanted.pop_first()
    }

    pub fn handle_read(&mut self, page: PageId, parts: Vec<PagePart>, now: Time) {
        self.arrived_bytes += parts.iter().map(memory).sum::<usize>();
        self.arrived.entry(page).or_default().extend(parts.into_iter().map(|part| (part, now)));
    }

    /// Returns the longest of those that begin at `from`.
    pub fn read(&mut self, page: PageId, from: &[u8]) -> Option<PagePart> {
        let parts = self.arrived.get(&page)?.iter().map(|(part, _)| part);
        let part = parts.filter(|part| part.fences.low[..] == *from).max_by_key(|part| &part.fences.high)?;
        self.used.push((page, part.fences.low.clone()));
        Some(part.clone())
    }

    /// Returns how many have been read in this poll.
    pub fn reads(&self) -> usize {
        self.used.len()
    }

    /// Keeps those that were read after the first so many `reads`, since their reader must wait and begin again.
    pub fn keep_after(&mut self, reads: usize) {
        self.used.truncate(reads);
    }

    /// Drops those that were used, and all the others too if they take over `most_bytes`. Their readers have then mostly given up.
    pub fn end_poll(&mut self, most_bytes: usize) {
        for (page, low) in self.used.drain(..) {
            if let std::collections::btree_map::Entry::Occupied(mut parts) = self.arrived.entry(page) {
                parts.get_mut().retain(|(part, _)| {
                    let stays = part.fences.low != low;
                    self.arrived_bytes -= if stays { 0 } else { memory(part) };
                    stays
                });
                if parts.get().is_empty() {
                    parts.remove();
                }
            }
        }
        if self.arrived_bytes > most_bytes {
            self.retain(|_| false);
        }
    }

    /// Keeps those for which the time that they came `is_recent`.
    pub fn retain(&mut self, is_recent: impl Fn(Time) -> bool) {
        self.arrived.retain(|_, parts| {
            parts.retain(|(_, at)| is_recent(*at));
            !parts.is_empty()
        });
        self.arrived_bytes = self.arrived.values().flatten().map(|(part, _)| memory(part)).sum();
    }
}

fn memory(part: &PagePart) -> usize {
    part.records.memory()
}

#[test]
fn excerpts_that_nobody_reads_take_bounded_memory_and_those_that_are_read_make_room() {
    let mut records = rightlink_tree::Records::default();
    records.push(rightlink_tree::Record::new(b"key", Some(&[0; 1000])));
    let (mut excerpts, part) = (Excerpts::default(), PagePart::whole(records.into()));
    let mut kept_after_each = |pages: std::ops::Range<u64>, are_read: bool| {
        let kept = pages.map(PageId).map(|page| {
            excerpts.handle_read(page, vec![part.clone()], Time::ZERO);
            assert!(!are_read || excerpts.read(page, b"").is_some());
            excerpts.end_poll(10 * memory(&part));
            excerpts.arrived.len()
        });
        Vec::from_iter(kept)
    };
    assert_eq!(kept_after_each(0..3, false), [1, 2, 3]);
    assert_eq!(kept_after_each(3..100, true), [3; 97]);
    assert_eq!(kept_after_each(100..200, false).into_iter().max(), Some(10));
}
