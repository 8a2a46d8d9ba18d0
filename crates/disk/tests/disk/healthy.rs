//! What a disk does when nothing goes wrong.

use rightlink_disk::DiskError;
use rightlink_protocol::storage::*;

use crate::rig::*;

#[test]
fn a_restart_finds_the_checkpoint_and_the_batches_after_it() {
    let rig = Rig::new();
    let (open, fresh) = rig.open();
    assert!(!fresh.damaged && fresh.log.is_empty() && fresh.mark.is_none());
    open.append_all(1..=10);
    open.store(adding(1..=20));
    open.store(covering(6, removing([1, 2, 999].into_iter())));
    drop(open);

    for last in 10..13 {
        let (open, recovered) = rig.open();
        assert!(!recovered.damaged);
        assert_eq!((recovered.covered, &recovered.mark), (LogSeq(6), &Some(mark(last))));
        assert_eq!(recovered.log, batches(7..=last));
        assert_holds(&open, &recovered, 3..=20);
        assert_eq!(open.read(1), None);
        open.append(last + 1, batch(last + 1));
    }
    assert!(rig.bytes_besides_ballast() < 2 << 20);
    assert_eq!(rig.ballast_bytes(), 2 << 20);
}

#[test]
fn a_checkpoint_may_be_ahead_of_the_log() {
    let rig = Rig::new();
    let (open, _) = rig.open();
    open.append_all(1..=3);
    open.store(covering(8, adding(1..=2)));
    open.append_all(4..=5);
    drop(open);

    let (open, recovered) = rig.open();
    assert!(!recovered.damaged && recovered.log.is_empty() && recovered.covered == LogSeq(8));
    open.append_all(9..=10);
    drop(open);
    let (_, recovered) = rig.open();
    assert!(!recovered.damaged);
    assert_eq!(recovered.log, batches(9..=10));
}

#[test]
fn rows_are_changed_in_order_and_may_be_large_or_empty() {
    let rig = Rig::new();
    let (key, large) = (|key: &str| key.as_bytes().to_vec(), noise(1, 500_000).to_vec());
    let rows = vec![
        (key("a"), Some(vec![1])),
        (key("a"), None),
        (key("b"), None),
        (key("b"), Some(large.clone())),
        (key(""), Some(Vec::new())),
    ];
    rig.open().0.store(StoreWrite { rows, ..StoreWrite::default() });
    let (_, recovered) = rig.open();
    assert!(!recovered.damaged && recovered.rows == [(key(""), Vec::new()), (key("b"), large)]);
}

#[test]
fn pages_that_come_alone_can_be_read_at_once_and_are_kept_from_the_next_rows_on() {
    let rig = Rig::new();
    let (open, _) = rig.open();
    open.store(StoreWrite { rows: Vec::new(), ..adding(0..10) });
    assert_eq!(open.read(7), Some(page(7)));
    open.store(StoreWrite { pages: Vec::new(), ..adding(0..10) });
    drop(open);
    let (open, recovered) = rig.open();
    assert_holds(&open, &recovered, 0..10);
}

#[test]
fn space_is_used_again_and_given_back() {
    let rig = Rig::new();
    let (open, _) = rig.open();
    for round in 1..=60 {
        open.append(round, noise(round, 500_000));
        open.store(adding(round * 100..round * 100 + 100));
        open.store(covering(round, removing(round * 100 - 100..round * 100)));
    }
    assert!(rig.bytes_besides_ballast() < 5 << 20, "80 MB were written, and 1 MB is live");
    assert!(rig.ballast_bytes() <= 3 << 20);

    open.store(adding(10_000..20_000));
    assert!(rig.bytes_besides_ballast() > 60 << 20);
    open.store(removing(10_000..19_990));
    drop(open);
    assert!(rig.bytes_besides_ballast() + rig.ballast_bytes() < 12 << 20);
    let (open, recovered) = rig.open();
    assert_holds(&open, &recovered, (6000..6100).chain(19_990..20_000));
}

/// Sealing frees pages here and there, among those of other depots.
#[test]
fn small_holes_are_given_back_once_new_pages_no_longer_need_them() {
    let rig = Rig::in_memory();
    let (open, _) = rig.open();
    open.store(adding(0..12_000));
    let whole = rig.bytes_besides_ballast();
    open.store(removing((0..12_000).filter(|id| id % 8 != 0)));
    open.store(removing(0..1));
    assert!(rig.bytes_besides_ballast() > whole * 3 / 4, "as much may soon be written again");
    (0..10).for_each(|_| open.store(removing(0..1)));
    assert!(rig.bytes_besides_ballast() < whole / 3);

    open.store(adding(12_000..14_000));
    open.store(removing(0..6000));
    (0..10).for_each(|_| open.store(removing(0..1)));
    drop(open);
    let (open, recovered) = rig.open();
    assert_holds(&open, &recovered, (6000..12_000).step_by(8).chain(12_000..14_000));
}

/// The kernel counts the bytes that each thread has had fetched from a device.
#[test]
#[cfg(target_os = "linux")]
fn reading_the_device_bypasses_the_systems_cache() {
    use rightlink_disk::fs::{FileSystem, OsFs};

    let fetched = || -> u64 {
        let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap()
    };
    // The usual temporary directory may have no device beneath it.
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (file, bytes) = (OsFs.open(&dir.path().join("file")).unwrap(), noise(1, 100_000));
    file.write(0, &bytes).and_then(|()| file.sync()).unwrap();
    let (mut found, before) = (vec![0; 99_000], fetched());
    file.read_device(1000, &mut found).unwrap();
    assert!(found == bytes[1000..] && fetched() - before >= 99_000);
    assert_eq!(file.read_device(1001, &mut found).unwrap_err().kind(), std::io::ErrorKind::UnexpectedEof);
}

#[test]
fn a_directory_in_use_is_refused() {
    let rig = Rig::new();
    let _first = rig.open();
    assert!(matches!(rig.try_open(), Err(DiskError::Locked { .. })));
}
