//! Deleting a range is a right of its own, which a caller and any proxy on its way must both have.

use std::num::NonZeroU16;
use std::path::Path;

use rightlink_wire::{FailureKind, Op, Response, Write};

use super::intruder::{Intruder, failure};
use super::{issue, start_of};
use crate::support::Cluster;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_scanner_cannot_erase_its_depot_by_any_route_and_those_with_the_right_can() {
    let cluster = Cluster::up(1, "--secure");
    let [admin, machine] = ["admin", "node-0"].map(|name| cluster.local.authority_dir().join(name));
    let [scanner, janitor, of_depot, of_any, of_erasers] = [
        ("gate", "scanner:17"),
        ("janitor", "scanner:17+erase"),
        ("depot", "proxy:17 --host 127.0.0.1"),
        ("any", "proxy --host 127.0.0.1"),
        ("office", "proxy:17+erase --host 127.0.0.1"),
    ]
    .map(|(name, role)| issue(&cluster, name, role));
    let plain = cluster.proxy(0, Some(&of_depot)).await;
    let trusted = [cluster.proxy(1, Some(&of_erasers)).await, cluster.proxy(2, Some(&machine)).await];
    let node = cluster.local.address(0);
    let ways = [&node, plain.address(), trusted[0].address(), trusted[1].address()];

    let clear = Op::Write { id: None, write: Write::Clear { from: start_of(17), to: Some(start_of(18)) } };
    let connect = |who: &Path, at: &str| Intruder::new(&cluster, 0, Some(who)).calling(at).connect().unwrap();
    // Returns whether the record is gone, which must be what the attempt says.
    let erases = |attempt: &dyn Fn() -> bool| {
        cluster.run("put 17/5/P scanned").succeeds();
        let has_succeeded = attempt();
        assert_eq!(cluster.run("get 17/5/P").code, Some(has_succeeded.into()));
        has_succeeded
    };
    let is_allowed = |response| failure(&response) != Some(FailureKind::Denied);
    let by_request = |who: &Path, at: &str| erases(&|| is_allowed(connect(who, at).call(&clear).unwrap()));
    assert_eq!(ways.map(|at| by_request(&scanner, at)), [false; 4]);
    assert_eq!(ways.map(|at| by_request(&janitor, at)), [true, false, true, true]);
    // A proxy that checks nothing, because it is old or in other hands, gets no further than its own certificate.
    assert!(!by_request(&of_depot, &node) && !by_request(&of_any, &node));
    let as_old_proxy = || {
        let mut line = connect(&machine, &node);
        line.send_for(NonZeroU16::new(7), &clear, 1).unwrap();
        Response::decode(line.frame().unwrap()).unwrap()
    };
    assert!(!erases(&|| is_allowed(as_old_proxy())));

    let by_command = |who: &Path, at: &str| {
        let words = format!("expire --depot 17 --before 6 --cluster {at} --tls {}", who.display());
        erases(&|| cluster.run(&words).code == Some(0))
    };
    assert_eq!(ways.map(|at| by_command(&scanner, at)), [false; 4]);
    assert_eq!(ways.map(|at| by_command(&admin, at)), [true; 4]);
}
