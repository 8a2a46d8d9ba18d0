//! `delete --purge`

use std::path::Path;

use crate::support::*;

const KEY: &str = "17/2027-01-02T08:00:00Z/1Z9";
/// No compression shortens it.
const SECRET: &[u8] = b"\x8f\x13\xe2\xa7\x5c\xd9\x01\xbb\x74\xf0\x3e\x96\xc8\x2d\x69\xaa";

fn has(dir: &Path, bytes: &[u8]) -> bool {
    release::files_under(dir).values().any(|file| file.windows(bytes.len()).any(|piece| piece == bytes))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_purge_clears_every_running_machine_and_the_index_and_names_what_remains() {
    let cluster = Cluster::up(3, "--leaf-records 16");
    cluster.run("set parcel-index on").succeeds();
    let (client, scan) = (cluster.client().await, rightlink_client::ScanKey::parse_key(KEY).unwrap());
    client.put(scan.clone(), SECRET).await.unwrap();
    let others: Records = (0..300).map(|_| key(17)).map(|key| (key.clone(), value_of(&key))).collect();
    put_all(&client, &others).await;
    cluster.run(&format!("backup --incremental {}", cluster.dir().join("backup").display())).succeeds();
    let snapshot = cluster.run("snapshot").succeeds();
    cluster.converged().await;
    let holders = || [0, 1, 2].map(|node| has(&cluster.local.data_dir(node), SECRET));
    until("every machine has the value", || holders() == [true; 3]).await;

    cluster.local.kill(&[2]).unwrap();
    let partly =
        cluster.run(&format!("delete --purge {KEY} --timeout 20s")).fails(1, "may still have copies").stdout;
    assert!(partly.contains(&format!("{} is down", cluster.local.address(2))), "{partly}");
    assert!(partly.contains("from 2 machines") && partly.contains("the continued backup"), "{partly}");
    assert_eq!(holders(), [false, false, true]);

    cluster.local.start(&[2]).unwrap();
    cluster.at_rest(3).await;
    assert!(cluster.run(&format!("delete --purge {KEY} 18/1/other")).succeeds().contains("from 3 machines"));
    assert_eq!(holders(), [false; 3]);
    let unindex = rightlink_protocol::admin::AdminRequest::Unindex(scan[..].into());
    assert_eq!(
        client.admin(&cluster.local.address(0), unindex).await.unwrap(),
        rightlink_protocol::admin::AdminReply::Done
    );
    cluster.run(&format!("get {KEY} --snapshot {snapshot}")).fails(3, "too old");
    assert_eq!(cluster.run("audit").succeeds().matches("purge").count(), 2);
    assert_holds_exactly(&cluster, &others).await;
    cluster.run("delete --purge --from 17 --to 18 --yes").fails(2, "Name each key");
    cluster.check();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_range_of_a_table_is_purged_only_by_an_admin() {
    let cluster = Cluster::up(1, "--secure");
    cluster.run("table create people --key bytes").succeeds();
    let client = cluster.client().await.table("people").await.unwrap();
    client.put("ann/address", SECRET).await.unwrap();
    client.put("bob/address", "kept").await.unwrap();
    let issue =
        format!("cert issue app --role app:people=erase --dir {}", cluster.local.authority_dir().display());
    let (tls, purge) =
        (cluster.run(&issue).succeeds(), "delete --purge --table people --from ann/ --to ann0 --yes");
    cluster.run(&format!("{purge} --tls {tls}")).fails(3, "may not");
    assert!(has(&cluster.local.data_dir(0), SECRET) && client.get("ann/address").await.unwrap().is_some());
    cluster.run(purge).succeeds();
    assert!(!has(&cluster.local.data_dir(0), SECRET));
    assert_eq!(cluster.run("scan --table people").succeeds(), "bob/address\tkept\n");
}

/// Bug 755.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_purge_reaches_what_a_snapshot_keeps_of_a_dropped_table_and_spares_its_neighbours() {
    let cluster = Cluster::up(1, "--leaf-records 16");
    for table in ["people", "loads"] {
        cluster.run(&format!("table create {table} --key bytes")).succeeds();
        let lines = String::from_iter((0..100).map(|n| format!("key-{n:03},old\n")));
        run(&mut cluster.command(&format!("import --table {table}")), &lines).succeeds();
    }
    cluster.client().await.table("people").await.unwrap().put("key-007", SECRET).await.unwrap();
    let snapshot = cluster.run("snapshot").succeeds();
    cluster.run("put --table loads key-000 new").succeeds();
    let backup = cluster.dir().join("backup");
    cluster.run(&format!("backup {}", backup.display())).succeeds();
    cluster.run("table drop people --yes").succeeds();
    cluster.run(&format!("restore --table people {}", backup.display())).succeeds();
    assert!(has(&cluster.local.data_dir(0), SECRET));
    cluster.run("delete --purge --table people key-007").succeeds();
    assert!(!has(&cluster.local.data_dir(0), SECRET));
    assert_eq!(
        cluster.run(&format!("get --table loads key-000 --snapshot {snapshot}")).succeeds().trim(),
        "old"
    );
    cluster.check();
}

/// Bug 769.
#[test]
fn an_entry_of_the_index_that_another_scan_shares_holds_up_no_purge() {
    let cluster = Cluster::up(1, "");
    cluster.run("set parcel-index on").succeeds();
    let [purged, kept] = ["a", "b"].map(|end| format!("{}{end}", "p".repeat(1011)));
    let key = |parcel: &str| format!("17/2027-01-02T08:00:00Z/{parcel}");
    [&purged, &kept].iter().for_each(|parcel| _ = cluster.run(&format!("put {} v", key(parcel))).succeeds());
    cluster.run(&format!("delete --purge {}", key(&purged))).succeeds();
    assert_eq!(cluster.run(&format!("where {kept}")).succeeds().lines().count(), 1);
}

#[test]
fn a_purge_says_when_it_has_found_no_record() {
    let cluster = Cluster::up(1, "");
    cluster.run("table create people --key bytes").succeeds();
    cluster.run("put --table people ann address").succeeds();
    let notes = |words: &str| cluster.run(&format!("delete --purge {words}")).stderr;
    assert!(notes("ann").contains("no record for ann in the default table"));
    assert!(!notes("--table people ann").contains("no record"));
    assert!(notes("--table people --from a --to b --yes").contains("There was no record in"));
}
