//! The checksums of a link without TLS.
//!
//! TCP's 16 bits miss some damage, and a machine would save a damaged record under a fresh checksum. So each frame's payload
//! begins with the complement of the frame's length, and a CRC-32 of the rest. The length is checked by itself, because the
//! receiver would otherwise wait for up to 16 MiB before it found out.

use bytes::{Bytes, BytesMut};

use crate::{WireError, frame};

const WORD: usize = size_of::<u32>();
/// What the checks add to a frame.
pub const BYTES: usize = 2 * WORD;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the network has damaged what was sent")]
pub struct Damaged;

/// Whether the frames after a connection's greetings have checksums.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Framing {
    pub has_checksums: bool,
}

impl Framing {
    /// Appends the one frame that `encode_frame` appends, with its checks if it needs them.
    #[inline]
    pub fn write(self, out: &mut Vec<u8>, encode_frame: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        out.resize(start + self.extra_bytes(), 0);
        encode_frame(out);
        if self.has_checksums {
            let (header, payload) = out[start..].split_at_mut(WORD + BYTES);
            let [complement, crc] = checks_of(payload);
            header.copy_from_slice([complement.map(|byte| !byte), complement, crc].as_flattened());
        }
    }

    /// Does as [`frame::split`], and verifies and removes the checks.
    #[inline]
    pub fn split(self, buffer: &mut BytesMut, max_len: usize) -> Result<Option<Bytes>, WireError> {
        if !self.has_checksums {
            return frame::split(buffer, max_len);
        }
        check_length(buffer)?;
        Ok(frame::split(buffer, max_len + BYTES)?.map(open).transpose()?)
    }

    /// Does as [`frame::peek`] for a frame that is sound and no longer than `max_len`. [`Framing::split`] says what is wrong with any other.
    #[inline]
    pub fn peek(self, input: &[u8], max_len: usize) -> Option<(&[u8], usize)> {
        let (frame, len) = frame::peek(input)?;
        let (checks, payload) = frame.split_at_checked(self.extra_bytes())?;
        let is_sound = || !self.has_checksums || checks == checks_of(payload).as_flattened();
        (payload.len() <= max_len && is_sound()).then_some((payload, len))
    }

    pub fn extra_bytes(self) -> usize {
        if self.has_checksums { BYTES } else { 0 }
    }
}

/// Verifies a frame that is dropped as it arrives.
pub struct Passing {
    header_left: usize,
    expected: [u8; WORD],
    hasher: crc32fast::Hasher,
}

impl Passing {
    /// Takes the beginning of the frame, and returns nothing unless that has its checks.
    pub fn of(input: &[u8]) -> Option<Passing> {
        let &expected = input.as_chunks::<WORD>().0.get(2)?;
        Some(Passing { header_left: WORD + BYTES, expected, hasher: crc32fast::Hasher::new() })
    }

    /// Takes the frame's next bytes, from its very first on.
    pub fn pass(&mut self, bytes: &[u8]) {
        let (header, payload) = bytes.split_at(self.header_left.min(bytes.len()));
        self.header_left -= header.len();
        self.hasher.update(payload);
    }

    pub fn finish(self) -> Result<(), Damaged> {
        (self.hasher.finalize().to_be_bytes() == self.expected).then_some(()).ok_or(Damaged)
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

#[test]
fn no_flipped_bit_passes_and_none_leaves_the_reader_waiting() {
    let (framing, mut sent) = (Framing { has_checksums: true }, Vec::new());
    framing.write(&mut sent, |out| frame::write(out, |out| out.extend(b"dock 4")));
    assert_eq!(framing.split(&mut sent[..].into(), 6), Ok(Some("dock 4".into())));
    assert_eq!([5, 6].map(|most| framing.peek(&sent, most)), [None, Some((&b"dock 4"[..], sent.len()))]);
    let pass = |bytes: &[u8]| {
        let mut passing = Passing::of(bytes).unwrap();
        bytes.chunks(5).for_each(|part| passing.pass(part));
        passing.finish()
    };
    assert_eq!(pass(&sent), Ok(()));
    for bit in 0..8 * sent.len() {
        let mut damaged = BytesMut::from(&sent[..]);
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(bit < 8 * BYTES || pass(&damaged).is_err());
        assert_eq!(framing.peek(&damaged, 6), None);
        assert_eq!(framing.split(&mut damaged, 6), Err(Damaged.into()));
    }
}
