//! Finding the valid prefix of the log among the frames of the file, which may lie in any order.

use bytes::Bytes;
use rightlink_protocol::storage::LogSeq;
use serde::{Deserialize, Serialize};

use super::frame;
use super::frame::{Header, RunId, SECTOR_BYTES};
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

struct Found {
    header: Header,
    offset: u64,
    /// None at all if the body is damaged, torn or partly written over.
    batches: Vec<Bytes>,
}

/// Takes the file in pieces, and keeps only the frames that the checkpoint does not cover. After checkpoints have
/// stalled, the file may be far larger than the memory.
pub struct Scanner<'a> {
    runs: &'a [Run],
    covered: LogSeq,
    /// The bytes from `offset` on that have not been looked at, since the frame which they begin is not whole yet.
    rest: Vec<u8>,
    offset: u64,
    found: Vec<Found>,
}

/// Scans a file that is all in memory.
pub fn scan(file: &[u8], runs: &[Run], covered: LogSeq) -> Prefix {
    let mut scanner = Scanner::new(runs, covered);
    scanner.push(file);
    scanner.finish()
}

impl Scanner<'_> {
    pub fn new(runs: &[Run], covered: LogSeq) -> Scanner<'_> {
        Scanner { runs, covered, rest: Vec::new(), offset: 0, found: Vec::new() }
    }

    /// Takes the next bytes of the file.
    pub fn push(&mut self, piece: &[u8]) {
        self.rest.extend_from_slice(piece);
        self.find_frames(false);
    }

    pub fn finish(mut self) -> Prefix {
        self.find_frames(true);
        self.found.sort_by_key(|frame| frame.header.first);
        let mut prefix = Prefix { last: self.covered, ..Prefix::default() };
        for Found { header, offset, batches } in self.found {
            let Some(known) = prefix.last.0.checked_sub(header.first.0 - 1) else {
                // A frame is written only after the one before it is synced. So this gap is no torn write.
                prefix.damaged = true;
                break;
            };
            let new = batches.get(known as usize..).unwrap_or_default();
            if !new.is_empty() {
                prefix.batches.extend_from_slice(new);
                prefix.last = LogSeq(prefix.last.0.saturating_add(new.len() as u64));
                let len = header.frame_len().next_multiple_of(SECTOR_BYTES) as u64;
                prefix.frames.push(Live {
                    run: header.run,
                    last: prefix.last,
                    extent: Extent { offset, len },
                });
            }
        }
        // An earlier start found the log whole up to its cut.
        prefix.damaged |= self.runs.iter().any(|run| run.cut.is_some_and(|cut| cut > prefix.last));
        prefix
    }

    fn find_frames(&mut self, is_at_end: bool) {
        let counts = |header: &Header| {
            let run = self.runs.iter().find(|run| run.id == header.run);
            header.first.0 > 0 && run.is_some_and(|run| run.cut.is_none_or(|cut| header.first <= cut))
        };
        let mut done = 0;
        while let Some(bytes) = self.rest.get(done..).filter(|bytes| !bytes.is_empty()) {
            let header = Header::decode(bytes).filter(counts);
            let len = header.map_or(SECTOR_BYTES, |header| header.frame_len().next_multiple_of(SECTOR_BYTES));
            if len > bytes.len() && !is_at_end {
                break;
            }
            let body = header.and_then(|header| header.body(bytes));
            let batches = body.as_deref().and_then(frame::batches).unwrap_or_default();
            let is_needed =
                |header: &Header| (header.first.0 - 1).saturating_add(batches.len() as u64) > self.covered.0;
            if let Some(header) = header.filter(is_needed) {
                let batches = batches.into_iter().map(Bytes::copy_from_slice).collect();
                self.found.push(Found { header, offset: self.offset + done as u64, batches });
            }
            // A broken frame may have newer ones inside it.
            done += if body.is_some() { len } else { SECTOR_BYTES };
        }
        self.rest.drain(..done.min(self.rest.len()));
        self.offset += done as u64;
    }
}
