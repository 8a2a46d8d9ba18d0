//! Bytes that decode as a page give records that survive being written and read again.
#![no_main]

use rightlink_disk::store::page;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(records) = page::decode(bytes) {
        let mut again = Vec::new();
        page::encode(&records, &mut again);
        assert_eq!(page::decode(&again), Some(records));
    }
});
