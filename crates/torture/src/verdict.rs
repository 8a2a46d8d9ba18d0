//! After the faults: the cluster must recover by itself, and must hold exactly what the history says.

use std::fs::File;
use std::io::BufWriter;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rightlink_bench::{Driver, Share, Ticket};
use rightlink_history::BANK;
use rightlink_tree::Fences;
use rightlink_wire::{Op, Outcome, RESERVED_START, Scan, Write};

use crate::census::Census;
use crate::cluster::Cluster;
use crate::recorder::Recorder;
use crate::stopwatch::Stopwatch;
use crate::turnover;

pub const RECOVERY_PATIENCE: Duration = Duration::from_secs(60);
const TIMEOUT: Duration = Duration::from_secs(10);
/// How many rows apart the read-back tries a write.
const PAGE_ROWS: u32 = 500;

/// Returns the keys of each table that the run uses.
pub fn tables() -> [Fences; 2] {
    [Fences::new(b"", Some(RESERVED_START)), BANK.keys()]
}

pub fn await_whole(cluster: &Cluster, stopwatch: &Stopwatch) -> Result<()> {
    let outcome = stopwatch.retry(RECOVERY_PATIENCE, || match cluster.require_all_running() {
        Ok(()) => Census::take(cluster).require_whole(cluster).map(Ok),
        // Waiting will not bring it back.
        crash => Ok(crash),
    });
    outcome.with_context(|| format!("the cluster did not recover within {RECOVERY_PATIENCE:?}"))?
}

/// Reads everything back through a new client, both ways, and writes all over the key space. Nothing may fail
/// now. The pages go into the history, where they are checked against every write of the run.
///
/// `excusable_delay` is the most by which the faults can have delayed expiry.
pub fn recover(
    cluster: &Cluster,
    recorder: &Recorder,
    excusable_delay: Duration,
    stopwatch: &Stopwatch,
) -> Result<()> {
    await_whole(cluster, stopwatch)?;
    turnover::await_expiry(cluster, excusable_delay, stopwatch)?;
    let mut driver = recorder.connect(TIMEOUT, Share { clients: 1, threads: 1 })?;
    for (keys, reverse) in tables().into_iter().flat_map(|keys| [(keys.clone(), false), (keys, true)]) {
        let mut scan = Scan { reverse, max_rows: PAGE_ROWS, ..Scan::of(&keys) };
        let (mut rows, mut progressed) = (0, Instant::now());
        loop {
            stopwatch.sleep(Duration::ZERO)?;
            let Outcome::Page(page) = call(&mut driver, Op::Scan(scan.clone()))? else {
                bail!("a scan got no page")
            };
            rows += page.rows.len();
            if let Some((key, _)) = page.rows.iter().next() {
                let value = format!("read back at {}", stopwatch.micros()).into();
                let write = Write::Put { key: [key, b"-after"].concat().into(), value };
                if reverse {
                    call(&mut driver, Op::Write { id: None, write })?;
                }
                progressed = Instant::now();
            }
            ensure!(progressed.elapsed() < RECOVERY_PATIENCE, "the read-back is stuck at {scan:?}");
            let Some(cursor) = page.cursor else { break };
            scan.resume(cursor);
        }
        println!("read back {rows} records {}", if reverse { "backward" } else { "forward" });
    }
    Ok(())
}

pub fn call(driver: &mut impl Driver, op: Op) -> Result<Outcome> {
    let mut completions = Vec::new();
    driver.submit(Instant::now(), 0, Ticket(0), op.clone());
    loop {
        driver.wait(Instant::now() + TIMEOUT, &mut completions);
        if let Some(completion) = completions.pop() {
            return completion.result.with_context(|| format!("the healed cluster failed {op:?}"));
        }
    }
}

pub fn check_history(recorder: &Recorder, save_to: Option<&Path>) -> Result<()> {
    let record = recorder.close();
    if let Some(path) = save_to {
        let saved = File::create(path).and_then(|file| record.history.write_json(BufWriter::new(file)));
        saved.unwrap_or_else(|error| eprintln!("cannot save the history to {}: {error}", path.display()));
    }
    println!("history: {} answered, {} refused, {} unknown", record.answered, record.refused, record.unknown);
    let began = Instant::now();
    let summary = record.history.check()?;
    println!(
        "history: linearizable, with {} accesses to {} keys (checked in {:.1?})",
        summary.accesses,
        summary.keys,
        began.elapsed()
    );
    Ok(())
}

pub fn check_tree(cluster: &Cluster) -> Result<()> {
    let check = cluster.rightlink(&["check", "--json"])?;
    let report = String::from_utf8_lossy(&check.stdout);
    ensure!(
        check.status.success(),
        "`rightlink check` failed: {report}{}",
        String::from_utf8_lossy(&check.stderr)
    );
    println!("tree: {}", report.split_whitespace().collect::<Vec<_>>().join(" "));
    cluster.require_all_running()
}
