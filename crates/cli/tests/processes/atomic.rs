//! Atomic writes, from the command line and the Rust client.

use rightlink_client::{AtomicOutcome, AtomicStep, Client, Condition};

use crate::support::*;

fn atomic(cluster: &Cluster, words: &str, steps: &str) -> Ran {
    run(&mut cluster.command(&format!("atomic {words}")), steps)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_parcel_moves_between_trucks_through_a_proxy_only_if_every_condition_holds() {
    let cluster = Cluster::up(1, "");
    cluster.run("table create loads --key bytes --atomic").succeeds();
    let [parcel, truck] = ["17/truck-7/1Z9 loaded", "17/truck-9 open"]
        .map(|record| cluster.run(&format!("put --table loads {record} --json")).json()["revision"].clone());
    let number = truck.as_str().unwrap();
    let steps = |truck: &str| {
        format!(
            r#"{{"delete": "17/truck-7/1Z9", "if_revision": {parcel}}}
            {{"put": "17/truck-9/1Z9", "value": "loaded", "if_absent": true}}
            {{"put": "17/count", "value": 1}}
            {{"check": "17/truck-9", "if_revision": {truck}}}"#
        )
    };
    let proxy = cluster.proxy(0, None).await;
    let words = format!("--table loads --json --cluster {}@{}", cluster.id(), proxy.address());
    let records = || cluster.run("scan --table loads").succeeds();
    atomic(&cluster, &words, &steps("7")).fails(1, "17/truck-9 has no record with revision 7");
    assert_eq!(records(), "17/truck-7/1Z9\tloaded\n17/truck-9\topen\n");
    let written = atomic(&cluster, &words, &steps(number)).json();
    assert_eq!(records(), "17/count\t1\n17/truck-9\topen\n17/truck-9/1Z9\tloaded\n");
    assert_eq!(cluster.run("get --table loads 17/count --json").json()["revision"], written["revision"]);
    atomic(&cluster, &words, &steps(number)).fails(1, "17/truck-7/1Z9");
}

#[test]
fn bad_steps_change_nothing() {
    let cluster = Cluster::up(1, "");
    for table in
        ["loads --key bytes --atomic", "plain --key bytes", "temps --key timed --atomic --retention 7d"]
    {
        cluster.run(&format!("table create {table}")).succeeds();
    }
    let first = r#"{"put": "17/a", "value": "v"}"#;
    let many = String::from_iter((0..1000).map(|number| format!(r#"{{"delete": "17/{number}"}}"#)));
    for (second, complaint) in [
        (r#"{"delete": "18/a"}"#, "`18/a` is not in the partition"),
        (r#"{"delete": "17/a"}"#, "named twice"),
        (r#"{"delete": "17/b", "if_revison": 4}"#, "unknown field"),
        (r#"{"delete": "17/b", "if_revision": null}"#, "step 2: null is not a revision"),
        (r#"{"delete": "17/b", "if_revision": 4, "if_absent": true}"#, "not both"),
        (r#"{"delete": "17/b", "put": "17/c", "value": ""}"#, "step 2: give"),
        (r#"{"put": "17/b", "value": null}"#, "step 2: give"),
        (r#"{"check": "17/b"}"#, "without a condition"),
        (r#"{"delete": "17/b""#, "EOF"),
        (&format!(r#"{{"delete": "17/{}"}}"#, "k".repeat(1010)), "1012"),
        (&many, "this has 1001"),
    ] {
        atomic(&cluster, "--table loads", &format!("{first}\n{second}")).fails(2, complaint);
    }
    atomic(&cluster, "--table loads", "").fails(2, "this has 0");
    for words in ["--table plain", "--hex"] {
        atomic(&cluster, words, r#"{"delete": "17"}"#).fails(2, "--atomic");
    }
    let temps = r#"{"put": "4/2001-01-01T00:00:00Z/a", "value": ""} {"put": "4/2100-01-01T00:00:00Z/a", "value": ""}"#;
    atomic(&cluster, "--table temps", temps).fails(3, "retention");
    assert_eq!(cluster.check()["records"], 0);
}

/// Writes every key of the partition, each with a condition that names the last write's revision.
async fn rewrite(client: &Client, partition: usize, condition: Condition) -> Condition {
    let put = |key| AtomicStep::put(format!("{partition}/{key:04}"), vec![key as u8; 518]).only_if(condition);
    match client.atomic((0..1000).map(put)).await.unwrap() {
        AtomicOutcome::Written(revision) => Condition::Revision(revision),
        failed => panic!("{failed:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn partitions_of_many_leaves_stay_whole_through_a_restore_a_drain_and_a_restart() {
    const SMALL: &str = "--leaf-records 16 --fanout 8";
    let source = Cluster::up(1, SMALL);
    source.run("table create loads --key bytes --atomic").succeeds();
    let client = source.client().await.table("loads").await.unwrap();
    for partition in 0..6 {
        rewrite(&client, partition, Condition::Absent).await;
    }
    let backup = source.dir().join("backup");
    source.run(&format!("backup {}", backup.display())).succeeds();

    let cluster = Cluster::up(4, SMALL);
    cluster.run(&format!("restore {}", backup.display())).succeeds();
    let client = cluster.client().await.table("loads").await.unwrap();
    let mut conditions = Vec::new();
    for partition in 0..6 {
        let ends = ["0000", "0999"].map(|key| AtomicStep::put(format!("{partition}/{key}"), ""));
        assert!(matches!(client.atomic(ends).await.unwrap(), AtomicOutcome::Written(_)));
        client.clear(format!("{partition}/"), Some(format!("{partition}0").into())).await.unwrap();
        conditions.push(rewrite(&client, partition, Condition::Absent).await);
    }
    cluster.run(&format!("drain {}", cluster.local.address(3))).succeeds();
    // No leaf is in memory after this.
    cluster.local.kill(&[0, 1, 2]).unwrap();
    cluster.local.start(&[0, 1, 2]).unwrap();
    cluster.at_rest(3).await;
    for (partition, condition) in conditions.into_iter().enumerate() {
        rewrite(&client, partition, condition).await;
    }
    assert_eq!(cluster.check()["records"], 6000);
}

/// Returns the values of the first and the last key of each partition.
fn ends(cluster: &Cluster) -> Vec<String> {
    let records = cluster.run("scan --table loads").succeeds();
    records
        .lines()
        .filter(|line| line.contains("/!") || line.contains("/~"))
        .map(|line| line[4..].into())
        .collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_point_of_a_backup_has_the_records_of_one_moment() {
    let cluster = Cluster::up(3, "--leaf-records 16");
    cluster.run("table create loads --key bytes --atomic").succeeds();
    let client = cluster.client().await.table("loads").await.unwrap();
    // Each round writes both ends of every partition, from left to right, and so much between them that no page has both.
    let write_round = async |round: u64| {
        for partition in 0..3 {
            let ends = ["!", "~"].map(|end| AtomicStep::put(format!("{partition}/{end}"), round.to_string()));
            let between = (0..6).map(|key| AtomicStep::put(format!("{partition}/{key}"), vec![b'x'; 60_000]));
            assert!(matches!(client.atomic(between.chain(ends)).await.unwrap(), AtomicOutcome::Written(_)));
        }
    };
    write_round(0).await;
    let (dir, mut points) = (cluster.dir().join("backup"), Vec::new());
    let backups = async {
        for flag in ["", "--incremental", "--incremental", "--incremental"] {
            let mut command = cluster.command(&format!("backup {} {flag}", dir.display()));
            let report = tokio::task::spawn_blocking(move || run(&mut command, "")).await.unwrap().succeeds();
            assert!(report.contains("those of one moment"), "{report}");
            points.push(crate::backup_links::now());
        }
    };
    let writes = async {
        for round in 1.. {
            write_round(round).await;
        }
    };
    tokio::select! { () = backups => {}, () = writes => {} }

    for point in points {
        let copy = Cluster::up(1, "");
        copy.run(&format!("restore {} --at {point}", dir.display())).succeeds();
        let rounds = Vec::from_iter(ends(&copy).iter().map(|round| round.parse::<u64>().unwrap()));
        let is_whole = rounds.len() == 6 && rounds.chunks(2).all(|ends| ends[0] == ends[1]);
        assert!(
            is_whole && rounds.is_sorted_by(|left, right| left >= right) && rounds[0] <= rounds[5] + 1,
            "{rounds:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_point_that_may_have_a_part_of_a_write_is_finished_or_restored_only_on_request() {
    let cluster = Cluster::up(6, "--leaf-records 16");
    cluster.run("hold balance 1h").succeeds();
    cluster.run("table create loads --key bytes --atomic").succeeds();
    let apart = key(1);
    let scans: Records =
        (0..100).map(|_| key(2)).chain([apart.clone()]).map(|key| (key, "scan".into())).collect();
    put_all(&cluster.client().await, &scans).await;
    let write = |value: u32| {
        atomic(&cluster, "--table loads", &format!(r#"{{"put": "1/a", "value": {value}}}"#)).succeeds()
    };
    let dir = cluster.dir().join("backup");
    let backup = |words: &str| cluster.run(&format!("backup {} {words}", dir.display()));
    let restore = |words: &str| {
        let copy = Cluster::up(1, "");
        (copy.run(&format!("restore {} {words}", dir.display())), copy.run("get --table loads 1/a").stdout)
    };
    write(1);
    backup("").succeeds();
    // It is now as a run leaves it that is killed after the full copy.
    for file in dir.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        if file.extension().is_some_and(|ending| ending == "link") || file.ends_with("latest") {
            std::fs::remove_file(file).unwrap();
        }
    }
    backup("--verify").fails(1, "lacks its last step");
    restore("").0.fails(2, "add --partial");
    write(2);
    assert!(backup("").succeeds().contains("those of one moment"));
    backup("").fails(2, "already holds");

    write(3);
    cluster.local.kill(&cluster.move_leaf_apart(&apart).await).unwrap();
    backup("--incremental --timeout 300ms").fails(3, "cannot be read");
    let refusal = restore("").0.fails(2, "add --partial").stderr;
    let earlier = refusal.split_once("none is ").unwrap().1.lines().next().unwrap().trim_end_matches('.');
    assert_eq!([restore(earlier).1, restore("--partial").1], ["2\n", "3\n"]);
}
