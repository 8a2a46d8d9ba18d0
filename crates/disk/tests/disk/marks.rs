//! The mark shows when the disk has gone back in time.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::{fs, io};

use rightlink_disk::fs::{Call, MemoryFs};
use rightlink_disk::{Disk, Options};
use rightlink_protocol::storage::{DiskEvent, DiskRequest, LogBatch, LogSeq};
use rightlink_protocol::{ClusterId, MachineId};

use crate::rig::*;

#[test]
fn a_mark_that_is_ahead_of_the_disk_is_shown_until_a_batch_replaces_it() {
    let rig = Rig::new();
    rig.open().0.append_all(1..=3);
    let old = rig.backup();
    rig.open().0.append_all(4..=4);
    rig.restore(&old);
    let (_, recovered) = rig.open();
    assert_eq!((recovered.log.len(), recovered.mark), (3, Some(mark(4))));
    let (open, recovered) = rig.open();
    assert_eq!((recovered.log.len(), recovered.mark), (3, Some(mark(4))));
    open.append_all(4..=5);
    drop(open);
    assert_eq!(rig.open().1.mark, Some(mark(5)));
}

#[test]
fn a_call_that_fails_during_a_start_does_not_cost_the_mark() {
    let (fs, path) = (MemoryFs::new(64 << 20, 0), Path::new("/run/mark"));
    let start = || {
        let options =
            Options { fs: Arc::new(fs.clone()), mark_path: Some(path.into()), ..Options::default() };
        Disk::open("/data", options, drop)
    };
    let batch = LogBatch { seq: LogSeq(1), bytes: batch(1), mark: mark(1) };
    start().unwrap().0.submit(DiskRequest::Append(batch));
    for failing in [Call::Stat, Call::Open, Call::Read] {
        fs.set_hook(move |call, at| match (call, at) == (failing, path) {
            true => Err(io::Error::other("injected")),
            false => Ok(()),
        });
        assert!(start().is_err(), "{failing:?}");
        fs.restart();
        assert_eq!(start().unwrap().1.mark, Some(mark(1)), "{failing:?}");
    }
}

#[test]
fn a_batch_is_marked_by_the_time_that_it_is_reported() {
    let (rig, (sender, copies)) = (Rig::new(), mpsc::channel());
    let (options, path) =
        (Options { mark_path: Some(rig.mark.clone()), ..Options::default() }, rig.mark.clone());
    // The log's thread waits for this, so it sees the mark as a crash at the moment of the report would leave it.
    let copy_mark = move |event| {
        if matches!(event, Ok(DiskEvent::Logged(_))) {
            sender.send(fs::read(&path).unwrap()).unwrap();
        }
    };
    let (disk, _) = Disk::open(&rig.dir, options, copy_mark).unwrap();
    disk.submit(DiskRequest::Append(LogBatch { seq: LogSeq(1), bytes: batch(1), mark: mark(1) }));
    let copy = copies.recv().unwrap();
    drop(disk);
    fs::write(&rig.mark, copy).unwrap();
    assert_eq!(rig.open().1.mark, Some(mark(1)));
}

#[test]
fn a_damaged_mark_is_no_mark() {
    let rig = Rig::in_memory();
    rig.open().0.append_all(1..=1);
    let good = fs::read(&rig.mark).unwrap();
    for offset in 0..good.len() {
        let mut flipped = good.clone();
        flipped[offset] ^= 1 << (offset % 8);
        for bad in [&flipped[..], &good[..offset]] {
            fs::write(&rig.mark, bad).unwrap();
            assert_eq!(rig.open().1.mark, None);
        }
    }
}

#[test]
fn the_disk_works_without_a_place_for_its_mark() {
    let mut rig = Rig::new();
    fs::write(&rig.mark, "a file, where a directory is needed").unwrap();
    rig.mark.push("mark");
    rig.open().0.append_all(1..=2);
    let (_, recovered) = rig.open();
    assert_eq!((recovered.log.len(), recovered.mark), (2, None));
}

#[test]
fn each_machine_has_a_mark_of_its_own() {
    let path = |cluster, machine| rightlink_disk::mark_path(ClusterId(cluster), MachineId(machine));
    assert_eq!(path(1, 1), path(1, 1));
    assert!(path(1, 1).is_none() || path(1, 1) != path(1, 2) && path(1, 1) != path(2, 1));
}
