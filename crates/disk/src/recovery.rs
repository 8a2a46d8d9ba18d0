//! From whatever is in the directory to a log and a store that can be trusted.
//!
//! The process may die at any step of this too. So damage is written in the stamp before any repair
//! destroys the evidence of it. And only bytes that were read and are wrong count as damage: a call that fails
//! ends the start with an error, and the next start finds the same data.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rightlink_protocol::Format;
use rightlink_protocol::storage::Recovered;
use rightlink_wire::FORMAT;

use crate::context::Context;
use crate::error::{DiskError, Doing, READ, Result};
use crate::free_space::SET_ASIDE;
use crate::fs::{FileSystem, Lock, SECTOR_BYTES, create_dir_durably, read_whole};
use crate::identity::mark::MarkFile;
use crate::identity::superblock;
use crate::identity::superblock::{DiskId, Stamp, StampFiles, Start, StartId};
use crate::identity::watermark::Watermark;
use crate::log::{FoundLog, Log};
use crate::seal::format_of;
use crate::store::{FoundStore, Store};
use crate::{log, store};

const DATA_FILES: [&str; 6] = [
    store::INDEX_FILES[0],
    store::INDEX_FILES[1],
    store::PAGE_FILE,
    log::FILE,
    log::HEAD_FILES[0],
    log::HEAD_FILES[1],
];

/// Creates the directory if need be, and keeps other processes out of it.
pub(crate) fn lock(fs: &dyn FileSystem, dir: &Path) -> Result<Lock> {
    create_dir_durably(fs, dir).doing("create the directory", dir)?;
    let path = dir.join("disk.lock");
    match fs.lock(&path) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Err(DiskError::Locked { dir: dir.to_owned() }),
        result => result.doing("lock", &path),
    }
}

/// Fails if `dir` was last opened by a release whose format this one does not read. Unlike opening the disk, this changes nothing.
///
/// Every start writes the stamp before it replays the log, so the stamp has that format. Returns it, if a copy is intact.
/// The mirror decides if the first file is lost or cannot be read, as it does when the disk is opened.
pub fn check_format(fs: &dyn FileSystem, dir: &Path) -> Result<Option<Format>> {
    let mut undecided = Ok(None);
    for path in superblock::FILES.map(|name| dir.join(name)) {
        match read_whole(fs, &path).doing(READ, &path) {
            Ok(copies) => match copies.unwrap_or_default().chunks(SECTOR_BYTES).filter_map(format_of).max() {
                Some(found) if FORMAT.reads.contains(found) => return Ok(Format::numbered(found)),
                Some(found) => return Err(DiskError::Format { path, found }),
                None => {}
            },
            Err(failed_read) => undecided = Err(failed_read),
        }
    }
    undecided
}

/// Returns the checkpoint and the log that opening `dir` would find, and changes nothing. `None` if it holds no usable store.
pub fn peek(fs: Arc<dyn FileSystem>, dir: &Path) -> Result<Option<Recovered>> {
    let mut context = Context::new(fs, dir.to_owned(), Vec::new(), None, Box::new(drop), Box::new(|| ()))?;
    context.only_reads = true;
    let context = Arc::new(context);
    let (_, stamps, _) = StampFiles::open(&context)?;
    Ok(find(&context, &stamps)?.map(|(stamp, (mut store, log))| Recovered {
        rows: store.take_rows(),
        pages: store.page_ids(),
        covered: store.covered(),
        damaged: stamp.damaged || log.is_damaged(),
        log: log.into_batches(),
        ..Recovered::default()
    }))
}

pub(crate) fn recover(
    context: &Arc<Context>,
    mark_path: Option<PathBuf>,
    watermark_file: Option<&Watermark>,
) -> Result<(Log, Store, Recovered)> {
    let (stamp_files, stamps, failed_read) = StampFiles::open(context)?;
    let (mut stamp, (mut found_store, mut found_log)) = match (find(context, &stamps)?, failed_read) {
        (Some(found), _) => found,
        // The file that could not be read may lead to a sound store.
        (None, Some(error)) => return Err(error),
        (None, None) if stamps.is_empty() => match find_without_stamp(context)? {
            Some(found) => found,
            None => start_empty(context, &stamp_files, None)?,
        },
        (None, None) => start_empty(context, &stamp_files, stamps.first().copied())?,
    };

    // A mark that is ahead of the log stays, since it is the only evidence that the disk has gone back. The batch that
    // replaces it records the loss.
    let (mark_file, mark) = MarkFile::open(&context.fs, mark_path)?;
    let watermark = watermark_file.and_then(Watermark::mark).cloned();
    let watermark_place = watermark_file.map(Watermark::place).unwrap_or_default();

    watermark_file.and_then(Watermark::frame_copy).into_iter().for_each(|copy| found_log.complete(copy));
    found_log.rewrite_unreadable(mark.iter().chain(&watermark))?;
    stamp.damaged |= found_store.is_cut_short || found_log.is_damaged();
    stamp_files.write(&stamp)?;

    let (rows, pages, covered) = (found_store.take_rows(), found_store.page_ids(), found_store.covered());
    let start = Start { id: StartId(fastrand::u64(..)), manifest: stamp.manifest };
    let store = found_store.resume(stamp_files, stamp, start.id)?;
    let (log, batches) = found_log.resume(mark_file, start)?;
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
            has_set_aside: context.exists(SET_ASIDE)?,
            watermark,
            watermark_place,
        },
    ))
}

type Found = (Stamp, (FoundStore, FoundLog));

/// Returns the store that the first usable stamp leads to. `None` if there is no store, or it cannot be trusted.
fn find(context: &Arc<Context>, stamps: &[Stamp]) -> Result<Option<Found>> {
    for &stamp in stamps {
        let Some(disk) = stamp.disk else { return Ok(None) };
        if let Some(store) = FoundStore::read(context, disk, stamp.manifest)? {
            let log = FoundLog::read(context, disk, store.covered())?;
            return Ok(Some((stamp, (store, log))));
        }
    }
    Ok(None)
}

/// Returns the store of the last commit, if the log goes on from there. That commit may be torn, but not the one before.
///
/// The stamp may have known of damage, and a later manifest may be lost too. So the machine keeps its records, but has to
/// catch up before it counts.
fn find_without_stamp(context: &Arc<Context>) -> Result<Option<Found>> {
    // Looking for the head would create its files, and a new directory would then seem to have held a store.
    if data_files(context)?.is_empty() {
        return Ok(None);
    }
    let Some((disk, start)) = FoundLog::last_start(context)? else { return Ok(None) };
    let manifests =
        FoundStore::find_manifests(context, start.id)?.into_iter().map(Some).chain([start.manifest]);
    let stamps: Vec<_> =
        manifests.take(2).map(|manifest| Stamp { disk: Some(disk), manifest, damaged: true }).collect();
    Ok(find(context, &stamps)?.filter(|(_, (_, log))| !log.is_damaged()))
}

/// Creates an empty store and log. Unless there was a store, the directory is new, or an earlier start died in here.
fn start_empty(context: &Arc<Context>, stamp_files: &StampFiles, found: Option<Stamp>) -> Result<Found> {
    // The stamp is the first file to be written, so if there are others it has been lost.
    let has_data = !data_files(context)?.is_empty();
    let had_store = found.map_or(has_data, |stamp| stamp.disk.is_some());
    if had_store {
        number_files_set_aside(context)?;
    }
    let damaged = had_store || found.is_some_and(|stamp| stamp.damaged);
    let stamp = Stamp { disk: None, manifest: None, damaged };
    stamp_files.write(&stamp)?;
    context.sync_dir()?;
    clear_data_files(context, stamp.damaged)?;
    let disk = DiskId(fastrand::u64(..));
    let found = (FoundStore::create(context, disk)?, FoundLog::create(context, disk)?);
    context.sync_dir()?;
    Ok((Stamp { disk: Some(disk), ..stamp }, found))
}

/// Frees the names of the files that were set aside earlier, by adding a number. They may still be the last copy.
fn number_files_set_aside(context: &Context) -> Result<()> {
    let (fs, aside) = (&*context.fs, context.dir.join(SET_ASIDE));
    if !context.exists(SET_ASIDE)? {
        return Ok(());
    }
    let exists = |path: &Path| fs.exists(path).doing("look for", path);
    for name in DATA_FILES {
        let (path, numbered) = (aside.join(name), |number: u32| aside.join(format!("{name}.{number}")));
        let mut number = 1;
        while exists(&numbered(number))? {
            number += 1;
        }
        if exists(&path)? {
            context.with_room(|| fs.rename(&path, &numbered(number))).doing("set aside", &path)?;
        }
    }
    fs.sync_dir(&aside).doing("sync", &aside)
}

/// Removes the data files. With `keep` it sets them aside, since nobody knows yet whether there is another copy.
fn clear_data_files(context: &Context, keep: bool) -> Result<()> {
    let (fs, aside) = (&*context.fs, context.dir.join(SET_ASIDE));
    if keep {
        context.with_room(|| create_dir_durably(fs, &aside)).doing("create the directory", &aside)?;
    }
    for name in data_files(context)? {
        let (path, kept) = (context.dir.join(name), aside.join(name));
        context.opened.forget(&path);
        // If one of this name is kept already, this is a new and empty file of a start that did not finish.
        if keep && !fs.exists(&kept).doing("look for", &kept)? {
            fs.rename(&path, &kept).doing("set aside", &path)?;
        } else {
            fs.remove(&path).doing("remove", &path)?;
        }
    }
    if keep {
        fs.sync_dir(&aside).doing("sync", &aside)?;
    }
    context.sync_dir()
}

/// Returns the names of the data files that exist.
fn data_files(context: &Context) -> Result<Vec<&'static str>> {
    let mut names = Vec::new();
    for name in DATA_FILES {
        names.extend(context.exists(name)?.then_some(name));
    }
    Ok(names)
}
