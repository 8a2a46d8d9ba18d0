//! Mutations of good encodings: what the targets in `fuzz/` do, briefly and on stable Rust.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use rightlink_disk::log::frame::{self, RunId, SECTOR_BYTES};
use rightlink_disk::log::scan::{Run, Scanner, scan};
use rightlink_disk::store::page;
use rightlink_protocol::storage::LogSeq;
use rightlink_tree::{Record, Records, Revision};

use crate::rig::batches;

fn records() -> impl Strategy<Value = Records> {
    // Pages of the second kind of value get compressed.
    let value = prop_oneof![vec(any::<u8>(), 0..140), vec(0..2u8, 0..140)];
    let revision = prop_oneof![4 => Just(0), 1 => 0..300u64, 1 => any::<u64>()];
    vec((vec(0..3u8, 0..6), proptest::option::of(value), revision), 0..12).prop_map(|drawn| {
        let mut records = Records::default();
        for (key, value, revision) in &drawn {
            records.insert(Record { key, value: value.as_deref(), revision: Revision(*revision) });
        }
        records
    })
}

fn encoded(records: &Records) -> Vec<u8> {
    let mut bytes = Vec::new();
    page::encode(records, &mut bytes);
    bytes
}

#[test]
fn a_page_of_text_is_compressed() {
    let mut records = Records::default();
    for key in 0..100u8 {
        records.insert(Record::new(&[key], Some(br#"{"status":"loaded","belt":4}"#)));
    }
    let bytes = encoded(&records);
    assert!(bytes.len() < records.bytes() / 2);
    assert_eq!(page::decode(&bytes), Some(records));
}

proptest! {
    #[test]
    fn a_page_survives_and_its_mutations_cause_no_panic(records in records(), byte: u8) {
        let bytes = encoded(&records);
        prop_assert_eq!(page::decode(&bytes), Some(records));
        for offset in 0..bytes.len() {
            prop_assert_eq!(page::decode(&bytes[..offset]), None);
            let mut mutated = bytes.clone();
            mutated[offset] = byte;
            if let Some(other) = page::decode(&mutated) {
                prop_assert_eq!(page::decode(&encoded(&other)), Some(other));
            }
        }
    }

    #[test]
    fn a_mutated_log_gives_a_prefix(
        frames in Just((0..10u64).collect::<Vec<_>>()).prop_shuffle(),
        covered in 0..30u64,
        damage in vec(any::<(Index, u8)>(), 0..5),
        piece_bytes in 100..20_000usize,
    ) {
        let mut file = Vec::new();
        for first in frames.into_iter().map(|frame| frame * 3 + 1) {
            let batches = batches(first..first + 3);
            let (start, batches) = (file.len(), batches.iter().map(|batch| &batch[..]));
            file.resize(start + frame::encoded_len(batches.clone()).next_multiple_of(SECTOR_BYTES), 0);
            frame::encode(RunId(1), LogSeq(first), batches, &mut file[start..]);
        }
        damage.iter().for_each(|(place, byte)| *place.get_mut(&mut file) = *byte);
        let prefix = scan(&file, &[Run { id: RunId(1), cut: None }], LogSeq(covered));
        prop_assert!(prefix.batches == batches(covered + 1..=prefix.last.0));
        let mut scanner = Scanner::new(&[Run { id: RunId(1), cut: None }], LogSeq(covered));
        file.chunks(piece_bytes).for_each(|piece| scanner.push(piece));
        prop_assert_eq!(format!("{:?}", scanner.finish()), format!("{prefix:?}"));
        // Each mutation can pass one more frame off as torn, but only at the end.
        prop_assert!(prefix.damaged || prefix.last.0 + 3 * damage.len() as u64 >= 30);
    }
}
