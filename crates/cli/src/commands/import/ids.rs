//! The ids of an import's puts, chosen so that importing the same input again is safe.
//!
//! A put whose outcome is unknown may arrive at any later time, and would then undo a later line for its key. So every
//! import of a stretch uses the same session, which is a digest of the stretch, and numbers that begin at the cluster's
//! clock. Each put declares the lower numbers settled, and those include all of an earlier import's. A group that has
//! applied the new put of a key therefore refuses the old one, wherever the key has moved (Rule 8).

use std::time::Instant;

use rightlink_wire::{SessionId, Stamp, WriteId};
use xxhash_rust::xxh3::Xxh3;

use super::stretch::MOST_LINES;
use crate::bulk::{Record, WINDOW};

/// The low bits of a number count the lines, and the others are a stamp.
const LINE_BITS: u32 = MOST_LINES.ilog2() + 1;

pub struct WriteIds {
    session: SessionId,
    stamp: Stamp,
    stamped_at: Instant,
}

impl WriteIds {
    /// The cluster must have issued `stamp` just now.
    pub fn new(records: &[Record<'_>], stamp: Stamp) -> WriteIds {
        // Numbers begin again after some dozens of recoveries, each of which sets the clock ahead. So does the session.
        let mut digest = Xxh3::with_seed(stamp.0 >> (u64::BITS - LINE_BITS));
        for bytes in records.iter().flat_map(|&(key, value)| [key, value]) {
            digest.update(&(bytes.len() as u64).to_be_bytes());
            digest.update(bytes);
        }
        WriteIds { session: SessionId(digest.digest()), stamp, stamped_at: Instant::now() }
    }

    /// The id for the record at `index`, when [`put_all`](crate::bulk::put_all) comes to it.
    pub fn of(&self, index: usize) -> WriteId {
        let number = |index: usize| self.stamp.0 << LINE_BITS | index as u64;
        WriteId {
            session: self.session,
            number: number(index),
            // A slow stretch may last longer than groups remember ids.
            stamp: Stamp(self.stamp.0 + self.stamped_at.elapsed().as_millis() as u64),
            settled_below: number(index.saturating_sub(WINDOW)),
        }
    }
}
