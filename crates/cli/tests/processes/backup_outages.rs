//! Backups that are continued while some ranges are down.

use bytes::Bytes;
use rightlink_tree::GroupId;
use tempfile::TempDir;

use crate::support::*;

/// Bug 570. Dead groups hold the leaves in turn, so each is refused by itself. The command waits twelve timeouts.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_increment_saves_the_keys_after_a_long_run_of_ranges_that_are_down() {
    let (cluster, scratch) = (Cluster::up(6, "--leaf-records 4"), TempDir::new().unwrap());
    let (client, path) = (cluster.client().await, scratch.path().display());
    cluster.run("hold balance 1h").succeeds();
    cluster.run(&format!("backup {path}")).succeeds();
    for number in 100..700 {
        client.put(format!("k{number}"), "scanned").await.unwrap();
    }
    cluster.converged().await;
    let victims = cluster.move_leaf_apart(b"k120").await;
    let status = cluster.status();
    let groups = status["group_details"].as_array().unwrap().iter().filter(|group| {
        let members = group["replicas"].as_array().unwrap().iter();
        members.filter(|member| victims.contains(&cluster.node_at(member.as_str().unwrap()))).count() == 2
    });
    let doomed = Vec::from_iter(groups.map(|group| GroupId(group["group"].as_u64().unwrap() as u32)));
    assert!(doomed.len() >= 2, "{status:#}");
    let mut key = Bytes::from("k120");
    for &group in doomed.iter().cycle().take(120) {
        move_leaf(&client, || key.clone(), group).await;
        let leaf = client.locate(key).await.unwrap().path.pop().unwrap().fences;
        key = Bytes::copy_from_slice(leaf.high.key().unwrap());
    }
    cluster.converged().await;
    // With so few machines left to ask, each refusal takes 0.3 s.
    let bystander = cluster.node_at(&client.locate("k699").await.unwrap().route.replicas[0]);
    cluster.local.kill(&[victims[0], victims[1], bystander]).unwrap();
    eventually("the last key is served", async || client.get("k699").await.ok()).await;

    let target = Cluster::up(1, "");
    until("the last key is in the backup", || {
        cluster.run(&format!("backup {path} --incremental --timeout 1s"));
        target.run(&format!("restore {path} --merge"));
        target.run("get k699").stdout.contains("scanned")
    })
    .await;
}
