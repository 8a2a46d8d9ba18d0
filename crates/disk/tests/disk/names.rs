//! Files that lose their names, or whose names come to mean other files, while the disk is open.

use std::fs;
use std::sync::mpsc;

use rightlink_disk::{Disk, Options};
use rightlink_protocol::storage::{DiskEvent, DiskRequest, StoreWrite};

use crate::rig::*;

const FILES: [&str; 6] = ["log", "log.head", "pages", "index", "index.mirror", "stamp"];

/// Returns an open disk that holds pages 0 to 19 and batches 3 to 5.
fn filled(rig: &Rig) -> Open {
    let (open, _) = rig.open();
    open.append_all(1..=5);
    open.store(covering(2, adding(0..20)));
    open
}

/// The disk may also have noticed after its last report, so what is awaited need not be the cause of the failure.
#[track_caller]
fn assert_fails_without_confirming(open: &Open) {
    while let Ok(event) = open.any_event() {
        assert!(!matches!(event, DiskEvent::Logged(_) | DiskEvent::Stored), "{event:?}");
    }
}

#[test]
fn a_batch_is_not_confirmed_in_a_log_that_no_restart_would_find() {
    let mishaps: [fn(&Rig); 4] = [
        |rig| fs::remove_file(rig.path("log")).unwrap(),
        |rig| rig.truncate("log", 0),
        |rig| fs::rename(&rig.dir, rig.dir.with_file_name("moved")).unwrap(),
        |rig| {
            fs::copy(rig.path("log"), rig.path("copy")).unwrap();
            fs::rename(rig.path("copy"), rig.path("log")).unwrap();
        },
    ];
    for mishap in mishaps {
        let rig = Rig::in_memory();
        let open = filled(&rig);
        mishap(&rig);
        open.submit_batch(6, batch(6));
        assert_fails_without_confirming(&open);
    }
}

#[test]
fn removed_files_fail_the_next_checkpoint_and_are_written_back() {
    for names in FILES.chunks(1).chain([&FILES[..]]) {
        let rig = Rig::in_memory();
        drop(filled(&rig));
        let (open, _) = rig.open();
        names.iter().for_each(|name| fs::remove_file(rig.path(name)).unwrap());
        open.disk.submit(DiskRequest::Store(covering(2, adding(20..25))));
        assert_fails_without_confirming(&open);
        drop(open);
        let (open, recovered) = rig.open();
        assert!(!recovered.damaged && recovered.log == batches(3..=5), "{names:?}");
        assert_holds(&open, &recovered, 0..25);
    }
}

/// A cleaning job takes the identity too, and perhaps the directories. It may not have finished when it is noticed.
#[test]
fn all_that_a_restart_needs_is_written_back_whatever_was_removed() {
    let mishaps: [fn(&Rig); 3] = [
        |rig| FILES.iter().chain(&["../identity"]).for_each(|name| fs::remove_file(rig.path(name)).unwrap()),
        |rig| fs::remove_dir_all(rig.dir.parent().unwrap()).unwrap(),
        // Writing the log back clears the name of its draft, and with that takes away the pages.
        |rig| {
            fs::create_dir(rig.path("log.new")).unwrap();
            fs::rename(rig.path("pages"), rig.path("log.new/pages")).unwrap();
            std::os::unix::fs::symlink("log.new/pages", rig.path("pages")).unwrap();
            fs::remove_file(rig.path("log")).unwrap();
        },
    ];
    for mishap in mishaps {
        let root = Rig::in_memory();
        let (rig, identity) = (Rig::borrowed(root.path("node/data")), root.path("node/identity"));
        drop(filled(&rig));
        fs::write(&identity, "mine").unwrap();
        let options =
            Options { constant_files: vec![(identity.clone(), b"mine".into())], ..Options::default() };
        let (disk, _) = Disk::open(&rig.dir, options, drop).unwrap();
        mishap(&rig);
        disk.submit(DiskRequest::Store(covering(2, StoreWrite::default())));
        drop(disk);
        assert_eq!(fs::read_to_string(&identity).unwrap(), "mine");
        let (open, recovered) = rig.open();
        assert!(!recovered.damaged && recovered.log == batches(3..=5));
        assert_holds(&open, &recovered, 0..20);
    }
}

#[test]
fn removed_files_are_not_written_back_onto_the_disk_of_another_machine() {
    let root = Rig::in_memory();
    let (rig, identity) = (Rig::borrowed(root.path("node/data")), root.path("node/identity"));
    drop(filled(&rig));
    fs::write(&identity, "mine").unwrap();
    fs::create_dir(root.path("volume")).unwrap();
    fs::write(root.path("volume/identity"), "theirs").unwrap();
    let options = Options { constant_files: vec![(identity.clone(), b"mine".into())], ..Options::default() };
    let (disk, _) = Disk::open(&rig.dir, options, drop).unwrap();
    fs::remove_dir_all(root.path("node")).unwrap();
    fs::rename(root.path("volume"), root.path("node")).unwrap();
    disk.submit(DiskRequest::Store(covering(2, StoreWrite::default())));
    drop(disk);
    assert_eq!(fs::read_to_string(&identity).unwrap(), "theirs");
    assert!(!rig.dir.exists());
}

/// Putting another directory in the place of the node's does to the names what a mount does.
#[test]
fn the_scrub_leaves_the_identity_of_another_disk_alone() {
    let root = tempfile::tempdir().unwrap();
    let [node, volume, hidden] = ["node", "volume", "hidden"].map(|name| root.path().join(name));
    for (dir, identity) in [(&node, "stand-in"), (&volume, "real")] {
        fs::create_dir(dir).and_then(|()| fs::write(dir.join("identity"), identity)).unwrap();
    }
    let options =
        Options { constant_files: vec![(node.join("identity"), b"stand-in".into())], ..Options::default() };
    let (sender, events) = mpsc::channel();
    let (disk, _) = Disk::open(node.join("data"), options, move |event| drop(sender.send(event))).unwrap();
    fs::rename(&node, hidden).and_then(|()| fs::rename(volume, &node)).unwrap();
    disk.submit(DiskRequest::Store(adding(0..1)));
    drop(disk);
    assert_eq!(fs::read_to_string(node.join("identity")).unwrap(), "real");
    assert!(events.try_iter().any(|event| event.is_err()));
}
