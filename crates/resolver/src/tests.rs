use std::net::{SocketAddr, TcpListener};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::{io, thread};

use crate::cache::{Cache, FRESH_FOR, MAX_NAMES};
use crate::race::first_to_answer;

const NAME: &str = "machine.test:1";

fn socket(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

/// Returns a cache, each of whose lookups waits until it is sent its result.
fn scripted() -> (Arc<Cache>, Sender<io::Result<SocketAddr>>) {
    let (sender, results) = mpsc::channel();
    let results = Mutex::new(results);
    (Cache::new(move |_| results.lock().unwrap().recv().map_err(io::Error::other)?), sender)
}

#[test]
fn dials_share_a_slow_lookup_although_the_first_has_given_up() {
    let ((cache, server), (sender, answers)) = (scripted(), mpsc::channel());
    cache.resolve_then(NAME, Box::new(drop));
    thread::sleep(2 * FRESH_FOR);
    cache.resolve_then(NAME, Box::new(move |found| sender.send(found.ok()).unwrap()));
    server.send(Ok(socket(1))).unwrap();
    drop(server);
    assert_eq!(answers.recv(), Ok(Some(socket(1))));
}

#[test]
fn the_last_address_is_used_while_lookups_fail_or_hang_and_a_new_one_once_it_is_found() {
    let (cache, server) = scripted();
    server.send(Ok(socket(1))).unwrap();
    server.send(Err(io::Error::other("no such name"))).unwrap();
    for _ in 0..2 {
        assert_eq!(cache.resolve(NAME).unwrap(), socket(1));
        thread::sleep(FRESH_FOR);
    }
    assert_eq!(cache.resolve(NAME).unwrap(), socket(1));
    server.send(Ok(socket(2))).unwrap();
    let has_moved = |_| {
        thread::sleep(FRESH_FOR / 10);
        cache.resolve(NAME).unwrap() == socket(2)
    };
    assert!((0..1000).any(has_moved));
}

#[test]
fn a_name_that_does_not_resolve_is_not_looked_up_by_every_dial() {
    let (sender, lookups) = mpsc::channel();
    let cache = Cache::new(move |_| {
        sender.send(std::time::Instant::now()).unwrap();
        Err(io::Error::other("no such name"))
    });
    for _ in 0..100 {
        assert_eq!(cache.resolve(NAME).unwrap_err().to_string(), "no such name");
    }
    assert!(Vec::from_iter(lookups.try_iter()).windows(2).all(|pair| pair[1] - pair[0] >= FRESH_FOR));
}

#[test]
fn a_full_cache_forgets_its_oldest_name() {
    let cache = Cache::new(|_| Ok(socket(1)));
    for number in 0..=MAX_NAMES {
        cache.resolve(&format!("m{number}:1")).unwrap();
    }
    assert_eq!(["m0:1", "m1:1"].map(|name| cache.last_known(name)), [None, Some(socket(1))]);
}

#[test]
fn an_address_that_refuses_or_is_frozen_is_passed_over() {
    let listeners = [(); 2].map(|()| TcpListener::bind(socket(0)).unwrap());
    let [frozen, live] = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
    // This end of a connection holds its port, and does not listen on it.
    let holder = std::net::TcpStream::connect(frozen).unwrap();
    let closed = holder.local_addr().unwrap();
    let [_frozen, answering] = listeners;
    thread::spawn(move || answering.accept().map(drop));
    assert_eq!(first_to_answer(&[closed, frozen, live]).unwrap(), live);
    assert_eq!(first_to_answer(&[closed, frozen]).unwrap(), closed);
}

/// Bug 802. No lookup ends before all have begun.
#[test]
fn lookups_begin_a_few_at_a_time_even_if_all_of_them_hang() {
    use crate::gate::{AT_ONCE, COUNTS_FOR, Gate};

    let (gate, all, start) =
        (Gate::default(), std::sync::Barrier::new(3 * AT_ONCE), std::time::Instant::now());
    let mut began: Vec<_> = thread::scope(|scope| {
        let look_up = || scope.spawn(|| gate.pass(|| (start.elapsed(), all.wait()).0));
        Vec::from_iter((0..3 * AT_ONCE).map(|_| look_up())).into_iter().map(|it| it.join().unwrap()).collect()
    });
    began.sort();
    assert!(began[AT_ONCE] >= COUNTS_FOR && began[2 * AT_ONCE] >= 2 * COUNTS_FOR, "{began:?}");
}
