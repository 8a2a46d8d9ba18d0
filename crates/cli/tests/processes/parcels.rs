//! Lookup by parcel, from the command line and the Rust client.

use std::time::{Duration, UNIX_EPOCH};

use rightlink_client::{ScanKey, Selection};

use crate::support::*;

const RESERVED: &str = "ffffffffffffffff00";

#[test]
fn the_index_finds_old_and_new_scans_and_shows_nowhere() {
    let cluster = Cluster::up(1, "--leaf-records 8");
    cluster.run("put 9/2027-01-02T08:00:00Z/1Z9 first").succeeds();
    cluster.run("where 1Z9").fails(2, "set parcel-index on");
    cluster.run("set parcel-index on").succeeds();
    cluster.run(&format!("put --hex {RESERVED} 00")).fails(2, "reserved");

    for key in
        ["3/2027-01-02T09:00:00Z/1Z9", "3/2027-01-02T07:00:00Z/1Z9", "3/2027-01-02T09:00:00Z/1Z99", "4/1/1Z9"]
    {
        cluster.run(&format!("put {key} later")).succeeds();
    }
    let file = cluster.dir().join("scans.csv");
    std::fs::write(&file, (1..=500).map(|time| format!("20,{time},bulk,v\n")).collect::<String>()).unwrap();
    cluster.run(&format!("import {}", file.display())).succeeds();
    assert_eq!(cluster.run("where bulk").succeeds().lines().count(), 500);
    cluster.run("delete --from 20 --to 21 --yes").succeeds();
    cluster.run("delete 4/1/1Z9").succeeds();
    let expected = "3/2027-01-02T07:00:00Z/1Z9\tlater\n9/2027-01-02T08:00:00Z/1Z9\tfirst\n3/2027-01-02T09:00:00Z/1Z9\tlater\n";
    assert_eq!(cluster.run("where 1Z9").succeeds(), expected);
    assert_eq!(
        cluster.run("where 1Z99 --json").succeeds(),
        cluster.run("scan --from 3/2027-01-02T09:00:00Z/1Z99 --to 4 --json").succeeds()
    );
    assert_eq!(cluster.run("where unknown").succeeds(), "");

    let cursor = cluster.dir().join("cursor");
    for command in ["scan", "scan --reverse", &format!("changes --cursor {}", cursor.display())] {
        assert_eq!(cluster.run(command).succeeds().lines().count(), 4, "{command}");
    }
    assert_eq!(cluster.run("count").succeeds(), "4\n");
    let (backup, copy) = (cluster.dir().join("backup"), Cluster::up(1, ""));
    cluster.run(&format!("backup {}", backup.display())).succeeds();
    copy.run(&format!("restore {}", backup.display())).succeeds();
    assert_eq!(copy.run("count").succeeds(), "4\n");
    cluster.run("delete --from 9 --yes").succeeds();
    assert_eq!(cluster.run("where 1Z9").succeeds().lines().count(), 2);

    cluster.run("set parcel-index off").succeeds();
    assert_eq!(cluster.run("count").succeeds(), "3\n");
    cluster.run(&format!("put --hex {RESERVED} 00")).fails(2, "reserved");
    cluster.run("check").succeeds();
}

#[test]
fn in_format_9_the_index_needs_its_range_empty_and_gives_it_back() {
    let cluster = Cluster::of_release(release::FORMAT_9);
    let changes = format!("changes --hex --cursor {}", cluster.dir().join("cursor").display());
    cluster.run("set parcel-index off").succeeds();
    cluster.run(&format!("put --hex {RESERVED} 00")).succeeds();
    cluster.run("set parcel-index on").fails(2, "there are records among them");
    cluster.run(&format!("delete --hex {RESERVED}")).succeeds();
    cluster.run("set parcel-index on").succeeds();
    cluster.run(&format!("put --hex {RESERVED} 00")).fails(2, "reserved");
    assert!(!cluster.run(&changes).succeeds().contains(RESERVED));

    cluster.run("set parcel-index off").succeeds();
    cluster.run(&format!("put --hex {RESERVED} 00")).succeeds();
    assert!(cluster.run(&changes).succeeds().contains(RESERVED));
    cluster.run("check").succeeds();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_and_large_scans_of_a_long_id_come_in_order_and_their_entries_go_with_them() {
    let cluster = Cluster::up(1, "");
    let (client, parcel) = (cluster.client().await, "p".repeat(1012));
    cluster.run("set parcel-index on").succeeds();
    let long_ago = (UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(86_400)).as_micros() as u64;
    let key = |n: u64| ScanKey::new(1 + n as u32 % 2, long_ago + n, parcel.clone()).encode();
    let value = |n: u64| vec![n as u8; if n < 20 { 65_536 } else { 1 }];
    futures::future::try_join_all((0..200).map(|n| client.put(key(n), value(n)))).await.unwrap();
    client.put(ScanKey::new(2, long_ago, "p".repeat(1011)).encode(), "").await.unwrap();
    let found = client.with_timeout(PATIENCE).where_is(parcel.clone()).await.unwrap();
    assert_eq!(found.gap, None);
    assert!(
        found
            .scans
            .iter()
            .map(|(key, value)| (key.to_vec(), value.to_vec()))
            .eq((0..200).map(|n| (key(n).to_vec(), value(n))))
    );

    cluster.run("set retention 8s --depots 1 --yes").succeeds();
    until("depot 1 has lost its records and their entries", || {
        // Bug 859.
        let report = cluster.run("check --json").json();
        report["records"] == 101 && report["index_entries"] == 101
    })
    .await;
    assert_eq!(client.count(Selection::default()).await.unwrap(), 101);
    assert_eq!(client.where_is(parcel).await.unwrap().scans.len(), 100);
}

#[test]
fn many_parcels_come_in_their_order_and_a_stale_answer_says_how_far_behind_it_is() {
    let cluster = Cluster::up(3, "");
    let (scans, ids) = (cluster.dir().join("scans.csv"), cluster.dir().join("ids"));
    let rows = (0..6000).map(|time| format!("{},{time},P{},{time}\n", 1 + time % 7, time % 3000));
    std::fs::write(&scans, rows.collect::<String>()).unwrap();
    std::fs::write(&ids, (0..3000).rev().map(|id| format!("P{id}\r\n\n")).collect::<String>()).unwrap();
    cluster.run(&format!("import {}", scans.display())).succeeds();
    assert!(cluster.run("status --json").json()["parcel_index"].is_null());
    cluster.run("set parcel-index on --timeout 60s").succeeds();

    let values = |command: &str| -> Vec<u32> {
        let found = cluster.run(&format!("{command} --timeout 60s")).succeeds();
        found.lines().map(|line| line.split_once('\t').unwrap().1.parse().unwrap()).collect()
    };
    let expected = [5, 3005, 5, 3005].into_iter().chain((0..3000).rev().flat_map(|id| [id, id + 3000]));
    let many = format!("where P5 unknown P5 --file {}", ids.display());
    assert!(values(&many).into_iter().eq(expected.clone()));
    assert!(values(&format!("{many} --max-staleness 1m")).into_iter().eq(expected));
    cluster.run("where P5 --max-staleness 1m").fails(0, "It has all that was acknowledged up to");
    cluster.run("where --file nowhere").fails(2, "nowhere");
    assert_eq!(cluster.run("status --json").json()["parcel_index"]["records_left"], 0);
    assert!(cluster.run("status").succeeds().contains("The parcel index is"));
}
