//! The checksums of a link without TLS.
//!
//! TCP's 16 bits miss some damage, and a follower would save a damaged entry under a fresh checksum. So each frame's payload
//! begins with the complement of the frame's length, and a CRC-32 of the rest. The length is checked by itself, because the
//! receiver would otherwise wait for up to 16 MiB before it found out.

use bytes::Bytes;
use rightlink_protocol::codec;
use rightlink_wire::{Format, PeerHello, frame};

const WORD: usize = size_of::<u32>();
/// What the checks add to a frame.
pub const BYTES: usize = 2 * WORD;

#[derive(Debug, thiserror::Error)]
#[error("the network has damaged what a machine sent")]
pub struct Damaged;

/// Returns the checksum of all that a link takes from a greeting. The cluster's id must match anyway.
pub fn of_greeting(hello: &PeerHello, format: Option<Format>) -> u32 {
    let PeerHello { from, to, address, start, checksum: _ } = hello;
    crc32fast::hash(&codec::encode(&(from, to, address, start, format.map(|format| format.writes))))
}

/// Checks a greeting, and says whether it offers checksums.
pub fn is_offered(hello: &PeerHello, format: Option<Format>) -> Result<bool, Damaged> {
    match hello.checksum {
        Some(checksum) if checksum != of_greeting(hello, format) => Err(Damaged),
        checksum => Ok(checksum.is_some()),
    }
}

/// Appends a frame that has its checks, and then whatever `payload` appends.
pub fn write_frame(out: &mut Vec<u8>, payload: impl FnOnce(&mut Vec<u8>)) {
    frame::write(out, |out| {
        let start = out.len();
        out.extend_from_slice(&[0; BYTES]);
        payload(out);
        let (place, payload) = out[start..].split_at_mut(BYTES);
        place.copy_from_slice(checks_of(payload).as_flattened());
    });
}

/// Returns a frame's payload without its checks.
pub fn open(frame: Bytes) -> Result<Bytes, Damaged> {
    let (checks, payload) = frame.split_at_checked(BYTES).ok_or(Damaged)?;
    (checks == checks_of(payload).as_flattened()).then(|| frame.slice(BYTES..)).ok_or(Damaged)
}

/// Checks the length of a frame of which only the beginning has come.
pub fn check_length(input: &[u8]) -> Result<(), Damaged> {
    match input.as_chunks::<WORD>().0 {
        [length, complement, ..] if length.map(|byte| !byte) != *complement => Err(Damaged),
        _ => Ok(()),
    }
}

fn checks_of(payload: &[u8]) -> [[u8; WORD]; 2] {
    [!((BYTES + payload.len()) as u32), crc32fast::hash(payload)].map(u32::to_be_bytes)
}
