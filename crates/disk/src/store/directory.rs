//! Where each page is, held in memory so that a read is one system call.
//!
//! As far as there is room, so is the *head* of each page that [has a directory](super::segment) of its own.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use rightlink_protocol::storage::PageId;

use crate::space::{Extent, Place};

/// What a head takes besides its bytes.
const HEAD_BYTES: usize = 32;
/// Among how many pages one call looks for heads to drop.
const LOOKS_AT_ONCE: usize = 256;

/// The directory has so many shelves, each with its own lock. A checkpoint frees thousands of pages, and no read waits for them all.
const SHELVES: usize = 16;

/// How many reads there are of the extent at each offset.
type Reads = Arc<Mutex<BTreeMap<u64, usize>>>;

/// While a read holds this, its page is not written over. It holds back no other page, since the read may never end.
pub(super) struct Pin {
    offset: u64,
    reads: Reads,
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut reads = self.reads.lock().unwrap();
        let count = reads.get_mut(&self.offset).expect("this read was counted");
        *count -= 1;
        if *count == 0 {
            reads.remove(&self.offset);
        }
    }
}

/// What is known of a page before it is read.
#[derive(Clone)]
pub(super) struct Located {
    pub place: Place,
    /// It has passed its checksum.
    pub head: Option<Arc<[u8]>>,
}

pub(super) struct Directory {
    shelves: [Mutex<Shelf>; SHELVES],
}

fn shelf_number(id: PageId) -> usize {
    id.0 as usize % SHELVES
}

impl Directory {
    pub fn new(places: impl IntoIterator<Item = (PageId, Place)>) -> Directory {
        let mut by_shelf: [Vec<_>; SHELVES] = Default::default();
        places.into_iter().for_each(|(id, place)| by_shelf[shelf_number(id)].push((id, place)));
        Directory { shelves: by_shelf.map(|places| Mutex::new(Shelf::new(places))) }
    }

    fn shelf_of(&self, id: PageId) -> MutexGuard<'_, Shelf> {
        self.shelves[shelf_number(id)].lock().unwrap()
    }

    fn each_shelf(&self) -> impl Iterator<Item = MutexGuard<'_, Shelf>> {
        self.shelves.iter().map(|shelf| shelf.lock().unwrap())
    }

    pub fn find(&self, id: PageId) -> Option<(Located, Pin)> {
        self.shelf_of(id).find(id)
    }

    pub fn page_bytes(&self, id: PageId) -> Option<u64> {
        self.shelf_of(id).places.get(&id).map(|page| page.place.extent.len)
    }

    pub fn allow_heads(&self, bytes: usize) {
        self.each_shelf().for_each(|mut shelf| shelf.allow_heads(bytes / SHELVES));
    }

    /// See [`Shelf::offer_head`].
    pub fn offer_head(&self, id: PageId, head: Arc<[u8]>) {
        self.shelf_of(id).offer_head(id, head);
    }

    /// See [`Shelf::keep_head`].
    pub fn keep_head(&self, id: PageId, place: Place, head: Arc<[u8]>) {
        self.shelf_of(id).keep_head(id, place, head);
    }

    pub fn change(&self, added: &[(PageId, Place)], removed: &[PageId]) {
        added.iter().for_each(|page| self.shelf_of(page.0).change(&[*page], &[]));
        removed.iter().for_each(|&id| self.shelf_of(id).change(&[], &[id]));
    }

    /// Whether it still keeps the extent of a page that has been freed.
    pub fn has_freed(&self) -> bool {
        self.each_shelf().any(|shelf| !shelf.freed.is_empty())
    }

    /// Takes the freed extents that no read can still be about to use, in the order of the file.
    pub fn take_unpinned(&self) -> Vec<Extent> {
        let mut unpinned = Vec::from_iter(self.each_shelf().flat_map(|mut shelf| shelf.take_unpinned()));
        unpinned.sort_unstable_by_key(|extent| extent.offset);
        unpinned
    }
}

struct Shelf {
    places: BTreeMap<PageId, Located>,
    /// The memory that the heads take, and may take.
    head_bytes: usize,
    most_head_bytes: usize,
    /// Heads are dropped in the order of their pages, from this one on.
    dropping_from: PageId,
    reads: Reads,
    /// The extents of freed pages that have not been given back yet.
    freed: Vec<Extent>,
}

impl Shelf {
    fn new(places: impl IntoIterator<Item = (PageId, Place)>) -> Shelf {
        Shelf {
            places: places.into_iter().map(|(id, place)| (id, Located { place, head: None })).collect(),
            head_bytes: 0,
            most_head_bytes: 0,
            dropping_from: PageId(0),
            reads: Reads::default(),
            freed: Vec::new(),
        }
    }

    fn find(&self, id: PageId) -> Option<(Located, Pin)> {
        let page = self.places.get(&id)?;
        let offset = page.place.extent.offset;
        *self.reads.lock().unwrap().entry(offset).or_default() += 1;
        Some((page.clone(), Pin { offset, reads: self.reads.clone() }))
    }

    fn allow_heads(&mut self, bytes: usize) {
        self.most_head_bytes = bytes;
        self.make_room(0);
    }

    /// Keeps the head of a page that has just been written, if there is room.
    fn offer_head(&mut self, id: PageId, head: Arc<[u8]>) {
        let fits = self.head_bytes + memory(&head) <= self.most_head_bytes;
        if let Some(page) = self.places.get_mut(&id).filter(|page| fits && page.head.is_none()) {
            self.head_bytes += memory(&head);
            page.head = Some(head);
        }
    }

    /// Keeps the head of a page that has just been read at `place`, instead of others if need be.
    fn keep_head(&mut self, id: PageId, place: Place, head: Arc<[u8]>) {
        if self.places.get(&id).is_some_and(|page| page.place == place) {
            self.make_room(memory(&head));
            self.offer_head(id, head);
        }
    }

    fn make_room(&mut self, bytes: usize) {
        let most = self.most_head_bytes.saturating_sub(bytes);
        if self.head_bytes <= most {
            return;
        }
        let mut pages = self.places.range_mut(self.dropping_from..);
        for (_, page) in pages.by_ref().take(LOOKS_AT_ONCE) {
            self.head_bytes -= page.head.take().map_or(0, |head| memory(&head));
            if self.head_bytes <= most {
                break;
            }
        }
        self.dropping_from = pages.next().map_or(PageId(0), |(&id, _)| id);
    }

    fn change(&mut self, added: &[(PageId, Place)], removed: &[PageId]) {
        let mut free = |page: Located| {
            self.head_bytes -= page.head.map_or(0, |head| memory(&head));
            self.freed.push(page.place.extent);
        };
        added
            .iter()
            .filter_map(|&(id, place)| self.places.insert(id, Located { place, head: None }))
            .for_each(&mut free);
        removed.iter().filter_map(|id| self.places.remove(id)).for_each(free);
    }

    fn take_unpinned(&mut self) -> Vec<Extent> {
        let reads = self.reads.lock().unwrap();
        let (pinned, unpinned) = self.freed.iter().partition(|extent| reads.contains_key(&extent.offset));
        self.freed = pinned;
        unpinned
    }
}

fn memory(head: &[u8]) -> usize {
    head.len() + HEAD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_read_keeps_its_page_from_being_written_over() {
        let place = Place { extent: Extent { offset: 100, len: 10 }, sum: 0 };
        let directory = Directory::new([(PageId(1), place)]);
        let read = directory.find(PageId(1));
        directory.change(&[], &[]);
        directory.change(&[], &[PageId(1)]);
        assert_eq!(directory.take_unpinned(), []);
        drop(read);
        assert_eq!(directory.take_unpinned(), [place.extent]);
    }

    #[test]
    fn heads_keep_to_their_memory_and_those_that_are_read_come_first() {
        let place = |id: u64| Place { extent: Extent { offset: 100 * id, len: 100 }, sum: id };
        let mut directory = Shelf::new((1..=10).map(|id| (PageId(id), place(id))));
        let with_heads = |directory: &Shelf| {
            Vec::from_iter(
                (1..=10)
                    .filter(|&id| directory.find(PageId(id)).is_some_and(|(page, _)| page.head.is_some())),
            )
        };
        let head = Arc::<[u8]>::from([0; 68]);
        directory.allow_heads(3 * memory(&head));
        (1..=10).for_each(|id| directory.offer_head(PageId(id), head.clone()));
        assert_eq!(with_heads(&directory), [1, 2, 3]);
        directory.keep_head(PageId(9), place(9), head.clone());
        directory.keep_head(PageId(8), place(7), head.clone());
        assert_eq!(with_heads(&directory), [2, 3, 9]);
        directory.change(&[], &[PageId(3)]);
        directory.offer_head(PageId(4), head.clone());
        directory.allow_heads(2 * memory(&head));
        assert_eq!(with_heads(&directory), [4, 9]);
    }

    #[test]
    fn a_read_that_never_ends_holds_back_no_other_page() {
        let [stuck, other] = [100, 200].map(|offset| Place { extent: Extent { offset, len: 10 }, sum: 0 });
        let directory = Directory::new([(PageId(1), stuck), (PageId(2), other)]);
        let _read = directory.find(PageId(1));
        directory.change(&[], &[PageId(1), PageId(2)]);
        assert_eq!(directory.take_unpinned(), [other.extent]);
    }
}
