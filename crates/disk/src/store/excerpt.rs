//! Finding an [`Excerpt`] in the bytes of a page, without unpacking the records around it.

use std::ops::Range;
use std::sync::Arc;

use rightlink_protocol::storage::Excerpt;
use rightlink_protocol::storage::segment::PagePart;
use rightlink_tree::{Fences, High, Records};

use super::page::Plain;
use super::segment;

/// An excerpt ends early with this much, however few its records.
const MOST_BYTES: usize = 32 << 10;
/// Room is made at once for no more rows than this, since a scan that has an end may ask for any number.
const LIKELY_ROWS: usize = 32;

/// The leaves that a directory names for an excerpt.
pub struct Run {
    /// Where each is within the page, and its checksum.
    leaves: Vec<(Range<usize>, u32)>,
    high: High,
}

impl Run {
    /// Finds the leaf in which the excerpt begins, and as many more as its rows should reach. `head` has been checked.
    pub fn find(head: &[u8], excerpt: &Excerpt) -> Option<Run> {
        let (mut leaves, mut high) = (Vec::with_capacity(2), High::End);
        let most =
            1 + ((excerpt.share.records - 1) * segment::leaf_count(head)?).div_ceil(excerpt.share.of.max(1));
        segment::walk_directory(head, &excerpt.from, |low, extent, sum| {
            if low <= &excerpt.from[..] {
                leaves.clear();
            } else if leaves.len() >= most
                || excerpt.is_beyond_end(low)
                || leaves
                    .first()
                    .is_some_and(|(first, _): &(Range<usize>, _)| extent.start - first.start >= MOST_BYTES)
            {
                high = High::Key(low.into());
                return false;
            }
            leaves.push((extent, sum));
            true
        })?;
        (!leaves.is_empty()).then_some(Run { leaves, high })
    }

    pub fn extent(&self) -> Range<usize> {
        self.leaves[0].0.start..self.leaves[self.leaves.len() - 1].0.end
    }

    /// Takes the `bytes` of its extent. Only the leaves that it comes to are checked.
    pub fn cut(self, bytes: &[u8], excerpt: &Excerpt) -> Option<PagePart> {
        let start = self.extent().start;
        let checked = |(extent, sum): &(Range<usize>, u32)| {
            bytes
                .get(extent.start - start..extent.end - start)
                .filter(|leaf| segment::leaf_checksum(leaf) == *sum)
        };
        cut(self.leaves.iter().map(checked), self.high, excerpt)
    }
}

/// Cuts the excerpt from neighbouring pages that end at `high`. Returns `None` if it comes to one that is damaged.
pub fn cut<'a>(
    pages: impl Iterator<Item = Option<&'a [u8]>>,
    mut high: High,
    excerpt: &Excerpt,
) -> Option<PagePart> {
    let (mut packed, mut count, from) = (Vec::new(), 0, &excerpt.from[..]);
    'pages: for page in pages {
        let page = Plain::of(page?)?;
        let mut cursor = page.cursor();
        while !cursor.is_at_end() {
            let record = cursor.next()?;
            if count == 0 && record.key < from {
                continue;
            }
            if packed.len() >= MOST_BYTES || excerpt.ends_before(record.key, count) {
                high = High::Key(record.key.into());
                break 'pages;
            }
            if count == 0 {
                packed.reserve_exact(
                    (record.packed_len() * excerpt.share.records.min(LIKELY_ROWS)).min(MOST_BYTES),
                );
            }
            record.pack_into(&mut packed);
            count += 1;
        }
    }
    let records = Arc::new(Records::from_packed(packed, count).ok()?);
    Some(PagePart { fences: Fences { low: excerpt.from.clone(), high }, records })
}
