//! Framing: a big-endian `u32` length, then that many bytes.

use bytes::{Buf, Bytes, BytesMut};

use crate::WireError;

/// The longest frame that a machine takes from a client. Pages of rows stay below it too, but operators'
/// reports may not, so a client takes frames of up to [`MAX_PEER_FRAME`].
pub const MAX_CLIENT_FRAME: usize = 1024 * 1024;
/// The longest frame that a machine sends. Envelopes between machines stay far below it.
pub const MAX_PEER_FRAME: usize = 16 * 1024 * 1024;

const HEADER_BYTES: usize = 4;

/// Takes the first frame's payload out of `buffer`, or leaves it alone if the frame has not all arrived.
///
/// A length beyond `max_len` fails at once, so a garbage header cannot make the caller buffer gigabytes.
#[inline]
pub fn split(buffer: &mut BytesMut, max_len: usize) -> Result<Option<Bytes>, WireError> {
    let Some(&header) = buffer.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let len = u32::from_be_bytes(header) as usize;
    if len > max_len {
        return Err(WireError::FrameTooLong { len, limit: max_len });
    }
    if buffer.len() - HEADER_BYTES < len {
        return Ok(None);
    }
    buffer.advance(HEADER_BYTES);
    Ok(Some(buffer.split_to(len).freeze()))
}

/// Returns the first frame's payload and the length of that frame, if all of it has arrived.
#[inline]
pub fn peek(input: &[u8]) -> Option<(&[u8], usize)> {
    let (&header, rest) = input.split_first_chunk::<HEADER_BYTES>()?;
    let payload = rest.get(..u32::from_be_bytes(header) as usize)?;
    Some((payload, HEADER_BYTES + payload.len()))
}

/// Appends a frame whose payload is whatever `payload` appends.
#[inline]
pub fn write(out: &mut Vec<u8>, payload: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    payload(out);
    let len = u32::try_from(out.len() - start - HEADER_BYTES).expect("no message comes near 4 GiB");
    out[start..start + HEADER_BYTES].copy_from_slice(&len.to_be_bytes());
}

pub(crate) fn write_message(out: &mut Vec<u8>, message: &impl prost::Message) {
    write(out, |out| message.encode_raw(out));
}

pub(crate) fn read_message<M: prost::Message + Default>(payload: Bytes) -> Result<M, WireError> {
    M::decode(payload).map_err(WireError::malformed)
}
