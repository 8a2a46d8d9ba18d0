//! tonic's codec, with checksums and smaller buffers. By default each call takes two of 8 KiB, for messages that mostly have 200 bytes.
//!
//! Without TLS, only TCP's 16 bits check a call. So a request may begin with a field that has the CRC-32 of the rest, and its
//! responses then do too, each over all of them so far. Whoever does not know the field skips it.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::{Buf, BufMut};
use prost::Message;
use rightlink_wire::checksum::Damaged;
use tonic::Status;
use tonic::codec::{BufferSettings, Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic_prost::{ProstDecoder, ProstEncoder};

const FIRST_BYTES: usize = 256;
/// A stream's messages are sent once they have this many bytes, as by default.
const PIECE_BYTES: usize = 32 * 1024;
/// In protobuf, this introduces field 2047 as a `fixed32`.
const CHECKSUM_TAG: &[u8] = &[0xfd, 0x7f];

/// The codec of one call, and also its encoder and its decoder.
pub struct Thrifty<T, U> {
    has_checksums: Arc<AtomicBool>,
    /// The checksum of the responses so far.
    sent: crc32fast::Hasher,
    messages: PhantomData<(T, U)>,
}

impl<T, U> Default for Thrifty<T, U> {
    fn default() -> Self {
        Thrifty { has_checksums: Arc::default(), sent: crc32fast::Hasher::new(), messages: PhantomData }
    }
}

fn buffers() -> BufferSettings {
    BufferSettings::new(FIRST_BYTES, PIECE_BYTES)
}

impl<T: Message + 'static, U: Message + Default + 'static> Codec for Thrifty<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Thrifty { has_checksums: self.has_checksums.clone(), ..Thrifty::default() }
    }

    fn decoder(&mut self) -> Self {
        self.encoder()
    }
}

impl<T: Message, U> Encoder for Thrifty<T, U> {
    type Item = T;
    type Error = Status;

    fn encode(&mut self, message: T, out: &mut EncodeBuf<'_>) -> Result<(), Status> {
        if !self.has_checksums.load(Relaxed) {
            return ProstEncoder::new(buffers()).encode(message, out);
        }
        let bytes = message.encode_to_vec();
        self.sent.update(&bytes);
        [CHECKSUM_TAG, &self.sent.clone().finalize().to_le_bytes(), &bytes]
            .iter()
            .for_each(|part| out.put_slice(part));
        Ok(())
    }

    fn buffer_settings(&self) -> BufferSettings {
        buffers()
    }
}

impl<T, U: Message + Default> Decoder for Thrifty<T, U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, input: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        if let Some((checksum, rest)) =
            input.chunk().strip_prefix(CHECKSUM_TAG).and_then(<[u8]>::split_first_chunk)
        {
            if crc32fast::hash(rest).to_le_bytes() != *checksum {
                return Err(Status::unavailable(Damaged.to_string()));
            }
            self.has_checksums.store(true, Relaxed);
        }
        ProstDecoder::new(buffers()).decode(input)
    }

    fn buffer_settings(&self) -> BufferSettings {
        buffers()
    }
}
