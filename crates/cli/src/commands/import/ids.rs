//! The ids of an import's puts, chosen so that importing the same input again is safe.
//!
//! A put whose outcome is unknown may arrive at any later time, and would then undo a later line for its key. So every
//! import of a stretch uses the same session, which is a digest of the stretch, and numbers that begin at the cluster's
//! clock. Each put declares the lower numbers settled, and those include all of an earlier import's. A group that has
//! applied the new put of a key therefore refuses the old one, wherever the key has moved (Rule 8).
//!
//! Two imports must never use the same numbers, or the later one's puts would be acknowledged as retries and not stored.

use std::time::{Duration, Instant};

use bytes::Bytes;
use rightlink_client::Client;
use rightlink_wire::{SessionId, Stamp, WriteId};
use xxhash_rust::xxh3::Xxh3;

use super::stretch::MOST_LINES;
use crate::bulk::{Record, WINDOW};
use crate::failure::{Exit, Result};

/// From its high bits to its low ones, a number is a stamp, a random draw and a count of lines. The draw is for two imports
/// that meet the same stamp by chance.
const STAMP_BITS: u32 = u64::BITS - DRAW_BITS - LINE_BITS;
const DRAW_BITS: u32 = 10;
const LINE_BITS: u32 = MOST_LINES.ilog2() + 1;
/// A stamp that is further ahead of the cluster's clock is refused, so to wait longer for the clock would not help.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(70);

/// Returns a stamp that was issued during this call. The first that arrives need not be: when the cluster's clock has been set
/// back, a proxy gives everyone the highest that it has heard, until the clock has caught up.
pub async fn fresh_stamp(client: &Client, key: &Bytes) -> Result<Stamp> {
    let (began, first) = (Instant::now(), client.stamp(key.clone()).await?);
    while began.elapsed() < LONGEST_STANDSTILL {
        tokio::time::sleep(began.elapsed().clamp(Duration::from_millis(1), Duration::from_millis(250))).await;
        let stamp = client.stamp(key.clone()).await?;
        if stamp != first {
            return Ok(stamp);
        }
    }
    Err(Exit::Refused
        .because("the cluster's clock seems to stand still. If --cluster names a proxy, restart it."))
}

pub struct WriteIds {
    session: SessionId,
    first_number: u64,
    stamp: Stamp,
    stamped_at: Instant,
}

impl WriteIds {
    /// Takes a [`fresh_stamp`].
    pub fn new(records: &[Record<'_>], stamp: Stamp) -> WriteIds {
        // Numbers begin again every two years, and after a recovery, which sets the clock ahead. So does the session.
        let mut digest = Xxh3::with_seed(stamp.0 >> STAMP_BITS);
        for bytes in records.iter().flat_map(|&(key, value)| [key, value]) {
            digest.update(&(bytes.len() as u64).to_be_bytes());
            digest.update(bytes);
        }
        let first_number = (stamp.0 << DRAW_BITS | rand::random_range(0..1 << DRAW_BITS)) << LINE_BITS;
        WriteIds { session: SessionId(digest.digest()), first_number, stamp, stamped_at: Instant::now() }
    }

    /// The id for the record at `index`, when [`put_all`](crate::bulk::put_all) comes to it.
    pub fn of(&self, index: usize) -> WriteId {
        let number = |index: usize| self.first_number | index as u64;
        WriteId {
            session: self.session,
            number: number(index),
            // A slow stretch may last longer than groups remember ids.
            stamp: Stamp(self.stamp.0 + self.stamped_at.elapsed().as_millis() as u64),
            settled_below: number(index.saturating_sub(WINDOW)),
        }
    }
}
