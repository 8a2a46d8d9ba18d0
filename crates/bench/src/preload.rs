//! Fills in the depots' past, as fast as the store takes it.
//!
//! The records are cut into stretches of neighbouring keys. Each client works through one stretch at a time in
//! order, as an import would, and many stretches of one depot are under way at once.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rightlink_wire::{Op, Outcome};
use slab::Slab;

use crate::BenchError;
use crate::args::Shard;
use crate::driver::{Completion, Driver, Ticket};
use crate::workload::Workload;

pub const CLIENTS_PER_THREAD: usize = 4;
const DEPTH: usize = 256;
const STRETCH_RECORDS: u64 = 16_384;
/// A prime above any number of stretches. Stepping by it visits each once, and far from the one before.
const STRIDE: u128 = 2_654_435_761;
/// A record that fails is sent again, but only so often, and after a pause.
const MAX_ATTEMPTS: u32 = 20;
const PAUSE: Duration = Duration::from_millis(500);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

/// Shared by the threads.
pub struct Preload<'a> {
    workload: &'a Workload,
    records: u64,
    shard: Shard,
    stretches_taken: AtomicU64,
    loaded: AtomicU64,
    abandoned: AtomicBool,
}

struct Insert {
    client: usize,
    op: Op,
    attempts: u32,
}

impl<'a> Preload<'a> {
    pub fn new(workload: &'a Workload, records: u64, shard: Shard) -> Preload<'a> {
        Preload {
            workload,
            records,
            shard,
            stretches_taken: 0.into(),
            loaded: 0.into(),
            abandoned: false.into(),
        }
    }

    pub fn stretches(&self) -> u64 {
        self.records.div_ceil(STRETCH_RECORDS)
    }

    pub fn loaded(&self) -> u64 {
        self.loaded.load(Relaxed)
    }

    fn take_stretch(&self) -> Option<Range<u64>> {
        let turn = self.stretches_taken.fetch_add(1, Relaxed) * u64::from(self.shard.count)
            + u64::from(self.shard.index);
        (turn < self.stretches()).then(|| {
            let start = (u128::from(turn) * STRIDE % u128::from(self.stretches())) as u64 * STRETCH_RECORDS;
            start..self.records.min(start + STRETCH_RECORDS)
        })
    }

    /// One thread's part. If any gives up, all stop.
    pub fn work(&self, mut driver: impl Driver, tells_progress: bool) -> Result<(), BenchError> {
        let source =
            || std::iter::from_fn(|| self.take_stretch()).flat_map(|stretch| self.workload.preload(stretch));
        let mut sources: [_; CLIENTS_PER_THREAD] = std::array::from_fn(|_| source());
        let mut room = [DEPTH; CLIENTS_PER_THREAD];
        let mut inserts: Slab<Insert> = Slab::new();
        let (mut completions, mut retries) = (Vec::new(), VecDeque::new());
        let mut next_progress = Instant::now() + PROGRESS_EVERY;
        while !self.abandoned.load(Relaxed) {
            let now = Instant::now();
            while let Some(&(_, ticket @ Ticket(index))) = retries.front().filter(|&&(at, _)| at <= now) {
                retries.pop_front();
                driver.submit(now, inserts[index].client, ticket, inserts[index].op.clone());
            }
            for (client, source) in sources.iter_mut().enumerate() {
                for op in source.take(std::mem::take(&mut room[client])) {
                    let ticket = Ticket(inserts.insert(Insert { client, op: op.clone(), attempts: 1 }));
                    driver.submit(now, client, ticket, op);
                }
            }
            if inserts.is_empty() {
                break;
            }
            if tells_progress && now >= next_progress {
                next_progress = now + PROGRESS_EVERY;
                eprintln!("preloaded {} records", self.loaded());
            }
            driver.wait(retries.front().map_or(now + PAUSE, |&(at, _)| at), &mut completions);
            let before = inserts.len();
            for completion in completions.drain(..) {
                if self.is_loaded(&completion, &mut inserts[completion.ticket.0])? {
                    room[inserts.remove(completion.ticket.0).client] += 1;
                } else {
                    retries.push_back((Instant::now() + PAUSE, completion.ticket));
                }
            }
            self.loaded.fetch_add((before - inserts.len()) as u64, Relaxed);
        }
        Ok(())
    }

    fn is_loaded(&self, completion: &Completion, insert: &mut Insert) -> Result<bool, BenchError> {
        let cause = match &completion.result {
            Ok(Outcome::Written) => return Ok(true),
            Err(_) if insert.attempts < MAX_ATTEMPTS => {
                insert.attempts += 1;
                return Ok(false);
            }
            Err(failure) => failure.to_string(),
            Ok(other) => format!("an insert was answered with {other:?}"),
        };
        self.abandoned.store(true, Relaxed);
        Err(BenchError::Preload { loaded: self.loaded(), cause })
    }
}
