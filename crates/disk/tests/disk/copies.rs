//! From format 10 on, the watermark is written beside the log, with a copy of the frame.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Barrier, Mutex, mpsc};
use std::time::Duration;

use rightlink_disk::fs::{Call, FileSystem, MemoryFs, read_whole, replace_durably};
use rightlink_disk::{Disk, DiskError, Options};
use rightlink_protocol::Format;
use rightlink_protocol::storage::{DiskEvent, DiskRequest, LogSeq, Recovered};

use crate::rig::{Open, batch, batches, mark, noise};

const LOG: &str = "/data/log";
const WATERMARK: &str = "/other/m1.watermark";

fn try_start(fs: &MemoryFs) -> Result<(Open, Recovered), DiskError> {
    let (sender, events) = mpsc::channel();
    let options = Options {
        fs: Arc::new(fs.clone()),
        watermark_path: Some(PathBuf::from(WATERMARK)),
        ..Options::default()
    };
    let (disk, recovered) = Disk::open("/data", options, move |event| drop(sender.send(event)))?;
    Ok((Open { disk, events, full: false.into(), log_room: None.into() }, recovered))
}

fn start(fs: &MemoryFs) -> (Open, Recovered) {
    try_start(fs).unwrap()
}

/// Returns a disk of format 10 that has logged two batches.
fn after_two_batches(seed: u64) -> (MemoryFs, Open) {
    let fs = MemoryFs::new(1 << 30, seed);
    let (open, _) = start(&fs);
    open.disk.raise_format(Format::V10).unwrap();
    open.append_all(1..=2);
    (fs, open)
}

fn read(fs: &MemoryFs, path: &str) -> Vec<u8> {
    read_whole(fs, Path::new(path)).unwrap().unwrap()
}

/// Logs these batches one at a time, and then puts the log's file back as it was before.
fn lose_from_log(fs: &MemoryFs, open: Open, lost: impl Iterator<Item = u64>) {
    let before = read(fs, LOG);
    lost.for_each(|seq| open.append_all(seq..=seq));
    drop(open);
    replace_durably(fs, Path::new(LOG), &before).unwrap();
}

#[test]
fn both_syncs_are_under_way_at_once_and_a_batch_waits_for_either() {
    for held in [LOG, WATERMARK] {
        let ((fs, open), lock) = (after_two_batches(0), Arc::new(Mutex::new(())));
        let (both, waited_for) = (Barrier::new(2), lock.clone());
        fs.set_hook(move |call, path| {
            if call == Call::Sync && [LOG, WATERMARK].map(Path::new).contains(&path) {
                both.wait();
                (path == Path::new(held)).then(|| drop(waited_for.lock()));
            }
            Ok(())
        });
        let hang = lock.lock();
        open.submit_batch(3, batch(3));
        assert!(open.events.recv_timeout(Duration::from_millis(100)).is_err());
        drop(hang);
        assert!(matches!(open.event(), DiskEvent::Logged(LogSeq(3))));
    }
}

#[test]
fn a_last_frame_that_the_log_lacks_is_restored_even_if_the_start_loses_power_at_any_step() {
    for last_step in 0..150 {
        let (fs, open) = after_two_batches(last_step as u64);
        lose_from_log(&fs, open, 3..=3);
        let (steps, halted) = (AtomicUsize::new(0), fs.clone());
        fs.set_hook(move |_, _| {
            (steps.fetch_add(1, SeqCst) == last_step).then(|| halted.halt());
            Ok(())
        });
        assert!(try_start(&fs).is_ok() || last_step < 149, "a start has more steps than are tried");
        fs.power_cut();
        let (open, found) = start(&fs);
        assert_eq!((found.log, found.watermark, found.damaged), (batches(1..=3), Some(mark(3)), false));
        open.append_all(4..=4);
        drop(open);
        fs.remove(Path::new(WATERMARK)).unwrap();
        assert_eq!(start(&fs).1.log, batches(1..=4), "step {last_step}");
    }
}

#[test]
fn a_log_that_lacks_more_is_found_to_be_behind() {
    let (fs, open) = after_two_batches(0);
    lose_from_log(&fs, open, 3..=4);
    let (_, found) = start(&fs);
    assert_eq!((found.log, found.watermark), (batches(1..=2), Some(mark(4))));
}

#[test]
fn a_frame_that_a_start_has_given_up_does_not_come_back() {
    let (fs, open) = after_two_batches(0);
    lose_from_log(&fs, open, 3..=3);
    let with_copy = read(&fs, WATERMARK);
    fs.remove(Path::new(WATERMARK)).unwrap();
    assert_eq!(start(&fs).1.log, batches(1..=2));
    replace_durably(&fs, Path::new(WATERMARK), &with_copy).unwrap();
    assert_eq!(start(&fs).1.log, batches(1..=2));
}

#[test]
fn a_wipe_leaves_no_copy_that_can_be_read() {
    let (fs, open) = after_two_batches(0);
    let before = read(&fs, LOG);
    open.append_all(3..=3);
    open.disk.submit(DiskRequest::Wipe(1));
    assert!(matches!(open.event(), DiskEvent::Wiped(1)));
    drop(open);
    replace_durably(&fs, Path::new(LOG), &before).unwrap();
    assert_eq!(start(&fs).1.log, batches(1..=2));
}

#[test]
fn the_watermark_shows_no_record() {
    let (fs, _open) = after_two_batches(0);
    let has_batch = |path| read(&fs, path).windows(32).any(|bytes| *bytes == batch(2)[..32]);
    assert_eq!([LOG, WATERMARK].map(has_batch), [true, false]);
}

#[test]
fn frames_of_any_size_around_that_of_a_slot_are_logged() {
    let (fs, open) = after_two_batches(0);
    let sizes = (60_900..61_500).step_by(13).chain([1 << 20]);
    let mut last = 2;
    for (seq, size) in (3..).zip(sizes) {
        open.submit_batch(seq, noise(seq, size));
        assert!(matches!(open.event(), DiskEvent::Logged(LogSeq(logged)) if logged == seq));
        last = seq;
    }
    drop(open);
    fs.power_cut();
    let (_, found) = start(&fs);
    assert_eq!((found.log.len() as u64, found.watermark), (last, Some(mark(last))));
}
