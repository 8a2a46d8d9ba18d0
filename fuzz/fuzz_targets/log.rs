//! No file makes the scan of the log panic, or return a batch under the wrong number.
//!
//! A fuzzer cannot guess checksums, so the files are built from frames and then damaged.
#![no_main]

use rightlink_disk::log::frame::{self, RunId, SECTOR_BYTES};
use rightlink_disk::log::scan::{Run, scan};
use rightlink_protocol::storage::LogSeq;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A sector, a run, the first batch's number, and how many batches.
type Frame = (u8, bool, u8, u8);

libfuzzer_sys::fuzz_target!(|input: (u8, u8, Vec<Frame>, Vec<(u32, u8)>, u64, u64, &[u8])| {
    let (covered, cut, frames, damage, first, len, body) = input;
    let runs = [Run { id: RunId(0), cut: Some(LogSeq(cut.into())) }, Run { id: RunId(1), cut: None }];
    let prefix = scan(&damaged_file(&frames, &damage), &runs, LogSeq(covered.into()));
    assert_eq!(prefix.last.0, u64::from(covered) + prefix.batches.len() as u64);
    assert!(prefix.batches.iter().zip(u64::from(covered) + 1..).all(|(found, seq)| *found == batch(seq)));

    for len in [len, body.len() as u64] {
        scan(&forged_frame(first, len, body), &runs, LogSeq(first.wrapping_sub(covered.into())));
    }
});

/// A frame of these may span several sectors, so that a later one can lie inside it.
fn batch(seq: u64) -> Vec<u8> {
    seq.to_le_bytes().repeat(8 * (seq as usize % 50))
}

fn damaged_file(frames: &[Frame], damage: &[(u32, u8)]) -> Vec<u8> {
    let mut file = vec![0; 40 * SECTOR_BYTES];
    for &(sector, run, first, count) in frames {
        let batches: Vec<_> = (u64::from(first)..).take(usize::from(count % 8)).map(batch).collect();
        let batches = batches.iter().map(Vec::as_slice);
        let out = &mut file[usize::from(sector % 32) * SECTOR_BYTES..][..frame::encoded_len(batches.clone())];
        frame::encode(RunId(run.into()), LogSeq(first.into()), batches, out);
    }
    for &(offset, bits) in damage {
        match file.get_mut(offset as usize % (48 * SECTOR_BYTES)) {
            Some(byte) => *byte ^= bits,
            None => file.truncate(file.len().saturating_sub(65 * usize::from(bits))),
        }
    }
    file
}

/// Nonsense under good checksums.
fn forged_frame(first: u64, len: u64, body: &[u8]) -> Vec<u8> {
    let header = [1, first, len, xxh3_64_with_seed(body, first)].map(u64::to_le_bytes).concat();
    // The error-correcting codes are not looked at while the checksums hold.
    [&header[..], &xxh3_64_with_seed(&header, 0).to_le_bytes(), &[0; 16], body].concat()
}
