//! Sealing a directory with a newer format.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rightlink_disk::fs::{FileSystem, MemoryFs};
use rightlink_disk::{Disk, Options, check_format};
use rightlink_protocol::Format;
use rightlink_protocol::storage::{DiskRequest, LogBatch, LogSeq, Recovered};

use crate::rig::{batch, mark};

const DIR: &str = "/data";

fn open(fs: &MemoryFs) -> (Disk, Recovered) {
    Disk::open(DIR, Options { fs: Arc::new(fs.clone()), ..Options::default() }, drop).unwrap()
}

fn with_one_batch(seed: u64) -> MemoryFs {
    let fs = MemoryFs::new(64 << 20, seed);
    open(&fs).0.submit(DiskRequest::Append(LogBatch { seq: LogSeq(1), bytes: batch(1), mark: mark(1) }));
    fs
}

#[test]
fn a_power_cut_at_any_point_of_sealing_loses_nothing_and_undoes_no_finished_seal() {
    for calls in 0.. {
        let fs = with_one_batch(calls as u64);
        let (disk, _) = open(&fs);
        assert_eq!(check_format(&fs, Path::new(DIR)).unwrap(), Some(Format::V7));
        let made = AtomicUsize::new(0);
        fs.set_hook(move |_, _| match made.fetch_add(1, Ordering::Relaxed) < calls {
            true => Ok(()),
            false => Err(io::Error::other("the power is off")),
        });
        let is_sealed = disk.raise_format(Format::V8).is_ok();
        drop(disk);
        fs.power_cut();

        let (disk, recovered) = open(&fs);
        assert!(!recovered.damaged && recovered.log == [batch(1)], "after {calls} calls");
        assert_eq!(check_format(&fs, Path::new(DIR)).unwrap(), Some(disk.format()));
        if is_sealed {
            assert!(calls > 8 && disk.format() == Format::V8);
            break;
        }
    }
}

#[test]
fn a_directory_keeps_its_format_when_both_stamps_are_lost() {
    let fs = with_one_batch(0);
    open(&fs).0.raise_format(Format::V8).unwrap();
    for name in ["stamp", "stamp.mirror"] {
        fs.remove(&Path::new(DIR).join(name)).unwrap();
    }
    let (disk, _) = open(&fs);
    disk.raise_format(Format::V7).unwrap();
    assert_eq!(disk.format(), Format::V8);
}
