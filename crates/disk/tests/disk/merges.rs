//! The index merges its runs a little after each write. No fault in the middle of that may change what it holds.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;

use rightlink_protocol::storage::*;

use crate::crashes::{Cut, cuts_during};
use crate::long_log::peak_mib;
use crate::rig::*;

/// The first round writes so much that a merge of it spans several of the later ones.
const LARGE_ROWS: u64 = 40;
const LARGE_ROW_BYTES: usize = 20_000;

/// Each later round sets and removes a few small rows, and now and then removes a large one.
fn round(nth: u64) -> StoreWrite {
    let name = |number: u64| number.to_be_bytes().to_vec();
    let mut luck = fastrand::Rng::with_seed(nth);
    let mut rows = Vec::new();
    if nth == 1 {
        rows.extend((0..LARGE_ROWS).map(|row| (name(10 * row), Some(noise(row, LARGE_ROW_BYTES).to_vec()))));
    } else {
        rows.push((name(luck.u64(..10 * LARGE_ROWS)), None));
        for _ in 0..3 {
            let row = (luck.u8(..3) > 0).then(|| noise(luck.u64(..), 100).to_vec());
            rows.push((name(10 * luck.u64(..LARGE_ROWS) + 1), row));
        }
    }
    covering(nth, StoreWrite { rows, ..StoreWrite::default() })
}

fn rows_after(rounds: u64) -> Vec<(Vec<u8>, Vec<u8>)> {
    let newest: BTreeMap<_, _> = (1..=rounds).flat_map(|nth| round(nth).rows).collect();
    newest.into_iter().filter_map(|(name, row)| Some((name, row?))).collect()
}

fn run(rig: &Rig, rounds: RangeInclusive<u64>) {
    let (open, _) = rig.open();
    rounds.for_each(|nth| open.store(round(nth)));
}

/// How often the file holds the last large row, which a merge of the first run copies last.
fn copies(index: &[u8]) -> usize {
    let start = &noise(LARGE_ROWS - 1, LARGE_ROW_BYTES)[..16];
    index.windows(16).filter(|window| window == &start).count()
}

#[test]
fn rows_are_as_they_were_last_set_and_their_file_stays_small() {
    let rig = Rig::in_memory();
    let mut done = 0;
    for rounds in (1..=50).chain([2000]) {
        run(&rig, done + 1..=done + rounds);
        done += rounds;
        let (_, recovered) = rig.open();
        assert!(!recovered.damaged && recovered.rows == rows_after(done), "after {done} rounds");
    }
    assert!(fs::metadata(rig.path("index")).unwrap().len() < 2 << 20, "{done} commits took 8 KB each");
}

/// A group's row holds the entries that it has not applied, so under a flood each checkpoint leaves a large one.
#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn a_sweep_does_not_hold_a_large_row_of_every_run_at_once() {
    const TEST: &str = "merges::a_sweep_does_not_hold_a_large_row_of_every_run_at_once";
    const CHILD_DIR: &str = "RIGHTLINK_LARGE_ROWS_DIR";
    const RUNS: u64 = 7;
    let rows = |nth: u64| {
        let small = noise(nth, 100).to_vec();
        [(vec![0, nth as u8], small.clone()), (vec![1], noise(nth, 8 << 20).to_vec()), (vec![2], small)]
    };
    // A start sweeps the runs as a merge does. It has a process to itself, so that its memory can be measured.
    if let Some(dir) = std::env::var_os(CHILD_DIR) {
        let before = peak_mib();
        let (_open, recovered) = Rig::borrowed(dir.into()).open();
        let taken = peak_mib() - before;
        assert!(taken < RUNS * 8, "the start took {taken} MiB");
        let newest: BTreeMap<_, _> = (1..=RUNS).flat_map(rows).collect();
        assert!(!recovered.damaged && recovered.rows.into_iter().eq(newest));
        return;
    }
    let rig = Rig::new();
    let (open, _) = rig.open();
    for nth in 1..=RUNS {
        let rows = rows(nth).map(|(name, row)| (name, Some(row))).into();
        open.store(covering(nth, StoreWrite { rows, ..StoreWrite::default() }));
    }
    drop(open);
    let mut child = Command::new(std::env::current_exe().unwrap());
    let output = child.args([TEST, "--exact"]).env(CHILD_DIR, &rig.dir).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && printed.contains("1 passed"), "{printed}");
}

#[test]
fn large_rows_are_as_they_were_last_set_after_merges() {
    let (rig, mut luck, mut newest) = (Rig::in_memory(), fastrand::Rng::with_seed(1), BTreeMap::new());
    let (open, _) = rig.open();
    for nth in 1..=60 {
        let mut change = |_| {
            let row = luck.choice([None, Some(100), Some(300_000)]).unwrap();
            (vec![luck.u8(..12)], row.map(|len| noise(luck.u64(..), len).to_vec()))
        };
        let rows: BTreeMap<_, _> = (0..4).map(&mut change).collect();
        newest.extend(rows.clone());
        open.store(covering(nth, StoreWrite { rows: rows.into_iter().collect(), ..StoreWrite::default() }));
    }
    drop(open);
    let (_, recovered) = rig.open();
    let expected = newest.into_iter().filter_map(|(name, row)| Some((name, row?)));
    assert!(!recovered.damaged && recovered.rows.into_iter().eq(expected));
}

#[test]
fn a_power_cut_at_any_moment_of_a_merge_loses_nothing_that_was_confirmed() {
    let rig = Rig::in_memory();
    run(&rig, 1..=6);
    let cuts = cuts_during(&rig.backup(), |rig, [_, stored]| {
        stored.store(6, SeqCst);
        let (open, _) = rig.open();
        for nth in 7..=22 {
            open.store(round(nth));
            stored.store(nth, SeqCst);
        }
    });
    assert!(cuts.iter().step_by(16).any(|cut| copies(&cut.files.0["index"]) == 2), "nothing was merged");
    for Cut { files, stored, .. } in cuts {
        rig.restore(&files);
        let (open, recovered) = rig.open();
        let done = recovered.covered.0;
        assert!(!recovered.damaged && done >= stored && recovered.rows == rows_after(done), "{stored}");
        // What the merge had written is free again, and nothing else.
        (done + 1..=done + 5).for_each(|nth| open.store(round(nth)));
        drop(open);
        assert!(rig.open().1.rows == rows_after(done + 5), "{stored}");
    }
}

#[test]
fn a_flipped_bit_in_both_copies_of_a_merged_index_loses_all_of_it_or_nothing() {
    let rig = Rig::in_memory();
    run(&rig, 1..=30);
    let (backup, rows) = (rig.backup(), rows_after(30));
    let (mut lost, mut kept) = (0, 0);
    for block in (0..backup.0["index"].len()).step_by(4096) {
        rig.restore(&backup);
        INDEX.iter().for_each(|name| rig.flip(name, block + block % 37, block / 4096));
        let (_, recovered) = rig.open();
        assert!(
            if recovered.damaged { recovered.rows.is_empty() } else { recovered.rows == rows },
            "{block}"
        );
        *if recovered.damaged { &mut lost } else { &mut kept } += 1;
    }
    assert!(lost > 0 && kept > 0);
}

#[test]
fn a_merge_that_meets_damage_stops_the_disk_and_does_not_launder_it() {
    let rig = Rig::in_memory();
    // The merge that the last of these commits begins is lost when the disk is closed.
    run(&rig, 1..=8);
    let (open, _) = rig.open();
    let offset = rig.find("index", &noise(LARGE_ROWS - 1, LARGE_ROW_BYTES)[..16]);
    INDEX.iter().for_each(|name| rig.flip(name, offset, 0));
    // A write that commits nothing gives the merge a turn, but not the scrub, which would find the damage first.
    let failure = (0..100).find_map(|_| {
        open.disk.submit(DiskRequest::Store(StoreWrite::default()));
        open.any_event().err()
    });
    assert!(failure.expect("no merge met it").to_string().contains("index is damaged"));
    drop(open);
    let (_, recovered) = rig.open();
    assert!(recovered.damaged && recovered.rows.is_empty());
}

#[test]
fn a_scrub_that_finds_both_copies_damaged_stops_the_disk() {
    let rig = Rig::in_memory();
    let (open, _) = rig.open();
    open.store(round(1));
    let offset = rig.find("index", &noise(LARGE_ROWS - 1, LARGE_ROW_BYTES)[..16]);
    INDEX.iter().for_each(|name| rig.flip(name, offset, 0));
    let failure = (2..100).find_map(|nth| {
        open.disk.submit(DiskRequest::Store(round(nth)));
        open.any_event().err()
    });
    assert!(failure.expect("nothing met it").to_string().contains("index is damaged"));
    drop(open);
    let (_, recovered) = rig.open();
    assert!(recovered.damaged && recovered.rows.is_empty());
}
