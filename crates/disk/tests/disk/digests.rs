//! Batches of pages that are read only to report on their contents.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use rightlink_disk::fs::{Call, MemoryFs};
use rightlink_protocol::storage::*;
use rightlink_tree::{Record, Records};

use crate::rig::*;

fn leaf(id: u64) -> Records {
    let mut records = Records::default();
    records.insert(Record::new(&id.to_be_bytes(), Some(&noise(id, 1000))));
    records
}

fn store_leaves(open: &Open, count: u64) {
    let pages = (0..count).map(|id| (PageId(id), Arc::new(leaf(id)))).collect();
    open.store(StoreWrite { pages, ..StoreWrite::default() });
}

fn digest(open: &Open, ids: impl Iterator<Item = u64>) -> Vec<Option<Digest>> {
    let nodes = ids.map(|id| Stack { pages: vec![(PageId(id), None)], patch: None });
    open.disk.submit(DiskRequest::Digest(DigestId(7), nodes.collect()));
    let DiskEvent::Digested(DigestId(7), reports) = open.event() else { panic!("another event came") };
    reports
}

#[test]
fn a_digest_leaves_out_only_the_pages_that_are_damaged_or_missing_and_counts_no_deletion() {
    let rig = Rig::new();
    let (open, _) = rig.open();
    store_leaves(&open, 50);
    assert!(page(50).has_deletions());
    open.store(adding(50..51));
    rig.flip("pages", rig.find("pages", &noise(20, 1000)), 0);
    let mut without_deletions = Records::default();
    page(50).iter().for_each(|change| without_deletions.apply(change));
    let expected = (0..52).rev().map(|id| match id {
        20 | 51 => None,
        50 => Some(Digest::of(&without_deletions)),
        _ => Some(Digest::of(&leaf(id))),
    });
    assert_eq!(digest(&open, (0..52).rev()), expected.collect::<Vec<_>>());
}

#[test]
fn pages_that_lie_together_share_their_reads() {
    let (fs, reads) = (MemoryFs::new(1 << 30, 1), Arc::new(AtomicUsize::new(0)));
    let (open, _) = Rig::on(&fs).open();
    store_leaves(&open, 3000);
    let counter = reads.clone();
    fs.set_hook(move |call, path| {
        counter.fetch_add(usize::from(call == Call::Read && path.ends_with("pages")), SeqCst);
        Ok(())
    });
    assert!(digest(&open, (0..3000).step_by(2)).iter().all(Option::is_some));
    assert_eq!(reads.load(SeqCst), 3);
}
