//! A real process appends, checkpoints and reads all at once, and is killed again and again.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use rightlink_protocol::storage::*;

use crate::rig::*;

const TEST: &str = "killed::a_killed_process_loses_nothing_that_it_confirmed";
const CHILD_DIR: &str = "RIGHTLINK_KILLED_DIR";
const PAGES: u64 = 30;

/// The pages that the store holds when it covers this batch.
fn held(covered: u64) -> std::ops::Range<u64> {
    if covered == 0 { 0..0 } else { covered * PAGES..(covered + 1) * PAGES }
}

/// Prints what is logged and covered after each confirmation.
fn work_until_killed(rig: &Rig) -> ! {
    let (open, recovered) = rig.open();
    let (mut covered, mut covering_now) = (recovered.covered.0, None);
    let mut logged = covered + recovered.log.len() as u64;
    let mut submitted = logged;
    loop {
        while submitted < logged + 8 {
            submitted += 1;
            open.submit_batch(submitted, batch(submitted));
        }
        if covering_now.is_none() && submitted > covered {
            // These reads race with the write that frees their pages.
            held(covered).for_each(|id| open.disk.submit(DiskRequest::Read(PageId(id))));
            let (mut write, old) = (adding(held(submitted)), removing(held(covered)));
            write.rows.extend(old.rows);
            open.disk.submit(DiskRequest::Store(covering(submitted, StoreWrite { free: old.free, ..write })));
            covering_now = Some(submitted);
        }
        match open.event() {
            DiskEvent::Read(id, records) => {
                assert!(records == Some(page(id.0)));
                continue;
            }
            DiskEvent::Logged(seq) => logged = seq.0,
            _ => covered = covering_now.take().unwrap(),
        }
        println!("\nconfirmed {logged} {covered}");
    }
}

/// Returns the last that the process said was logged and covered.
fn run_and_kill(rig: &Rig, confirmations: usize) -> (u64, u64) {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args([TEST, "--exact", "--nocapture"]).env(CHILD_DIR, &rig.dir).stdout(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut confirmed = lines.filter_map(|line| {
        let (logged, covered) = line.strip_prefix("confirmed ")?.split_once(' ')?;
        Some((logged.parse().unwrap(), covered.parse().unwrap()))
    });
    let seen = confirmed.nth(confirmations);
    child.kill().unwrap();
    assert_eq!(child.wait().unwrap().code(), None, "it failed before it was killed");
    confirmed.last().or(seen).unwrap()
}

#[test]
fn a_killed_process_loses_nothing_that_it_confirmed() {
    if let Some(dir) = std::env::var_os(CHILD_DIR) {
        work_until_killed(&Rig::borrowed(dir.into()));
    }
    let rig = Rig::new();
    for round in 0..40 {
        let (logged, covered) = run_and_kill(&rig, round * 7);
        let (open, recovered) = rig.open();
        let last = recovered.covered.0 + recovered.log.len() as u64;
        assert!(!recovered.damaged && recovered.covered.0 >= covered && last >= logged);
        assert!(recovered.log == batches(recovered.covered.0 + 1..=last));
        // The first checkpoint may be confirmed before any batch, and then there is no mark yet.
        let marked = recovered.mark.as_ref().map_or(0, |mark| mark.synced.0);
        assert!((logged..=last).contains(&marked), "the mark is at {marked}, outside {logged}..={last}");
        assert_holds(&open, &recovered, held(recovered.covered.0));
    }
}
