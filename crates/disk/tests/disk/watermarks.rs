//! The watermark outlives a power cut, and is believed only if it has followed every sync.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use rightlink_disk::fs::{Call, FileSystem, MemoryFs, read_whole, replace_durably};
use rightlink_disk::{Disk, DiskError, Options};
use rightlink_protocol::storage::{DiskEvent, DiskRequest, LogBatch, LogSeq, Mark, Pledge, Recovered};
use rightlink_tree::GroupId;

use crate::rig::{Open, batch, mark};

const WATERMARK: &str = "/other/m1.watermark";

/// A machine that by default has no mark, as after a reboot.
struct Computer(MemoryFs);

impl Computer {
    fn new(seed: u64) -> Computer {
        Computer(MemoryFs::new(1 << 30, seed))
    }

    fn try_start(&self, dir: &str, watermark: Option<&str>) -> Result<(Open, Recovered), DiskError> {
        self.try_start_with(dir, watermark, None)
    }

    fn try_start_with(
        &self,
        dir: &str,
        watermark: Option<&str>,
        mark: Option<&str>,
    ) -> Result<(Open, Recovered), DiskError> {
        let (sender, events) = mpsc::channel();
        let (fs, watermark_path) = (Arc::new(self.0.clone()), watermark.map(PathBuf::from));
        let options =
            Options { fs, watermark_path, mark_path: mark.map(PathBuf::from), ..Options::default() };
        let (disk, recovered) = Disk::open(dir, options, move |event| drop(sender.send(event)))?;
        Ok((Open { disk, events, full: false.into(), log_room: None.into() }, recovered))
    }

    fn start(&self) -> (Open, Recovered) {
        self.try_start("/data", Some(WATERMARK)).unwrap()
    }

    /// Copies the files that a start reads into a new directory.
    fn copy_directory(&self, from: &str, to: &str) {
        self.0.create_dir(Path::new(to)).unwrap();
        for name in ["log", "log.head", "pages", "index", "index.mirror", "stamp", "watermark.link"] {
            let bytes = read_whole(&self.0, &Path::new(from).join(name)).unwrap().unwrap();
            replace_durably(&self.0, &Path::new(to).join(name), &bytes).unwrap();
        }
    }

    fn read_watermark(&self) -> Option<Vec<u8>> {
        read_whole(&self.0, Path::new(WATERMARK)).unwrap()
    }

    fn write_watermark(&self, bytes: &[u8]) {
        let file = self.0.open(Path::new(WATERMARK)).unwrap();
        file.write(0, bytes).and_then(|()| file.sync()).unwrap();
    }
}

#[test]
fn after_a_power_cut_at_any_step_it_covers_what_was_reported_and_no_more_than_the_log() {
    for (seed, last_step) in (0..4).flat_map(|seed| (0..120).map(move |step| (seed, step))) {
        let computer = Computer::new(seed);
        computer.start().0.append_all(1..=2);
        let (steps, fs) = (AtomicUsize::new(0), computer.0.clone());
        computer.0.set_hook(move |_, _| {
            if steps.fetch_add(1, SeqCst) == last_step {
                fs.halt();
            }
            Ok(())
        });
        let mut reported = 2;
        if let Ok((open, _)) = computer.try_start("/data", Some(WATERMARK)) {
            for seq in 3..=8 {
                open.submit_batch(seq, batch(seq));
                let mut events = std::iter::repeat_with(|| open.any_event());
                match events.find(|event| matches!(event, Ok(DiskEvent::Logged(_)) | Err(_))) {
                    Some(Ok(_)) => reported = seq,
                    _ => break,
                }
            }
        }
        computer.0.power_cut();
        let (_, recovered) = computer.start();
        let synced = recovered.watermark.expect("a power cut does not cost the proof").synced.0;
        assert!(
            (reported..=recovered.log.len() as u64).contains(&synced),
            "seed {seed}, step {last_step}: {reported} reported, {synced} marked, {} logged",
            recovered.log.len()
        );
    }
}

/// The killed process leaves its last write unsynced, so the slot that the next start takes for the older is the only
/// one that the device holds for certain.
#[test]
fn a_kill_and_then_a_power_cut_during_the_next_start_do_not_cost_the_proof() {
    for seed in 0..300 {
        let computer = Computer::new(seed);
        let die_before_syncing_a_write = || {
            let (fs, has_written) = (computer.0.clone(), AtomicBool::new(false));
            computer.0.set_hook(move |call, path| {
                if path == Path::new(WATERMARK) && has_written.fetch_or(call == Call::Write, SeqCst) {
                    fs.halt();
                }
                Ok(())
            });
        };
        let (open, _) = computer.start();
        open.append_all(1..=2);
        die_before_syncing_a_write();
        open.submit_batch(3, batch(3));
        open.any_event().unwrap_err();
        drop(open);
        computer.0.restart();
        die_before_syncing_a_write();
        assert!(computer.try_start("/data", Some(WATERMARK)).is_err());
        computer.0.power_cut();
        assert!(computer.start().1.watermark.is_some_and(|mark| mark.synced.0 >= 2), "seed {seed}");
    }
}

#[test]
fn a_failed_sync_of_it_is_a_failure_of_the_disk() {
    let computer = Computer::new(0);
    let (open, _) = computer.start();
    let is_failing = Arc::new(AtomicBool::new(true));
    let hook = is_failing.clone();
    computer.0.set_hook(move |_, path| match hook.load(SeqCst) && path == Path::new(WATERMARK) {
        true => Err(io::Error::other("worn out")),
        false => Ok(()),
    });
    open.submit_batch(1, batch(1));
    assert!(open.any_event().is_err_and(|error| error.to_string().contains(WATERMARK)));
    drop(open);

    assert!(computer.try_start("/data", Some(WATERMARK)).is_err());
    computer.try_start("/data", None).unwrap().0.append_all(2..=2);
    is_failing.store(false, SeqCst);
    assert_eq!(computer.start().1.watermark, None);
}

#[test]
fn a_start_without_it_removes_it_and_disowns_any_copy_of_it() {
    let computer = Computer::new(0);
    computer.start().0.append_all(1..=2);
    let copy = computer.read_watermark().unwrap();
    computer.try_start("/data", None).unwrap().0.append_all(3..=3);
    assert_eq!(computer.read_watermark(), None);
    computer.write_watermark(&copy);
    assert_eq!(computer.start().1.watermark, None);
}

/// Its volume has gone back to a snapshot, so it is the same file and no longer follows the disk.
#[test]
fn one_from_before_the_last_start_is_stale() {
    let computer = Computer::new(0);
    computer.start().0.append_all(1..=2);
    let snapshot = computer.read_watermark().unwrap();
    computer.start().0.append_all(3..=3);
    computer.write_watermark(&snapshot);
    assert_eq!(computer.start().1.watermark, None);
}

/// Only a real file system says when a file was created, and only ext4, XFS and tmpfs are believed.
#[test]
fn one_that_was_copied_to_a_new_file_proves_nothing() -> io::Result<()> {
    let dir = tempfile::tempdir()?;
    let kind = rustix::fs::statfs(dir.path())?.f_type as u32;
    if dir.path().metadata()?.created().is_err() || ![0xef53, 0x5846_5342, 0x0102_1994].contains(&kind) {
        return Ok(());
    }
    let [data, path, copy] = ["data", "m1.watermark", "copy"].map(|name| dir.path().join(name));
    let start = || {
        let (sender, events) = mpsc::channel();
        let options = Options { watermark_path: Some(path.clone()), ..Options::default() };
        let (disk, recovered) = Disk::open(&data, options, move |event| drop(sender.send(event))).unwrap();
        (Open { disk, events, full: false.into(), log_room: None.into() }, recovered.watermark)
    };
    let proof = Mark { proven: vec![GroupId(1)], pledge: Pledge::Recovery(Default::default()), ..mark(1) };
    let (open, _) = start();
    open.disk.submit(DiskRequest::Append(LogBatch { seq: LogSeq(1), bytes: batch(1), mark: proof.clone() }));
    drop(open);
    // Times of creation count in whole seconds.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    assert_eq!(start().1, Some(proof));

    std::fs::copy(&path, &copy)?;
    std::fs::rename(&copy, &path)?;
    for _ in 0..2 {
        assert_eq!(start().1, Some(mark(1)));
    }
    Ok(())
}

/// An earlier build of this format takes the watermark for stale unless the link has its very id.
#[test]
fn an_earlier_build_finds_the_watermark_that_the_link_names() -> io::Result<()> {
    let dir = tempfile::tempdir()?;
    let [data, path] = ["data", "m1.watermark"].map(|name| dir.path().join(name));
    let options = Options { watermark_path: Some(path.clone()), ..Options::default() };
    drop(Disk::open(&data, options, |_| {}).unwrap());

    const ENVELOPE_BYTES: usize = 16;
    let (link, slot) = (std::fs::read(data.join("watermark.link"))?, std::fs::read(path)?);
    let (_path, linked, linked_epoch): (Option<Vec<u8>>, Option<u64>, u64) =
        rightlink_protocol::codec::decode(&link[ENVELOPE_BYTES..]).unwrap();
    let (id, epoch, _number, _mark): (u64, u64, u64, Option<Mark>) =
        rightlink_protocol::codec::decode(&slot[ENVELOPE_BYTES..]).unwrap();
    assert_eq!((linked, linked_epoch), (Some(id), epoch));
    Ok(())
}

#[test]
fn one_that_was_unmounted_during_a_start_is_stale() {
    let computer = Computer::new(0);
    computer.start().0.append_all(1..=2);
    let unmounted = computer.read_watermark().unwrap();
    computer.0.remove(Path::new("/other")).unwrap();
    let (open, recovered) = computer.start();
    assert_eq!(recovered.watermark, None);
    open.append_all(3..=3);
    drop(open);
    assert_eq!(computer.start().1.watermark, Some(mark(3)));
    computer.write_watermark(&unmounted);
    assert_eq!(computer.start().1.watermark, None);
}

/// A copy of the directory from before such a start still fits the old watermark. So the start must not go on by its mark,
/// without a word to the other machines, however often it is tried.
#[test]
fn a_start_that_does_not_continue_it_has_no_proof_from_the_mark_either() {
    let proof = Mark { proven: vec![GroupId(1)], ..mark(1) };
    for (watermark, is_unmounted) in [
        (Some(WATERMARK), false),
        (Some(WATERMARK), true),
        (Some("/third/m1.watermark"), false),
        (None, false),
    ] {
        let computer = Computer::new(0);
        let start = |watermark| computer.try_start_with("/data", watermark, Some("/run/mark")).unwrap();
        let first = LogBatch { seq: LogSeq(1), bytes: batch(1), mark: proof.clone() };
        start(Some(WATERMARK)).0.disk.submit(DiskRequest::Append(first));
        if is_unmounted {
            computer.0.remove(Path::new("/other")).unwrap();
        }
        let is_continued = watermark == Some(WATERMARK) && !is_unmounted;
        for _ in 0..2 {
            let expected = if is_continued { proof.clone() } else { mark(1) };
            assert_eq!(start(watermark).1.mark, Some(expected), "{watermark:?}, {is_unmounted}");
        }
    }
}

/// Starts on an empty mount point raise the epoch of a watermark that the disk has left behind on its first computer.
#[test]
fn one_that_the_disk_has_left_is_not_revived_by_the_starts_of_another() {
    let computer = Computer::new(0);
    let proof = Mark { proven: vec![GroupId(1)], ..mark(1) };
    computer.start().0.disk.submit(DiskRequest::Append(LogBatch {
        seq: LogSeq(1),
        bytes: batch(1),
        mark: proof,
    }));
    let left_behind = computer.read_watermark().unwrap();
    computer.0.remove(Path::new("/other")).unwrap();
    computer.start().0.append_all(2..=2);
    computer.write_watermark(&left_behind);
    for _ in 0..3 {
        computer.try_start("/empty", Some(WATERMARK)).unwrap();
    }
    assert_eq!(computer.start().1.watermark, Some(mark(1)));
}

#[test]
fn a_damaged_one_is_none() {
    let computer = Computer::new(0);
    computer.start().0.append_all(1..=2);
    for sector in computer.0.written_sectors(Path::new(WATERMARK)) {
        computer.0.flip_bit(Path::new(WATERMARK), sector + 20, 0);
    }
    assert_eq!(computer.start().1.watermark, None);
}

#[test]
fn one_that_is_ahead_of_the_disk_is_shown_until_a_batch_replaces_it() {
    let computer = Computer::new(0);
    computer.start().0.append_all(1..=2);
    let start_empty = || computer.try_start("/empty", Some(WATERMARK)).unwrap();
    for _ in 0..3 {
        assert_eq!(start_empty().1.watermark, Some(mark(2)));
        computer.0.power_cut();
    }
    start_empty().0.append_all(1..=1);
    assert_eq!(start_empty().1.watermark, Some(mark(1)));
}

#[test]
fn two_processes_cannot_share_one() {
    let computer = Computer::new(0);
    let _first = computer.start();
    assert!(matches!(computer.try_start("/copy", Some(WATERMARK)), Err(DiskError::Locked { .. })));
}

#[test]
fn a_copy_of_the_directory_does_not_remove_the_one_that_the_original_is_using() {
    let computer = Computer::new(0);
    let (open, _) = computer.start();
    computer.copy_directory("/data", "/copy");
    computer.try_start("/copy", None).unwrap();
    open.append_all(1..=2);
    drop(open);
    assert_eq!(computer.start().1.watermark, Some(mark(2)));
}

/// The copy's link names no watermark or another, so it has disowned one that it never knew.
#[test]
fn it_shows_that_a_copy_from_before_it_was_begun_is_behind_and_proves_nothing() {
    for earlier in [None, Some("/other/earlier.watermark")] {
        let computer = Computer::new(0);
        computer.start().0.append_all(1..=1);
        computer.try_start("/data", earlier).unwrap().0.append_all(2..=2);
        computer.copy_directory("/data", "/copy");
        let (open, _) = computer.start();
        let proof = Mark { proven: vec![GroupId(1)], provisional: vec![GroupId(2)], ..mark(3) };
        open.disk.submit(DiskRequest::Append(LogBatch { seq: LogSeq(3), bytes: batch(3), mark: proof }));
        drop(open);
        for _ in 0..2 {
            let (_, recovered) = computer.try_start("/copy", Some(WATERMARK)).unwrap();
            assert_eq!((recovered.log.len(), recovered.watermark), (2, Some(mark(3))), "{earlier:?}");
        }
    }
}

#[test]
fn a_start_that_fails_at_any_call_does_not_hide_that_the_disk_is_behind_it() {
    for failing in 0..120 {
        let computer = Computer::new(0);
        computer.start().0.append_all(1..=2);
        let calls = AtomicUsize::new(0);
        computer.0.set_hook(move |_, _| match calls.fetch_add(1, SeqCst) >= failing {
            true => Err(io::Error::other("injected")),
            false => Ok(()),
        });
        drop(computer.try_start("/empty", Some(WATERMARK)));
        computer.0.restart();
        let (_, recovered) = computer.try_start("/empty", Some(WATERMARK)).unwrap();
        assert_eq!(recovered.watermark, Some(mark(2)), "call {failing}");
    }
}

/// A drive fails the reads of a sector that a power cut has torn, until that is written again.
#[test]
fn an_unreadable_sector_of_the_log_is_rewritten_only_if_the_watermark_shows_it_to_be_unused() {
    let log = Path::new("/data/log");
    let filled = || {
        let computer = Computer::new(0);
        let (open, _) = computer.start();
        open.append_all(1..=2);
        let mark = Mark { proven: vec![GroupId(1)], ..mark(3) };
        open.disk.submit(DiskRequest::Append(LogBatch { seq: LogSeq(3), bytes: batch(3), mark }));
        assert!(matches!(open.event(), DiskEvent::Logged(LogSeq(3))));
        computer
    };
    let last_used = *filled().0.written_sectors(log).last().unwrap();

    let computer = filled();
    computer.0.make_unreadable(log, last_used + 4096);
    for watermark in [Some(WATERMARK), None] {
        let (_, recovered) = computer.try_start("/data", watermark).unwrap();
        assert!(!recovered.damaged && recovered.log == (1..=3).map(batch).collect::<Vec<_>>());
    }

    for used in [0, last_used] {
        let computer = filled();
        computer.0.make_unreadable(log, used);
        (0..3).for_each(|_| assert!(computer.try_start("/data", Some(WATERMARK)).is_err()));
    }
}

/// Returns a disk that has logged a first batch, and a lock that keeps its watermark's syncs waiting while it is held.
fn with_syncs_under_lock(computer: &Computer) -> (Open, Arc<Mutex<()>>) {
    let ((open, _), lock) = (computer.start(), Arc::new(Mutex::new(())));
    open.append_all(1..=1);
    let waited_for = lock.clone();
    computer.0.set_hook(move |call, path| {
        if call == Call::Sync && path == Path::new(WATERMARK) {
            drop(waited_for.lock());
        }
        Ok(())
    });
    (open, lock)
}

#[test]
fn no_batch_is_reported_before_its_watermark_is_synced() {
    let computer = Computer::new(0);
    let (open, lock) = with_syncs_under_lock(&computer);
    let hang = lock.lock();
    open.disk.submit(DiskRequest::Append(LogBatch { seq: LogSeq(2), bytes: batch(2), mark: mark(2) }));
    assert!(open.events.recv_timeout(Duration::from_millis(200)).is_err());
    drop(hang);
    assert!(matches!(open.event(), DiskEvent::Logged(LogSeq(2))));
}

#[test]
fn a_power_cut_takes_no_reported_batch_from_it() {
    for seed in 0..40 {
        let computer = Computer::new(seed);
        let (open, _) = computer.start();
        open.append_all(1..=5);
        computer.0.halt();
        drop(open);
        computer.0.power_cut();
        assert_eq!(computer.start().1.watermark, Some(mark(5)), "seed {seed}");
    }
}

#[test]
fn it_is_written_again_if_it_is_removed_under_a_busy_or_an_idle_disk() {
    for last in [1, 3] {
        let computer = Computer::new(0);
        let (open, _) = computer.start();
        open.append_all(1..=1);
        computer.0.remove(Path::new(WATERMARK)).unwrap();
        computer.0.sync_dir(Path::new("/other")).unwrap();
        (2..=last).for_each(|seq| open.append_all(seq..=seq));
        drop(open);
        computer.0.power_cut();
        assert_eq!(computer.start().1.watermark, Some(mark(last)));
    }
}
