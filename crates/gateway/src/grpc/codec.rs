//! tonic's codec with smaller buffers. By default each call takes two of 8 KiB, for messages that mostly have 200 bytes.

use std::marker::PhantomData;

use prost::Message;
use tonic::codec::{BufferSettings, Codec};
use tonic_prost::{ProstDecoder, ProstEncoder};

const FIRST_BYTES: usize = 256;
/// A stream's messages are sent once they have this many bytes, as by default.
const PIECE_BYTES: usize = 32 * 1024;

pub struct Thrifty<T, U>(PhantomData<(T, U)>);

impl<T, U> Default for Thrifty<T, U> {
    fn default() -> Self {
        Thrifty(PhantomData)
    }
}

impl<T: Message + 'static, U: Message + Default + 'static> Codec for Thrifty<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = ProstDecoder<U>;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(BufferSettings::new(FIRST_BYTES, PIECE_BYTES))
    }

    fn decoder(&mut self) -> Self::Decoder {
        ProstDecoder::new(BufferSettings::new(FIRST_BYTES, PIECE_BYTES))
    }
}
