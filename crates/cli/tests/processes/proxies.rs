//! Proxies in front of a cluster without TLS. `access::proxies` has the roles.

use std::io::{Read, Write as _};
use std::net::TcpStream;

use rightlink_local::Signal;
use rightlink_protocol::admin::AdminRequest;
use rightlink_wire::{Hello, Op, Outcome, PeerHello};

use crate::support::{Cluster, Load, RawConnection, assert_holds_exactly, fetch, key, until};

fn metric(address: &str, name: &str) -> u64 {
    let (_, page) = fetch(address, "/metrics").unwrap();
    let value = page.lines().find_map(|line| line.strip_prefix(&format!("rightlink_proxy_{name} ")));
    value.unwrap_or_else(|| panic!("{name} is not in\n{page}")).parse::<f64>().unwrap() as u64
}

fn refusal_of(address: &str, hello: Hello) -> String {
    let (mut socket, mut bytes) = (TcpStream::connect(address).unwrap(), Vec::new());
    hello.encode_frame(&mut bytes);
    socket.write_all(&std::mem::take(&mut bytes)).unwrap();
    socket.read_to_end(&mut bytes).unwrap();
    Hello::decode(bytes.split_off(4).into()).unwrap().error.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_request_fails_while_proxies_freeze_and_die_and_a_node_dies_behind_them() {
    let cluster = Cluster::up(3, "--leaf-records 16");
    let [mut first, mut second] = [cluster.proxy(0, None).await, cluster.proxy(1, None).await];
    let addresses = [first.address().to_owned(), second.address().to_owned()];
    let load = Load::through(&cluster, &addresses, 16, 4).await;
    load.advance(200).await;

    first.signal(Signal::Pause);
    load.advance(200).await;
    // It now sends the writes that were retried through the other.
    first.signal(Signal::Resume);
    second.kill();
    load.advance(200).await;
    cluster.local.kill(&[0]).unwrap();
    load.advance(200).await;

    // The clients were never told of a machine, so every insert has to pass the one proxy that is left.
    let before = metric(&addresses[0], "upstream_requests_total");
    load.advance(200).await;
    assert!(metric(&addresses[0], "upstream_requests_total") >= before + 200);
    assert!(
        metric(&addresses[0], "upstream_batches_total") < metric(&addresses[0], "upstream_requests_total")
    );
    assert_holds_exactly(&cluster, &load.finish().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_work_through_a_proxy_or_say_what_to_do() {
    let cluster = Cluster::up(3, "");
    let mut proxy = cluster.proxy(0, None).await;
    let address = proxy.address().to_owned();
    let run = |words: &str| cluster.run(&format!("{words} --cluster {address}"));
    run("put hello world").succeeds();
    assert_eq!(run("get hello").succeeds(), "world\n");
    assert_eq!(run("status --json").json()["nodes_up"], 3);
    run("set repair-after 1m").succeeds();
    run("locate hello").fails(2, "ask a machine");
    let report = run("bench --by-depot --rate 500 --clients 20 --duration 300ms --json").json();
    assert!(report["errors"] == 0 && report["hops_mean"].as_f64().unwrap() >= 1.0, "{report:#}");

    let mut raw = RawConnection::open(&address);
    let response = raw.insist(&Op::Locate { key: key(1) });
    assert!(response.route.is_none() && response.stamp.is_some(), "{response:?}");
    let Outcome::Failed(refusal) = raw.insist(&Op::from(&AdminRequest::Vouch)).outcome else {
        panic!("the operator's word was given to a machine that nobody chose");
    };
    assert!(refusal.message.contains("Give --cluster the address of a machine"));
    assert_eq!(fetch(&address, "/readyz").unwrap().0, 200);
    assert!(fetch(&address, "/").unwrap().1.contains("The console is on every machine"));

    let id = u64::from_str_radix(cluster.status()["cluster"].as_str().unwrap(), 16).unwrap();
    assert!(refusal_of(&address, Hello::new(Some(!id))).contains("is in cluster"));
    let peer = Some(PeerHello { from: 1, to: 2, address: "127.0.0.1:1".into(), start: 1, checksum: None });
    assert!(refusal_of(&address, Hello { peer, ..Hello::of_machine(Some(id)) }).contains("this is a proxy"));

    proxy.signal(Signal::Terminate);
    until("the proxy has stopped", || !proxy.is_running()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proxy_does_not_serve_another_cluster_that_takes_over_its_machines_addresses() {
    let cluster = Cluster::up(1, "");
    let proxy = cluster.proxy(0, None).await;
    cluster.local.kill(&[0]).unwrap();
    std::fs::remove_dir_all(cluster.local.data_dir(0)).unwrap();
    cluster.local_command("start --node 0").succeeds();
    cluster.run("init").succeeds();

    // The proxy passes requests on for five seconds after it last heard from its own cluster. Those may be over already.
    let put = format!("put hello world --timeout 1s --cluster {}", proxy.address());
    until("the proxy misses its own cluster", || {
        let refusal = cluster.run(&put).fails(3, "this proxy");
        refusal.stderr.contains("has not heard from the cluster lately")
    })
    .await;
    cluster.run("get hello").fails(1, "");
}

#[tokio::test]
async fn a_node_and_a_proxy_live_through_sighup() {
    let cluster = Cluster::up(1, "");
    let mut proxy = cluster.proxy(0, None).await;
    assert!(cluster.local.signal(0, Signal::HangUp) && proxy.signal(Signal::HangUp));
    let logs = || [std::fs::read_to_string(cluster.local.log_path(0)).unwrap(), proxy.log()];
    until("both have heard it", || logs().iter().all(|log| log.contains("SIGHUP"))).await;
    cluster.client_of(&[proxy.address().to_owned()]).await.put(key(1), "served").await.unwrap();
}
