//! Reading a range of records, a page at a time.

use bytes::Bytes;
use rightlink_tree::{Fences, Rows};
use serde::{Deserialize, Serialize};

use super::{Access, Cost, Declaration, Keys, Server};

/// One page of the keys in `[from, to)`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    pub from: Bytes,
    /// `None` is the end of the key space.
    pub to: Option<Bytes>,
    pub reverse: bool,
    /// Zero, or more than [`Scan::MAX_ROWS`], means that many.
    pub max_rows: u32,
    /// The page ends with the row that reaches this size. Zero, or more than [`Scan::MAX_BYTES`], means
    /// that many.
    pub max_bytes: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub rows: Rows,
    /// For [`Scan::resume`](crate::Scan::resume). A page may be short, or even empty, and still have a
    /// cursor. Without one, the scan is complete.
    pub cursor: Option<Bytes>,
}

impl Scan {
    pub const MAX_ROWS: u32 = 10_000;
    pub const MAX_BYTES: u32 = 256 * 1024;

    #[inline(always)]
    pub(super) fn declaration(&self) -> Declaration<'_> {
        Declaration {
            name: "a scan",
            keys: Keys::Range { from: &self.from, to: self.to.as_ref(), reverse: self.reverse },
            access: Access::Read,
            cost: Cost::Page(self),
            is_load: true,
            server: Server::Replica,
            format: 7,
        }
    }

    /// The first of the largest pages of these keys, in ascending order.
    pub fn of(range: &Fences) -> Scan {
        let (from, to) = (&range.low, range.high.key());
        let (from, to) = (Bytes::copy_from_slice(from), to.map(|to| Bytes::copy_from_slice(to)));
        Scan { from, to, reverse: false, max_rows: 0, max_bytes: 0 }
    }

    /// Returns the most rows that a page may have.
    pub fn row_limit(&self) -> usize {
        limit(self.max_rows, Scan::MAX_ROWS)
    }

    /// Returns the size at which a page ends.
    pub fn byte_limit(&self) -> usize {
        limit(self.max_bytes, Scan::MAX_BYTES)
    }

    /// Whether no key can lie between the bounds.
    pub fn is_empty(&self) -> bool {
        self.to.as_ref().is_some_and(|to| *to <= self.from)
    }

    /// Narrows the scan to what is left after a page that ended with this cursor.
    pub fn resume(&mut self, cursor: Bytes) {
        if self.reverse { self.to = Some(cursor) } else { self.from = cursor }
    }
}

fn limit(asked: u32, most: u32) -> usize {
    (if asked == 0 { most } else { asked.min(most) }) as usize
}
