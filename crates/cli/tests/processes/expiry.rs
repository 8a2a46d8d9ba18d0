//! Records leave, by command and by retention, and the tree shrinks behind them.

use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use rightlink_client::ScanKey;
use rightlink_local::Signal;
use rightlink_wire::Op;

use crate::support::*;

const HOUR: u64 = 3_600_000_000;

fn micros_now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

fn records(keys: impl IntoIterator<Item = Bytes>) -> Records {
    keys.into_iter().map(|key| (key.clone(), value_of(&key))).collect()
}

/// So many records for each of eight depots, from this time on.
fn scans(from: u64, each: u64) -> Records {
    records((1..=8).flat_map(|depot| (0..each).map(move |n| ScanKey::new(depot, from + n, "P").encode())))
}

async fn until_it_holds(cluster: &Cluster, expected: &Records) {
    let count = || cluster.run("scan").succeeds().lines().count();
    until("the old records expired", || count() <= expected.len()).await;
    assert_holds_exactly(cluster, expected).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_range_delete_spares_its_neighbours_and_an_emptied_tree_shrinks_to_one_node_a_level() {
    let cluster = Cluster::up(5, "--leaf-records 8 --fanout 8");
    let load = Load::start(&cluster, 32, 8).await;
    load.advance(1_000).await;
    cluster.move_every_edge(8).await;
    until("edges have moved", || cluster.counter("handoffs") >= 8).await;
    load.advance(5_000).await;
    let mut expected = load.finish().await;
    // Scanners expect to read what they wrote, so they go on only beside the range, up to its very fence.
    let load = Load::start(&cluster, 32, 2).await;
    cluster.run("delete --from 3 --to 7 --yes").succeeds();
    until("the emptied nodes are being absorbed", || cluster.counter("merges") > 0).await;
    expected.extend(load.finish().await);
    expected.retain(|key, _| !(3..7).contains(&ScanKey::decode(key).unwrap().depot));
    assert_holds_exactly(&cluster, &expected).await;
    let depth = cluster.converged().await["depth"].as_u64().unwrap();
    assert!(depth >= 4);

    cluster.run("delete --from 9 --to 2").fails(2, "Nothing was removed");
    cluster.run("delete --from 0 --yes").succeeds();
    let nodes = || -> u64 {
        let status = cluster.status();
        let groups = status["group_details"].as_array().unwrap().iter();
        groups.flat_map(|group| group["nodes_by_level"].as_array()).flatten().flat_map(|n| n.as_u64()).sum()
    };
    until("one node was left on each level", || nodes() == depth).await;
    let report = cluster.converged().await;
    assert!(report["records"] == 0 && report["depth"] == depth, "{report}");

    let load = Load::start(&cluster, 32, 8).await;
    load.advance(2_000).await;
    assert_holds_exactly(&cluster, &load.finish().await).await;
    cluster.converged().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retention_removes_exactly_the_old_dated_records_and_a_stale_replica_brings_none_back() {
    let cluster = Cluster::up(3, "--leaf-records 8 --fanout 16");
    let (client, now) = (cluster.client().await, micros_now());
    let old = scans(now - 9 * HOUR, 500);
    let mut kept = scans(now - 7 * HOUR, 100);
    // Too short to be dated, though they sort among the old records.
    kept.extend(records([ScanKey::bound(2, Some(now - 9 * HOUR + 250)), ScanKey::bound(5, None)]));
    kept.extend(records([Bytes::from("not a scan at all"), ScanKey::new(4, now + HOUR, "P").encode()]));
    put_all(&client, &old).await;
    put_all(&client, &kept).await;
    assert_eq!(cluster.converged().await["records"], old.len() + kept.len());

    cluster.local.kill(&[0]).unwrap();
    cluster.run("set retention 8h --depots 0-4294967295 --yes").succeeds();
    until_it_holds(&cluster, &kept).await;
    for (key, value) in scans(now - 10 * HOUR, 3) {
        assert!(client.put(key, value).await.unwrap_err().is_expired());
    }
    assert_holds_exactly(&cluster, &kept).await;

    // With retention off, nothing would remove a record a second time.
    cluster.run("set retention off").succeeds();
    cluster.local_command("up").succeeds();
    until("every group has three replicas", || cluster.status()["groups_under_replicated"] == 0).await;
    assert_eq!(cluster.converged().await["records"], kept.len());
    cluster.local.kill(&[1]).unwrap();
    assert_holds_exactly(&cluster, &kept).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_check_does_not_lift_an_operators_hold_on_retention() {
    let cluster = Cluster::up(1, "");
    let old = scans(micros_now() - 9 * HOUR, 10);
    put_all(&cluster.client().await, &old).await;
    cluster.run("hold moves 1h").succeeds();
    cluster.run("set retention 8h --depots 1-8 --yes").succeeds();
    cluster.run("check").succeeds();
    // Nothing is to happen, so there is nothing to wait for. A slow machine can only make this pass.
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    assert_eq!(cluster.run("scan").succeeds().lines().count(), old.len());
    cluster.run("hold moves 0s").succeeds();
    until_it_holds(&cluster, &Records::new()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn under_retention_the_benchmark_finds_live_records_there_and_old_ones_gone() {
    let cluster = Cluster::up(3, "--leaf-records 16 --fanout 16 --cache-mb 1");
    let bench = || {
        let words = "bench --rate 3000 --clients 32 --depots 8 --duration 16s --retention 2s --json";
        cluster.run(words).json()
    };
    // Nothing expires yet, and the benchmark must notice.
    let report = bench();
    assert!(report["wrong_examples"][0].as_str().unwrap().contains("expired long ago"), "{report}");

    cluster.run("set retention 2s --depots 1-8 --yes").succeeds();
    let report = bench();
    // A slow computer may shed some of this rate, but expiry must not stop the store.
    let number = |name: &str| report[name].as_u64().unwrap();
    assert!(number("wrong_answers") == 0 && 10 * number("errors") < number("operations"), "{report}");
    let is_of_load =
        |cause: &String| ["shed", "expired_unsent", "overloaded", "no_answer"].contains(&cause.as_str());
    assert!(report["errors_by_cause"].as_object().unwrap().keys().all(is_of_load), "{report}");
    until_it_holds(&cluster, &Records::new()).await;
    cluster.converged().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expired_records_are_refused_for_exactly_as_long_as_the_retention_is_set() {
    const INPUT: &str = "1,2901-01-01T00:00:00Z,P,v\n1,2001-01-01T00:00:00Z,P,v\n2,2001-01-01T00:00:00Z,P,v\n\
                         9,2001-01-01T00:00:00Z,P,v\n";
    let cluster = Cluster::up(3, "");
    let (proxy, backup) = (cluster.proxy(0, None).await, cluster.dir().join("backup").display().to_string());
    let count = || cluster.run("scan").succeeds().lines().count();
    for way in [String::new(), format!("--cluster {}", proxy.address())] {
        cluster.run("delete --from 0 --yes").succeeds();
        cluster.run("set retention 30d --depots 1-8 --yes").succeeds();
        cluster.run(&format!("put 1/2001-01-01T00:00:00Z/P v {way}")).fails(3, "retention of 30d.");
        let import = || run(&mut cluster.command(&format!("import {way}")), INPUT);
        let imported = import().fails(1, "Left out 2 records").fails(1, "on line 2");
        assert_eq!((imported.stdout.trim(), count()), ("Imported 2 records.", 2));
        cluster.run("set retention off").succeeds();
        assert_eq!((import().succeeds().trim(), count()), ("Imported 4 records.", 4));
    }

    cluster.run(&format!("backup {backup}")).succeeds();
    cluster.run("delete --from 0 --yes").succeeds();
    cluster.run("set retention 30d --depots 1-8 --yes").succeeds();
    let restored = cluster.run(&format!("restore {backup}")).fails(1, "Left out 2 records").stdout;
    assert!(restored.starts_with("Restored 2 records") && !restored.contains("already had"), "{restored}");
    assert_eq!(count(), 2);
}

/// Records expire early by as much as the cluster's clock has gained, if the wall clocks are ahead.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_clusters_clock_gains_nothing_when_machines_are_paused() {
    let cluster = Cluster::up(3, "");
    let load = Load::start(&cluster, 32, 8).await;
    load.advance(500).await;
    let reading = || {
        // A failure has no stamp, and the machine that fails may be the furthest ahead.
        let ask = |address: &String| {
            let mut connection = RawConnection::open(address);
            (0..100).find_map(|_| connection.insist(&Op::Get { key: key(1) }).stamp).unwrap()
        };
        cluster.local.addresses().iter().map(ask).max().unwrap().0
    };
    let began = Instant::now();
    let first = reading();
    for node in (0..3).cycle().take(150) {
        assert!(cluster.local.signal(node, Signal::Pause));
        tokio::time::sleep(Duration::from_millis(20)).await;
        assert!(cluster.local.signal(node, Signal::Resume));
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    // The span encloses both readings, so a slow computer only makes it longer. Readings are in whole milliseconds.
    let (advance, span) = (reading() - first, began.elapsed().as_millis() as u64);
    assert!(advance <= span + 2, "the clock advanced by {advance} ms in {span} ms");
    load.finish().await;
}
