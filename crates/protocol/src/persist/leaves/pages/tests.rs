use rightlink_tree::Record;

use super::damage::RETRIES_PER_INTERVAL;
use super::*;
use crate::persist::leaves::read_window::READ_COUNTS_FOR;
use crate::storage::segment;

/// Reads the leaf at `point` of so many segments, each with 32 leaves of 8 KiB. Returns how many leaves are then held.
fn leaves_held(segments: u64, point: Point<'_>, ahead: ReadAhead<'_>) -> usize {
    let (mut pages, mut records, mut read) = (Pages::default(), Records::default(), Vec::new());
    (0..32).for_each(|key| _ = records.push(Record::new(&[key], Some(&[0; 8 << 10]))));
    let limits = LeafLimits { records: 1, ..pages.leaf_limits() };
    for id in (1..=segments).map(PageId) {
        assert!(pages.request_part(id, point, ahead).is_err());
        let mut requests = Vec::new();
        pages.poll(usize::MAX, |request| requests.push(request));
        let [DiskRequest::ReadParts(_, wanted)] = &requests[..] else { panic!("{requests:?}") };
        let parts = segment::parts(&records, Some(limits), wanted);
        read.extend(parts.sound.iter().map(|part| Arc::downgrade(&part.records)));
        pages.handle_parts(Time::ZERO, id, parts);
        assert!(pages.request_part(id, point, ahead).is_ok(), "the leaf that is waited for is kept");
    }
    read.iter().filter(|part| part.strong_count() > 0).count()
}

/// Bug 399.
#[test]
fn a_scan_has_no_leaf_read_beyond_its_end() {
    let until = |key| ReadAhead { until: Some(key), ..ReadAhead::ALL };
    assert_eq!(leaves_held(1, Point::At(&[10]), until(&[12])), 3);
    assert_eq!(leaves_held(1, Point::Below(&[13]), until(&[10])), 3);
}

/// Bug 399.
#[test]
fn leaves_that_were_read_ahead_in_vain_take_bounded_memory() {
    let held = leaves_held(200, Point::At(&[0]), ReadAhead::ALL);
    assert!(held < 1300, "{held} leaves are held");
}

/// Bug 481.
#[test]
fn shedding_keeps_the_newest_pages_and_all_that_have_just_arrived() {
    let (mut pages, mut page) = (Pages::default(), Records::default());
    page.push(Record::new(b"key", Some(&[0; 64 << 10])));
    let at = |millis| Time::ZERO + Duration::from_millis(millis);
    (1..=900).for_each(|id| _ = pages.handle_read(at(id), PageId(id), Some(page.clone())));
    pages.tick(at(600));
    pages.fit_into(32 << 20);
    assert_eq!(pages.request((200..=900).map(PageId)), Ok(()));
    assert!(pages.request([PageId(1)].into_iter()).is_err());
    pages.fit_into(0);
    assert_eq!(pages.request((550..=900).map(PageId)), Ok(()));
    assert!((1..450).all(|id| pages.request([PageId(id)].into_iter()).is_err()));
}

/// Bugs 481 and 506: the parts of a flooded leaf share its large pages, and expiry asks for many segments at once.
#[test]
fn large_reads_take_turns_while_memory_is_short_unless_they_hang() {
    let (mut pages, mut records) = (Pages::default(), Records::default());
    (0..32).for_each(|key| _ = records.push(Record::new(&[key], Some(&[0; 64 << 10]))));
    let saved: Vec<_> = (0..16).map(|_| pages.save(Arc::new(records.clone()))).collect();
    pages.submit(StoreWrite::default());
    pages.handle_stored();
    let reads_once_all_have_asked = |pages: &mut Pages| {
        saved.iter().for_each(|page| _ = pages.request([page.id()].into_iter()));
        (100..116).for_each(|segment| _ = pages.request_sized([PageId(segment)].into_iter(), 2 << 20));
        pages.unfinished_reads()
    };
    assert_eq!(reads_once_all_have_asked(&mut pages), 4);
    let waiting = Unread::Reading(saved[4].id());
    assert!(pages.is_still(waiting) && pages.may_be_sound(waiting) && !pages.is_unreadable(waiting));

    pages.handle_read(Time::ZERO, saved[0].id(), Some(records));
    assert_eq!(reads_once_all_have_asked(&mut pages), 3);
    pages.tick(Time::ZERO);
    assert!(!pages.is_still(waiting));
    assert_eq!(reads_once_all_have_asked(&mut pages), 4);
    pages.tick(Time::ZERO + READ_COUNTS_FOR);
    assert_eq!(reads_once_all_have_asked(&mut pages), 8);
    pages.fit_into(usize::MAX);
    assert_eq!(reads_once_all_have_asked(&mut pages), 31);
}

/// Bug 481: a burst of conditional writes had thousands of leaves read at once.
#[test]
fn the_disk_is_given_small_reads_in_order_and_only_as_others_end_or_hang() {
    let mut pages = Pages::default();
    (1..=1000).for_each(|id| _ = pages.request_sized([PageId(id)].into_iter(), 64 << 10));
    let handed_over = |pages: &mut Pages| {
        let mut ids = Vec::new();
        pages.poll(usize::MAX, |request| match request {
            DiskRequest::Read(id) => ids.push(id.0),
            other => panic!("{other:?}"),
        });
        ids
    };
    assert_eq!(handed_over(&mut pages), Vec::from_iter(1..=128));
    pages.handle_read(Time::ZERO, PageId(7), Some(Records::default()));
    assert_eq!(handed_over(&mut pages), [129]);
    assert!(pages.is_still(Unread::Reading(PageId(1000))));
    pages.tick(Time::ZERO + READ_COUNTS_FOR);
    assert_eq!(handed_over(&mut pages), Vec::from_iter(130..=257));
}

/// Bug 481: a burst of counts had pages read much faster than it could use them.
#[test]
fn small_pages_that_nobody_takes_do_not_pile_up_between_two_ticks() {
    let (mut pages, mut page) = (Pages::default(), Records::default());
    page.push(Record::new(b"key", Some(&[0; 64 << 10])));
    for id in 1..=1000 {
        pages.handle_read(Time::ZERO, PageId(id), Some(page.clone()));
        pages.poll(usize::MAX, drop);
    }
    assert_eq!(pages.request((950..=1000).map(PageId)), Ok(()));
    assert!((1..700).all(|id| pages.request([PageId(id)].into_iter()).is_err()));
}

/// Bug 506: groups are polled in order, and the first took each tick's whole allowance.
#[test]
fn a_large_read_gets_its_turn_behind_a_flood_that_always_asks_first() {
    for asks_every in [1, 7] {
        let (mut pages, mut flood) = (Pages::default(), Vec::from_iter(100..164));
        let is_served = (0..30).any(|tick| {
            let now = Time::ZERO + Duration::from_millis(50 * tick);
            pages.tick(now);
            let mut read = |id| {
                _ = pages.request_sized([id].into_iter(), 2 << 20);
                let has_begun = pages.unfinished_reads() == 1;
                if has_begun {
                    pages.handle_read(now, id, Some(Records::default()));
                }
                has_begun
            };
            let served = Vec::from_iter(flood.extract_if(.., |id| read(PageId(*id))));
            assert!(served.len() <= 4);
            flood.extend(served.iter().map(|id| id + 64));
            tick % asks_every == 0 && read(PageId(1))
        });
        assert!(is_served, "a read that is asked for every {asks_every} ticks starves");
    }
}

#[test]
fn a_page_that_is_still_at_hand_is_verified_on_the_disk() {
    let (mut pages, mut reads) = (Pages::default(), 0);
    let page = pages.adopt(PageId(1));
    for _ in 0..2 {
        pages.verify(page.id());
        pages.poll(usize::MAX, |request| reads += usize::from(matches!(request, DiskRequest::Verify(_))));
        pages.handle_read(Time::ZERO, page.id(), Some(Records::default()));
    }
    assert_eq!(reads, 2);
}

#[test]
fn a_read_is_stuck_once_a_much_later_one_has_finished_and_not_while_it_waits_its_turn() {
    let (mut pages, late) = (Pages::default(), Time::ZERO + 10 * READ_HANGS_AFTER);
    let [first, stuck, later] = [1, 2, 3].map(PageId);
    [first, stuck].into_iter().for_each(|id| pages.verify(id));
    pages.tick(late);
    pages.verify(later);
    pages.handle_read(late, first, Some(Records::default()));
    assert_eq!(pages.give_up_stuck_reads(), 0);
    pages.handle_read(late, later, Some(Records::default()));
    assert_eq!(pages.give_up_stuck_reads(), 1);
    pages.write_off(stuck);
    assert_eq!(pages.request([stuck].into_iter()), Err(Unread::Damaged(stuck)));

    pages.handle_read(late, stuck, Some(Records::default()));
    assert_eq!(pages.request([stuck].into_iter()), Ok(()));
    assert_eq!(pages.stuck_for(late), Duration::ZERO);
}

#[test]
fn only_a_canary_shows_that_a_read_is_stuck_on_a_device_that_works() {
    let (mut pages, late) = (Pages::default(), Time::ZERO + 10 * READ_HANGS_AFTER);
    let [cold, cached] = [1, 2].map(|id| pages.adopt(PageId(id)));
    pages.verify(cold.id());
    pages.tick(late);
    assert!(pages.request([cached.id()].into_iter()).is_err());
    pages.handle_read(late, cached.id(), Some(Records::default()));
    assert_eq!(pages.give_up_stuck_reads(), 1);
    assert!(pages.may_have_stalled());

    pages.test_failing_disk(late);
    let canary = pages.canary.as_ref().expect("the device is put to the test").id();
    pages.poll(usize::MAX, drop);
    pages.handle_stored();
    pages.test_failing_disk(late);
    assert!(pages.may_have_stalled());
    pages.handle_read(late, canary, Some(Records::default()));
    assert!(!pages.may_have_stalled());
}

#[test]
fn every_damaged_page_is_read_again_though_many_before_it_stay_damaged() {
    let (mut pages, mut now) = (Pages::default(), Time::ZERO);
    pages.fit_into(usize::MAX);
    let last = PageId(3 * RETRIES_PER_INTERVAL as u64);
    (1..=last.0).for_each(|id| assert!(pages.handle_read(now, PageId(id), None)));
    for _ in 0..3 {
        now = now + RETRY_INTERVAL;
        pages.tick(now);
        let mut requests = Vec::new();
        pages.poll(usize::MAX, |request| requests.push(request));
        assert_eq!(requests.len(), RETRIES_PER_INTERVAL);
        for request in requests {
            let DiskRequest::Verify(id) = request else { panic!("{request:?} may be served from the cache") };
            assert!(!pages.handle_read(now, id, (id == last).then(Records::default)));
        }
    }
    assert_eq!(pages.request([last].into_iter()), Ok(()));
    assert_eq!(pages.request([PageId(1)].into_iter()), Err(Unread::Damaged(PageId(1))));
}
