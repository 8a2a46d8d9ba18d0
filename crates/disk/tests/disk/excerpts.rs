//! An excerpt has just the records that its page has within its fences, however the page is stored, and takes one small read.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, RwLock, mpsc};
use std::time::Duration;

use rightlink_disk::fs::{Call, MemoryFs};
use rightlink_disk::{Disk, Options};
use rightlink_protocol::storage::segment::{PagePart, Share};
use rightlink_protocol::storage::{DiskEvent, DiskRequest, Excerpt, PageId, StoreWrite};
use rightlink_tree::{Key, LeafLimits, Record, Records, Revision};

use crate::rig::*;

const ID: PageId = PageId(1);

#[derive(Clone, Copy, PartialEq)]
enum Form {
    /// As an upper page is, and every leaf of earlier releases.
    Plain,
    Leaf,
    Segment,
}

/// Returns records at every other number, of which a few are deletions.
fn records(count: u64, is_text: bool) -> Records {
    let mut records = Records::default();
    for nth in 0..count {
        let value = if is_text { format!("{{\"scan\":{nth:090}}}").into() } else { noise(nth, 100) };
        let value = (nth % 50 != 7).then_some(&value[..]);
        records.push(Record { key: &key(2 * nth + 1), value, revision: Revision(nth + 1) });
    }
    records
}

fn key(number: u64) -> Key {
    [&b"a depot and a time "[..], &number.to_be_bytes()].concat()[..].into()
}

fn excerpt(from: u64, rows: usize, of: &Records) -> Excerpt {
    Excerpt { from: key(from), share: Share { records: rows, of: of.len() }, until: None }
}

fn write_of(ids: impl Iterator<Item = PageId> + Clone, records: &Records, form: Form) -> StoreWrite {
    let limits = LeafLimits { records: usize::MAX, bytes: 32 << 10 };
    let write = StoreWrite {
        pages: ids.clone().map(|id| (id, Arc::new(records.clone()))).collect(),
        segments: ids.clone().filter(|_| form == Form::Segment).map(|id| (id, limits)).collect(),
        leaves: ids.filter(|_| form == Form::Leaf).collect(),
        ..StoreWrite::default()
    };
    covering(0, write)
}

fn read(excerpts: &[Excerpt], open: &Open) -> Option<Vec<PagePart>> {
    open.disk.submit(DiskRequest::ReadExcerpts(ID, excerpts.to_vec()));
    let DiskEvent::Excerpts(ID, parts) = open.event() else { panic!("another event came") };
    parts
}

/// Says whether `part` is a right answer. It may end sooner than was asked.
pub fn is_answer(part: &PagePart, excerpt: &Excerpt, page: &Records) -> bool {
    let longest = excerpt.cut_from(&PagePart::whole(Arc::new(page.clone())));
    part.fences.low == excerpt.from
        && !part.fences.is_empty()
        && part.fences.high <= longest.fences.high
        && *part.records == page.clip(&part.fences)
}

#[test]
fn an_excerpt_has_what_its_page_has_within_its_fences() {
    let forms =
        [(Form::Plain, 0), (Form::Plain, 900), (Form::Leaf, 1), (Form::Leaf, 240), (Form::Segment, 6000)];
    for ((form, count), is_text) in forms.into_iter().flat_map(|form| [(form, false), (form, true)]) {
        let (rig, records, mut rng) =
            (Rig::in_memory(), records(count, is_text), fastrand::Rng::with_seed(count));
        rig.open().0.store(write_of([ID].into_iter(), &records, form));
        let (open, _) = rig.open();
        assert!(open.verify(ID.0).is_some_and(|read| read == records));
        let mut short = 0;
        for round in 0..200 {
            open.disk.allow_directories(if round < 50 { 0 } else { 1 << 20 });
            let from =
                [0, 2 * count + 1].get(round % 50).copied().unwrap_or_else(|| rng.u64(..2 * count + 3));
            let bounded = Excerpt { until: Some(key(from + rng.u64(..90))), ..excerpt(from, 1000, &records) };
            let excerpts = [excerpt(from, 1, &records), excerpt(from, 20, &records), bounded];
            let parts = read(&excerpts, &open).unwrap();
            assert!(parts.iter().zip(&excerpts).all(|(part, excerpt)| is_answer(part, excerpt, &records)));
            assert_eq!(parts.len(), 3);
            short += usize::from(parts[1].records.len() < records.range(&key(from), None).len().min(20));
        }
        assert!(short < 10, "{short} of 200 scans need a second trip");
    }
}

#[test]
fn a_flipped_bit_fails_only_the_excerpts_of_its_part_of_a_leaf_and_the_scrub() {
    let (rig, records) = (Rig::in_memory(), records(240, false));
    let (open, _) = rig.open();
    open.store(write_of([ID].into_iter(), &records, Form::Leaf));
    let is_sound = || {
        open.disk.submit(DiskRequest::Scrub(ID));
        matches!(open.event(), DiskEvent::Scrubbed(ID, true))
    };
    let length = std::fs::metadata(rig.path("pages")).unwrap().len() as usize;
    let (wanted, mut outcomes) = (excerpt(301, 1, &records), [0; 2]);
    for offset in (4096..4110).chain((4110..length).step_by(97)) {
        rig.flip("pages", offset, offset);
        let parts = read(std::slice::from_ref(&wanted), &open);
        assert!(parts.iter().flatten().all(|part| is_answer(part, &wanted, &records)), "offset {offset}");
        assert!(!is_sound(), "offset {offset}");
        outcomes[usize::from(parts.is_some())] += 1;
        rig.flip("pages", offset, offset);
    }
    assert!(is_sound() && outcomes[0] > 0 && outcomes[1] > 3 * outcomes[0], "{outcomes:?}");
}

/// Opens a disk with so many pages, none of which the system has cached.
fn open_cold(pages: u64, records: &Records, form: Form) -> (MemoryFs, Disk, mpsc::Receiver<DiskEvent>) {
    let fs = MemoryFs::new(1 << 30, 1);
    let open = || {
        let (options, (sender, events)) =
            (Options { fs: Arc::new(fs.clone()), ..Options::default() }, mpsc::channel());
        (Disk::open("/node/data", options, move |event| drop(sender.send(event.unwrap()))).unwrap().0, events)
    };
    let (disk, events) = open();
    disk.submit(DiskRequest::Store(write_of((0..pages).map(PageId), records, form)));
    events.iter().find(|event| matches!(event, DiskEvent::Stored));
    drop(disk);
    fs.power_cut();
    let (disk, events) = open();
    (fs, disk, events)
}

#[test]
fn a_lookup_in_a_segment_is_one_read_once_its_directory_is_known() {
    let records = records(6000, false);
    let ((fs, disk, events), reads) = (open_cold(1, &records, Form::Segment), Arc::new(AtomicUsize::new(0)));
    let counted = reads.clone();
    fs.set_hook(move |call, path| {
        counted.fetch_add(usize::from(call == Call::Read && path.ends_with("pages")), Ordering::Relaxed);
        Ok(())
    });
    disk.allow_directories(1 << 20);
    let trips = [3001, 6001, 9001].map(|from| {
        disk.submit(DiskRequest::ReadExcerpts(PageId(0), vec![excerpt(from, 1, &records)]));
        assert!(matches!(events.recv(), Ok(DiskEvent::Excerpts(_, Some(_)))));
        reads.swap(0, Ordering::Relaxed)
    });
    assert_eq!(trips, [2, 1, 1]);
}

#[test]
fn an_excerpt_that_hangs_holds_up_none_that_were_started_with_it() {
    const PAGES: u64 = 30;
    let records = records(240, false);
    let ((fs, disk, events), gate) = (open_cold(PAGES, &records, Form::Leaf), Arc::new(RwLock::new(())));
    let (passage, hanging) = (gate.clone(), Mutex::new(0..3));
    fs.set_hook(move |call, path| {
        if call == Call::Read && path.ends_with("pages") && hanging.lock().unwrap().next().is_some() {
            drop(passage.read());
        }
        Ok(())
    });
    let _shut = gate.write();
    (0..PAGES)
        .for_each(|id| disk.submit(DiskRequest::ReadExcerpts(PageId(id), vec![excerpt(1, 1, &records)])));
    for _ in 3..PAGES {
        assert!(matches!(events.recv_timeout(Duration::from_secs(120)), Ok(DiskEvent::Excerpts(_, Some(_)))));
    }
}
