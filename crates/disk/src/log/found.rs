//! The log as a start finds it, before anything is written to it.

use std::sync::Arc;

use bytes::Bytes;
use rightlink_protocol::storage::LogSeq;

use super::file::{Head, LogFile};
use super::frame::RunId;
use super::scan::{Prefix, Run, scan};
use super::{FILE, HEAD_FILE, Log};
use crate::context::Context;
use crate::error::Result;
use crate::file::DataFile;
use crate::mark::MarkFile;
use crate::note::Note;
use crate::space::Space;
use crate::stamp::DiskId;

/// Each start that logs something adds a run to the head, which has room for about 190, and only a checkpoint
/// removes any. So a start that finds more than this many merges two of them.
const MAX_RUNS: usize = 32;
/// The file is read in pieces of this size.
const READ_BYTES: usize = 4 << 20;

pub(crate) struct FoundLog {
    context: Arc<Context>,
    file: DataFile,
    note: Note,
    head: Head,
    prefix: Prefix,
}

impl FoundLog {
    pub fn create(context: &Arc<Context>, disk: DiskId) -> Result<FoundLog> {
        let mut log = FoundLog::read(context, disk, LogSeq(0))?;
        log.prefix.damaged = false;
        log.note.write(&log.head)?;
        Ok(log)
    }

    pub fn read(context: &Arc<Context>, disk: DiskId, covered: LogSeq) -> Result<FoundLog> {
        let file = DataFile::open(context, FILE)?;
        let (note, head) = Note::open::<Head>(context, HEAD_FILE)?;
        let head = head.filter(|head| head.disk == disk);
        let mut lost = head.is_none();
        let mut head = head.unwrap_or(Head { disk, len: 0, runs: Vec::new() });

        let mut bytes = vec![0; file.len()?.min(head.len) as usize];
        lost |= (bytes.len() as u64) < head.len;
        for (offset, piece) in (0..).step_by(READ_BYTES).zip(bytes.chunks_mut(READ_BYTES)) {
            lost |= !file.read_device(offset, piece)?;
        }
        head.len = bytes.len() as u64;

        let mut prefix = scan(&bytes, &head.runs, covered);
        prefix.damaged |= lost;
        Ok(FoundLog { context: context.clone(), file, note, head, prefix })
    }

    pub fn is_damaged(&self) -> bool {
        self.prefix.damaged
    }

    /// Cuts off whatever follows the valid prefix, and begins a new run.
    pub fn resume(self, mark: MarkFile) -> Result<(Log, Vec<Bytes>)> {
        let FoundLog { context, file, note, mut head, prefix } = self;
        let cut_after_last_live_frame = |run: &Run| {
            let frame = prefix.frames.iter().rfind(|frame| frame.run == run.id)?;
            Some(Run { id: run.id, cut: Some(frame.last) })
        };
        head.runs = head.runs.iter().filter_map(cut_after_last_live_frame).collect();
        let run = RunId(fastrand::u64(..));
        head.runs.push(Run { id: run, cut: None });

        let runs = head.runs.clone();
        let file = LogFile::resume(file, note, head)?;
        let space = Space::around(0, prefix.frames.iter().map(|frame| frame.extent));
        let live = prefix.frames.iter().map(|frame| (prefix.last, frame.extent)).collect();
        let mut log = Log { context, file, mark, run, last: prefix.last, live, space, room: None };
        if runs.len() > MAX_RUNS {
            merge_two_runs(&mut log, runs, &prefix.batches)?;
        }
        Ok((log, prefix.batches))
    }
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
    log.write_frame(merged.id, first_batch, pair(first).iter().map(|batch| &batch[..]))?;
    runs.splice(first..first + 2, [merged]);
    log.file.set_runs(runs)
}
