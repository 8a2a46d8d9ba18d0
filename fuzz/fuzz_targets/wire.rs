//! No stream makes a decoder panic, and what does decode survives being sent on.
#![no_main]

use bytes::{Bytes, BytesMut};
use rightlink_wire::{Hello, MAX_CLIENT_FRAME, Request, Response, frame};

macro_rules! survives {
    ($message:ty, $payload:expr) => {
        if let Ok(message) = <$message>::decode($payload.clone()) {
            let mut again = Vec::new();
            message.clone().encode_frame(&mut again);
            assert_eq!(<$message>::decode(Bytes::from(again).slice(4..)).unwrap(), message);
        }
    };
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut stream = BytesMut::from(bytes);
    let framed = std::iter::from_fn(|| frame::split(&mut stream, MAX_CLIENT_FRAME).ok()?);
    for payload in framed.chain([Bytes::copy_from_slice(bytes)]) {
        survives!(Hello, payload);
        survives!(Request, payload);
        survives!(Response, payload);
    }
});
