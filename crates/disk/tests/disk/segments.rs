//! A segment can be read whole or a few leaves at a time, and no damage to it gives a wrong record.

use std::sync::Arc;

use rightlink_disk::fs::MemoryFs;
use rightlink_disk::store::segment::choose_layout;
use rightlink_protocol::storage::segment::{self, LayoutRequest, PagePart, PartRequest, Share};
use rightlink_protocol::storage::{DiskEvent, DiskRequest, PageId, Size, Stack, StoreWrite};
use rightlink_tree::{LeafLimits, Point, Record, Records, Revision};

use crate::rig::*;

const LIMITS: LeafLimits = LeafLimits { records: 50, bytes: 32 << 10 };
const ID: PageId = PageId(1);

/// Only the last bytes of the keys differ, and with `has_long_fences` also those of a random beginning.
fn records(count: u64, has_long_fences: bool) -> Records {
    let mut records = Records::default();
    for nth in 0..count {
        let stem = noise(nth / 100, if has_long_fences { 500 } else { 0 });
        let key = [&(nth / 100).to_be_bytes(), &stem[..], &nth.to_be_bytes()].concat();
        let value = if nth % 1000 < 500 { noise(nth, 100) } else { format!("{{\"scan\":{nth:090}}}").into() };
        records.push(Record { key: &key, value: Some(&value), revision: Revision(nth + 1) });
    }
    records
}

fn store(records: &Records, limits: Option<LeafLimits>, open: &Open) {
    let (pages, segments) =
        (vec![(ID, Arc::new(records.clone()))], limits.iter().map(|&limits| (ID, limits)));
    open.store(covering(0, StoreWrite { pages, segments: segments.collect(), ..StoreWrite::default() }));
}

fn read_parts(requests: &[PartRequest], open: &Open) -> Option<Vec<PagePart>> {
    open.disk.submit(DiskRequest::ReadParts(ID, requests.to_vec()));
    let DiskEvent::Parts(ID, parts) = open.event() else { panic!("another event came") };
    parts.damaged.is_empty().then_some(parts.sound)
}

#[test]
fn a_read_of_parts_gives_the_leaves_that_were_asked_for() {
    for (count, has_long_fences) in [(1, false), (120, false), (12_000, false), (3000, true)] {
        for limits in [Some(LIMITS), None] {
            let (rig, records) = (Rig::in_memory(), records(count, has_long_fences));
            store(&records, limits, &rig.open().0);
            let (open, _) = rig.open();
            assert!(open.verify(ID.0).is_some_and(|read| read == records));
            for key in records.iter().step_by(487).map(|record| record.key) {
                let points = [Point::At(key), Point::Below(key), Point::At(&[]), Point::End];
                let requests: Vec<_> = (0..)
                    .zip(points)
                    .map(|(ahead, point)| PartRequest::new(point, Share { records: ahead, of: 100 }))
                    .collect();
                let parts = read_parts(&requests, &open).unwrap();
                assert!(
                    parts
                        == segment::parts(
                            &records,
                            limits.map(|limits| choose_layout(&records, limits).0),
                            &requests
                        )
                        .sound
                );
                assert!(points.iter().all(|&point| parts.iter().any(|part| part.fences.covers(point))));
                let alone = read_parts(&requests[..1], &open).unwrap();
                assert!(matches!(&alone[..], [part] if part.records.get(key) == records.get(key)));
                assert!(limits.is_none() || alone[0].records.len() <= LIMITS.records);
            }
        }
    }
}

#[test]
fn a_flipped_bit_fails_the_reads_that_meet_it_and_changes_no_other() {
    let (rig, records) = (Rig::in_memory(), records(1500, false));
    let (open, _) = rig.open();
    store(&records, Some(LIMITS), &open);
    let length = std::fs::metadata(rig.path("pages")).unwrap().len() as usize;
    let requests = [PartRequest::new(Point::At(records.at(1200).key), Share::default())];
    let (expected, mut outcomes) =
        (segment::parts(&records, Some(choose_layout(&records, LIMITS).0), &requests).sound, [0; 2]);
    for offset in (4096..4104).chain((4104..length).step_by(211)) {
        rig.flip("pages", offset, offset);
        assert!(open.verify(ID.0).is_none(), "offset {offset}");
        let parts = read_parts(&requests, &open);
        assert!(parts.as_ref().is_none_or(|parts| *parts == expected), "offset {offset}");
        outcomes[usize::from(parts.is_some())] += 1;
        rig.flip("pages", offset, offset);
    }
    assert!(outcomes[0] > 0 && outcomes[1] > 10 * outcomes[0], "{outcomes:?}");
}

/// Bug 786: a small page is read in one go, which any bad sector fails.
#[test]
fn a_bad_sector_in_a_small_page_leaves_its_other_parts_readable() {
    let (fs, records) = (MemoryFs::new(1 << 30, 1), records(300, false));
    let rig = Rig::on(&fs);
    let (open, _) = rig.open();
    store(&records, Some(LIMITS), &open);
    drop(open);
    fs.power_cut();
    fs.restart();
    let (open, _) = rig.open();
    fs.make_unreadable(&rig.path("pages"), *fs.written_sectors(&rig.path("pages")).last().unwrap());
    assert!(open.verify(ID.0).is_none());
    let first = read_parts(&[PartRequest::new(Point::At(&[]), Share::default())], &open).unwrap();
    assert_eq!(first[0].records.at(0), records.at(0));
}

#[test]
fn text_is_compressed_in_large_leaves_and_noise_is_left_in_small_ones() {
    let limits = LeafLimits { records: usize::MAX, ..LIMITS };
    for (is_text, most_bytes, leaf_records) in [(true, 30_000, 200..300), (false, 600_000, 50..90)] {
        let (rig, mut records) = (Rig::in_memory(), Records::default());
        for nth in 0..5000u64 {
            let value = if is_text { format!("{{\"scan\":{nth:090}}}").into() } else { noise(nth, 100) };
            records.push(Record {
                key: &nth.to_be_bytes(),
                value: Some(&value),
                revision: Revision(nth + 1),
            });
        }
        let (open, _) = rig.open();
        store(&records, Some(limits), &open);
        assert!(std::fs::metadata(rig.path("pages")).unwrap().len() < most_bytes);
        assert!(open.verify(ID.0).is_some_and(|read| read == records));
        let parts = read_parts(&[PartRequest::new(Point::At(&[]), Share::default())], &open).unwrap();
        assert!(leaf_records.contains(&parts[0].records.len()), "{}", parts[0].records.len());
    }
}

#[test]
fn a_segment_that_one_disk_laid_out_is_stored_unparsed_by_another_unless_it_is_damaged() {
    let (rigs, records) = ([Rig::new(), Rig::new()], Arc::new(records(12_000, false)));
    let [source, target] = rigs.each_ref().map(|rig| rig.open().0);
    let stack = Stack { pages: vec![(records.clone(), None)], patch: None };
    source.disk.submit(DiskRequest::LayOut(
        ID,
        Box::new(LayoutRequest { stack, limits: LIMITS, sealed: Revision(11_990) }),
    ));
    let DiskEvent::LaidOut(ID, page, layout) = source.event() else { panic!("another event came") };
    assert_eq!((layout.size, layout.late.len()), (Size::of(&records), 10));
    source.store(covering(0, StoreWrite { encoded: vec![(ID, page)], ..StoreWrite::default() }));

    let export = || {
        source.disk.submit(DiskRequest::ReadEncoded(ID));
        let DiskEvent::Encoded(ID, page) = source.event() else { panic!("another event came") };
        page
    };
    let encoded = [7, 8].map(|id| (PageId(id), export().unwrap())).into();
    target.store(covering(0, StoreWrite { encoded, is_copied: true, ..StoreWrite::default() }));
    drop(target);
    let (target, _) = rigs[1].open();
    assert!([7, 8].into_iter().all(|id| target.verify(id).is_some_and(|read| read == *records)));

    rigs[0].flip("pages", 500_000, 0);
    assert_eq!(export(), None);
}

#[test]
fn text_with_many_numbers_has_its_digits_kept_apart_and_reads_back_the_same() {
    let (rig, mut records, mut rng) = (Rig::in_memory(), Records::default(), fastrand::Rng::with_seed(1));
    for nth in 0..2000u64 {
        let [lane, grams, zip] = [40, 30_000, 100_000].map(|below| rng.u32(..below));
        let value = format!("sorted to lane={lane}, weighing {grams} grams, for postal code {zip:05}");
        records.push(Record::new(&nth.to_be_bytes(), Some(value.as_bytes())));
    }
    assert!(choose_layout(&records, LIMITS).1.is_some_and(|columns| columns.has_digits_apart));
    let (open, _) = rig.open();
    store(&records, Some(LIMITS), &open);
    assert!(open.verify(ID.0).is_some_and(|read| read == records));
}
