//! A damaged log yields its valid prefix, and says so unless the damage could be a torn last write.

use std::fs;

use crate::rig::*;

/// A frame's header, and the length of its first batch.
const BEFORE_BATCH: usize = 60;
/// The error-correcting code that follows a header's fields, and a frame's body.
const CODE: usize = 16;

/// Eight batches, and where each frame starts and ends.
fn eight_batches(rig: &Rig) -> Vec<std::ops::Range<usize>> {
    rig.open().0.append_all(1..=8);
    (1..=8)
        .map(|seq| (rig.find("log", &batch(seq)), batch(seq).len()))
        .map(|(at, len)| at - BEFORE_BATCH..at + len)
        .collect()
}

#[test]
fn a_flipped_bit_costs_nothing() {
    let rig = Rig::in_memory();
    let frames = eight_batches(&rig);
    let backup = rig.backup();
    for frame in frames {
        for offset in
            frame.clone().take(64).chain(frame.clone().step_by(97)).chain(frame.end - 4..frame.end + CODE)
        {
            rig.restore(&backup);
            rig.flip("log", offset, offset);
            let (_, recovered) = rig.open();
            assert!(!recovered.damaged && recovered.log == batches(1..=8), "offset {offset}");
        }
    }
}

#[test]
fn worse_damage_ends_the_log_at_its_frame() {
    let rig = Rig::in_memory();
    let frames = eight_batches(&rig);
    let backup = rig.backup();
    for (frame, intact) in frames.into_iter().zip(0..) {
        let (fields, body) = (frame.start..frame.start + 40, frame.start + 40 + CODE..frame.end);
        for offset in fields.chain(body.clone().take(8)).chain(body.step_by(97)).chain([frame.end - 1]) {
            rig.restore(&backup);
            rig.garble("log", offset, offset);
            let (_, recovered) = rig.open();
            assert_eq!(recovered.log, batches(1..=intact), "offset {offset}");
            assert_eq!(recovered.damaged, intact < 7, "offset {offset}");
        }
    }
}

#[test]
fn a_truncated_log_is_damaged_wherever_it_ends() {
    let rig = Rig::in_memory();
    let frames = eight_batches(&rig);
    let backup = rig.backup();
    for len in frames.iter().flat_map(|frame| [frame.start, frame.start + 7, frame.end - 1, frame.end]) {
        rig.restore(&backup);
        rig.truncate("log", len);
        let intact = frames.iter().filter(|frame| frame.end <= len).count() as u64;
        let (open, recovered) = rig.open();
        assert!(recovered.damaged && recovered.log == batches(1..=intact), "length {len}");
        open.append_all(intact + 1..=12);
        drop(open);
        assert_eq!(rig.open().1.log, batches(1..=12));
    }
}

#[test]
fn either_file_of_the_head_is_enough_and_restores_the_other() {
    let rig = Rig::in_memory();
    eight_batches(&rig);
    for name in [HEAD[0], HEAD[1], HEAD[0]] {
        fs::write(rig.path(name), [0; 8192]).unwrap();
        let (_, recovered) = rig.open();
        assert!(!recovered.damaged && recovered.log == batches(1..=8), "{name}");
    }
}

#[test]
fn a_missing_file_of_the_log_is_damage_and_spares_the_store() {
    for names in [&["log"][..], &HEAD] {
        let rig = Rig::new();
        eight_batches(&rig);
        rig.open().0.store(covering(2, adding(1..=3)));
        names.iter().for_each(|name| fs::remove_file(rig.path(name)).unwrap());
        let (open, recovered) = rig.open();
        assert!(recovered.damaged && recovered.log.is_empty());
        assert_holds(&open, &recovered, 1..=3);
    }
}

#[test]
fn a_write_that_lost_any_one_sector_is_cut_off_quietly() {
    let rig = Rig::in_memory();
    eight_batches(&rig);
    let large = noise(9, 10_000);
    rig.open().0.append(9, large.clone());
    let (start, backup) = (rig.find("log", &large) - BEFORE_BATCH, rig.backup());
    for sector in (start..start + large.len()).step_by(512) {
        let mut torn = backup.clone();
        torn.0.get_mut("log").unwrap()[sector..sector + 512].fill(0);
        rig.restore(&torn);
        let (open, recovered) = rig.open();
        assert!(!recovered.damaged && recovered.log == batches(1..=8));
        open.append_all(9..=10);
        drop(open);
        let (_, recovered) = rig.open();
        assert!(!recovered.damaged && recovered.log == batches(1..=10));
    }
}

#[test]
fn discarded_batches_stay_discarded_even_if_the_damage_heals() {
    let rig = Rig::new();
    let fourth = eight_batches(&rig)[3].clone();
    rig.garble("log", fourth.start, 0);
    assert_eq!(rig.open().1.log, batches(1..=3));
    rig.garble("log", fourth.start, 0);
    let (open, recovered) = rig.open();
    assert_eq!(recovered.log, batches(1..=3));

    // A new fourth batch, of the same size, lines up with the old fifth.
    let new = noise(99, batch(4).len());
    open.append(4, new.clone());
    drop(open);
    assert_eq!(rig.open().1.log, [batch(1), batch(2), batch(3), new]);
}

#[test]
fn damage_is_reported_until_a_checkpoint() {
    let rig = Rig::new();
    let second = eight_batches(&rig)[1].clone();
    rig.garble("log", second.end - 1, 0);
    assert!(rig.open().1.damaged);
    let (open, recovered) = rig.open();
    assert!(recovered.damaged);
    open.store(covering(1, adding(1..=1)));
    drop(open);
    assert!(!rig.open().1.damaged);
}

#[test]
fn damage_to_batches_that_a_checkpoint_covers_is_no_loss() {
    let rig = Rig::new();
    let frames = eight_batches(&rig);
    rig.open().0.store(covering(4, adding(1..=1)));
    rig.garble("log", frames[3].end - 1, 0);
    let (_, recovered) = rig.open();
    assert!(!recovered.damaged && recovered.log == batches(5..=8));
}

#[test]
fn a_last_batch_that_a_start_has_seen_whole_cannot_pass_for_torn() {
    let rig = Rig::new();
    let frames = eight_batches(&rig);
    drop(rig.open());
    rig.garble("log", frames[7].end - 1, 0);
    assert!(rig.open().1.damaged);
}
