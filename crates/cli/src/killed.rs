//! Waiting out the writes of a command that was killed, and so could not [do that itself](crate::ending).
//!
//! Before a write leaves, its command notes in a file until when that may land. It holds a lock on the file, and removes it as it
//! ends. So a file that nobody holds is a killed command's. The files are kept with this user's marks, which a reboot clears.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rightlink_client::ClusterId;
use rustix::time::{ClockId, clock_gettime};

use crate::output;
use crate::runtime::block_on;
use crate::target::Target;

const EXTENSION: &str = "writing";
/// A note reaches this much further than it must, so that a busy command seldom writes another.
const SLACK: Duration = Duration::from_millis(200);

static OWN: Mutex<Option<Note>> = Mutex::new(None);

/// This command's file. It holds a reading of the monotonic clock, in milliseconds.
struct Note {
    path: PathBuf,
    file: File,
    until: Instant,
}

fn folder() -> Option<PathBuf> {
    rightlink_disk::mark_dir().ok()?
}

fn uptime() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("the monotonic clock is not negative")
}

/// Notes that a write is about to leave for `cluster`, and may land until `lapses_at`. A computer that has no place for the note
/// still writes.
pub fn note_write(cluster: ClusterId, lapses_at: Instant) {
    let mut own = OWN.lock().expect("nothing panics under this lock");
    if own.is_none() {
        *own = Note::create(cluster);
    }
    if let Some(note) = own.as_mut().filter(|note| note.until < lapses_at) {
        note.until = lapses_at + SLACK;
        let until = note.until.saturating_duration_since(Instant::now()) + uptime();
        _ = note.file.write_all_at(&(until.as_millis() as u64).to_le_bytes(), 0);
    }
}

impl Note {
    fn create(cluster: ClusterId) -> Option<Note> {
        let path = folder()?.join(format!("{cluster}-{:016x}.{EXTENSION}", rand::random::<u64>()));
        let file = File::create_new(&path).ok()?;
        file.lock().ok().map(|()| Note { path, file, until: Instant::now() })
    }
}

/// Says that none of this command's writes can land any more.
pub fn withdraw_note() {
    if let Some(note) = OWN.lock().expect("nothing panics under this lock").take() {
        _ = fs::remove_file(note.path);
    }
}

/// Returns once no write can land that a killed command of this user and computer has sent to the cluster of `target`.
pub fn wait_out(target: &Target) {
    let files = folder().and_then(|folder| fs::read_dir(folder).ok()).into_iter().flatten().flatten();
    let notes =
        files.map(|file| file.path()).filter(|path| path.extension().is_some_and(|it| it == EXTENSION));
    let pending = Vec::from_iter(
        notes.filter_map(|path| Some((pending_until(&File::open(&path).ok()?, &path)?, path))),
    );
    if pending.is_empty() {
        return;
    }
    // If no machine says which cluster this is, it may be any.
    let prefix = cluster_of(target).map(|cluster| format!("{cluster}-")).unwrap_or_default();
    let is_ours =
        |path: &Path| path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(&prefix));
    let until = pending.iter().filter(|(_, path)| is_ours(path)).map(|&(until, _)| until).max();
    if let Some(left) = until.and_then(|until| until.checked_sub(uptime())) {
        let seconds = left.as_millis().div_ceil(1000);
        output::note(format!(
            "Waiting {seconds} s, until the writes of a command that was killed can no longer land."
        ));
        std::thread::sleep(left);
    }
}

/// Returns the time in a killed command's note, if that lies ahead. A note whose time has passed is removed.
fn pending_until(file: &File, path: &Path) -> Option<Duration> {
    let mut millis = [0; 8];
    // An empty file may be about to be locked.
    file.read_exact_at(&mut millis, 0).ok()?;
    file.try_lock_shared().ok()?;
    // Its command may have removed it and ended since it was opened.
    file.metadata().ok().filter(|about| about.nlink() > 0)?;
    file.read_exact_at(&mut millis, 0).ok()?;
    let until = Some(Duration::from_millis(u64::from_le_bytes(millis))).filter(|&until| until > uptime());
    if until.is_none() {
        _ = fs::remove_file(path);
    }
    until
}

/// Returns the id that was given, or else that of the trial at the address.
fn cluster_of(target: &Target) -> Option<ClusterId> {
    let (binding, addresses, tls) =
        (target.binding().ok()?, target.addresses().ok()?, target.credentials().ok()?);
    _ = block_on(async { Ok(binding.identify(&addresses, target.timeout, tls.as_ref()).await?) });
    binding.cluster()
}

#[test]
fn a_note_that_is_withdrawn_while_it_is_being_read_is_not_waited_for() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("note");
    fs::write(&path, u64::MAX.to_le_bytes()).unwrap();
    let file = File::open(&path).unwrap();
    assert!(pending_until(&file, &path).is_some());
    fs::remove_file(&path).unwrap();
    assert_eq!(pending_until(&file, &path), None);
}
