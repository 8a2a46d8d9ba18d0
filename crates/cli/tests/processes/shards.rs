//! Nodes that run several shards, and look like one machine.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use rightlink_local::LocalCluster;
use rightlink_protocol::MachineId;
use serde_json::{Value, json};

use crate::support::*;

const SMALL: &str = "--leaf-records 8 --cache-mb 8";

/// Writes records to every group, and returns all that the cluster then holds.
async fn fill(cluster: &Cluster) -> String {
    let (client, depots) = (cluster.client().await, cluster.status()["groups"].as_u64().unwrap() as u32);
    for depot in 1..=depots + 1 {
        let puts = (0..20).map(|_| key(depot)).map(|key| client.put(key.clone(), value_of(&key)));
        futures::future::try_join_all(puts).await.unwrap();
    }
    cluster.deal_edges(depots).await;
    cluster.run("scan --json").succeeds()
}

fn shards_by_node(status: &Value) -> Value {
    status["nodes"].as_array().unwrap().iter().map(|node| node["shards"].clone()).collect()
}

/// Waits until the nodes have so many shards, and checks that each group is on three of the nodes.
async fn at_rest(cluster: &Cluster, shards: &[u64]) {
    let groups = 2 * shards.iter().sum::<u64>();
    let has_them = |status: &Value| shards_by_node(status) == json!(shards) && status["groups"] == groups;
    until("the nodes have their shards", || has_them(&cluster.status())).await;
    for group in cluster.at_rest(shards.len()).await["group_details"].as_array().unwrap() {
        let nodes =
            group["replicas"].as_array().unwrap().iter().map(|node| cluster.node_at(node.as_str().unwrap()));
        assert_eq!(BTreeSet::from_iter(nodes).len(), shards.len().min(3), "{group}");
    }
}

/// Changes the flag with which nodes are started from now on, and starts those that are down.
fn start_with_flag(cluster: &mut Cluster, shards: Option<u16>, words: &str) {
    let path = cluster.dir().join("local.json");
    let mut settings: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    settings["shards"] = json!(shards);
    fs::write(&path, settings.to_string()).unwrap();
    cluster.local = LocalCluster::open(cluster.dir(), Path::new(BINARY)).unwrap();
    let mut command = cluster.command(&format!("local {words} --dir {}", cluster.dir().display()));
    run(command.env_remove("RIGHTLINK_SHARDS"), "").succeeds();
}

fn copy(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn operators_and_clients_see_one_machine_for_each_node() {
    let cluster = Cluster::up(3, &format!("--shards 3 {SMALL}"));
    at_rest(&cluster, &[3; 3]).await;
    let (records, first) = (fill(&cluster).await, cluster.local.address(0));
    assert_eq!(cluster.check()["records"], records.lines().count());
    assert_eq!(fetch(&first, "/targets").unwrap().1.matches("targets").count(), 3);
    until("it is ready", || fetch(&first, "/readyz").unwrap().0 == 200).await;
    let metrics = fetch(&first, "/metrics").unwrap().1;
    assert!(metrics.contains("rightlink_cluster_machines 3"), "{metrics}");
    assert_eq!(metrics.matches("rightlink_replica_sound{").count(), 19, "{metrics}");

    cluster.local.kill(&[0]).unwrap();
    assert_eq!(cluster.run("scan --json").succeeds(), records);
    let status = cluster.run("status").stdout;
    assert!(
        status.contains("2 of 3 machines up") && status.contains(&format!("No answer from {first}.")),
        "{status}"
    );
    assert!(!(status + &cluster.run("locate 3 --json").succeeds()).contains(&format!("{first}/")));
}

#[tokio::test]
async fn a_restart_adds_shards_and_never_drops_one() {
    let mut cluster = Cluster::up(3, &format!("--shards 2 {SMALL}"));
    for (flag, shards) in [(Some(3), 3), (Some(1), 3), (None, 3)] {
        let records = fill(&cluster).await;
        cluster.local_command("down").succeeds();
        start_with_flag(&mut cluster, flag, "up");
        at_rest(&cluster, &[shards; 3]).await;
        assert_eq!(cluster.run("scan --json").succeeds(), records);
    }
    assert!(fs::read_to_string(cluster.local.log_path(0)).unwrap().contains("To have fewer, drain the node"));
    cluster.check();
}

#[tokio::test]
async fn the_files_of_any_shard_may_be_lost_or_old() {
    let mut cluster = Cluster::up(3, &format!("--shards 3 {SMALL}"));
    let (dir, old) = (cluster.local.data_dir(0), cluster.dir().join("old"));
    cluster.local.kill(&[0]).unwrap();
    copy(&dir.join("shard-2"), &old);
    cluster.local_command("up").succeeds();
    at_rest(&cluster, &[3; 3]).await;
    let records = fill(&cluster).await;

    cluster.local.kill(&[0]).unwrap();
    fs::remove_file(dir.join("identity")).unwrap();
    fs::remove_dir_all(dir.join(format!("data-{}-m1", cluster.id()))).unwrap();
    fs::remove_dir_all(dir.join("shard-1")).unwrap();
    copy(&old, &dir.join("shard-2"));
    start_with_flag(&mut cluster, None, "up");
    at_rest(&cluster, &[3; 3]).await;
    cluster.converged().await;
    cluster.local.kill(&[1]).unwrap();
    assert_eq!(cluster.run("scan --json").succeeds(), records);

    copy(&old, &cluster.local.data_dir(1).join("shard-2"));
    cluster.local_command("start --node 1").fails(3, "belongs to the machine at");
}

#[tokio::test]
async fn a_newcomer_gets_as_many_shards_as_the_others_and_a_drain_takes_them_all() {
    let mut cluster = Cluster::up(3, &format!("--shards 2 {SMALL}"));
    let records = fill(&cluster).await;
    start_with_flag(&mut cluster, None, "start --node 3");
    at_rest(&cluster, &[2; 4]).await;
    let identity = cluster.local.data_dir(1).join("shard-1/identity");
    let former = fs::read(&identity).unwrap();
    cluster.run(&format!("drain {}", cluster.local.address(1))).succeeds();
    until("it has stopped", || cluster.local.pid(1).is_none()).await;
    assert!(fs::read_dir(cluster.local.data_dir(1)).unwrap().next().is_none());
    at_rest(&cluster, &[2; 3]).await;
    cluster.run(&format!("drain {}", cluster.local.address(2))).fails(3, "2 working machines would be left");
    assert_eq!(cluster.run("scan --json").succeeds(), records);

    start_with_flag(&mut cluster, None, "start --node 1");
    at_rest(&cluster, &[2; 4]).await;
    cluster.local.kill(&[1]).unwrap();
    let folder = identity.parent().unwrap();
    fs::remove_dir_all(folder).and_then(|()| fs::create_dir(folder)).unwrap();
    fs::write(&identity, former).unwrap();
    cluster.local_command("start --node 1").fails(3, "shard-1 holds data that is not this node's");
}

#[tokio::test]
async fn one_vouch_speaks_for_all_the_shards_of_a_node() {
    let cluster = Cluster::up(3, &format!("--shards 2 {SMALL}"));
    let records = fill(&cluster).await;
    cluster.local.kill(&[0, 1, 2]).unwrap();
    for machine in (1..=6).map(MachineId) {
        fs::remove_file(rightlink_disk::mark_path(cluster.id(), machine).unwrap()).unwrap();
    }
    cluster.local.start(&[0, 1]).unwrap();
    let command = format!("vouch {} {}", cluster.local.address(0), cluster.local.address(1));
    until("status asks for it", || cluster.run("status").stdout.contains(&format!("{command} --cluster-id")))
        .await;
    cluster.run(&command).succeeds();
    assert_eq!(cluster.run("scan --json").succeeds(), records);
}

#[tokio::test]
async fn the_one_survivor_of_a_secure_cluster_forks_with_all_its_shards() {
    let cluster = Cluster::up(3, &format!("--secure --shards 2 {SMALL}"));
    let (records, old) = (fill(&cluster).await, cluster.id());
    cluster.converged().await;
    cluster.local.kill(&[0, 1]).unwrap();
    for node in 2..5 {
        cluster.local_command(&format!("start --node {node} --leave-cluster {old}")).succeeds();
    }
    let nodes = [2, 3, 4].map(|node| cluster.local.address(node)).join(" ");
    let export = cluster.run(&format!("fork {nodes} --yes --timeout 10s")).succeeds();
    let address = export.split(['=', ' ', '\n']).nth(2).unwrap();
    let on_fork = format!("--cluster {address} --cluster-id {}", address.split_once('@').unwrap().0);
    assert_eq!(cluster.run(&format!("scan --json {on_fork}")).succeeds(), records);
    let shards = || shards_by_node(&cluster.run(&format!("status --json {on_fork}")).json());
    until("the spares have their shards", || shards() == json!([2, 2, 2])).await;
}

#[tokio::test]
async fn a_trial_on_one_node_may_have_shards() {
    let cluster = Cluster::up(1, &format!("--shards 3 {SMALL}"));
    let records = fill(&cluster).await;
    cluster.local.kill(&[0]).unwrap();
    cluster.local_command("up").succeeds();
    at_rest(&cluster, &[3]).await;
    assert_eq!(cluster.run("scan --json").succeeds(), records);
    cluster.run("put key value").succeeds();
}
