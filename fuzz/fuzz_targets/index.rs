//! No block of the index causes a panic, and what is taken from one is found under the key that it would be given.
#![no_main]

use rightlink_disk::store::index::entry::{Contents, page_key, row_key};
use rightlink_disk::store::page;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(block) = page::decode(bytes) else { return };
    let mut contents = Contents::default();
    if block.iter().try_for_each(|entry| contents.add(entry)).is_some() {
        let pages = contents.places.iter().map(|&(id, _)| page_key(id));
        let keys = pages.chain(contents.rows.iter().map(|(name, _)| row_key(name)));
        assert!(keys.eq(block.iter().filter(|entry| entry.value.is_some()).map(|entry| entry.key)));
    }
});
