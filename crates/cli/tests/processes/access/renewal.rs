//! Replacing certificates, and the authority itself, while the cluster serves.

use std::fs;

use super::intruder::Intruder;
use super::{cert, get, issue, log_of};
use crate::support::{Cluster, Load, assert_holds_exactly, key, until};

const NODES: [usize; 3] = [0, 1, 2];
const TAKEN_UP: &str = "took up new certificates";

async fn once_all_have_logged(cluster: &Cluster, words: &str, change: impl FnOnce()) {
    let counts = || NODES.map(|node| log_of(cluster, node).matches(words).count());
    let before = counts();
    change();
    until(&format!("every node logged `{words}`"), || {
        counts().iter().zip(before).all(|(&now, then)| now > then)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_authority_and_every_certificate_are_replaced_under_load() {
    let cluster = Cluster::up(3, "--secure");
    let pids = NODES.map(|node| cluster.local.pid(node));
    let forgotten = issue(&cluster, "forgotten", "reader");
    let load = Load::start(&cluster, 8, 8).await;
    load.advance(300).await;

    once_all_have_logged(&cluster, TAKEN_UP, || drop(cert(&cluster, "rotate"))).await;
    once_all_have_logged(&cluster, TAKEN_UP, || {
        NODES
            .iter()
            .for_each(|node| drop(issue(&cluster, &format!("node-{node}"), "machine --host 127.0.0.1")))
    })
    .await;
    issue(&cluster, "admin", "admin");
    load.advance(300).await;
    let straggler = Intruder::new(&cluster, 0, Some(&forgotten));
    let mut line = straggler.connect().unwrap();
    assert!(line.call(&get(&key(1))).is_ok());

    once_all_have_logged(&cluster, TAKEN_UP, || drop(cert(&cluster, "retire"))).await;
    assert!(line.is_hung_up_on() && straggler.connect().is_err());
    load.advance(300).await;
    assert_holds_exactly(&cluster, &load.finish().await).await;
    assert_eq!(NODES.map(|node| cluster.local.pid(node)), pids);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_that_would_lock_a_machine_out_are_not_taken_up() {
    let cluster = Cluster::up(3, "--secure");
    once_all_have_logged(&cluster, "keeping the earlier certificates", || {
        fs::write(cluster.local.authority_dir().join("node-0/key.pem"), "half a ke").unwrap();
        issue(&cluster, "node-1", "machine --host 10.9.9.9");
        let (admin, own) = (issue(&cluster, "ann", "admin"), cluster.local.authority_dir().join("node-2"));
        ["key.pem", "cert.pem"].iter().for_each(|file| fs::rename(admin.join(file), own.join(file)).unwrap());
    })
    .await;
    cluster.at_rest(3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_connection_does_not_outlive_its_certificate() {
    let cluster = Cluster::up(1, "--secure");
    let visitor = Intruder::new(&cluster, 0, Some(&issue(&cluster, "visitor", "reader --valid-for 10s")));
    assert!(visitor.connect().unwrap().is_hung_up_on() && visitor.connect().is_err());
}
