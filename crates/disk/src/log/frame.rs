//! A frame: the batches that shared one write and one sync.
//!
//! A frame starts on a sector boundary, with five little-endian u64s: its run, the number of its first
//! batch, the length of its body, the body's checksum, and the checksum of those four. In the body, each
//! batch follows its length, a u32.

use rightlink_protocol::storage::LogSeq;
use serde::{Deserialize, Serialize};

use crate::seal::checksum;

pub const SECTOR_BYTES: usize = 512;
const HEADER_BYTES: usize = 40;
const LENGTH_BYTES: usize = 4;

/// Drawn at random each time that the log is opened. No client learns it, so no value can pass for a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId(pub u64);

pub fn encoded_len<'a>(batches: impl Iterator<Item = &'a [u8]>) -> usize {
    HEADER_BYTES + batches.map(|batch| LENGTH_BYTES + batch.len()).sum::<usize>()
}

/// Fills all of `out`, which must hold [`encoded_len`] bytes or more.
pub fn encode<'a>(run: RunId, first: LogSeq, batches: impl Iterator<Item = &'a [u8]>, out: &mut [u8]) {
    let (header, body) = out.split_at_mut(HEADER_BYTES);
    let mut len = 0;
    for batch in batches {
        let batch_len = u32::try_from(batch.len()).expect("a batch is far below 4 GiB").to_le_bytes();
        for part in [&batch_len, batch] {
            body[len..len + part.len()].copy_from_slice(part);
            len += part.len();
        }
    }
    body[len..].fill(0);
    let fields = [run.0, first.0, len as u64, checksum(first.0, &body[..len])];
    let (summed, sum) = header.split_at_mut(32);
    summed.copy_from_slice(fields.map(u64::to_le_bytes).as_flattened());
    sum.copy_from_slice(&checksum(0, summed).to_le_bytes());
}

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub run: RunId,
    pub first: LogSeq,
    body_len: usize,
    body_sum: u64,
}

impl Header {
    /// The header at the front of `bytes`, if there is an intact one.
    pub fn decode(bytes: &[u8]) -> Option<Header> {
        let (fields, _) = bytes.get(..HEADER_BYTES)?.as_chunks();
        let [run, first, len, body_sum, sum] = std::array::from_fn(|i| u64::from_le_bytes(fields[i]));
        let body_len = u32::try_from(len).ok()? as usize;
        (checksum(0, &bytes[..32]) == sum).then_some(Header {
            run: RunId(run),
            first: LogSeq(first),
            body_len,
            body_sum,
        })
    }

    pub fn frame_len(&self) -> usize {
        HEADER_BYTES + self.body_len
    }

    /// The batches of the frame at the front of `bytes`, if its body is intact.
    pub fn batches<'a>(&self, bytes: &'a [u8]) -> Option<Vec<&'a [u8]>> {
        let body = bytes.get(HEADER_BYTES..self.frame_len())?;
        let mut rest = Some(body).filter(|body| checksum(self.first.0, body) == self.body_sum)?;
        let mut batches = Vec::new();
        while !rest.is_empty() {
            let (len, tail) = rest.split_first_chunk()?;
            let (batch, tail) = tail.split_at_checked(u32::from_le_bytes(*len) as usize)?;
            batches.push(batch);
            rest = tail;
        }
        Some(batches)
    }
}
