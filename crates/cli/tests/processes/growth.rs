//! Data outgrows a cache, a log and a group, and the cluster gains a machine.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::support::*;

const MIB: usize = 1 << 20;

fn bulky_records(total_bytes: usize) -> Records {
    const VALUE_BYTES: usize = 4096;
    let record = |i| {
        let key = key(1 + i as u32 % 16);
        let value: Bytes = value_of(&key).iter().copied().cycle().take(VALUE_BYTES).collect();
        (key, value)
    };
    (0..total_bytes / VALUE_BYTES).map(record).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn data_many_times_the_cache_is_read_back_from_disk() {
    const CACHE_MIB: usize = 2;
    let cluster = Cluster::up(3, &format!("--cache-mb {CACHE_MIB}"));
    let records = bulky_records(32 * CACHE_MIB * MIB);
    put_all(&cluster.client().await, &records).await;
    assert_holds_exactly(&cluster, &records).await;
    assert!(cluster.counter("pages_read") > 0);
    until("every cache is within its bound", || {
        let is_bounded =
            |node: &serde_json::Value| node["cache_bytes"].as_u64().unwrap() as usize <= CACHE_MIB * MIB;
        cluster.status()["nodes"].as_array().unwrap().iter().all(is_bounded)
    })
    .await;

    cluster.local.kill(&cluster.local.nodes()).unwrap();
    cluster.local_command("up").succeeds();
    assert_holds_exactly(&cluster, &records).await;
    assert_eq!(cluster.converged().await["records"], records.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_is_far_behind_catches_up_by_snapshot() {
    let cluster = Cluster::up(3, "--cache-mb 8");
    // One group then takes every write, so its log is soon cut beyond the machine that is away.
    cluster.run("hold moves 1h").succeeds();
    cluster.local.kill(&[2]).unwrap();
    let mut records = bulky_records(128 * MIB);
    put_all(&cluster.client().await, &records).await;

    let load = Load::start(&cluster, 8, 4).await;
    cluster.local_command("start --node 2").succeeds();
    until("it has installed a snapshot", || {
        cluster.status()["nodes"][2]["counters"]["snapshots_installed"].as_u64() > Some(0)
    })
    .await;
    until("every group has three replicas", || cluster.status()["groups_under_replicated"] == 0).await;
    cluster.converged().await;

    // From here on no write is acknowledged without the machine that caught up.
    cluster.local.kill(&[0]).unwrap();
    load.advance(500).await;
    records.extend(load.finish().await);
    assert_holds_exactly(&cluster, &records).await;
}

/// The planner gathers edges only if they have requests enough to batch, and their machines are not strained. Scanners that keep
/// their pace show both. Where the computer cannot give that, only the records are judged. The simulator's `gathering.rs`
/// demands the same gathering on every computer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_depots_edges_gather_by_themselves() {
    const DEPOTS: u32 = 24;
    /// In inserts a second. The planner needs about 400, and the scanners make at most 2,400.
    const LEAST_PACE: f64 = 1000.0;
    const MOST_TIME_BEHIND: Duration = Duration::from_secs(10);
    let cluster = Cluster::up(6, "--shards 1 --leaf-records 16 --cache-mb 16");
    let (load, client) = (Load::start(&cluster, DEPOTS, DEPOTS).await, cluster.client().await);
    // The planner would remember a higher peak, and keep the edges apart for its return.
    load.slow_down();
    load.advance(3_000).await;
    cluster.deal_edges(DEPOTS).await;
    cluster.run("hold balance 0s").succeeds();
    let (mut last, mut behind) = ((Instant::now(), load.acknowledged()), Duration::ZERO);
    eventually("at most half of the machines have edges", async || {
        let mut leaders = BTreeSet::new();
        for depot in 1..=DEPOTS {
            leaders.insert(client.locate(key(depot)).await.unwrap().route.leader);
        }
        let (span, inserts) = (last.0.elapsed(), load.acknowledged() - last.1);
        last = (Instant::now(), load.acknowledged());
        if (inserts as f64) < LEAST_PACE * span.as_secs_f64() {
            behind += span;
        }
        if behind > MOST_TIME_BEHIND {
            eprintln!("The scanners could not keep their pace, so gathering is not judged.");
            return Some(());
        }
        (leaders.len() <= 3).then_some(())
    })
    .await;
    cluster.check();
    assert_holds_exactly(&cluster, &load.finish().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_machine_joins_by_address_and_takes_a_share() {
    let cluster = Cluster::up(3, "--leaf-records 16 --cache-mb 16");
    let load = Load::start(&cluster, 32, 32).await;
    load.advance(2_000).await;
    cluster.local_command("start --node 3").succeeds();
    until("the new machine holds records", || cluster.status()["nodes"][3]["records"].as_u64() > Some(0))
        .await;
    assert_eq!(cluster.status()["nodes_up"], 4);

    let acknowledged = load.finish().await;
    let (key, value) = acknowledged.first_key_value().unwrap();
    let (key, newcomer) = (rightlink_client::ScanKey::show(key), cluster.local.address(3));
    assert_eq!(cluster.run(&format!("get {key} --cluster {newcomer}")).succeeds().trim_end(), *value);
    assert_holds_exactly(&cluster, &acknowledged).await;
    cluster.converged().await;
}

/// Checks that the first node has never had more memory than a cache of this size allows.
fn assert_within_bound(cluster: &Cluster, cache_mib: usize) {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.local.pid(0).unwrap())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_mib = peak.trim().trim_end_matches(" kB").parse::<usize>().unwrap() >> 10;
    assert!(peak_mib <= cache_mib + 256, "the node took {peak_mib} MiB");
}

/// Small leaves stand in for a large disk. Unsealed, these would be twice as many as the node may keep track of.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_machine_holds_more_leaves_than_its_memory_can_keep_track_of_by_sealing_them() {
    let cluster = Cluster::up(1, "--cache-mb 16 --leaf-records 2");
    let records = "--seed 1 --value-bytes 16 --timeout 5m";
    cluster.run(&format!("bench --preload 700000 --duration 0s {records}")).succeeds();
    cluster.local.kill(&[0]).unwrap();
    cluster.local_command("up").succeeds();
    cluster.run(&format!("bench --preloaded 700000 --duration 0s --read-back 0.01 {records}")).succeeds();
    assert_eq!(cluster.check()["records"], 700_000);
    assert_within_bound(&cluster, 16);
}

/// All these records would be a million leaves, and take 600 MiB. None is sealed while moves are held.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_machine_refuses_more_leaves_than_its_memory_can_keep_track_of() {
    const CACHE_MIB: usize = 64;
    let cluster = Cluster::up(1, &format!("--cache-mb {CACHE_MIB} --leaf-records 4"));
    cluster.run("put first value").succeeds();
    cluster.run("hold moves 1h").succeeds();
    cluster
        .run("bench --preload 3000000 --value-bytes 16 --duration 0s")
        .fails(4, "needs a larger --cache-mb");
    assert_within_bound(&cluster, CACHE_MIB);

    cluster.local.kill(&[0]).unwrap();
    cluster.local_command("up").succeeds();
    assert_eq!(cluster.run("get first").succeeds().trim(), "value");
    until("status names the limit", || {
        cluster.run("status").stdout.contains("Restart it with a larger --cache-mb")
    })
    .await;
    cluster.run("delete first").succeeds();
    assert_within_bound(&cluster, CACHE_MIB);
}
