//! Two processes run as one machine, or a machine starts without its volume (Rule 12).

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use rightlink_local::{PortLease, Signal, lease_ports};

use crate::support::*;

const KEY: &str = "7/1798761600000000/p";
/// A cluster of three has six groups for the tree, and one for the roster.
const GROUPS: usize = 7;

/// A second process that advertises the address of node 2, and listens on a port of its own.
struct Twin {
    process: Child,
    log: PathBuf,
    _port: PortLease,
}

impl Twin {
    fn start(cluster: &Cluster, dir: &Path) -> Twin {
        let (port, log) = (lease_ports(1).unwrap(), dir.with_extension("log"));
        let process = Command::new(BINARY)
            .args(["node", "--cache-mb", "8", "--listen", &format!("127.0.0.1:{}", port.base())])
            .args(["--advertise", &cluster.local.address(2), "--join", &cluster.local.address(0), "--dir"])
            .arg(dir)
            .stderr(File::create(&log).unwrap())
            .spawn()
            .unwrap();
        Twin { process, log, _port: port }
    }

    fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }
}

impl Drop for Twin {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn log_of(cluster: &Cluster, node: usize) -> String {
    fs::read_to_string(cluster.local.log_path(node)).unwrap()
}

#[tokio::test]
async fn a_second_process_on_an_empty_or_a_copied_directory_is_told_to_stop() {
    let cluster = Cluster::up(3, "--cache-mb 8");
    cluster.run(&format!("put {KEY} kept")).succeeds();
    cluster.at_rest(3).await;
    let copy = cluster.dir().join("copy");
    cluster.local.signal(2, Signal::Pause);
    run(Command::new("cp").arg("-a").arg(cluster.local.data_dir(2)).arg(&copy), "").succeeds();
    cluster.local.signal(2, Signal::Resume);
    cluster.at_rest(3).await;

    for dir in [cluster.dir().join("empty"), copy] {
        let mut twin = Twin::start(&cluster, &dir);
        let status = eventually("the twin exits", async || twin.process.try_wait().unwrap()).await;
        assert_eq!(status.code(), Some(2), "{}", twin.log());
        assert!(twin.log().contains("another process is running as the machine"), "{}", twin.log());
    }
    let named = format!("a second process ran as {}", cluster.local.address(2));
    assert!(cluster.run("status").stdout.contains(&named));

    // The real machine's mark was left alone, so it counts after a crash even with a peer down.
    cluster.local.kill(&[1, 2]).unwrap();
    cluster.local_command("start --node 2").succeeds();
    until("two machines serve", || cluster.run(&format!("get {KEY}")).stdout.trim() == "kept").await;
}

#[tokio::test]
async fn a_replaced_machine_that_wakes_exits_and_says_why() {
    let cluster = Cluster::up(3, "--cache-mb 8");
    cluster.run(&format!("put {KEY} old")).succeeds();
    cluster.at_rest(3).await;
    cluster.local.signal(2, Signal::Pause);
    let replacement = Twin::start(&cluster, &cluster.dir().join("replacement"));
    until("the replacement counts", || replacement.log().matches("replica_proven").count() >= GROUPS).await;
    let (first, second) = (cluster.local.address(0), cluster.local.address(1));
    cluster.local.kill(&[1]).unwrap();
    until("the write is on the first machine and the replacement", || {
        cluster.run(&format!("put {KEY} new --cluster {first}")).code == Some(0)
    })
    .await;

    // The old process and the machine that missed the write would make a majority.
    drop(replacement);
    cluster.local.kill(&[0]).unwrap();
    cluster.local_command("start --node 1").succeeds();
    cluster.local.signal(2, Signal::Resume);
    until("the old process exits", || cluster.local.pid(2).is_none()).await;
    assert!(log_of(&cluster, 2).contains("was replaced while this process was away"));
    cluster.run(&format!("get {KEY} --cluster {second} --timeout 1s")).fails(3, "refused");

    cluster.local_command("up").succeeds();
    cluster.at_rest(3).await;
    assert_eq!(cluster.run(&format!("get {KEY}")).succeeds().trim(), "new");
}

#[tokio::test]
async fn a_replaced_machine_exits_only_once_however_many_shards_it_has() {
    const SHARDS: usize = 6;
    let cluster = Cluster::up(3, &format!("--cache-mb 8 --shards {SHARDS}"));
    cluster.at_rest(3).await;
    cluster.local.signal(2, Signal::Pause);
    let replacement = Twin::start(&cluster, &cluster.dir().join("replacement"));
    let proven = || replacement.log().matches("replica_proven").count();
    until("the replacement counts", || proven() > (GROUPS - 1) * SHARDS).await;
    drop(replacement);
    cluster.local.kill(&[2]).unwrap();
    // It may exit before or after it is seen to have started.
    let _ = cluster.local.start(&[2]);
    until("the old process exits", || cluster.local.pid(2).is_none()).await;

    cluster.local_command("up").succeeds();
    cluster.at_rest(3).await;
    assert_eq!(log_of(&cluster, 2).matches("was replaced while this process was away").count(), 1);
}

#[tokio::test]
async fn two_machines_that_start_without_their_volumes_condemn_no_disk() {
    let cluster = Cluster::up(3, "--cache-mb 8");
    cluster.run(&format!("put {KEY} kept")).succeeds();
    cluster.at_rest(3).await;
    let volume = |node: usize| cluster.dir().join(format!("volume-{node}"));
    cluster.local.kill(&[0, 1]).unwrap();
    for node in [0, 1] {
        fs::rename(cluster.local.data_dir(node), volume(node)).unwrap();
        cluster.local_command(&format!("start --node {node}")).succeeds();
    }
    until("status asks about the volumes", || cluster.run("status").stdout.contains("volume is mounted"))
        .await;
    assert!(log_of(&cluster, 0).contains("empty_disk"));

    cluster.local.kill(&[0, 1, 2]).unwrap();
    for node in [0, 1] {
        fs::remove_dir_all(cluster.local.data_dir(node)).unwrap();
        fs::rename(volume(node), cluster.local.data_dir(node)).unwrap();
    }
    cluster.local_command("up").succeeds();
    assert_eq!(cluster.run(&format!("get {KEY}")).succeeds().trim(), "kept");
}
