//! Revisions and conditional writes, from the command line and the Rust client.

use rightlink_client::Condition;

use crate::support::*;

fn revision(cluster: &Cluster, words: &str) -> u64 {
    let answer: serde_json::Value =
        serde_json::from_str(&cluster.run(&format!("{words} --json")).succeeds()).unwrap();
    answer["revision"].as_str().unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_revision_outlives_a_restart_and_comes_back_neither_after_a_delete_nor_after_a_restore() {
    let cluster = Cluster::up(1, "");
    let first = revision(&cluster, "put claim ann --if-absent");
    cluster.run("put claim bob --if-absent").fails(1, "has a record");
    let backup = cluster.dir().join("backup");
    cluster.run(&format!("backup {}", backup.display())).succeeds();
    cluster.local.kill(&[0]).unwrap();
    cluster.local.start(&[0]).unwrap();
    assert_eq!(revision(&cluster, "get claim"), first);

    let second = revision(&cluster, &format!("put claim bob --if-revision {first}"));
    cluster.run(&format!("delete claim --if-revision {first}")).fails(1, "Nothing was changed");
    cluster.run(&format!("delete claim --if-revision {second}")).succeeds();
    cluster.run(&format!("put claim eve --if-revision {second}")).fails(1, "condition failed");
    cluster.run("get claim --json").fails(1, "not found");
    let third = revision(&cluster, "put claim ann");
    for words in [
        "put k v --if-revision 0",
        "put k v --if-revision 5 --if-absent",
        "delete --from a --if-revision 5 --yes",
    ] {
        cluster.run(words).fails(2, "--if-revision");
    }

    let restored = Cluster::up(1, "");
    restored.run(&format!("restore {}", backup.display())).succeeds();
    assert!([first, second, third, revision(&restored, "get claim")].is_sorted_by(|a, b| a < b));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racing_increments_lose_no_update() {
    let cluster = Cluster::up(3, "");
    let client = cluster.client().await;
    let first = client.put_returning_revision("count", vec![0]).await.unwrap();
    // One client would send the writes of a key one at a time.
    let racers = futures::future::join_all((0..20).map(|_| cluster.client())).await;
    let increment = async |client: &rightlink_client::Client| loop {
        let entry = client.lookup("count").await.unwrap().unwrap();
        let put = client.put_if("count", vec![entry.value[0] + 1], Condition::Revision(entry.revision));
        if let Some(revision) = put.await.unwrap() {
            return revision;
        }
    };
    let revisions = futures::future::join_all(racers.iter().map(&increment)).await;
    let last = client.lookup("count").await.unwrap().unwrap();
    assert_eq!((last.value[0], Some(last.revision)), (20, revisions.into_iter().max()));
    assert!(!client.delete_if("count", Condition::Revision(first.unwrap())).await.unwrap());
    assert!(client.delete_if("count", Condition::Revision(last.revision)).await.unwrap());
    assert_eq!(client.lookup("count").await.unwrap(), None);
}

/// Bug 360. The old cluster's counter is a day ahead, as it would seem to a new cluster whose clock is a day slow.
#[tokio::test]
async fn a_restore_gives_greater_revisions_although_the_new_clusters_clock_is_behind_them() {
    let (cluster, restored) = (Cluster::up(1, ""), Cluster::up(3, ""));
    let ahead = revision(&cluster, "put claim ann") + 86_400 * 1_000_000_000;
    cluster.client().await.raise_revisions(b"claim", rightlink_tree::Revision(ahead)).await.unwrap();
    let backup = cluster.dir().join("backup");
    cluster.run(&format!("backup {}", backup.display())).succeeds();
    let lost = revision(&cluster, "put claim bob");

    restored.run(&format!("restore {}", backup.display())).succeeds();
    let revisions = [ahead, lost, revision(&restored, "get claim"), revision(&restored, "put other eve")];
    assert!(revisions.is_sorted_by(|a, b| a < b), "{revisions:?}");
}
