//! A wipe clears all that is free, and a power cut during one loses nothing.

use std::io::ErrorKind;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use rightlink_disk::fs::{Call, MemoryFs, read_whole};
use rightlink_protocol::storage::*;

use crate::rig::*;

const PAGES: u64 = 24;

fn kept() -> impl Iterator<Item = u64> + Clone {
    (0..PAGES).filter(|id| id % 3 == 1)
}

/// Stores pages that share sectors, frees most of them with their rows, and covers the first batches.
fn fill(open: &Open) {
    open.append_all(1..=20);
    open.store(adding(0..PAGES));
    open.store(StoreWrite { covers: Some(LogSeq(15)), ..removing((0..PAGES).filter(|id| id % 3 != 1)) });
}

/// Counts the freed records, the removed rows and the covered batches of which the files have a piece.
fn traces(fs: &MemoryFs, rig: &Rig) -> [usize; 3] {
    let files = ["pages", "index", "index.mirror", "log"]
        .map(|name| read_whole(fs, &rig.path(name)).unwrap().unwrap())
        .concat();
    let pieces = std::collections::HashSet::<&[u8]>::from_iter(files.windows(16));
    let is_there = |bytes: &[u8]| pieces.contains(&bytes[40..56]);
    let freed = || (0..PAGES).filter(|id| id % 3 != 1);
    [
        freed().map(|id| page(id).iter().filter(|record| record.value.is_some_and(is_there)).count()).sum(),
        freed().filter(|&id| is_there(&row(id).1)).count(),
        (1..=15).filter(|&seq| is_there(&batch(seq))).count(),
    ]
}

fn assert_has_the_rest(rig: &Rig) {
    let (open, recovered) = rig.open();
    assert_eq!((recovered.damaged, &recovered.log), (false, &batches(16..=20)));
    assert_holds(&open, &recovered, kept());
}

#[test]
fn a_wipe_leaves_nothing_that_was_freed_even_where_no_hole_can_be_punched() {
    for can_punch in [true, false] {
        let fs = MemoryFs::new(1 << 30, 1);
        let rig = Rig::on(&fs);
        let (open, _) = rig.open();
        fill(&open);
        assert!(traces(&fs, &rig).iter().all(|&count| count > 10));
        fs.set_hook(move |call, path| match call {
            Call::Allocate if !can_punch && path.ends_with("pages") => Err(ErrorKind::Unsupported.into()),
            _ => Ok(()),
        });
        open.disk.submit(DiskRequest::Wipe(1));
        assert!(matches!(open.event(), DiskEvent::Wiped(1)));
        fs.halt();
        drop(open);
        fs.power_cut();
        assert_eq!(traces(&fs, &rig), [0; 3]);
        assert_has_the_rest(&rig);
    }
}

#[test]
fn a_power_cut_at_any_moment_of_a_wipe_loses_nothing() {
    let mut torn_sectors = 0;
    for calls in 1.. {
        let fs = MemoryFs::new(1 << 30, calls);
        let rig = Rig::on(&fs);
        let (open, _) = rig.open();
        fill(&open);
        let (made, halting) = (AtomicU64::new(0), fs.clone());
        fs.set_hook(move |call, _| {
            let changes =
                matches!(call, Call::Write | Call::Sync | Call::SyncDir | Call::Rename | Call::Remove);
            (changes && made.fetch_add(1, SeqCst) == calls).then(|| halting.halt());
            Ok(())
        });
        open.disk.submit(DiskRequest::Wipe(1));
        let mut events = std::iter::repeat_with(|| open.any_event());
        let end = events.find(|event| matches!(event, Err(_) | Ok(DiskEvent::Wiped(_)))).unwrap();
        fs.halt();
        drop(open);
        torn_sectors += fs.power_cut();
        assert_has_the_rest(&rig);
        if end.is_ok() {
            break;
        }
    }
    assert!(torn_sectors > 10);
}
