//! Callers who are slow, idle or greedy. Each test asks only that others are still served, not how fast.

use std::io::{Read, Write as _};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use rightlink_gateway::proto::{self, operation};
use rightlink_local::{Host, LocalCluster};
use rightlink_wire::{FailureKind, Response};

use super::frames::peak_mib;
use super::intruder::{Intruder, Line, failure};
use super::{get, issue, log_of, put, scan, start_of};
use crate::support::{BINARY, Cluster, eventually, key, put_all, until};

/// One machine, which may open only so many files. Further shards would keep half of them from clients.
async fn cramped_cluster(files: usize) -> Cluster {
    let cluster = Cluster::up(1, "--secure --shards 1");
    let launcher = ["sh", "-c", &format!("ulimit -n {files}; exec \"$@\""), "sh"].map(String::from).into();
    let host = Host { ip: [127, 0, 0, 1].into(), launcher, zone: None };
    cluster.local.stop(&[0]).unwrap();
    LocalCluster::open(cluster.dir(), BINARY.as_ref()).unwrap().on_hosts(vec![host]).start(&[0]).unwrap();
    cluster.run("put 1/1/a ready").succeeds();
    cluster
}

/// Calls `attack` over and over on so many threads, until this is dropped.
struct Siege {
    is_over: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Siege {
    fn lay(threads: usize, attack: impl Fn() + Clone + Send + 'static) -> Siege {
        let is_over = Arc::new(AtomicBool::new(false));
        let attackers = std::iter::repeat_n((is_over.clone(), attack), threads).map(|(is_over, attack)| {
            thread::spawn(move || {
                while !is_over.load(Relaxed) {
                    attack();
                }
            })
        });
        Siege { threads: attackers.collect(), is_over }
    }

    /// Unlike dropping it, this waits for the attacks that are under way.
    fn lift(mut self) {
        self.is_over.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| thread.join().unwrap());
    }
}

impl Drop for Siege {
    fn drop(&mut self) {
        self.is_over.store(true, Relaxed);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn strangers_who_fill_every_file_keep_nobody_out() {
    let cluster = cramped_cluster(256).await;
    let (stranger, waves) = (Intruder::new(&cluster, 0, None), Arc::new(AtomicU64::new(0)));
    let mut opening = Vec::new();
    stranger.session("rightlink").write_tls(&mut opening).unwrap();
    let (attacker, counted) = (stranger.clone(), waves.clone());
    let siege = Siege::lay(2, move || {
        // Some say nothing, some stop halfway, and some make the machine sign and then fall silent.
        let openings = [&[][..], &opening[..40], &opening, b"\0\0"].into_iter().cycle().take(400);
        let knock = |bytes| attacker.socket().and_then(|mut socket| socket.write_all(bytes).map(|()| socket));
        let _held: Vec<_> = openings.map(knock).collect();
        counted.fetch_add(1, Relaxed);
    });
    until("the siege is under way", || waves.load(Relaxed) >= 2).await;
    // `status` makes one attempt, on new connections.
    for _ in 0..10 {
        assert_eq!(cluster.status()["nodes_up"], 1);
    }
    // While it lasts, the next caller may be turned out for want of room, and never meet the time limit.
    siege.lift();
    let mut slow = stranger.socket().unwrap();
    slow.write_all(&[0x16]).unwrap();
    assert_eq!(slow.read(&mut [0]).unwrap(), 0, "a handshake may not take for ever");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_identity_that_holds_every_connection_it_can_leaves_room_for_others() {
    let cluster = cramped_cluster(256).await;
    let hog = Intruder::new(&cluster, 0, Some(&issue(&cluster, "hog", "scanner:1")));
    let mut on_the_web = Vec::new();
    for _ in 0..50 {
        let line = hog.connect_to_web().await.unwrap();
        assert_eq!(line.status_of("/none").await.unwrap(), 404);
        on_the_web.push(line);
    }
    let idle: Vec<_> = std::iter::from_fn(|| hog.connect().ok()).collect();
    assert!((50..100).contains(&idle.len()), "{}", idle.len());
    assert!(async { hog.connect_to_web().await.ok()?.status_of("/none").await.ok() }.await.is_none());

    assert_eq!(cluster.status()["nodes_up"], 1);
    let other = Intruder::new(&cluster, 0, Some(&issue(&cluster, "other", "scanner:1")));
    let line = other.connect_to_web().await.unwrap();
    assert_eq!(
        line.call("Get", &proto::GetRequest { key: key(1), ..Default::default() }).await.unwrap().0,
        0
    );
    drop(idle);
    until("its connections are given back", || hog.connect().is_ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_identity_that_leaves_too_much_unread_or_half_sent_harms_only_its_own_connections() {
    let cluster = Cluster::up(1, "--secure");
    let large = Bytes::from(vec![7; 60_000]);
    put_all(&cluster.client().await, &(0..8).map(|_| (key(1), large.clone())).collect()).await;
    let hog = Intruder::new(&cluster, 0, Some(&issue(&cluster, "hog", "scanner:1")));
    let mut other = Intruder::new(&cluster, 0, cluster.local.admin_dir().as_deref()).connect().unwrap();

    let before = peak_mib(&cluster);
    let mut deaf: Vec<_> = (0..100).map(|_| hog.connect().unwrap()).collect();
    let page = scan(start_of(1), Some(start_of(2)), false);
    deaf.iter_mut().for_each(|line| line.send(&page, 1000).unwrap());
    // Each of these gives the machine a turn in which it could build more of the hog's pages.
    (0..500).for_each(|_| assert_eq!(failure(&other.call(&page).unwrap()), None));
    deaf.iter_mut().for_each(|line| drop(line.frame().unwrap()));
    let grown = peak_mib(&cluster) - before;
    assert!(grown < 160, "the machine holds {grown} MiB more");
    drop(deaf);

    let put = proto::PutRequest { key: key(1), value: large, ..Default::default() };
    let operations = vec![proto::Operation { request: Some(operation::Request::Put(put)) }; 60];
    let (batch, line) =
        (proto::BatchRequest { operations, ..Default::default() }, hog.connect_to_web().await.unwrap());
    let mut stalled = Vec::new();
    for _ in 0..90 {
        stalled.extend(line.begin("Batch", &batch, false).await);
    }
    eventually("it is cut off", async || line.status_of("/none").await.err()).await;
    assert_eq!(failure(&other.call(&page).unwrap()), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_of_requests_is_refused_and_a_modest_client_is_not() {
    let cluster = Cluster::up(1, "--secure");
    put_all(&cluster.client().await, &(0..200).map(|_| (key(1), Bytes::new())).collect()).await;
    let hog = Intruder::new(&cluster, 0, Some(&issue(&cluster, "hog", "scanner:1")));
    let refused = Arc::new(AtomicU64::new(0));
    let counted = refused.clone();
    let _siege = Siege::lay(4, move || {
        let mut lines: Vec<_> = (0..8).flat_map(|_| hog.connect()).collect();
        for _ in 0..20 {
            lines.retain_mut(|line| line.send(&get(&key(1)), 4000).is_ok());
            let replies = lines.iter_mut().flat_map(|line| (0..4000).map_while(|_| line.frame().ok()));
            let refusals =
                replies.filter(|frame| failure(&Response::decode(frame.clone()).unwrap()).is_some());
            counted.fetch_add(refusals.count() as u64, Relaxed);
        }
    });
    let mut modest =
        Intruder::new(&cluster, 0, Some(&issue(&cluster, "modest", "scanner:2"))).connect().unwrap();
    // A machine may be too fast to be overloaded from here, and then there is nothing more to learn.
    let (mut served, deadline) = (0, Instant::now() + Duration::from_secs(20));
    while served < 200 && (served > 0 || Instant::now() < deadline) {
        assert_ne!(failure(&modest.call(&put(&key(2), "x")).unwrap()), Some(FailureKind::Overloaded));
        served += u32::from(refused.load(Relaxed) > 0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batches_on_all_of_a_gateways_threads_do_not_fill_the_machines_queue() {
    let cluster = Cluster::up(1, "--secure");
    let [hog, other] =
        ["hog", "other"].map(|name| Intruder::new(&cluster, 0, Some(&issue(&cluster, name, "scanner:1"))));
    let request = Some(operation::Request::Get(proto::GetRequest { key: key(1), ..Default::default() }));
    let batch =
        proto::BatchRequest { operations: vec![proto::Operation { request }; 1000], ..Default::default() };
    let mut lines = Vec::new();
    for _ in 0..16 {
        lines.push(hog.connect_to_web().await.unwrap());
    }
    // It has too many requests in flight to be served as a modest client.
    let bystander = Siege::lay(1, move || {
        let mut line = other.connect().unwrap();
        line.send(&get(&key(1)), 100).unwrap();
        (0..100).for_each(|_| assert_eq!(failure(&Response::decode(line.frame().unwrap()).unwrap()), None));
    });
    let calls = lines.iter().cycle().take(128).map(|line| line.call("Batch", &batch));
    let ended = futures::future::join_all(calls).await;
    assert!(ended.into_iter().filter(|call| matches!(call, Ok((0, _)))).count() >= 32);
    bystander.lift();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_of_health_checks_uses_up_no_files() {
    let cluster = cramped_cluster(256).await;
    let hog = Intruder::new(&cluster, 0, Some(&issue(&cluster, "hog", "scanner:1")));
    let mut lines = Vec::new();
    for _ in 0..10 {
        lines.push(hog.connect_to_web().await.unwrap());
    }
    let checks = lines.iter().cycle().take(1000).map(|line| line.status_of("/livez"));
    assert!(futures::future::join_all(checks).await.into_iter().all(|status| status.unwrap() == 200));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_whose_head_never_ends_is_cut_off() {
    let cluster = Cluster::up(1, "--secure");
    let slow = Intruder::new(&cluster, 0, cluster.local.admin_dir().as_deref());
    let mut line = Line(rustls::StreamOwned::new(slow.session("http/1.1"), slow.socket().unwrap()));
    line.write(|out| out.extend(b"GET /livez HTTP/1.1\r\nPadding: ")).unwrap();
    until("it is cut off", || line.write(|out| out.push(b'x')).is_err()).await;
}

#[test]
fn a_caller_cannot_write_into_the_log() {
    let cluster = Cluster::up(1, "--secure");
    let hog = Intruder::new(&cluster, 0, Some(&issue(&cluster, "hog", "scanner:1")));
    let mut line = Line(rustls::StreamOwned::new(hog.session("h2"), hog.socket().unwrap()));
    let ping = |flags: u8, payload: &[u8; 8]| [&[0, 0, 8, 6, flags, 0, 0, 0, 0][..], payload].concat();
    let (preface, settings) = (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", [0, 0, 0, 4, 0, 0, 0, 0, 0]);
    // Answers to pings that were never sent, and then a ping whose answer shows that they have all been read.
    let frames = [preface.to_vec(), settings.to_vec(), ping(1, &[0; 8]).repeat(2000), ping(0, b"the last")];
    line.write(|out| out.extend(frames.concat())).unwrap();
    let mut heard = Vec::new();
    while !heard.ends_with(b"the last") {
        let mut byte = [0];
        line.0.read_exact(&mut byte).unwrap();
        heard.extend(byte);
    }
    // Stopping writes out the log.
    cluster.local.stop(&[0]).unwrap();
    assert!(log_of(&cluster, 0).lines().count() < 100);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batches_are_charged_for_their_operations_until_their_caller_leaves() {
    const RESOURCE_EXHAUSTED: u8 = 8;
    let cluster = Cluster::up(3, "--secure");
    let [hog, other] =
        ["hog", "other"].map(|name| Intruder::new(&cluster, 0, Some(&issue(&cluster, name, "scanner:1"))));
    let (line, other) = (hog.connect_to_web().await.unwrap(), other.connect_to_web().await.unwrap());
    // Without a majority, the operations wait for their turns.
    cluster.local.kill(&[1, 2]).unwrap();
    let batch_of = |request| proto::BatchRequest {
        operations: vec![proto::Operation { request }; 1000],
        ..Default::default()
    };
    let lookups =
        batch_of(Some(operation::Request::Get(proto::GetRequest { key: key(1), ..Default::default() })));
    let mut calls = Vec::new();
    for _ in 0..190 {
        let request = http::Request::post("https://machine/rightlink.store.v1.Store/Batch");
        calls.push(line.begin_with(request.header("grpc-timeout", "30S"), &lookups, true).await.unwrap());
    }
    // A batch that is let in has its status in the trailers. One that is refused whole has it in the head.
    let is_refused = |head: Result<http::Response<_>, _>| {
        head.unwrap().headers().get("grpc-status").is_some_and(|code| *code == RESOURCE_EXHAUSTED.to_string())
    };
    let mut heads: FuturesUnordered<_> = calls.into_iter().collect();
    while !is_refused(heads.next().await.expect("no batch was refused")) {}
    // These operations ask for nothing, so they need no majority.
    assert_eq!(other.call("Batch", &batch_of(None)).await.unwrap().0, 0);

    drop((heads, line));
    let line = hog.connect_to_web().await.unwrap();
    let is_served = async || (line.call("Batch", &batch_of(None)).await.unwrap().0 == 0).then_some(());
    eventually("its allowance is given back", is_served).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_that_are_all_headers_are_charged_for_them() {
    let cluster = Cluster::up(1, "--secure");
    let hog = Intruder::new(&cluster, 0, Some(&issue(&cluster, "hog", "scanner:1")));
    let (mut held, mut is_cut_off) = (Vec::new(), false);
    // Each connection makes the machine hold about 8 MiB.
    while !is_cut_off {
        assert!(held.len() < 50 * 190, "nothing bounds them");
        let line = hog.connect_to_web().await.unwrap();
        for _ in 0..190 {
            let request = http::Request::post("https://machine/rightlink.store.v1.Store/Get");
            let request = (0..450).fold(request, |request, _| request.header("a", ""));
            held.extend(line.begin_with(request, &proto::GetRequest::default(), false).await);
        }
        is_cut_off = line.status_of("/none").await.is_err();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_health_watch_keeps_no_long_name() {
    let cluster = Cluster::up(1, "--secure");
    let hog = Intruder::new(&cluster, 0, Some(&issue(&cluster, "hog", "scanner:1")));
    let line = hog.connect_to_web().await.unwrap();
    for (bytes, is_refused) in [(10, false), (100_000, true)] {
        // A watch's request has the same form as a lookup's.
        let name = proto::GetRequest { key: vec![b'x'; bytes].into(), ..Default::default() };
        let request = http::Request::post("https://machine/grpc.health.v1.Health/Watch");
        let head = line.begin_with(request, &name, true).await.unwrap().await.unwrap();
        assert_eq!(head.headers().contains_key("grpc-status"), is_refused);
    }
}

#[test]
fn a_caller_that_is_turned_out_before_its_handshake_is_sent_no_plain_text() {
    let cluster = Cluster::up(1, "--secure");
    let socket = Intruder::new(&cluster, 0, None).socket().unwrap();
    assert_eq!(socket.peek(&mut [0]).unwrap(), 0);
}
