//! Requests and responses that take seconds to arrive.

use rightlink_tree::Fences;
use rightlink_wire::{Op, Scan, Write};

use super::world::*;

fn scan() -> Op {
    Op::Scan(Scan::of(&Fences::all()))
}

/// Returns a client whose link has been quick, so that it asks for full pages.
fn used_to_full_pages() -> World {
    let mut world = World::warm(3);
    world.link_bytes = Some(1 << 20);
    assert!((0..5).all(|_| world.run(scan()).is_ok()));
    assert_eq!(world.sent.last().unwrap().request.op, scan());
    world.sent.clear();
    world
}

#[test]
fn a_page_that_takes_seconds_is_asked_for_once_and_so_is_what_waits_behind_it() {
    let mut world = used_to_full_pages();
    world.link_bytes = Some(600);
    let (page, write, dials) = (world.submit(scan()), world.submit(put("a")), world.dials);
    let ended = world.finish(page);
    assert!(ended.is_ok() && ended.took_ms > 4000, "{} ms", ended.took_ms);
    assert!(world.finish(write).is_ok());
    assert_eq!((world.sent.len(), world.dials), (2, dials));
}

#[test]
fn pages_shrink_to_fit_the_link_and_grow_again() {
    let mut world = used_to_full_pages();
    world.link_bytes = Some(400);
    assert!(world.run(scan()).is_refused(), "a full page outlasts the timeout");
    assert!(world.run(scan()).is_ok());
    assert!((0..20).map(|_| world.run(scan())).all(|ended| ended.is_ok() && ended.took_ms < 600));

    world.link_bytes = Some(1 << 20);
    assert!((0..10).all(|_| world.run(scan()).is_ok()));
    assert_eq!(world.sent.last().unwrap().request.op, scan());
}

/// The link carries 320 kbit/s, so a full page takes over 6 s and a row takes 25 ms.
#[test]
fn a_new_clients_first_page_crosses_a_slow_link() {
    let mut world = World::warm(3);
    world.link_bytes = Some(400);
    assert!(world.run(scan()).is_ok(), "the first page is refused");
}

#[test]
fn a_put_that_takes_seconds_is_sent_once_and_so_is_what_waits_behind_it() {
    let mut world = World::warm(3);
    world.uplink_bytes = Some(1400);
    let large = Op::Write { id: None, write: Write::Put { key: "a".into(), value: vec![7; 60_000].into() } };
    let (large, small) = (world.submit(large), world.submit(put("b")));
    let ended = world.finish(large);
    assert!(ended.is_ok() && ended.took_ms > 4000, "{} ms", ended.took_ms);
    assert!(world.finish(small).is_ok());
    assert_eq!(world.sent.iter().filter_map(write_id).count(), 2);
}
