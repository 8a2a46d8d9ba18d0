//! A disk that fills up: a small tmpfs. Only root may mount one, so these run with `--ignored`.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;

use rightlink_protocol::storage::*;

use crate::rig::*;

struct SmallDisk(PathBuf);

impl SmallDisk {
    /// Mounts 32 MiB at the rig's directory.
    fn under(rig: &Rig) -> SmallDisk {
        fs::create_dir(&rig.dir).unwrap();
        let mount =
            Command::new("mount").args(["-t", "tmpfs", "-o", "size=32m", "tmpfs"]).arg(&rig.dir).status();
        assert!(mount.unwrap().success(), "could not mount a tmpfs");
        SmallDisk(rig.dir.clone())
    }

    /// Another program takes every last block.
    fn fill(&self) {
        let mut filler = File::options().append(true).create(true).open(self.0.join("filler")).unwrap();
        while filler.write_all(&[1; 4096]).is_ok() {}
    }

    fn make_room(&self) {
        fs::remove_file(self.0.join("filler")).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

fn await_full(open: &Open, full: bool) {
    while open.full.get() != full {
        assert!(matches!(
            open.any_event(),
            Ok(DiskEvent::Full(_) | DiskEvent::LogRoom { .. } | DiskEvent::LogUnlimited)
        ));
    }
}

#[test]
#[ignore = "mounts a tmpfs"]
fn a_disk_warns_while_it_can_still_write_and_deleting_cures_it() {
    let rig = Rig::new();
    let _small = SmallDisk::under(&rig);
    let (open, _) = rig.open();
    let mut pages = 0;
    while !open.full.get() {
        open.store(adding(pages..pages + 50));
        pages += 50;
    }
    assert!(pages > 2000 && rig.path("ballast").exists(), "no write has run out of room");
    open.append_all(1..=100);
    open.store(covering(100, removing((0..pages).filter(|id| id % 3 != 0))));
    await_full(&open, false);
    drop(open);
    let (open, recovered) = rig.open();
    assert_holds(&open, &recovered, (0..pages).step_by(3));
}

#[test]
#[ignore = "mounts a tmpfs"]
fn writes_wait_for_room_while_reads_go_on() {
    let rig = Rig::new();
    let small = SmallDisk::under(&rig);
    let (open, _) = rig.open();
    open.append_all(1..=1);
    open.store(adding(0..10));
    small.fill();
    open.append_all(2..=50);

    let large = noise(51, 4 << 20);
    open.submit_batch(51, large.clone());
    open.disk.submit(DiskRequest::Store(adding(10..500)));
    await_full(&open, true);
    (0..10).for_each(|id| assert_eq!(open.read(id), Some(page(id))));

    small.make_room();
    let events = [open.event(), open.event()];
    assert!(events.iter().any(|event| matches!(event, DiskEvent::Stored)));
    assert!(events.iter().any(|event| matches!(event, DiskEvent::Logged(LogSeq(51)))));
    await_full(&open, false);
    drop(open);
    let (open, recovered) = rig.open();
    assert!(!recovered.damaged && recovered.log.len() == 51 && recovered.log[50] == large);
    assert_holds(&open, &recovered, 0..500);
}

#[test]
#[ignore = "mounts a tmpfs"]
fn a_log_calls_itself_full_while_it_has_room_to_start_again_though_every_block_is_taken() {
    let rig = Rig::new();
    let small = SmallDisk::under(&rig);
    let (mut open, _) = rig.open();
    open.append_all(1..=2);
    let _ = fs::remove_file(rig.path("ballast"));
    let mut last = 2;
    while !open.is_log_full() {
        small.fill();
        last += 1;
        open.append(last, noise(last, 3000));
    }
    assert!(last > 100, "there was room for deletes");
    for _ in 0..3 {
        drop(open);
        small.fill();
        let recovered;
        (open, recovered) = rig.open();
        assert!(!recovered.damaged && recovered.log.len() as u64 == last);
        for _ in 0..50 {
            last += 1;
            open.append(last, noise(last, 100));
        }
        assert!(open.is_log_full());
    }
    small.make_room();
    while open.is_log_full() {
        open.any_event().unwrap();
    }
}

#[test]
#[ignore = "mounts a tmpfs"]
fn a_disk_starts_when_full_again_and_again() {
    let rig = Rig::new();
    let small = SmallDisk::under(&rig);
    rig.open().0.append_all(1..=1);
    rig.open().0.store(adding(0..1000));
    for seq in 2..8 {
        small.fill();
        let (open, recovered) = rig.open();
        assert!(!recovered.damaged && recovered.log == batches(1..seq));
        await_full(&open, true);
        assert_holds(&open, &recovered, 0..1000);
        open.append(seq, batch(seq));
        // This cannot finish, and must not keep the disk from closing.
        open.disk.submit(DiskRequest::Store(adding(1000..2000)));
    }
}

#[test]
#[ignore = "mounts a tmpfs"]
fn a_full_disk_goes_on_committing_though_it_has_no_room_to_merge_all_of_its_index() {
    let rig = Rig::new();
    let _small = SmallDisk::under(&rig);
    let (open, _) = rig.open();
    let setting = |name: u64, row: &[u8]| StoreWrite {
        rows: vec![(name.to_be_bytes().to_vec(), Some(row.to_vec()))],
        ..StoreWrite::default()
    };
    let mut large = 0;
    while !open.full.get() {
        large += 1;
        open.store(setting(large, &noise(large, 200_000)));
    }
    // Five times the disk.
    (0..8000).for_each(|round| open.store(setting(0, &noise(round, 10_000))));
    drop(open);
    let (_, recovered) = rig.open();
    assert!(!recovered.damaged && recovered.rows[0].1 == noise(7999, 10_000));
    assert!((1..=large).all(|name| recovered.rows[name as usize].1 == noise(name, 200_000)));
}

#[test]
#[ignore = "mounts a tmpfs"]
fn a_damaged_store_on_a_full_disk_is_replaced() {
    let rig = Rig::new();
    let small = SmallDisk::under(&rig);
    rig.open().0.store(adding(0..1000));
    INDEX.iter().for_each(|name| rig.flip(name, 0, 0));
    small.fill();
    let (open, recovered) = rig.open();
    assert!(recovered.damaged);
    open.store(adding(0..10));
}

#[test]
#[ignore = "mounts a tmpfs"]
fn a_mark_that_cannot_be_written_is_removed() {
    let (mut rig, other) = (Rig::new(), Rig::new());
    let small = SmallDisk::under(&other);
    small.fill();
    rig.mark = other.path("mark");
    rig.open().0.append_all(1..=3);
    assert!(!rig.mark.exists());
    assert_eq!(rig.open().1.log, batches(1..=3));
}
