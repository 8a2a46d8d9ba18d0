//! Machines die, freeze and lose their disks under load.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rightlink_client::{Client, Error, Route, ScanKey};
use rightlink_local::Signal;
use rightlink_protocol::{ClusterId, MachineId};
use rightlink_wire::{FailureKind, Op, Outcome, Write};

use crate::support::*;

const SMALL_NODES: &str = "--leaf-records 8 --fanout 16 --cache-mb 8";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nine_machines_killed_at_once_under_load_keep_exactly_what_was_acknowledged() {
    let cluster = Cluster::up(9, "--leaf-records 8 --cache-mb 8");
    let load = Load::start(&cluster, 64, 16).await;
    load.advance(10_000).await;
    cluster.local.kill(&cluster.local.nodes()).unwrap();
    cluster.local_command("up").succeeds();
    load.advance(2_000).await;
    let acknowledged = load.finish().await;

    // Once more with no client left to retry, so that only the disks can supply the last writes.
    cluster.local.kill(&cluster.local.nodes()).unwrap();
    cluster.local_command("up").succeeds();
    assert_holds_exactly(&cluster, &acknowledged).await;
    let report = cluster.converged().await;
    assert_eq!(report["records"], acknowledged.len());
    assert!(report["depth"].as_u64() >= Some(3), "{report}");
}

async fn leader_of_an_edge(cluster: &Cluster) -> usize {
    cluster.node_at(&cluster.client().await.locate(key(1)).await.unwrap().route.leader)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_dies_under_load_costs_clients_only_a_delay() {
    let cluster = Cluster::up(5, SMALL_NODES);
    let load = Load::start(&cluster, 32, 8).await;
    for _ in 0..3 {
        load.advance(2_000).await;
        cluster.local.kill(&[leader_of_an_edge(&cluster).await]).unwrap();
        load.advance(2_000).await;
        assert!(cluster.check()["replicas_unread"].as_u64() > Some(0));
        let status = cluster.status();
        assert!(status["nodes_up"] == 4 && status["groups_under_replicated"] != 0, "{status}");
        cluster.local_command("up").succeeds();
        until("every group has three replicas", || cluster.status()["groups_under_replicated"] == 0).await;
    }
    assert_holds_exactly(&cluster, &load.finish().await).await;
    cluster.converged().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_frozen_leader_hangs_neither_clients_nor_status() {
    let cluster = Cluster::up(3, SMALL_NODES);
    let load = Load::start(&cluster, 16, 4).await;
    load.advance(1_000).await;
    let leader = leader_of_an_edge(&cluster).await;
    assert!(cluster.local.signal(leader, Signal::Pause));
    load.advance(1_000).await;
    let status = cluster.run("status --timeout 8s").succeeds();
    assert!(status.contains(&format!("No answer from {}", cluster.local.address(leader))), "{status}");
    // Every scanner must get through while the machine is still frozen.
    let mut acknowledged = load.finish().await;

    let load = Load::start(&cluster, 16, 4).await;
    assert!(cluster.local.signal(leader, Signal::Resume));
    load.advance(1_000).await;
    acknowledged.extend(load.finish().await);
    assert_holds_exactly(&cluster, &acknowledged).await;
    cluster.converged().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_machine_with_a_wiped_disk_rejoins_and_is_filled_again() {
    let cluster = Cluster::up(3, SMALL_NODES);
    let load = Load::start(&cluster, 16, 4).await;
    load.advance(3_000).await;
    cluster.local.kill(&[0]).unwrap();
    std::fs::remove_dir_all(cluster.local.data_dir(0)).unwrap();
    cluster.local_command("start --node 0").succeeds();
    load.advance(1_000).await;
    until("every group has three replicas", || cluster.status()["groups_under_replicated"] == 0).await;

    // From here on no group has a majority without the machine that was wiped.
    cluster.local.kill(&[1]).unwrap();
    load.advance(1_000).await;
    assert_holds_exactly(&cluster, &load.finish().await).await;
    cluster.check();
}

/// A reboot clears the marks, so no disk can prove by itself that it is not an old copy.
fn cut_power(cluster: &Cluster) {
    let id = ClusterId(u64::from_str_radix(cluster.status()["cluster"].as_str().unwrap(), 16).unwrap());
    let nodes = cluster.local.nodes();
    cluster.local.kill(&nodes).unwrap();
    for machine in (1..=nodes.len() as u32).map(MachineId) {
        rightlink_disk::mark_path(id, machine).into_iter().try_for_each(std::fs::remove_file).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_power_cut_an_operator_is_needed_only_if_a_machine_stays_away() {
    let cluster = Cluster::up(3, SMALL_NODES);
    let load = Load::start(&cluster, 16, 4).await;
    load.advance(2_000).await;
    cut_power(&cluster);
    cluster.local_command("up").succeeds();
    load.advance(2_000).await;
    let acknowledged = load.finish().await;

    cut_power(&cluster);
    cluster.local_command("start --node 0").succeeds();
    cluster.local_command("start --node 1").succeeds();
    cluster.run("scan --timeout 2s").fails(3, "refused");
    let id = cluster.status()["cluster"].as_str().unwrap().to_string();
    let vouch = format!("vouch {} {} --cluster-id {id}", cluster.local.address(0), cluster.local.address(1));
    until("status gives the command", || {
        cluster.run("status").stdout.contains(&format!("`rightlink {vouch}`"))
    })
    .await;
    cluster.run(&vouch).succeeds();
    assert_holds_exactly(&cluster, &acknowledged).await;
    cluster.check();
}

#[tokio::test]
async fn vouch_succeeds_only_if_it_was_needed_and_the_groups_then_serve() {
    let cluster = Cluster::up(3, SMALL_NODES);
    let [first, second] = [0, 1].map(|node| cluster.local.address(node));
    let needless = cluster.run(&format!("vouch {first}")).fails(3, "nothing to vouch for");
    assert!(!needless.stderr.contains("Vouched"), "{}", needless.stderr);

    cut_power(&cluster);
    cluster.local_command("start --node 0").succeeds();
    cluster.local_command("start --node 1").succeeds();
    let both = format!("`rightlink vouch {first} {second} ");
    until("status gives the command", || cluster.run("status").stdout.contains(&both)).await;
    let one = cluster
        .run(&format!("vouch {first} --timeout 3s"))
        .fails(1, "your word stands, but it is not enough");
    let rest =
        one.stderr.split('`').find_map(|text| text.strip_prefix("rightlink ")).expect("it says what is next");
    assert!(rest.contains(&second), "{rest}");
    let other = cluster.run(rest);
    assert!(other.stderr.contains("Every group is serving."), "{}", other.stderr);
    other.succeeds();
    cluster.run("put hello world").succeeds();
}

/// Where each key lives, once moves have stopped.
async fn pin_routes(cluster: &Cluster, keys: &[Bytes]) -> Vec<Route> {
    cluster.run("hold moves 1h").succeeds();
    let client = cluster.client().await;
    let locate_all = async || {
        let locate = async |key: &Bytes| client.locate(key.clone()).await.unwrap().route;
        futures::future::join_all(keys.iter().map(locate)).await
    };
    eventually("the last handoff ended", async || {
        let before = locate_all().await;
        let status = cluster.status();
        let is_idle = status["group_details"].as_array()?.iter().all(|group| group["handoffs"] == 0);
        let after = locate_all().await;
        (is_idle && before.iter().zip(&after).all(|(a, b)| a.group == b.group)).then_some(after)
    })
    .await
}

/// Just after `key`, and so in the same group unless it is the last of its run.
fn neighbour(key: &Bytes) -> Bytes {
    [&key[..], b"+"].concat().into()
}

/// The limit is one of the store's promises, not a measure of its speed: a machine must give up by then.
fn assert_refused_in_time(address: &str, key: &Bytes) {
    const LIMIT: Duration = Duration::from_secs(2);
    let mut connection = RawConnection::open(address);
    let start = Instant::now();
    let outcome = connection.insist(&Op::Get { key: key.clone() }).outcome;
    assert!(matches!(&outcome, Outcome::Failed(f) if f.kind == FailureKind::Unavailable), "{outcome:?}");
    assert!(start.elapsed() < LIMIT, "{address} refused after {:?}", start.elapsed());
}

async fn assert_serves(client: &Client, key: &Bytes, acknowledged: &mut Records) {
    assert_eq!(client.get(key.clone()).await.unwrap(), Some(value_of(key)));
    client.put(neighbour(key), "during the outage").await.unwrap();
    acknowledged.insert(neighbour(key), "during the outage".into());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_without_a_majority_refuses_its_range_while_every_other_serves() {
    let cluster = Cluster::up(9, SMALL_NODES);
    let load = Load::start(&cluster, 48, 48).await;
    until("every machine holds records", || {
        cluster.status()["nodes"].as_array().unwrap().iter().all(|node| node["records"].as_u64() > Some(500))
    })
    .await;
    let mut acknowledged = load.finish().await;
    let keys: Vec<Bytes> = acknowledged.keys().step_by(acknowledged.len() / 300).cloned().collect();
    let routes = pin_routes(&cluster, &keys).await;

    let victims = &routes[keys.len() / 2].replicas[..2];
    let is_lost = |route: &Route| victims.iter().all(|victim| route.replicas.contains(victim));
    let (lost, spared): (Vec<_>, Vec<_>) = keys.iter().zip(&routes).partition(|(_, route)| is_lost(route));
    assert!(!spared.is_empty());
    cluster.local.kill(&victims.iter().map(|victim| cluster.node_at(victim)).collect::<Vec<_>>()).unwrap();

    let survivors =
        cluster.local.addresses().into_iter().filter(|address| !victims.contains(&address[..].into()));
    let survivors: Vec<_> = survivors.collect();
    for (address, (key, _)) in survivors.iter().zip(lost.iter().cycle()) {
        assert_refused_in_time(address, key);
    }
    let client = cluster.client().await;
    for (key, route) in spared.iter().filter(|(key, route)| route.fences.contains(&neighbour(key))) {
        assert!(!is_lost(route));
        assert_serves(&client, key, &mut acknowledged).await;
    }

    let (lost_key, lost_groups) =
        (lost[0].0, lost.iter().map(|(_, route)| route.group).collect::<BTreeSet<_>>());
    let refusal = client.with_timeout(Duration::from_secs(3)).put(lost_key.clone(), "refused").await;
    assert!(matches!(refusal, Err(Error::Refused { .. })), "{refusal:?}");
    let delete = Op::Write { id: None, write: Write::Delete { key: lost_key.clone() } };
    let outcome = RawConnection::open(&survivors[0]).insist(&delete).outcome;
    assert!(matches!(&outcome, Outcome::Failed(f) if f.kind == FailureKind::Unavailable), "{outcome:?}");
    cluster.run(&format!("get {} --timeout 3s", ScanKey::show(lost_key))).fails(3, "refused");
    cluster.run("scan --timeout 3s").fails(3, "refused");
    assert!(cluster.status()["groups_unavailable"].as_u64() >= Some(lost_groups.len() as u64));
    assert_eq!(cluster.run("check --json --settle 0s").fails(1, "failed").json()["ok"], false);

    // Nothing that was refused comes to pass when the group returns.
    cluster.local_command("up").succeeds();
    assert_holds_exactly(&cluster, &acknowledged).await;
    cluster.converged().await;
}
