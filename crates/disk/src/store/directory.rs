//! Where each page is, held in memory so that a read is one system call.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rightlink_protocol::storage::PageId;

use crate::space::{Extent, Place};

/// While a read holds this, no page that was stored when the read was asked for is written over.
#[derive(Clone, Default)]
pub(super) struct Pin(Arc<()>);

pub(super) struct Directory {
    places: BTreeMap<PageId, Place>,
    pin: Pin,
    /// The extents of freed pages, oldest first, each with the pin of the reads that came before.
    freed: VecDeque<(Pin, Vec<Extent>)>,
}

impl Directory {
    pub fn new(places: BTreeMap<PageId, Place>) -> Directory {
        Directory { places, pin: Pin::default(), freed: VecDeque::new() }
    }

    pub fn find(&self, id: PageId) -> Option<(Place, Pin)> {
        Some((*self.places.get(&id)?, self.pin.clone()))
    }

    pub fn change(&mut self, added: &[(PageId, Place)], removed: &[PageId]) {
        let mut freed: Vec<_> =
            added.iter().filter_map(|&(id, place)| self.places.insert(id, place)).collect();
        freed.extend(removed.iter().filter_map(|id| self.places.remove(id)));
        self.freed
            .push_back((std::mem::take(&mut self.pin), freed.iter().map(|place| place.extent).collect()));
    }

    /// The freed extents that no read can still be about to use.
    pub fn take_unpinned(&mut self) -> Vec<Extent> {
        let mut extents = Vec::new();
        while let Some((Pin(pin), freed)) = self.freed.front_mut() {
            if Arc::get_mut(pin).is_none() {
                break;
            }
            extents.append(freed);
            self.freed.pop_front();
        }
        extents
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
}
