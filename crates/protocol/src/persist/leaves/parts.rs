//! Parts of pages that are in memory.

use std::collections::BTreeMap;
use std::ops::Bound;

use rightlink_tree::{Key, Point};

use crate::storage::PageId;
use crate::storage::segment::PagePart;

/// Parts by their page and low key, each with a note of type `T`. Pages never change, so a part is never out of date.
pub struct Parts<T>(pub BTreeMap<(PageId, Key), (PagePart, T)>);

impl<T> Parts<T> {
    pub fn covering(&mut self, page: PageId, point: Point<'_>) -> Option<&mut (PagePart, T)> {
        let end = match point {
            Point::At(key) => Bound::Included((page, key.into())),
            Point::Below(key) => Bound::Excluded((page, key.into())),
            Point::End => Bound::Excluded((PageId(page.0 + 1), Key::first())),
        };
        let ((of, _), found) = self.0.range_mut((Bound::Unbounded, end)).next_back()?;
        (*of == page && found.0.fences.covers(point)).then_some(found)
    }

    /// Returns whether the part is new.
    pub fn insert(&mut self, page: PageId, part: PagePart, note: T) -> bool {
        self.0.insert((page, part.fences.low.clone()), (part, note)).is_none()
    }
}

impl<T> Default for Parts<T> {
    fn default() -> Parts<T> {
        Parts(BTreeMap::new())
    }
}
