//! What the standard workload lacks: many clients that overwrite, delete, clear and scan the same few keys.
//!
//! A delete whose outcome is unknown can excuse a lost write for ever after. So the keys come in generations,
//! each busy for only a few seconds, and only some generations see deletes or clears. Generations follow each
//! other in time like a depot's records, so their leaves split, move and merge under the contention.

use std::time::{Duration, Instant};

use bytes::Bytes;
use fastrand::Rng;
use rightlink_bench::{Driver, Ticket};
use rightlink_history::{Contender, draw_parcel_operation};
use rightlink_tree::Fences;
use rightlink_wire::{Op, PREFIX_BYTES, Scan, Where, Write};
use slab::Slab;

pub const CLIENTS: usize = 16;
const MAX_UNDER_WAY: usize = 256;
/// Beyond those of the standard workload.
const DEPOTS: std::ops::Range<u32> = 1001..1004;
const GENERATION: Duration = Duration::from_secs(4);
const TRACKING_GAP: Duration = Duration::from_millis(15);
const KEYS: u8 = 40;
const HOT_KEYS: u8 = 4;
/// The first depot keeps everything. In the others, generations expire at this age.
const GENERATIONS_KEPT: u64 = 4;
/// Generations are dated far ahead, so that only these clients remove them.
const BEYOND_RETENTION: u64 = 1 << 60;

/// Returns the range in which these clients work.
pub fn keys() -> Fences {
    Fences::new(&DEPOTS.start.to_be_bytes(), Some(&DEPOTS.end.to_be_bytes()))
}

/// Runs clients that write the scans of a few parcels, and look them up in the index.
pub fn track_parcels(mut driver: impl Driver, seed: u64, duration: Duration) {
    let (mut rng, start) = (Rng::with_seed(seed), Instant::now());
    let (mut due, mut under_way, mut completions) = (start, Slab::new(), Vec::new());
    while due < start + duration || !under_way.is_empty() {
        if Instant::now() >= due {
            let elapsed = due - start;
            if elapsed < duration && under_way.len() < CLIENTS {
                let op = draw_parcel_operation(elapsed.as_secs(), value(seed, elapsed), &mut rng);
                let parcel = match &op {
                    Op::Write { write: Write::Put { key, .. }, .. } => Some(key.slice(PREFIX_BYTES..)),
                    _ => None,
                };
                driver.submit(Instant::now(), rng.usize(..CLIENTS), Ticket(under_way.insert(parcel)), op);
            }
            due += TRACKING_GAP;
        }
        driver.wait(due, &mut completions);
        for completion in completions.drain(..) {
            // A scan is likeliest to be missed at once, by a round that began before it was written.
            if let Some(parcel) = under_way.remove(completion.ticket.0) {
                let lookup = Op::Where(Box::new(Where { parcel, ..Where::default() }));
                driver.submit(Instant::now(), rng.usize(..CLIENTS), Ticket(under_way.insert(None)), lookup);
            }
        }
    }
}

/// Runs some clients. If they are `conditional`, their operations on single keys deal in revisions.
pub fn run(mut driver: impl Driver, seed: u64, rate: u32, duration: Duration, conditional: bool) {
    let (mut rng, mut contender) = (Rng::with_seed(seed), Contender::default());
    let (start, gap) = (Instant::now(), Duration::from_secs(1) / rate.max(1));
    let (mut due, mut under_way, mut completions) = (start, Slab::new(), Vec::new());
    while due < start + duration || !under_way.is_empty() {
        let now = Instant::now();
        while due <= now {
            let elapsed = due - start;
            // Drawn even if it is not sent, so that a seed means the same operations.
            let (client, mut op) = (rng.usize(..CLIENTS), draw(&mut rng, elapsed, seed));
            // They have keys of their own among the others', where their deletes excuse no lost write of those.
            let key = op.key().filter(|_| conditional).map(|key| Bytes::from([key, &b"c"[..]].concat()));
            if let Some(key) = key.clone() {
                op = contender.draw(key, value(seed, elapsed), &mut rng);
            }
            if elapsed < duration && under_way.len() < MAX_UNDER_WAY {
                driver.submit(now, client, Ticket(under_way.insert(key)), op);
            }
            due += gap;
        }
        driver.wait(due, &mut completions);
        for completion in completions.drain(..) {
            if let (Some(key), Ok(outcome)) = (under_way.remove(completion.ticket.0), &completion.result) {
                contender.note(&key, outcome);
            }
        }
    }
}

fn draw(rng: &mut Rng, elapsed: Duration, seed: u64) -> Op {
    let (depot, newest) = (rng.u32(DEPOTS), elapsed.as_secs() / GENERATION.as_secs());
    let generation = if rng.u8(..10) == 0 { rng.u64(..=newest) } else { newest };
    let number = if rng.bool() { rng.u8(..HOT_KEYS) * (KEYS / HOT_KEYS) } else { rng.u8(..KEYS) };
    let (from, to) = (key(depot, generation, number), Some(key(depot, generation, number + rng.u8(1..KEYS))));
    let (deletes, clears) =
        (!(generation + u64::from(depot)).is_multiple_of(3), (generation + u64::from(depot)) % 3 == 2);
    let write = |write| Op::Write { id: None, write };
    match rng.u16(..1000) {
        0..2 if depot != DEPOTS.start && newest > GENERATIONS_KEPT => {
            write(Write::Clear { from: key(depot, 0, 0), to: Some(key(depot, newest - GENERATIONS_KEPT, 0)) })
        }
        2..15 if clears => write(Write::Clear { from, to }),
        15..100 if deletes => write(Write::Delete { key: from }),
        0..400 => write(Write::Put { key: from, value: value(seed, elapsed) }),
        400..800 => Op::Get { key: from },
        _ => {
            let to = to.filter(|_| rng.u8(..4) > 0);
            Op::Scan(Scan { from, to, reverse: rng.bool(), max_rows: rng.u32(1..30), max_bytes: 0 })
        }
    }
}

fn value(seed: u64, elapsed: Duration) -> Bytes {
    format!("{seed}-{}", elapsed.as_nanos()).into()
}

fn key(depot: u32, generation: u64, number: u8) -> Bytes {
    let time = BEYOND_RETENTION + generation;
    [&depot.to_be_bytes()[..], &time.to_be_bytes(), format!("{number:02}").as_bytes()].concat().into()
}
