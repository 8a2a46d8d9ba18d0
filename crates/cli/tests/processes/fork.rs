//! Survivors that are too few for a recovery make a new cluster, which never mixes with the old one.

use std::fs;
use std::process::Stdio;

use crate::support::*;

/// Runs a command on the cluster at `address`.
fn on(cluster: &Cluster, address: &str, words: &str) -> Ran {
    cluster.run(&format!("{words} --cluster {address} --cluster-id {}", id_in(address)))
}

pub fn restart_to_leave(cluster: &Cluster, nodes: &[usize]) {
    std::thread::scope(|scope| {
        for node in nodes {
            let words = format!("start --node {node} --leave-cluster {}", cluster.id());
            scope.spawn(move || cluster.local_command(&words).succeeds());
        }
    });
}

/// Waits until `status` advises a fork, and returns the words of its command.
async fn advised_fork(cluster: &Cluster) -> String {
    eventually("status advises a fork", async || {
        let status = cluster.run("status").stdout;
        let command = status.split('`').find(|text| text.starts_with("rightlink fork "))?;
        assert!(status.contains(&format!("`--leave-cluster {}`", cluster.id())), "{status}");
        Some(command.trim_start_matches("rightlink ").to_owned())
    })
    .await
}

/// Returns the address that a fork printed.
pub fn new_address(ran: Ran) -> String {
    ran.succeeds().split(['=', ' ', '\n']).nth(2).unwrap().to_owned()
}

fn id_in(address: &str) -> &str {
    address.split_once('@').unwrap().0
}

/// Returns the cluster after which the node's data folder is named.
fn cluster_on_disk(cluster: &Cluster, node: usize) -> Option<String> {
    let mut names =
        fs::read_dir(cluster.local.data_dir(node)).unwrap().flatten().map(|entry| entry.file_name());
    names.find_map(|name| Some(name.to_str()?.strip_prefix("data-")?.split('-').next()?.to_owned()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_one_survivor_of_a_secure_cluster_forks_with_two_spares_and_keeps_every_record() {
    let cluster = Cluster::up(3, "--secure --leaf-records 8 --cache-mb 8");
    // With one machine down, the survivor is part of every majority.
    cluster.local.kill(&[0]).unwrap();
    let rows: String = (0..200).map(|n| format!("7,{},p,v\n", 1_798_761_600_000_000u64 + n)).collect();
    run(&mut cluster.command("import"), &rows).succeeds();
    let records = cluster.run("scan --json").succeeds();
    cluster.local.kill(&[1]).unwrap();

    let [first, second, survivor, spares @ ..] = [0, 1, 2, 3, 4].map(|node| cluster.local.address(node));
    let advised = advised_fork(&cluster).await;
    let accept = format!("vouch --accept-loss 0,1,2,3,4,5,6 {survivor} --stopped {first},{second}");
    cluster.run(&accept).fails(3, "rightlink fork");
    cluster.run(&advised).fails(3, "runs without --leave-cluster");

    restart_to_leave(&cluster, &[2, 3, 4]);
    let command = format!("{advised} {}", spares.join(" "));
    let unconfirmed = cluster.run(&command.replace("--yes", ""));
    assert!(unconfirmed.stderr.contains(&format!("Leave behind {first}")), "{}", unconfirmed.stderr);
    unconfirmed.fails(2, "add --yes");
    assert_eq!(cluster_on_disk(&cluster, 2), Some(cluster.id().to_string()));

    let new = new_address(cluster.run(&command));
    assert_ne!(id_in(&new), cluster.id().to_string());
    assert_eq!(on(&cluster, &new, "scan --json").succeeds(), records);
    on(&cluster, &format!("{}@{survivor}", cluster.id()), "get k --timeout 1s").fails(3, "is in cluster");
    assert_eq!(id_in(&new_address(cluster.run(&command))), id_in(&new), "the flag has no further effect");
    until("the machines that were left behind are gone", || {
        let status = on(&cluster, &new, "status --json").json();
        status["nodes"].as_array().unwrap().len() == 3 && status["problems"] == serde_json::json!([])
    })
    .await;

    cluster.local.kill(&[3, 4]).unwrap();
    until("its keys are refused", || on(&cluster, &new, "get k --timeout 1s").code == Some(3)).await;
    cluster.run(&advised).fails(3, "some keys of the new cluster are refused");

    cluster.local.kill(&[2]).unwrap();
    cluster.local.start(&[2, 3, 4]).unwrap();
    assert_eq!(on(&cluster, &new, "scan --json").succeeds(), records);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_sides_that_each_fork_keep_their_own_writes_although_one_was_interrupted() {
    let cluster = Cluster::up(5, "--cache-mb 8");
    cluster.run("put k original").succeeds();
    // A side may have only the member that the put did not wait for.
    until("every replica has it", || {
        let report = cluster.check();
        report["replicas_behind"] == 0 && report["replicas_unread"] == 0
    })
    .await;
    let mut sides = Vec::new();
    for (nodes, value) in [([0, 1], "first"), ([2, 3], "second")] {
        cluster.local.kill(&cluster.local.nodes()).unwrap();
        restart_to_leave(&cluster, &nodes);
        let command = advised_fork(&cluster).await;
        if sides.is_empty() {
            let mut run = cluster.command(&command).stderr(Stdio::piped()).spawn().unwrap();
            while cluster_on_disk(&cluster, nodes[0]) == Some(cluster.id().to_string()) {
                assert_eq!(run.try_wait().unwrap(), None);
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
            let said = run.kill().and_then(|()| run.wait_with_output()).unwrap().stderr;
            cluster.local.kill(&nodes).unwrap();
            restart_to_leave(&cluster, &nodes);
            let said = String::from_utf8(said).unwrap();
            let status = said.split('`').find_map(|text| text.strip_prefix("rightlink ")).expect(&said);
            until("that status advises the fork again", || {
                cluster.run(status).stdout.contains("`rightlink fork ")
            })
            .await;
        }
        let address = new_address(cluster.run(&command));
        assert_eq!(on(&cluster, &address, "get k").succeeds().trim(), "original");
        on(&cluster, &address, &format!("put k {value}")).succeeds();
        sides.push((address, value));
    }

    // Each side still lists the other's addresses, and calls them.
    cluster.local.start(&[0, 1]).unwrap();
    until("the first side serves again", || on(&cluster, &sides[0].0, "get k --timeout 1s").code == Some(0))
        .await;
    for (address, value) in &sides {
        assert_eq!(on(&cluster, address, "get k").succeeds().trim(), *value);
        assert_eq!(on(&cluster, address, "check --json").json()["ok"], true);
    }
    let astray = format!("{}@{}", id_in(&sides[0].0), cluster.local.address(2));
    on(&cluster, &astray, "put k third --timeout 1s").fails(3, "is in cluster");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_that_loses_half_its_machines_before_its_upgrade_is_finalized_forks() {
    let cluster = Cluster::of_release(release::FORMAT_9);
    cluster.at_rest(4).await;
    cluster.local.kill(&[0, 1]).unwrap();
    let command = advised_fork(&cluster).await;
    restart_to_leave(&cluster, &[2, 3]);
    until("status says why they serve nothing", || {
        cluster.run("status").stdout.contains("Started with --leave-cluster")
    })
    .await;
    let new = new_address(cluster.run(&command));
    release::assert_same_records(&on(&cluster, &new, "scan --json").succeeds(), cluster.dir());
    assert_eq!(on(&cluster, &new, "check --json").json()["ok"], true);
    // Bug 740.
    assert_eq!(on(&cluster, &new, "upgrade status --json").json()["format"], 9);
}

#[test]
fn a_node_does_not_start_if_it_is_to_leave_another_cluster() {
    let cluster = Cluster::up(1, "");
    cluster.local_command("start --node 0 --leave-cluster nonsense").fails(2, "16 hexadecimal digits");
    let ran = cluster.local_command("start --node 0 --leave-cluster 00000000000000ab");
    assert!(
        ran.code != Some(0) && ran.stderr.contains("--leave-cluster names 00000000000000ab"),
        "{}",
        ran.stderr
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_takes_survivors_of_which_only_some_have_entered_the_new_cluster() {
    let cluster = Cluster::up(5, "--cache-mb 8");
    cluster.local.kill(&cluster.local.nodes()).unwrap();
    restart_to_leave(&cluster, &[0, 1]);
    let new = new_address(cluster.run(&advised_fork(&cluster).await));
    restart_to_leave(&cluster, &[2]);
    let [entered, outside] = [0, 2].map(|node| cluster.local.address(node));
    let status = rightlink(&format!("status --cluster {outside},{entered}")).succeeds();
    assert!(status.contains(id_in(&new)), "{status}");
}
