//! The files that the releases wrote. `tests/release-COMMIT/make` says what they hold.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

use super::run;

pub const FORMAT_7: &str = "tests/release-53923e61/cluster.tar.gz";
pub const FORMAT_8: &str = "tests/release-ddb46317/cluster.tar.xz";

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
    let parse = |text: &str| -> Vec<Value> { text.lines().map(|line| line.parse().unwrap()).collect() };
    let (found, expected) = (parse(scanned), parse(&fs::read_to_string(dir.join("records.json")).unwrap()));
    assert!(expected.len() > 800);
    assert_eq!(found.iter().zip(&expected).find(|(found, expected)| found != expected), None);
    assert_eq!(found.len(), expected.len());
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
        let mut slots = fs::read(&path).unwrap();
        for slot in slots.chunks_mut(WATERMARK_SLOT_BYTES) {
            edit_sealed(slot, |value| drop(value.splice(value.len() - TIME_OF_CREATION_BYTES.., [0])));
        }
        fs::write(path, slots).unwrap();
    }
    lock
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
