//! The cluster replaces dead machines by itself, under load.

use rightlink_local::Signal;
use serde_json::Value;

use crate::support::*;

const SMALL: &str = "--leaf-records 16 --fanout 8 --cache-mb 16";

fn seats(status: &Value, node: usize) -> u64 {
    status["nodes"][node]["replicas"].as_u64().unwrap()
}

fn says(cluster: &Cluster, words: &str) -> bool {
    cluster.run("status").succeeds().contains(words)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn machines_that_die_one_by_one_are_replaced_and_are_used_again_when_they_return() {
    let cluster = Cluster::up(7, SMALL);
    cluster.run("set repair-after 1s").succeeds();
    let load = Load::start(&cluster, 16, 16).await;
    // These three are all of the first group and, with the last, a majority of the roster's.
    for (dead, node) in [0, 1, 2, 4].into_iter().enumerate() {
        load.advance(1_000).await;
        cluster.local.kill(&[node]).unwrap();
        cluster.at_rest(6 - dead).await;
        let replaced = format!("{} has been replaced wherever it held keys", cluster.local.address(node));
        until("it has been replaced", || says(&cluster, &replaced)).await;
    }
    load.advance(500).await;

    cluster.local_command("up").succeeds();
    until("every shard has its six seats", || {
        let status = cluster.status();
        (0..7).all(|node| seats(&status, node) == 6 * shards())
    })
    .await;
    cluster.at_rest(7).await;
    assert_holds_exactly(&cluster, &load.finish().await).await;
    assert_eq!(cluster.converged().await["stray_replicas"], 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_successor_that_is_dead_too_is_replaced_in_turn() {
    let cluster = Cluster::up(12, SMALL);
    cluster.run("set repair-after 1s").succeeds();
    let load = Load::start(&cluster, 16, 16).await;
    load.advance(1_000).await;
    // Nobody else shares a group with these three, so nobody misses them, and they are the first to be chosen.
    let idle = [3, 4, 5];
    cluster.run("hold moves 1h").succeeds();
    let records = load.finish().await;
    idle.iter().for_each(|&node| assert!(cluster.local.signal(node, Signal::Pause)));
    cluster.local.kill(&[1]).unwrap();
    until("the first group has three live voters", || {
        let status = cluster.run("status --json --timeout 2s").json();
        let members = status["group_details"][0]["replicas"].as_array().unwrap().clone();
        let nodes = members.iter().map(|address| cluster.node_at(address.as_str().unwrap()));
        nodes.into_iter().all(|node| node != 1 && !idle.contains(&node))
    })
    .await;
    idle.iter().for_each(|&node| assert!(cluster.local.signal(node, Signal::Resume)));
    cluster.at_rest(11).await;
    assert_holds_exactly(&cluster, &records).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_outage_starts_no_copying_and_status_says_why() {
    let cluster = Cluster::up(9, SMALL);
    cluster.run("set repair-after 10m").succeeds();
    cluster.local.kill(&[2]).unwrap();
    until("status says when it will be replaced", || says(&cluster, "are made again elsewhere in")).await;
    cluster.local.kill(&[4, 8]).unwrap();
    until("status says that repair is held back", || says(&cluster, "3 machines are missing at once")).await;

    cluster.run("set repair-after 5s").succeeds();
    let status = cluster.status();
    assert_eq!((&status["groups_moving"], &status["groups_unavailable"]), (&0.into(), &0.into()));
    cluster.at_rest(6).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_without_a_majority_is_left_alone_and_status_names_its_keys() {
    let cluster = Cluster::up(6, SMALL);
    cluster.run("set repair-after 1s").succeeds();
    cluster.run("put 17/1/A x").succeeds();
    cluster.local.kill(&[1, 2]).unwrap();
    until("status names the keys", || says(&cluster, "Their keys: ")).await;
    cluster.run(&format!("drain {}", cluster.local.address(1))).fails(3, "Nothing was changed");
    assert_eq!(cluster.status()["groups_moving"], 0);
    cluster.local_command("start --node 1").succeeds();
    cluster.at_rest(5).await;
    assert_eq!(cluster.run("get 17/1/A").succeeds(), "x\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_of_one_refuses_to_grow_and_its_records_move_by_backup() {
    let (backup, cluster) = (tempfile::tempdir().unwrap(), Cluster::up(1, SMALL));
    let load = Load::start(&cluster, 8, 8).await;
    load.advance(500).await;
    cluster.local_command("start --node 1").fails(2, "`rightlink backup` and `rightlink restore`");
    let (dir, [first, second]) = (cluster.dir().display(), [0, 1].map(|node| cluster.local.address(node)));
    rightlink(&format!("node --dir {dir}/second --listen {second} --join {first}")).fails(2, "cannot grow");
    load.advance(500).await;
    let records = load.finish().await;
    cluster.run(&format!("backup {}", backup.path().display())).succeeds();
    drop(cluster);

    let larger = Cluster::up(3, SMALL);
    larger.run(&format!("restore {}", backup.path().display())).succeeds();
    larger.local.kill(&[0]).unwrap();
    assert_holds_exactly(&larger, &records).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn groups_whose_founder_never_came_are_given_up() {
    use rightlink_protocol::admin::AdminRequest;
    use rightlink_protocol::roster::Applicant;

    let cluster = Cluster::up(3, SMALL);
    let (address, start) = (cluster.local.address(3).into(), rightlink_protocol::Start(1));
    let join = AdminRequest::Join(Applicant { address, zone: String::new(), start });
    rightlink_client::admin(&cluster.local.address(0), join, PATIENCE, None).await.unwrap();
    let last = 6 * shards() + 2;
    until("it has been given groups", || cluster.status()["groups"] == last).await;
    assert_eq!(cluster.status()["groups_unavailable"], 0);

    // This is another start, so it cannot found those groups.
    cluster.local_command("start --node 3").succeeds();
    until("it has founded others", || {
        cluster.status()["group_details"][last as usize - 1]["group"].as_u64() > Some(last)
    })
    .await;
    assert_eq!(cluster.at_rest(4).await["groups"], 8 * shards());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolling_restart_fails_no_request() {
    let cluster = Cluster::up(4, SMALL);
    let load = Load::start(&cluster, 16, 16).await;
    for node in cluster.local.nodes() {
        load.advance(500).await;
        cluster.local.stop(&[node]).unwrap();
        load.advance(100).await;
        cluster.local_command(&format!("start --node {node}")).succeeds();
        cluster.at_rest(4).await;
    }
    assert_holds_exactly(&cluster, &load.finish().await).await;
}
