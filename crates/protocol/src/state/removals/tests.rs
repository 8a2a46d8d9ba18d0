use super::*;

fn range(depot: u32, time: u64, parcel_bytes: usize) -> Fences {
    let key = [&depot.to_be_bytes()[..], &time.to_be_bytes(), &vec![b'P'; parcel_bytes]].concat();
    Fences::new(&key, Some(&Key::after(&key)))
}

#[test]
fn each_key_has_the_greatest_revision_that_was_noted_for_it_in_whatever_order() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..300 {
        let (mut notes, mut expected) = (RemovalNotes::default(), [None; 24]);
        for _ in 0..12 {
            let (low, revision) = (rng.u8(..23), Revision(rng.u64(1..9)));
            let high = rng.u8(low + 1..24);
            notes.note(Cause::Delete, &Fences::new(&[low], Some(&[high])), revision);
            expected[low.into()..high.into()].iter_mut().for_each(|it| *it = Some(revision).max(*it));
        }
        for (key, expected) in (0..).zip(expected) {
            let keys = Fences::new(&[key], Some(&[key + 1]));
            assert!(notes.within(Cause::Delete, &keys).eq(expected.map(|it| (keys.clone(), it))));
        }
    }
}

const DATE: u64 = 1_800_000_000_000_000;

/// Returns notes in format 10, by which the keys of depot 7 have expired up to this time after `DATE`.
fn expired_until(time: u64) -> RemovalNotes {
    let mut notes = RemovalNotes::default();
    notes.keep_account(Revision::NONE);
    notes.note(Cause::Expiry, &Retention::with_older(&range(7, DATE + time, 1)), Revision(2));
    notes
}

#[test]
fn deletes_of_live_records_displace_none_of_an_expired_one_and_are_forgotten_only_if_their_keys_expire() {
    let mut notes = expired_until(50);
    notes.note(Cause::Delete, &range(7, DATE, 1), Revision(3));
    (100..10_000)
        .for_each(|n| notes.note(Cause::Delete, &range(7 + n as u32 % 3, DATE + n, 1_000), Revision(n)));
    assert!(crate::codec::encoded_len(&notes) < 5 << 20);
    assert_eq!(notes.within(Cause::Delete, &range(7, DATE, 1)).count(), 1);
    assert!(notes.has_dropped_deletes(Revision(100)) && !notes.has_dropped_deletes(Revision(9_000)));
    assert!(!notes.has_forgotten(&Fences::all(), Revision(3)));

    let mut receiver = expired_until(50);
    receiver.take_over(&notes.passed_on(&Fences::all()), Revision::NONE);
    for mut notes in [notes, receiver] {
        notes.note(Cause::Expiry, &Retention::with_older(&range(7, DATE + 103, 1)), Revision(10_000));
        assert!(notes.has_forgotten(&range(7, DATE + 102, 1_000), Revision(102)));
        assert!(!notes.has_forgotten(&Fences::all(), Revision(9_000)));
    }
}

/// Bug 341.
#[test]
fn every_delete_of_a_key_that_has_expired_is_listed_or_said_to_be_forgotten() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut notes, mut deletes, mut horizon) = (expired_until(0), Vec::new(), 0);
    for revision in (3..20_000).map(Revision) {
        match rng.u16(..2_000) {
            0 => notes.shrink(),
            1 => {
                let passed = std::mem::replace(&mut notes, expired_until(0)).passed_on(&Fences::all());
                notes.take_over(
                    &crate::codec::decode(&crate::codec::encode(&passed)).unwrap(),
                    Revision::NONE,
                );
            }
            2..20 => {
                horizon += 400;
                notes.note(Cause::Expiry, &Retention::with_older(&range(7, DATE + horizon, 1)), revision);
            }
            _ => {
                let (cause, time) = ([Cause::Delete, Cause::RangeDelete][rng.usize(..2)], rng.u64(..100_000));
                notes.note(cause, &range(7, DATE + time, 1_000), revision);
                deletes.push((cause, time, revision));
            }
        }
    }
    let mut fates = [0; 2];
    for (cause, time, revision) in deletes.into_iter().filter(|&(_, time, _)| time < horizon) {
        let keys = range(7, DATE + time, 1_000);
        let is_listed = notes.since(cause, &keys, revision).next().is_some();
        assert!(is_listed || notes.has_forgotten(&keys, revision), "{time} at {revision}");
        fates[usize::from(is_listed)] += 1;
    }
    assert!(fates.iter().all(|&count| count > 1_000), "{fates:?}");
}

#[test]
fn a_flood_among_the_live_keys_of_any_number_of_depots_displaces_no_range_delete_of_expired_ones() {
    for (depots, is_in_format_10) in [1, 2, 3, 50, 5_000].into_iter().flat_map(|n| [(n, false), (n, true)]) {
        let mut notes = expired_until(50);
        notes.ext.keeps_account = is_in_format_10;
        (3..23).for_each(|n| notes.note(Cause::RangeDelete, &range(7, DATE + n, 1), Revision(n)));
        for n in 100..10_000 {
            notes.note(Cause::RangeDelete, &range(8 + n as u32 % depots, DATE + n, 1_000), Revision(n));
        }
        let expired = Retention::with_older(&range(7, DATE + 50, 1));
        assert_eq!(notes.within(Cause::RangeDelete, &expired).count(), 20, "{depots} depots");
        // Format 10 also notes, for each depot, where it has dropped some.
        let most = if is_in_format_10 { 10 << 20 } else { 5 << 20 };
        let bytes = crate::codec::encoded_len(&notes);
        assert!(bytes < most, "{bytes} bytes for {depots} depots");
    }
}

#[test]
fn keys_that_arrive_are_not_charged_with_what_their_new_home_has_forgotten_around_them() {
    let (giver, mut receiver) = (expired_until(0), expired_until(0));
    receiver.note(Cause::Forgotten, &Fences::all(), Revision(900));
    receiver.take_over(&giver.passed_on(&range(8, DATE, 1)), Revision::NONE);
    assert_eq!(
        [8, 9].map(|depot| receiver.has_forgotten(&range(depot, DATE, 1), Revision(5))),
        [false, true]
    );
}

#[test]
fn the_expiries_of_a_depot_take_one_note_however_its_keys_move() {
    let (mut giver, mut receiver) = (RemovalNotes::default(), RemovalNotes::default());
    for (time, depot) in (1..4).flat_map(|time| (0..40_000).map(move |depot| (time, depot))) {
        let since = |first| Fences { low: range(depot, first, 0).low, ..range(depot, time, 1) };
        giver.note(Cause::Expiry, &since(0), Revision(time));
        receiver.take_over(&giver.passed_on(&since(time)), Revision::NONE);
    }
    assert_eq!(receiver.within(Cause::Expiry, &Fences::all()).count(), 40_000);
}

#[test]
fn expiries_that_outgrow_their_room_stay_covered_and_cover_no_other_depot_or_date() {
    let (mut giver, mut receiver) = (RemovalNotes::default(), RemovalNotes::default());
    let depots = || (0..5_000).filter(|depot| depot % 1_000 != 7);
    depots().for_each(|n| giver.note(Cause::Expiry, &range(n, 50, 1_000), Revision(u64::from(n) + 1)));
    receiver.take_over(&giver.passed_on(&Fences::all()), Revision::NONE);
    for notes in [giver, receiver] {
        let is_noted = |&n: &u32| {
            notes.since(Cause::Expiry, &range(n, 50, 1_000), Revision(u64::from(n) + 1)).count() == 1
        };
        assert!((0..5_000).filter(is_noted).eq(depots()));
        assert_eq!(notes.expired_before(), TimeOfDay(51));
        assert!(crate::codec::encoded_len(&notes) < 5 << 20);
    }
}

#[test]
fn in_format_9_a_flood_spares_other_depots_and_its_last_dropped_delete_outlasts_a_handoff_and_the_upgrade() {
    let mut notes = RemovalNotes::default();
    notes.note(Cause::RangeDelete, &range(7, DATE, 1), Revision(2));
    assert_eq!(notes.last_dropped(), Revision::NONE);
    (3..5_000).for_each(|n| notes.note(Cause::RangeDelete, &range(8, DATE + n, 1_000), Revision(n)));
    let is_listed = |keys| notes.within(Cause::RangeDelete, &keys).count() == 1;
    assert!(is_listed(range(7, DATE, 1)));
    let last = (3..5_000).filter(|n| !is_listed(range(8, DATE + n, 1_000))).max().map(Revision);
    assert_eq!((Some(notes.last_dropped()), &notes.ext), (last, &Default::default()));

    let mut receiver = RemovalNotes::default();
    receiver.take_over(&notes.passed_on(&range(8, DATE + 3, 1_000)), Revision::NONE);
    receiver.keep_account(Revision::NONE);
    assert_eq!((Some(receiver.last_dropped()), receiver.expired_before()), (last, TimeOfDay(0)));
}

#[test]
fn the_notes_claim_every_delete_only_since_the_last_that_they_may_lack() {
    let (all, mut old, mut notes) = (Fences::all(), RemovalNotes::default(), RemovalNotes::default());
    let first_whole =
        |notes: &RemovalNotes| (0..100).find(|&since| notes.has_every_delete(&all, Revision(since)));
    assert_eq!(first_whole(&old), None);
    notes.keep_account(Revision(10));
    assert_eq!(first_whole(&notes), Some(11));
    notes.take_over(&old.passed_on(&all), Revision(20));
    assert_eq!(first_whole(&notes), Some(21));
    notes.note(Cause::Delete, &Fences::new(b"k", Some(b"k\0")), Revision(30));
    assert_eq!(first_whole(&notes), Some(21));
    notes.shrink();
    assert_eq!(first_whole(&notes), Some(31));
    notes.note(Cause::GiveUp, &all, Revision(40));
    old.keep_account(Revision::NONE);
    old.take_over(&notes.passed_on(&all), Revision(50));
    assert_eq!([first_whole(&notes), first_whole(&old)], [Some(41); 2]);
}

#[test]
fn a_flood_of_deletes_in_format_9_is_not_taken_for_an_expiry() {
    let mut notes = RemovalNotes::default();
    (1..10_000).for_each(|n| notes.note(Cause::Delete, &range(9, DATE + n, 1_000), Revision(n)));
    assert!(notes.last_dropped() > Revision::NONE);
    assert!(!notes.has_lost(&Fences::all()));
    notes.note(Cause::Expiry, &Retention::with_older(&range(7, DATE, 1)), Revision(10_000));
    assert!(notes.has_lost(&Fences::all()));
}
