//! Finding the valid prefix of the log among the frames of the file, which may lie in any order.

use std::borrow::Cow;

use bytes::Bytes;
use rightlink_protocol::storage::LogSeq;
use serde::{Deserialize, Serialize};

use super::frame::{self, Header, RunId, SECTOR_BYTES};
use crate::space::Extent;

/// The frames that one opening of the log wrote, or the one frame into which two such runs were merged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Run {
    pub id: RunId,
    /// Where the next opening cut the log. The run's later batches are void for ever, however intact.
    pub cut: Option<LogSeq>,
}

/// A frame that is still needed.
#[derive(Clone, Copy, Debug)]
pub struct Live {
    pub run: RunId,
    pub last: LogSeq,
    pub extent: Extent,
}

#[derive(Debug, Default)]
pub struct Prefix {
    /// The batches that follow the checkpoint, without a gap.
    pub batches: Vec<Bytes>,
    pub frames: Vec<Live>,
    /// The number of the last batch, or else of the last that the checkpoint covers.
    pub last: LogSeq,
    pub damaged: bool,
}

struct Found<'a> {
    header: Header,
    offset: usize,
    /// `None` if the body is damaged, torn or partly written over.
    body: Option<Cow<'a, [u8]>>,
}

pub fn scan(file: &[u8], runs: &[Run], covered: LogSeq) -> Prefix {
    let mut found = find_frames(file, runs);
    found.sort_by_key(|frame| frame.header.first);
    let mut prefix = Prefix { last: covered, ..Prefix::default() };
    for Found { header, offset, body } in found {
        let Some(known) = prefix.last.0.checked_sub(header.first.0 - 1) else {
            // A frame is written only after the one before it is synced. So this gap is no torn write.
            prefix.damaged = true;
            break;
        };
        let batches = body.as_deref().and_then(frame::batches);
        let new = batches.as_deref().and_then(|batches| batches.get(known as usize..)).unwrap_or_default();
        if !new.is_empty() {
            prefix.batches.extend(new.iter().map(|batch| Bytes::copy_from_slice(batch)));
            prefix.last = LogSeq(prefix.last.0.saturating_add(new.len() as u64));
            let len = header.frame_len().next_multiple_of(SECTOR_BYTES);
            let extent = Extent { offset: offset as u64, len: len as u64 };
            prefix.frames.push(Live { run: header.run, last: prefix.last, extent });
        }
    }
    // An earlier start found the log whole up to its cut.
    prefix.damaged |= runs.iter().any(|run| run.cut.is_some_and(|cut| cut > prefix.last));
    prefix
}

fn find_frames<'a>(file: &'a [u8], runs: &[Run]) -> Vec<Found<'a>> {
    let counts = |header: &Header| {
        let run = runs.iter().find(|run| run.id == header.run);
        header.first.0 > 0 && run.is_some_and(|run| run.cut.is_none_or(|cut| header.first <= cut))
    };
    let (mut found, mut offset) = (Vec::new(), 0);
    while offset < file.len() {
        let mut step = SECTOR_BYTES;
        if let Some(header) = Header::decode(&file[offset..]).filter(counts) {
            let body = header.body(&file[offset..]);
            // A broken frame may have newer ones inside it.
            if body.is_some() {
                step = header.frame_len().next_multiple_of(SECTOR_BYTES);
            }
            found.push(Found { header, offset, body });
        }
        offset += step;
    }
    found
}
