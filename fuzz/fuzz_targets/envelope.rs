//! No bytes from a peer make the decoder panic, and what does decode has one stable encoding.
#![no_main]

use rightlink_protocol::{Envelope, codec};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(envelope) = codec::decode::<Envelope>(bytes) {
        let again = codec::encode(&envelope);
        assert_eq!(codec::encode(&codec::decode::<Envelope>(&again).unwrap()), again);
    }
});
