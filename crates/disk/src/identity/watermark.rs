//! The watermark: a copy of the mark that is synced to another disk, and so outlives a reboot.
//!
//! It is synced before a batch is reported, so it covers everything that the machine has promised. It covers nothing that
//! a start may find the log to lack: it is written after the log's sync, or else with a [copy](FrameCopy) of the frame.
//!
//! A watermark that some start did not keep would vouch for an old copy of the disk. So each start that keeps it
//! raises an epoch in the watermark, and then in a file of the data directory, the *link*. A watermark whose epoch
//! is behind the link's is stale, and is ignored. One that the link does not name proves nothing either. But if its
//! epoch is ahead, the directory may be a copy from before it was begun, so it is kept as evidence of that.
//!
//! A copy of the directory from before such a start still has the old link, which fits the stale watermark. Only the other
//! machines can tell that pair that it is old. So a start that does not continue its predecessor's watermark gives up the
//! proofs of its mark too, and has to claim an incarnation that they all record.
//!
//! A watermark that was restored file by file, together with the directory, would fit the link too. But such a copy is a new
//! file, so each slot also says when its file was created. An image of the whole device keeps that time.

use std::ffi::OsStr;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use rightlink_protocol::storage::{LogSeq, Mark, WatermarkPlace};
use rightlink_protocol::{ClusterId, MachineId, Start};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::error::{DiskError, Doing, Result};
use crate::fs::{File, FileSystem, Lock, SECTOR_BYTES, aligned, create_dir_durably, retry_read};
use crate::identity::mark::MarkFile;
use crate::log::FrameCopy;
use crate::note::Note;
use crate::seal::{seal, unseal};

const LINK_FILE: &str = "watermark.link";
/// The file has two slots of this size, which are written in turn, so that a torn write spares the last value.
const SLOT_BYTES: usize = 64 << 10;
/// More than a slot takes besides its mark and its copy of a frame.
const SLOT_OVERHEAD_BYTES: usize = 256;
/// Neither slot uses its last sector. In that of the second, earlier builds noted their [progress](read_progress).
const PROGRESS_OFFSET: usize = 2 * SLOT_BYTES - SECTOR_BYTES;
/// The types that `statfs` gives for ext4, XFS and tmpfs, on which a file is known to keep its time of creation. On Btrfs,
/// older kernels lose that time when they replay the log after a power cut, and an overlay may hide any file system.
const KEEP_TIMES_OF_CREATION: [u32; 3] = [0xef53, 0x5846_5342, 0x0102_1994];

/// Where in `dir` that machine keeps its watermark.
pub fn watermark_path(dir: &Path, cluster: ClusterId, machine: MachineId) -> PathBuf {
    dir.join(format!("{cluster}-{machine}.watermark"))
}

/// Returns the watermark that the last start on this data folder kept.
pub fn linked_watermark(data_folder: &Path) -> io::Result<Option<PathBuf>> {
    let bytes = unless_absent(std::fs::read(data_folder.join(LINK_FILE)))?;
    let path = bytes.and_then(|bytes| Note::peek::<Link>(&bytes)?.path);
    Ok(path.map(|bytes| OsStr::from_bytes(&bytes).into()))
}

/// What the data directory knows of its watermark.
#[derive(Default, Serialize, Deserialize)]
struct Link {
    /// The watermark that the last start kept, or `None` if it kept none.
    path: Option<Vec<u8>>,
    id: Option<WatermarkId>,
    epoch: u64,
}

/// Drawn when a watermark is begun. It tells apart two that have had the same path, on two computers or two volumes.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct WatermarkId(u64);

/// One value of the watermark. On disk it is followed by [`Watermark::created`], and then by any [`Watermark::copy`].
/// Earlier builds neither write nor read those.
#[derive(Clone, Serialize, Deserialize)]
struct Slot {
    id: WatermarkId,
    epoch: u64,
    /// Counts the writes, to tell which of the two slots is the newer.
    number: u64,
    mark: Option<Mark>,
}

/// The open watermark file.
pub(crate) struct Watermark {
    context: Arc<Context>,
    path: PathBuf,
    file: Box<dyn File>,
    /// The second in which the file was created, if its file system is known to keep that.
    created: Option<u64>,
    /// What was found in the file had been written to another.
    is_copy: bool,
    slot: Slot,
    /// The frame that has the slot's last batches, if it was written beside the slot.
    copy: Option<FrameCopy>,
    buffer: Vec<u8>,
    link: Arc<Note>,
    _lock: Lock,
}

impl Watermark {
    /// Opens or creates the watermark at `path`, and invalidates any other that this disk has kept. Call this at
    /// every start, even with no `path`, before the mark at `mark_path` is read.
    pub fn open(
        context: &Arc<Context>,
        path: Option<&Path>,
        mark_path: Option<&Path>,
    ) -> Result<Option<Watermark>> {
        let has_link = context.exists(LINK_FILE)?;
        if path.is_none() && !has_link {
            return Ok(None);
        }
        let (note, link) = Note::open::<Link>(context, &[LINK_FILE])?;
        let note = Arc::new(note);
        // A damaged link may have said that the watermark is stale.
        let may_have_kept_one = has_link && link.as_ref().is_none_or(|link| link.id.is_some());
        let link = link.unwrap_or_default();
        let mut watermark = path.map(|path| Watermark::read(context, path, note.clone())).transpose()?;
        let is_continued = watermark.as_ref().is_some_and(|kept| {
            Some(kept.slot.id) == link.id && kept.slot.epoch >= link.epoch && !kept.is_copy
        });
        // This comes before the link is changed, so that a crash cannot undo it.
        if may_have_kept_one && !is_continued {
            MarkFile::withdraw_proofs(&context.fs, mark_path)?;
        }
        let linked_path = link.path.as_deref().map(|bytes| Path::new(OsStr::from_bytes(bytes)));
        if let Some(old) = linked_path.filter(|&old| Some(old) != path) {
            remove_unless_in_use(&*context.fs, old);
        }

        let mut epoch = link.epoch;
        if let Some(watermark) = &mut watermark {
            let slot = &mut watermark.slot;
            if has_link && !is_continued {
                let may_be_ahead =
                    slot.epoch > link.epoch || (slot.epoch == link.epoch && Some(slot.id) == link.id);
                slot.mark = slot.mark.take().filter(|_| may_be_ahead).map(Mark::without_proofs);
            }
            if watermark.is_copy {
                // It may also be from before a recovery.
                slot.mark =
                    slot.mark.take().map(|mark| Mark { pledge: Default::default(), ..mark.without_proofs() });
            }
            epoch = epoch.max(watermark.slot.epoch) + 1;
            watermark.slot.epoch = epoch;
            watermark.write_both_slots()?;
        }
        let id = watermark.as_ref().map(|kept| kept.slot.id);
        note.write(&Link { path: path.map(|path| path.as_os_str().as_bytes().to_vec()), id, epoch })?;
        Ok(watermark)
    }

    fn read(context: &Arc<Context>, path: &Path, link: Arc<Note>) -> Result<Watermark> {
        let (fs, dir) = (&*context.fs, parent(path));
        create_dir_durably(fs, dir).doing("create the watermark's directory", dir)?;
        let _lock = match fs.lock(path) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                return Err(DiskError::Locked { dir: dir.to_owned() });
            }
            result => result.doing("lock", path)?,
        };
        let file = fs.open(path).doing("open", path)?;
        // A killed process may have left the newer slot unsynced, and the older is about to be written over.
        file.sync().doing("sync", path)?;
        fs.sync_dir(dir).doing("sync", dir)?;
        let size = file.size().doing("measure", path)? as usize;
        let mut bytes = vec![0; size.min(PROGRESS_OFFSET)];
        retry_read(|| file.read_device(0, &mut bytes)).doing("read", path)?;
        let slots = bytes.chunks(SLOT_BYTES).filter_map(|bytes| {
            let with_copy = unseal(bytes).map(|(slot, time, copy)| (slot, time, Some(copy)));
            let without_copy = |_| unseal(bytes).map(|(slot, time)| (slot, time, None));
            let without_time = |_| unseal::<Slot>(bytes).map(|slot| (slot, None::<u64>, None));
            with_copy.or_else(without_copy).or_else(without_time).ok()
        });
        let blank =
            || (Slot { id: WatermarkId(fastrand::u64(..)), epoch: 0, number: 0, mark: None }, None, None);
        let (mut slot, recorded, copy) = slots.max_by_key(|(slot, ..)| slot.number).unwrap_or_else(blank);
        if let Some((mark, (start, synced))) = slot.mark.as_mut().zip(read_progress(&*file))
            && mark.start == start
        {
            mark.synced = mark.synced.max(synced);
        }
        // If an error passed for an unknown time, a copy would be taken for the original.
        let created =
            unless_absent(path.metadata().and_then(|about| about.created())).doing("examine", path)?;
        let created = created.and_then(|time| time.duration_since(UNIX_EPOCH).ok()).map(|age| age.as_secs());
        let file_system =
            unless_absent(rustix::fs::statfs(path).map_err(io::Error::from)).doing("examine", path)?;
        let keeps_time =
            file_system.is_some_and(|about| KEEP_TIMES_OF_CREATION.contains(&(about.f_type as u32)));
        Ok(Watermark {
            created: created.filter(|_| keeps_time),
            is_copy: recorded.zip(created).is_some_and(|(recorded, created)| recorded != created),
            context: context.clone(),
            path: path.to_owned(),
            file,
            slot,
            copy,
            buffer: Vec::new(),
            link,
            _lock,
        })
    }

    /// The mark that the watermark holds, unless it was missing, damaged or stale.
    pub fn mark(&self) -> Option<&Mark> {
        self.slot.mark.as_ref()
    }

    pub fn frame_copy(&self) -> Option<&FrameCopy> {
        self.copy.as_ref()
    }

    /// Whether a slot can hold this mark and the copy of a frame of so many bytes.
    pub fn has_room_for(&self, mark: &Mark, frame_bytes: usize) -> bool {
        seal(mark).len() + frame_bytes + SLOT_OVERHEAD_BYTES <= SLOT_BYTES - SECTOR_BYTES
    }

    /// Returns the note that holds the link, for the scrub.
    pub fn link_note(&self) -> Arc<Note> {
        self.link.clone()
    }

    /// Says whether a snapshot of the data's file system would include the watermark.
    pub fn place(&self) -> WatermarkPlace {
        let device = |path: &Path| path.metadata().map(|about| about.dev()).ok();
        if device(&self.path) == device(&self.context.dir) {
            WatermarkPlace::SameFileSystem
        } else {
            WatermarkPlace::OtherFileSystem
        }
    }

    /// Writes the watermark again if it was removed, since no start would find it. Fails if it was moved, hidden or replaced:
    /// a file that might come back must not fall behind, and another may belong to another process.
    pub fn check_name(&mut self) -> Result<()> {
        // A look that fails shows nothing, and the next may succeed.
        let (Ok(found), Ok(own)) = (self.context.fs.look_up(&self.path), self.file.id()) else {
            return Ok(());
        };
        match found {
            Some((id, _)) if id == own => Ok(()),
            None if self.file.is_nameless().doing("examine", &self.path)? => {
                // The lock on a file that has no name keeps nobody out.
                self._lock = Box::new(());
                let new = Watermark::read(&self.context, &self.path, self.link.clone())?;
                *self = Watermark { slot: self.slot.clone(), ..new };
                tracing::warn!(
                    event = "watermark_restored",
                    "the watermark was removed, and is written again"
                );
                self.write_both_slots()
            }
            _ => Err(DiskError::Gone { path: self.path.clone() }),
        }
    }

    /// Makes `mark` durable. All its batches must be synced in the log, or be in the `copy`.
    pub fn save(&mut self, mark: Mark, copy: Option<FrameCopy>) -> Result<()> {
        (self.slot.mark, self.copy) = (Some(mark), copy);
        self.write_next_slot(SECTOR_BYTES)
    }

    /// Also gives the file all of its space, so that no later write needs any.
    fn write_both_slots(&mut self) -> Result<()> {
        self.write_next_slot(SLOT_BYTES - SECTOR_BYTES)?;
        // What this held is durable in that slot now.
        self.file.write(PROGRESS_OFFSET as u64, &[0; SECTOR_BYTES]).doing("write", &self.path)?;
        self.write_next_slot(SLOT_BYTES - SECTOR_BYTES)
    }

    /// Overwrites the older slot, padded to a multiple of `unit` bytes, and syncs it. If that fails, it stays the older.
    fn write_next_slot(&mut self, unit: usize) -> Result<()> {
        let next = Slot { number: self.slot.number + 1, ..self.slot.clone() };
        let sealed = match &self.copy {
            Some(copy) => seal(&(&next, self.created, copy)),
            None => seal(&(&next, self.created)),
        };
        assert!(
            sealed.len() <= SLOT_BYTES - SECTOR_BYTES,
            "a machine has far fewer groups than fit in a slot"
        );
        let len = sealed.len().next_multiple_of(unit);
        let sectors = &mut aligned(&mut self.buffer, len.next_power_of_two())[..len];
        sectors[..sealed.len()].copy_from_slice(&sealed);
        sectors[sealed.len()..].fill(0);
        self.file.write_device(next.number % 2 * SLOT_BYTES as u64, sectors).doing("write", &self.path)?;
        self.context.before_sync(&self.path).and_then(|()| self.file.sync()).doing("sync", &self.path)?;
        self.slot = next;
        Ok(())
    }
}

/// Returns the latest batch and its start, if an earlier build has noted them since it last wrote a slot. A power cut may
/// have torn that sector, in which case the read may fail too.
fn read_progress(file: &dyn File) -> Option<(Start, LogSeq)> {
    let mut sector = [0; SECTOR_BYTES];
    retry_read(|| file.read_device(PROGRESS_OFFSET as u64, &mut sector)).ok()?;
    unseal(&sector).ok()
}

/// Removes a watermark that is no longer kept, unless this directory is a copy and the original is running with it.
fn remove_unless_in_use(fs: &dyn FileSystem, path: &Path) {
    let lock = fs.lock(path);
    if !lock.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
        // Its disk may have failed, which must not prevent a start without it. The new link disowns it anyway.
        let _ = fs.remove(path).and_then(|()| fs.sync_dir(parent(path)));
    }
}

/// Returns `None` if what was asked for does not exist, or the system keeps no such thing.
fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Unsupported) => Ok(None),
        result => result.map(Some),
    }
}

fn parent(path: &Path) -> &Path {
    path.parent().expect("a watermark is a file in a directory")
}
