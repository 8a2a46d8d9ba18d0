//! A machine enters only the cluster that it is meant for, whoever else calls it or answers it.

use std::net::TcpListener;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::{Applicant, Roster};
use rightlink_protocol::{ClusterId, Start};
use rightlink_server::{Options, ProxyOptions, ProxyServer, Server, ServerError};
use rightlink_wire::{FailureKind, Hello, Op, Outcome, PeerHello, Request};
use tempfile::tempdir;

use crate::harness::*;

/// Calls `node` as a machine of `roster` that listens at `from`.
fn call(node: &Node, roster: &Roster, from: &str) -> Wire {
    let peer = PeerHello { from: 2, to: 1, address: from.into(), start: 1, checksum: None };
    let mut wire = Wire::open(node.address());
    wire.send(|out| {
        Hello { peer: Some(peer), ..Hello::of_machine(Some(roster.cluster.0)) }.encode_frame(out)
    });
    wire
}

#[test]
fn requests_that_were_sent_behind_a_founding_are_not_served() {
    for io_threads in [0, 2] {
        let dir = tempdir().unwrap();
        let node = Node::with_io_threads(options(dir.path()), io_threads);
        let found = Op::from(&AdminRequest::Found(new_roster(&node.applicants())));
        let mut wire = node.connect();
        wire.send(|out| {
            Request { op: found, ..get(1) }.encode_frame(out);
            Request { op: Op::from(&AdminRequest::Roster), ..get(2) }.encode_frame(out);
        });
        assert!(matches!(wire.response().outcome, Outcome::Admin(_)));
        assert_eq!(wire.failure().kind, FailureKind::Busy);
        assert_eq!(wire.frame(), None);
    }
}

/// The greeting named no cluster, so the client could not tell whether this is the one that it has been using.
#[test]
fn a_proxy_does_not_serve_a_client_that_it_greeted_before_it_knew_its_cluster() {
    let dir = tempdir().unwrap();
    let (node, listen) = (Node::start(options(dir.path())), free_address());
    let options = ProxyOptions {
        listen: listen.clone(),
        advertise: None,
        machines: vec![node.address().into()],
        cluster: None,
        is_adopted: false,
        gather: Duration::ZERO,
        tls: None,
        insecure: false,
        trial: true,
        web: None,
        monitor: Default::default(),
    };
    let (opened, stopper) = mpsc::channel();
    let serving = thread::spawn(move || {
        let proxy = ProxyServer::open(options, 0.into()).unwrap();
        opened.send(proxy.stopper()).unwrap();
        proxy.serve();
    });
    let stopper = stopper.recv().unwrap();
    let mut early = Wire::greeted(&listen);

    node.found_alone();
    let is_served = |outcome| matches!(outcome, Outcome::Value(_)).then_some(());
    eventually("the proxy serves", || is_served(Wire::greeted(&listen).ask(get(1).op)));
    early.send(|out| get(1).encode_frame(out));
    assert!(early.failure().message.contains("since the connection was made"));
    stopper.stop();
    serving.join().unwrap();
}

#[test]
fn a_machine_with_seeds_asks_nothing_of_a_cluster_that_merely_calls_its_address() {
    let dirs = [tempdir().unwrap(), tempdir().unwrap()];
    let seed = Node::start(options(dirs[0].path()));
    let node = Node::start(joining(dirs[1].path(), seed.address()));
    let (old, old_address) = (new_roster(&node.applicants()), free_address());
    let listener = TcpListener::bind(&old_address).unwrap();
    let _call = call(&node, &old, &old_address);

    let mut called_back = Wire::from(listener.accept().unwrap().0);
    called_back.hello();
    called_back.send(|out| Hello::of_machine(Some(old.cluster.0)).encode_frame(out));
    assert_eq!(called_back.frame(), None);
    drop(listener);

    let new = seed.found_with_absent(node.applicants().remove(0));
    assert_eq!(eventually("it has joined", || node.cluster()), new);
}

#[test]
fn seeds_of_two_clusters_are_an_error_unless_the_id_says_which_is_meant() {
    let dirs = [(); 3].map(|()| tempdir().unwrap());
    let seeds = [0, 1].map(|n| Node::start(options(dirs[n].path())));
    let join = seeds.iter().map(|seed| seed.address().to_owned()).collect();
    let options = Options { join, ..options(dirs[2].path()) };
    seeds[0].found_alone();
    let address = options.listen.as_str().into();
    let meant = seeds[1].found_with_absent(Applicant { address, zone: String::new(), start: Start(1) });
    assert!(matches!(Node::start(options.clone()).await_failure(), ServerError::SeedsDisagree { .. }));
    assert!(files(dirs[2].path()).is_empty());

    let node = Node::start(Options { cluster: Some(meant), ..options });
    let roster_of = |node: &Node| match node.connect().admin(&AdminRequest::Roster) {
        Ok(AdminReply::Roster(roster)) => Some(roster),
        _ => None,
    };
    assert_eq!(eventually("it has joined", || roster_of(&node)).cluster, meant);
    assert_eq!(roster_of(&seeds[0]).unwrap().machines.len(), 1);
}

#[test]
fn a_machine_that_was_given_an_id_has_nothing_to_do_with_another_cluster() {
    let dir = tempdir().unwrap();
    let plain = Node::start(options(dir.path()));
    let other = new_roster(&plain.applicants());
    let (plain, given) = (plain.stop(), ClusterId(other.cluster.0 ^ 1));

    let node = Node::start(Options { cluster: Some(given), ..plain.clone() });
    assert!(call(&node, &other, &free_address()).hello().error.unwrap().contains("in cluster"));
    let refusal = node.connect().admin(&AdminRequest::Found(other)).unwrap_err();
    assert!(refusal.message.contains("--cluster-id"), "{refusal:?}");
    let with_id = node.stop();
    assert!(files(dir.path()).is_empty());

    Node::start(plain).found_alone();
    assert!(matches!(Server::open(with_id, 0), Err(ServerError::NotTheGivenCluster { .. })));
}
