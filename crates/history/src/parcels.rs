//! Lookups by parcel, judged as the lookups by key that they stand for.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_wire::{Op, Outcome, Where, Whereabouts, Write};

use crate::{Ending, History, Timing};

/// Beyond those of other workloads.
const DEPOTS: std::ops::Range<u32> = 3001..3005;
/// In the year 2096, so that no retention reaches them.
const FIRST_TIME: u64 = 4_000_000_000_000_000;

/// Draws a put, a delete or a lookup of one of a few parcels. No other put may have `value`. Those of each `generation` are new,
/// since an entry stays for ever, and only a scan that is written for the first time can lack one.
pub fn draw_parcel_operation(generation: u64, value: Bytes, rng: &mut Rng) -> Op {
    let parcel = format!("{}-{}", generation.saturating_sub(rng.u64(..8).saturating_sub(4)), rng.u8(..2));
    let time = FIRST_TIME + rng.u64(..12) * 1_000_000;
    let key = [&rng.u32(DEPOTS).to_be_bytes()[..], &time.to_be_bytes(), parcel.as_bytes()].concat().into();
    match rng.u8(..12) {
        kind @ 0..6 => {
            let max_staleness = Duration::from_millis([0, 0, 0, 0, 300, 60_000][usize::from(kind)]);
            Op::Where(Box::new(Where { parcel: parcel.into(), max_staleness, ..Where::default() }))
        }
        6 => Op::Write { id: None, write: Write::Delete { key } },
        _ => Op::Write { id: None, write: Write::Put { key, value } },
    }
}

impl History {
    /// Says that a machine's clock may run so many times too slowly. A staleness is only as true as the clock that measured it.
    pub fn allow_slow_clocks(&mut self, factor: f64) {
        self.clock_slack = factor - 1.0;
    }

    /// Each scan that was found is a lookup of its key. An answer that claims to be whole has also found every other key of
    /// that parcel absent, of those whose operations have ended. If it states a staleness, it may have done so that much earlier.
    /// Times must be in microseconds.
    pub(crate) fn record_whereabouts(&mut self, timing: Timing, request: &Where, page: &Whereabouts) {
        let found = |(key, value)| (Bytes::copy_from_slice(key), Some(Bytes::copy_from_slice(value)), timing);
        let mut lookups = Vec::from_iter(page.scans.iter().map(found));
        let staleness = match page.gap {
            None => Some(page.staleness.unwrap_or_default().min(request.max_staleness)),
            Some(_) => page.staleness,
        };
        if let Some(staleness) = staleness.filter(|_| page.cursor.is_none() && request.cursor.is_empty()) {
            let staleness = staleness.mul_f64(1.0 + self.clock_slack);
            let timing =
                Timing { invoked: timing.invoked.saturating_sub(staleness.as_micros() as u64), ..timing };
            let keys = self.key_ids().map(|id| self.key(id)).filter(|key| key.ends_with(&request.parcel));
            let is_absent = |key: &&[u8]| {
                key.get(12..).is_some_and(|parcel| !parcel.is_empty() && parcel == request.parcel)
                    // The keys of other tables begin so, and are no scans.
                    && !key.starts_with(&[0xff; 8])
                    && page.scans.iter().all(|(found, _)| found != *key)
                    && !self.may_expire(key)
            };
            lookups.extend(keys.filter(is_absent).map(|key| (Bytes::copy_from_slice(key), None, timing)));
        }
        for (key, value, timing) in lookups {
            self.record(timing, &Op::Get { key }, Ending::Ok(&Outcome::Value(value)));
        }
    }
}
