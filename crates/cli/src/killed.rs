//! Waiting out the writes of a command that was killed, and so could not [do that itself](crate::ending).
//!
//! A command that writes keeps a *note*: a socket whose name says until when its writes may land. It answers whoever connects until
//! it begins to end, and removes the note as it ends. So a note that gives no answer is a killed command's.
//! A lock would not do, since a dying process keeps its locks until its memory is freed.
//! The notes are kept with this user's marks, which a reboot clears.

use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rightlink_client::ClusterId;
use rustix::time::{ClockId, clock_gettime};

use crate::failure::{Exit, Result};
use crate::runtime::block_on;
use crate::target::Target;
use crate::{ending, output};

const EXTENSION: &str = ".note";
/// A note reaches this much further than it must, so that a busy command seldom renames it.
const SLACK: Duration = Duration::from_millis(200);
/// A note that has lapsed is left for so long, since its command may only be idle.
const KEPT_FOR: Duration = Duration::from_secs(600);

static OWN: Mutex<Own> = Mutex::new(Own { has_waited: false, note: None });

struct Own {
    has_waited: bool,
    note: Option<Note>,
}

/// This command's note.
struct Note {
    path: PathBuf,
    until: Instant,
}

fn own() -> MutexGuard<'static, Own> {
    OWN.lock().expect("nothing panics under this lock")
}

fn uptime() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("the monotonic clock is not negative")
}

/// Readies a command to write: waits out the killed ones, and makes its own note. Call it before the command reads what it will change.
pub fn prepare_to_write(target: &Target) -> Result {
    wait_out(|| cluster_of(target));
    let note =
        Note::create(None, Instant::now()).map_err(|error| Exit::Refused.because(cannot_note(&error)))?;
    *own() = Own { has_waited: true, note };
    Ok(())
}

fn cannot_note(error: &io::Error) -> String {
    format!(
        "cannot note this command's writes in /dev/shm or /run, where the next would look if it were killed: {error}."
    )
}

/// Notes that a write is about to leave for `cluster`, and may land until `lapses_at`. Every write of every command comes here.
pub fn note_write(cluster: ClusterId, lapses_at: Instant) {
    let mut own = own();
    let is_first = !std::mem::replace(&mut own.has_waited, true);
    if is_first {
        wait_out(|| Some(cluster));
    }
    let until = lapses_at + SLACK;
    if is_first
        || own
            .note
            .as_mut()
            .is_some_and(|note| note.until < lapses_at && note.extend(cluster, until).is_err())
    {
        own.note = Note::create(Some(cluster), until)
            .inspect_err(|error| output::note(cannot_note(error)))
            .unwrap_or_default();
    }
}

/// Says that none of this command's writes can land any more.
pub fn withdraw_note() {
    if let Some(note) = own().note.take() {
        _ = fs::remove_file(note.path);
    }
}

impl Note {
    /// Takes the first place that has room for a name. Returns `None` on a computer that has no such place at all.
    fn create(cluster: Option<ClusterId>, until: Instant) -> io::Result<Option<Note>> {
        let mut failure = None;
        for dir in rightlink_disk::mark_dirs() {
            match dir.and_then(|dir| Note::create_in(&dir, cluster, until)) {
                Ok(note) => return Ok(Some(note)),
                Err(error) if rightlink_disk::shows_unfit_place(&error) => {}
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        failure.map_or(Ok(None), Err)
    }

    fn create_in(dir: &Path, cluster: Option<ClusterId>, until: Instant) -> io::Result<Note> {
        let path = dir.join(name_of(cluster, until, &format!("{:016x}{EXTENSION}", rand::random::<u64>())));
        let listener = UnixListener::bind(&path)?;
        std::thread::Builder::new().spawn(move || answer_at(&listener))?;
        Ok(Note { path, until })
    }

    fn extend(&mut self, cluster: ClusterId, until: Instant) -> io::Result<()> {
        let tag = tag_of(&self.path).expect("each note has one");
        let path = self.path.with_file_name(name_of(Some(cluster), until, tag));
        fs::rename(&self.path, &path).map(|()| *self = Note { path, until })
    }
}

/// Tells each caller that this command goes on. Once it is ending, they are kept waiting until it has ended.
fn answer_at(listener: &UnixListener) {
    let mut waiting = Vec::new();
    for mut caller in listener.incoming().map_while(io::Result::ok) {
        match ending::has_begun() {
            true => waiting.push(caller),
            false => _ = caller.write(b"."),
        }
    }
}

/// The name has all that the note says, so a folder with no room for data still takes it. Its time is the monotonic clock's.
fn name_of(cluster: Option<ClusterId>, until: Instant, tag: &str) -> String {
    let millis = (until.saturating_duration_since(Instant::now()) + uptime()).as_millis();
    let cluster = cluster.map(|cluster| cluster.to_string()).unwrap_or_default();
    format!("{cluster}-{millis}-{tag}")
}

/// Returns the cluster and the time of a note whose writes may still land. One that has long lapsed is removed.
fn read_name(path: &Path) -> Option<(ClusterId, Duration)> {
    let mut fields = path.file_name()?.to_str()?.strip_suffix(EXTENSION)?.split('-');
    let (cluster, until) = (fields.next()?, Duration::from_millis(fields.next()?.parse().ok()?));
    if until + KEPT_FOR < uptime() {
        _ = fs::remove_file(path);
    }
    Some((cluster.parse().ok()?, until)).filter(|_| until > uptime())
}

/// Returns once no write can land that a killed command of this user and computer has sent to the cluster.
fn wait_out(cluster: impl FnOnce() -> Option<ClusterId>) {
    let files = rightlink_disk::mark_dirs().flatten().flat_map(fs::read_dir).flatten().flatten();
    let notes = Vec::from_iter(files.filter_map(|file| Some((read_name(&file.path())?, file.path()))));
    if notes.is_empty() {
        return;
    }
    // If no machine says which cluster this is, it may be any.
    let ours = cluster();
    let relevant = notes.into_iter().filter(|((theirs, _), _)| ours.is_none_or(|ours| ours == *theirs));
    let until = relevant.filter_map(|(_, path)| time_if_killed(path)).max();
    if let Some(left) = until.and_then(|until| until.checked_sub(uptime())) {
        let seconds = left.as_millis().div_ceil(1000);
        output::note(format!(
            "Waiting {seconds} s, until the writes of a command that was killed can no longer land."
        ));
        std::thread::sleep(left);
    }
}

/// Returns the note's time, unless its command answers or withdraws it. One that is stopped or ending does neither at once, and is
/// waited for until its writes lapse.
fn time_if_killed(mut path: PathBuf) -> Option<Duration> {
    loop {
        let until = read_name(&path).map(|(_, until)| until);
        let answer = UnixStream::connect(&path).and_then(|mut stream| {
            let left = until.and_then(|until| until.checked_sub(uptime()));
            stream.set_read_timeout(Some(left.ok_or(ErrorKind::TimedOut)?))?;
            stream.read_exact(&mut [0])
        });
        answer.err()?;
        if path.exists() {
            return until;
        }
        // A write that left just before its command was stopped may have renamed it.
        let mut files = fs::read_dir(path.parent()?).ok()?.flatten().map(|file| file.path());
        path = files.find(|other| tag_of(other) == tag_of(&path))?;
    }
}

/// Returns the end of a note's name, which never changes.
fn tag_of(path: &Path) -> Option<&str> {
    Some(path.to_str()?.rsplit_once('-')?.1)
}

/// Returns the id that was given, or else that of the trial at the address.
fn cluster_of(target: &Target) -> Option<ClusterId> {
    let (binding, addresses, tls) =
        (target.binding().ok()?, target.addresses().ok()?, target.credentials().ok()?);
    _ = block_on(async { Ok(binding.identify(&addresses, target.timeout, tls.as_ref()).await?) });
    binding.cluster()
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// Bug 771.
    #[test]
    fn a_note_needs_no_room_and_is_not_waited_for_while_its_command_runs() {
        let dir = tempfile::tempdir().unwrap();
        let mut note = Note::create_in(dir.path(), None, Instant::now()).unwrap();
        assert_eq!(read_name(&note.path), None);
        note.extend(ClusterId(7), Instant::now() + HOUR).unwrap();
        let (cluster, until) = read_name(&note.path).unwrap();
        assert_eq!((cluster, fs::metadata(&note.path).unwrap().len()), (ClusterId(7), 0));
        assert!(until > uptime() + HOUR / 2 && time_if_killed(note.path).is_none());
    }

    /// Bug 771. A dying process has its files open, and runs none of its code.
    #[test]
    fn a_note_that_gives_no_answer_is_waited_for_unless_it_has_been_withdrawn() {
        let dir = tempfile::tempdir().unwrap();
        let named = |span| dir.path().join(name_of(Some(ClusterId(7)), Instant::now() + span, "tag.note"));
        let (began, soon, late) = (uptime(), named(Duration::from_millis(20)), named(HOUR));
        let dying = UnixListener::bind(&soon).unwrap();
        time_if_killed(soon.clone());
        assert!(uptime() > began + Duration::from_millis(18));
        drop(dying);
        fs::rename(&soon, &late).unwrap();
        assert!(time_if_killed(late.clone()) > Some(began + HOUR / 2));
        assert!(time_if_killed(soon) > Some(began + HOUR / 2), "a renamed note is found");
        fs::remove_file(&late).unwrap();
        assert_eq!(time_if_killed(late), None);
    }
}
