//! The ids of an import's puts, chosen so that importing the same input again is safe.
//!
//! A put whose outcome is unknown may arrive at any later time, and would then undo a later line for its key. So every
//! import of a stretch uses the same session, which is a digest of the stretch, and numbers that begin at the cluster's
//! clock. Each put declares the lower numbers settled, and those include all of an earlier import's. A group that has
//! applied the new put of a key therefore refuses the old one, wherever the key has moved (Rule 8).
//!
//! Two imports must never use the same numbers, or the later one's puts would be acknowledged as retries and not stored.
//! The clock alone does not see to that, since it can go back. So an import [reserves](WriteIds::reserve) its numbers first.
//!
//! An import that is still running when another shuts it out waits, and then stores the stretch again under new numbers.

use std::time::{Duration, Instant};

use bytes::Bytes;
use rightlink_client::{Client, Error};
use rightlink_wire::{Fill, SessionId, Stamp, WriteId};
use xxhash_rust::xxh3::Xxh3;

use super::stretch::{MOST_LINES, STRETCH_BYTES};
use crate::bulk::Record;
use crate::failure::{Exit, Failure, Result};
use crate::patience::{Patience, is_back_pressure};

/// The low bits of a number count the writes, and the others are a stamp.
const COUNT_BITS: u32 = (RESERVING_WRITES + MOST_BATCHES + MOST_LINES).ilog2() + 1;
/// Any two neighbours are too large for one.
const MOST_BATCHES: usize = 2 * (STRETCH_BYTES / Fill::MAX_BYTES + 2);
const RESERVING_WRITES: usize = 2;
/// A stamp that is further ahead of the cluster's clock is refused, so to wait longer for the clock would not help.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(70);

/// Returns a stamp that was issued during this call. The first that arrives need not be: when the cluster's clock has been set
/// back, a proxy of an earlier release gives everyone the highest that it has heard, until the clock has caught up.
pub async fn fresh_stamp(client: &Client, key: &[u8], patience: &Patience) -> Result<Stamp> {
    let key = Bytes::copy_from_slice(key);
    let ask = || patience.retry(is_back_pressure, || client.stamp(key.clone()));
    let (first, began) = (ask().await?, Instant::now());
    while began.elapsed() < LONGEST_STANDSTILL {
        tokio::time::sleep(began.elapsed().clamp(Duration::from_millis(1), Duration::from_millis(250))).await;
        let stamp = ask().await?;
        if stamp != first {
            return Ok(stamp);
        }
    }
    Err(Exit::Refused
        .because("the cluster's clock seems to stand still. If --cluster names a proxy, restart it."))
}

/// Says whether a write failed because its number was declared settled, as by a later import of the same stretch.
pub fn is_shut_out(failure: &Failure) -> bool {
    failure.why == rightlink_client::Reason::IdTooOld
}

/// Says whether the cluster's clock has moved on from `stamp`, and not by the leap of a recovery, which may have lost records.
pub async fn has_moved_on(client: &Client, key: &[u8], stamp: Stamp) -> bool {
    const DAY_MS: u64 = 24 * 60 * 60 * 1000;
    client
        .stamp(Bytes::copy_from_slice(key))
        .await
        .is_ok_and(|now| now != stamp && now.0.abs_diff(stamp.0) < DAY_MS)
}

pub struct WriteIds {
    session: SessionId,
    stamp: Stamp,
    stamped_at: Instant,
}

impl WriteIds {
    /// Returns ids for these records, of which there must be one at least. No put has been applied under them before this call.
    /// The stamp must be [fresh](fresh_stamp).
    ///
    /// It spends the first two numbers on writes that change nothing, and the second declares the first settled. Every
    /// import does so before it sends a put. So if an earlier one has sent any under these numbers, our first write is refused.
    /// Two that both get through began before either sent a put. They have the same records, so one put may stand for both.
    pub async fn reserve(
        client: &Client,
        records: &[Record<'_>],
        stamp: Stamp,
        patience: &Patience,
    ) -> Result<WriteIds> {
        let (first_key, _) = records[0];
        let stamped_at = Instant::now();
        // Numbers begin again after some dozens of recoveries, each of which sets the clock ahead. So does the session.
        let mut digest = Xxh3::with_seed(stamp.0 >> (u64::BITS - COUNT_BITS));
        // The same records for another table are other writes.
        client.current_table().iter().for_each(|table| digest.update(&table.id().prefix()));
        for bytes in records.iter().flat_map(|&(key, value)| [key, value]) {
            digest.update(&(bytes.len() as u64).to_be_bytes());
            digest.update(bytes);
        }
        let ids = WriteIds { session: SessionId(digest.digest()), stamp, stamped_at };
        let key = Bytes::copy_from_slice(first_key);
        // These writes change no record, so one that lands late does no harm.
        let client = client.outwaiting_writes(false);
        for count in 0..RESERVING_WRITES {
            // With the stamp as it was issued, a group that has forgotten the earlier import refuses the write too.
            let id = WriteId { stamp, ..ids.id(count, count) };
            let reserve = || client.reserve(id, key.clone());
            match patience.retry(is_back_pressure, reserve).await {
                Err(Error::Unknown { reason }) => {
                    return Err(Exit::Refused.because(format!(
                        "ids for the writes could not be reserved ({reason}). Run the import again."
                    )));
                }
                outcome => outcome?,
            }
        }
        Ok(ids)
    }

    /// Returns the id for the write at `place`, while none before `settled` is awaited. The batches have the first places.
    /// Each record has one after those, whether or not it is sent alone.
    pub fn of(&self, place: usize, settled: usize) -> WriteId {
        self.id(RESERVING_WRITES + place, RESERVING_WRITES + settled)
    }

    fn id(&self, count: usize, settled_count: usize) -> WriteId {
        let number = |count: usize| self.stamp.0 << COUNT_BITS | count as u64;
        WriteId {
            session: self.session,
            number: number(count),
            // A slow stretch may last longer than groups remember ids.
            stamp: Stamp(self.stamp.0 + self.stamped_at.elapsed().as_millis() as u64),
            settled_below: number(settled_count),
        }
    }
}
