//! What the commands say of a backup is true: that it is whole, that it is fresh, and which point they restore.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use rightlink_protocol::audit::Announcement;
use rightlink_tree::Fences;
use tempfile::TempDir;

use crate::backup::{Job, SMALL_NODES, fill, link_in, parts_in, scans};
use crate::backup_links::now;
use crate::support::*;

/// Returns a cluster with these records, and the path for its backup.
async fn cluster_with(records: &Records) -> (Cluster, String) {
    let cluster = Cluster::up(1, SMALL_NODES);
    fill(&cluster, records).await;
    let path = format!("{}/backup", cluster.dir().display());
    (cluster, path)
}

#[tokio::test]
async fn neither_one_share_nor_shares_of_two_divisions_pass_for_a_backup() {
    let (cluster, path) = cluster_with(&scans(1_000)).await;
    cluster.run(&format!("backup {path} --share 1/2")).succeeds();
    cluster.run(&format!("backup {path}-elsewhere --share 2/2")).succeeds();
    fs::rename(format!("{path}-elsewhere/share-2"), format!("{path}/share-2")).unwrap();
    rightlink(&format!("backup {path} --verify")).fails(1, "is a share of another backup");
    cluster.run(&format!("restore {path}")).fails(2, "is a share of another backup");
    cluster.run(&format!("backup {path} --share 2/2 --incremental")).fails(2, "is a share of another backup");
    cluster.run(&format!("backup {path} --share 1/2 --incremental")).succeeds();

    rightlink(&format!("backup {path}/share-1 --verify")).fails(1, "is partial");
    cluster.run(&format!("restore {path}/share-1")).fails(2, "is partial");
    cluster.run(&format!("restore {path}/share-1 --merge --partial")).succeeds();
    cluster.run(&format!("backup {path}/share-1 --incremental")).fails(2, "holds one share");
    assert!(cluster.status()["backup_age_ms"].is_null());
}

#[tokio::test]
async fn the_shares_of_a_restore_cover_all_keys_although_a_prune_comes_between_them() {
    let mut records = scans(1_000);
    let ((cluster, path), target) = (cluster_with(&records).await, Cluster::up(1, ""));
    cluster.run(&format!("backup {path}")).succeeds();
    // The prune makes two more parts of these, near the end.
    let large: Records = (0..600).map(|_| (key(8), Bytes::from(vec![0; 60_000]))).collect();
    put_all(&cluster.client().await, &large).await;
    records.extend(large);
    cluster.run(&format!("backup {path} --incremental")).succeeds();
    target.run(&format!("restore {path} --share 1/2")).succeeds();
    rightlink(&format!("backup {path} --prune-before {}", now())).succeeds();
    target.run(&format!("restore {path} --share 2/2")).succeeds();
    assert_holds_exactly(&target, &records).await;
}

#[tokio::test]
async fn no_share_of_a_restore_writes_into_a_cluster_that_has_other_records() {
    let ((cluster, path), target) = (cluster_with(&scans(1_000)).await, Cluster::up(1, ""));
    cluster.run(&format!("backup {path}")).succeeds();
    let own = Records::from([(key(5), "its own".into())]);
    put_all(&target.client().await, &own).await;
    for share in 1..=4 {
        target.run(&format!("restore {path} --share {share}/4")).fails(2, "not empty");
    }
    assert_holds_exactly(&target, &own).await;
}

async fn begin_last_restore_again(target: &Cluster) {
    let trail = target.run("audit").succeeds();
    let backup = trail.lines().rev().find_map(|line| line.split_once(" from the ")).unwrap().1.trim().into();
    target.client().await.announce(Announcement::Restore { backup, keys: Fences::all() }).await.unwrap();
}

#[tokio::test]
async fn a_restore_that_is_run_again_finishes_its_point_although_the_backup_has_grown() {
    let mut records = scans(100);
    let ((cluster, path), target) = (cluster_with(&records).await, Cluster::up(1, ""));
    cluster.run(&format!("backup {path}")).succeeds();
    // The first point is the full copy, and the others are links.
    for flags in ["", "", "--at 2099-01-01T00:00:00Z", "--share 1/1"] {
        let restore = format!("restore {path} {flags}");
        target.run("delete --from 0 --yes").succeeds();
        target.run(&restore).succeeds();
        // This leaves what an interruption would have left: some of the records, and a restore that has not ended.
        target.run("delete --from 5 --yes").succeeds();
        begin_last_restore_again(&target).await;
        cluster.client().await.delete(records.keys().next().unwrap().clone()).await.unwrap();
        cluster.run(&format!("backup {path} --incremental")).succeeds();
        target.run(&restore).succeeds();
        assert_holds_exactly(&target, &records).await;
        // A job that wants the latest point must not be told that it has it.
        target.run(&restore).fails(2, "not empty");
        records.pop_first();
    }
}

#[tokio::test]
async fn a_restore_takes_no_earlier_point_from_one_that_has_ended_or_was_another_command() {
    let mut records = scans(100);
    let ((cluster, path), target) = (cluster_with(&records).await, Cluster::up(1, ""));
    cluster.run(&format!("backup {path}")).succeeds();
    for flags in [&format!("--at {}", now()), "--merge --to 5", ""] {
        target.run("delete --from 0 --yes").succeeds();
        target.run(&format!("restore {path} {flags}")).succeeds();
        target.run("delete --from 5 --yes").succeeds();
        if !flags.is_empty() {
            begin_last_restore_again(&target).await;
        }
        cluster.client().await.delete(records.pop_first().unwrap().0).await.unwrap();
        cluster.run(&format!("backup {path} --incremental")).succeeds();
        target.run(&format!("restore {path}")).fails(2, "not empty");
    }
}

#[tokio::test]
async fn a_follower_writes_only_into_its_own_backup() {
    let (cluster, path) = cluster_with(&scans(10)).await;
    let (away, mut follower) =
        (format!("{path}-away"), Job::start(&cluster, &format!("backup {path} --follow")));
    until("there is a link", || Path::new(&path).join("latest").exists()).await;
    // An empty directory takes its place, as when its disk is unmounted.
    fs::rename(&path, &away).and_then(|()| fs::create_dir(&path)).unwrap();
    cluster.run("put meanwhile v").succeeds();
    until("it has noticed", || {
        assert!(!Path::new(&path).join("latest").exists(), "it has written into the bare directory");
        follower.said().contains("Nothing is being backed up")
    })
    .await;
    fs::rename(&away, &path).unwrap();
    follower.says("All keys are backed up again").await;
    assert!(rightlink(&format!("backup {path} --verify")).succeeds().contains("11 records"));

    fs::rename(&path, &away).unwrap();
    cluster.run(&format!("backup {path}")).succeeds();
    until("it has ended", || follower.said().contains("is no longer continued")).await;
    for path in [path, away] {
        rightlink(&format!("backup {path} --verify")).succeeds();
    }
}

#[tokio::test]
async fn the_points_before_a_lost_link_can_be_restored() {
    let (cluster, path) = cluster_with(&scans(10)).await;
    for key in ["full", "first", "second", "third"] {
        cluster.run(&format!("put {key} v")).succeeds();
        cluster.run(&format!("backup {path} --incremental")).succeeds();
    }
    fs::remove_file(link_in(Path::new(&path), 2).unwrap()).unwrap();
    let target = Cluster::up(1, "");
    let said = target.run(&format!("restore {path}")).fails(2, "2.link is missing").stderr;
    let advice = said.split('`').nth(1).expect(&said);
    assert!(target.run(&format!("{advice} {path}")).succeeds().contains("Restored 12 records"));
}

#[tokio::test]
async fn a_backup_that_lacks_a_file_is_not_called_complete_or_fresh() {
    let (cluster, path) = cluster_with(&scans(1_000)).await;
    let back_up = |share: u8| cluster.run(&format!("backup {path} --incremental --share {share}/2"));
    back_up(1).succeeds();
    cluster.run("put 1/1/P v").succeeds();
    back_up(1).succeeds();
    let (parts, aside) = (parts_in(&Path::new(&path).join("share-1")), cluster.dir().join("aside"));
    for is_of_link in [false, true] {
        let part =
            parts.iter().find(|part| part.to_string_lossy().contains("/0000000001-") == is_of_link).unwrap();
        fs::rename(part, &aside).unwrap();
        assert_eq!(back_up(1).fails(2, &format!("{} is missing", part.display())).stdout, "");
        assert!(back_up(2).stderr.contains("is missing"));
        Job::start(&cluster, &format!("backup {path} --follow --share 1/2")).says("is missing").await;
        assert!(cluster.status()["backup_age_ms"].is_null());
        fs::rename(&aside, part).unwrap();
    }
    back_up(1).succeeds();
    until("the cluster knows of the backup", || cluster.status()["backup_age_ms"].is_u64()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_with_a_partial_share_is_not_reported_to_the_cluster() {
    let (cluster, records) = (Cluster::up(6, SMALL_NODES), scans(1_000));
    let path = format!("{}/backup", cluster.dir().display());
    cluster.run("hold balance 1h").succeeds();
    fill(&cluster, &records).await;
    let victims = cluster.move_leaf_apart(records.keys().nth(50).unwrap()).await;
    cluster.local.kill(&victims).unwrap();
    cluster.run(&format!("backup {path} --partial --share 1/2")).fails(1, "is partial");
    cluster.local_command("up").succeeds();
    cluster.converged().await;
    let second = cluster.run(&format!("backup {path} --share 2/2"));
    assert!(second.code == Some(0) && second.stderr.contains("the cluster was not told"), "{second:#?}");
    assert!(cluster.status()["backup_age_ms"].is_null());
}

#[tokio::test]
async fn a_follower_that_can_read_nothing_says_so() {
    let (cluster, path) = cluster_with(&scans(10)).await;
    cluster.run(&format!("backup {path}")).succeeds();
    let mut follower = Job::start(&cluster, &format!("backup {path} --follow --timeout 5s"));
    follower.says("Following").await;
    cluster.local.kill(&[0]).unwrap();
    follower.says("Waiting").await;
    until("the line is whole", || follower.said().ends_with('\n')).await;
    assert!(follower.said().contains("Nothing is being backed up"), "{}", follower.said());
}

#[test]
fn no_time_is_vouched_for_in_a_backup_that_does_not_say_when_it_ended() {
    let cluster = Cluster::up(1, "");
    cluster.run("restore tests/backup-format-1 --at 2100-01-01T00:00:00Z").fails(2, "leave out --at");
    assert_eq!(cluster.counter("writes"), 0);
}

#[tokio::test]
async fn a_prune_that_is_killed_as_it_merges_links_leaves_no_records_behind() {
    let ((cluster, path), temporary) = (cluster_with(&scans(1)).await, TempDir::new().unwrap());
    let client = cluster.client().await;
    // So many links cannot be read at once.
    for _ in 0..260 {
        put_all(&client, &scans(1)).await;
        cluster.run(&format!("backup {path} --incremental")).succeeds();
    }
    // The prune waits for ever when it opens this part.
    let part = parts_in(Path::new(&path))
        .into_iter()
        .find(|part| part.to_string_lossy().contains("/0000000259-"))
        .unwrap();
    fs::remove_file(&part).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &part, rustix::fs::Mode::RWXU).unwrap();
    let mut prune = cluster.command(&format!("backup {path} --prune-before {}", now()));
    prune.env("TMPDIR", temporary.path());
    Job::of(prune).says("Merging links").await;
    assert_eq!(fs::read_dir(temporary.path()).unwrap().count(), 0);
}
