//! Syncs that fail or hang, and reads that hang.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, RwLock};

use rightlink_disk::fs::{Call, MemoryFs};
use rightlink_protocol::storage::*;

use crate::rig::*;

#[test]
fn nothing_is_reported_after_a_failed_sync() {
    for name in ["log", "pages", "index", "stamp", "stamp.mirror"] {
        let (mut rig, armed) = (Rig::new(), Arc::new(AtomicBool::new(false)));
        let trigger = armed.clone();
        // It fails once, so a disk that tried again would seem to succeed.
        rig.before_sync = Some(Arc::new(move |path| {
            let fails = path.ends_with(name) && trigger.swap(false, Ordering::SeqCst);
            if fails { Err(io::Error::other("injected")) } else { Ok(()) }
        }));
        let (open, _) = rig.open();
        open.append_all(1..=1);
        open.store(adding(1..=1));
        armed.store(true, Ordering::SeqCst);
        match name {
            "log" => open.submit_batch(2, batch(2)),
            _ => open.disk.submit(DiskRequest::Store(adding(2..=2))),
        }
        let error = open.any_event().expect_err(name).to_string();
        assert!(error.contains("could not sync") && error.contains(name), "{error}");

        open.submit_batch(if name == "log" { 3 } else { 2 }, batch(3));
        open.disk.submit(DiskRequest::Store(adding(3..=3)));
        open.disk.submit(DiskRequest::Read(PageId(1)));
        drop(open.disk);
        assert!(open.events.try_recv().is_err());
        assert!(!rig.open().1.damaged);
    }
}

#[test]
fn a_failed_sync_at_the_start_is_an_error_and_not_damage() {
    for name in ["log", "log.head", "log.head.mirror", "pages", "index", "stamp", "stamp.mirror"] {
        let mut rig = Rig::new();
        rig.open().0.store(adding(1..=3));
        rig.before_sync =
            Some(Arc::new(
                move |path| {
                    if path.ends_with(name) { Err(io::Error::other("injected")) } else { Ok(()) }
                },
            ));
        assert!(rig.try_open().is_err(), "{name} is synced before it is believed");
        rig.before_sync = None;
        let (open, recovered) = rig.open();
        assert!(!recovered.damaged);
        assert_holds(&open, &recovered, 1..=3);
    }
}

#[test]
fn a_hung_checkpoint_holds_up_neither_the_log_nor_reads() {
    let (mut rig, gate) = (Rig::new(), Arc::new(RwLock::new(())));
    let passage = gate.clone();
    rig.before_sync = Some(Arc::new(move |path| {
        drop(path.ends_with("index").then(|| passage.read()));
        Ok(())
    }));
    let (open, _) = rig.open();
    open.store(adding(1..=5));
    let shut = gate.write();
    open.disk.submit(DiskRequest::Store(adding(6..=9)));
    open.append_all(1..=20);
    assert_eq!(open.read(3), Some(page(3)));
    drop(shut);
    assert!(matches!(open.event(), DiskEvent::Stored));
}

#[test]
fn reads_that_hang_hold_up_no_others_although_they_outnumber_the_threads() {
    const HUNG: usize = 40;
    let (fs, gate) = (MemoryFs::new(1 << 30, 1), Arc::new(RwLock::new(())));
    let (open, _) = Rig::on(&fs).open();
    open.store(adding(0..50));
    let (passage, reads) = (gate.clone(), AtomicUsize::new(0));
    fs.set_hook(move |call, path| {
        let hangs =
            call == Call::Read && path.ends_with("pages") && reads.fetch_add(1, Ordering::SeqCst) < HUNG;
        drop(hangs.then(|| passage.read()));
        Ok(())
    });
    let await_reads = |count| {
        (0..count).for_each(|_| assert!(matches!(open.event(), DiskEvent::Read(_, Some(_)))));
    };
    let shut = gate.write();
    (0..50).for_each(|id| open.disk.submit(DiskRequest::Verify(PageId(id))));
    await_reads(50 - HUNG);
    drop(shut);
    await_reads(HUNG);
}
