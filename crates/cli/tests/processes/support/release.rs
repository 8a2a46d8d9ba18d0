//! The files that the releases wrote. `tests/release-COMMIT/make` says what they hold.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rightlink_protocol::codec;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::{Cluster, run};

pub const FORMAT_7: &str = "tests/release-53923e61/cluster.tar.gz";
pub const FORMAT_8: &str = "tests/release-ddb46317/cluster.tar.xz";
pub const FORMAT_9: &str = "tests/release-49cb1986/cluster.tar.xz";
pub const FORMAT_10: &str = "tests/release-d796e2ab/cluster.tar.xz";
/// Every release's archive. Those of formats 4 and 5 hold only a backup and its records.
pub const ALL: [&str; 6] = [
    "tests/release-77fe66ff/backup.tar.xz",
    "tests/release-61b4a9fe/backup.tar.xz",
    FORMAT_7,
    FORMAT_8,
    FORMAT_9,
    FORMAT_10,
];

const HEADER_BYTES: usize = 16;
const WATERMARK_SLOT_BYTES: usize = 64 << 10;
/// The size of `Some(seconds since 1970)`.
const TIME_OF_CREATION_BYTES: usize = 6;

/// Returns a new directory with a copy of the files.
pub fn unpack(archive: &str) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    let mut tar = Command::new("tar");
    run(tar.args(["-xf", archive, "-C"]).arg(dir.path()), "").succeeds();
    dir
}

/// Fails unless the output of `scan --json` has exactly the records that the release printed.
pub fn assert_same_records(scanned: &str, dir: &Path) {
    let (found, expected) = (parse(scanned), parse(&fs::read_to_string(dir.join("records.json")).unwrap()));
    assert!(expected.len() > 800);
    assert_eq!(found.iter().zip(&expected).find(|(found, expected)| found != expected), None);
    assert_eq!(found.len(), expected.len());
}

/// Fails unless the cluster has exactly the tables that the release had, if it had any, with the records that it printed.
pub fn assert_same_tables(cluster: &Cluster, dir: &Path) {
    if dir.join("loads.json").exists() {
        for table in ["loads", "events"] {
            let expected = fs::read_to_string(dir.join(format!("{table}.json"))).unwrap();
            assert_eq!(
                parse(&cluster.run(&format!("scan --table {table} --json")).succeeds()),
                parse(&expected)
            );
        }
        cluster.run("scan --table gone").fails(2, "gone");
    }
}

fn parse(lines: &str) -> Vec<Value> {
    lines.lines().map(|line| line.parse().unwrap()).collect()
}

/// Fails unless the cluster is in this format, and has the release's records and settings, and its index, cursors, tables and snapshot if it had those.
pub fn assert_whole(cluster: &Cluster, format: u32) {
    assert_eq!(cluster.run("upgrade status --json").json()["format"], format);
    assert_same_records(&cluster.run("scan --json").succeeds(), cluster.dir());
    let status = cluster.status();
    assert_eq!(json!([status["repair_after_ms"], status["retention_depots"]]), json!([420_000, "9"]));
    cluster.check();
    if cluster.dir().join("cursor").exists() {
        let records = fs::read_to_string(cluster.dir().join("records.json")).unwrap();
        let found = cluster.run("where 1Z12 --json --timeout 60s").succeeds();
        assert_eq!(found.lines().count(), records.matches(r#""parcel":"1Z12""#).count());
        assert_feed_goes_on(cluster, "default", "cursor", "changes.json");
    }
    assert_same_tables(cluster, cluster.dir());
    if let Ok(snapshot) = fs::read_to_string(cluster.dir().join("snapshot")) {
        let expected = fs::read_to_string(cluster.dir().join("at-snapshot.json")).unwrap();
        assert!(
            parse(&cluster.run(&format!("scan --json --snapshot {snapshot}")).succeeds()) == parse(&expected)
        );
        assert_feed_goes_on(cluster, "loads", "loads.cursor", "loads-changes.json");
    }
}

/// Goes on from the release's cursor, and checks that its reader ends with an exact copy.
fn assert_feed_goes_on(cluster: &Cluster, table: &str, saved: &str, printed: &str) {
    let cursor = cluster.dir().join("copy-of-the-cursor");
    fs::copy(cluster.dir().join(saved), &cursor).unwrap();
    let earlier = fs::read_to_string(cluster.dir().join(printed)).unwrap();
    let read = |command: &str| cluster.run(&format!("{command} --table {table} --json --hex")).succeeds();
    let later = read(&format!("changes --cursor {}", cursor.display()));
    assert!(later.lines().count() < earlier.lines().count() / 2, "it began again");
    assert!(copy_after(&(earlier + &later)) == copy_after(&read("scan")));
}

/// Returns the values that a reader has after these lines of `changes --json --hex` or `scan --json --hex`.
pub fn copy_after(lines: &str) -> BTreeMap<String, String> {
    let mut copy = BTreeMap::new();
    for line in lines.lines() {
        let change: Value = line.parse().unwrap();
        let text = |field: &Value| field.as_str().map(String::from);
        if let Some(range) = change.get("replace") {
            let (from, to) = (text(&range["from_hex"]).unwrap(), text(&range["to_hex"]));
            copy.retain(|key, _| *key < from || to.as_ref().is_some_and(|to| key >= to));
        } else {
            copy.insert(text(&change["key_hex"]).unwrap(), text(&change["value_hex"]).unwrap());
        }
    }
    copy
}

/// Makes this computer pass for the one on which the nodes were killed, since they would otherwise know their disks for
/// copies. Their ports and marks are fixed, so it first waits for a lock, which it returns.
pub fn pose_as_their_computer(dir: &Path) -> File {
    let mark_dir = rightlink_disk::mark_dir().unwrap().unwrap();
    let lock = File::create(mark_dir.join("release.lock")).unwrap();
    lock.lock().unwrap();
    let files_in = |dir: &Path| fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());

    let boot = fs::read("/proc/sys/kernel/random/boot_id").unwrap();
    for path in files_in(&dir.join("marks")) {
        let mut mark = fs::read(&path).unwrap();
        edit_sealed(&mut mark, |value| value[1..=boot.len()].copy_from_slice(&boot));
        fs::write(mark_dir.join(path.file_name().unwrap()), mark).unwrap();
    }
    let watermarks = files_in(&dir.join("watermarks")).flat_map(|node| files_in(&node));
    for path in watermarks.filter(|path| path.extension().unwrap() == "watermark") {
        let (mut slots, written) = (fs::read(&path).unwrap(), path.metadata().unwrap().mtime() as u64);
        // The time of creation follows a mark of any length, and may be followed by a copy of a frame.
        let is_creation = |bytes: &[u8]| matches!(codec::decode(bytes), Ok(Some::<u64>(created)) if created.abs_diff(written) < 3600);
        for slot in slots.chunks_mut(WATERMARK_SLOT_BYTES) {
            edit_sealed(slot, |value| {
                let at = value.windows(TIME_OF_CREATION_BYTES).position(is_creation).unwrap();
                value.splice(at..at + TIME_OF_CREATION_BYTES, [0]);
            });
        }
        fs::write(path, slots).unwrap();
    }
    lock
}

/// Returns the contents of every file in and below `dir`.
pub fn files_under(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let files = |path: PathBuf| match path.is_dir() {
        true => files_under(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(files).collect()
}

/// Changes the value within one of the disk's envelopes. It must not grow.
fn edit_sealed(sealed: &mut [u8], edit: impl FnOnce(&mut Vec<u8>)) {
    let length = u32::from_le_bytes(sealed[12..HEADER_BYTES].try_into().unwrap());
    let mut value = sealed[HEADER_BYTES..][..length as usize].to_vec();
    edit(&mut value);
    sealed[12..HEADER_BYTES].copy_from_slice(&(value.len() as u32).to_le_bytes());
    sealed[HEADER_BYTES..][..value.len()].copy_from_slice(&value);
    let checksum = xxhash_rust::xxh3::xxh3_64(&sealed[8..HEADER_BYTES + value.len()]);
    sealed[..8].copy_from_slice(&checksum.to_le_bytes());
}
