//! Merging sorted runs of entries, which may lie in pages that no leaf names. Those are freed when the run is dropped, or at the next start.

use std::cmp::Ordering;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

use rightlink_tree::Records;

use crate::persist::{Page, Pages, Unread};
use crate::state::entries::head_of;

/// Entries in their order, in parts of which none is empty.
#[derive(Default)]
pub struct Run {
    next: Option<Arc<Records>>,
    pages: VecDeque<Page>,
}

impl Run {
    pub fn in_memory(entries: Records) -> Run {
        Run { next: (!entries.is_empty()).then(|| Arc::new(entries)), pages: VecDeque::new() }
    }

    pub fn append(&mut self, entries: Records, pages: &mut Pages) {
        self.pages.extend((!entries.is_empty()).then(|| pages.save(Arc::new(entries))));
    }

    /// Has the next part at hand, if there is one, or says what that waits for.
    fn fetch(&mut self, pages: &mut Pages) -> Result<(), Unread> {
        if let Some(page) = self.pages.front().map(Page::id).filter(|_| self.next.is_none()) {
            pages.request_in_background([page].into_iter())?;
            self.next = Some(pages.take(page));
            self.pages.pop_front();
        }
        Ok(())
    }
}

pub struct Merge {
    runs: Vec<Run>,
    /// The next entry of each run that has a part open.
    heads: BinaryHeap<Head>,
    /// The runs that must open their next parts before any entry is known to be the least.
    closed: Vec<usize>,
}

struct Head {
    head: u128,
    part: Arc<Records>,
    position: u32,
    run: u32,
}

impl Merge {
    pub fn new(runs: Vec<Run>) -> Merge {
        Merge { closed: (0..runs.len()).collect(), heads: BinaryHeap::new(), runs }
    }

    pub fn is_done(&self) -> bool {
        self.heads.is_empty() && self.closed.is_empty()
    }

    /// Gives the least entries to `take`, until that returns false or there are no more.
    pub fn drain(&mut self, pages: &mut Pages, mut take: impl FnMut(&[u8]) -> bool) -> Result<(), Unread> {
        loop {
            if !self.closed.is_empty() {
                self.open(pages)?;
            }
            let Some(mut least) = self.heads.peek_mut() else { return Ok(()) };
            let goes_on = take(least.entry());
            least.position += 1;
            if least.position as usize == least.part.len() {
                // It must still have an entry when the heap is put in order.
                least.position -= 1;
                self.closed.push(PeekMut::pop(least).run as usize);
            } else {
                least.head = head_of(least.entry());
            }
            if !goes_on {
                return Ok(());
            }
        }
    }

    /// Runs come to the ends of their parts at about the same time, so whenever it must wait for one it reads ahead in the others.
    fn open(&mut self, pages: &mut Pages) -> Result<(), Unread> {
        let mut unread = Ok(());
        self.closed.retain(|&run| match self.runs[run].fetch(pages) {
            Ok(()) => {
                let head = |part: Arc<Records>| Head {
                    head: head_of(part.at(0).key),
                    part,
                    position: 0,
                    run: run as u32,
                };
                self.heads.extend(self.runs[run].next.take().map(head));
                false
            }
            Err(reason) => {
                unread = if let Err(Unread::Damaged(_)) = unread { unread } else { Err(reason) };
                true
            }
        });
        if unread.is_err() {
            let ending = self.heads.iter().filter(|head| 4 * head.position as usize >= 3 * head.part.len());
            ending.for_each(|head| _ = self.runs[head.run as usize].fetch(pages));
        }
        unread
    }
}

impl Head {
    fn entry(&self) -> &[u8] {
        self.part.at(self.position as usize).key
    }
}

/// The least entry is the greatest head, which a heap gives first.
impl Ord for Head {
    fn cmp(&self, other: &Head) -> Ordering {
        other.head.cmp(&self.head).then_with(|| other.entry().cmp(self.entry()))
    }
}

impl PartialOrd for Head {
    fn partial_cmp(&self, other: &Head) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head {
    fn eq(&self, other: &Head) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Head {}
