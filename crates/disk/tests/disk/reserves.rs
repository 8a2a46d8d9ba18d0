//! The room that a disk holds back, on a file system of which another program takes every block that it can get.

use std::io::ErrorKind;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, mpsc};

use rightlink_disk::fs::{Call, MemoryFs};
use rightlink_protocol::storage::*;

use crate::rig::*;

const DISK_BYTES: u64 = 64 << 20;

fn await_full(open: &Open, full: bool) {
    while open.full.get() != full {
        open.any_event().unwrap();
    }
}

#[test]
fn checkpoints_go_on_and_deleting_frees_the_disk() {
    let fs = MemoryFs::new(DISK_BYTES, 0);
    let (open, _) = Rig::on(&fs).open();
    open.store(adding(0..2500));
    // Together these write far more than the ballast holds, and each frees the pages of the one before.
    let pages = |round: u64| 3000 + 20 * round..3020 + 20 * round;
    for round in 1..=60 {
        fs.leave_free(0);
        open.append(round, batch(round));
        let StoreWrite { free, rows: removed, .. } = removing(pages(round - 1));
        let mut write = StoreWrite { free, ..adding(pages(round)) };
        write.rows.extend(removed);
        open.store(covering(round, write));
        // The store has dealt with what one write freed by the time that it reports the next.
        open.store(StoreWrite::default());
    }
    assert!(open.full.get());
    open.store(removing(0..2500));
    await_full(&open, false);
    drop(open);
    let (open, recovered) = Rig::on(&fs).open();
    assert_holds(&open, &recovered, pages(60));
}

#[test]
fn every_start_can_take_a_checkpoint() {
    let fs = MemoryFs::new(DISK_BYTES, 0);
    Rig::on(&fs).open().0.store(adding(0..10));
    for start in 1..=40 {
        fs.leave_free(0);
        let (open, recovered) = Rig::on(&fs).open();
        assert!(!recovered.damaged);
        open.append(start, batch(start));
        open.store(covering(start, adding(9 + start..10 + start)));
        assert!(!open.is_log_full());
    }
}

#[test]
fn the_machine_hears_that_the_store_is_down_to_its_reserve_though_the_log_has_room() {
    let fs = MemoryFs::new(DISK_BYTES, 0);
    let (open, _) = Rig::on(&fs).open();
    open.append_all(1..=2);
    fs.leave_free(0);
    open.store(covering(2, adding(0..150)));
    open.append_all(3..=4);
    let (_, log_bytes, store_bytes) = open.log_room.get().expect("the room is reported");
    assert!(log_bytes > LOG_RESERVE_BYTES && store_bytes < STORE_RESERVE_BYTES, "{log_bytes} {store_bytes}");
}

/// Bug 62: the machine was let use all but a megabyte, however many rows a delete would have to remove.
#[test]
fn everything_can_be_deleted_after_the_machine_has_used_all_the_room_that_it_may() {
    const PAGES: u64 = 11_000;
    let fs = MemoryFs::new(8 * DISK_BYTES, 0);
    let (open, _) = Rig::on(&fs).open();
    let rows = |value: Option<Vec<u8>>| (0..7000).map(|row| (noise(row, 90).into(), value.clone())).collect();
    open.store(adding(0..PAGES));
    open.store(StoreWrite { rows: rows(Some(Vec::new())), ..StoreWrite::default() });
    let mut seq = 0;
    while open.log_room.get().is_none_or(|(.., store_bytes)| store_bytes > STORE_RESERVE_BYTES) {
        seq += 1;
        fs.leave_free(0);
        open.append(seq, batch(seq));
        open.store(covering(seq, adding(PAGES + 10 * seq..PAGES + 10 * seq + 10)));
    }
    open.store(StoreWrite { rows: rows(None), ..removing(0..PAGES) });
}

#[test]
fn freed_pages_count_as_room_where_holes_cannot_be_punched() {
    let fs = MemoryFs::new(DISK_BYTES, 0);
    let (open, _) = Rig::on(&fs).open();
    let mut pages = 0;
    while !open.full.get() {
        open.store(adding(pages..pages + 50));
        pages += 50;
    }
    fs.set_hook(|call, path| match call {
        Call::Allocate if path.ends_with("pages") => Err(ErrorKind::Unsupported.into()),
        _ => Ok(()),
    });
    open.store(removing(0..pages / 2));
    await_full(&open, false);
    open.store(adding(pages..pages + pages / 4));
    open.store(StoreWrite::default());
    assert!(!open.full.get());
}

/// The other program would get any block that the ballast let go of, however briefly.
#[test]
fn a_start_keeps_the_ballast_that_is_held_for_a_long_log() {
    let fs = MemoryFs::new(4 * DISK_BYTES, 0);
    let (open, _) = Rig::on(&fs).open();
    (1..=8).for_each(|seq| open.append(seq, noise(seq, 1 << 20)));
    open.append_all(9..=10);
    drop(open);
    let was_resized = Arc::new(AtomicBool::new(false));
    let seen = was_resized.clone();
    fs.set_hook(move |call, path| {
        seen.fetch_or(matches!(call, Call::Allocate) && path.ends_with("ballast"), Relaxed);
        Ok(())
    });
    Rig::on(&fs).open().0.append_all(11..=12);
    assert!(!was_resized.load(Relaxed));
}

/// The log's thread enlarges the ballast as the log grows, and must not queue for that behind the store's.
#[test]
fn the_log_grows_while_the_store_hangs_on_the_ballast() {
    let fs = MemoryFs::new(DISK_BYTES, 0);
    let (open, _) = Rig::on(&fs).open();
    let ((hung, has_hung), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    let released = Mutex::new(released);
    fs.set_hook(move |_, path| {
        if path.ends_with("ballast") && std::thread::current().name() == Some("disk-store") {
            let _ = hung.send(());
            let _ = released.lock().unwrap().recv();
        }
        Ok(())
    });
    open.store(adding(0..10));
    has_hung.recv().unwrap();
    (1..=4).for_each(|seq| open.append(seq, noise(seq, 1 << 20)));
    drop(release);
}
