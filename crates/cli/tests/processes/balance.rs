//! Load and data spread by themselves, whether or not the load has edges. Only counts are judged.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde_json::Value;

use crate::support::*;

const SMALL_LEAVES: &str = "--leaf-records 16 --cache-mb 16";
/// Longer than a leader's patience, and than the life of its samples.
const QUIET: Duration = Duration::from_secs(5);

/// The least and the greatest of the machines' figures, as multiples of their mean.
fn spread(status: &Value, field: &str) -> (f64, f64) {
    let each: Vec<f64> =
        status["nodes"].as_array().unwrap().iter().map(|node| node[field].as_f64().unwrap()).collect();
    let mean = (each.iter().sum::<f64>() / each.len() as f64).max(f64::MIN_POSITIVE);
    each.iter().fold((f64::MAX, 0.0), |(least, most), one| (least.min(one / mean), most.max(one / mean)))
}

fn is_even(cluster: &Cluster, field: &str, least: f64, most: f64) -> bool {
    let (min, max) = spread(&cluster.status(), field);
    min >= least && max <= most
}

async fn until_moves_stop(cluster: &Cluster) {
    let mut last = (cluster.counter("handoffs"), Instant::now());
    until("nothing moves any more", || {
        let moves = cluster.counter("handoffs");
        if moves != last.0 {
            last = (moves, Instant::now());
        }
        last.1.elapsed() >= QUIET
    })
    .await;
}

/// Puts them all into the first group.
async fn import_unbalanced(cluster: &Cluster, count: usize) -> Records {
    cluster.run("hold moves 1h").succeeds();
    let records: Records = (0..count).map(|_| key(1)).map(|key| (key.clone(), value_of(&key))).collect();
    put_all(&cluster.client().await, &records).await;
    assert_eq!(cluster.counter("handoffs"), 0);
    cluster.run("hold moves 0s").succeeds();
    records
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_data_spreads_in_long_extents_and_the_index_follows() {
    let cluster = Cluster::up(9, "--leaf-records 16 --cache-mb 1");
    let records = import_unbalanced(&cluster, 60_000).await;
    until("every machine has its share", || is_even(&cluster, "bytes", 0.7, 1.3)).await;
    until_moves_stop(&cluster).await;

    let status = cluster.status();
    assert!(spread(&status, "interior_nodes").1 < 2.5, "the first group has kept the index: {status:#}");
    // Two thirds must move. Much more would mean that leaves went back and forth.
    let bytes: u64 = status["nodes"].as_array().unwrap().iter().map(|n| n["bytes"].as_u64().unwrap()).sum();
    assert!(cluster.counter("handoff_bytes") < bytes / 3 * 2);
    let (client, mut cursor, mut extents) = (cluster.client().await, Some(Bytes::from_static(&[0])), 0);
    while let Some(key) = cursor {
        let extent = client.locate(key).await.unwrap().route.fences;
        (cursor, extents) = (extent.high.key().map(|high| Bytes::copy_from_slice(high)), extents + 1);
    }
    let leaves = cluster.converged().await["leaves"].as_u64().unwrap();
    assert!(extents * 100 < leaves, "{leaves} leaves lie in {extents} extents");
    assert_holds_exactly(&cluster, &records).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_single_edge_goes_round_the_machines() {
    let cluster = Cluster::up(9, SMALL_LEAVES);
    let load = Load::start(&cluster, 16, 1).await;
    load.advance(20_000).await;
    until("every machine has its share", || is_even(&cluster, "bytes", 0.6, 1.3)).await;
    assert_holds_exactly(&cluster, &load.finish().await).await;
    until_moves_stop(&cluster).await;
    assert!(is_even(&cluster, "bytes", 0.6, 1.3));
}

/// Starts three machines and runs `load` on them. Returns them if that leaves each leader two of the six depots' edges, in two groups.
async fn evenly_loaded(load: impl Fn(&Cluster)) -> Option<Cluster> {
    let cluster = Cluster::up(3, "--shards 1");
    // Gossip must have told of the other groups.
    tokio::time::sleep(Duration::from_secs(2)).await;
    load(&cluster);
    let (client, mut edges) = (cluster.client().await, BTreeMap::<_, BTreeSet<_>>::new());
    for depot in 1..=6 {
        let route = client.locate(key(depot)).await.unwrap().route;
        edges.entry(route.leader).or_default().insert(route.group);
    }
    println!("The edges are in {edges:?}.");
    edges.values().map(BTreeSet::len).eq([2, 2, 2]).then_some(cluster)
}

/// Without placing, these depots' edges are in one or two groups. Placing gives up after 1.5 s and avoids machines that seem unfit,
/// so a busy computer can spoil a trial. The simulator's tests in `surges.rs` demand that the first one succeeds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_import_and_a_restore_leave_the_edges_of_their_depots_evenly_spread() {
    let line =
        |number: u32| format!("{},2026-03-01T08:00:00.{:06}Z,p,v\n", 1 + number / 20_000, number % 20_000);
    let lines = String::from_iter((0..120_000).map(line));
    let import = |cluster: &Cluster| drop(run(&mut cluster.command("import"), &lines).succeeds());
    let first = eventually("an import spread them", async || evenly_loaded(import).await).await;
    let backup = first.dir().join("backup");
    first.run(&format!("backup {}", backup.display())).succeeds();
    let restore = |cluster: &Cluster| drop(cluster.run(&format!("restore {}", backup.display())).succeeds());
    eventually("a restore spread them", async || evenly_loaded(restore).await).await;
}
