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

    pub fn end_poll(&mut self) {
        for (page, low) in self.used.drain(..) {
            if let std::collections::btree_map::Entry::Occupied(mut parts) = self.arrived.entry(page) {
                parts.get_mut().retain(|(part, _)| part.fences.low != low);
                if parts.get().is_empty() {
                    parts.remove();
                }
            }
        }
    }

    /// Keeps those for which the time that they came `is_recent`.
    pub fn retain(&mut self, is_recent: impl Fn(Time) -> bool) {
        self.arrived.retain(|_, parts| {
            parts.retain(|(_, at)| is_recent(*at));
            !parts.is_empty()
        });
    }
}
