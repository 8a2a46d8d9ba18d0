//! The log as a start finds it, before anything is written to it.

use std::sync::Arc;

use bytes::Bytes;
use rightlink_protocol::storage::{LogSeq, Mark};

use super::copy::FrameCopy;
use super::file::{Head, LogFile};
use super::frame::{self, RunId, SECTOR_BYTES};
use super::scan::{Live, Prefix, Run, Scanner};
use super::{FILE, HEAD_FILES, Log};
use crate::context::Context;
use crate::error::{DiskError, Result};
use crate::file::DataFile;
use crate::identity::mark::MarkFile;
use crate::identity::superblock::{DiskId, Start};
use crate::note::Note;
use crate::space::Space;

/// Each start that logs something adds a run to the head, which has room for about 190, and only a checkpoint
/// removes any. So a start that finds more than this many merges two of them.
const MAX_RUNS: usize = 32;
/// The file is read in pieces of this size.
const READ_BYTES: usize = 4 << 20;
/// A power cut tears one frame. More sectors than this that cannot be read are a device that has failed.
const MAX_UNREADABLE_SECTORS: usize = 1024;

pub(crate) struct FoundLog {
    context: Arc<Context>,
    file: DataFile,
    note: Note,
    head: Head,
    prefix: Prefix,
    /// The offsets of the sectors that could not be read, and so were scanned as zeros.
    unreadable: Vec<u64>,
    /// The frame that was taken from the watermark and is not in the file yet, with its offset there.
    missing: Option<(u64, Vec<u8>)>,
}

impl FoundLog {
    pub fn create(context: &Arc<Context>, disk: DiskId) -> Result<FoundLog> {
        let mut log = FoundLog::read(context, disk, LogSeq(0))?;
        log.prefix.damaged = false;
        log.note.write(&log.head)?;
        Ok(log)
    }

    /// Returns whose log this is and its latest start, if its head is intact.
    pub fn last_start(context: &Arc<Context>) -> Result<Option<(DiskId, Start)>> {
        let (_, head) = Note::open::<Head>(context, &HEAD_FILES)?;
        Ok(head.and_then(|head| Some((head.disk, head.start?))))
    }

    pub fn read(context: &Arc<Context>, disk: DiskId, covered: LogSeq) -> Result<FoundLog> {
        let file = DataFile::open(context, FILE)?;
        let (note, head) = Note::open::<Head>(context, &HEAD_FILES)?;
        let head = head.filter(|head| head.disk == disk);
        let mut lost = head.is_none();
        let mut head =
            head.unwrap_or(Head { disk, len: 0, runs: Vec::new(), start: None, ext: Default::default() });

        let len = file.len()?.min(head.len);
        lost |= len < head.len;
        head.len = len;
        let (mut scanner, mut unreadable) = (Scanner::new(&head.runs, covered), Vec::new());
        for offset in (0..len).step_by(READ_BYTES) {
            let mut piece = vec![0; (len - offset).min(READ_BYTES as u64) as usize];
            match file.read_device(offset, &mut piece) {
                Ok(is_whole) => lost |= !is_whole,
                Err(_) => lost |= !read_by_sectors(&file, offset, &mut piece, &mut unreadable)?,
            }
            scanner.push(&piece);
        }

        let mut prefix = scanner.finish();
        prefix.damaged |= lost;
        Ok(FoundLog { context: context.clone(), file, note, head, prefix, unreadable, missing: None })
    }

    /// Adds the watermark's copy of a frame, if the log is sound and ends just where that frame was being written.
    pub fn complete(&mut self, copy: &FrameCopy) {
        let (head, prefix) = (&mut self.head, &mut self.prefix);
        let Some((batches, run)) = head.ext.copy_key.and_then(|key| key.open(copy)).zip(head.runs.last())
        else {
            return;
        };
        // A checkpoint may cover the first few of them.
        let known = prefix.last.next().0.checked_sub(copy.first.0).filter(|_| !prefix.damaged);
        let Some(new @ [_, ..]) = known.and_then(|known| batches.get(known as usize..)) else { return };
        let parts = new.iter().map(|batch| &batch[..]);
        let mut bytes = vec![0; frame::encoded_len(parts.clone()).next_multiple_of(SECTOR_BYTES)];
        frame::encode(run.id, prefix.last.next(), parts, &mut bytes);
        let extent =
            Space::around(0, prefix.frames.iter().map(|frame| frame.extent)).allocate(bytes.len() as u64);
        prefix.batches.extend_from_slice(new);
        prefix.last = LogSeq(prefix.last.0 + new.len() as u64);
        prefix.frames.push(Live { run: run.id, last: prefix.last, extent });
        head.len = head.len.max(extent.end());
        self.missing = Some((extent.offset, bytes));
    }

    /// Writes zeros over the sectors that could not be read, if the marks show that they held nothing that was confirmed.
    /// A drive fails the reads of a sector that a power cut has torn, until it is written again. Without that proof the
    /// start fails, since the error may pass.
    pub fn rewrite_unreadable<'a>(&self, marks: impl Iterator<Item = &'a Mark> + Clone) -> Result<()> {
        let Some(&offset) = self.unreadable.first() else { return Ok(()) };
        // A mark that leaves some group untouched may have been written by a disk that stood in for this one.
        let is_reached = |mark: &Mark| mark.untouched.is_empty() && mark.synced <= self.prefix.last;
        // One that speaks for no group may have missed a start, and with it later batches.
        let has_proof = |mark: &Mark| *mark != mark.clone().without_proofs();
        if self.prefix.damaged || !marks.clone().all(is_reached) || !marks.clone().any(has_proof) {
            return Err(DiskError::UnreadableLog { path: self.file.path.clone(), offset });
        }
        let sectors = self.unreadable.len();
        tracing::warn!(
            event = "log_sectors_rewritten",
            offset,
            sectors,
            "unused sectors of the log could not be read"
        );
        self.unreadable.iter().try_for_each(|&offset| self.file.write(offset, &[0; SECTOR_BYTES]))?;
        self.file.sync()
    }

    pub fn is_damaged(&self) -> bool {
        self.prefix.damaged
    }

    pub fn into_batches(self) -> Vec<bytes::Bytes> {
        self.prefix.batches
    }

    /// Cuts off whatever follows the valid prefix, and begins a new run.
    pub fn resume(self, mark: MarkFile, start: Start) -> Result<(Log, Vec<Bytes>)> {
        let FoundLog { context, file, note, mut head, prefix, missing, .. } = self;
        // The file is synced before the new head gives up the key to the copy.
        missing.into_iter().try_for_each(|(offset, frame)| file.write(offset, &frame))?;
        head.ext.copy_key = None;
        let cut_after_last_live_frame = |run: &Run| {
            let frame = prefix.frames.iter().rfind(|frame| frame.run == run.id)?;
            Some(Run { id: run.id, cut: Some(frame.last) })
        };
        head.runs = head.runs.iter().filter_map(cut_after_last_live_frame).collect();
        let run = RunId(fastrand::u64(..));
        head.runs.push(Run { id: run, cut: None });
        head.start = Some(start);

        let runs = head.runs.clone();
        let file = LogFile::resume(file, note, head)?;
        context.room.note_log(file.len());
        context.keep_ballast();
        let space = Space::around(0, prefix.frames.iter().map(|frame| frame.extent));
        let live = prefix.frames.iter().map(|frame| (prefix.last, frame.extent)).collect();
        let mut log =
            Log { context, file, mark, run, last: prefix.last, live, space, room: None, partner: None };
        if runs.len() > MAX_RUNS {
            merge_two_runs(&mut log, runs, &prefix.batches)?;
        }
        Ok((log, prefix.batches))
    }
}

/// Reads the piece at `start` a sector at a time, and notes those that fail. Returns `false` if the file is too short.
fn read_by_sectors(file: &DataFile, start: u64, piece: &mut [u8], unreadable: &mut Vec<u64>) -> Result<bool> {
    for (offset, sector) in (start..).step_by(SECTOR_BYTES).zip(piece.chunks_mut(SECTOR_BYTES)) {
        match file.read_device(offset, sector) {
            Ok(true) => {}
            Ok(false) => return Ok(false),
            Err(error) if unreadable.len() == MAX_UNREADABLE_SECTORS => return Err(error),
            Err(_) => {
                sector.fill(0);
                unreadable.push(offset);
            }
        }
    }
    Ok(true)
}

/// Copies the batches of the two neighbouring runs that hold the fewest bytes into one frame of a new run. That
/// frame counts, and the old ones cease to, only when the head says so. `batches` are all that the log holds.
fn merge_two_runs(log: &mut Log, mut runs: Vec<Run>, batches: &[Bytes]) -> Result<()> {
    let covered = log.last.0 - batches.len() as u64;
    // Run `n` holds `batches[bounds[n]..bounds[n + 1]]`.
    let cuts = runs.iter().filter_map(|run| Some((run.cut?.0 - covered) as usize));
    let bounds: Vec<usize> = std::iter::once(0).chain(cuts).collect();
    let pair = |first: usize| &batches[bounds[first]..bounds[first + 2]];
    let bytes = |&first: &usize| pair(first).iter().map(Bytes::len).sum::<usize>();
    let first = (0..bounds.len() - 2).min_by_key(bytes).expect("there are many runs");

    let merged = Run { id: RunId(fastrand::u64(..)), cut: runs[first + 1].cut };
    let first_batch = LogSeq(covered + bounds[first] as u64).next();
    let parts = pair(first).iter().map(|batch| &batch[..]);
    let extent = log.place_frame(frame::encoded_len(parts.clone()))?;
    log.file.write(extent, |out| frame::encode(merged.id, first_batch, parts, out))?;
    runs.splice(first..first + 2, [merged]);
    log.file.set_runs(runs)
}
