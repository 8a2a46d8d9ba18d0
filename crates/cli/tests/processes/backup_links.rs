//! Backups that are continued, shared, encrypted and pruned, and restores as of an earlier time.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use bytes::Bytes;
use rightlink_client::{Client, ScanKey};
use tempfile::TempDir;

use crate::backup::{Job, SMALL_NODES, fill, link_in, scans};
use crate::support::*;

pub fn now() -> String {
    humantime::format_rfc3339_nanos(SystemTime::now()).to_string()
}

/// Adds records, overwrites and deletes some, and deletes a range, in the cluster and in `records`.
pub async fn change(client: &Client, records: &mut Records, round: usize) {
    let old: Vec<Bytes> = records.keys().cloned().collect();
    let mut puts = scans(100);
    puts.extend(old.iter().skip(round).step_by(37).map(|key| (key.clone(), format!("round {round}").into())));
    put_all(client, &puts).await;
    records.extend(puts);
    for key in old.iter().skip(round).step_by(91) {
        client.delete(key.clone()).await.unwrap();
        records.remove(key);
    }
    let (from, to) = (&old[round * 50], &old[round * 50 + 30]);
    client.clear(from.clone(), Some(to.clone())).await.unwrap();
    records.retain(|key, _| !(from..to).contains(&key));
}

/// Restores with each of these sets of words into one emptied cluster, which must then hold exactly `expected`.
async fn assert_restores(cluster: &Cluster, commands: &[String], expected: &Records) {
    cluster.client().await.clear(Bytes::new(), None).await.unwrap();
    commands.iter().for_each(|words| drop(cluster.run(&format!("restore {words}")).succeeds()));
    assert_holds_exactly(cluster, expected).await;
}

fn files_in(dir: &Path) -> Vec<(String, Vec<u8>)> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let files = |path: std::path::PathBuf| match path.is_dir() {
        true => files_in(&path),
        false => vec![(path.file_name().unwrap().to_str().unwrap().into(), fs::read(&path).unwrap())],
    };
    paths.flat_map(files).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_point_restores_exactly_until_it_is_pruned_and_a_flawed_link_changes_nothing() {
    let (cluster, scratch) = (Cluster::up(3, SMALL_NODES), TempDir::new().unwrap());
    let (client, dir, mut records) = (cluster.client().await, scratch.path(), scans(1_000));
    let (path, too_early) = (dir.display(), now());
    fill(&cluster, &records).await;
    assert!(cluster.status()["backup_age_ms"].is_null());
    cluster.run(&format!("backup {path}")).succeeds();
    until("the cluster knows of the backup", || cluster.status()["backup_age_ms"].is_u64()).await;
    let mut points = vec![(now(), records.clone())];
    for round in 1..=3 {
        change(&client, &mut records, round).await;
        cluster.run(&format!("backup {path} --incremental")).succeeds();
        points.push((now(), records.clone()));
    }
    let one = scans(1);
    put_all(&client, &one).await;
    records.extend(one);
    assert!(cluster.run(&format!("backup {path} --incremental")).succeeds().contains("Added 1 record "));

    let writes = cluster.counter("writes");
    let part =
        files_in(dir).into_iter().map(|(name, _)| name).find(|name| name.starts_with("0000000002-")).unwrap();
    let link = |number| link_in(dir, number).unwrap();
    let other_link = fs::read(link(1)).unwrap();
    let flaws = [
        (link(2), None, "0000000002.link is missing"),
        (link(4), None, "0000000004.link is missing"),
        (link(2), Some(other_link), "was swapped"),
        (dir.join(&part), None, "is missing"),
        (dir.join(&part), Some(b"rubbish".to_vec()), "is damaged"),
    ];
    for (file, contents, complaint) in flaws {
        let sound = fs::read(&file).unwrap();
        contents.map_or_else(|| fs::remove_file(&file), |contents| fs::write(&file, contents)).unwrap();
        rightlink(&format!("backup --verify {path}")).fails(1, complaint);
        cluster.run(&format!("restore {path} --merge")).fails(2, complaint).fails(2, "Nothing was changed");
        rightlink(&format!("backup {path} --prune-before {}", now())).fails(2, complaint);
        fs::write(file, sound).unwrap();
    }
    cluster.run(&format!("restore {path} --merge --at {too_early}")).fails(2, "does not go back so far");
    assert_eq!(cluster.counter("writes"), writes);

    for (time, then) in &points {
        assert_restores(&cluster, &[format!("{path} --at {time}")], then).await;
    }
    assert!(
        rightlink(&format!("backup {path} --prune-before {}", points[2].0))
            .succeeds()
            .contains("Pruned 2 links")
    );
    assert!(link_in(dir, 2).is_none() && !dir.join(&part).exists());
    cluster.run(&format!("restore {path} --merge --at {}", points[1].0)).fails(2, "does not go back so far");
    assert_restores(&cluster, &[format!("{path} --at {}", points[2].0)], &points[2].1).await;
    assert_restores(&cluster, &[path.to_string()], &records).await;

    // The restores were changes like any other, and a backup that is pruned to its end goes on.
    rightlink(&format!("backup {path} --prune-before {}", now())).succeeds();
    change(&client, &mut records, 4).await;
    cluster.run(&format!("backup {path} --incremental")).succeeds();
    assert_restores(&cluster, &[path.to_string()], &records).await;
    drop(cluster);
    Cluster::up(1, "").run(&format!("backup {path} --incremental")).fails(2, "that is another cluster");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn followers_of_two_shares_outlast_failures_and_undo_a_wrong_delete_beside_later_writes() {
    let (cluster, scratch) = (Cluster::up(3, SMALL_NODES), TempDir::new().unwrap());
    let (dir, key_file) = (scratch.path().join("backup"), scratch.path().join("key"));
    fs::write(&key_file, format!("\u{feff}{}\r\n", "0aF1".repeat(16))).unwrap();
    let (path, mut records) = (format!("{} --key-file {}", dir.display(), key_file.display()), scans(2_000));
    records.insert("a secret key".into(), "a secret value".into());
    fill(&cluster, &records).await;
    let follow = |share: u8| Job::start(&cluster, &format!("backup {path} --follow --share {share}/2"));
    let (mut jobs, load) = ([follow(1), follow(2)], Load::start(&cluster, 4, 8).await);
    until("both follow", || jobs.iter_mut().all(|job| job.said().contains("Following"))).await;
    cluster.local.kill(&[0]).unwrap();
    load.advance(300).await;
    let [first, second] = jobs;
    drop(first);
    let _jobs = [follow(1), second];
    load.advance(300).await;
    records.extend(load.finish().await);
    let promised = |said: String| Some(said.split_once("every write from before ")?.1[..20].to_owned());
    let await_point_after = async |time: String| {
        let is_past = || {
            promised(rightlink(&format!("backup {path} --verify")).stdout)
                .is_some_and(|to| to[..19] > time[..19])
        };
        until("the backup has caught up", is_past).await;
    };
    await_point_after(now()).await;

    let (client, before_delete) = (cluster.client().await, now());
    cluster.run("delete --from 3 --to 6 --yes").succeeds();
    let later = Records::from([(ScanKey::bound(4, Some(u64::MAX)), Bytes::from("after the delete"))]);
    put_all(&client, &later).await;
    await_point_after(now()).await;
    rightlink(&format!("backup {path} --prune-before {before_delete}")).succeeds();
    cluster.run(&format!("restore {path} --at {before_delete} --merge --from 3 --to 6")).succeeds();
    assert_holds_exactly(&cluster, &records.clone().into_iter().chain(later).collect()).await;
    let shares = [1, 2, 3].map(|share| format!("{path} --at {before_delete} --share {share}/3"));
    assert_restores(&cluster, &shares, &records).await;

    drop(_jobs);
    assert!(files_in(&dir).iter().all(|(_, file)| !file.windows(6).any(|bytes| bytes == b"secret")));
    cluster.run(&format!("backup {path} --incremental --share 1/3")).fails(2, "has 2 shares");
    cluster.run(&format!("backup {path} --incremental")).fails(2, "takes --share");
    cluster.run(&format!("restore {}", dir.display())).fails(2, "Give its key");
    fs::write(&key_file, "1".repeat(64)).unwrap();
    cluster.run(&format!("restore {path}")).fails(2, "another key");
    fs::write(&key_file, "a password").unwrap();
    cluster.run(&format!("restore {path}")).fails(2, "64 hexadecimal digits");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_range_that_is_down_as_a_backup_begins_or_goes_on_loses_none_of_its_later_changes() {
    let (cluster, scratch) = (Cluster::up(6, "--leaf-records 8"), TempDir::new().unwrap());
    let (client, path, mut records) = (cluster.client().await, scratch.path().display(), scans(200));
    cluster.run("hold balance 1h").succeeds();
    fill(&cluster, &records).await;
    let middle = records.keys().nth(100).unwrap().clone();
    let victims = cluster.move_leaf_apart(&middle).await;
    cluster.local.kill(&victims).unwrap();
    let mut job = Job::start(&cluster, &format!("backup {path} --incremental"));
    until("it has begun without the range", || job.said().contains("Waiting")).await;
    cluster.local_command("up").succeeds();
    job.succeeds();

    client.delete(middle.clone()).await.unwrap();
    records.remove(&middle);
    cluster.run(&format!("backup {path} --incremental")).succeeds();
    assert!(rightlink(&format!("backup {path} --verify")).succeeds().contains("199 records"));
}

#[test]
fn a_backup_that_ddb46317_pruned_is_restored_and_pruned_further() {
    let (cluster, copy) = (Cluster::up(1, ""), TempDir::new().unwrap());
    let path = copy.path().display();
    run(
        std::process::Command::new("cp").args(["-r", "tests/backups-ddb46317/pruned/."]).arg(copy.path()),
        "",
    )
    .succeeds();
    for links in ["1 link", "0 links"] {
        cluster.run("delete --from 0 --yes").succeeds();
        cluster.run(&format!("restore {path}")).succeeds();
        let scanned = cluster.run("scan").succeeds();
        assert_eq!(scanned, "1/2027-01-01T00:00:00.000002Z/P\tbelt\n2/2027-01-01T00:00:00.000001Z/P\tbelt\n");
        let said = rightlink(&format!("backup {path} --prune-before 2100-01-01T00:00:00Z")).succeeds();
        assert!(said.contains(links), "{said}");
    }
}
