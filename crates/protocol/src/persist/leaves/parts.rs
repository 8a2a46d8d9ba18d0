//! Parts of pages that are in memory.

use std::collections::BTreeMap;
use std::ops::Bound;

use rightlink_tree::{Key, Point};

use crate::Time;
use crate::storage::PageId;
use crate::storage::segment::PagePart;

/// With this much waiting to be claimed, parts that were only read ahead are dropped.
const UNCLAIMED_BYTES: usize = 8 << 20;

/// Parts by their page and low key, each with a note of type `T`. Pages never change, so a part is never out of date.
pub struct Parts<T>(pub BTreeMap<(PageId, Key), (PagePart, T)>);

impl<T> Parts<T> {
    pub fn covering(&mut self, page: PageId, point: Point<'_>) -> Option<&mut (PagePart, T)> {
        // A long key takes an allocation.
        self.0.range((page, Key::first())..).next().filter(|((of, _), _)| *of == page)?;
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

/// The parts that the disk has read and nobody has taken yet, each with when it was last wanted.
#[derive(Default)]
pub struct ArrivedParts {
    parts: Parts<Time>,
    bytes: usize,
}

impl ArrivedParts {
    /// Says whether there is room for a part that nobody is waiting for.
    pub fn has_room(&self) -> bool {
        self.bytes < UNCLAIMED_BYTES
    }

    pub fn insert(&mut self, page: PageId, part: PagePart, now: Time) {
        self.take(page, &part.fences.low);
        self.bytes += part.records.memory();
        self.parts.insert(page, part, now);
    }

    pub fn covers(&mut self, page: PageId, point: Point<'_>) -> bool {
        self.parts.covering(page, point).is_some()
    }

    /// Returns the part that covers `point`, and notes that it is still wanted.
    pub fn renew(&mut self, page: PageId, point: Point<'_>, now: Time) -> Option<PagePart> {
        let (part, at) = self.parts.covering(page, point)?;
        *at = now.max(*at);
        Some(part.clone())
    }

    pub fn take(&mut self, page: PageId, low: &Key) -> Option<PagePart> {
        let (part, _) = self.parts.0.remove(&(page, low.clone()))?;
        self.bytes -= part.records.memory();
        Some(part)
    }

    /// Keeps the parts for which the time that they were last wanted `is_recent`.
    pub fn retain(&mut self, is_recent: impl Fn(Time) -> bool) {
        self.parts.0.retain(|_, (_, at)| is_recent(*at));
        self.bytes = self.parts.0.values().map(|(part, _)| part.records.memory()).sum();
    }
}
