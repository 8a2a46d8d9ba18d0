//! Where each page is, held in memory so that a read is one system call.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use rightlink_protocol::storage::PageId;

use crate::space::{Extent, Place};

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

pub(super) struct Directory {
    places: BTreeMap<PageId, Place>,
    reads: Reads,
    /// The extents of freed pages that have not been given back yet.
    freed: Vec<Extent>,
}

impl Directory {
    pub fn new(places: BTreeMap<PageId, Place>) -> Directory {
        Directory { places, reads: Reads::default(), freed: Vec::new() }
    }

    pub fn find(&self, id: PageId) -> Option<(Place, Pin)> {
        let place = *self.places.get(&id)?;
        *self.reads.lock().unwrap().entry(place.extent.offset).or_default() += 1;
        Some((place, Pin { offset: place.extent.offset, reads: self.reads.clone() }))
    }

    pub fn change(&mut self, added: &[(PageId, Place)], removed: &[PageId]) {
        let replaced = added.iter().filter_map(|&(id, place)| self.places.insert(id, place));
        self.freed.extend(replaced.map(|place| place.extent));
        self.freed.extend(removed.iter().filter_map(|id| self.places.remove(id)).map(|place| place.extent));
    }

    /// Whether it still keeps the extent of a page that has been freed.
    pub fn has_freed(&self) -> bool {
        !self.freed.is_empty()
    }

    /// The freed extents that no read can still be about to use.
    pub fn take_unpinned(&mut self) -> Vec<Extent> {
        let reads = self.reads.lock().unwrap();
        let (pinned, unpinned) = self.freed.iter().partition(|extent| reads.contains_key(&extent.offset));
        self.freed = pinned;
        unpinned
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_read_keeps_its_page_from_being_written_over() {
        let place = Place { extent: Extent { offset: 100, len: 10 }, sum: 0 };
        let mut directory = Directory::new([(PageId(1), place)].into());
        let read = directory.find(PageId(1));
        directory.change(&[], &[]);
        directory.change(&[], &[PageId(1)]);
        assert_eq!(directory.take_unpinned(), []);
        drop(read);
        assert_eq!(directory.take_unpinned(), [place.extent]);
    }

    #[test]
    fn a_read_that_never_ends_holds_back_no_other_page() {
        let [stuck, other] = [100, 200].map(|offset| Place { extent: Extent { offset, len: 10 }, sum: 0 });
        let mut directory = Directory::new([(PageId(1), stuck), (PageId(2), other)].into());
        let _read = directory.find(PageId(1));
        directory.change(&[], &[PageId(1), PageId(2)]);
        assert_eq!(directory.take_unpinned(), [other.extent]);
    }
}
