//! Merging backups into the ranges that a recovery has put at risk.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rightlink_client::{Client, ScanKey};
use tempfile::TempDir;

use crate::reboots::rebooter;
use crate::recovery::advised_command;
use crate::support::*;

const KEYS: u64 = 1500;

fn key(number: u64) -> Bytes {
    ScanKey::parse_key(&format!("{}/{}/P{number}", 1 + number * 3 / KEYS, 1_790_000_000_000_000 + number))
        .unwrap()
}

/// A put, or a delete of the keys from the first up to the second.
enum Change {
    Put(Bytes, Bytes),
    Delete(Bytes, Bytes),
}

impl Change {
    fn apply(&self, records: &mut Records) {
        match self {
            Change::Put(key, value) => _ = records.insert(key.clone(), value.clone()),
            Change::Delete(from, to) => records.retain(|key, _| !(from..to).contains(&key)),
        }
    }
}

/// Makes one change of some kind, and returns it.
async fn change(client: &Client, rng: &mut StdRng) -> Change {
    let number = rng.random_range(0..KEYS - 20);
    match rng.random_range(0..40) {
        0 => {
            let to = key(number + rng.random_range(1..20));
            client.clear(key(number), Some(to.clone())).await.unwrap();
            Change::Delete(key(number), to)
        }
        1..12 => {
            client.delete(key(number)).await.unwrap();
            Change::Delete(key(number), key(number + 1))
        }
        _ => {
            let value = Bytes::from(rng.random::<u64>().to_string());
            client.put(key(number), value.clone()).await.unwrap();
            Change::Put(key(number), value)
        }
    }
}

/// Moves some leaves to groups that are drawn at random.
async fn scatter(cluster: &Cluster, rng: &mut StdRng) {
    let (client, groups) = (cluster.client().await, cluster.groups());
    for moved in (0..KEYS).step_by(150) {
        move_leaf(&client, || key(moved), groups[rng.random_range(0..groups.len())]).await;
    }
}

/// Stops the third machine, which will be the survivor, once it has every write.
pub async fn leave_behind(cluster: &Cluster) {
    cluster.at_rest(3).await;
    cluster.local.stop(&[2]).unwrap();
    until("the others serve", || cluster.run("count").code == Some(0)).await;
}

/// Takes the other two machines' disks away, and recovers from the third.
pub async fn recover(cluster: &Cluster) {
    cluster.local.kill(&[0, 1]).unwrap();
    (0..2).for_each(|node| fs::remove_dir_all(cluster.local.data_dir(node)).unwrap());
    (0..3).for_each(|node| _ = cluster.local_command(&format!("start --node {node}")).succeeds());
    until("the loss is accepted", || {
        advised_command(cluster).inspect(|words| _ = cluster.run(words));
        cluster.run("status").stdout.contains("All is well")
    })
    .await;
}

fn value_of(cluster: &Cluster, key: &str) -> String {
    cluster.run(&format!("get {key}")).stdout.trim().into()
}

/// Bug 41. One backup is from before the survivor stopped, and two are from after.
async fn merge_three_backups(order: [usize; 3]) {
    let (cluster, place) = (Cluster::up(3, "--leaf-records 16"), TempDir::new().unwrap());
    let (client, mut rng) = (cluster.client().await, StdRng::seed_from_u64(order[0] as u64));
    let backup = |number: usize| format!("{}/{number}", place.path().display());
    let mut expected = Records::from_iter((0..KEYS).step_by(2).map(|number| (key(number), "first".into())));
    put_all(&client, &expected).await;
    cluster.run("set parcel-index on").succeeds();
    scatter(&cluster, &mut rng).await;
    for number in 0..4 {
        for _ in 0..200 {
            change(&client, &mut rng).await.apply(&mut expected);
        }
        match number {
            1 => leave_behind(&cluster).await,
            _ => _ = cluster.run(&format!("backup {}", backup(number.max(1) - 1))).succeeds(),
        }
    }
    // No backup has these.
    for _ in 0..50 {
        change(&client, &mut rng).await;
    }
    recover(&cluster).await;
    let (client, salvaged) = (cluster.client().await, all_records(&cluster).await);
    cluster.run(&format!("backup {}", backup(3))).succeeds();
    for _ in 0..200 {
        change(&client, &mut rng).await.apply(&mut expected);
    }
    for number in order {
        // What the groups know must outlast moves and restarts.
        scatter(&cluster, &mut rng).await;
        cluster.local.kill(&[0, 1, 2]).unwrap();
        cluster.local.start(&[0, 1, 2]).unwrap();
        cluster.at_rest(3).await;
        let (client, is_over) = (cluster.client().await, AtomicBool::new(false));
        let mut merge = cluster.command(&format!("restore {} --merge", backup(number)));
        let merge = async {
            let ran = tokio::task::spawn_blocking(move || run(&mut merge, "")).await.unwrap();
            is_over.store(true, Relaxed);
            ran.succeeds()
        };
        let write = async {
            while !is_over.load(Relaxed) {
                change(&client, &mut rng).await.apply(&mut expected);
            }
        };
        tokio::join!(merge, write);
    }
    assert_holds_exactly(&cluster, &expected).await;
    cluster.check();
    for key in expected.keys().filter(|key| !salvaged.contains_key(*key)).take(10) {
        let name = ScanKey::show_key(key);
        let find = format!("where {}", name.rsplit('/').next().unwrap());
        until("the index has the merged scan", || cluster.run(&find).stdout.contains(&name)).await;
    }

    // A backup that is continued across the merges has their deletes too.
    cluster.run(&format!("backup {} --incremental", backup(3))).succeeds();
    let copy = Cluster::up(1, "");
    copy.run(&format!("restore {}", backup(3))).succeeds();
    assert_holds_exactly(&copy, &expected).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn merges_of_ever_later_backups_leave_each_key_as_its_last_write_or_delete() {
    merge_three_backups([0, 1, 2]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn merges_of_ever_earlier_backups_leave_each_key_as_its_last_write_or_delete() {
    merge_three_backups([2, 1, 0]).await;
}

/// Has `changed` set back and `deleted` brought back by a recovery, which also loses `added`. `backup` is run before and after those writes.
async fn set_back(cluster: &Cluster, backup: &str) {
    ["changed", "deleted", "kept"]
        .iter()
        .for_each(|key| _ = cluster.run(&format!("put {key} old")).succeeds());
    leave_behind(cluster).await;
    cluster.run(backup).succeeds();
    ["put changed new", "delete deleted", "put added new"]
        .iter()
        .for_each(|words| _ = cluster.run(words).succeeds());
    cluster.run(&format!("{backup} --incremental")).succeeds();
    recover(cluster).await;
    assert_eq!(values(cluster), ["", "old", "old", "old"]);
}

fn values(cluster: &Cluster) -> [String; 4] {
    ["added", "changed", "deleted", "kept"].map(|key| value_of(cluster, key))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_merge_saves_what_it_gives_up_and_undoes_deletes_only_on_request() {
    let (cluster, place) = (Cluster::up(3, ""), TempDir::new().unwrap());
    let path = place.path().display();
    set_back(&cluster, &format!("backup {path}")).await;
    cluster.run("delete kept").succeeds();
    let merge = cluster.run(&format!("restore {path} --merge"));
    assert!(merge.stderr.contains("--undelete"), "{}", merge.stderr);
    assert!(merge.succeeds().contains("Removed 1 deleted record"));
    assert_eq!(values(&cluster), ["new", "new", "", ""]);

    let names = fs::read_dir(place.path()).unwrap().map(|entry| entry.unwrap().path());
    let saved = names.into_iter().find(|path| path.to_string_lossy().contains("/replaced-")).unwrap();
    let copy = Cluster::up(1, "");
    copy.run(&format!("restore {} --partial", saved.display())).succeeds();
    assert_eq!(values(&copy), ["", "old", "old", ""]);

    cluster.run(&format!("restore {path} --merge --undelete --from kept --to kepu")).succeeds();
    assert_eq!(values(&cluster), ["new", "new", "", "old"]);
}

/// A proxy does not say what a recovery has left.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_whose_revisions_cannot_be_compared_are_listed_and_wait_for_the_operator() {
    let (cluster, place) = (Cluster::up(3, ""), TempDir::new().unwrap());
    let path = place.path().display();
    set_back(&cluster, &format!("backup {path}")).await;
    let proxy = cluster.proxy(0, None).await;
    let merge = |flags| {
        cluster.run(&format!("restore {path} --merge --cluster {}@{} {flags}", cluster.id(), proxy.address()))
    };
    let listed = merge("").fails(1, "Of 3 keys").stdout;
    for line in [
        r#"added  cluster: no record  backup: "new""#,
        r#"changed  cluster: "old"  backup: "new""#,
        r#"deleted  cluster: "old"  backup: no record"#,
    ] {
        assert!(listed.contains(line), "{listed}");
    }
    merge("--doubtful keep").succeeds();
    assert_eq!(values(&cluster), ["", "old", "old", "old"]);
    assert!(merge("--doubtful replace").stderr.contains("is saved in"));
    assert_eq!(values(&cluster), ["new", "new", "old", "old"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_recovery_leaves_the_writes_in_doubt_that_the_first_one_lost() {
    let (cluster, place) = (Cluster::up(3, ""), TempDir::new().unwrap());
    let path = place.path().display();
    set_back(&cluster, &format!("backup {path}")).await;
    leave_behind(&cluster).await;
    recover(&cluster).await;
    cluster.run(&format!("restore {path} --merge")).fails(1, "Of 3 keys");
    cluster.run(&format!("restore {path} --merge --doubtful replace")).succeeds();
    assert_eq!(values(&cluster)[..2], ["new", "new"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_value_that_the_operator_took_from_one_backup_does_not_hide_that_of_a_later_one() {
    let (cluster, place) = (Cluster::up(3, ""), TempDir::new().unwrap());
    let [earlier, later] = ["earlier", "later"].map(|name| format!("{}/{name}", place.path().display()));
    leave_behind(&cluster).await;
    for (value, backup) in [("first", &earlier), ("second", &later)] {
        cluster.run(&format!("put parcel {value}")).succeeds();
        cluster.run(&format!("backup {backup}")).succeeds();
    }
    recover(&cluster).await;
    leave_behind(&cluster).await;
    recover(&cluster).await;
    cluster.run(&format!("restore {earlier} --merge --doubtful replace")).succeeds();
    let listed = cluster.run(&format!("restore {later} --merge")).fails(1, "Of 1 key").stdout;
    assert!(listed.contains(r#"cluster: "first"  backup: "second""#), "{listed}");
}

/// Bug 737. A reboot of most machines could hide a rollback, so no revision decides.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_operators_word_removes_only_a_record_whose_delete_the_backup_shows() {
    let (cluster, place) = (Cluster::up(3, ""), TempDir::new().unwrap());
    let path = place.path().display();
    ["lacking", "deleted"].iter().for_each(|key| _ = cluster.run(&format!("put {key} old")).succeeds());
    leave_behind(&cluster).await;
    let reboot = rebooter(&cluster).await;
    cluster.local.kill(&[0, 1]).unwrap();
    (0..2).for_each(&reboot);
    until("the two serve again", || {
        let status = cluster.run("status").stdout;
        let vouch = status.split('`').find_map(|text| text.strip_prefix("rightlink vouch 127"));
        vouch.inspect(|rest| _ = cluster.run(&format!("vouch 127{rest}")));
        cluster.run("count --timeout 1s").code == Some(0)
    })
    .await;
    for words in [
        "delete lacking",
        &format!("backup {path}"),
        "delete deleted",
        &format!("backup {path} --incremental"),
    ] {
        cluster.run(words).succeeds();
    }
    recover(&cluster).await;
    cluster.run(&format!("restore {path} --merge")).fails(1, "Of 2 keys");
    let listed =
        cluster.run(&format!("restore {path} --merge --doubtful replace")).fails(1, "Of 1 key").stdout;
    assert!(listed.contains("In doubt: lacking"), "{listed}");
    assert_eq!(["lacking", "deleted"].map(|key| value_of(&cluster, key)), ["old", ""]);
}
