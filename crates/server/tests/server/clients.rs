//! Clients of every temperament, served by I/O threads and by the machine's own.

use std::io::{ErrorKind, Write};
use std::net::Shutdown;
use std::thread;
use std::time::Duration;

use rightlink_wire::{FailureKind, Hello, MAX_CLIENT_FRAME, frame};
use tempfile::tempdir;

use crate::harness::*;

fn both_ways(test: impl Fn(&Node)) {
    for io_threads in [0, 2] {
        let dir = tempdir().unwrap();
        let node = Node::with_io_threads(options(dir.path()), io_threads);
        let mut bystander = node.connect();
        test(&node);
        bystander.send(|out| get(77).encode_frame(out));
        assert_eq!(bystander.response().id, 77);
    }
}

#[test]
fn garbage_is_explained_and_the_connection_closed() {
    both_ways(|node| {
        let mut browser = Wire::open(node.address());
        browser.send(|out| out.extend(b"GET / HTTP/1.1\r\n\r\n"));
        assert!(browser.hello().error.unwrap().contains("greeting"));
        assert_eq!(browser.frame(), None);

        let oversized = (MAX_CLIENT_FRAME as u32 + 1).to_be_bytes();
        for garbage in [&oversized[..], &[0, 0, 0, 3, 0xff, 0xff, 0xff]] {
            let mut wire = node.connect();
            wire.send(|out| out.extend(garbage));
            assert_eq!(wire.failure().kind, FailureKind::Invalid);
            assert_eq!(wire.frame(), None);
        }
    });
}

#[test]
fn an_unknown_operation_costs_only_that_request() {
    both_ways(|node| {
        let mut wire = node.connect();
        wire.send(|out| frame::write(out, |_| {}));
        assert_eq!(wire.failure().kind, FailureKind::Invalid);
        wire.send(|out| get(2).encode_frame(out));
        assert_eq!(wire.response().id, 2);
    });
}

#[test]
fn a_connection_that_never_greets_is_closed() {
    let dir = tempdir().unwrap();
    let node = Node::start(options(dir.path()));
    let mut mute = Wire::open(node.address());
    assert!(mute.hello().error.unwrap().contains("no greeting"));
    assert_eq!(mute.frame(), None);
}

#[test]
fn bytes_may_come_singly_or_all_at_once_with_the_end() {
    both_ways(|node| {
        let mut bytes = Vec::new();
        Hello::new(None).encode_frame(&mut bytes);
        (1..=3).for_each(|id| get(id).encode_frame(&mut bytes));
        for chunk_len in [1, bytes.len()] {
            let mut wire = Wire::open(node.address());
            wire.socket.set_nodelay(true).unwrap();
            bytes.chunks(chunk_len).for_each(|chunk| wire.socket.write_all(chunk).unwrap());
            wire.socket.shutdown(Shutdown::Write).unwrap();
            assert_eq!(wire.hello().error, None);
            assert_eq!([(); 3].map(|()| wire.response().id), [1, 2, 3]);
            assert_eq!(wire.frame(), None);
        }
    });
}

#[test]
fn a_client_that_does_not_read_is_held_back_and_loses_nothing() {
    const FAR_BEYOND_ALL_BUFFERS: usize = 64 << 20;
    both_ways(|node| {
        let mut request = Vec::new();
        get(5).encode_frame(&mut request);
        let requests = request.repeat(1000);
        let mut wire = node.connect();
        wire.socket.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
        let mut sent = 0;
        loop {
            match wire.socket.write(&requests[sent % request.len()..]) {
                Ok(len) => sent += len,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => panic!("{error}"),
            }
            assert!(sent < FAR_BEYOND_ALL_BUFFERS, "the server never stopped reading");
        }
        node.connect().ask(get(1).op);
        (0..sent / request.len()).for_each(|_| assert_eq!(wire.response().id, 5));
    });
}

#[test]
fn replies_reach_only_the_connection_that_asked_while_others_come_and_go() {
    both_ways(|node| {
        let visit = |id| {
            let mut wire = node.connect();
            wire.send(|out| (0..200).for_each(|_| get(id).encode_frame(out)));
            // Leaving early frees the slot while replies for it are still on their way.
            (0..id % 200).for_each(|_| assert_eq!(wire.response().id, id));
        };
        thread::scope(|scope| {
            for first in (0..8).map(|thread| thread * 1000) {
                scope.spawn(move || (first..first + 200).for_each(visit));
            }
        });
    });
}
