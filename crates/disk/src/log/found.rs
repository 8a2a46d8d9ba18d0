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
use crate::space::{Extent, Space};
use crate::stamp::DiskId;

/// As many as fit in the head. It takes this many starts, each of which logs something and none of which
/// reaches a checkpoint, to push out a run that is needed. That loss is then found as damage.
const MAX_RUNS: usize = 190;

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
        lost |= !file.read_device(0, &mut bytes)?;
        head.len = bytes.len() as u64;

        let mut prefix = scan(&bytes, &head.runs, covered);
        prefix.damaged |= lost;
        Ok(FoundLog { context: context.clone(), file, note, head, prefix })
    }

    pub fn is_damaged(&self) -> bool {
        self.prefix.damaged
    }

    pub fn last(&self) -> LogSeq {
        self.prefix.last
    }

    /// Cuts off whatever follows the valid prefix, and begins a new run.
    pub fn resume(self, mark: MarkFile) -> Result<(Log, Vec<Bytes>)> {
        let FoundLog { context, file, note, mut head, prefix } = self;
        let cut_after_last_live_frame = |run: &Run| {
            let frame = prefix.frames.iter().rfind(|frame| frame.run == run.id)?;
            Some(Run { id: run.id, cut: Some(frame.last) })
        };
        head.runs = head.runs.iter().filter_map(cut_after_last_live_frame).collect();
        head.runs.drain(..head.runs.len().saturating_sub(MAX_RUNS));
        let run = RunId(fastrand::u64(..));
        head.runs.push(Run { id: run, cut: None });

        let file = LogFile::resume(file, note, head)?;
        let used = merge(prefix.frames.iter().map(|frame| file.padded(frame.extent)).collect());
        let space = Space::around(0, used.iter().copied());
        let live = used.into_iter().map(|extent| (prefix.last, extent)).collect();
        let log = Log { context, file, mark, run, last: prefix.last, live, space, is_full: false };
        Ok((log, prefix.batches))
    }
}

/// Frames share sectors if the file has been copied from a disk with smaller ones.
fn merge(mut extents: Vec<Extent>) -> Vec<Extent> {
    extents.sort_unstable();
    extents.dedup_by(|next, merged| {
        let touches = next.offset <= merged.end();
        if touches {
            merged.len = next.end().max(merged.end()) - merged.offset;
        }
        touches
    });
    extents
}
