//! From whatever is in the directory to a log and a store that can be trusted.
//!
//! The process may die at any step of this too. So damage is written in the stamp before any repair
//! destroys the evidence of it.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rightlink_protocol::storage::Recovered;

use crate::context::Context;
use crate::error::{DiskError, Doing, Result};
use crate::fs::{FileSystem, Lock, create_dir_durably};
use crate::log::{self, FoundLog, Log};
use crate::mark::MarkFile;
use crate::note::Note;
use crate::stamp::{self, DiskId, Stamp};
use crate::store::{self, FoundStore, Store};
use crate::watermark::Watermark;

const SET_ASIDE: &str = "damaged";
const DATA_FILES: [&str; 4] = [store::INDEX_FILE, store::PAGE_FILE, log::FILE, log::HEAD_FILE];

/// Creates the directory if need be, and keeps other processes out of it.
pub(crate) fn lock(fs: &dyn FileSystem, dir: &Path) -> Result<Lock> {
    create_dir_durably(fs, dir).doing("create the directory", dir)?;
    let path = dir.join("disk.lock");
    match fs.lock(&path) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Err(DiskError::Locked { dir: dir.to_owned() }),
        result => result.doing("lock", &path),
    }
}

pub(crate) fn recover(
    context: &Arc<Context>,
    mark_path: Option<PathBuf>,
    watermark_file: Option<&mut Watermark>,
) -> Result<(Log, Store, Recovered)> {
    let (note, stamp) = Note::open::<Stamp>(context, stamp::FILE)?;
    // The stamp is the first file to be written, so if there are others it has been lost.
    let has_data = !data_files(context)?.is_empty();
    let mut stamp = stamp.unwrap_or(Stamp { disk: None, manifest: None, damaged: has_data });
    let (mut found_store, found_log) = match find(context, stamp)? {
        Some(found) => found,
        None => start_empty(context, &note, &mut stamp)?,
    };
    stamp.damaged |= found_store.is_cut_short || found_log.is_damaged();
    note.write(&stamp)?;

    let (mut mark_file, mark) = MarkFile::open(mark_path);
    let watermark = watermark_file.as_ref().and_then(|file| file.mark().cloned());
    let watermark_place = watermark_file.as_ref().map(|file| file.place()).unwrap_or_default();
    if stamp.damaged || mark.iter().chain(&watermark).any(|mark| mark.synced > found_log.last()) {
        // The log is about to use the lost numbers again. If the process died before it saved a new mark,
        // the old one would seem to fit.
        mark_file.erase()?;
        watermark_file.map_or(Ok(()), Watermark::erase)?;
    }

    let (rows, pages, covered) = (found_store.take_rows(), found_store.page_ids(), found_store.covered());
    let store = found_store.resume(note, stamp)?;
    let (log, batches) = found_log.resume(mark_file)?;
    context.sync_dir()?;
    context.set_covered(covered);
    Ok((
        log,
        store,
        Recovered {
            rows,
            pages,
            covered,
            log: batches,
            mark,
            damaged: stamp.damaged,
            watermark,
            watermark_place,
        },
    ))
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
    context.sync_dir()?;
    set_aside(context)?;
    let disk = DiskId(fastrand::u64(..));
    let found = (FoundStore::create(context, disk)?, FoundLog::create(context, disk)?);
    context.sync_dir()?;
    stamp.disk = Some(disk);
    Ok(found)
}

/// Keeps the files for a person to look at, in place of any that were kept before. A full disk needs their
/// room more.
fn set_aside(context: &Context) -> Result<()> {
    let names = data_files(context)?;
    if names.is_empty() {
        return Ok(());
    }
    let aside = context.dir.join(SET_ASIDE);
    let _ = context.fs.remove(&aside);
    context.check_room();
    let keep = !context.room.is_full() && context.fs.create_dir(&aside).is_ok();
    for name in names {
        let path = context.dir.join(name);
        if !keep || context.fs.rename(&path, &aside.join(name)).is_err() {
            context.fs.remove(&path).doing("remove", &path)?;
        }
    }
    Ok(())
}

/// Returns the names of the data files that exist.
fn data_files(context: &Context) -> Result<Vec<&'static str>> {
    let mut names = Vec::new();
    for name in DATA_FILES {
        names.extend(context.exists(name)?.then_some(name));
    }
    Ok(names)
}
