//! The life of processes, with a shell script in the place of the node.

use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;

use rightlink_local::{Host, LocalCluster, LocalError, PortLease, Settings, Signal, lease_ports};

struct Fixture {
    local: LocalCluster,
    _ports: PortLease,
    dir: tempfile::TempDir,
}

fn idle_node() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/idle-node.sh")
}

fn settings(ports: &PortLease) -> Settings {
    Settings {
        nodes: 3,
        base_port: ports.base(),
        watermark_dir: None,
        trust_watermarks: false,
        leaf_records: Some(8),
        fanout: None,
        cache_mb: None,
        shards: None,
        secure: false,
    }
}

fn fixture() -> Fixture {
    let (dir, ports) = (tempfile::tempdir().unwrap(), lease_ports(8).unwrap());
    let local = LocalCluster::create(dir.path(), &idle_node(), settings(&ports)).unwrap();
    Fixture { local, _ports: ports, dir }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        self.local.destroy().unwrap();
    }
}

#[test]
fn another_program_finds_the_nodes_and_restarts_only_those_that_are_down() {
    let Fixture { local, dir, .. } = &fixture();
    assert_eq!(local.start(&[0, 1, 2, 5]).unwrap(), [0, 1, 2, 5]);

    let other = LocalCluster::open(dir.path(), &idle_node()).unwrap();
    assert_eq!((other.settings(), other.nodes()), (local.settings(), vec![0, 1, 2, 5]));
    // `local` is the parent and has not reaped it, so node 1 is a zombie.
    other.signal(1, Signal::Kill);
    assert!(matches!(other.require_running(1), Err(LocalError::Exited { node: 1, .. })));
    assert_eq!(other.start(&other.nodes()).unwrap(), [1]);

    assert!(other.signal(2, Signal::Pause));
    assert_eq!(other.stop(&other.nodes()).unwrap(), 4);
    assert!(local.nodes().iter().all(|&node| local.pid(node).is_none()));
}

#[test]
fn a_stranger_with_a_nodes_old_pid_is_left_alone() {
    let Fixture { local, dir, .. } = &fixture();
    let mut stranger = Command::new("sleep").arg("60").spawn().unwrap();
    fs::write(dir.path().join("node-0.pid"), stranger.id().to_string()).unwrap();
    assert_eq!(local.stop(&[0]).unwrap(), 0);
    assert!(stranger.try_wait().unwrap().is_none());
    stranger.kill().unwrap();
    stranger.wait().unwrap();
}

/// The launcher stands in for a child that still shows its parent's command line.
#[test]
fn a_child_whose_command_line_names_no_node_is_not_said_to_have_exited() {
    let Fixture { local: other, dir, .. } = &fixture();
    let launcher = ["sh", "-c", "exec sleep 600"].map(String::from).into();
    let host = Host { ip: Ipv4Addr::LOCALHOST, launcher, zone: None };
    let local = LocalCluster::open(dir.path(), &idle_node()).unwrap().on_hosts(vec![host]);
    local.start(&[0]).unwrap();
    // Only its parent knows it for the node.
    while other.pid(0).is_some() {
        std::thread::yield_now();
    }
    let verdict = local.require_running(0);
    let pid = fs::read_to_string(dir.path().join("node-0.pid")).unwrap();
    assert!(Command::new("sh").args(["-c", &format!("kill {pid}")]).status().unwrap().success());
    verdict.unwrap();
}

#[test]
fn a_port_in_use_starts_and_creates_nothing() {
    let Fixture { local, dir, _ports: ports } = &fixture();
    let _squatter = TcpListener::bind(local.address(2)).unwrap();
    assert!(matches!(local.start(&[0, 1, 2]), Err(LocalError::PortInUse { node: 2, .. })));
    assert_eq!(local.pid(0), None);

    let fresh = dir.path().join("fresh");
    assert!(LocalCluster::create(&fresh, &idle_node(), settings(ports)).is_err());
    assert!(!fresh.exists());
}

#[test]
fn destroying_a_cluster_spares_other_files() {
    let Fixture { local, dir, .. } = &fixture();
    fs::write(dir.path().join("notes"), "mine").unwrap();
    local.start(&[0]).unwrap();
    local.destroy().unwrap();
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
}
