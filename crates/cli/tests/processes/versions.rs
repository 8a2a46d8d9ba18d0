//! The program among machines and files of other releases.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;

use rightlink_wire::{FORMAT, Format, Hello, Versions};

use crate::support::*;

#[test]
fn an_operators_request_is_not_sent_to_a_machine_that_would_misread_it() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, (sender, received)) = (listener.local_addr().unwrap(), mpsc::channel());
    let later = FORMAT.reads.newest + 1;
    std::thread::spawn(move || {
        let format = Some(Format { writes: later, reads: Versions { oldest: later, newest: later } });
        let (mut stream, mut bytes) = (listener.accept().unwrap().0, Vec::new());
        Hello { format, ..Hello::new(Some(1)) }.encode_frame(&mut bytes);
        stream.write_all(&std::mem::take(&mut bytes)).and_then(|()| stream.read_to_end(&mut bytes)).unwrap();
        sender.send(bytes)
    });
    rightlink(&format!("set retention 1s --depots 1 --yes --cluster {address} --timeout 60s"))
        .fails(3, &format!("writes format {later}"));
    let mut only_the_greeting = Vec::new();
    Hello { has_checksums: true, ..Hello::new(None) }.encode_frame(&mut only_the_greeting);
    assert_eq!(received.recv().unwrap(), only_the_greeting);
}

/// The files were written when format 1 was new, and are never to be made again.
#[test]
fn a_backup_of_the_first_format_is_still_restored() {
    let cluster = Cluster::up(1, "");
    cluster.run("restore tests/backup-format-1").succeeds();
    let scanned = cluster.run("scan").succeeds();
    assert_eq!(scanned, "17/2027-01-01T08:00:00Z/1Z9\tbelt 4\n18/2027-01-01T08:00:05Z/1ZA\tbelt 2\n");
}

/// So were these, which are a full copy of the same two records, and a link that deletes one and adds another.
#[test]
fn an_encrypted_backup_with_a_link_is_still_restored() {
    let cluster = Cluster::up(1, "");
    cluster
        .run("restore tests/backup-formats-2-and-3/files --key-file tests/backup-formats-2-and-3/key")
        .succeeds();
    let scanned = cluster.run("scan").succeeds();
    assert_eq!(scanned, "18/2027-01-01T08:00:05Z/1ZA\tbelt 2\n19/2027-01-01T08:00:09Z/1ZB\tbelt 1\n");
}

#[test]
fn a_directory_that_a_later_release_has_written_to_is_not_taken_for_a_failed_disk() {
    let cluster = Cluster::up(1, "");
    cluster.local.kill(&[0]).unwrap();
    let dir = cluster.local.data_dir(0);
    let data = fs::read_dir(&dir)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .find(|path| path.join("stamp").exists());
    // An envelope of the disk's, with nothing in it.
    let (stamp, later) = (data.unwrap().join("stamp"), FORMAT.reads.newest + 1);
    let mut forged = [later.to_le_bytes(), [0; 4]].concat();
    forged.splice(..0, xxhash_rust::xxh3::xxh3_64(&forged).to_le_bytes());
    forged.resize(8192, 0);
    fs::write(&stamp, &forged).unwrap();

    let ran = rightlink(&format!("node --dir {} --listen {}", dir.display(), cluster.local.address(0)));
    assert!(!ran.fails(2, &format!("has format {later}")).stderr.contains("replace the disk"));
    assert_eq!(fs::read(stamp).unwrap(), forged);
}

/// A start rewrites an identity file that is not as it would write it, as one of an earlier format is not.
#[test]
fn a_start_that_refuses_the_format_of_its_data_writes_no_identity_there() {
    let cluster = Cluster::up(1, "");
    cluster.local.kill(&[0]).unwrap();
    let dir = cluster.local.data_dir(0);
    let data = fs::read_dir(&dir)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .find(|path| path.join("stamp").exists())
        .unwrap();
    let mut stamp = [(FORMAT.reads.newest + 1).to_le_bytes(), [0; 4]].concat();
    stamp.splice(..0, xxhash_rust::xxh3::xxh3_64(&stamp).to_le_bytes());
    stamp.resize(8192, 0);
    fs::write(data.join("stamp"), stamp).unwrap();
    fs::write(data.join("identity.mirror"), "a later release's").unwrap();

    rightlink(&format!("node --dir {} --listen {}", dir.display(), cluster.local.address(0)))
        .fails(2, "Nothing was changed");
    assert_eq!(fs::read(data.join("identity.mirror")).unwrap(), b"a later release's");
}

/// The builds that wrote format 5 did not all encode it alike, so some took the directories of others for damaged.
#[test]
fn a_directory_of_format_5_is_refused_untouched_with_the_way_to_bring_its_data_over() {
    let cluster = Cluster::up(1, "");
    cluster.local.kill(&[0]).unwrap();
    let dir = cluster.local.data_dir(0);
    let data = fs::read_dir(&dir)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .find(|path| path.join("stamp").exists());
    let (identity, stamp) = (dir.join("identity"), data.unwrap().join("stamp"));
    let mut old_stamp = [5u32.to_le_bytes(), [0; 4]].concat();
    old_stamp.splice(..0, xxhash_rust::xxh3::xxh3_64(&old_stamp).to_le_bytes());
    old_stamp.resize(8192, 0);
    fs::write(&stamp, &old_stamp).unwrap();
    // The magic word, the format and their CRC-32.
    let old_identity = b"rightlnk\0\0\0\x05\x84\xc7\x28\x0e".to_vec();
    fs::write(&identity, &old_identity).unwrap();

    for expected_identity in [Some(old_identity), None] {
        let ran = rightlink(&format!("node --dir {} --listen {}", dir.display(), cluster.local.address(0)));
        let said = &ran.fails(2, "has format 5").stderr;
        assert!(said.contains("rightlink backup") && said.contains("rightlink restore"), "{said}");
        assert_eq!((fs::read(&identity).ok(), &fs::read(&stamp).unwrap()), (expected_identity, &old_stamp));
        let _ = fs::remove_file(&identity);
    }
}

/// Every file under `dir`, with its contents.
/// Relabels the identity's files or the stamp's, whose layouts were the same in format 6.
fn label_as_format_6(dir: &Path, name: &str) {
    let files = release::files_under(dir).into_iter().filter(|(path, _)| path.file_stem().unwrap() == name);
    for (path, mut bytes) in files {
        if name == "identity" {
            bytes[8..12].copy_from_slice(&6u32.to_be_bytes());
            let (contents, sum) = bytes.split_last_chunk_mut().unwrap();
            *sum = crc32fast::hash(contents).to_be_bytes();
        } else {
            for copy in bytes.chunks_mut(4096) {
                copy[8..12].copy_from_slice(&6u32.to_le_bytes());
                let sum = xxhash_rust::xxh3::xxh3_64(&copy[8..16 + usize::from(copy[12])]);
                copy[..8].copy_from_slice(&sum.to_le_bytes());
            }
        }
        fs::write(path, bytes).unwrap();
    }
}

/// Its files can be decoded, but the entries in its log would not have the effect that they had (bug 102).
#[test]
fn a_directory_of_format_6_is_refused_untouched_with_the_way_to_bring_its_data_over() {
    let cluster = Cluster::up(1, "");
    cluster.local.kill(&[0]).unwrap();
    let dir = cluster.local.data_dir(0);
    let assert_refused_without = |lost: &[&str]| {
        let all = release::files_under(&dir);
        let lost: Vec<_> =
            all.iter().filter(|(path, _)| lost.iter().any(|name| path.ends_with(name))).collect();
        lost.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
        let before = release::files_under(&dir);
        // A node that accepted the directory would run for ever.
        let words = format!("node --dir {} --listen {}", dir.display(), cluster.local.address(0));
        let ran = run(Command::new("timeout").args(["60", BINARY]).args(words.split_whitespace()), "");
        let said = &ran.fails(2, "has format 6").stderr;
        assert!(said.contains("rightlink backup") && said.contains("rightlink restore"), "{said}");
        assert!(release::files_under(&dir) == before, "the directory was changed");
        lost.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    };
    // An earlier build of format 7 left this if its start failed before it opened the disk.
    label_as_format_6(&dir, "stamp");
    assert_refused_without(&[]);
    assert_refused_without(&["stamp"]);

    label_as_format_6(&dir, "identity");
    assert_refused_without(&[]);
    assert_refused_without(&["identity", "identity.mirror"]);
    assert_refused_without(&["stamp", "stamp.mirror"]);
    assert_refused_without(&["identity", "stamp"]);
    assert_refused_without(&["identity", "identity.mirror", "stamp"]);
}

/// An earlier build of format 7 left the identity as it was if the disk was full.
#[test]
fn a_directory_that_was_upgraded_from_format_6_is_opened() {
    let cluster = Cluster::up(1, "");
    cluster.run("put key value").succeeds();
    cluster.local.kill(&[0]).unwrap();
    label_as_format_6(&cluster.local.data_dir(0), "identity");
    cluster.local.start(&[0]).unwrap();
    assert_eq!(cluster.run("get key --timeout 60s").succeeds().trim(), "value");
}

#[test]
fn an_upgraded_directory_is_known_by_the_mirror_of_a_damaged_stamp() {
    let cluster = Cluster::up(1, "");
    cluster.run("put key value").succeeds();
    cluster.local.kill(&[0]).unwrap();
    let dir = cluster.local.data_dir(0);
    label_as_format_6(&dir, "identity");
    let (stamp, bytes) =
        release::files_under(&dir).into_iter().find(|(path, _)| path.ends_with("stamp")).unwrap();
    fs::write(stamp, vec![0; bytes.len()]).unwrap();
    cluster.local.start(&[0]).unwrap();
    assert_eq!(cluster.run("get key --timeout 60s").succeeds().trim(), "value");
}
