//! Replacing a damaged page, a range of keys at a time.
//!
//! Each replica may have lost other leaves of one segment. So whatever records can be had take the damaged page's place for their
//! keys, and that page is clipped to the rest until none is left.

use rightlink_tree::{Fences, Point};

use super::{Layer, Leaf};
use crate::Index;
use crate::persist::{Page, Pages};
use crate::storage::PageId;

impl Leaf {
    /// Returns the ranges of `keys` for which this leaf needs `page`.
    pub fn keys_in<'a>(&'a self, page: PageId, keys: &'a Fences) -> impl Iterator<Item = Fences> + 'a {
        let layers = self.layers.iter().filter(move |layer| layer.page.id() == page);
        layers.filter_map(|layer| keys.intersect(layer.clip.as_deref().unwrap_or(keys)))
    }

    /// Returns the first of `keys` that cannot be read, once a read at their low key has found `page` damaged.
    pub fn first_unreadable(&self, page: PageId, keys: &Fences, pages: &Pages) -> Fences {
        let point = Point::At(&keys.low);
        let alike = self.same_pages_around(point, keys);
        pages.damaged_part(page, point).and_then(|part| part.intersect(&alike)).unwrap_or(alike)
    }

    /// Replaces what the pages that were made up to the entry `as_of` hold of `keys` with `sound`, which has all the records
    /// of those keys as of that entry. The leaf has these `fences`, and must have absorbed no neighbour since.
    ///
    /// No earlier page stays above `sound`, since its writes would pass for the newer ones if the page after it went bad. None
    /// stays beneath it, since `sound` has no tombstones.
    pub fn mend(&mut self, sound: &Page, keys: Fences, fences: &Fences, as_of: Index) {
        self.forget_upper();
        let layers = std::mem::take(&mut self.layers);
        let (earlier, later) = layers.split_at(layers.partition_point(|layer| layer.as_of <= as_of));
        for layer in earlier {
            self.layers.extend(fences.without(&keys).filter_map(|rest| layer.clipped_to(&rest)));
        }
        self.layers.push(Layer { page: sound.clone(), clip: Some(Box::new(keys)), as_of });
        self.layers.extend(later.iter().cloned());
    }
}
