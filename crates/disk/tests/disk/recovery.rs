//! Faults that come and go, and damage that can be repaired, on a [`MemoryFs`]. None may cost any data.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use rightlink_disk::fs::{Call, FileSystem, MemoryFs, create_dir_durably, read_whole, replace_durably};
use rightlink_disk::{Disk, Options};
use rightlink_protocol::storage::*;

use crate::rig::*;

const MIB: u64 = 1 << 20;

/// Returns a disk that holds pages 0 to 19 and batches 3 to 5.
fn filled(seed: u64) -> (Rig, MemoryFs) {
    let fs = MemoryFs::new(64 * MIB, seed);
    let rig = Rig::on(&fs);
    let (open, _) = rig.open();
    open.append_all(1..=5);
    open.store(covering(2, adding(0..20)));
    (rig, fs)
}

#[track_caller]
fn assert_intact(rig: &Rig) {
    let (open, recovered) = rig.open();
    assert!(!recovered.damaged && recovered.log == batches(3..=5));
    assert_holds(&open, &recovered, 0..20);
}

/// Lets `skip` of the calls that `matches` pass, and fails the next `times`.
fn fail(fs: &MemoryFs, skip: usize, times: usize, matches: impl Fn(Call) -> bool + Send + Sync + 'static) {
    let seen = AtomicUsize::new(0);
    fs.set_hook(move |call, _| {
        let is_struck =
            matches(call) && (skip..skip.saturating_add(times)).contains(&seen.fetch_add(1, SeqCst));
        if is_struck { Err(io::Error::other("injected")) } else { Ok(()) }
    });
}

/// Fails every call from the first on, then from the second on, and so on, until `attempt` succeeds. Each failure is
/// followed by `after_failure`. Returns how many there were.
fn fail_at_each_call(fs: &MemoryFs, attempt: impl Fn() -> bool, after_failure: impl Fn()) -> usize {
    let succeeds = |&skip: &usize| {
        fail(fs, skip, usize::MAX, |_| true);
        let succeeded = attempt();
        fs.restart();
        if !succeeded {
            after_failure();
        }
        succeeded
    };
    (0..).find(succeeds).unwrap()
}

#[test]
fn one_failed_read_does_not_stop_a_start() {
    let (rig, fs) = filled(0);
    for skip in 0..40 {
        fail(&fs, skip, 1, |call| call == Call::Read);
        assert_intact(&rig);
    }
}

/// The system reports a read that comes short just as it reports the end of a file.
#[test]
fn a_short_read_is_not_taken_for_the_end_of_a_file() {
    for times in [1, usize::MAX] {
        for skip in 0..30 {
            let ((rig, fs), seen) = (filled(0), AtomicUsize::new(0));
            fs.set_hook(move |call, _| {
                let is_short = call == Call::Read
                    && (skip..times.saturating_add(skip)).contains(&seen.fetch_add(1, SeqCst));
                if is_short { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
            });
            assert!(rig.try_open().is_ok() || times > 1);
            fs.restart();
            assert_intact(&rig);
        }
    }
}

/// Rows of the sizes at which a block ends and at which a sweep reads a value twice, and a few others.
fn rows_of_awkward_sizes(nth: u64) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
    const LENGTHS: [usize; 8] =
        [0, 100, (64 << 10) - 20, 64 << 10, 256 << 10, (256 << 10) + 1, 300_000, 300_000];
    let mut luck = fastrand::Rng::with_seed(nth);
    let mut change = |_| {
        let len = luck.choice(LENGTHS).filter(|_| luck.u8(..5) > 0);
        (vec![luck.u8(..6)], len.map(|len| noise(luck.u64(..), len).to_vec()))
    };
    (0..3).map(&mut change).collect::<BTreeMap<_, _>>().into_iter().collect()
}

fn store_awkward_rows(open: &Open, rounds: u64) -> Vec<(Vec<u8>, Vec<u8>)> {
    for nth in 1..=rounds {
        open.store(covering(nth, StoreWrite { rows: rows_of_awkward_sizes(nth), ..StoreWrite::default() }));
    }
    let newest: BTreeMap<_, _> = (1..=rounds).flat_map(rows_of_awkward_sizes).collect();
    newest.into_iter().filter_map(|(name, row)| Some((name, row?))).collect()
}

/// Makes the reads of the index that `is_struck` picks by their number fail, or come short.
fn strike_index_reads(
    fs: &MemoryFs,
    kind: io::ErrorKind,
    is_struck: impl Fn(usize) -> bool + Send + Sync + 'static,
) {
    let seen = AtomicUsize::new(0);
    fs.set_hook(move |call, path| {
        let is_of_index = call == Call::Read && INDEX.iter().any(|name| path.ends_with(name));
        if is_of_index && is_struck(seen.fetch_add(1, SeqCst)) { Err(kind.into()) } else { Ok(()) }
    });
}

/// While a sweep has let go of a large value, its entry looks like a removal.
#[test]
fn a_start_that_cannot_read_a_large_row_again_does_not_take_it_for_removed() {
    let fs = MemoryFs::new(256 * MIB, 0);
    let rig = Rig::on(&fs);
    let expected = store_awkward_rows(&rig.open().0, 6);
    for kind in [io::ErrorKind::Other, io::ErrorKind::UnexpectedEof] {
        let mut failures = 0;
        for first in (0..50).step_by(2) {
            for count in [2, 8] {
                strike_index_reads(&fs, kind, move |nth| (first..first + count).contains(&nth));
                match rig.try_open() {
                    Ok((_, recovered)) => {
                        assert!(!recovered.damaged && recovered.rows == expected, "at {first}")
                    }
                    Err(_) => failures += 1,
                }
                fs.restart();
            }
        }
        assert!((10..50).contains(&failures), "{failures} starts failed");
    }
}

/// The eighth commit begins a merge, and a later one names its run. A read is tried several times in each copy.
#[test]
fn a_merge_that_cannot_read_a_large_row_again_does_not_take_it_for_removed() {
    let large = (u64::MAX.to_be_bytes().to_vec(), noise(0, 300_000).to_vec());
    for first in (0..200).step_by(2) {
        let fs = MemoryFs::new(256 * MIB, 0);
        let rig = Rig::on(&fs);
        let (open, _) = rig.open();
        open.store(StoreWrite {
            rows: [row(0), large.clone()].map(|(name, row)| (name, Some(row))).into(),
            ..adding(0..1)
        });
        strike_index_reads(&fs, io::ErrorKind::Other, move |nth| (first..first + 8).contains(&nth));
        (1..12).for_each(|id| open.store(adding(id..=id)));
        drop(open);
        fs.restart();
        let (_, recovered) = rig.open();
        let expected = (0..12).map(row).chain([large.clone()]);
        assert!(!recovered.damaged && recovered.rows.into_iter().eq(expected), "at {first}");
    }
}

#[test]
fn a_start_that_cannot_read_fails_and_discards_nothing() {
    let (rig, fs) = filled(0);
    let mut failures = 0;
    for skip in 0..20 {
        fail(&fs, skip, usize::MAX, |call| call == Call::Read);
        failures += usize::from(rig.try_open().is_err());
        fs.restart();
        assert_intact(&rig);
    }
    assert!(failures >= 8, "only {failures} starts failed");
}

#[test]
fn a_start_may_fail_at_any_call_and_then_lose_power() {
    for seed in 0..20 {
        let (rig, fs) = filled(seed);
        assert!(fail_at_each_call(&fs, || rig.try_open().is_ok(), || _ = fs.power_cut()) > 30);
        assert_intact(&rig);
    }
}

#[test]
fn any_number_of_starts_may_log_without_reaching_a_checkpoint() {
    let (rig, _) = filled(0);
    for seq in 6..=500 {
        let (open, recovered) = rig.open();
        assert!(!recovered.damaged && recovered.log == batches(3..seq), "before batch {seq}");
        open.append(seq, batch(seq));
    }
}

#[test]
fn a_page_that_could_not_be_read_can_be_read_later() {
    let (rig, fs) = filled(0);
    let (open, _) = rig.open();
    fail(&fs, 0, usize::MAX, |call| call == Call::Read);
    assert_eq!(open.verify(7), None);
    // Enough commits for several merges, none of which can read.
    (20..60).for_each(|id| open.store(adding(id..=id)));
    fs.restart();
    assert_eq!(open.verify(7), Some(page(7)));
    open.store(adding(60..=60));
    drop(open);
    let (open, recovered) = rig.open();
    assert_holds(&open, &recovered, 0..=60);
}

#[test]
fn verifying_a_page_finds_damage_that_the_cache_hides() {
    let (rig, fs) = filled(0);
    let (open, _) = rig.open();
    fs.flip_bit(&rig.path("pages"), 4096, 0);
    assert_eq!((open.read(0), open.verify(0)), (Some(page(0)), None));
}

/// Leaves a note with only the two copies in its first file.
fn remove_mirror(rig: &Rig, fs: &MemoryFs, name: &str) {
    fs.remove(&rig.path(&format!("{name}.mirror"))).and_then(|()| fs.sync_dir(&rig.dir)).unwrap();
}

#[test]
fn a_start_needs_only_one_readable_file_of_a_note() {
    for names in [STAMP, HEAD] {
        let spoil =
            |rig: &Rig, fs: &MemoryFs, name| [0, 4096].map(|at| fs.make_unreadable(&rig.path(name), at));
        for (name, other) in [(names[0], names[1]), (names[1], names[0])] {
            let (rig, fs) = filled(0);
            spoil(&rig, &fs, name);
            assert_intact(&rig);

            // The error may pass, so nothing is given up for it.
            spoil(&rig, &fs, name);
            fs.remove(&rig.path(other)).unwrap();
            assert!(rig.try_open().is_err(), "{name}");
        }
    }
}

#[test]
fn the_scrub_repairs_one_copy_before_the_other_is_damaged() {
    let spoilers: [fn(&MemoryFs, &Path, u64); 2] = [MemoryFs::make_unreadable, |fs, path, sector| {
        (0..9).for_each(|byte| fs.flip_bit(path, sector + byte, 0))
    }];
    for spoil in spoilers {
        let (rig, fs) = filled(0);
        let (open, _) = rig.open();
        // Far more than one step of the scrub reads.
        let rows: Vec<_> = (0..30).map(|nth| (vec![255, nth], noise(nth.into(), 40_000).to_vec())).collect();
        open.store(StoreWrite {
            rows: rows.iter().map(|(name, row)| (name.clone(), Some(row.clone()))).collect(),
            ..StoreWrite::default()
        });
        drop(open);
        let spoil_copy = |nth: usize| {
            let index = rig.path(INDEX[nth]);
            fs.written_sectors(&index).into_iter().for_each(|sector| spoil(&fs, &index, sector));
            spoil(&fs, &rig.path("log.head"), 4096 * nth as u64);
        };

        let (open, _) = rig.open();
        spoil_copy(0);
        // Too few commits for a merge, which would rewrite everything anyway.
        (0..5).for_each(|_| open.store(covering(2, StoreWrite::default())));
        drop(open);
        spoil_copy(1);
        remove_mirror(&rig, &fs, "log.head");
        fs.power_cut();
        let (_, recovered) = rig.open();
        assert!(!recovered.damaged && recovered.log == batches(3..=5) && recovered.rows[20..] == rows);
    }
}

#[test]
fn the_scrub_restores_a_constant_file() {
    let (fs, path) = (MemoryFs::new(64 * MIB, 0), Path::new("/identity"));
    replace_durably(&fs, path, b"machine 7").unwrap();
    let options = Options {
        fs: Arc::new(fs.clone()),
        constant_files: vec![(path.into(), b"machine 7".into())],
        ..Options::default()
    };
    let (disk, _) = Disk::open("/data", options, drop).unwrap();
    fs.flip_bit(path, 8, 0);
    disk.submit(DiskRequest::Store(covering(0, StoreWrite::default())));
    drop(disk);
    fs.power_cut();
    assert_eq!(read_whole(&fs, path).unwrap().unwrap(), b"machine 7");
}

#[test]
fn the_scrub_does_not_take_a_damaged_constant_file_for_the_good_copy() {
    let (fs, path) = (MemoryFs::new(64 * MIB, 0), Path::new("/identity"));
    replace_durably(&fs, path, b"machine 7").unwrap();
    // The damage comes after the caller has read and checked the file, while the disk is opening.
    fs.flip_bit(path, 8, 0);
    let options = Options {
        fs: Arc::new(fs.clone()),
        constant_files: vec![(path.into(), b"machine 7".into())],
        ..Options::default()
    };
    let (disk, _) = Disk::open("/data", options, drop).unwrap();
    disk.submit(DiskRequest::Store(covering(0, StoreWrite::default())));
    drop(disk);
    assert_eq!(read_whole(&fs, path).unwrap().unwrap(), b"machine 7");
}

#[test]
fn a_block_that_is_unreadable_in_both_copies_does_not_stop_the_merging_of_later_runs() {
    let (rig, fs) = filled(0);
    let (open, _) = rig.open();
    // The first block follows the header.
    INDEX.iter().for_each(|name| fs.make_unreadable(&rig.path(name), 4096));
    (20..620).for_each(|id| open.store(adding(id..=id)));
    drop(open);
    let bytes = fs.open(&rig.path("index")).unwrap().size().unwrap();
    assert!(bytes < MIB, "the index has grown to {bytes} bytes");
    assert!(rig.try_open().is_err(), "the block was written over");
}

#[test]
fn an_index_that_neither_copy_can_supply_is_reported_until_one_can() {
    let (rig, fs) = filled(0);
    let (open, _) = rig.open();
    for (failing, is_unreadable) in [(1, false), (2, true), (0, false)] {
        fs.set_hook(move |call, path| {
            let fails = call == Call::Read && INDEX[..failing].iter().any(|name| path.ends_with(name));
            if fails { Err(io::Error::other("the device has failed")) } else { Ok(()) }
        });
        // The scrub that follows one commit is over when the next is reported.
        (0..2).for_each(|_| open.store(covering(2, StoreWrite::default())));
        assert_eq!(open.disk.trouble().is_index_unreadable, is_unreadable, "{failing} copies fail");
    }
}

#[test]
fn what_was_set_aside_is_reported_until_it_is_removed() {
    let (rig, fs) = filled(0);
    ruin_index(&rig, &fs);
    let (open, _) = rig.open();
    for is_there in [true, false] {
        (0..2).for_each(|id| open.store(adding(id..=id)));
        assert_eq!(open.disk.trouble().has_set_aside, is_there);
        fs.remove(&rig.path("damaged")).unwrap();
    }
}

/// Nothing shows that the sector is unused, since it could hold the newest frame.
#[test]
fn an_unreadable_sector_of_the_log_stops_each_start_and_discards_nothing() {
    let (rig, fs) = filled(0);
    let log = rig.path("log");
    // It holds batch 1, which the checkpoint covers.
    fs.make_unreadable(&log, 0);
    (0..3).for_each(|_| assert!(rig.try_open().is_err()));
    let file = fs.open(&log).unwrap();
    file.write(0, &[0; 4096]).and_then(|()| file.sync()).unwrap();
    assert_intact(&rig);
}

#[test]
fn a_torn_copy_of_a_note_is_repaired_before_the_other_is_written_over() {
    for name in ["stamp", "log.head"] {
        for seed in 0..100 {
            let (rig, fs) = filled(seed);
            (0..9).for_each(|byte| fs.flip_bit(&rig.path(name), 4096 + byte, 0));
            let (halting, has_written) = (fs.clone(), AtomicBool::new(false));
            fs.set_hook(move |call, path| {
                if path.ends_with(name) && has_written.fetch_or(call == Call::Write, SeqCst) {
                    halting.halt();
                }
                Ok(())
            });
            assert!(rig.try_open().is_err());
            fs.power_cut();
            remove_mirror(&rig, &fs, name);
            assert_intact(&rig);
        }
    }
}

#[test]
fn a_lost_write_of_one_copy_of_a_note_costs_nothing() {
    for (name, offset) in [("log.head", 0), ("log.head", 4096), ("stamp", 0), ("stamp", 4096)] {
        let (rig, fs) = filled(0);
        let old = read_whole(&fs, &rig.path(name)).unwrap().unwrap();
        let (open, _) = rig.open();
        open.store(covering(2, adding(20..=20)));
        open.append_all(6..=8);
        drop(open);
        let file = fs.open(&rig.path(name)).unwrap();
        file.write(offset as u64, &old[offset..offset + 4096]).and_then(|()| file.sync()).unwrap();
        remove_mirror(&rig, &fs, name);
        let (open, recovered) = rig.open();
        assert!(!recovered.damaged && recovered.log == batches(3..=8), "{name} at {offset}");
        assert_holds(&open, &recovered, 0..=20);
    }
}

#[test]
fn a_torn_write_damages_nothing_that_was_confirmed() {
    let mut torn = 0;
    for seed in 0..400 {
        let (rig, fs) = filled(seed);
        let (open, _) = rig.open();
        // The write before the torn one may have been made by this start, or by an earlier one.
        let pages = if seed % 4 < 2 { 20 } else { 21 };
        (20..pages).for_each(|id| open.store(adding(id..=id)));
        let halting = fs.clone();
        fs.set_hook(move |call, _| {
            if call == Call::Sync {
                halting.halt();
            }
            Ok(())
        });
        match seed % 2 {
            0 => open.submit_batch(6, batch(6)),
            _ => open.disk.submit(DiskRequest::Store(adding(150..=150))),
        }
        open.any_event().unwrap_err();
        drop(open);
        torn += fs.power_cut();
        let (open, recovered) = rig.open();
        assert!(!recovered.damaged && recovered.log.starts_with(&batches(3..=5)));
        assert_holds(&open, &recovered, 0..pages);
    }
    assert!(torn > 10, "only {torn} sectors were torn");
}

/// Damages the header of both copies of the index, so that the next start sets the store aside.
fn ruin_index(rig: &Rig, fs: &MemoryFs) {
    INDEX.iter().for_each(|name| fs.flip_bit(&rig.path(name), 0, 0));
}

#[test]
fn starts_that_fail_keep_what_is_being_set_aside() {
    for seed in 0..20 {
        let (rig, fs) = filled(seed);
        let pages = read_whole(&fs, &rig.path("pages")).unwrap();
        ruin_index(&rig, &fs);
        fail_at_each_call(&fs, || rig.try_open().is_ok(), || _ = fs.power_cut());
        fs.power_cut();
        assert!(rig.open().1.damaged && read_whole(&fs, &rig.path("damaged/pages")).unwrap() == pages);
    }
}

/// Whatever ruined one store may ruin the next, before any other machine has answered.
#[test]
fn what_was_set_aside_is_kept_when_the_next_store_is_set_aside_too() {
    for seed in 0..10 {
        let (rig, fs) = filled(seed);
        let read = |name| read_whole(&fs, &rig.path(name)).unwrap();
        let stores = [1, 2, 3].map(|id| {
            let pages = read("pages");
            ruin_index(&rig, &fs);
            fail_at_each_call(&fs, || rig.try_open().is_ok(), || _ = fs.power_cut());
            rig.open().0.store(adding(id..=id));
            pages
        });
        assert!(["damaged/pages.1", "damaged/pages.2", "damaged/pages"].map(read) == stores);
    }
}

#[test]
fn what_was_set_aside_is_kept_on_a_full_disk_until_it_is_released() {
    let fs = MemoryFs::new(16 * MIB, 0);
    let rig = Rig::on(&fs);
    rig.open().0.store(adding(0..60));
    let pages = read_whole(&fs, &rig.path("pages")).unwrap();
    ruin_index(&rig, &fs);
    fs.open(Path::new("/other"))
        .unwrap()
        .reserve(0, fs.capacity(&rig.dir).unwrap().free_bytes - MIB)
        .unwrap();
    for _ in 0..2 {
        let (open, recovered) = rig.open();
        open.store(adding(0..1));
        assert!(read_whole(&fs, &rig.path("damaged/pages")).unwrap() == pages);
        assert!(open.full.get() && recovered.has_set_aside);
    }
}

#[test]
fn what_was_set_aside_gives_way_to_the_copy_that_replaces_it() {
    let fs = MemoryFs::new(16 * MIB, 0);
    let rig = Rig::on(&fs);
    let fill = |open: &Open| (0..20).for_each(|nth| open.store(adding(nth * 60..nth * 60 + 60)));
    fill(&rig.open().0);
    ruin_index(&rig, &fs);
    let (open, _) = rig.open();
    assert!(fs.exists(&rig.path("damaged/pages")).unwrap());
    open.disk.submit(DiskRequest::ReleaseSetAside);
    fill(&open);
    assert!(!open.full.get() && !fs.exists(&rig.path("damaged")).unwrap());
}

#[test]
fn a_replaced_file_is_whole_after_any_power_cut_and_new_once_that_is_confirmed() {
    let path = Path::new("/srv/node/identity");
    for seed in 0..100 {
        let fs = MemoryFs::new(MIB, seed);
        let mut old = None;
        for new in [vec![1; 5000], vec![2; 100]] {
            let save = || {
                create_dir_durably(&fs, path.parent().unwrap())
                    .and_then(|()| replace_durably(&fs, path, &new))
                    .is_ok()
            };
            let check = || {
                if seed % 2 == 0 {
                    fs.power_cut();
                }
                let found = read_whole(&fs, path).unwrap();
                assert!(found == old || found.as_ref() == Some(&new));
            };
            fail_at_each_call(&fs, save, check);
            fs.power_cut();
            old = read_whole(&fs, path).unwrap();
            assert_eq!(old, Some(new));
        }
    }
}
