//! From whatever is in the directory to a log and a store that can be trusted.
//!
//! The process may die at any step of this too. So damage is written in the stamp before any repair
//! destroys the evidence of it.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rightlink_protocol::storage::Recovered;

use crate::context::Context;
use crate::error::{DiskError, Doing, Result};
use crate::file::sync_dir;
use crate::log::{self, FoundLog, Log};
use crate::mark::MarkFile;
use crate::note::Note;
use crate::stamp::{self, DiskId, Stamp};
use crate::store::{self, FoundStore, Store};

const SET_ASIDE: &str = "damaged";
const DATA_FILES: [&str; 4] = [store::INDEX_FILE, store::PAGE_FILE, log::FILE, log::HEAD_FILE];

pub(crate) struct Lock(File);

impl Drop for Lock {
    /// Closing is not enough: a child that another thread is just starting shares the file for a moment.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// Creates the directory if need be, and keeps other processes out of it.
pub(crate) fn lock(dir: &Path) -> Result<Lock> {
    create_dir_durably(&std::path::absolute(dir).doing("find", dir)?)?;
    let path = dir.join("disk.lock");
    let file = File::options().append(true).create(true).open(&path).doing("open", &path)?;
    match file.try_lock() {
        Ok(()) => Ok(Lock(file)),
        Err(TryLockError::WouldBlock) => Err(DiskError::Locked { dir: dir.to_owned() }),
        Err(TryLockError::Error(error)) => Err(error).doing("lock", &path),
    }
}

pub(crate) fn recover(context: &Arc<Context>, mark_path: Option<PathBuf>) -> Result<(Log, Store, Recovered)> {
    let (note, stamp) = Note::open::<Stamp>(context, stamp::FILE)?;
    // The stamp is the first file to be written, so if there are others it has been lost.
    let has_data = DATA_FILES.iter().any(|name| context.dir.join(name).exists());
    let mut stamp = stamp.unwrap_or(Stamp { disk: None, manifest: None, damaged: has_data });
    let (mut found_store, found_log) = match find(context, stamp)? {
        Some(found) => found,
        None => start_empty(context, &note, &mut stamp)?,
    };
    stamp.damaged |= found_store.is_cut_short || found_log.is_damaged();
    note.write(&stamp)?;

    let (mut mark_file, mark) = MarkFile::open(mark_path);
    if stamp.damaged || mark.as_ref().is_some_and(|mark| mark.synced > found_log.last()) {
        // The log is about to use the lost numbers again. If the process died before it saved a new mark,
        // the old one would seem to fit.
        mark_file.erase()?;
    }

    let (rows, pages, covered) = (found_store.take_rows(), found_store.page_ids(), found_store.covered());
    let store = found_store.resume(note, stamp)?;
    let (log, batches) = found_log.resume(mark_file)?;
    sync_dir(&context.dir)?;
    context.set_covered(covered);
    Ok((log, store, Recovered { rows, pages, covered, log: batches, mark, damaged: stamp.damaged }))
}

/// `None` if there is no store, or it cannot be trusted.
fn find(context: &Arc<Context>, stamp: Stamp) -> Result<Option<(FoundStore, FoundLog)>> {
    let Some(disk) = stamp.disk else { return Ok(None) };
    let Some(store) = FoundStore::read(context, disk, stamp.manifest)? else { return Ok(None) };
    let log = FoundLog::read(context, disk, store.covered())?;
    Ok(Some((store, log)))
}

fn start_empty(context: &Arc<Context>, note: &Note, stamp: &mut Stamp) -> Result<(FoundStore, FoundLog)> {
    *stamp = Stamp { disk: None, manifest: None, damaged: stamp.damaged || stamp.disk.is_some() };
    note.write(stamp)?;
    sync_dir(&context.dir)?;
    set_aside(context)?;
    let disk = DiskId(fastrand::u64(..));
    let found = (FoundStore::create(context, disk)?, FoundLog::create(context, disk)?);
    sync_dir(&context.dir)?;
    stamp.disk = Some(disk);
    Ok(found)
}

/// Keeps the files for a person to look at, in place of any that were kept before. A full disk needs their
/// room more.
fn set_aside(context: &Context) -> Result<()> {
    let names: Vec<&str> = DATA_FILES.into_iter().filter(|name| context.dir.join(name).exists()).collect();
    if names.is_empty() {
        return Ok(());
    }
    let aside = context.dir.join(SET_ASIDE);
    let _ = fs::remove_dir_all(&aside);
    context.check_room();
    let keep = !context.room.is_full() && fs::create_dir(&aside).is_ok();
    for name in names {
        let path = context.dir.join(name);
        if !keep || fs::rename(&path, aside.join(name)).is_err() {
            fs::remove_file(&path).doing("remove", &path)?;
        }
    }
    Ok(())
}

fn create_dir_durably(dir: &Path) -> Result<()> {
    let Some(parent) = dir.parent().filter(|_| !dir.is_dir()) else { return Ok(()) };
    create_dir_durably(parent)?;
    match fs::create_dir(dir) {
        // Several nodes that start together race to create their common parent.
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists && dir.is_dir() => {}
        result => result.doing("create the directory", dir)?,
    }
    sync_dir(parent)
}
