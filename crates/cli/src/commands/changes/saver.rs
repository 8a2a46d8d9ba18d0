//! Saves the cursor of `rightlink changes`, but never past a line that could still be lost on its way to the reader.

use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rightlink_client::{ChangePage, Feed};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat, fsync};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::ioctl::{Getter, Opcode, ioctl};
use tempfile::NamedTempFile;

use super::local_reader::unread_bytes;

/// Saving the cursor takes a sync, so it is not done for every page.
const SAVE_EVERY: Duration = Duration::from_secs(1);
/// No event says that a pipe or a socket has become empty, so it is looked at this often.
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 5_000_000 };

/// Saves on a thread of its own, so that a slow sync holds up no line.
pub struct Saver {
    path: PathBuf,
    printed_bytes: Arc<AtomicU64>,
    began_at: Instant,
    /// What had been printed by then. An idle follower writes nothing.
    covered_bytes: u64,
    /// Those of that cursor. One that has shrunk since is saved although nothing has been printed.
    pieces: usize,
    thread: Option<JoinHandle<io::Result<()>>>,
}

impl Saver {
    pub fn new(path: &Path, feed: &Feed) -> Saver {
        Saver {
            path: path.into(),
            printed_bytes: Arc::default(),
            began_at: Instant::now(),
            covered_bytes: 0,
            pieces: feed.pieces(),
            thread: None,
        }
    }

    pub fn note_printed(&self, bytes: usize) {
        self.printed_bytes.fetch_add(bytes as u64, SeqCst);
    }

    /// Makes the saved cursor fit a reader that is given only some of the page's lines.
    pub fn prepare_for(&mut self, page: &ChangePage) -> io::Result<()> {
        if page.refilled().next().is_none() {
            return Ok(());
        }
        self.wait()?;
        let cursor =
            Feed::cursor_while_applying(&std::fs::read(&self.path)?, page).map_err(io::Error::other)?;
        cursor.map_or(Ok(()), |cursor| save(&cursor, &self.path))
    }

    pub fn save_if_due(&mut self, feed: &Feed) -> io::Result<()> {
        if self.thread.as_ref().is_some_and(|thread| !thread.is_finished()) {
            return Ok(());
        }
        self.wait()?;
        let has_news =
            self.printed_bytes.load(SeqCst) > self.covered_bytes || feed.pieces() < self.pieces / 2;
        if has_news && self.began_at.elapsed() >= SAVE_EVERY {
            self.begin(feed)?;
        }
        Ok(())
    }

    /// Waits until every line is delivered and saves the cursor, unless the reader leaves first.
    pub fn finish(mut self, feed: &Feed) -> io::Result<()> {
        self.wait()?;
        self.begin(feed)?;
        self.wait()
    }

    fn begin(&mut self, feed: &Feed) -> io::Result<()> {
        let (cursor, path, printed) = (feed.cursor(), self.path.clone(), self.printed_bytes.clone());
        let covered = printed.load(SeqCst);
        let work = move || if await_delivery(covered, &printed)? { save(&cursor, &path) } else { Ok(()) };
        self.thread = Some(thread::Builder::new().spawn(work)?);
        (self.began_at, self.covered_bytes, self.pieces) = (Instant::now(), covered, feed.pieces());
        Ok(())
    }

    fn wait(&mut self) -> io::Result<()> {
        self.thread.take().map_or(Ok(()), |thread| thread.join().expect("saving does not panic"))
    }
}

/// Waits until the first `bytes` of the output are synced in their file or have left their pipe or socket. Returns false if they never will.
fn await_delivery(bytes: u64, printed: &AtomicU64) -> io::Result<bool> {
    let output = io::stdout();
    // The count is read before the queue, so lines that are printed meanwhile can only make this wait longer.
    let mut count = printed.load(SeqCst);
    let is_enough = |queued| std::mem::replace(&mut count, printed.load(SeqCst)) >= bytes + queued;
    match FileType::from_raw_mode(fstat(&output)?.st_mode) {
        FileType::RegularFile => Ok(fsync(&output).map(|()| true)?),
        FileType::Fifo => await_pipe(is_enough),
        FileType::Socket => await_socket(is_enough),
        _ => Ok(true),
    }
}

/// Waits until `is_enough` accepts the number of bytes in the output's pipe. Returns false if its reader leaves first.
pub fn await_pipe(mut is_enough: impl FnMut(u64) -> bool) -> io::Result<bool> {
    let (output, mut has_reader) = (io::stdout(), true);
    while !is_enough(ioctl_fionread(&output)?) {
        if !has_reader {
            return Ok(false);
        }
        let mut pipe = [PollFd::new(&output, PollFlags::empty())];
        has_reader = retry_on_intr(|| poll(&mut pipe, Some(&LOOK_EVERY)))? == 0;
    }
    Ok(true)
}

/// Does the same for a socket. That forgets what it held when its reader leaves, so only what it says before then counts.
fn await_socket(mut is_enough: impl FnMut(u64) -> bool) -> io::Result<bool> {
    let output = io::stdout();
    loop {
        // Bytes pass from the first of these queues to the second, so none is overlooked.
        let has_left_queue = is_enough(queued_in(&output)? + unread_bytes(&output)?);
        // A reader's socket is gone a moment before this one hears of that, so there is a pause in any case.
        let mut socket = [PollFd::new(&output, PollFlags::empty())];
        let has_reader = retry_on_intr(|| poll(&mut socket, Some(&LOOK_EVERY)))? == 0;
        if has_left_queue || !has_reader {
            return Ok(has_reader);
        }
    }
}

/// Returns at least the bytes that a Unix socket's reader has yet to read, or that have yet to be acknowledged over TCP.
#[expect(unsafe_code, reason = "a socket's send queue has no safe interface")]
fn queued_in(socket: &impl AsFd) -> io::Result<u64> {
    // SAFETY: For a socket this request writes one `int`, and changes nothing.
    let queued = unsafe { ioctl(socket, Getter::<{ libc::TIOCOUTQ as Opcode }, libc::c_int>::new()) }?;
    Ok(queued as u64)
}

/// Keeps other runs from this cursor while the returned file is open. The cursor's own file is replaced at each save.
pub fn lock(path: &Path) -> Result<File, TryLockError> {
    let mut name = path.as_os_str().to_owned();
    name.push(".in-use");
    let file = File::options().append(true).create(true).open(name).map_err(TryLockError::Error)?;
    file.try_lock().map(|()| file)
}

/// Replaces the file in one step, so that a crash leaves the old cursor or the new one.
pub fn save(cursor: &[u8], path: &Path) -> io::Result<()> {
    let dir = path.with_file_name(".");
    let mut file = NamedTempFile::new_in(&dir)?;
    file.write_all(cursor)?;
    file.as_file().sync_data()?;
    file.persist(path)?;
    File::open(dir)?.sync_all()
}
