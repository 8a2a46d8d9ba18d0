//! Clients that move amounts among accounts with atomic writes, and read the partitions whose sums must stay zero.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use rightlink_bench::{Driver, Ticket};
use rightlink_history::Teller;
use rightlink_wire::{AtSnapshot, Op, Outcome, Page, Scan, SnapshotWish, Snapshots};
use slab::Slab;

use crate::cluster::Cluster;
use crate::verdict::call;

pub const CLIENTS: usize = 8;
const MAX_UNDER_WAY: usize = 32;
const GAP: Duration = Duration::from_millis(4);
/// The check of a key's revisions is quadratic, so each set of partitions is busy for only this long.
const GENERATION: Duration = Duration::from_secs(4);
const AUDIT_GAP: Duration = Duration::from_millis(200);
const AUDITED_ROWS: u32 = 20;

/// Makes the [table](rightlink_history::BANK) of the accounts, which must be the cluster's first.
pub fn open(cluster: &Cluster) -> Result<()> {
    let created = cluster.rightlink(&["table", "create", "bank", "--key", "bytes", "--atomic"])?;
    ensure!(created.status.success(), "cannot create a table: {}", String::from_utf8_lossy(&created.stderr));
    Ok(())
}

pub fn run(mut driver: impl Driver, seed: u64, duration: Duration) {
    let (mut rng, mut teller, start) = (Rng::with_seed(seed), Teller::default(), Instant::now());
    let (mut due, mut under_way, mut completions) = (start, Slab::new(), Vec::new());
    while due < start + duration || !under_way.is_empty() {
        if Instant::now() >= due {
            let elapsed = due - start;
            if elapsed < duration && under_way.len() < MAX_UNDER_WAY {
                let tag = format!("{seed}-{}", elapsed.as_millis());
                let op = teller.draw(elapsed.as_secs() / GENERATION.as_secs(), &tag, &mut rng);
                driver.submit(Instant::now(), rng.usize(..CLIENTS), Ticket(under_way.insert(op.clone())), op);
            }
            due += GAP;
        }
        driver.wait(due, &mut completions);
        for completion in completions.drain(..) {
            let op = under_way.remove(completion.ticket.0);
            completion.result.iter().for_each(|outcome| teller.note(&op, outcome));
        }
    }
}

/// Reads the busy partitions at one snapshot after another, a few accounts at a time. The history adds them up.
pub fn audit(mut driver: impl Driver, duration: Duration) {
    let start = Instant::now();
    while start.elapsed() < duration {
        let keys = Teller::keys_of(start.elapsed().as_secs() / GENERATION.as_secs());
        let wish = |wish| Op::Snapshots(Box::new(Snapshots::of(&keys, wish)));
        if let Ok(Outcome::Snapshots(opened)) = call(&mut driver, wish(SnapshotWish::Open(4 * GENERATION))) {
            let snapshot = opened[0].snapshot.id;
            let mut scan = Some(Scan { max_rows: AUDITED_ROWS, ..Scan::of(&keys) });
            while let Some(mut rest) = scan.take() {
                let read = AtSnapshot { snapshot, op: Op::Scan(rest.clone()), wants_differences: false };
                if let Ok(Outcome::Page(Page { cursor: Some(cursor), .. })) =
                    call(&mut driver, Op::AtSnapshot(Box::new(read)))
                {
                    rest.resume(cursor);
                    scan = Some(rest);
                }
            }
            _ = call(&mut driver, wish(SnapshotWish::Keep(snapshot, Duration::ZERO)));
        }
        std::thread::sleep(AUDIT_GAP);
    }
}
