//! Which steps of range deletes a link obeys.
//!
//! A step has a revision, and so has a cursor for each of its keys. A link obeys a step where its cursor has passed that revision
//! and the last link's had not. All that the earlier links hold there was then read before the delete, and is older than it.

use rightlink_protocol::client::feed::Cursor;
use rightlink_tree::{Fences, Revision};

use crate::archive::chain::Link;
use crate::failure::{Exit, Result};

/// The changes that one link has.
pub struct Window {
    /// Each record of the earlier links was read before one of these places in the feed.
    pub after: Vec<Cursor>,
    pub until: Cursor,
}

impl Window {
    /// Returns that of the link which follows `last`, and ends at `cursor`.
    pub fn new(last: &Link, cursor: &[u8]) -> Result<Window> {
        let after = [&last.cursor].into_iter().chain(&last.copied_to).map(|cursor| decode(cursor));
        Ok(Window { after: after.collect::<Result<_>>()?, until: decode(cursor)? })
    }

    /// Returns those of `keys` for which the window is known to have this revision.
    pub fn keys_at(&self, keys: &Fences, revision: Revision) -> Vec<Fences> {
        let passed = self.until.places(keys).filter(|&(_, unseen)| revision < unseen);
        let mut ranges = Vec::from_iter(passed.map(|(keys, _)| keys));
        for (number, cursor) in self.after.iter().enumerate() {
            let places = ranges.iter().flat_map(|keys| cursor.places(keys));
            let ahead = places.filter(|&(_, unseen)| unseen <= revision).map(|(keys, _)| keys);
            // Where the feed has not been read yet, every record is from the full copy, whose cursor comes next.
            let is_left_to_next = number + 1 < self.after.len();
            let unread = ranges.iter().filter(|_| is_left_to_next).flat_map(|keys| cursor.unread(keys));
            ranges = ahead.chain(unread).collect();
        }
        ranges
    }
}

pub fn decode(cursor: &[u8]) -> Result<Cursor> {
    Cursor::decode(cursor).map_err(|damaged| Exit::BadInput.because(format!("{damaged}.")))
}
