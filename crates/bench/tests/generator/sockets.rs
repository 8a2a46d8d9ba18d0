//! The driver on real connections, to a stand-in for a machine.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use bytes::BytesMut;
use rightlink_bench::net::connection_limit;
use rightlink_bench::{Args, BenchError, ClusterDriver, Report, Share, run_with};
use rightlink_wire::{Hello, MAX_CLIENT_FRAME, Op, Outcome, Request, Response, Stamp, frame};

use crate::store::{Bug, Store, TIMEOUT};

fn converse(mut stream: TcpStream, store: &Store) -> std::io::Result<()> {
    let (mut inbox, mut chunk, mut greeted) = (BytesMut::new(), [0; 4096], false);
    stream.set_nodelay(true)?;
    while let read @ 1.. = stream.read(&mut chunk)? {
        inbox.extend_from_slice(&chunk[..read]);
        let mut out = Vec::new();
        while let Some(frame) = frame::split(&mut inbox, MAX_CLIENT_FRAME).unwrap() {
            if !std::mem::replace(&mut greeted, true) {
                Hello::decode(frame).unwrap();
                Hello::new(Some(1)).encode_frame(&mut out);
                continue;
            }
            let Request { id, op, .. } = Request::decode(frame).unwrap();
            let outcome = match op {
                Op::Locate { .. } => Outcome::Located { path: Vec::new() },
                Op::Ping => Outcome::Pong,
                op => store.serve(op, store.bug),
            };
            Response { stamp: Some(Stamp(1)), ..Response::plain(id, outcome) }.encode_frame(&mut out);
        }
        stream.write_all(&out)?;
    }
    Ok(())
}

/// Returns the report, and how many connections were made.
fn bench(store: Store, max_sockets: usize, words: &str) -> (Report, usize) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let cluster = [listener.local_addr().unwrap().to_string()];
    let accepted = Arc::new(AtomicUsize::new(0));
    let counter = accepted.clone();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            counter.fetch_add(1, Relaxed);
            let store = store.clone();
            thread::spawn(move || converse(stream, &store));
        }
    });
    // With so many threads to share with, a driver is left only `max_sockets`.
    let threads = connection_limit() / max_sockets;
    let connect = |share| ClusterDriver::new(&cluster, TIMEOUT, None, Share { threads, ..share });
    let args = Args::from_words(&format!("--rate 4000 --clients 40 --duration 500ms {words}")).unwrap();
    (run_with(connect, TIMEOUT, &args).unwrap(), accepted.load(Relaxed))
}

fn is_flawless(report: &Report) -> bool {
    (report.overall.worst.operations, report.overall.worst.errors, report.wrong_answers) == (2000, 0, 0)
}

#[test]
fn each_client_has_one_connection_unless_they_are_shared() {
    let (report, connections) = bench(Store::default(), 100, "");
    assert!(is_flawless(&report) && connections == 40, "{connections} connections\n{report}");
    let (report, connections) = bench(Store::default(), 100, "--connections 3 --value-bytes 30000");
    assert!(is_flawless(&report) && connections == 3, "{connections} connections\n{report}");
}

#[test]
fn clients_take_turns_when_files_are_short() {
    let (report, connections) = bench(Store::default(), 20, "");
    assert!(is_flawless(&report) && connections > 80, "{connections} connections\n{report}");
}

#[test]
fn clients_come_back_after_a_reconnect_storm() {
    let (report, connections) = bench(Store::default(), 100, "--reconnect-every 200ms --overwrites 0");
    assert!(is_flawless(&report) && connections > 40, "{connections} connections\n{report}");
}

#[test]
fn a_wrong_answer_is_seen_through_the_network() {
    assert!(bench(Store::with(Bug::SkipRow), 100, "--preload 10000").0.wrong_answers > 0);
}

#[test]
fn a_cluster_that_is_down_is_an_error_and_not_a_report() {
    let args = Args::from_words("--clients 1000").unwrap();
    let outcome = rightlink_bench::run(
        &["127.0.0.1:1".into()],
        &Default::default(),
        Duration::from_millis(100),
        None,
        args,
    );
    assert!(matches!(outcome, Err(BenchError::Unreachable(_))), "{outcome:?}");
}
