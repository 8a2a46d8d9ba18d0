//! Merges of tables that a recovery has lost, and of the ranges that commands print.

use std::fs;

use tempfile::TempDir;

use crate::merges::{leave_behind, recover};
use crate::recovery::advised_command;
use crate::support::*;

fn run_all(cluster: &Cluster, commands: &[&str]) {
    commands.iter().for_each(|words| _ = cluster.run(words).succeeds());
}

fn contents(cluster: &Cluster, table: &str) -> String {
    Vec::from_iter(cluster.run(&format!("scan --table {table}")).succeeds().split_whitespace()).join(" ")
}

/// Bugs 738 and 739.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_table_gets_its_number_back_and_a_lost_drop_counts_as_a_delete() {
    let (cluster, place) = (Cluster::up(3, ""), TempDir::new().unwrap());
    let [older, later] = ["older", "later"].map(|name| format!("{}/{name}", place.path().display()));
    for table in ["remade", "dropped"] {
        run_all(&cluster, &[&format!("table create {table} --key bytes")]);
        ["a", "b"].iter().for_each(|key| run_all(&cluster, &[&format!("put --table {table} {key} old")]));
    }
    leave_behind(&cluster).await;
    run_all(&cluster, &["table create lost --key bytes", "put --table lost a old", "put --table lost b old"]);
    run_all(&cluster, &["put --table lost c old", &format!("backup {older}")]);
    run_all(&cluster, &["put --table lost a new", "delete --table lost b", "table drop dropped --yes"]);
    run_all(
        &cluster,
        &["table drop remade --yes", "table create remade --key bytes", "put --table remade a new"],
    );
    run_all(&cluster, &[&format!("backup {later}")]);
    let handle = cluster.client().await.table("lost").await.unwrap();
    recover(&cluster).await;
    let refusal = eventually("the handle is told", async || {
        handle.get("a").await.err().filter(|error| error.reason().contains("a recovery has lost the table"))
    });
    refusal.await;

    run_all(
        &cluster,
        &[&format!("restore {older} --merge"), "delete --table lost c", "put --table dropped c since"],
    );
    run_all(&cluster, &[&format!("restore {later} --merge")]);
    assert_eq!(
        ["lost", "remade", "dropped"].map(|table| contents(&cluster, table)),
        ["a new", "a new", "c since"]
    );
    assert_eq!(handle.get("a").await.unwrap().unwrap(), "new");
}

/// Gives these nodes empty disks, starts them with those that are `returning`, and accepts the loss.
async fn lose_disks(cluster: &Cluster, lost: &[usize], returning: &[usize]) {
    accept_loss_of_disks(cluster, lost, returning).await;
    cluster.at_rest(cluster.local.nodes().len()).await;
}

async fn accept_loss_of_disks(cluster: &Cluster, lost: &[usize], returning: &[usize]) {
    cluster.local.kill(lost).unwrap();
    lost.iter().for_each(|&node| fs::remove_dir_all(cluster.local.data_dir(node)).unwrap());
    cluster.local.start(&[lost, returning].concat()).unwrap();
    until("the loss is accepted", || {
        advised_command(cluster).is_some_and(|it| cluster.run(&it).code == Some(0))
    })
    .await;
}

/// Bug 824. The first recovery undoes the drop, and does not put the table's leaf at risk.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drop_that_an_earlier_recovery_undid_removes_no_later_record() {
    let (cluster, place) = (Cluster::up(5, ""), TempDir::new().unwrap());
    let backup = format!("{}/backup", place.path().display());
    let nodes_of = |group: &serde_json::Value| {
        let addresses = group["replicas"].as_array().unwrap().iter();
        Vec::from_iter(addresses.map(|address| cluster.node_at(address.as_str().unwrap())))
    };
    let locate = || cluster.run("locate --json --table loads a").json();
    let is_copied = || {
        let report = cluster.check();
        report["replicas_behind"] == 0 && report["replicas_unread"] == 0
    };
    run_all(&cluster, &["table create loads --key bytes", "put --table loads a old"]);
    // The roster's group is on the first three nodes.
    let status = cluster.at_rest(5).await;
    let mut groups = status["group_details"].as_array().unwrap().iter();
    let to = &groups.find(|group| [3, 4].iter().all(|node| nodes_of(group).contains(node))).unwrap()["group"];
    until("the last two nodes have the leaf", || {
        cluster.run(&format!("move --table loads a --to {to}"));
        locate()["group"] == *to
    })
    .await;
    until("every replica has it", is_copied).await;
    cluster.local.stop(&[3, 4]).unwrap();
    until("the table is dropped", || {
        cluster.run("table drop loads --yes --timeout 1s");
        !cluster.run("table list").succeeds().contains("loads")
    })
    .await;
    let mut attempts = (0..).map(|attempt| format!("{backup}-{attempt}"));
    let backup = eventually("the rest is backed up", async || {
        let made = |path: &String| cluster.run(&format!("backup {path} --partial --timeout 2s")).stderr;
        attempts.next().filter(|path| made(path).contains("is partial"))
    })
    .await;
    lose_disks(&cluster, &[0, 1, 2], &[3, 4]).await;

    run_all(&cluster, &["put --table loads b since"]);
    until("every replica has it", is_copied).await;
    lose_disks(&cluster, &nodes_of(&locate())[..2], &[]).await;
    for flags in ["", "--doubtful replace"] {
        let merged = cluster.run(&format!("restore {backup} --merge --partial {flags}"));
        assert!(contents(&cluster, "loads").ends_with("b since"), "{}", merged.stderr);
        assert!(merged.stderr.contains("Merging"), "{}", merged.stderr);
    }
}

/// Bug 834. One table is merged before the backup that shows its drop, and the other after it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_table_that_was_dropped_is_listed_in_format_10_in_either_order_of_merges() {
    let (cluster, place) = (Cluster::of_release(release::FORMAT_10), TempDir::new().unwrap());
    let path = place.path().display();
    cluster.at_rest(4).await;
    cluster.local.stop(&[3]).unwrap();
    for table in ["first", "second"] {
        run_all(&cluster, &[&format!("table create {table} --key bytes")]);
        run_all(&cluster, &[&format!("put --table {table} a dropped"), &format!("backup {path}/{table}")]);
        run_all(&cluster, &[&format!("table drop {table} --yes")]);
    }
    run_all(&cluster, &[&format!("backup {path}/last")]);
    lose_disks(&cluster, &[0, 1, 2], &[3]).await;

    let merge = |backup: &str| cluster.run(&format!("restore {path}/{backup} --merge")).stdout;
    merge("first");
    assert_eq!(contents(&cluster, "first"), "a dropped");
    assert!(merge("last").contains("In doubt: a of the table `first`"));
    assert!(merge("second").contains("In doubt: a of the table `second`"));
    assert_eq!(["first", "second"].map(|table| contents(&cluster, table)), ["a dropped", ""]);
}

/// Bug 739.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_remains_of_a_table_that_the_survivor_never_heard_of_are_restored() {
    let (cluster, place) = (Cluster::up(3, ""), TempDir::new().unwrap());
    run_all(&cluster, &["table create people --key bytes", "table create readings --key timed"]);
    leave_behind(&cluster).await;
    let key = "k".repeat(1004);
    run_all(&cluster, &["table create loads --key bytes", &format!("put --table loads {key} confirmed")]);
    // The survivor has another table of this name.
    run_all(
        &cluster,
        &["table drop people --yes", "table create people --key bytes", "put --table people ann new"],
    );
    cluster.local.stop(&[1]).unwrap();
    cluster.local.kill(&[0]).unwrap();
    fs::remove_dir_all(cluster.local.data_dir(0)).unwrap();
    cluster.local.start(&[0, 2]).unwrap();
    until("the loss is accepted", || {
        advised_command(&cluster).is_some_and(|it| cluster.run(&it).code == Some(0))
    })
    .await;
    cluster.local.start(&[1]).unwrap();
    // The names must outlast the roster that had them.
    until("the machine has heard of the recovery", || {
        cluster.run("status").stdout.contains("rightlink remains")
    })
    .await;
    cluster.local.stop(&[1]).unwrap();
    cluster.local.start(&[1]).unwrap();
    save_and_merge_remains(&cluster, &place).await;
    assert_eq!(contents(&cluster, "loads"), format!("{key} confirmed"));
    assert_eq!(contents(&cluster, "recovered-4"), "ann new");
}

async fn save_and_merge_remains(cluster: &Cluster, place: &TempDir) {
    until("the remains are saved", || {
        let status = cluster.run("status").stdout;
        let words = status.split('`').find_map(|text| text.strip_prefix("rightlink remains "));
        words.inspect(|words| {
            _ = cluster.run(&format!("remains {}", words.replace("DIR", &place.path().display().to_string())))
        });
        status.contains("All is well") && fs::read_dir(place.path()).unwrap().next().is_some()
    })
    .await;
    for folder in fs::read_dir(place.path()).unwrap() {
        cluster
            .run(&format!(
                "restore {} --merge --partial --doubtful replace",
                folder.unwrap().path().display()
            ))
            .succeeds();
    }
}

/// Bug 846. In format 10, the merge of a backup gives a lost table another number.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn remains_that_are_saved_after_the_merge_of_a_backup_go_into_the_table_that_it_has_made() {
    let (cluster, place) = (Cluster::of_release(release::FORMAT_10), TempDir::new().unwrap());
    let backup = format!("{}/saved", cluster.dir().display());
    cluster.at_rest(4).await;
    cluster.local.stop(&[3]).unwrap();
    run_all(
        &cluster,
        &["table create lost --key bytes", "put --table lost a saved", &format!("backup {backup}")],
    );
    run_all(&cluster, &["put --table lost b since"]);
    let location = cluster.run("locate --json --table lost b").json();
    let members = location["replicas"].as_array().unwrap().iter();
    let mut holders = Vec::from_iter(members.map(|address| cluster.node_at(address.as_str().unwrap())));
    holders.retain(|&node| node != 3);
    until("every replica that runs has it", || cluster.run("check --json").json()["replicas_behind"] == 0)
        .await;
    cluster.local.stop(&holders[..1]).unwrap();
    accept_loss_of_disks(&cluster, &Vec::from_iter((0..3).filter(|&node| node != holders[0])), &[3]).await;
    run_all(&cluster, &[&format!("restore {backup} --merge")]);

    cluster.local.start(&holders[..1]).unwrap();
    save_and_merge_remains(&cluster, &place).await;
    assert_eq!(contents(&cluster, "lost"), "a saved b since");
    assert!(!cluster.run("table list").succeeds().contains("recovered"));
}

/// Bug 725.
#[test]
fn printed_bounds_reach_the_tables_whatever_their_numbers_in_the_backup() {
    let (cluster, place) = (Cluster::up(1, ""), TempDir::new().unwrap());
    let path = place.path().display();
    run_all(
        &cluster,
        &["table create loads --key bytes", "table create temps --key bytes", "put --table temps a saved"],
    );
    ["a", "b", "c", "d"]
        .iter()
        .for_each(|key| run_all(&cluster, &[&format!("put --table loads {key} saved")]));
    run_all(
        &cluster,
        &[&format!("backup {path}"), "table drop loads --yes", "table create loads --key bytes"],
    );
    run_all(&cluster, &["delete --table temps a"]);
    let merge = |bounds: &str| cluster.run(&format!("restore {path} --merge {bounds}"));
    merge(r"--from \[loads]a --to \[loads]b").succeeds();
    // These are the keys of the tree, as `status` gives them for a leaf that cannot be read.
    let [temps, loads] = [2, 3].map(|number| format!("ffffffffffffffff8000000{number}"));
    merge(&format!("--hex --from {loads}63 --to {loads}64")).succeeds();
    merge(&format!("--hex --from {temps}")).fails(2, r"\[loads]..");
    merge(r"--from \[loads]a --to \[temps]b").fails(2, "of one table");
    merge("--from 6 --table default").succeeds();
    assert_eq!(["loads", "temps"].map(|table| contents(&cluster, table)), ["a saved c saved", ""]);
    merge("--from 6").succeeds();
    assert_eq!(contents(&cluster, "temps"), "a saved");
}
