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

/// Bug 845. The roster's group has five members. Were three of them only out of the backup's reach, they could be making tables.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_backup_is_whole_while_the_roster_is_not_confirmed_but_the_records_are_stored() {
    let (cluster, scratch) = (Cluster::up(5, ""), TempDir::new().unwrap());
    let (client, path) = (cluster.client().await, scratch.path().display());
    cluster.at_rest(5).await;
    cluster.run(&format!("backup {path}/continued")).succeeds();
    let replicas = client.locate("key").await.unwrap().route.replicas;
    let spared = [0, 1].map(|nth| cluster.node_at(&replicas[nth]));
    cluster.local.kill(&Vec::from_iter((0..5).filter(|node| !spared.contains(node)))).unwrap();
    eventually("the key is written", async || client.put("key", "since").await.ok()).await;

    for words in ["continued --incremental", "full"] {
        until("only the roster is missed", || {
            let ran = cluster.run(&format!("backup {path}/{words} --timeout 400ms"));
            assert_ne!(ran.code, Some(0), "{ran:?}");
            ran.stderr.contains("does not confirm them")
        })
        .await;
    }
    let partial = cluster.run(&format!("backup {path}/full --partial --timeout 4s"));
    assert!(partial.stderr.contains("may be missing"), "{partial:?}");
    for name in ["continued", "full"] {
        let target = Cluster::up(1, "");
        target.run(&format!("restore {path}/{name}")).succeeds();
        assert_eq!(target.run("get key").succeeds(), "since\n");
    }
}

/// Bug 849.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_a_backup_that_a_recovery_has_ended_and_expiry_does_not_wait_for_it() {
    let (cluster, scratch) = (Cluster::up(3, ""), TempDir::new().unwrap());
    let backup = |words: &str| cluster.run(&format!("backup {}/{words}", scratch.path().display()));
    backup("continued --incremental").succeeds();
    backup("plain").succeeds();
    let name = cluster.status()["holds"][0]["name"].as_str().unwrap().to_owned();
    crate::merges::leave_behind(&cluster).await;
    crate::merges::recover(&cluster).await;
    let is_named = || cluster.run("status").stdout.contains(&format!("{name} cannot be continued"));
    assert!(is_named());
    for words in ["continued --incremental", "plain --incremental"] {
        backup(words).fails(2, "cannot be continued");
    }
    backup("new --incremental").succeeds();
    assert!(is_named());
    assert_eq!(cluster.status()["holds"].as_array().unwrap().len(), 1);
    cluster.run(&format!("release {name}")).succeeds();
    assert!(!is_named());
}
