//! Records that expire while the faults go on.
//!
//! The retention is decades long, so that it spares the other workloads, and these records are dated just short
//! of it. Each is put once, and the history is told of a delete with an unknown outcome that begins when its
//! time is up. So the usual check finds a record that went early, and one that came back.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rightlink_bench::{Driver, Ticket};
use rightlink_client::ScanKey;
use rightlink_wire::{Op, Scan, Write};
use slab::Slab;

use crate::cluster::Cluster;
use crate::recorder::Recorder;
use crate::stopwatch::Stopwatch;
use crate::verdict::RECOVERY_PATIENCE;

pub const CLIENTS: usize = 4;
/// Beyond those of the other workloads.
const DEPOTS: Range<u32> = 2001..2004;
const RETENTION: Duration = Duration::from_secs(30 * 365 * 86_400);
/// A record is dated so as to live for up to this long.
const LIFE_MICROS: u64 = 3_000_000;
/// For the drift between the wall clock and the history's.
const DRIFT: Duration = Duration::from_millis(50);
const GAP: Duration = Duration::from_millis(2);
const MAX_UNDER_WAY: usize = 256;

pub fn switch_on(cluster: &Cluster) -> Result<()> {
    // It covers the other workloads' depots too, so that only their dates spare their records.
    let (span, depots) = (format!("{}s", RETENTION.as_secs()), format!("0-{}", u32::MAX));
    let set = cluster.rightlink(&["set", "retention", &span, "--depots", &depots, "--yes"])?;
    ensure!(set.status.success(), "cannot set the retention: {}", String::from_utf8_lossy(&set.stderr));
    Ok(())
}

/// Says whether the key is one of this workload's, which are the only ones that may expire.
pub fn is_short_lived(key: &[u8]) -> bool {
    key.first_chunk().is_some_and(|depot| DEPOTS.contains(&u32::from_be_bytes(*depot)))
}

pub fn run(mut driver: impl Driver, recorder: &Recorder, seed: u64, duration: Duration) {
    let (mut rng, start) = (Rng::with_seed(seed), Instant::now());
    let (mut due, mut keys, mut under_way, mut completions) = (start, Vec::new(), Slab::new(), Vec::new());
    while due < start + duration || !under_way.is_empty() {
        while due <= Instant::now() {
            if due < start + duration && under_way.len() < MAX_UNDER_WAY {
                // One in ten is a late upload.
                let life = if rng.u8(..10) == 0 { rng.u64(..LIFE_MICROS) } else { LIFE_MICROS };
                let horizon = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(RETENTION);
                let (micros, parcel) = (horizon.as_micros() as u64 + life, keys.len().to_string());
                let key = ScanKey::new(rng.u32(DEPOTS), micros, parcel).encode();
                recorder.allow_expiry(&key, Duration::from_micros(life).saturating_sub(DRIFT));
                keys.push(key.clone());
                let put = Op::Write { id: None, write: Write::Put { value: key.clone(), key } };
                let (from, to) =
                    (keys[rng.usize(..keys.len())].clone(), Some(ScanKey::bound(DEPOTS.end, None)));
                let scan =
                    Op::Scan(Scan { from, to, reverse: false, max_rows: rng.u32(1..10), max_bytes: 0 });
                for op in [put, scan] {
                    driver.submit(Instant::now(), rng.usize(..CLIENTS), Ticket(under_way.insert(())), op);
                }
            }
            due += GAP;
        }
        driver.wait(due, &mut completions);
        completions.drain(..).for_each(|completion| under_way.remove(completion.ticket.0));
    }
}

/// Each outage of the whole cluster delays expiry by its length or a little more, until an operator confirms the time. That is done
/// only when a long run has gathered a delay that would take up most of the wait for expiry. The outages must
/// account for all of it, so that the cluster is not excused on its own word.
fn confirm_time_if_far_behind(cluster: &Cluster, excusable: Duration) -> Result<()> {
    let status: serde_json::Value =
        serde_json::from_slice(&cluster.rightlink(&["status", "--json"])?.stdout)?;
    let delay = Duration::from_millis(status["expiry_delay_ms"].as_u64().context("there is no retention")?);
    println!("outages of the whole cluster have delayed expiry by {delay:?}");
    if RECOVERY_PATIENCE / 2 < delay && delay <= excusable { switch_on(cluster) } else { Ok(()) }
}

pub fn await_expiry(cluster: &Cluster, excusable: Duration, stopwatch: &Stopwatch) -> Result<()> {
    confirm_time_if_far_behind(cluster, excusable)?;
    let (from, to) = (DEPOTS.start.to_string(), DEPOTS.end.to_string());
    let all_gone = stopwatch.retry(RECOVERY_PATIENCE, || {
        let scan = cluster.rightlink(&["scan", "--from", &from, "--to", &to, "--limit", "1"])?;
        ensure!(scan.status.success(), "{}", String::from_utf8_lossy(&scan.stderr));
        ensure!(scan.stdout.is_empty(), "{} is still there", String::from_utf8_lossy(&scan.stdout).trim());
        Ok(())
    });
    all_gone.context("records outlive the retention")
}
