//! A damaged page reads as missing. Damaged rows are never served: the store starts again, empty.

use std::fs;

use rightlink_protocol::storage::StoreWrite;

use crate::rig::*;

fn three_checkpoints(rig: &Rig) -> Backup {
    let (open, _) = rig.open();
    for round in 0..3 {
        open.append(round + 1, batch(round + 1));
        open.store(covering(round + 1, adding(round * 20..round * 20 + 20)));
    }
    open.append_all(4..=5);
    drop(open);
    rig.backup()
}

/// Says whether the store was lost.
fn assert_all_or_nothing(rig: &Rig, what: &str) -> bool {
    let (open, recovered) = rig.open();
    if recovered.damaged {
        assert!(recovered.rows.is_empty() && recovered.pages.is_empty(), "{what}");
        assert!(recovered.log.is_empty() && recovered.covered.0 == 0, "{what}");
        assert!(rig.path("damaged/pages").exists(), "{what}");
    } else {
        assert_holds(&open, &recovered, 0..60);
        assert_eq!(recovered.log, batches(4..=5), "{what}");
    }
    open.store(adding(100..110));
    assert_eq!(open.read(105), Some(page(105)), "{what}");
    recovered.damaged
}

#[test]
fn a_flipped_bit_in_both_copies_of_the_index_loses_all_of_it_or_nothing() {
    let rig = Rig::in_memory();
    let backup = three_checkpoints(&rig);
    let index = &backup.0["index"];
    let header = (0..320).flat_map(|offset| [offset % 4, offset % 4 + 4].map(|bit| (offset, bit)));
    let flags = (0..8).map(|bit| (9, bit));
    let body = (4096..index.len()).filter(|&offset| index[offset] != 0).step_by(61).map(|at| (at, at));
    let (mut lost, mut kept) = (0, 0);
    for (offset, bit) in header.chain(flags).chain(body) {
        rig.restore(&backup);
        INDEX.iter().for_each(|name| rig.flip(name, offset, bit));
        *if assert_all_or_nothing(&rig, &format!("offset {offset}")) { &mut lost } else { &mut kept } += 1;
    }
    assert!(lost > 0 && kept > 0);
}

#[test]
fn a_truncated_index_loses_all_of_it_or_nothing() {
    let rig = Rig::in_memory();
    let backup = three_checkpoints(&rig);
    let full = backup.0["index"].len();
    for len in
        [0, 1, 9, 319, 4096, 4097, full - 4096, full - 1].into_iter().chain((0..full).step_by(full / 23))
    {
        rig.restore(&backup);
        INDEX.iter().for_each(|name| rig.truncate(name, len));
        assert_all_or_nothing(&rig, &format!("length {len}"));
    }
}

#[test]
fn an_index_that_has_gone_back_or_is_another_disks_is_noticed() {
    let (rig, other) = (Rig::new(), Rig::new());
    let old = three_checkpoints(&rig);
    rig.open().0.store(adding(60..61));
    INDEX.iter().for_each(|name| fs::write(rig.path(name), &old.0[*name]).unwrap());
    assert!(assert_all_or_nothing(&rig, "old"));

    rig.restore(&old);
    let foreign = three_checkpoints(&other);
    INDEX.iter().for_each(|name| fs::write(rig.path(name), &foreign.0[*name]).unwrap());
    assert!(assert_all_or_nothing(&rig, "another's"));
}

#[test]
fn rows_that_go_bad_under_a_running_disk_are_not_laundered_by_later_commits() {
    let rows = |suffix: u8, value: &[u8]| StoreWrite {
        rows: (0..20_000u32)
            .map(|i| ([&i.to_be_bytes()[..], &[suffix]].concat(), Some(value.to_vec())))
            .collect(),
        ..StoreWrite::default()
    };
    let (rig, value) = (Rig::in_memory(), noise(1, 1000));
    // Far more than an index could keep in memory.
    rig.open().0.store(rows(0, &value));
    // The scrub that follows that commit is over now. It would otherwise race with the damage, and stop the disk.
    let (open, _) = rig.open();
    let index = fs::read(rig.path("index")).unwrap();
    let copies = index.windows(16).enumerate().filter(|(_, window)| *window == &value[..16]);
    copies.for_each(|(offset, _)| INDEX.iter().for_each(|name| rig.flip(name, offset, 0)));
    // A new neighbour for every row must not have the bad ones copied under a fresh checksum.
    open.store(rows(1, b""));
    drop(open);
    let (_, recovered) = rig.open();
    assert!(recovered.damaged && recovered.rows.is_empty());
}

#[test]
fn a_missing_index_is_damage() {
    let rig = Rig::new();
    three_checkpoints(&rig);
    INDEX.iter().for_each(|name| fs::remove_file(rig.path(name)).unwrap());
    assert!(assert_all_or_nothing(&rig, "index"));
}

fn remove_stamp(rig: &Rig) {
    STAMP.iter().for_each(|name| fs::remove_file(rig.path(name)).unwrap());
}

#[test]
fn a_missing_stamp_is_damage_and_spares_the_store() {
    let rig = Rig::in_memory();
    three_checkpoints(&rig);
    // The second time, the last start has made no commit.
    for _ in 0..2 {
        remove_stamp(&rig);
        let (open, recovered) = rig.open();
        assert!(recovered.damaged && !recovered.has_set_aside && recovered.log == batches(4..=5));
        assert_holds(&open, &recovered, 0..60);
    }
}

/// The process died before it wrote the stamp, and the next one logged other batches under the same numbers.
#[test]
fn a_commit_that_never_counted_is_not_taken_for_a_lost_stamps() {
    let rig = Rig::in_memory();
    let before = three_checkpoints(&rig);
    rig.open().0.store(covering(7, adding(60..70)));
    STAMP.iter().for_each(|name| fs::write(rig.path(name), &before.0[*name]).unwrap());
    rig.open().0.append_all(6..=8);
    remove_stamp(&rig);
    let (open, recovered) = rig.open();
    assert_eq!(recovered.log, batches(4..=8));
    assert_holds(&open, &recovered, 0..60);
}

/// This is what the documents tell an operator to do.
#[test]
fn a_sound_store_that_was_set_aside_can_be_put_back_without_its_stamp() {
    let (rig, other) = (Rig::in_memory(), Rig::in_memory());
    let foreign = three_checkpoints(&other);
    three_checkpoints(&rig);
    STAMP.iter().for_each(|name| fs::write(rig.path(name), &foreign.0[*name]).unwrap());
    assert!(assert_all_or_nothing(&rig, "another's"));
    for file in fs::read_dir(rig.path("damaged")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), rig.dir.join(file.file_name())).unwrap();
    }
    remove_stamp(&rig);
    let (open, recovered) = rig.open();
    assert!(recovered.damaged && recovered.log == batches(4..=5));
    assert_holds(&open, &recovered, 0..60);
}

#[test]
fn either_file_of_the_stamp_is_enough_and_restores_the_other() {
    let (rig, other) = (Rig::in_memory(), Rig::in_memory());
    let (backup, foreign) = (three_checkpoints(&rig), three_checkpoints(&other));
    for bytes in [&[0; 8192][..], &[], &foreign.0["stamp"]] {
        rig.restore(&backup);
        for name in [STAMP[0], STAMP[1], STAMP[0]] {
            fs::write(rig.path(name), bytes).unwrap();
            let (open, recovered) = rig.open();
            assert!(!recovered.damaged && recovered.log == batches(4..=5), "{name}");
            assert_holds(&open, &recovered, 0..60);
        }
    }
}

#[test]
fn either_copy_of_the_index_is_enough_and_restores_the_other() {
    let rig = Rig::in_memory();
    let backup = three_checkpoints(&rig);
    let flips = (0..backup.0["index"].len()).step_by(1021).map(Some);
    for (flip, [first, second]) in
        flips.chain([None]).flat_map(|flip| [(flip, INDEX), (flip, [INDEX[1], INDEX[0]])])
    {
        rig.restore(&backup);
        for name in [first, second] {
            match flip {
                Some(offset) => rig.flip(name, offset, offset),
                None => fs::remove_file(rig.path(name)).unwrap(),
            }
            let (open, recovered) = rig.open();
            assert!(!recovered.damaged && recovered.log == batches(4..=5), "{name} at {flip:?}");
            assert_holds(&open, &recovered, 0..60);
        }
    }
}

#[test]
fn one_copy_of_the_index_that_is_old_short_or_another_disks_costs_nothing() {
    let (rig, other) = (Rig::in_memory(), Rig::in_memory());
    drop(rig.open());
    let (old, backup, foreign) = (rig.backup(), three_checkpoints(&rig), three_checkpoints(&other));
    for name in INDEX {
        let whole = &backup.0[name];
        for bytes in [&old.0[name], &foreign.0[name], &whole[..whole.len() / 2]] {
            rig.restore(&backup);
            fs::write(rig.path(name), bytes).unwrap();
            assert!(!assert_all_or_nothing(&rig, name));
        }
    }
}

#[test]
fn a_stamp_that_has_gone_back_or_is_another_disks_is_noticed() {
    let (rig, other) = (Rig::in_memory(), Rig::in_memory());
    let old = three_checkpoints(&rig);
    let (open, _) = rig.open();
    (60..90).for_each(|id| open.store(adding(id..=id)));
    drop(open);
    STAMP.iter().for_each(|name| fs::write(rig.path(name), &old.0[*name]).unwrap());
    assert!(assert_all_or_nothing(&rig, "old"));

    rig.restore(&old);
    let foreign = three_checkpoints(&other);
    STAMP.iter().for_each(|name| fs::write(rig.path(name), &foreign.0[*name]).unwrap());
    assert!(assert_all_or_nothing(&rig, "another's"));
}

/// The manifest that it names may still be there. The store is then an older one, and the log must make up for that.
#[test]
fn a_stamp_that_is_one_commit_behind_hides_no_batch() {
    let (mut lost, mut kept) = (0, 0);
    for last in [5, 6, 10, 100, 1000] {
        let rig = Rig::in_memory();
        three_checkpoints(&rig);
        let (open, _) = rig.open();
        let old = fs::read(rig.path("stamp")).unwrap();
        open.store(covering(5, adding(60..70)));
        (6..=last).for_each(|seq| open.append(seq, batch(seq)));
        drop(open);
        STAMP.iter().for_each(|name| fs::write(rig.path(name), &old).unwrap());
        let (open, recovered) = rig.open();
        if !recovered.damaged {
            assert_holds(&open, &recovered, 0..60);
            assert_eq!(recovered.log, batches(4..=last));
        }
        *if recovered.damaged { &mut lost } else { &mut kept } += 1;
    }
    assert!(lost > 0 && kept > 0);
}

#[test]
fn either_copy_of_a_note_is_enough() {
    let rig = Rig::in_memory();
    let backup = three_checkpoints(&rig);
    for name in ["stamp", "log.head"] {
        for offset in (0..48).chain(4096..4096 + 48) {
            for damage in [Rig::flip, Rig::garble] {
                rig.restore(&backup);
                // The mirror would make up for both copies.
                fs::remove_file(rig.path(&format!("{name}.mirror"))).unwrap();
                damage(&rig, name, offset, offset);
                assert!(!assert_all_or_nothing(&rig, name));
            }
        }
    }
}

#[test]
fn a_flipped_bit_costs_one_page() {
    let rig = Rig::in_memory();
    let pages = &three_checkpoints(&rig).0["pages"];
    let len = pages.len();
    // Each write begins in a new sector, so zeros that run to the end of one belong to no page.
    let is_padding = |offset: usize| {
        offset < len - 4096
            && pages[offset..(offset + 1).next_multiple_of(4096)].iter().all(|&byte| byte == 0)
    };
    let (open, _) = rig.open();
    for offset in
        (4096..4160).chain((4096..len).step_by(1999).filter(|&offset| !is_padding(offset))).chain([len - 1])
    {
        rig.flip("pages", offset, offset);
        let read: Vec<_> = (0..60).filter_map(|id| Some((id, open.read(id)?))).collect();
        assert!(
            read.len() == 59 && read.iter().all(|(id, records)| *records == page(*id)),
            "offset {offset}"
        );
        rig.flip("pages", offset, offset);
    }
}

#[test]
fn a_truncated_page_file_costs_the_pages_beyond_its_end() {
    let rig = Rig::in_memory();
    let backup = three_checkpoints(&rig);
    for len in (0..backup.0["pages"].len()).step_by(19_999) {
        rig.restore(&backup);
        rig.truncate("pages", len);
        let (open, recovered) = rig.open();
        assert!(recovered.damaged && recovered.rows.len() == 60);
        open.store(adding(100..110));
        let intact = (0..60).take_while(|&id| open.read(id) == Some(page(id))).count() as u64;
        assert!(intact < 60 && (len < 30_000 || intact > 0));
        assert!((intact..60).all(|id| open.read(id).is_none()));
    }
}

/// The header is written once, when the disk is created, so it outlives every upgrade.
#[test]
fn an_index_that_was_created_in_format_6_is_not_taken_for_damaged() {
    let rig = Rig::new();
    let mut backup = three_checkpoints(&rig);
    for name in INDEX {
        let index = backup.0.get_mut(name).unwrap();
        index[8..12].copy_from_slice(&6u32.to_le_bytes());
        let sum = xxhash_rust::xxh3::xxh3_64(&index[8..16 + usize::from(index[12])]);
        index[..8].copy_from_slice(&sum.to_le_bytes());
    }
    rig.restore(&backup);
    assert!(!assert_all_or_nothing(&rig, "format 6"));
}

#[test]
fn files_of_another_format_are_refused_and_left_alone() {
    let rig = Rig::new();
    let mut backup = three_checkpoints(&rig);
    let stamp = backup.0.get_mut("stamp").unwrap();
    stamp[8..16].copy_from_slice(&[99, 0, 0, 0, 0, 0, 0, 0]);
    let sum = xxhash_rust::xxh3::xxh3_64(&stamp[8..16]);
    stamp[..8].copy_from_slice(&sum.to_le_bytes());
    rig.restore(&backup);
    assert!(matches!(rig.try_open(), Err(rightlink_disk::DiskError::Format { found: 99, .. })));
    assert!(rig.backup().0 == backup.0);
}
