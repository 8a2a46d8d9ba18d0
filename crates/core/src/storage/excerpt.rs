//! Asking the disk for a few records of a page, so that a lookup or a short scan need not unpack a leaf.

use std::sync::Arc;

use rightlink_tree::{Fences, High, Key, Point};

use super::segment::{PagePart, PartRequest, Share};

/// The first records of a page from some key on.
///
/// The answer is a [`PagePart`] whose fences begin at that key. It may end sooner than was asked, but not at once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excerpt {
    pub from: Key,
    /// How many records are wanted, which is at least one, and about how many the page has.
    pub share: Share,
    /// Where the scan ends, if that comes sooner.
    pub until: Option<Key>,
}

impl Excerpt {
    /// Says whether an answer that has so many `records` ends before `key`.
    #[inline]
    pub fn ends_before(&self, key: &[u8], records: usize) -> bool {
        records >= self.share.records || (self.is_beyond_end(key) && key > &self.from[..])
    }

    #[inline]
    pub fn is_beyond_end(&self, key: &[u8]) -> bool {
        self.until.as_ref().is_some_and(|until| key >= &until[..])
    }

    /// Returns the request for the part of the page in which it begins.
    pub fn first_part(&self) -> PartRequest {
        PartRequest::new(Point::At(&self.from), Share::default())
    }

    /// Returns an answer, from the part in which it begins.
    pub fn cut_from(&self, part: &PagePart) -> PagePart {
        let mut following = part.records.range(&self.from, None).enumerate();
        let end = following.find(|(taken, record)| self.ends_before(record.key, *taken));
        let high = end.map_or_else(|| part.fences.high.clone(), |(_, record)| High::Key(record.key.into()));
        let fences = Fences { low: self.from.clone(), high };
        PagePart { records: Arc::new(part.records.clip(&fences)), fences }
    }
}
